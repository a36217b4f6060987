//! The rows that pass one test, as a column stores them: in bitmaps, in postings, or in both.
//!
//! Postings are in order of key and not of row, so they say nothing about one range of rows until all
//! have been read. A search that wants the whole set has them written straight into its own words. Any
//! other gets a list or a bitmap of them, which is made when it is first needed.

use std::sync::OnceLock;

use smallvec::SmallVec;

use crate::bitmap;
use crate::index::column::{LoadedBitmap, LoadedPostings};

/// Up to one row in this many is kept as a sorted list: sorting costs less than a bitmap would.
const LISTED_ONE_IN: u32 = 512;

/// The rows that are in an odd number of some bitmaps and one set of postings.
///
/// Only a forged block has a row beyond the segment's last. Evaluating cannot fail, so it is ignored.
pub(super) struct IndexedRows {
    rows: u32,
    bitmaps: SmallVec<[LoadedBitmap; 2]>,
    postings: LoadedPostings,
    /// An array's row may have several postings, and counts as having one.
    is_array: bool,
    by_row: ByRow,
}

/// The rows of the postings.
enum ByRow {
    None,
    /// Ascending. There are no bitmaps.
    Listed(OnceLock<Vec<u32>>),
    Marked(OnceLock<Vec<u64>>),
}

impl IndexedRows {
    /// In a segment of so many `rows`. An array has bitmaps or postings, and not both.
    pub fn new(
        rows: u32,
        bitmaps: SmallVec<[LoadedBitmap; 2]>,
        postings: LoadedPostings,
        is_array: bool,
    ) -> Self {
        let by_row = match postings.count() {
            0 => ByRow::None,
            count if bitmaps.is_empty() && count <= (rows / LISTED_ONE_IN) as usize => {
                ByRow::Listed(OnceLock::new())
            }
            _ => ByRow::Marked(OnceLock::new()),
        };
        assert!(!is_array || bitmaps.is_empty() || matches!(by_row, ByRow::None));
        Self { rows, bitmaps, postings, is_array, by_row }
    }

    /// The memory that it may come to take, but for what it shares with the cache.
    pub fn own_bytes(&self) -> u64 {
        match self.by_row {
            ByRow::None => 0,
            ByRow::Listed(_) => (self.postings.count() * size_of::<u32>()) as u64,
            ByRow::Marked(_) => bitmap::bytes_for(self.rows),
        }
    }

    /// The whole set in ascending order, if it is short.
    pub fn listed(&self) -> Option<&[u32]> {
        let ByRow::Listed(listed) = &self.by_row else { return None };
        Some(listed.get_or_init(|| {
            let mut listed = Vec::with_capacity(self.postings.count());
            self.postings.iter().for_each(|run| listed.extend_from_slice(run));
            listed.sort_unstable();
            listed.dedup();
            listed.truncate(listed.partition_point(|row| *row < self.rows));
            listed
        }))
    }

    /// Overwrites `words` with the set's words from `first_word` on.
    pub fn write(&self, first_word: usize, words: &mut [u64]) {
        match self.bitmaps.split_first() {
            Some((first, others)) => {
                first.copy_to(first_word, words);
                others.iter().for_each(|other| other.flip_in(first_word, words));
            }
            None => words.fill(0),
        }
        let word_count = bitmap::words_for(self.rows);
        if words.len() == word_count {
            self.mark(words);
        } else if let ByRow::Marked(marked) = &self.by_row {
            let marked = marked.get_or_init(|| {
                let mut marked = vec![0; word_count];
                self.mark(&mut marked);
                marked
            });
            bitmap::flip_all(words, &marked[first_word..]);
        } else if let Some(listed) = self.listed() {
            let (first_row, length) = (first_word as u32 * 64, words.len() * 64);
            listed[listed.partition_point(|row| *row < first_row)..]
                .iter()
                .map(|row| row - first_row)
                .take_while(|row| (*row as usize) < length)
                .for_each(|row| bitmap::set(words, row));
        }
    }

    /// Applies the postings to all of the segment's `words`.
    fn mark(&self, words: &mut [u64]) {
        let mark = if self.is_array { bitmap::set_each } else { bitmap::flip_each };
        self.postings.iter().for_each(|run| mark(words, run));
    }
}
