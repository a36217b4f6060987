//! JSON objects: one on each line, or all in one array.

use std::io::{BufRead, Cursor, Read};
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, anyhow, bail, ensure};
use indicatif::ProgressBar;
use serde::de::{Deserialize, Deserializer, Error, MapAccess, Visitor};

use super::embeddings::Embeddings;
use super::files::{Text, buffered, open_text};
use super::record::{
    Declarations, Declared, EXPORT_FAILED, EXPORT_KEY, ExportMark, Reader, Record, SCHEMA_KEY,
    is_nested, no_column, reading, repeated_column,
};
use crate::declarations::{keep_precisions, keeps_whole};

/// Twice the longest write that a node takes by default. A longer line is a file of some other kind.
const MAX_LINE_BYTES: u64 = 1 << 30;
/// How much of a pipe is searched for the columns to drop.
const LOOK_AHEAD_BYTES: u64 = 16 << 20;
/// Longer than any attribute's name. It bounds how deeply objects are flattened.
const MAX_NAME_BYTES: usize = 256;
/// How much of a bad line a message shows.
const QUOTED_BYTES: usize = 24;
const BYTE_ORDER_MARK: &str = "\u{feff}";

pub(super) fn survey(
    paths: &[&Path],
    dropped: &[String],
    declared: &Declared,
    flattens: bool,
) -> Result<Reader> {
    for path in paths {
        let check = || {
            if is_pipe(path)? {
                return Ok(());
            }
            let missing = find_missing(open_text(path, &ProgressBar::hidden())?, dropped)?;
            missing.map_or(Ok(()), |name| Err(no_column(name)))
        };
        check().with_context(|| reading(path))?;
    }
    let (dropped, given, is_alone) = (dropped.to_vec(), declared.by_user.clone(), paths.len() == 1);
    // A schema line holds for the files after its own too.
    let known = Arc::new(Mutex::new(declared.all.clone()));
    Ok(Reader::new(Declarations::new(), move |path, bar| {
        let (mut input, dropped) = (open_text(path, bar)?, dropped.clone());
        let is_empty = is_alone && input.fill_buf()?.is_empty();
        ensure!(!is_empty, "it is empty, as if the program that writes it had been stopped");
        if is_pipe(path)? && !dropped.is_empty() {
            input = check_start_of_pipe(input, &dropped)?;
        }
        let (embeddings, known) = (Embeddings::new(dropped.clone(), given.clone()), known.clone());
        Ok(Box::new(checking_exports(objects(input)?, embeddings).map(move |object| {
            let (object, mut known) = (object?, known.lock().expect("no holder panics"));
            known.extend(declared_by(&object));
            let opens = |name: &str| flattens && !keeps_whole(&known, name);
            let record = flatten(object, &opens, &mut |name| dropped.iter().all(|it| it != name))?;
            check_none_is_inside(&record, &dropped, flattens).map(|()| record)
        })))
    }))
}

/// What `record` declares, if it is a schema line.
fn declared_by(record: &Record) -> Declarations {
    record.get(SCHEMA_KEY).and_then(|it| serde_json::from_str(it.get()).ok()).unwrap_or_default()
}

/// A value that is kept whole would let in a field that was to stay out.
fn check_none_is_inside(record: &Record, dropped: &[String], flattens: bool) -> Result<()> {
    for name in dropped {
        for whole in name.match_indices('.').map(|(end, _)| &name[..end]) {
            let Some(value) = record.get(whole).filter(|it| is_nested(it.get())) else { continue };
            ensure!(
                flattens || value.get().starts_with('['),
                "to drop the field `{name}`, give --flatten"
            );
            bail!(
                "cannot drop the field `{name}`: `{whole}` is a list or is declared, so it is kept \
                 whole. Drop all of it, or take the field out of the file"
            );
        }
    }
    Ok(())
}

