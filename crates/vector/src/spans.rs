//! The candidates of a batch of clusters, first as bits and then as a list of rows.
//!
//! A cluster's rows are consecutive, so they *span* a few words of a bitmap. The filter is asked for
//! the words of the whole batch at once, which lets their loads from memory overlap.

use std::ops::Range;

use freshet_format::ReadError;

use crate::candidates::Candidates;
use crate::kernels::{floats, list_scattered_bits, runs};

#[derive(Default)]
pub struct Spans {
    /// The rows of each cluster.
    clusters: Vec<Range<u32>>,
    /// For each, where its words end. Once its rows are listed, where those do.
    ends: Vec<u32>,
    /// The number of each word in the segment's bitmap. A word that two clusters share comes twice.
    numbers: Vec<u32>,
    words: Vec<u64>,
    /// For each word and for their end, how many bits are set before it.
    before: Vec<u32>,
}

impl Spans {
    /// Starts afresh with as many of the ascending `clusters` as span about `words`, and says how many.
    pub fn cover(&mut self, clusters: impl Iterator<Item = Range<u32>>, words: usize) -> usize {
        self.clusters.clear();
        self.ends.clear();
        let mut used = 0;
        for rows in clusters {
            used += (rows.end - 1) / 64 - rows.start / 64 + 1;
            self.clusters.push(rows);
            self.ends.push(used);
            if used as usize >= words {
                break;
            }
        }
        self.numbers.resize(used as usize + floats::LANES, 0);
        runs::number_words(&mut self.numbers, &self.ends, &self.clusters);
        self.numbers.truncate(used as usize);
        self.clusters.len()
    }

    /// Asks which of the clusters' rows are `candidates`. If that fails, none is.
    pub fn fill(&mut self, candidates: &dyn Candidates) -> Result<(), ReadError> {
        self.words.resize(self.numbers.len(), 0);
        let filled = candidates.fill_each(&self.numbers, &mut self.words);
        if filled.is_err() {
            self.words.fill(0);
        }
        let mut start = 0;
        for (rows, &end) in self.clusters.iter().zip(&self.ends) {
            self.words[start] &= u64::MAX << (rows.start % 64);
            self.words[end as usize - 1] &= u64::MAX >> (rows.end.wrapping_neg() % 64);
            start = end as usize;
        }
        self.before.resize(self.words.len() + 1, 0);
        filled
    }

    /// Sets `rows` to the candidates.
    pub fn list(&mut self, rows: &mut Vec<u32>) {
        rows.clear();
        list_scattered_bits(&self.words, &self.numbers, &mut self.before, rows);
        self.ends.iter_mut().for_each(|end| *end = self.before[*end as usize]);
    }

    /// Where each cluster's rows end, after [`Self::list`].
    pub fn ends(&self) -> &[u32] {
        &self.ends
    }
}
