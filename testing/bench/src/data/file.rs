//! Vectors from a `.npy` file. Id `n` starts as the file's row `n`; later versions and larger ids
//! reuse other rows.

use std::collections::HashMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use freshet_tools::Npy;
use rand::RngExt;
use rand::rngs::SmallRng;
use rayon::prelude::*;

use super::metric::squared_distance;
use super::{RowKey, TOPICS, mix};

/// How far a reused row is moved, as a share of its length.
pub(super) const REUSE_JITTER: f32 = 0.3;
/// Without a file of attributes, the rows are divided in order among this many sources.
const SOURCES_BY_POSITION: usize = 32;

pub(super) struct FileVectors {
    rows: Matrix,
    queries: Option<Matrix>,
    /// Rows spaced evenly through the file. A vector's topic is the nearest of them.
    centres: Vec<Vec<f32>>,
    row_topics: Vec<u8>,
    query_topics: Vec<u8>,
    sources: Vec<u32>,
}

impl FileVectors {
    pub fn read(vectors: &Path, queries: Option<&Path>, attributes: Option<&Path>) -> Result<Self> {
        let rows = Matrix::read(vectors)?;
        let queries = queries.map(Matrix::read).transpose()?;
        ensure!(
            queries.as_ref().is_none_or(|queries| queries.columns == rows.columns),
            "the queries and the vectors differ in dimension"
        );
        let count = rows.count();
        let sources = match attributes {
            Some(path) => read_first_column(path)?,
            None => (0..count).map(|row| (row * SOURCES_BY_POSITION / count) as u32).collect(),
        };
        ensure!(sources.len() == count, "{} lines of attributes for {count} rows", sources.len());
        let centres: Vec<_> =
            (0..TOPICS).map(|topic| rows.row(topic * count / TOPICS).to_vec()).collect();
        let row_topics = rows.nearest(&centres);
        let query_topics = queries.iter().flat_map(|queries| queries.nearest(&centres)).collect();
        Ok(Self { rows, queries, centres, row_topics, query_topics, sources })
    }

    pub fn centres(&self) -> &[Vec<f32>] {
        &self.centres
    }

    pub fn row_for(&self, key: RowKey) -> usize {
        let shift = mix(u64::from(key.version) << 32 | key.namespace as u64) >> 32;
        (key.id as usize + shift as usize) % self.sources.len()
    }

    pub fn vector(&self, row: usize) -> &[f32] {
        self.rows.row(row)
    }

    pub fn topic(&self, row: usize) -> u8 {
        self.row_topics[row]
    }

    pub fn source(&self, row: usize) -> u32 {
        self.sources[row]
    }

    pub fn held_out_query(&self, rng: &mut SmallRng) -> Option<(&[f32], u8)> {
        let queries = self.queries.as_ref()?;
        let index = rng.random_range(0..queries.count());
        Some((queries.row(index), self.query_topics[index]))
    }
}

/// Numbers the distinct values in the first column of a CSV file that has a header.
fn read_first_column(path: &Path) -> Result<Vec<u32>> {
    let text = fs::read_to_string(path).with_context(|| format!("reading {}", path.display()))?;
    let mut numbers = HashMap::new();
    let number = |line| {
        let next = numbers.len() as u32;
        *numbers.entry(str::split(line, ',').next()).or_insert(next)
    };
    Ok(text.lines().skip(1).map(number).collect())
}

struct Matrix {
    values: Vec<f32>,
    columns: usize,
}

impl Matrix {
    fn read(path: &Path) -> Result<Self> {
        let file = Npy::open(path)?;
        let columns = file.columns();
        let mut values = Vec::with_capacity(file.rows() as usize * columns);
        for row in file {
            values.extend(row?);
        }
        ensure!(!values.is_empty(), "{} has no rows", path.display());
        Ok(Self { values, columns })
    }

    fn count(&self) -> usize {
        self.values.len() / self.columns
    }

    fn row(&self, index: usize) -> &[f32] {
        &self.values[index * self.columns..][..self.columns]
    }

    fn nearest(&self, centres: &[Vec<f32>]) -> Vec<u8> {
        // Floats that are not negative order as their bits do.
        let nearest = |row| {
            let distance = |topic: &u8| squared_distance(row, &centres[usize::from(*topic)]);
            (0..=u8::MAX).min_by_key(|topic| distance(topic).to_bits()).unwrap_or_default()
        };
        self.values.par_chunks_exact(self.columns).map(nearest).collect()
    }
}
