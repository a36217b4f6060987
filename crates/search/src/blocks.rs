//! Reading a segment's blocks, and checking what they hold.
//!
//! A checksum shows that a block is as it was written, but not that its writer was right. So every
//! count and offset is checked before it is used, and a wrong one is [`Damaged`], never a panic.

use std::borrow::Cow;

use freshet_format::{Block, BlockRef, Damaged, ObjectId, ReadError, Reader, Round};
use freshet_vector::{prefetch_lookups, prefetch_shared};
use zerocopy::{FromBytes, Immutable};

const MAX_PREFETCHED_BYTES: usize = 1 << 10;
const MAX_PREFETCHED_BLOCKS: usize = 16;

/// One segment's blocks, as a [`Reader`] has them.
#[derive(Clone, Copy)]
pub(crate) struct Blocks<'a> {
    pub object: ObjectId,
    pub reader: &'a Reader,
}

impl Blocks<'_> {
    pub fn get(self, block: BlockRef) -> Result<Block, ReadError> {
        self.reader.get(self.object, block)
    }

    /// All of `blocks`, or else a note of each that is missing.
    pub fn get_all(self, blocks: &[BlockRef]) -> Result<Vec<Block>, ReadError> {
        let mut round = Round::default();
        let mut found = Vec::with_capacity(blocks.len());
        for block in blocks {
            found.extend(round.attempt(self.get(*block))?);
        }
        round.finish().map(|()| found)
    }

    /// Starts to load what [getting](Self::get) `blocks` and beginning to read them would wait for.
    pub fn prefetch(self, blocks: impl Iterator<Item = BlockRef> + Clone) {
        let blocks = blocks.take(MAX_PREFETCHED_BLOCKS);
        prefetch_lookups(self.reader, self.object, blocks.clone());
        if let Some(block_map) = self.reader.block_map(self.object) {
            blocks.filter_map(|it| block_map.get(it.offset)).for_each(|it| prefetch_shared(it));
        }
    }

    pub fn want(self, blocks: impl IntoIterator<Item = BlockRef>) {
        blocks.into_iter().for_each(|block| self.reader.want(self.object, block));
    }
}

/// Remembers the last block asked for, so that a run of reads in one page looks it up once.
/// It borrows the block where it can, since the count of references is one more line of cold memory.
#[derive(Default)]
pub(crate) struct LastPage<'a>(Option<(BlockRef, Result<Cow<'a, Block>, ReadError>)>);

impl<'a> LastPage<'a> {
    #[inline]
    pub fn get(&mut self, page: BlockRef, blocks: Blocks<'a>) -> Result<&Block, ReadError> {
        self.0.take_if(|(last, _)| *last != page);
        let find = || (page, blocks.reader.borrow(blocks.object, page));
        self.0.get_or_insert_with(find).1.as_deref().map_err(Clone::clone)
    }
}

#[inline]
pub(crate) fn ensure(is_valid: bool, fault: &'static str) -> Result<(), Damaged> {
    if is_valid { Ok(()) } else { Err(Damaged::new(fault)) }
}

/// Starts to load all of `items`, unless that would take longer than a search of them waits for memory.
#[inline]
pub(crate) fn prefetch_if_short<T>(items: &[T]) {
    if (1..=MAX_PREFETCHED_BYTES).contains(&size_of_val(items)) {
        freshet_vector::prefetch(items);
    }
}

/// Splits `count` items off the front of `bytes`.
#[inline]
pub(crate) fn take_array<T: FromBytes + Immutable>(
    bytes: &[u8],
    count: usize,
) -> Result<(&[T], &[u8]), Damaged> {
    <[T]>::ref_from_prefix_with_elems(bytes, count).map_err(|_| Damaged::new("block too short"))
}

/// Checks that `pages` hold exactly `items` items, with all but the last page full.
pub(crate) fn check_pages(
    pages: &[BlockRef],
    items: usize,
    page_items: usize,
    item_bytes: usize,
) -> Result<(), Damaged> {
    let expected = (0..items).step_by(page_items).map(|first| page_items.min(items - first));
    let sizes = pages.iter().map(|page| page.payload_bytes as usize);
    ensure(sizes.eq(expected.map(|items| items * item_bytes)), "pages of the wrong size")
}
