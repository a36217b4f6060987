//! What a write says besides its rows: the schema and the metric.
//!
//! Declarations come from the file's format, from its schema lines and from `--schema`. Each
//! overrides those before it, option by option.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde_json::{Value, json};

use crate::source::{Declarations, is_vector_type};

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

/// Puts `over` on top of `base`, in which every declaration is an object.
pub(super) fn overlay(base: &mut Declarations, over: &Declarations) -> Result<()> {
    for (name, declaration) in over {
        let options =
            if declaration.is_string() { &json!({"type": declaration}) } else { declaration };
        let options =
            options.as_object().with_context(|| format!("`{name}` needs a type or an object"))?;
        // Every batch repeats the schema, and would drop what those before it wrote.
        ensure!(options.get("drop") != Some(&json!(true)), "drop `{name}` before the import");
        let target = base.entry(name).or_insert_with(|| json!({}));
        ensure!(target.is_object(), "`{name}` is not declared by an object");
        options.iter().for_each(|(option, value)| target[option] = value.clone());
    }
    Ok(())
}

#[derive(Default)]
pub(super) struct Preamble {
    /// From the format and the schema lines so far.
    pub of_file: Declarations,
    pub given: Declarations,
    pub metric: Option<String>,
    /// The settings that only the first write can give.
    pub fixed: Vec<(String, Value)>,
}

impl Preamble {
    /// The start of a write's body, which [`body`] completes.
    pub fn render(&self) -> Result<String> {
        let mut schema = self.of_file.clone();
        overlay(&mut schema, &self.given)?;
        for declaration in schema.values_mut() {
            if !is_vector_type(declaration) {
                continue;
            }
            match &mut declaration["ann"] {
                // The flag overrides the metric, and no other option.
                Value::Object(ann) if self.metric.is_some() => drop(ann.remove("distance_metric")),
                ann if self.metric.is_some() || ann.is_null() => *ann = true.into(),
                _ => {}
            }
        }
        let (schema, metric) = (Value::from(schema), json!(self.metric));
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
