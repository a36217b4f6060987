//! Chooses a segment's front: the bytes that a cold open fetches before it has read anything.
//!
//! The choice costs or saves round trips, and never changes an answer.

use std::ops::Range;

use freshet_format::BlockRef;

use super::Directory;

/// A segment up to this size is fetched whole: in parallel parts, that beats two more rounds.
const WHOLE_BYTES: u64 = 8 << 20;
/// Larger segments get this much for each row, or [`WHOLE_BYTES`] if that is more.
const BYTES_PER_ROW: u64 = 32;
/// Each range is a request, and an entry in the head.
const MOST_RANGES: usize = 8;

pub(super) fn choose(
    directory: &Directory,
    vector_front: Range<u64>,
    directory_block: BlockRef,
) -> Vec<Range<u64>> {
    let whole = 0..directory_block.range().end;
    if whole.end <= WHOLE_BYTES {
        return vec![whole];
    }
    let entries = u64::from(directory.rows) + u64::from(directory.tombstones.end().code);
    let budget = WHOLE_BYTES.max(entries * BYTES_PER_ROW);

    // A missing dictionary of one page leaves a filter with no estimate, and missing ids cost a
    // round of their own. The rest can be fetched beside the codes.
    let small = directory.columns().filter(|column| column.dictionary.pages.len() == 1);
    let wishes = [cover(directory.tombstones.pages.iter().copied())]
        .into_iter()
        .chain([cover(directory.ids.lookup_blocks())])
        .chain(small.map(|column| column.dictionary.pages[0].range()))
        .chain(directory.columns().map(|it| cover(it.lookup_blocks().chain(it.bitmap_blocks()))));

    let mut front = with(with(Vec::new(), vector_front), directory_block.range());
    for wish in wishes {
        let wider = with(front.clone(), wish);
        let bytes: u64 = wider.iter().map(|range| range.end - range.start).sum();
        if bytes <= budget && wider.len() <= MOST_RANGES {
            front = wider;
        }
    }
    front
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
