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
    /// What a quotation mark at the start of a cell means [default: `csv`, but between tabs the
    /// import stops where both readings are possible].
    #[arg(long)]
    quotes: Option<Quotes>,
    /// Take a cell with just this text for null, as an empty one is. May be repeated.
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    null: Vec<String>,
    /// Remove the spaces around names and cells.
    // It admits files that were typed by hand; how many was not measured. It is off because it
    // changes text. Turn it on when such spaces mean nothing. See journal/reading-files.md.
    #[arg(long)]
    trim: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Quotes {
    /// It encloses the cell.
    Csv,
    /// It is part of the text.
    Text,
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
    quotes: Option<Quotes>,
    null: Vec<String>,
    reader: Reader<Text>,
    row: StringRecord,
}

impl Table {
    pub fn open(path: &Path, dialect: &Dialect, bar: &ProgressBar) -> Result<Self> {
        let delimiter = dialect.delimiter.map_or_else(|| delimiter_of_header(path), Ok)?;
        let mut reader = ReaderBuilder::new()
            .delimiter(delimiter)
            .quoting(dialect.quotes != Some(Quotes::Text))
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
            quotes: dialect.quotes,
            null: dialect.null.clone(),
            reader,
            row: StringRecord::new(),
        })
    }

    /// Reads the file at `path` once more, for its quoting alone.
    pub fn check_quotes(&self, path: &Path) -> Result<()> {
        if self.quotes == Some(Quotes::Text) {
            return Ok(());
        }
        let may_be_text = self.quotes.is_none() && self.delimiter == b'\t';
        let input = open_text(path, &ProgressBar::hidden())?;
        check_quotes(input, self.delimiter, may_be_text, self.names.len())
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
/// Many writers of TSV never quote, so there a mark `may_be_text`.
fn check_quotes(
    mut input: impl BufRead,
    delimiter: u8,
    mut may_be_text: bool,
    columns: usize,
) -> Result<()> {
    const ADVICE: &str = "; if no cell is quoted, give --quotes text";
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
    let mut held = Held::default();
    for byte in input.bytes().chain([Ok(b'\n')]) {
        let byte = byte?;
        let ends_cell = [delimiter, b'\r', b'\n'].contains(&byte);
        match (cell, byte) {
            (Cell::Quoted, b'"') => {}
            (Cell::Quoted, _) | (Cell::Closed, b'"') => held.note(byte),
            (Cell::Closed, _) if ends_cell => {
                // A writer that quotes its header means its other marks too.
                may_be_text &= first_line > 1;
                ensure!(
                    !may_be_text || std::mem::take(&mut held).shows_quoting(columns),
                    "line {first_line}, column {column}: the quotation marks may enclose one cell, or \
                     be part of the text: say which with --quotes csv or --quotes text"
                );
            }
            _ => {}
        }
        line += u64::from(byte == b'\n');
        cell = match (cell, byte) {
            (Cell::Quoted, b'"') => Cell::Closed,
            (Cell::Quoted, _) | (Cell::Empty | Cell::Closed, b'"') => Cell::Quoted,
            _ if ends_cell => {
                (column, first_line) = (if byte == delimiter { column + 1 } else { 1 }, line);
                Cell::Empty
            }
            (Cell::Closed, _) => {
                bail!("line {line}, column {column}: text follows a closing quote{ADVICE}")
            }
            (Cell::Blank, b'"') => {
                bail!("line {line}, column {column}: a space comes before an opening quote")
            }
            (Cell::Empty | Cell::Blank, b' ') => Cell::Blank,
            (Cell::Empty | Cell::Blank | Cell::Plain, _) => Cell::Plain,
        };
    }
    ensure!(
        cell != Cell::Quoted,
        "line {first_line}, column {column}: the quote is never closed{ADVICE}"
    );
    Ok(())
}

/// What stands between the quotation marks of a cell of TSV.
#[derive(Default)]
struct Held {
    anything: bool,
    tab: bool,
    line_break: bool,
    doubled_quote: bool,
}

impl Held {
    fn note(&mut self, byte: u8) {
        self.anything = true;
        self.tab |= byte == b'\t';
        self.line_break |= matches!(byte, b'\r' | b'\n');
        self.doubled_quote |= byte == b'"';
    }

    /// Whether it needs its marks, and cannot be several rows of so many `columns`.
    fn shows_quoting(self, columns: usize) -> bool {
        match self.line_break {
            true => !self.tab && columns > 1,
            false => self.tab || self.doubled_quote || !self.anything,
        }
    }
}
