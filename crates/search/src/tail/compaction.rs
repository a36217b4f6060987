//! Which of the tail's chunks to rebuild as one.
//!
//! A query pays about a microsecond for each chunk, however few rows it has, and a namespace with many
//! small writes has dozens. So small chunks are compacted in tiers, as segments are, but in memory.

use std::ops::Range;

/// A row is indexed again only when that makes its chunk stand for this many times the entries.
const GROWTH: usize = 4;
/// A commit waits for its compaction. This many bytes of rows take about a millisecond.
const MAX_COMPACTED_BYTES: u64 = 128 << 10;
/// Compacted chunks are copies. A larger tail is about to be folded, or else is short of memory.
const MAX_TAIL_BYTES: u64 = 4 << 20;

/// What compaction needs to know of a chunk, or of several together.
#[derive(Clone, Copy)]
pub(super) struct Extent {
    pub entries: usize,
    pub bytes: u64,
}

/// Divides `chunks` into the runs that should each be one chunk.
pub(super) fn runs(chunks: &[Extent]) -> Vec<Range<usize>> {
    let is_small = chunks.iter().map(|chunk| chunk.bytes).sum::<u64>() <= MAX_TAIL_BYTES;
    let mut runs: Vec<(Range<usize>, Extent)> = Vec::with_capacity(chunks.len());
    for (index, &chunk) in chunks.iter().enumerate() {
        let (mut kept, mut newest, mut sum) = (runs.len(), (index..index + 1, chunk), chunk);
        for (place, (run, older)) in runs.iter().enumerate().rev() {
            sum = Extent { entries: sum.entries + older.entries, bytes: sum.bytes + older.bytes };
            if !is_small || sum.bytes > MAX_COMPACTED_BYTES {
                break;
            }
            if sum.entries >= GROWTH * older.entries {
                (kept, newest) = (place, (run.start..index + 1, sum));
            }
        }
        runs.truncate(kept);
        runs.push(newest);
    }
    runs.into_iter().map(|(run, _)| run).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lengths(entries: usize, bytes: u64) -> Vec<usize> {
        runs(&vec![Extent { entries: 1, bytes }; entries]).iter().map(Range::len).collect()
    }

    #[test]
    fn small_entries_are_joined_in_powers_of_four_up_to_a_size() {
        assert_eq!(lengths(3, 100), [1, 1, 1]);
        assert_eq!(lengths(86, 100), [64, 16, 4, 1, 1]);
        assert_eq!(lengths(70, MAX_COMPACTED_BYTES / 20), [16, 16, 16, 16, 4, 1, 1]);
    }

    #[test]
    fn large_entries_and_large_tails_are_left_alone() {
        assert_eq!(lengths(8, MAX_COMPACTED_BYTES / 3), [1; 8]);
        assert_eq!(lengths(1001, MAX_TAIL_BYTES / 1000), [1; 1001]);
    }
}
