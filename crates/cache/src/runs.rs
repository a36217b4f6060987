//! Which blocks are read together. No I/O.

use std::ops::Range;

use freshet_bucket::PART_BYTES;
use freshet_format::BlockRef;

/// Unwanted bytes worth reading to save a request to the bucket, which costs about as much CPU.
pub(crate) const BUCKET_GAP_BYTES: u64 = 128 << 10;
/// The same for the disk, which would read most of such a gap anyway to align its reads.
const DISK_GAP_BYTES: u64 = 1 << 10;
/// This fits the buffer that each reading thread keeps.
pub(crate) const MAX_DISK_RUN_BYTES: u64 = 500 << 10;

/// Sorted blocks cut into runs of near neighbours, each for one read.
pub(crate) fn runs(blocks: &[BlockRef], gap_bytes: u64) -> impl Iterator<Item = &[BlockRef]> {
    runs_within(blocks, gap_bytes, PART_BYTES)
}

/// The same for the disk.
pub(crate) fn disk_runs(blocks: &[BlockRef]) -> impl Iterator<Item = &[BlockRef]> {
    runs_within(blocks, DISK_GAP_BYTES, MAX_DISK_RUN_BYTES)
}

fn runs_within(
    mut blocks: &[BlockRef],
    gap_bytes: u64,
    most_bytes: u64,
) -> impl Iterator<Item = &[BlockRef]> {
    std::iter::from_fn(move || {
        let start = blocks.first()?.offset;
        let joins = |pair: &&[BlockRef]| {
            pair[1].offset.saturating_sub(pair[0].range().end) <= gap_bytes
                && pair[1].range().end - start <= most_bytes
        };
        let run;
        (run, blocks) = blocks.split_at(1 + blocks.windows(2).take_while(joins).count());
        Some(run)
    })
}

/// The bytes that hold all of a run's blocks.
pub(crate) fn span(run: &[BlockRef]) -> Range<u64> {
    let end = run.iter().map(|block| block.range().end).max();
    run.first().zip(end).map_or(0..0, |(first, end)| first.offset..end)
}