/// Takes the marks out of `objects`, and fails unless each export among them is whole.
fn checking_exports(
    mut objects: impl Iterator<Item = Result<Record>>,
    mut embeddings: Embeddings,
) -> impl Iterator<Item = Result<Record>> {
    const STOPPED: &str = "the file is incomplete: its export was stopped, or it was cut short";
    // The rows so far of an export that has not ended.
    let mut rows = None::<u64>;
    let mut adjust = move |record: &mut Record| {
        let mut schema = declared_by(record);
        if keep_precisions(&mut schema) {
            record.insert(SCHEMA_KEY.into(), serde_json::value::to_raw_value(&schema)?);
        }
        embeddings.adjust(record)
    };
    let mut next = move || {
        while let Some(mut record) = objects.next().transpose()? {
            let mark = record.remove(EXPORT_KEY).map(|it| serde_json::from_str(it.get()));
            match mark.transpose().with_context(|| format!("in `{EXPORT_KEY}`"))? {
                Some(ExportMark::Begun) => ensure!(rows.replace(0).is_none(), STOPPED),
                Some(ExportMark::Rows(exported)) => {
                    ensure!(
                        rows.take() == Some(exported),
                        "the file lacks its first line, or has other than the {exported} rows that were \
                         exported: if that is meant, remove `{EXPORT_KEY}` from its first and last lines"
                    );
                    // It only repeats the schema, unless it settles a namespace without rows.
                    if exported > 0 {
                        continue;
                    }
                    adjust(&mut record)?;
                }
                None => rows = rows.map(|it| it + u64::from(!record.contains_key(SCHEMA_KEY))),
            }
            if rows.is_some() {
                adjust(&mut record)?;
            }
            return Ok(Some(record));
        }
        ensure!(rows.take().is_none(), STOPPED);
        Ok(None)
    };
    std::iter::from_fn(move || next().transpose())
}

fn is_pipe(path: &Path) -> Result<bool> {
    Ok(path == "-" || !path.metadata()?.is_file())
}

fn objects(mut input: impl BufRead) -> Result<impl Iterator<Item = Result<Record>>> {
    if input.fill_buf()?.starts_with(BYTE_ORDER_MARK.as_bytes()) {
        input.consume(BYTE_ORDER_MARK.len());
    }
    let (is_array, mut number) = (input.fill_buf()?.trim_ascii_start().starts_with(b"["), 0);
    let mut is_first = true;
    Ok(std::iter::from_fn(move || {
        if is_array {
            next_element(&mut input, &mut number).with_context(|| format!("element {number}"))
        } else {
            let next = if std::mem::take(&mut is_first) { first_record } else { next_record };
            next(&mut input, &mut number).with_context(|| format!("line {number}"))
        }
        .transpose()
    })
    .fuse())
}

/// The library reads an array only whole, so the punctuation between its elements is read here.
fn next_element(input: &mut impl BufRead, number: &mut u64) -> Result<Option<Record>> {
    *number += 1;
    let mut punctuation = peek(input)?;
    input.consume(punctuation.iter().len());
    if *number == 1 && peek(input)? == Some(b']') {
        punctuation = Some(b']');
        input.consume(1);
    }
    match (punctuation, *number) {
        (Some(b'['), 1) | (Some(b','), _) => {}
        (Some(b']'), _) if peek(input)?.is_none() => return Ok(None),
        (Some(b']'), _) => bail!("more follows the end of the array"),
        (None, _) => bail!("the file ends before its array does"),
        _ => bail!("a comma must come before it"),
    }
    let mut json = serde_json::Deserializer::from_reader(input.take(MAX_LINE_BYTES));
    Ok(Some(
        Line::deserialize(&mut json).map_err(explain).context("not a JSON object of columns")?.0,
    ))
}

/// Passes over white space, and gives the byte after it.
fn peek(input: &mut impl BufRead) -> Result<Option<u8>> {
    while input.fill_buf()?.first().is_some_and(u8::is_ascii_whitespace) {
        input.consume(1);
    }
    Ok(input.fill_buf()?.first().copied())
}

/// Gives each field of an inner object a column of its own, if it `opens` that object. `keeps` is asked about
/// every column and every field.
fn flatten(
    record: Record,
    opens: &dyn Fn(&str) -> bool,
    keeps: &mut dyn FnMut(&str) -> bool,
) -> Result<Record> {
    let mut flat = Record::new();
    let mut fields = Vec::from_iter(record);
    while let Some((name, value)) = fields.pop() {
        if !keeps(&name) {
            continue;
        }
        if name == SCHEMA_KEY || !value.get().starts_with('{') || !opens(&name) {
            ensure!(!flat.contains_key(&name), repeated_column(&name));
            flat.insert(name, value);
            continue;
        }
        ensure!(name.len() < MAX_NAME_BYTES, "`{name}` is nested too deeply");
        let Line(inner) = serde_json::from_str(value.get())?;
        fields.extend(inner.into_iter().map(|(field, value)| (format!("{name}.{field}"), value)));
    }
    Ok(flat)
}

