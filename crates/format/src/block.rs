//! Blocks: the unit in which immutable objects are checksummed, fetched and cached.
//!
//! A block is stored as `payload length (4) | CRC-32 (4) | payload`. The checksum also covers the
//! object's id and the block's offset, so a block from any other place is refused. Blocks delimit
//! themselves: a range that starts and ends on boundaries can be split without a directory.

use std::ops::{Deref, Range};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable};

use crate::Damaged;

/// What comes before the payload of a block or a record: its length and its checksum.
pub const HEADER_BYTES: usize = 8;

/// Names an immutable object for ever: random, and never reused for other contents.
///
/// In this crate it always stands for the contents, which keep their id when copied to another key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId(pub u128);

/// Names one block for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockKey {
    /// The object that holds it.
    pub object: ObjectId,
    /// Where its header starts.
    pub offset: u64,
}

/// Where a block lies in its object. Directories hold thousands, so it is stored without names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "(u64, u32)", into = "(u64, u32)")]
pub struct BlockRef {
    /// Where its header starts.
    pub offset: u64,
    /// The size of its payload.
    pub payload_bytes: u32,
}

impl From<(u64, u32)> for BlockRef {
    fn from((offset, payload_bytes): (u64, u32)) -> Self {
        Self { offset, payload_bytes }
    }
}

impl From<BlockRef> for (u64, u32) {
    fn from(block: BlockRef) -> Self {
        (block.offset, block.payload_bytes)
    }
}

impl BlockRef {
    /// The bytes to fetch, header included.
    pub fn range(self) -> Range<u64> {
        let stored_bytes = HEADER_BYTES as u64 + u64::from(self.payload_bytes);
        self.offset..self.offset.saturating_add(stored_bytes)
    }

    /// The block's name, given the object that holds it.
    pub fn key(self, object: ObjectId) -> BlockKey {
        BlockKey { object, offset: self.offset }
    }
}

const ALIGNMENT: usize = 64;

/// A verified payload. Unless it is [lent](Self::lent), it is aligned to 64 bytes, so that it can be viewed as any
/// array. Cheap to clone.
#[derive(Clone)]
pub struct Block {
    /// The payload, with padding around it. An allocator that is asked for the alignment takes its slow path.
    padded: Arc<[u8]>,
    payload: Range<u32>,
}

impl Block {
    /// A copy of `payload`, which the caller vouches for.
    #[allow(unsafe_code, reason = "zeroing the memory first would be a second pass over it")]
    pub fn copy_of(payload: &[u8]) -> Self {
        let mut padded = Arc::<[u8]>::new_uninit_slice(payload.len() + ALIGNMENT);
        let target = Arc::get_mut(&mut padded).expect("it has not been shared");
        let start = target.as_ptr().addr().wrapping_neg() % ALIGNMENT;
        let end = start + payload.len();
        target[..ALIGNMENT].write_copy_of_slice(&[0; ALIGNMENT]);
        target[payload.len()..].write_copy_of_slice(&[0; ALIGNMENT]);
        target[start..end].write_copy_of_slice(payload);
        let payload = start as u32..end.try_into().expect("blocks are far below 4 GiB");
        // SAFETY: `start` is under `ALIGNMENT`, so those three writes have left no gap.
        Self { padded: unsafe { padded.assume_init() }, payload }
    }

    /// The `payload` where it lies in `buffer`, which the caller vouches for. All of the buffer lives as long as it does.
    pub fn lent(buffer: &Arc<[u8]>, payload: Range<usize>) -> Self {
        assert!(payload.start <= payload.end && payload.end <= buffer.len().min(u32::MAX as usize));
        Self { padded: buffer.clone(), payload: payload.start as u32..payload.end as u32 }
    }

    /// Verifies the whole blocks in `bytes`, which were read from `start`.
    pub fn split(start: BlockKey, mut bytes: &[u8]) -> Result<Vec<(BlockKey, Self)>, Damaged> {
        let mut key = start;
        let mut blocks = Vec::new();
        while !bytes.is_empty() {
            let whole = Self::stored_bytes(bytes).and_then(|length| bytes.split_at_checked(length));
            let (stored, rest) = whole.ok_or_else(|| Damaged::new("truncated block"))?;
            blocks.push((key, Self::copy_of(Self::verify(key, stored)?)));
            key.offset += stored.len() as u64;
            bytes = rest;
        }
        Ok(blocks)
    }

