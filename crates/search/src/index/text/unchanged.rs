//! The rows that an outdated index is known to have right. Queries add to it as they test more.
//!
//! The set only grows, and each row in it is right for good. So an answer is the same whatever is in it.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::bitmap;

#[derive(Default)]
pub(super) struct UnchangedRows(OnceLock<Box<[Verdicts]>>);

/// For 64 rows, which have been tested, and which of those passed.
#[derive(Default)]
struct Verdicts {
    tested: AtomicU64,
    unchanged: AtomicU64,
}

impl UnchangedRows {
    fn words(&self, rows: u32) -> &[Verdicts] {
        self.0.get_or_init(|| (0..bitmap::words_for(rows)).map(|_| Verdicts::default()).collect())
    }

    /// The set as it is now, in an index of so many `rows`.
    pub fn to_bitmap(&self, rows: u32) -> Vec<u64> {
        self.words(rows).iter().map(|word| word.unchanged.load(Relaxed)).collect()
    }

    /// The rows that have been tested.
    pub fn tested(&self, rows: u32) -> Vec<u64> {
        self.words(rows).iter().map(|word| word.tested.load(Relaxed)).collect()
    }

    /// Adds `row` if it passes `is_unchanged`, unless it has been tested already.
    pub fn test(&self, row: u32, rows: u32, is_unchanged: impl FnOnce() -> bool) {
        let (word, bit) = (&self.words(rows)[row as usize / 64], 1 << (row % 64));
        if word.tested.load(Relaxed) & bit == 0 {
            word.unchanged.fetch_or(if is_unchanged() { bit } else { 0 }, Relaxed);
            word.tested.fetch_or(bit, Relaxed);
        }
    }
}
