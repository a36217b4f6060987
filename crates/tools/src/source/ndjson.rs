//! One JSON object on each line.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;

use super::record::{Declarations, Record, Source};

/// Twice the largest document. A longer line is a file of some other kind.
const MAX_LINE_BYTES: u64 = 128 << 20;
const BUFFER_BYTES: usize = 256 << 10;

pub(super) fn open(path: &Path, bar: &ProgressBar) -> Result<Source> {
    let input: Box<dyn Read + Send> = if path == "-" {
        Box::new(std::io::stdin())
    } else {
        let file = File::open(path)?;
        bar.set_length(file.metadata()?.len());
        Box::new(file)
    };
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
    Ok(Some(
        serde_json::from_str(line.trim_start_matches('\u{feff}')).context("not a JSON object")?,
    ))
}
