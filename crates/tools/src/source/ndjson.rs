//! One JSON object on each line.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use serde::de::{Deserialize, Deserializer, Error, MapAccess, Visitor};

use super::record::{Declarations, EXPORT_FAILED, Record, Source, no_column, repeated_column};

/// Twice the longest write that a node takes by default. A longer line is a file of some other kind.
const MAX_LINE_BYTES: u64 = 1 << 30;
const BUFFER_BYTES: usize = 256 << 10;

pub(super) fn open(path: &Path, dropped: &[String], bar: &ProgressBar) -> Result<Source> {
    let input: Box<dyn Read + Send> = if path == "-" {
        Box::new(std::io::stdin())
    } else {
        let file = File::open(path)?;
        bar.set_length(file.metadata()?.len());
        Box::new(file)
    };
    let mut input = BufReader::with_capacity(BUFFER_BYTES, bar.wrap_read(input));
    let (mut line_number, mut unseen) = (0, dropped.to_vec());
    let records = std::iter::from_fn(move || {
        let record = next_record(&mut input, &mut line_number);
        let record = record.with_context(|| format!("line {line_number}"));
        record.and_then(|it| check_dropped(it.as_ref(), &mut unseen).map(|()| it)).transpose()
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

/// There is no header, so a column to drop is known to be missing only at the end, or when a row
/// has it in another case.
fn check_dropped(record: Option<&Record>, unseen: &mut Vec<String>) -> Result<()> {
    unseen.retain(|name| record.is_none_or(|record| !record.contains_key(name)));
    let is_wrong = |name: &&String| {
        record.is_none_or(|record| record.keys().any(|key| key.eq_ignore_ascii_case(name)))
    };
    unseen.iter().find(is_wrong).map_or(Ok(()), |name| Err(no_column(name)))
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
