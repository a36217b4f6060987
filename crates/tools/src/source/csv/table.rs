//! Splitting one file into its header and its rows of cells.

use std::path::Path;

use anyhow::{Result, anyhow, bail, ensure};
use csv::{ErrorKind, Reader, ReaderBuilder, StringRecord, Trim};
use indicatif::ProgressBar;

use super::quotes::{Recording, check_quotes, quoted_cells};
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
    /// What a quotation mark at the start of a cell means [default: `csv`, but unless commas or
    /// semicolons separate cells, the import stops where both readings are possible].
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
    reader: Reader<Recording<Text>>,
    row: StringRecord,
    /// For each cell of the row, or at first of the header, whether it is quoted.
    quoted: Vec<bool>,
    /// Whether the reader has passed over a blank line before the row.
    pub follows_a_blank: bool,
    ends_with_return: bool,
}

pub(super) struct Cell<'a> {
    /// Of its column.
    pub name: &'a str,
    pub text: &'a str,
    pub is_quoted: bool,
    /// Whether its text is one that stands for null.
    pub looks_null: bool,
    /// Whether it also has marks that it could do without. Databases tell a text from null by them.
    pub has_spare_quotes: bool,
}

impl Table {
    pub fn open(path: &Path, dialect: &Dialect, bar: &ProgressBar) -> Result<Self> {
        let delimiter = dialect.delimiter.map_or_else(|| delimiter_of_header(path), Ok)?;
        let mut reader = ReaderBuilder::new()
            .delimiter(delimiter)
            .quoting(dialect.quotes != Some(Quotes::Text))
            .trim(if dialect.trim { Trim::All } else { Trim::None })
            .from_reader(Recording::new(open_text(path, bar)?));
        let header = reader.headers().map_err(explain)?.clone();
        if let Some(name) = header.iter().find(|name| name.trim() != *name) {
            bail!("the name `{name}` has a space at one end: remove such spaces with --trim");
        }
        let name = |(place, name): (usize, &str)| match name {
            "" => (place == 0).then(|| INDEX.into()),
            _ => Some(name.into()),
        };
        let names = header.iter().enumerate().map(name).collect();
        let mut table = Self {
            names,
            row: header.clone(),
            header,
            delimiter,
            quotes: dialect.quotes,
            null: dialect.null.clone(),
            reader,
            quoted: Vec::new(),
            follows_a_blank: false,
            ends_with_return: false,
        };
        table.note_spelling();
        Ok(table)
    }

    fn note_spelling(&mut self) {
        let (end, is_text) = (self.reader.position().byte(), self.quotes == Some(Quotes::Text));
        let bytes = self.reader.get_mut().pass(end);
        // The reader ends a row between a return and its line feed.
        let own = bytes.strip_prefix(b"\n").filter(|_| self.ends_with_return).unwrap_or(bytes);
        self.follows_a_blank = matches!(own, [b'\r' | b'\n', ..]);
        self.ends_with_return = bytes.ends_with(b"\r");
        let quoted = quoted_cells(bytes, self.delimiter);
        self.quoted.clear();
        self.quoted.extend(quoted.map(|it| it && !is_text).take(self.names.len()));
    }

    /// Reads the file at `path` once more, for its quoting alone.
    pub fn check_quotes(&self, path: &Path) -> Result<()> {
        if self.quotes == Some(Quotes::Text) {
            return Ok(());
        }
        let may_be_text = self.quotes.is_none() && !b",;".contains(&self.delimiter);
        let input = open_text(path, &ProgressBar::hidden())?;
        check_quotes(input, self.delimiter, may_be_text, self.names.len())
    }

    /// Moves to the next row, and gives its line.
    pub fn advance(&mut self) -> Result<Option<u64>> {
        if !self.reader.read_record(&mut self.row).map_err(explain)? {
            return Ok(None);
        }
        self.note_spelling();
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

    /// Those of the row, or at first of the header, whose columns have names.
    pub fn cells(&self) -> impl Iterator<Item = Cell<'_>> {
        self.names.iter().zip(&self.row).zip(&self.quoted).filter_map(
            |((name, text), &is_quoted)| {
                let looks_null = text.is_empty() || self.null.iter().any(|null| null == text);
                let has_spare_quotes = looks_null && is_quoted && !self.needs_quotes(text);
                Some(Cell { name: name.as_deref()?, text, is_quoted, looks_null, has_spare_quotes })
            },
        )
    }

    fn needs_quotes(&self, text: &str) -> bool {
        // Otherwise the row would be a blank line.
        text.is_empty() && self.names.len() == 1 || text.contains(['"', self.delimiter.into()])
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
