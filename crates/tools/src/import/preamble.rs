//! What a write says besides its rows: the schema and the metric.
//!
//! Declarations come from the file's format, from its schema lines and from `--schema`. Each
//! overrides those before it, option by option.

use anyhow::Result;
use bytes::Bytes;
use serde_json::{Value, json};

use super::batch::Batch;
use crate::declarations::{Declarations, embedded_vectors, has_vector_type, meanings, overlay};

/// Reads `--schema`: JSON, or the name of a file that holds it.
pub(super) fn parse_schema(text: &str) -> Result<Declarations> {
    let json = if text.trim_start().starts_with('{') {
        text.into()
    } else {
        std::fs::read_to_string(text)?
    };
    let mut schema = Declarations::new();
    overlay(&mut schema, &serde_json::from_str(&json)?)?;
    Ok(schema)
}

#[derive(Default)]
pub(super) struct Preamble {
    /// From the format and the schema lines so far.
    pub of_file: Declarations,
    pub given: Declarations,
    /// From `--metric`.
    pub metric: Option<String>,
    /// That of the file's vectors which are left out. Those that are made in their place get it.
    pub dropped_metric: Option<String>,
    /// The namespace's own, before the import.
    pub has_metric: bool,
    pub has_model: bool,
    /// The settings that only the first write can give.
    pub fixed: Vec<(String, Value)>,
}

impl Preamble {
    /// Takes in what came before the rows of `batch`.
    pub fn extend(&mut self, batch: &Batch) -> Result<()> {
        self.dropped_metric = self.dropped_metric.take().or(batch.dropped_metric.clone());
        batch.schema.iter().try_for_each(|schema| overlay(&mut self.of_file, schema))
    }

    /// Whether a write may have to wait for a model.
    pub fn may_embed(&self) -> bool {
        let declared = [&self.of_file, &self.given].into_iter().flat_map(embedded_vectors);
        self.has_model || declared.count() > 0
    }

    /// The start of a write's body, which [`body`] completes.
    pub fn render(&self) -> Result<String> {
        let mut schema = self.of_file.clone();
        overlay(&mut schema, &self.given)?;
        for declaration in schema.values_mut() {
            if has_vector_type(declaration) && declaration["ann"].is_null() {
                declaration["ann"] = true.into();
            }
            // The flag overrides the metric, and no other option.
            if let (Some(Value::Object(ann)), Some(_)) = (declaration.get_mut("ann"), &self.metric)
            {
                ann.remove("distance_metric");
            }
        }
        let is_undecided =
            |_: &&String| !self.has_metric && meanings(&schema).all(|it| it.metric.is_none());
        let metric =
            json!(self.metric.as_ref().or(self.dropped_metric.as_ref().filter(is_undecided)));
        let schema = Value::from(schema);
        let fixed =
            String::from_iter(self.fixed.iter().map(|(name, it)| format!(r#""{name}":{it},"#)));
        Ok(format!(
            r#"{{"create_namespace":true,{fixed}"distance_metric":{metric},"schema":{schema}"#
        ))
    }
}

pub(super) fn body(start: &str, rows: &[String]) -> Bytes {
    const ROWS: &str = r#","upsert_rows":["#;
    let bytes: usize = rows.iter().map(|row| row.len() + 1).sum();
    let mut body = String::with_capacity(start.len() + ROWS.len() + bytes + 2);
    body.extend([start, ROWS]);
    for (row, place) in rows.iter().zip(0..) {
        body.extend([if place == 0 { "" } else { "," }, row]);
    }
    (body + "]}").into()
}
