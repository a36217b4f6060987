//! What the node will take each column for, as far as it decides whether a value is kept.
//!
//! A write refuses a long integer that a `float` would round, and cuts a `datetime` to milliseconds.
//! An import follows the types, so that it can stop first and name the row.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use freshet_api::UNKNOWN_TYPE;
use serde_json::value::RawValue;

use crate::source::{Declarations, Record, significant_digits};

/// A float holds every integer that is shorter than this.
const ROUNDED_DIGITS: usize = 16;
/// So many digits tell all floats apart, and writers differ in which they choose.
const FLOAT_DIGITS: usize = 17;

#[derive(Default)]
pub(super) struct Types {
    pub has_uuid_ids: bool,
    pub may_cut_times: bool,
    /// The columns that are declared, or have had a value that gives them a type.
    typed: BTreeSet<String>,
    floats: BTreeSet<String>,
    datetimes: BTreeSet<String>,
    /// These keep every digit.
    jsons: BTreeSet<String>,
    /// The column and the row of the first time that would be cut.
    fine_time: Option<(String, u64)>,
    /// The column and the row of the first number that stands for a time.
    counted_time: Option<(String, u64)>,
    /// For each column, the first number that a float would round, and its row.
    long_numbers: BTreeMap<String, (String, u64)>,
    /// The columns that have had only empty arrays.
    empty_arrays: BTreeSet<String>,
    /// The columns of arrays that nobody has declared, each with the type of its first element.
    inferred_arrays: BTreeMap<String, &'static str>,
    /// Those of them that have an empty array too.
    to_declare: BTreeSet<String>,
}

impl Types {
    /// Takes in declarations, each of which is a type or an object.
    pub fn declare(&mut self, declarations: &Declarations) {
        for (name, declaration) in declarations {
            let declared = declaration.as_str().or(declaration["type"].as_str());
            let Some(declared) = declared.filter(|it| !is_unknown(it)) else {
                continue;
            };
            self.has_uuid_ids |= name == "id" && declared == "uuid";
            self.floats.extend(declared.ends_with("float").then(|| name.clone()));
            self.jsons.extend(
                (declared == "json" || crate::source::is_packed(declared)).then(|| name.clone()),
            );
            // The namespace and `--schema` come first here, and override the file's schema lines.
            if self.typed.insert(name.clone()) && declared.ends_with("datetime") {
                self.datetimes.insert(name.clone());
            }
            self.inferred_arrays.remove(name);
        }
    }

    /// The declarations that the empty arrays so far need. The row that showed an array's type may not
    /// reach the node with them: a later row can replace it, and a batch can be split.
    pub fn take_declarations(&mut self) -> Declarations {
        let mut declarations = Declarations::new();
        for name in std::mem::take(&mut self.to_declare) {
            if let Some(element) = self.inferred_arrays.remove(&name) {
                let element = if self.floats.contains(&name) { "float" } else { element };
                declarations.insert(name, format!("[]{element}").into());
            }
        }
        declarations
    }

    /// Takes in the row with this `number`, and says whether it gives some column its type.
    pub fn note(&mut self, record: &Record, number: u64) -> bool {
        let mut gives_type = false;
        for (name, value) in record {
            let value = value.get();
            if self.jsons.contains(name) {
                continue;
            }
            // Empty arrays before it need no declaration, since `json` takes them in.
            if !self.typed.contains(name) && is_nested(value) {
                self.jsons.insert(name.clone());
                gives_type |= self.typed.insert(name.clone());
                continue;
            }
            let elements = value.trim_start_matches('[').trim_end_matches(']').trim();
            if elements.starts_with(|first: char| first == '-' || first.is_ascii_digit()) {
                self.note_numbers(name, elements, number);
                if self.datetimes.contains(name) {
                    self.counted_time.get_or_insert_with(|| (name.clone(), number));
                }
            }
            if !self.may_cut_times && self.datetimes.contains(name) && has_fine_time(value) {
                self.fine_time.get_or_insert_with(|| (name.clone(), number));
            }
            if elements.is_empty() && self.inferred_arrays.contains_key(name) {
                self.to_declare.insert(name.clone());
            }
            if self.typed.contains(name) || value == "null" {
                continue;
            }
            if elements.is_empty() {
                self.empty_arrays.insert(name.clone());
            } else {
                self.to_declare.extend(self.empty_arrays.take(name));
                if value.starts_with('[') {
                    self.inferred_arrays.insert(name.clone(), type_of_first(elements));
                }
                gives_type |= self.typed.insert(name.clone());
            }
        }
        gives_type
    }

