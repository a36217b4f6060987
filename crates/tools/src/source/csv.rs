//! Comma-separated values under a header. An empty cell is null.
//!
//! A first pass over the whole file gives each column the narrowest type that fits all its cells.

use std::path::Path;

use anyhow::{Context, Result};
use csv::{Reader, StringRecord};
use indicatif::ProgressBar;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Number, json};

use super::record::{Declarations, Record, Source};

pub(super) fn open(
    path: &Path,
    declared: &Declarations,
    vectors: &[String],
    bar: &ProgressBar,
) -> Result<Source> {
    let mut survey = Reader::from_path(path)?;
    let names = survey.headers()?.clone();
    let (mut types, mut rows) = (vec![None; names.len()], 0);
    for row in survey.records() {
        for (so_far, cell) in types.iter_mut().zip(&row?).filter(|(_, cell)| !cell.is_empty()) {
            *so_far = Some(widen(*so_far, type_of(cell)));
        }
        rows += 1;
    }
    bar.set_length(rows);

    let (mut implied, mut quoted) = (Declarations::new(), Vec::new());
    for (name, found) in names.iter().zip(types) {
        let given = declared.get(name).and_then(|declaration| declaration["type"].as_str());
        let is_vector = vectors.iter().any(|vector| vector == name);
        quoted.push(!is_vector && matches!(given.or(found), Some("string" | "uuid" | "datetime")));
        if let Some(found) = found.filter(|_| !is_vector) {
            implied.insert(name.into(), json!({"type": found}));
        }
    }
    let rows = bar.wrap_iter(Reader::from_path(path)?.into_records());
    let records = rows.map(move |row| convert(&names, &quoted, &row?));
    Ok(Source { implied, records: Box::new(records) })
}

/// Only what JSON takes for a number is one, so `007` keeps its zeros.
fn type_of(cell: &str) -> &'static str {
    match cell.parse::<Number>() {
        Ok(number) if number.is_i64() => "int",
        Ok(number) if number.is_u64() => "uint",
        Ok(_) if cell.contains(['.', 'e', 'E']) => "float",
        _ if matches!(cell, "true" | "false") => "bool",
        _ => "string",
    }
}

fn widen(so_far: Option<&'static str>, next: &'static str) -> &'static str {
    match (so_far.unwrap_or(next), next) {
        (so_far, next) if so_far == next => next,
        ("int", "uint") | ("uint", "int") => "uint",
        ("int" | "uint" | "float", "int" | "uint" | "float") => "float",
        _ => "string",
    }
}

fn convert(names: &StringRecord, quoted: &[bool], row: &StringRecord) -> Result<Record> {
    let cells = names.iter().zip(quoted).zip(row).filter(|(_, cell)| !cell.is_empty());
    let convert = |((name, quoted), cell): ((&str, &bool), &str)| {
        let value = if *quoted { to_raw_value(cell) } else { RawValue::from_string(cell.into()) };
        let line = row.position().map_or(0, csv::Position::line);
        Ok((
            name.into(),
            value.with_context(|| format!("line {line}: `{name}` is not of its type"))?,
        ))
    };
    cells.map(convert).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_column_gets_the_narrowest_type_that_loses_nothing() {
        let column = |cells: &[&str]| {
            cells.iter().fold(None, |so_far, cell| Some(widen(so_far, type_of(cell))))
        };
        assert_eq!(column(&["1", "-2"]), Some("int"));
        assert_eq!(column(&["1", "18446744073709551615"]), Some("uint"));
        assert_eq!(column(&["1", "2.5", "3"]), Some("float"));
        assert_eq!(column(&["true", "false"]), Some("bool"));
        for text in ["007", "true", "1 ", "123456789012345678901234567890"] {
            assert_eq!(column(&["1", text]), Some("string"), "{text}");
        }
    }
}
