//! Splitting one file into its header and its rows of cells.

use std::io::BufRead;
use std::path::Path;

use anyhow::{Result, anyhow, bail, ensure};
use csv::{ErrorKind, Reader, ReaderBuilder, StringRecord, Trim};
use indicatif::ProgressBar;

use crate::source::files::{Text, extension, open_text};

/// The first of these that splits the header is the default.
const DELIMITERS: [u8; 4] = *b",\t;|";
/// What pandas calls the unnamed first column that it writes.
const INDEX: &str = "index";

/// The flags that say how CSV is written.
#[derive(Clone, Default, PartialEq, clap::Args)]
pub(crate) struct Dialect {
    /// The character between cells, or `tab` [default: the header's comma, tab, semicolon or bar].
    #[arg(long, value_name = "CHARACTER", value_parser = parse_delimiter)]
    delimiter: Option<u8>,
    /// Take a cell with just this text for null, as an empty one is. May be repeated.
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    null: Vec<String>,
    /// Remove the spaces around names and cells.
    // It admits files that were typed by hand; how many was not measured. It is off because it
    // changes text. Turn it on when such spaces mean nothing. See journal/reading-files.md.
    #[arg(long)]
    trim: bool,
}

fn parse_delimiter(text: &str) -> Result<u8> {
    match text.as_bytes() {
        b"tab" | br"\t" => Ok(b'\t'),
        [byte] if !b"\"\r\n".contains(byte) => Ok(*byte),
        _ => bail!("expected one ASCII character other than a quote, or `tab`"),
    }
}

/// An open file.
pub(super) struct Table {
    /// A column that has no name is left out.
    pub names: Vec<Option<String>>,
    header: StringRecord,
    delimiter: u8,
    null: Vec<String>,
    reader: Reader<Text>,
    row: StringRecord,
}

impl Table {
    pub fn open(path: &Path, dialect: &Dialect, bar: &ProgressBar) -> Result<Self> {
        let delimiter = dialect.delimiter.map_or_else(|| delimiter_of_header(path), Ok)?;
        let mut reader = ReaderBuilder::new()
            .delimiter(delimiter)
            .trim(if dialect.trim { Trim::All } else { Trim::None })
            .from_reader(open_text(path, bar)?);
        let header = reader.headers().map_err(explain)?.clone();
        if let Some(name) = header.iter().find(|name| name.trim() != *name) {
            bail!("the name `{name}` has a space at one end: remove such spaces with --trim");
        }
        let name = |(place, name): (usize, &str)| match name {
            "" => (place == 0).then(|| INDEX.into()),
            _ => Some(name.into()),
        };
        let names = header.iter().enumerate().map(name).collect();
        Ok(Self {
            names,
            header,
            delimiter,
            null: dialect.null.clone(),
            reader,
            row: StringRecord::new(),
        })
    }

    /// Reads the file at `path` once more, for its quoting alone.
    pub fn check_quotes(&self, path: &Path) -> Result<()> {
        check_quotes(open_text(path, &ProgressBar::hidden())?, self.delimiter)
    }

    /// Moves to the next row, and gives its line.
    pub fn advance(&mut self) -> Result<Option<u64>> {
        if !self.reader.read_record(&mut self.row).map_err(explain)? {
            return Ok(None);
        }
        let line = self.row.position().map_or(0, csv::Position::line);
        ensure!(self.row != self.header || self.row.len() == 1, "line {line} repeats the header");
        let mut cells = self.names.iter().zip(&self.row);
        if let Some(place) = cells.position(|(name, cell)| name.is_none() && !cell.is_empty()) {
            bail!(
                "line {line}: column {} has no name; the first line must name every column",
                place + 1
            );
        }
        Ok(Some(line))
    }

    /// The row's cells that are not null, each after its column's name.
    pub fn cells(&self) -> impl Iterator<Item = (&str, &str)> {
        let cells = self.names.iter().zip(&self.row);
        let named = cells.filter_map(|(name, cell)| Some((name.as_deref()?, cell)));
        named.filter(|(_, cell)| !cell.is_empty() && self.null.iter().all(|null| null != cell))
    }
}

fn delimiter_of_header(path: &Path) -> Result<u8> {
    let usual = if extension(path) == "tsv" { b'\t' } else { b',' };
    for delimiter in [usual].into_iter().chain(DELIMITERS) {
        let text = open_text(path, &ProgressBar::hidden())?;
        if ReaderBuilder::new().delimiter(delimiter).from_reader(text).byte_headers()?.len() > 1 {
            ensure!(
                usual != b'\t' || delimiter == usual,
                "the header has `{}` and no tab: say which separates cells with --delimiter",
                char::from(delimiter)
            );
            return Ok(delimiter);
        }
    }
    Ok(usual)
}

fn explain(error: csv::Error) -> anyhow::Error {
    let line = error.position().map_or(1, csv::Position::line);
    match error.kind() {
        ErrorKind::Utf8 { .. } => {
            anyhow!("line {line} is not UTF-8: save the file in that encoding")
        }
        ErrorKind::UnequalLengths { expected_len, len, .. } => anyhow!(
            "line {line} has {len} cells, and the header {expected_len}: remove any title or note, \
             quote each cell that holds the separator, or name another with --delimiter"
        ),
        _ => error.into(),
    }
}

/// The library takes any quoting, so one stray quote would make a single cell of many rows.
fn check_quotes(mut input: impl BufRead, delimiter: u8) -> Result<()> {
    #[derive(Clone, Copy, PartialEq)]
    enum Cell {
        Empty,
        Blank,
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
            _ if [delimiter, b'\r', b'\n'].contains(&byte) => {
                (column, first_line) = (if byte == delimiter { column + 1 } else { 1 }, line);
                Cell::Empty
            }
            (Cell::Closed, _) => {
                bail!("line {line}, column {column}: text follows a closing quote")
            }
            (Cell::Blank, b'"') => {
                bail!("line {line}, column {column}: a space comes before an opening quote")
            }
            (Cell::Empty | Cell::Blank, b' ') => Cell::Blank,
            (Cell::Empty | Cell::Blank | Cell::Plain, _) => Cell::Plain,
        };
    }
    ensure!(cell != Cell::Quoted, "line {first_line}, column {column}: the quote is never closed");
    Ok(())
}
