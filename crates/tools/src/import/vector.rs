//! Finding the vector in a file that does not say which column it is.
//!
//! Stored as a plain list of floats, it could never be searched. A vector must be in every row, so the first row decides.

use anyhow::{Context, Result, bail};
use freshet_model::request::VECTOR;
use serde_json::Value;
use serde_json::value::RawValue;

use super::preamble::{is_vector_type, overlay};
use crate::source::{Declarations, Record, Records, SCHEMA_KEY};

/// A list of so many floats is taken for an embedding even if no metric was given.
const MIN_EMBEDDING_LENGTH: usize = 32;

/// The start of a file.
pub(super) struct Start {
    /// What a schema line before the first row declares.
    schema: Declarations,
    pub row: Option<Record>,
}

impl Start {
    /// Leaves `records` as they were.
    pub fn peek(records: &mut Records) -> Result<Self> {
        let (mut schema, mut taken) = (Declarations::new(), Vec::new());
        taken.extend(records.next().transpose()?);
        if let Some(line) = taken.first().and_then(|record| record.get(SCHEMA_KEY)) {
            overlay(&mut schema, &serde_json::from_str(line.get()).context("in a schema line")?)?;
            taken.extend(records.next().transpose()?);
        }
        let row = taken.last().filter(|record| !record.contains_key(SCHEMA_KEY)).cloned();
        let rest = std::mem::replace(records, Box::new(std::iter::empty()));
        *records = Box::new(taken.into_iter().map(Ok).chain(rest));
        Ok(Self { schema, row })
    }

    /// The column to declare as a vector, if there is none yet and one is plainly meant.
    pub fn find_vector(
        &self,
        declared: &Declarations,
        implied: &Declarations,
        has_metric: bool,
    ) -> Result<Option<String>> {
        let Some(row) = self.row.as_ref().filter(|row| !row.contains_key(VECTOR)) else {
            return Ok(None);
        };
        if [declared, implied, &self.schema].iter().flat_map(|it| it.values()).any(is_vector) {
            return Ok(None);
        }
        let has_type = |name: &str| {
            [declared, &self.schema]
                .iter()
                .any(|it| it.get(name).is_some_and(|it| it["type"].is_string()))
        };
        let min_length = if has_metric { 1 } else { MIN_EMBEDDING_LENGTH };
        let lists =
            row.iter().filter(|(name, value)| !has_type(name) && floats_in(value) >= min_length);
        match (&Vec::from_iter(lists.map(|(name, _)| name.as_str()))[..], has_metric) {
            ([], false) => Ok(None),
            ([only], true) => Ok(Some((*only).into())),
            ([], true) => bail!(
                "--metric was given, but the first row has no list of floats: name the vector with \
                 --vector-column, or leave --metric out"
            ),
            ([first, ..], false) => bail!(
                "`{first}` looks like a vector: give --metric to search by it, or declare it as \
                 `[]float` with --schema"
            ),
            (several, true) => {
                bail!(
                    "any of `{}` may be a vector: name each with --vector-column",
                    several.join("`, `")
                )
            }
        }
    }
}

fn is_vector(declaration: &Value) -> bool {
    is_vector_type(declaration) || !matches!(declaration["ann"], Value::Null | Value::Bool(false))
}

/// The length of `value`, if it is a list of numbers that are not all written as integers.
fn floats_in(value: &RawValue) -> usize {
    let numbers = serde_json::from_str::<Vec<f64>>(value.get()).unwrap_or_default();
    if value.get().contains(['.', 'e', 'E']) { numbers.len() } else { 0 }
}
