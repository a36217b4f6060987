//! The common form into which every format of file is read.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Result, anyhow, ensure};
use base64::Engine;
use freshet_model::request::base64_engine;
use indicatif::ProgressBar;
use serde_json::Value;
use serde_json::value::RawValue;

pub(crate) use crate::declarations::Declarations;

/// A record with this key is a schema. No attribute's name may start with `$`.
pub(crate) const SCHEMA_KEY: &str = "$schema";

/// Beside it, the metric of the vectors that have been taken out of that schema.
pub(crate) const METRIC_KEY: &str = "$distance_metric";

/// The last line of an export that failed. It is not JSON, so nothing takes that file for a whole one.
pub(crate) const EXPORT_FAILED: &str = "The export failed here, and this file is incomplete.";

/// One row's values as JSON text, which keeps every number as it was written.
pub(crate) type Record = BTreeMap<String, Box<RawValue>>;

/// That of its values.
pub(super) fn record_bytes(record: &Record) -> usize {
    record.values().map(|value| value.get().len()).sum()
}

/// What is said of the columns before the file is read.
#[derive(Clone, Default)]
pub(crate) struct Declared {
    /// By the user, or else by the namespace, whose types may be an earlier import's guesses.
    pub all: Declarations,
    pub by_user: Declarations,
}

pub(crate) type Records = Box<dyn Iterator<Item = Result<Record>> + Send>;

type Open = dyn Fn(&Path, &ProgressBar) -> Result<Records> + Send;

/// Reads files of one format, all of which it has checked as far as it can without sending a row.
pub(super) struct Reader {
    pub implied: Declarations,
    pub open: Box<Open>,
}

impl Reader {
    pub fn new(
        implied: Declarations,
        open: impl Fn(&Path, &ProgressBar) -> Result<Records> + Send + 'static,
    ) -> Self {
        Self { implied, open: Box::new(open) }
    }
}

/// The context of any error in a file.
pub(super) fn reading(path: &Path) -> String {
    format!("reading {}", path.display())
}

/// The rows of all the files.
pub(crate) struct Source {
    /// The types that the format itself implies.
    pub implied: Declarations,
    pub records: Records,
}

/// The node takes the dimension from the first row.
pub(crate) fn vector_declaration() -> Value {
    serde_json::json!({"ann": true})
}

pub(super) fn encode_vector(elements: &[f32]) -> Result<Box<RawValue>> {
    let bytes = Vec::from_iter(elements.iter().map(|element| element.to_le_bytes()));
    let mut text = String::with_capacity(size_of_val(elements).div_ceil(3) * 4 + 2);
    text.push('"');
    base64_engine().encode_string(bytes.as_flattened(), &mut text);
    text.push('"');
    Ok(RawValue::from_string(text)?)
}

/// Checks a file's columns: each that is to be `dropped` is there, and no other would hide another.
pub(super) fn check_columns<'a>(
    names: impl IntoIterator<Item = &'a str>,
    dropped: &[String],
) -> Result<()> {
    let mut seen = BTreeSet::new();
    for name in names {
        ensure!(seen.insert(name) || dropped.iter().any(|it| it == name), repeated_column(name));
    }
    dropped
        .iter()
        .find(|name| !seen.contains(name.as_str()))
        .map_or(Ok(()), |it| Err(no_column(it)))
}

pub(super) fn repeated_column(name: &str) -> anyhow::Error {
    anyhow!("two columns are named `{name}`")
}

/// A misspelt name would let in the very column that was to stay out.
pub(super) fn no_column(name: &str) -> anyhow::Error {
    anyhow!("there is no column `{name}` to drop")
}

/// For a file that is read twice. The second reading of a pipe would find no rows, and no error.
pub(super) fn check_is_plain_file(path: &Path) -> Result<()> {
    let is_file = path != "-" && path.metadata()?.is_file();
    ensure!(is_file, "{} is read twice, so it cannot be a pipe", path.display());
    Ok(())
}

/// Whether a value is an object, or an array that holds objects or arrays.
pub(crate) fn is_nested(json: &str) -> bool {
    let starts_nested = |it: &&RawValue| it.get().starts_with(['{', '[']);
    let elements = || serde_json::from_str::<Vec<&RawValue>>(json).unwrap_or_default();
    json.starts_with('{')
        || json
            .strip_prefix('[')
            .is_some_and(|it| it.contains(['{', '[']) && elements().iter().any(starts_nested))
}

/// Those of a number in decimal, which may have an exponent.
pub(crate) fn significant_digits(number: &str) -> impl Iterator<Item = u8> {
    let mantissa = number.split(['e', 'E']).next().unwrap_or_default();
    mantissa.trim_matches(['-', '0', '.']).bytes().filter(u8::is_ascii_digit)
}

/// An export's first and last lines are schema lines that also have this key.
pub(crate) const EXPORT_KEY: &str = "$export";

/// Its value. Exports of earlier releases have none.
#[derive(serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ExportMark {
    /// A last line is to come.
    Begun,
    /// It ends here, and has so many.
    Rows(u64),
}
