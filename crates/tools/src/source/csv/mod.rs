//! Separated values under a header. An empty cell is null, unless its quotes show a text.
//!
//! A first pass over all the files gives each column the narrowest type that fits all its cells.

mod cell;
mod column;
mod list;
mod quotes;
mod table;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use freshet_model::request::VECTOR;
use indicatif::ProgressBar;
use serde_json::json;

use self::column::{Column, cite};
pub(super) use self::table::Dialect;
use self::table::{Cell, Table};
use super::record::{
    Declarations, Declared, Reader, Record, check_columns, check_is_plain_file, reading,
};

/// For a vector, whatever its length.
const VECTOR_TYPE: &str = "[]float";
const CHANGED: &str = "the file changed meanwhile";

/// How the cells of a column are read.
struct Reading {
    /// `None` if all are null.
    type_name: Option<String>,
    keeps_quoted: bool,
}

pub(super) fn survey(
    paths: &[&Path],
    dialect: &Dialect,
    declared: &Declared,
    id_column: &str,
    vectors: &[String],
    dropped: &[String],
) -> Result<Reader> {
    let mut columns = BTreeMap::new();
    for path in paths {
        survey_file(path, dialect, vectors, dropped, &mut columns)
            .and_then(|()| check_blank_lines(path, dialect, id_column))
            .with_context(|| reading(path))?;
    }
    let (mut implied, mut types) = (Declarations::new(), BTreeMap::new());
    for (name, column) in columns {
        let [given, by_user] = [&declared.all, &declared.by_user]
            .map(|declarations| declarations.get(&name).and_then(|it| it["type"].as_str()));
        let is_vector = name == VECTOR || vectors.contains(&name);
        if by_user.is_none() && !is_vector {
            column.check(&name, given)?;
        }
        let found = column.narrowest().or((is_vector && column.has_value).then_some(VECTOR_TYPE));
        let found = found.or((!is_vector && column.has_quoted_text()).then_some("string"));
        if !is_vector && found.is_some_and(|it| it != "[]") {
            implied.insert(name.clone(), json!({"type": found}));
        }
        let keeps_quoted = column.has_quoted_text() && given.or(found) == Some("string");
        types.insert(name, Reading { type_name: given.or(found).map(Into::into), keeps_quoted });
    }
    let (types, dialect, dropped) = (Arc::new(types), dialect.clone(), dropped.to_vec());
    Ok(Reader::new(implied, move |path, bar| {
        let mut table = Table::open(path, &dialect, bar)?;
        let (types, dropped) = (types.clone(), dropped.clone());
        Ok(Box::new(std::iter::from_fn(move || {
            next_record(&mut table, &types, &dropped).transpose()
        })))
    }))
}

fn open_checked(path: &Path, dialect: &Dialect) -> Result<Table> {
    check_is_plain_file(path)?;
    let table = Table::open(path, dialect, &ProgressBar::hidden())?;
    table.check_quotes(path)?;
    Ok(table)
}

/// The names in a file's header.
pub(super) fn names(path: &Path, dialect: &Dialect) -> Result<Vec<String>> {
    check_is_plain_file(path)?;
    Ok(Table::open(path, dialect, &ProgressBar::hidden())?.names.into_iter().flatten().collect())
}

/// In a file of one column, a blank line may be a null. That matters unless the rows have their own ids.
fn check_blank_lines(path: &Path, dialect: &Dialect, id_column: &str) -> Result<()> {
    let mut table = Table::open(path, dialect, &ProgressBar::hidden())?;
    let matters = matches!(&table.names[..], [Some(only)] if only != id_column);
    while matters && let Some(line) = table.advance()? {
        ensure!(
            !table.follows_a_blank,
            "the blank line near line {line} may be a row: write a null as \"\", or remove it"
        );
    }
    Ok(())
}

/// The distinct texts of one `column`.
pub(super) fn values(path: &Path, dialect: &Dialect, column: &str) -> Result<BTreeSet<String>> {
    let (mut table, mut values) = (open_checked(path, dialect)?, BTreeSet::new());
    while table.advance()?.is_some() {
        let cell = table.cells().find(|cell| cell.name == column && !cell.looks_null);
        values.extend(cell.map(|cell| cell.text.to_owned()));
    }
    Ok(values)
}

fn survey_file(
    path: &Path,
    dialect: &Dialect,
    vectors: &[String],
    dropped: &[String],
    columns: &mut BTreeMap<String, Column>,
) -> Result<()> {
    let mut table = open_checked(path, dialect)?;
    check_columns(table.names.iter().flatten().map(String::as_str), dropped)?;
    let is_kept = |cell: &Cell| dropped.iter().all(|it| it != cell.name);
    for heading in table.cells().filter(is_kept) {
        columns.entry(heading.name.into()).or_default().has_unquoted |= !heading.is_quoted;
    }
    while let Some(line) = table.advance()? {
        for cell @ Cell { name, text, .. } in table.cells().filter(is_kept) {
            let cite = || format!("{}, {}", path.display(), cite(line, name, text));
            let column = columns.entry(name.into()).or_default();
            column.has_unquoted |= !cell.is_quoted;
            column.has_spare_quotes |= cell.has_spare_quotes;
            column.has_value |= !cell.looks_null;
            if !cell.looks_null && vectors.iter().all(|vector| vector != name) {
                column.note(text, cite);
            }
        }
    }
    Ok(())
}

fn next_record(
    table: &mut Table,
    types: &BTreeMap<String, Reading>,
    dropped: &[String],
) -> Result<Option<Record>> {
    let Some(line) = table.advance()? else { return Ok(None) };
    let mut record = Record::new();
    let kept = table.cells().filter(|cell| dropped.iter().all(|it| it != cell.name));
    for cell @ Cell { name, text, .. } in kept {
        let Reading { type_name, keeps_quoted } = types.get(name).context(CHANGED)?;
        if !cell.looks_null || cell.has_spare_quotes && *keeps_quoted {
            let type_name = type_name.as_ref().context(CHANGED)?;
            let value = cell::to_json(text, type_name).with_context(|| {
                format!("{}, which is no `{type_name}`", cite(line, name, text))
            })?;
            record.insert(name.into(), value);
        }
    }
    Ok(Some(record))
}
