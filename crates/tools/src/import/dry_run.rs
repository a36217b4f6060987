//! An import that writes nothing. Each batch is checked by the code that a node would run on it.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use freshet_api::{Write, parse_write, summarise_schema};
use freshet_model::{Name, Schema};
use indicatif::HumanCount;
use serde_json::Value;
use tokio::sync::mpsc;

use super::batch::{Batch, report_repeats};
use super::preamble::{Preamble, body, overlay};
use crate::source::Declarations;

/// Prints the schema that the namespace would have, which now has the `existing` one.
pub(super) async fn run(
    name: &Name,
    existing: Declarations,
    is_settled: bool,
    mut preamble: Preamble,
    mut batches: mpsc::Receiver<Result<Batch>>,
) -> Result<()> {
    let (mut schema, mut rows, mut repeats) = (None, 0, 0);
    if !existing.is_empty() {
        let present = Preamble { of_file: existing, given: Declarations::new(), metric: None };
        schema = bind(name, None, &present, &[])?;
        schema.iter_mut().filter(|_| is_settled).try_for_each(|it| Arc::make_mut(it).settle())?;
    }
    while let Some(batch) = batches.recv().await {
        let batch = batch?;
        if let Some(declared) = &batch.schema {
            overlay(&mut preamble.of_file, declared)?;
        }
        schema = bind(name, schema.as_ref(), &preamble, &batch.rows)
            .with_context(|| format!("in rows {} to {}", batch.span.start + 1, batch.span.end))?;
        rows += batch.span.end - batch.span.start;
        repeats += batch.repeats;
    }
    if let Some(schema) = schema {
        println!("{:#}", Value::from(summarise_schema(&schema)));
    }
    eprintln!("would import {} rows", HumanCount(rows));
    report_repeats(repeats);
    Ok(())
}

/// The schema after a write of `rows`.
fn bind(
    name: &Name,
    schema: Option<&Arc<Schema>>,
    preamble: &Preamble,
    rows: &[String],
) -> Result<Option<Arc<Schema>>> {
    let Write::Batch(write) = parse_write(&body(&preamble.render()?, rows))? else {
        bail!("an import makes no copy");
    };
    Ok(write.bind(name, schema)?.map(|batch| batch.schema))
}
