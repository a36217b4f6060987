//! The rows that a search may return.
//!
//! Filtering a search's results afterwards could leave too few. So the search is told which rows are
//! live and match, and never scores any other.

use std::ops::Range;

use freshet_format::{Damaged, ReadError};

use crate::recycled::Recycled;

/// About how many words are evaluated in one call.
pub const WINDOW_WORDS: usize = 256;

/// The rows of one segment or tail chunk that are live and match the filter, evaluated on demand.
///
/// Row `r` is bit `r % 64` of word `r / 64`.
pub trait Candidates {
    /// Roughly how many there are: 0 only if there is none. It steers the plan, not the answer.
    fn estimate(&self) -> u32;

    /// Overwrites `words` with the set's words from `first_word` on. The range lies within
    /// `rows.div_ceil(64)` words, and bits beyond the last row are ignored.
    fn fill(&self, first_word: usize, words: &mut [u64]) -> Result<(), ReadError>;

    /// Appends the whole set in ascending order and returns true, if that is cheaper than `fill`.
    fn list(&self, _rows: &mut Vec<u32>) -> Result<bool, ReadError> {
        Ok(false)
    }
}

/// [Lists](Candidates::list) the candidates of a segment that has `row_count` rows, and checks them.
pub fn list_if_cheap(
    candidates: &dyn Candidates,
    row_count: u32,
    rows: &mut Vec<u32>,
) -> Result<bool, ReadError> {
    let is_listed = candidates.list(rows)?;
    if !rows.is_sorted() || rows.last() >= Some(&row_count) {
        return Err(Damaged::new("filter lists rows that its segment lacks").into());
    }
    Ok(is_listed)
}

/// Appends the candidates in `range` to `rows`, in ascending order.
pub fn list_range(
    candidates: &dyn Candidates,
    range: Range<u32>,
    rows: &mut Vec<u32>,
) -> Result<(), ReadError> {
    let words = range.start as usize / 64..(range.end as usize).div_ceil(64);
    let mut window = Recycled::<u64>::default();
    window.resize(WINDOW_WORDS.min(words.len()), 0);
    for first in words.clone().step_by(WINDOW_WORDS) {
        let window = &mut window[..WINDOW_WORDS.min(words.end - first)];
        candidates.fill(first, window)?;
        if window.iter().fold(0, |any, word| any | word) == 0 {
            continue;
        }
        if first == words.start {
            window[0] &= u64::MAX << (range.start % 64);
        }
        if first + window.len() == words.end {
            window[window.len() - 1] &= u64::MAX >> (range.end.wrapping_neg() % 64);
        }
        super::kernels::list_bits(window, first as u32 * 64, rows);
    }
    Ok(())
}

/// The bits of the word that has this `number` which are among `rows`. It has at least one.
pub fn mask_of(rows: &Range<usize>, number: usize) -> u64 {
    let (before, after) =
        (rows.start.saturating_sub(64 * number), (64 * number + 64).saturating_sub(rows.end));
    u64::MAX << before & u64::MAX >> after
}

/// Whether any of `rows`, of which there is at least one, has its bit set.
#[inline]
pub fn has_any(words: &[u64], rows: Range<usize>) -> bool {
    let (from_start, up_to_end) =
        (u64::MAX << (rows.start % 64), u64::MAX >> (rows.end.wrapping_neg() % 64));
    match words[rows.start / 64..rows.end.div_ceil(64)] {
        // One test that is nearly always true, or nearly always false, is predicted well.
        [first, ref inner @ .., last] => {
            first & from_start | last & up_to_end | inner.first().unwrap_or(&0) != 0
                || inner.iter().any(|&word| word != 0)
        }
        ref words => words.iter().any(|word| word & from_start & up_to_end != 0),
    }
}

/// No row at all.
pub struct NoRows;

impl Candidates for NoRows {
    fn estimate(&self) -> u32 {
        0
    }

    fn fill(&self, _first_word: usize, words: &mut [u64]) -> Result<(), ReadError> {
        words.fill(0);
        Ok(())
    }
}
