//! Separated values under a header. An empty cell is null.
//!
//! A first pass over all the files gives each column the narrowest type that fits all its cells.

mod cell;
mod column;
mod list;
mod table;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use freshet_model::request::VECTOR;
use indicatif::ProgressBar;
use serde_json::json;

use self::column::{Column, cite};
pub(super) use self::table::Dialect;
use self::table::Table;
use super::record::{
    Declarations, Declared, Reader, Record, check_columns, check_is_plain_file, reading,
};

/// For a vector, whatever its length.
const VECTOR_TYPE: &str = "[]float";

pub(super) fn survey(
    paths: &[&Path],
    dialect: &Dialect,
    declared: &Declared,
    vectors: &[String],
    dropped: &[String],
) -> Result<Reader> {
    let mut columns = BTreeMap::new();
    for path in paths {
        survey_file(path, dialect, vectors, dropped, &mut columns)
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
        let found = column.narrowest().unwrap_or(VECTOR_TYPE);
        if !is_vector && found != "[]" {
            implied.insert(name.clone(), json!({"type": found}));
        }
        types.insert(name, given.unwrap_or(found).to_owned());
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

fn survey_file(
    path: &Path,
    dialect: &Dialect,
    vectors: &[String],
    dropped: &[String],
    columns: &mut BTreeMap<String, Column>,
) -> Result<()> {
    check_is_plain_file(path)?;
    let mut table = Table::open(path, dialect, &ProgressBar::hidden())?;
    table.check_quotes(path)?;
    check_columns(table.names.iter().flatten().map(String::as_str), dropped)?;
    while let Some(line) = table.advance()? {
        for (name, cell) in table.cells().filter(|(name, _)| dropped.iter().all(|it| it != name)) {
            let cite = || format!("{}, {}", path.display(), cite(line, name, cell));
            let column = columns.entry(name.into()).or_default();
            if vectors.iter().all(|vector| vector != name) {
                column.note(cell, cite);
            }
        }
    }
    Ok(())
}

fn next_record(
    table: &mut Table,
    types: &BTreeMap<String, String>,
    dropped: &[String],
) -> Result<Option<Record>> {
    let Some(line) = table.advance()? else { return Ok(None) };
    let convert = |(name, cell): (&str, &str)| {
        let type_name = types.get(name).context("the file changed meanwhile")?;
        let value = cell::to_json(cell, type_name)
            .with_context(|| format!("{}, which is no `{type_name}`", cite(line, name, cell)))?;
        Ok((name.into(), value))
    };
    let kept = table.cells().filter(|(name, _)| dropped.iter().all(|it| it != name));
    kept.map(convert).collect::<Result<_>>().map(Some)
}
