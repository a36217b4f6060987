//! Which blocks are read together. No I/O.

use std::ops::Range;

use freshet_format::BlockRef;

use freshet_bucket::PART_BYTES;

/// Unwanted bytes worth reading to save a request: a third of a millisecond on one connection.
const LARGEST_GAP_BYTES: u64 = 32 << 10;

/// Sorted blocks cut into runs of near neighbours, each for one request to the bucket.
pub(crate) fn runs(blocks: &[BlockRef]) -> impl Iterator<Item = &[BlockRef]> {
    let near = |left: &BlockRef, right: &BlockRef| {
        right.offset.saturating_sub(left.range().end) <= LARGEST_GAP_BYTES
    };
    blocks
        .chunk_by(near)
        .flat_map(|neighbours| cut(neighbours, |run, _| span_bytes(run) <= PART_BYTES))
}

/// Blocks, in their order, cut into batches of at most `most_bytes` (or of one larger block).
pub(crate) fn batches(blocks: &[BlockRef], most_bytes: u64) -> impl Iterator<Item = &[BlockRef]> {
    cut(blocks, move |_, bytes| bytes <= most_bytes)
}

/// From the start of a run's first block to the end of its last.
pub(crate) fn span(run: &[BlockRef]) -> Range<u64> {
    run.first().zip(run.last()).map_or(0..0, |(first, last)| first.offset..last.range().end)
}

pub(crate) fn span_bytes(run: &[BlockRef]) -> u64 {
    let span = span(run);
    span.end.saturating_sub(span.start)
}

/// The size of the blocks in their stored form.
pub(crate) fn stored_bytes(blocks: &[BlockRef]) -> u64 {
    blocks.iter().map(|block| block.range().end - block.offset).sum()
}

/// The longest pieces that `fit`, which is given a piece and its stored size. None is empty.
fn cut(
    mut blocks: &[BlockRef],
    fit: impl Fn(&[BlockRef], u64) -> bool,
) -> impl Iterator<Item = &[BlockRef]> {
    std::iter::from_fn(move || {
        let mut bytes = 0;
        let fitting = (0..blocks.len()).take_while(|&last| {
            bytes += stored_bytes(&blocks[last..=last]);
            last == 0 || fit(&blocks[..=last], bytes)
        });
        let (piece, rest) = blocks.split_at(fitting.count());
        blocks = rest;
        (!piece.is_empty()).then_some(piece)
    })
}
