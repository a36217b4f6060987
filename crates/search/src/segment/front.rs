//! Chooses a segment's front: the bytes that are worth fetching before anything has been read.
//!
//! The choice costs or saves round trips, and never changes an answer.

use std::ops::Range;

use freshet_format::{BlockRef, Unknown};
use serde::{Deserialize, Serialize};

use crate::dictionary::Dictionary;
use crate::index::column::Column;
use crate::index::{Benefit, Prefetch, cover};

/// Apart from its codes, a front has this much for each row, or the least if that is more.
const BYTES_PER_ROW: u64 = 64;
const MIN_BUDGET_BYTES: u64 = 8 << 20;
/// Each range is a request, and an entry in the head.
const MAX_RANGES: usize = 8;

/// Whole-block ranges of a segment's index part, which the head records so that
/// [opening](super::ranges_to_open) can read them at once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Front {
    /// The directory, and what it takes to find a row by its id.
    pub for_writes: Vec<Range<u64>>,
    /// Those, and what the first step of a typical query needs: centroids and filter indexes.
    pub for_queries: Vec<Range<u64>>,
    /// The codes, unless they are few enough to be among those.
    pub codes: Range<u64>,
    /// The size of each block of the codes but the last, so that they can be read in parts.
    pub code_block_bytes: u32,
    /// What a newer version added, to be written back as it was.
    #[serde(flatten)]
    pub unknown: Unknown,
}

/// Queries need `always`, whatever its size. The indexes' `prefetches` are granted while there is room.
pub(super) fn choose(
    ids: &Column,
    tombstones: &Dictionary,
    always: Range<u64>,
    mut prefetches: Vec<Prefetch>,
    directory_block: BlockRef,
) -> Front {
    let entries = u64::from(ids.present) + u64::from(tombstones.end().ordinal);
    let budget = MIN_BUDGET_BYTES.max(entries * BYTES_PER_ROW);

    let lookups = [cover(tombstones.pages.iter().copied()), cover(ids.lookup_blocks())];
    let for_writes = widen(vec![directory_block.range()], lookups, budget);

    // The sort is stable, so among equals the prefetch that was made first wins.
    prefetches.sort_by_key(|prefetch| prefetch.benefit);
    let (prefetches, bulk) = prefetches
        .split_at(prefetches.partition_point(|prefetch| prefetch.benefit <= Benefit::SavesRequest));
    let ranges = prefetches.iter().map(|prefetch| prefetch.range.clone());
    let for_queries = widen(with(for_writes.clone(), always), ranges, budget);

    let (codes, code_block_bytes) = match bulk.first() {
        Some(Prefetch { benefit: Benefit::Bulk { block_bytes }, range }) => {
            (range.clone(), *block_bytes)
        }
        _ => (0..0, 0),
    };
    Front { for_writes, for_queries, codes, code_block_bytes, unknown: Unknown::NONE }
}

/// Adds to `ranges` each of `prefetches` that leaves them within `budget` bytes.
fn widen(
    mut ranges: Vec<Range<u64>>,
    prefetches: impl IntoIterator<Item = Range<u64>>,
    budget: u64,
) -> Vec<Range<u64>> {
    for prefetch in prefetches {
        let wider = with(ranges.clone(), prefetch);
        let bytes: u64 = wider.iter().map(|range| range.end - range.start).sum();
        if bytes <= budget && wider.len() <= MAX_RANGES {
            ranges = wider;
        }
    }
    ranges
}

/// The union of `ranges` and `range`, as ascending ranges that do not touch.
fn with(mut ranges: Vec<Range<u64>>, range: Range<u64>) -> Vec<Range<u64>> {
    ranges.extend((!range.is_empty()).then_some(range));
    crate::coalesce(&mut ranges);
    ranges
}
