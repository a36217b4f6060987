//! An import that writes nothing. Each batch is checked by the code that a node would run on it.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use freshet_api::{Write, parse_write, summarise_schema};
use freshet_model::request::Supplied;
use freshet_model::request::limits::MAX_DIMENSIONS;
use freshet_model::{Error, Name, Schema, Vector, Wanted};
use serde_json::Value;
use tokio::sync::mpsc;

use super::batch::Batch;
use super::preamble::{Preamble, body};

/// Stands for a model's length. No declared length is too long for it.
const UNKNOWN_DIMENSIONS: u32 = MAX_DIMENSIONS as u32;

pub(super) struct Outcome {
    /// The one that the namespace would have.
    pub schema: Option<Value>,
    pub rows: u64,
    pub repeats: u64,
}

/// Checks `batches` for the namespace that now has this `metadata`.
pub(super) async fn run(
    name: &Name,
    metadata: &Value,
    mut preamble: Preamble,
    mut batches: mpsc::Receiver<Result<Batch>>,
) -> Result<Outcome> {
    let is_settled = metadata["awaits_first_upsert"] != true;
    let (mut schema, mut rows, mut repeats) = (None, 0, 0);
    if let Some(existing) = metadata["schema"].as_object() {
        let present = Preamble { of_file: existing.clone(), ..Preamble::default() };
        schema = bind(name, None, &present, &[])?;
        schema.iter_mut().filter(|_| is_settled).try_for_each(|it| Arc::make_mut(it).settle())?;
    }
    while let Some(batch) = batches.recv().await {
        let batch = batch?;
        preamble.extend(&batch)?;
        schema = bind(name, schema.as_ref(), &preamble, &batch.rows)
            .with_context(|| format!("in rows {} to {}", batch.span.start + 1, batch.span.end))?;
        rows += batch.span.end - batch.span.start;
        repeats += batch.repeats;
    }
    Ok(Outcome { schema: schema.map(|it| summarise_schema(&it).into()), rows, repeats })
}

/// The schema after a write of `rows`.
pub(super) fn bind(
    name: &Name,
    schema: Option<&Arc<Schema>>,
    preamble: &Preamble,
    rows: &[String],
) -> Result<Option<Arc<Schema>>> {
    let Write::Batch(mut write) = parse_write(&body(&preamble.render()?, rows))? else {
        bail!("an import makes no copy");
    };
    // Each round supplies all that was wanted, and there are only so many models.
    let bound = loop {
        match write.bind_in(name, schema, true) {
            Err(Error::Unembedded(wanted)) => {
                wanted.iter().for_each(|it| stand_in(it, Arc::make_mut(&mut write).supplied()));
            }
            // An import would send them in halves too.
            Err(Error::TooLarge(_)) if rows.len() > 1 => {
                let (first, second) = rows.split_at(rows.len() / 2);
                return bind(name, bind(name, schema, preamble, first)?.as_ref(), preamble, second);
            }
            bound => break bound?.map(|batch| batch.schema),
        }
    };
    let mut vectors = bound.iter().flat_map(|it| &it.vectors);
    let is_guessed = vectors.any(|it| it.model().is_some() && it.dimensions == UNKNOWN_DIMENSIONS);
    ensure!(!is_guessed, "a dry run calls no model, so give `embed` its `dims`");
    Ok(bound)
}

fn stand_in(wanted: &Wanted, supplied: &mut Supplied) {
    match wanted {
        Wanted::Dimensions { model } => supplied.add_dimensions(model, UNKNOWN_DIMENSIONS),
        Wanted::Vectors { model, dimensions, texts } => {
            let zero = Vector(vec![0.0; *dimensions as usize].into());
            supplied.add_vectors(model, texts, vec![zero; texts.len()]);
        }
    }
}
