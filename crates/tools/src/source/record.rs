//! The common form into which every format of file is read.

use std::collections::BTreeMap;

use anyhow::Result;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Map, Value};

/// A record with this key is a schema. No attribute's name may start with `$`.
pub(crate) const SCHEMA_KEY: &str = "$schema";

/// One row's values as JSON text, which keeps every number as it was written.
pub(crate) type Record = BTreeMap<String, Box<RawValue>>;

/// Declarations by attribute, as the API takes them.
pub(crate) type Declarations = Map<String, Value>;

/// An open file.
pub(crate) struct Source {
    /// The types that the format itself implies.
    pub implied: Declarations,
    pub records: Box<dyn Iterator<Item = Result<Record>> + Send>,
}

/// The node takes the dimension from the first row.
pub(super) fn vector_declaration() -> Value {
    serde_json::json!({"ann": true})
}

pub(super) fn encode_vector(elements: &[f32]) -> Result<Box<RawValue>> {
    let bytes: Vec<u8> = elements.iter().flat_map(|element| element.to_le_bytes()).collect();
    Ok(to_raw_value(&STANDARD.encode(bytes))?)
}
