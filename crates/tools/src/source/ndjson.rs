//! One JSON object on each line.

use std::fs::File;
use std::io::{BufRead, BufReader, Cursor, Read};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use serde::de::{Deserialize, Deserializer, Error, MapAccess, Visitor};

use super::record::{
    Declarations, EXPORT_FAILED, Record, SCHEMA_KEY, Source, no_column, repeated_column,
};

/// Twice the longest write that a node takes by default. A longer line is a file of some other kind.
const MAX_LINE_BYTES: u64 = 1 << 30;
const BUFFER_BYTES: usize = 256 << 10;
/// How much of a pipe is searched for the columns to drop.
const LOOK_AHEAD_BYTES: u64 = 16 << 20;

pub(super) fn open(path: &Path, dropped: &[String], bar: &ProgressBar) -> Result<Source> {
    let mut input: Box<dyn Read + Send> =
        if path == "-" { Box::new(std::io::stdin()) } else { Box::new(File::open(path)?) };
    if path != "-" && path.metadata()?.is_file() {
        bar.set_length(path.metadata()?.len());
        if let Some(name) = find_missing(BufReader::new(File::open(path)?), dropped)? {
            return Err(no_column(name));
        }
    } else if !dropped.is_empty() {
        input = check_start_of_pipe(input, dropped)?;
    }
    let mut input = BufReader::with_capacity(BUFFER_BYTES, bar.wrap_read(input));
    let mut line_number = 0;
    let records = std::iter::from_fn(move || {
        let record = next_record(&mut input, &mut line_number);
        record.with_context(|| format!("line {line_number}")).transpose()
    });
    Ok(Source { implied: Declarations::new(), records: Box::new(records) })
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
    let line = serde_json::from_str(line.trim_start_matches('\u{feff}'));
    line.map(|Line(record)| Some(record)).context("not a JSON object of columns")
}

/// One of `names` that no row or schema line has. There is no header, so it reads until it has seen all.
fn find_missing(mut input: impl BufRead, names: &[String]) -> Result<Option<&String>> {
    let (mut unseen, mut line_number) = (Vec::from_iter(names), 0);
    while !unseen.is_empty() {
        let record = next_record(&mut input, &mut line_number);
        let Some(record) = record.with_context(|| format!("line {line_number}"))? else { break };
        let schema = record.get(SCHEMA_KEY).and_then(|it| serde_json::from_str(it.get()).ok());
        let schema: Declarations = schema.unwrap_or_default();
        unseen.retain(|name| !record.contains_key(*name) && !schema.contains_key(*name));
    }
    Ok(unseen.first().copied())
}

/// A pipe cannot be read twice, so its start must have each column to drop. Gives the whole of it back.
fn check_start_of_pipe(
    pipe: Box<dyn Read + Send>,
    dropped: &[String],
) -> Result<Box<dyn Read + Send>> {
    let (mut pipe, mut start) = (BufReader::new(pipe), Vec::new());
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
    Ok(Box::new(Cursor::new(start).chain(pipe)))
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
    use super::*;

    #[test]
    fn a_line_may_be_longer_than_any_one_value() {
        let text = std::io::repeat(b'x').take(140_000_000);
        let mut input = BufReader::new((&br#"{"a":""#[..]).chain(text).chain(&br#""}"#[..]));
        assert!(next_record(&mut input, &mut 0).unwrap().is_some());
    }
}
