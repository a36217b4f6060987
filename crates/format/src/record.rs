//! Records: pieces of a block that can be read and verified without the rest of it.
//!
//! A block is the unit that memory holds, and is too large to read for the sake of one row. So a
//! block may have records in its payload. A record is stored exactly as a block is, with its own
//! length and checksum, and whatever can fetch, verify and pin a block can do so for a record.

use std::borrow::Cow;
use std::ops::{Deref, Range};

use crate::block::HEADER_BYTES;
use crate::{Block, BlockRef, Damaged};

/// Where a record lies in its object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RecordRef {
    /// The block that holds it.
    pub block: BlockRef,
    /// The record itself, as if it were a block.
    pub record: BlockRef,
}

impl RecordRef {
    /// The record whose payload is at `bytes` in the payload of `block`.
    pub fn within(block: BlockRef, bytes: Range<usize>) -> Result<Self, Damaged> {
        let fits = HEADER_BYTES <= bytes.start
            && bytes.start <= bytes.end
            && bytes.end <= block.payload_bytes as usize;
        if !fits {
            return Err(Damaged::new("record outside its block"));
        }
        // The block's header comes before its payload, and the record's before `bytes`.
        let offset = block.offset.saturating_add(bytes.start as u64);
        Ok(Self { block, record: BlockRef { offset, payload_bytes: bytes.len() as u32 } })
    }

    /// Where the record's payload lies in the block's.
    pub fn bytes(self) -> Range<usize> {
        let start = (self.record.offset - self.block.offset) as usize;
        start..start + self.record.payload_bytes as usize
    }
}

/// A record's verified payload. It is aligned at least as well as its place in its block.
#[derive(Clone)]
pub struct Record<'a> {
    /// Its block, or the record alone.
    holder: Cow<'a, Block>,
    bytes: Range<usize>,
}

impl<'a> Record<'a> {
    pub(crate) fn new(holder: Cow<'a, Block>, bytes: Range<usize>) -> Result<Self, Damaged> {
        match holder.get(bytes.clone()) {
            Some(_) => Ok(Self { holder, bytes }),
            None => Err(Damaged::new("record outside its block")),
        }
    }
}

impl Deref for Record<'_> {
    type Target = [u8];
    #[inline]
    fn deref(&self) -> &[u8] {
        &self.holder[self.bytes.clone()]
    }
}
