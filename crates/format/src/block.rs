//! Blocks: the unit in which immutable objects are checksummed, fetched and cached.
//!
//! A block is stored as `payload length (4) | CRC-32 (4) | payload`. The checksum also covers the
//! object's id and the block's offset, so a block from any other place is refused. Blocks delimit
//! themselves: a range that starts and ends on boundaries can be split without a directory.

use std::ops::{Deref, Range};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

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

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, align(64))]
struct CacheLine([u8; 64]);

/// A verified payload, aligned to 64 bytes so that it can be viewed as any array. Cheap to clone.
#[derive(Clone)]
pub struct Block {
    lines: Arc<[CacheLine]>,
    payload_bytes: usize,
}

impl Block {
    /// A copy of `payload`, which the caller vouches for.
    #[allow(unsafe_code, reason = "one memcpy into new memory is faster than a loop over lines")]
    pub fn copy_of(payload: &[u8]) -> Self {
        let count = payload.len().div_ceil(size_of::<CacheLine>());
        let mut lines = Arc::<[CacheLine]>::new_uninit_slice(count);
        let target = Arc::get_mut(&mut lines).expect("it has not been shared");
        if let Some(last) = target.last_mut() {
            last.write(CacheLine::new_zeroed());
        }
        // SAFETY: the lines are new, and at least as long as the payload. Any bytes are a valid line.
        // The payload fills every line but perhaps the last, which has just been zeroed.
        let lines = unsafe {
            target
                .as_mut_ptr()
                .cast::<u8>()
                .copy_from_nonoverlapping(payload.as_ptr(), payload.len());
            lines.assume_init()
        };
        Self { lines, payload_bytes: payload.len() }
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
    fn deref(&self) -> &[u8] {
        &self.lines.as_bytes()[..self.payload_bytes]
    }
}

fn checksum(key: BlockKey, payload: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&key.object.0.to_le_bytes());
    hasher.update(&key.offset.to_le_bytes());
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
