//! NumPy's `.npy`: a two-dimensional array of floats, read a row at a time.

use std::fs::File;
use std::io::{BufReader, Read, Seek};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use half::f16;

/// NumPy's own are about 128 bytes.
const MAX_HEADER_BYTES: u32 = 1 << 16;
const BUFFER_BYTES: usize = 256 << 10;

/// The rows of a `.npy` file, as `f32`.
pub struct Npy {
    input: BufReader<File>,
    rows_left: u64,
    columns: usize,
    element_bytes: usize,
}

impl Npy {
    /// Reads the header, and checks that the file is as long as it says.
    pub fn open(path: &Path) -> Result<Self> {
        let opened = File::open(path).map_err(Into::into).and_then(Self::from_file);
        opened.with_context(|| format!("reading {}", path.display()))
    }

    /// How many rows are still to be read.
    pub fn rows(&self) -> u64 {
        self.rows_left
    }

    /// The length of each row.
    pub fn columns(&self) -> usize {
        self.columns
    }

    fn from_file(file: File) -> Result<Self> {
        let file_bytes = file.metadata()?.len();
        let mut input = BufReader::with_capacity(BUFFER_BYTES, file);
        let header = read_header(&mut input)?.replace(' ', "");
        ensure!(header.contains("'fortran_order':False"), "the array must be row-major");
        let shape = header.split(['(', ')']).nth(1).and_then(|shape| shape.split_once(','));
        let shape = shape.and_then(|(rows, columns)| rows.parse().ok().zip(columns.parse().ok()));
        let (rows, columns): (u64, usize) = shape.context("the array must have two dimensions")?;
        let element_bytes =
            [2, 4, 8].into_iter().find(|bytes| header.contains(&format!("'<f{bytes}'")));
        let element_bytes = element_bytes.context("the elements must be little-endian floats")?;
        let data_bytes =
            columns.checked_mul(element_bytes).and_then(|row| rows.checked_mul(row as u64));
        ensure!(
            columns > 0 && data_bytes == file_bytes.checked_sub(input.stream_position()?),
            "the data does not fill {rows} x {columns}"
        );
        Ok(Self { input, rows_left: rows, columns, element_bytes })
    }

    fn read_row(&mut self) -> Result<Vec<f32>> {
        let mut row = vec![0; self.columns * self.element_bytes];
        self.input.read_exact(&mut row)?;
        Ok(match self.element_bytes {
            2 => decode(&row, |bytes| f16::from_le_bytes(bytes).to_f32()),
            4 => decode(&row, f32::from_le_bytes),
            _ => decode(&row, |bytes| f64::from_le_bytes(bytes) as f32),
        })
    }
}

impl Iterator for Npy {
    type Item = Result<Vec<f32>>;

    fn next(&mut self) -> Option<Self::Item> {
        self.rows_left = self.rows_left.checked_sub(1)?;
        Some(self.read_row())
    }
}

fn decode<const BYTES: usize>(row: &[u8], element: impl Fn([u8; BYTES]) -> f32) -> Vec<f32> {
    row.as_chunks().0.iter().copied().map(element).collect()
}

fn read_header(input: &mut impl Read) -> Result<String> {
    let (mut start, mut length) = ([0; 8], [0; 4]);
    input.read_exact(&mut start)?;
    match start.strip_prefix(b"\x93NUMPY") {
        Some([1, _]) => input.read_exact(&mut length[..2])?,
        Some([2 | 3, _]) => input.read_exact(&mut length)?,
        _ => bail!("not a .npy file"),
    }
    let mut header = String::new();
    input
        .take(u32::from_le_bytes(length).min(MAX_HEADER_BYTES).into())
        .read_to_string(&mut header)?;
    Ok(header)
}
