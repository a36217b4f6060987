//! What the node will take each column for, as far as it decides whether a value is kept.
//!
//! A write refuses a long integer that a `float` would round, and some attributes cut times to milliseconds.
//! An import follows the types, so that it can stop first and name the row.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use freshet_model::ScalarType;
use freshet_model::request::{DeclaredType, VECTOR};

use crate::declarations::{meanings, type_of};
use crate::source::{Declarations, Record, is_nested, significant_digits};

/// A float holds every integer that is shorter than this.
const ROUNDED_DIGITS: usize = 16;
/// So many digits tell all floats apart, and writers differ in which they choose.
const FLOAT_DIGITS: usize = 17;

#[derive(Default)]
pub(super) struct Types {
    pub has_uuid_ids: bool,
    pub may_cut_times: bool,
    /// The namespace's attributes that cut times to milliseconds.
    pub cutting: BTreeSet<String>,
    /// The columns that are declared, or have had a value that gives them a type.
    typed: BTreeSet<String>,
    vectors: BTreeSet<String>,
    floats: BTreeSet<String>,
    datetimes: BTreeSet<String>,
    /// Those of them that have had a time finer than a millisecond.
    fine_times: BTreeSet<String>,
    /// These keep every digit.
    jsons: BTreeSet<String>,
    /// The column and the row of the first time that would be cut.
    fine_time: Option<(String, u64)>,
    /// The column and the row of the first number that stands for a time.
    counted_time: Option<(String, u64)>,
    /// For each column, the first number that a float would round, and its row.
    long_numbers: BTreeMap<String, (String, u64)>,
    /// The columns that have begun with nested lists, from which a node infers nothing, and the new `fine_times`.
    to_declare: Declarations,
}

impl Types {
    /// Takes in declarations, each of which is a type or an object.
    pub fn declare(&mut self, declarations: &Declarations) {
        self.vectors.extend(meanings(declarations).filter(|it| it.uses_metric()).map(|it| it.name));
        for (name, declaration) in declarations {
            let Some(declared) = type_of(declaration) else { continue };
            // The namespace and `--schema` come first here, and override the file's schema lines.
            let is_first = self.typed.insert(name.clone());
            let columns = match declared {
                DeclaredType::Value(it) => match it.element {
                    ScalarType::Float => Some(&mut self.floats),
                    ScalarType::Json => Some(&mut self.jsons),
                    ScalarType::Datetime if is_first => Some(&mut self.datetimes),
                    other => {
                        self.has_uuid_ids |= name == "id" && other == ScalarType::Uuid;
                        None
                    }
                },
                other => other.is_packed().then_some(&mut self.jsons),
            };
            columns.map(|it| it.insert(name.clone()));
        }
    }

    /// The declarations that the rows since the last call need.
    pub fn take_declarations(&mut self) -> Declarations {
        std::mem::take(&mut self.to_declare)
    }

    /// Takes in the row with this `number`, and says whether it gives some column its type.
    pub fn note(&mut self, record: &Record, number: u64) -> bool {
        let mut gives_type = false;
        for (name, value) in record {
            let value = value.get();
            if self.jsons.contains(name) {
                continue;
            }
            if !self.typed.contains(name) && is_nested(value) {
                if value.starts_with('[') && !is_special(name) && !self.vectors.contains(name) {
                    self.to_declare.insert(name.clone(), ScalarType::Json.name().into());
                }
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
                self.note_fine_time(name, number);
            }
            if !self.typed.contains(name) && value != "null" && !elements.is_empty() {
                gives_type |= self.typed.insert(name.clone());
            }
        }
        gives_type
    }

    fn note_fine_time(&mut self, name: &str, row: u64) {
        if self.cutting.contains(name) {
            self.fine_time.get_or_insert_with(|| (name.into(), row));
        } else if !self.fine_times.contains(name) {
            // The node then refuses the batch unless it can keep them.
            self.fine_times.insert(name.into());
            self.to_declare.insert(name.into(), serde_json::json!({"precision": "ns"}));
        }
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
                "row {row}: `{name}` has a time finer than a millisecond, which the namespace's attribute would cut: allow that with --lossy"
            );
        }
        Ok(())
    }
}

/// Whether a node infers no ordinary attribute for this name.
fn is_special(name: &str) -> bool {
    ["id", VECTOR].contains(&name)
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
