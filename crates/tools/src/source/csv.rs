//! Comma-separated values under a header. An empty cell is null.
//!
//! A first pass over the whole file gives each column the narrowest type that fits all its cells.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use csv::{Reader, StringRecord};
use indicatif::ProgressBar;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Number, json};

use super::record::{Declarations, Declared, Record, Source, check_columns, check_is_plain_file};

/// What the first pass found of a column.
#[derive(Clone, Default)]
struct Surveyed {
    narrowest: Option<&'static str>,
    /// The first number that a float would not give back as it is written, and its line.
    respelt: Option<(String, u64)>,
}

pub(super) fn open(
    path: &Path,
    declared: &Declared,
    vectors: &[String],
    dropped: &[String],
    bar: &ProgressBar,
) -> Result<Source> {
    check_is_plain_file(path)?;
    check_quotes(BufReader::new(File::open(path)?))?;
    let mut first_pass = Reader::from_path(path)?;
    let names = first_pass.headers()?.clone();
    check_columns(&names, dropped)?;
    let (columns, rows) = survey(first_pass, names.len())?;
    bar.set_length(rows);

    let (mut implied, mut quoted) = (Declarations::new(), Vec::new());
    for (name, Surveyed { narrowest, respelt }) in names.iter().zip(columns) {
        let given = declared.all.get(name).and_then(|declaration| declaration["type"].as_str());
        let [is_vector, is_dropped] = [vectors, dropped].map(|all| all.iter().any(|it| it == name));
        let is_text = matches!(given.or(narrowest), Some("string" | "uuid" | "datetime" | "bytes"));
        quoted.push(is_dropped || is_text && !is_vector);
        let is_number = matches!(given.or(narrowest), Some("float" | "int" | "uint"));
        let is_meant = declared.by_user.get(name).is_some_and(|it| it["type"].is_string());
        // JSON would trim `1.10 ` to a number, and take `null` for none.
        let is_scalar = is_number || given == Some("bool");
        ensure!(
            !is_scalar || narrowest != Some("string") || is_meant || is_dropped,
            "`{name}` has text, or a value with spaces, and its attribute holds none: \
             if it may be read as that attribute's type, declare it so with --schema"
        );
        if let Some((cell, line)) = respelt.filter(|_| is_number && !is_meant && !is_dropped) {
            let advice = match given {
                None => "declare the column as `string` or `float` with --schema".into(),
                Some(given) => format!(
                    "if it is a number, declare the column as `{given}` with --schema; \
                     if not, it needs a new attribute or namespace"
                ),
            };
            bail!(
                "line {line}: `{name}` has {cell}, which a float would not give back as it is \
                 written: {advice}"
            );
        }
        if let Some(narrowest) = narrowest.filter(|_| !is_vector) {
            implied.insert(name.into(), json!({"type": narrowest}));
        }
    }
    let rows = bar.wrap_iter(Reader::from_path(path)?.into_records());
    let records = rows.map(move |row| convert(&names, &quoted, &row?));
    Ok(Source { implied, records: Box::new(records) })
}

/// The library takes any quoting, so one stray quote would make a single cell of many rows.
fn check_quotes(mut input: impl BufRead) -> Result<()> {
    #[derive(Clone, Copy, PartialEq)]
    enum Cell {
        Empty,
        Plain,
        Quoted,
        Closed,
    }
    if input.fill_buf()?.starts_with("\u{feff}".as_bytes()) {
        input.consume('\u{feff}'.len_utf8());
    }
    let (mut cell, mut line, mut column, mut first_line) = (Cell::Empty, 1u64, 1u64, 1);
    for byte in input.bytes() {
        let byte = byte?;
        line += u64::from(byte == b'\n');
        cell = match (cell, byte) {
            (Cell::Quoted, b'"') => Cell::Closed,
            (Cell::Quoted, _) | (Cell::Empty | Cell::Closed, b'"') => Cell::Quoted,
            (_, b',' | b'\r' | b'\n') => {
                (column, first_line) = (if byte == b',' { column + 1 } else { 1 }, line);
                Cell::Empty
            }
            (Cell::Closed, _) => {
                bail!("line {line}, column {column}: text follows a closing quote")
            }
            (Cell::Empty | Cell::Plain, _) => Cell::Plain,
        };
    }
    ensure!(cell != Cell::Quoted, "line {first_line}, column {column}: the quote is never closed");
    Ok(())
}

/// Also counts the rows.
fn survey(reader: Reader<File>, width: usize) -> Result<(Vec<Surveyed>, u64)> {
    let (mut columns, mut rows) = (vec![Surveyed::default(); width], 0);
    for row in reader.into_records() {
        let row = row?;
        for (column, cell) in columns.iter_mut().zip(&row).filter(|(_, cell)| !cell.is_empty()) {
            let found = type_of(cell);
            column.narrowest = Some(widen(column.narrowest, found));
            if found == "float" && column.respelt.is_none() && !is_spelt_as_a_float(cell) {
                column.respelt = Some((cell.into(), row.position().map_or(0, csv::Position::line)));
            }
        }
        rows += 1;
    }
    Ok((columns, rows))
}

/// `1.10` may be a section and `12E3` a code, so neither is taken for a number unasked.
fn is_spelt_as_a_float(cell: &str) -> bool {
    let digits = cell.strip_suffix(".0").unwrap_or(cell);
    cell.parse::<f64>().is_ok_and(|number| number.to_string() == digits)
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