    /// The stored size of the block that `bytes` start with, if they hold its header. Not verified.
    pub fn stored_bytes(bytes: &[u8]) -> Option<usize> {
        let length = bytes.get(..HEADER_BYTES)?.first_chunk()?;
        Some(HEADER_BYTES + u32::from_le_bytes(*length) as usize)
    }

    /// The payload of the block named `key`, if `stored` is exactly that block.
    pub fn verify(key: BlockKey, stored: &[u8]) -> Result<&[u8], Damaged> {
        if Self::stored_bytes(stored) != Some(stored.len()) {
            return Err(Damaged::new("block differs in size from its reference"));
        }
        let (header, payload) = stored.split_at(HEADER_BYTES);
        match header.ends_with(&checksum(key, payload).to_le_bytes()) {
            true => Ok(payload),
            false => Err(Damaged::new("block checksum mismatch")),
        }
    }

    /// Appends the stored form of the block named `key` to `out`.
    pub fn store(key: BlockKey, payload: &[u8], out: &mut Vec<u8>) {
        let length = u32::try_from(payload.len()).expect("blocks are far below 4 GiB");
        out.extend_from_slice(&length.to_le_bytes());
        out.extend_from_slice(&checksum(key, payload).to_le_bytes());
        out.extend_from_slice(payload);
    }

    /// The payload as an array of `T`.
    pub fn array<T: FromBytes + Immutable>(&self) -> Result<&[T], Damaged> {
        <[T]>::ref_from_bytes(self).map_err(|_| Damaged::new("block of the wrong size"))
    }
}

impl Deref for Block {
    type Target = [u8];
    #[inline]
    fn deref(&self) -> &[u8] {
        &self.padded[self.payload.start as usize..self.payload.end as usize]
    }
}

fn checksum(key: BlockKey, payload: &[u8]) -> u32 {
    let mut name = [0; size_of::<u128>() + size_of::<u64>()];
    let (object, offset) = name.split_at_mut(size_of::<u128>());
    object.copy_from_slice(&key.object.0.to_le_bytes());
    offset.copy_from_slice(&key.offset.to_le_bytes());
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&name);
    hasher.update(payload);
    hasher.finalize()
}

/// Lays blocks end to end to make an object.
pub struct BlockWriter {
    object: ObjectId,
    bytes: Vec<u8>,
}

impl BlockWriter {
    /// An empty object.
    pub fn new(object: ObjectId) -> Self {
        Self { object, bytes: Vec::new() }
    }

    /// Makes room for `bytes` more.
    pub fn reserve(&mut self, bytes: usize) {
        self.bytes.reserve(bytes);
    }

    /// Appends a block.
    pub fn push(&mut self, payload: &[u8]) -> BlockRef {
        let offset = self.offset();
        Block::store(BlockKey { object: self.object, offset }, payload, &mut self.bytes);
        BlockRef { offset, payload_bytes: payload.len() as u32 }
    }

    /// The name of a record that starts `at` so many bytes into the next block's payload.
    pub fn record_key(&self, at: usize) -> BlockKey {
        BlockKey { object: self.object, offset: self.offset() + (HEADER_BYTES + at) as u64 }
    }

    /// Where the next block will start.
    pub fn offset(&self) -> u64 {
        self.bytes.len() as u64
    }

    /// The object.
    pub fn finish(self) -> Vec<u8> {
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_of_any_length_is_whole_and_aligned() {
        let bytes = Vec::from_iter(1..=255);
        let blocks = Vec::from_iter((0..bytes.len()).map(|end| Block::copy_of(&bytes[..end])));
        for (end, block) in blocks.iter().enumerate() {
            assert_eq!((&block[..], block.as_ptr().addr() % ALIGNMENT), (&bytes[..end], 0));
        }
    }
}
