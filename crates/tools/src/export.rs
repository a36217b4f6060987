//! `freshet export`: a namespace as NDJSON, in the order of its ids.
//!
//! Values are copied as the node wrote them, so no number is rounded on the way. Each row comes
//! after a schema line that describes it. Pages are separate queries, so the whole is not a
//! snapshot.

use std::collections::BTreeMap;
use std::io::{BufWriter, Write};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use freshet_model::Name;
use indicatif::HumanCount;
use serde::Deserialize;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};

use crate::progress;
use crate::remote::{Connection, Remote, accepted};
use crate::source::{EXPORT_FAILED, SCHEMA_KEY};

/// Pages start small, and then take as many rows as come to about this size.
const PAGE_BYTES: usize = 16 << 20;
const FIRST_PAGE_ROWS: usize = 100;
/// The API's limit.
const MAX_PAGE_ROWS: usize = 10_000;
/// A page is read again each time that the schema changes, up to this many times.
const MAX_CHANGES_PER_PAGE: usize = 1000;

/// The flags of `freshet export`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The namespace to read.
    #[arg(value_parser = Name::new)]
    namespace: Name,
    /// Write vectors as base64 of little-endian f32, which is about half the size.
    #[arg(long)]
    base64: bool,
    #[command(flatten)]
    connection: Connection,
}

/// Sorted by name, so that equal namespaces give equal files.
type Row<'a> = BTreeMap<String, &'a RawValue>;

#[derive(Deserialize)]
struct Page<'a> {
    #[serde(borrow)]
    rows: Vec<Row<'a>>,
}

/// Writes the namespace to standard output.
pub fn run(arguments: Arguments) -> Result<()> {
    arguments.connection.run(async |remote| {
        let (started, mut output) = (Instant::now(), BufWriter::new(std::io::stdout()));
        let rows = export(&remote, &arguments, &mut output).await.inspect_err(|_| {
            // A pipeline can hide the status, so the file itself says that it is not whole.
            let _ = writeln!(output, "\n{EXPORT_FAILED}");
        })?;
        output.flush()?;
        eprintln!("exported {} rows in {:.1?}", HumanCount(rows), started.elapsed());
        Ok(())
    })
}

async fn export(remote: &Remote, arguments: &Arguments, output: &mut impl Write) -> Result<u64> {
    let name = &arguments.namespace;
    let metadata =
        async || remote.metadata(name).await?.context(format!("there is no namespace {name}"));
    let first = metadata().await?;
    let bar = progress::bar("exporting");
    bar.set_length(first["approx_row_count"].as_u64().unwrap_or_default());
    let mut query = json!({"rank_by": ["id", "asc"], "include_attributes": true});
    let (mut page_rows, mut schemas) = (FIRST_PAGE_ROWS, Schemas::default());
    schemas.update(&first["schema"], output)?;
    loop {
        // A reply packs a vector's own element type, but an import reads base64 as `f32`. So narrower
        // vectors are asked for as numbers, and packed here.
        let packs_here = arguments.base64 && has_narrow_vector(&schemas.latest);
        query["vector_encoding"] =
            if arguments.base64 && !packs_here { "base64" } else { "float" }.into();
        query["top_k"] = page_rows.into();
        let reply = remote.query(name, &query).await?;
        if reply.status == 413 && page_rows > 1 {
            page_rows /= 2;
            continue;
        }
        let body = accepted(reply)?;
        let latest = metadata().await?;
        ensure!(latest["created_at"] == first["created_at"], "{name} was replaced meanwhile");
        // Attributes come and go, so only a schema that is the same before and after describes a page.
        if schemas.update(&latest["schema"], output)? {
            continue;
        }
        let Page { rows } = serde_json::from_slice(&body)?;
        write_rows(&rows, packs_here.then_some(&schemas.latest), output)?;
        schemas.changes_since_page = 0;
        bar.inc(rows.len() as u64);
        bar.set_message(format!("{} rows", HumanCount(bar.position())));
        let Some(last) = rows.get(page_rows - 1) else { return Ok(bar.position()) };
        query["filters"] = json!(["id", "Gt", last.get("id").context("a row has no id")?]);
        // Short rows say little of those that follow.
        page_rows =
            (page_rows * PAGE_BYTES / body.len()).clamp(1, MAX_PAGE_ROWS.min(2 * page_rows));
    }
}

/// The schema lines so far.
#[derive(Default)]
struct Schemas {
    latest: Value,
    /// Of every attribute that any of them had.
    types: BTreeMap<String, Value>,
    changes_since_page: usize,
}

impl Schemas {
    /// Writes a line for `schema` if it differs from the latest, and says whether it did.
    fn update(&mut self, schema: &Value, output: &mut impl Write) -> Result<bool> {
        if *schema == self.latest {
            return Ok(false);
        }
        self.changes_since_page += 1;
        ensure!(self.changes_since_page <= MAX_CHANGES_PER_PAGE, "the schema keeps changing");
        for (name, declaration) in schema.as_object().into_iter().flatten() {
            // An import could not give one name both types.
            let earlier = self.types.entry(name.clone()).or_insert(declaration["type"].clone());
            ensure!(*earlier == declaration["type"], "`{name}` got another type meanwhile");
        }
        self.latest = schema.clone();
        writeln!(output, "{}", json!({SCHEMA_KEY: schema}))?;
        Ok(true)
    }
}

/// Given a schema, it packs the vectors that this names.
fn write_rows(rows: &[Row], packing: Option<&Value>, output: &mut impl Write) -> Result<()> {
    for row in rows {
        match packing {
            Some(schema) => {
                serde_json::to_writer(&mut *output, &with_packed_vectors(row, schema)?)?
            }
            None => serde_json::to_writer(&mut *output, row)?,
        }
        writeln!(output)?;
    }
    Ok(())
}

fn has_narrow_vector(schema: &Value) -> bool {
    let mut attributes = schema.as_object().into_iter().flat_map(|attributes| attributes.values());
    attributes.any(|it| is_vector(it) && !it["type"].as_str().is_some_and(|it| it.ends_with("f32")))
}

fn is_vector(attribute: &Value) -> bool {
    attribute["ann"].is_object()
}

/// The row with each of its vectors as base64 of `f32`.
fn with_packed_vectors(row: &Row, schema: &Value) -> Result<BTreeMap<String, Box<RawValue>>> {
    let mut packed = BTreeMap::new();
    for (name, &value) in row {
        let value = if is_vector(&schema[name]) {
            let elements: Vec<f32> = serde_json::from_str(value.get())?;
            let bytes = Vec::from_iter(elements.iter().flat_map(|element| element.to_le_bytes()));
            to_raw_value(&STANDARD.encode(bytes))?
        } else {
            value.to_owned()
        };
        packed.insert(name.clone(), value);
    }
    Ok(packed)
}
