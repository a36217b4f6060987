//! Blocks in memory and on disk.
#![allow(unused_variables)]
use crate::{Bucket, Unreachable};
use freshet_format::{Block, BlockKey, BlockRef, Damaged, ObjectId, Reader};
use freshet_host::Host;
use std::ops::Range;
use std::sync::Arc;

/// A local disk, which may lose or damage anything.
pub trait Disk: Send + Sync + 'static {}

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
    /// A cache of at most `memory_bytes` in memory, over `disk` if there is one.
    pub fn new(host: Host, bucket: Bucket, memory_bytes: u64, disk: Option<Arc<dyn Disk>>) -> Self {
        todo!()
    }
    /// A cache over a real directory. If that is unusable, or `disk_bytes` is 0, over memory alone.
    pub async fn open(
        host: Host,
        bucket: Bucket,
        memory_bytes: u64,
        directory: &std::path::Path,
        disk_bytes: u64,
    ) -> Self {
        todo!()
    }
    /// Writes out what is on its way to disk, for the next process to find.
    pub async fn close(&self) {
        todo!()
    }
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