/// Refuses a lone object of objects that all have the same keys, which is how pandas writes a whole table.
fn first_record(input: &mut impl BufRead, line_number: &mut u64) -> Result<Option<Record>> {
    let record = next_record(input, line_number)?;
    let row = record.iter().filter(|it| !it.contains_key(SCHEMA_KEY));
    let mut keys = row.flat_map(Record::values).map(|value| {
        serde_json::from_str::<Record>(value.get()).ok().map(|it| Vec::from_iter(it.into_keys()))
    });
    let first = keys.next().flatten();
    ensure!(
        first.is_none() || keys.any(|it| it != first) || peek(input)?.is_some(),
        "it may be a whole table: in pandas, write it with orient=\"records\". If it is one row, \
         put it in an array"
    );
    Ok(record)
}

fn next_record(input: &mut impl BufRead, line_number: &mut u64) -> Result<Option<Record>> {
    let mut line = String::new();
    while line.trim().is_empty() {
        line.clear();
        *line_number += 1;
        let bytes = input.take(MAX_LINE_BYTES).read_line(&mut line)? as u64;
        ensure!(bytes < MAX_LINE_BYTES, "too long for a document");
        if bytes == 0 {
            return Ok(None);
        }
    }
    ensure!(line.trim() != EXPORT_FAILED, "the file is incomplete, because its export failed");
    let line = line.trim_start_matches(BYTE_ORDER_MARK);
    let parsed = serde_json::from_str(line).map_err(|error| {
        let rest = &line[line.floor_char_boundary(error.column().saturating_sub(1))..];
        let rest = rest[..rest.floor_char_boundary(QUOTED_BYTES)].trim();
        explain(error)
            .context(format!("not a JSON object of columns, whole on one line, from {rest:?}"))
    });
    parsed.map(|Line(record)| Some(record))
}

/// The library says only where it stopped. These are what other programs write as if it were JSON.
fn explain(error: serde_json::Error) -> anyhow::Error {
    if !error.is_syntax() {
        return error.into();
    }
    anyhow!(
        "{error}: JSON has no NaN or Infinity (write null), no comments and no comma after the last \
         item, and its lines end with a line feed"
    )
}

/// One of `names` that no row or schema line has. There is no header, so it reads until it has seen all.
fn find_missing(input: impl BufRead, names: &[String]) -> Result<Option<&String>> {
    let (mut unseen, mut objects) = (Vec::from_iter(names), objects(input)?);
    while !unseen.is_empty()
        && let Some(record) = objects.next().transpose()?
    {
        let schema = declared_by(&record);
        flatten(record, &|_| true, &mut |seen| {
            unseen.retain(|name| *name != seen && !schema.contains_key(*name));
            names.iter().all(|name| name != seen)
        })?;
    }
    Ok(unseen.first().copied())
}

/// A pipe cannot be read twice, so its start must have each column to drop. Gives the whole of it back.
fn check_start_of_pipe(mut pipe: Text, dropped: &[String]) -> Result<Text> {
    let mut start = Vec::new();
    pipe.by_ref().take(LOOK_AHEAD_BYTES).read_to_end(&mut start)?;
    pipe.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut start)?;
    if let Some(name) = find_missing(&start[..], dropped)? {
        ensure!(
            pipe.fill_buf()?.is_empty(),
            "{} near the pipe's start: use a file",
            no_column(name)
        );
        return Err(no_column(name));
    }
    Ok(buffered(Cursor::new(start).chain(pipe)))
}

/// A record in which no name is repeated. A plain map would keep the last value in silence.
struct Line(Record);

impl<'de> Deserialize<'de> for Line {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Record::new()))
    }
}

impl<'de> Visitor<'de> for Line {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some((name, value)) = map.next_entry::<String, _>()? {
            if self.0.contains_key(&name) {
                return Err(A::Error::custom(repeated_column(&name)));
            }
            self.0.insert(name, value);
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use std::io::BufReader;

    use super::*;

    #[test]
    fn a_line_may_be_longer_than_any_one_value() {
        let text = std::io::repeat(b'x').take(140_000_000);
        let mut input = BufReader::new((&br#"{"a":""#[..]).chain(text).chain(&br#""}"#[..]));
        assert!(next_record(&mut input, &mut 0).unwrap().is_some());
    }
}
