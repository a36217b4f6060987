//! The bucket: conditional writes with settled outcomes, hedged reads and caches.
#![allow(unused_variables)]

mod store;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use freshet_format::{Block, BlockKey, BlockRef, Damaged, ObjectId, Reader};
use freshet_host::Host;

pub use store::*;

/// The bucket did not answer within the bounded retries.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the bucket is unreachable: {0}")]
pub struct Unreachable(pub String);

/// How a put-if-absent ended.
#[derive(Clone, Debug)]
pub enum Created {
    /// The key holds our bytes.
    Ours(Tag),
    /// The key holds these other bytes.
    Theirs(Object),
    /// Unsettled after the bounded retries: ours may still land. Calling again is safe.
    Unknown(Unreachable),
}

/// How a compare-and-swap ended.
#[derive(Clone, Debug)]
pub enum Swapped {
    /// Our bytes were stored.
    Saved(Tag),
    /// Ours were never stored, and never will be.
    NotSaved,
    /// Ours may have been stored and overwritten since, or may still land.
    Unknown(Unreachable),
}

/// A store with retries, hedging, time limits and metrics. Cheap to clone.
#[derive(Clone)]
pub struct Bucket {}

impl Bucket {
    /// Wraps `store`.
    pub fn new(host: Host, store: Arc<dyn Store>) -> Self {
        todo!()
    }
    /// Proves that the store honours conditional writes.
    pub async fn probe(&self) -> Result<(), Unreachable> {
        todo!()
    }
    /// The whole object, as of some moment during the call. Hedged.
    pub async fn get(&self, key: &str) -> Result<Option<Object>, Unreachable> {
        todo!()
    }
    /// As `get`, but exactly one request, with a time limit.
    pub async fn get_once(&self, key: &str) -> Result<Option<Object>, Unreachable> {
        todo!()
    }
    /// Part of an immutable object. Hedged; a large range is read as parallel parts.
    pub async fn get_range(
        &self,
        key: &str,
        range: Range<u64>,
    ) -> Result<Option<Bytes>, Unreachable> {
        todo!()
    }
    /// Put-if-absent of a unique body, resent if slow, and settled by reading back.
    pub async fn create(&self, key: &str, body: Bytes) -> Created {
        todo!()
    }
    /// Compare-and-swap of a unique body (`None`: the key must be absent), resent if slow and
    /// settled by reading back. Calling again after `Unknown` can turn it only into `Saved`.
    pub async fn swap(&self, key: &str, expected: Option<&Tag>, body: Bytes) -> Swapped {
        todo!()
    }
    /// Stores an object under a fresh name; a large one in parallel parts.
    pub async fn put(&self, key: &str, body: Bytes) -> Result<(), Unreachable> {
        todo!()
    }
    /// Deletes the keys; absent ones are no error.
    pub async fn delete(&self, keys: &[String]) -> Result<(), Unreachable> {
        todo!()
    }
    /// Up to `limit` (at most 1,000) keys with `prefix` after `after`, in byte order; fewer only at the end.
    pub async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Listed>, Unreachable> {
        todo!()
    }
}

/// Why blocks could not be had.
#[derive(Clone, Debug, thiserror::Error)]
pub enum FetchError {
    /// Try later.
    #[error(transparent)]
    Unreachable(#[from] Unreachable),
    /// The bucket has no such object.
    #[error("object {0} is missing")]
    Gone(String),
    /// The bucket's copy is corrupt.
    #[error(transparent)]
    Damaged(#[from] Damaged),
}

/// Verified blocks.
pub struct Fetched {
    /// At least those asked for.
    pub blocks: Vec<(BlockKey, Block)>,
    /// How many came from the bucket rather than from a cache.
    pub from_bucket: usize,
}

/// Blocks in memory and on disk, within hard limits. Cheap to clone.
#[derive(Clone)]
pub struct Cache {}

impl Cache {
    /// A reader of the blocks in memory. Costs no allocation.
    pub fn reader(&self) -> Reader {
        todo!()
    }
    /// The memory limit.
    pub fn memory_bytes(&self) -> u64 {
        todo!()
    }
    /// For a waiting request: the blocks (sorted) of the object stored at `key`, from memory, disk
    /// or the bucket, in one parallel round. Neighbours are read together; concurrent fetches share.
    pub async fn fetch(
        &self,
        key: &str,
        object: ObjectId,
        blocks: &[BlockRef],
    ) -> Result<Fetched, FetchError> {
        todo!()
    }
    /// For a waiting request: every block in a whole-block range, whose boundaries are not yet
    /// known, in one parallel round; from the caches if they hold all of it.
    pub async fn fetch_range(
        &self,
        key: &str,
        object: ObjectId,
        range: Range<u64>,
    ) -> Result<Fetched, FetchError> {
        todo!()
    }
    /// In the background: brings blocks, most useful first, to disk, and to memory while there is
    /// room. Holds few at a time, and leaves bandwidth for `fetch`.
    pub async fn warm(
        &self,
        key: &str,
        object: ObjectId,
        blocks: &[BlockRef],
    ) -> Result<(), FetchError> {
        todo!()
    }
    /// Frees the memory of blocks that no snapshot needs any more.
    pub fn forget(&self, object: ObjectId, blocks: &[BlockRef]) {
        todo!()
    }
}