    fn note_numbers(&mut self, name: &str, numbers: &str, row: u64) {
        for number in numbers.split(',').map(str::trim) {
            if number.contains(['.', 'e', 'E']) && !self.floats.contains(name) {
                self.floats.insert(name.into());
            }
            if would_be_rounded(number) && !self.long_numbers.contains_key(name) {
                self.long_numbers.insert(name.into(), (number.into(), row));
            }
        }
    }

    /// Fails unless the node would keep every value so far, once it has been sent them all.
    pub fn check(&self) -> Result<()> {
        let mut long_numbers = self.long_numbers.iter();
        if let Some((name, (number, row))) = long_numbers.find(|it| self.floats.contains(it.0)) {
            bail!("row {row}: `{name}` has {number}, which a column of floats would round");
        }
        if let Some((name, row)) = &self.counted_time {
            bail!(
                "row {row}: `{name}` has a number, which may count seconds or milliseconds: write times as ISO 8601"
            );
        }
        if let Some((name, row)) = &self.fine_time {
            bail!(
                "row {row}: `{name}` has a time finer than a millisecond: declare it `string`, or cut it with --lossy"
            );
        }
        Ok(())
    }
}

/// Whether the first real value has yet to settle this type.
pub(super) fn is_unknown(type_name: &str) -> bool {
    type_name.trim_start_matches("[]") == UNKNOWN_TYPE
}

/// Whether a value is an object, or an array that holds objects or arrays.
pub(super) fn is_nested(json: &str) -> bool {
    let starts_nested = |it: &&RawValue| it.get().starts_with(['{', '[']);
    let elements = || serde_json::from_str::<Vec<&RawValue>>(json).unwrap_or_default();
    json.starts_with('{')
        || json
            .strip_prefix('[')
            .is_some_and(|it| it.contains(['{', '[']) && elements().iter().any(starts_nested))
}

/// Whether the nearest float has other digits than `number`.
fn would_be_rounded(number: &str) -> bool {
    let nearest = || number.parse::<f64>().unwrap_or_default();
    if !number.contains(['.', 'e', 'E']) {
        return number.len() >= ROUNDED_DIGITS && format!("{:.0}", nearest()) != number;
    }
    if number.len() <= FLOAT_DIGITS && !number.contains(['e', 'E']) {
        return false;
    }
    let count = significant_digits(number).count();
    if count <= FLOAT_DIGITS {
        return count > 0 && number.contains(['e', 'E']) && nearest() == 0.0;
    }
    significant_digits(&format!("{:.*e}", count - 1, nearest())).ne(significant_digits(number))
        && !is_as_pandas_writes(number, nearest())
}

/// It works out up to 15 decimals in floats, so the last can be off by one.
fn is_as_pandas_writes(number: &str, float: f64) -> bool {
    let Some((whole, decimals)) = number.split_once('.').filter(|it| it.1.len() <= 15) else {
        return false;
    };
    let own = float.abs().fract() * 10f64.powi(decimals.len() as i32);
    format!("{:.0}", float.trunc()) == whole
        && decimals.parse().is_ok_and(|it: f64| (it - own).abs() < 1.0)
}

/// Whether `json`, a time or an array of them, has a fraction of a second that goes beyond three digits.
fn has_fine_time(json: &str) -> bool {
    // ISO 8601 also allows a comma before the fraction.
    json.split(['.', ',']).skip(1).any(|fraction| {
        fraction.bytes().take_while(u8::is_ascii_digit).skip(3).any(|digit| digit != b'0')
    })
}

fn type_of_first(elements: &str) -> &'static str {
    match elements.as_bytes() {
        [b'"', ..] => "string",
        [b't' | b'f', ..] => "bool",
        _ => "int",
    }
}
