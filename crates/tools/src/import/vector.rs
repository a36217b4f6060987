//! Finding the vector in a file that does not say which column it is.
//!
//! Stored as a plain list of floats, it could never be searched. The first row decides, and the import
//! stops at an embedding that comes later.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use freshet_model::request::VECTOR;
use serde_json::value::RawValue;

use crate::declarations::{embedded_vectors, meanings, overlay};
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

    fn has_vector(&self, declared: &Declarations, implied: &Declarations) -> bool {
        self.row.as_ref().is_some_and(|row| row.contains_key(VECTOR))
            || [declared, implied, &self.schema]
                .into_iter()
                .flat_map(meanings)
                .any(|it| it.is_vector())
    }

    /// Makes `records` fail where a column's first value is an embedding, if there is no vector.
    pub fn watch(
        &self,
        declared: &Declarations,
        implied: &Declarations,
        records: Records,
    ) -> Records {
        if self.has_vector(declared, implied) {
            return records;
        }
        let mut settled = BTreeSet::from_iter(typed_names(declared));
        Box::new(records.map(move |record| {
            let record = record?;
            for (name, value) in &record {
                if name == SCHEMA_KEY {
                    let schema = serde_json::from_str(value.get()).context("in a schema line")?;
                    settled.extend(typed_names(&schema));
                } else if !settled.contains(name) && !is_blank(value) {
                    ensure!(
                        floats_in(value) < MIN_EMBEDDING_LENGTH,
                        "`{name}` looks like a vector, which the first row lacks: declare it with \
                         --schema, as a `nullable` vector or as `[]float`"
                    );
                    settled.insert(name.clone());
                }
            }
            Ok(record)
        }))
    }

    /// Whether the first write would fix the type of a list of floats that has not been seen yet.
    pub fn lacks_a_list(&self, declared: &Declarations, implied: &Declarations) -> bool {
        let is_seen =
            |name| self.row.iter().filter_map(|row| row.get(name)).any(|it| !is_blank(it));
        !self.has_vector(declared, implied)
            && implied.iter().any(|(name, it)| it["type"] == "[]float" && !is_seen(name))
    }

    /// The column to declare as a vector, if there is none yet and one is plainly meant.
    pub fn find_vector(
        &self,
        declared: &Declarations,
        implied: &Declarations,
        has_metric: bool,
    ) -> Result<Option<String>> {
        let Some(row) = self.row.as_ref().filter(|_| !self.has_vector(declared, implied)) else {
            return Ok(None);
        };
        let mut embedded = [declared, &self.schema].into_iter().flat_map(embedded_vectors);
        let is_brought = |name: &String| row.get(name).is_some_and(|it| floats_in(it) > 0);
        if let Some((name, _)) = embedded.find(|(name, _)| has_metric && is_brought(name)) {
            return Ok(Some(name));
        }
        let typed = BTreeSet::from_iter(typed_names(declared).chain(typed_names(&self.schema)));
        // A multi-vector or an embedded text explains the flag, which then says nothing of any list.
        let mut all = [declared, &self.schema].into_iter().flat_map(meanings);
        let has_metric = has_metric && !all.any(|it| it.uses_metric());
        let min_length = if has_metric { 1 } else { MIN_EMBEDDING_LENGTH };
        let lists = row
            .iter()
            .filter(|(name, value)| !typed.contains(*name) && floats_in(value) >= min_length);
        match (&Vec::from_iter(lists.map(|(name, _)| name.as_str()))[..], has_metric) {
            ([], false) => Ok(None),
            ([only], true) => Ok(Some((*only).into())),
            ([], true) => bail!(
                "--metric was given, but the first row has no list of floats: name the vector with \
                 --vector-column, or leave --metric out"
            ),
            ([first, ..], false) => bail!(
                "`{first}` looks like a vector: give --metric to search by it, and --vector-column \
                 if there are others, or declare it as `[]float` with --schema"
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

fn typed_names(declarations: &Declarations) -> impl Iterator<Item = String> {
    let typed = declarations.iter().filter(|(_, it)| it.is_string() || it["type"].is_string());
    typed.map(|(name, _)| name.clone()).chain(embedded_vectors(declarations).map(|(name, _)| name))
}

fn is_blank(value: &RawValue) -> bool {
    matches!(value.get().trim_matches(['[', ']']).trim(), "" | "null")
}

/// The length of `value`, if it is a list of numbers that are not all written as integers.
fn floats_in(value: &RawValue) -> usize {
    let numbers = serde_json::from_str::<Vec<f64>>(value.get()).unwrap_or_default();
    if value.get().contains(['.', 'e', 'E']) { numbers.len() } else { 0 }
}
