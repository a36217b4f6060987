//! Overlaps the waits for memory that finding several blocks would take one after another.

use freshet_format::{BlockRef, ObjectId, Reader};

use crate::kernels::prefetch;

/// Starts to load what `reader` needs to find these `blocks` of `object`.
#[inline]
pub fn prefetch_lookups(
    reader: &Reader,
    object: ObjectId,
    blocks: impl IntoIterator<Item = BlockRef>,
) {
    if let Some(block_map) = reader.block_map(object) {
        blocks.into_iter().filter_map(|block| block_map.slot(block.offset)).for_each(prefetch);
    }
}
