//! What the quotation marks of a file show. The library drops them, and takes any quoting.

use std::io::{BufRead, Read};

use anyhow::{Result, bail, ensure};

/// Refuses broken quoting, by which one stray quote would make a single cell of many rows.
/// Many writers never quote between tabs or bars, so there a mark `may_be_text`.
pub(super) fn check_quotes(
    mut input: impl BufRead,
    delimiter: u8,
    may_be_text: bool,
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
    let (mut held, mut doubtful, mut previous) = (Held::default(), None, b'\n');
    let (mut is_in_header, mut is_header_quoted) = (true, true);
    for byte in input.bytes().chain([Ok(b'\n')]) {
        let byte = byte?;
        let ends_cell = [delimiter, b'\r', b'\n'].contains(&byte);
        match (cell, byte) {
            (Cell::Quoted, b'"') => {}
            (Cell::Quoted, _) | (Cell::Closed, b'"') => held.note(byte, delimiter),
            (Cell::Closed, _)
                if may_be_text && !std::mem::take(&mut held).shows_quoting(columns) =>
            {
                doubtful = doubtful.or(ends_cell.then_some((first_line, column)));
            }
            (Cell::Plain, _) if is_in_header => is_header_quoted = false,
            _ => {}
        }
        // A writer that quotes its whole header means its other marks too.
        if let Some((line, column)) = doubtful.filter(|_| !is_header_quoted) {
            bail!(
                "line {line}, column {column}: the quotation marks may enclose one cell, or be part \
                 of the text: say which with --quotes csv or --quotes text"
            );
        }
        let ends_line = byte == b'\r' || byte == b'\n' && previous != b'\r';
        is_in_header &= !ends_line || cell == Cell::Quoted || b"\r\n".contains(&previous);
        (line, previous) = (line + u64::from(ends_line), byte);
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

/// What stands between the quotation marks of a cell.
#[derive(Default)]
struct Held {
    anything: bool,
    delimiter: bool,
    line_break: bool,
    doubled_quote: bool,
}

impl Held {
    fn note(&mut self, byte: u8, delimiter: u8) {
        self.anything = true;
        self.delimiter |= byte == delimiter;
        self.line_break |= matches!(byte, b'\r' | b'\n');
        self.doubled_quote |= byte == b'"';
    }

    /// Whether it needs its marks, and cannot be several rows of so many `columns`.
    fn shows_quoting(self, columns: usize) -> bool {
        match self.line_break {
            true => !self.delimiter && columns > 1,
            false => self.delimiter || self.doubled_quote || !self.anything,
        }
    }
}

/// Keeps the bytes that are read through it, so that a row can be seen as it was written.
pub(super) struct Recording<R> {
    input: R,
    bytes: Vec<u8>,
    /// Where in the file `bytes` start.
    offset: u64,
    /// So many of them are no longer needed.
    passed: usize,
}

impl<R> Recording<R> {
    pub fn new(input: R) -> Self {
        Self { input, bytes: Vec::new(), offset: 0, passed: 0 }
    }

    /// The bytes from the `end` of the previous call to this one.
    pub fn pass(&mut self, end: u64) -> &[u8] {
        let start = std::mem::replace(&mut self.passed, (end - self.offset) as usize);
        &self.bytes[start..self.passed]
    }
}

impl<R: Read> Read for Recording<R> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        self.offset += self.bytes.drain(..std::mem::take(&mut self.passed)).len() as u64;
        let count = self.input.read(buffer)?;
        self.bytes.extend(&buffer[..count]);
        Ok(count)
    }
}

/// For each cell of a `row` as it was written, whether it is quoted.
pub(super) fn quoted_cells(row: &[u8], delimiter: u8) -> impl Iterator<Item = bool> {
    let row = row.strip_prefix("\u{feff}".as_bytes()).unwrap_or(row);
    let mut bytes = row.iter().copied().skip_while(|byte| b"\r\n".contains(byte)).peekable();
    std::iter::repeat_with(move || {
        let (is_quoted, mut is_inside) = (bytes.peek() == Some(&b'"'), false);
        bytes.find(|&byte| {
            is_inside ^= is_quoted && byte == b'"';
            byte == delimiter && !is_inside
        });
        is_quoted
    })
}
