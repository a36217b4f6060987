//! Chooses a segment's front: the bytes that are worth fetching before anything has been read.
//!
//! The choice costs or saves round trips, and never changes an answer.

use std::ops::Range;

use freshet_format::{BlockRef, Unknown};
use serde::{Deserialize, Serialize};

use super::Directory;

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

/// `ends` is where the pages that locate rows lie.
pub(super) fn choose(
    directory: &Directory,
    ends: Range<u64>,
    vector_front: Range<u64>,
    directory_block: BlockRef,
) -> Front {
    let entries = u64::from(directory.rows) + u64::from(directory.tombstones.end().code);
    let budget = MIN_BUDGET_BYTES.max(entries * BYTES_PER_ROW);

    let ids =
        [cover(directory.tombstones.pages.iter().copied()), cover(directory.ids.lookup_blocks())];
    let for_writes = widen(vec![directory_block.range()], ids, budget);

    // A missing dictionary of one page leaves a filter with no estimate. The rest of a column can
    // be fetched beside the codes, or else costs a round of its own.
    let small = directory.columns().filter(|column| column.dictionary.pages.len() == 1);
    let whole = directory.columns().map(|it| cover(it.lookup_blocks().chain(it.bitmap_blocks())));
    let wishes = small.map(|column| column.dictionary.pages[0].range()).chain(whole);
    let needed = with(with(for_writes.clone(), ends), vector_front.clone());
    let for_queries = widen(needed, wishes, budget);

    let codes = directory.vectors.iter().flat_map(|vectors| vectors.code_blocks());
    let mut codes = codes.filter(|block| !vector_front.contains(&block.offset)).peekable();
    let code_block_bytes = codes.peek().map_or(0, |first| first.range().end - first.offset) as u32;
    Front { for_writes, for_queries, codes: cover(codes), code_block_bytes, unknown: Unknown::NONE }
}

/// Adds to `ranges` each of `wishes` that leaves them within `budget` bytes.
fn widen(
    mut ranges: Vec<Range<u64>>,
    wishes: impl IntoIterator<Item = Range<u64>>,
    budget: u64,
) -> Vec<Range<u64>> {
    for wish in wishes {
        let wider = with(ranges.clone(), wish);
        let bytes: u64 = wider.iter().map(|range| range.end - range.start).sum();
        if bytes <= budget && wider.len() <= MAX_RANGES {
            ranges = wider;
        }
    }
    ranges
}

/// The range of `blocks`, which lie end to end.
fn cover(blocks: impl Iterator<Item = BlockRef>) -> Range<u64> {
    blocks.map(BlockRef::range).reduce(|first, last| first.start..last.end).unwrap_or(0..0)
}

/// The union of `ranges` and `range`, as ascending ranges that do not touch.
fn with(mut ranges: Vec<Range<u64>>, range: Range<u64>) -> Vec<Range<u64>> {
    ranges.extend((!range.is_empty()).then_some(range));
    crate::coalesce(&mut ranges);
    ranges
}
