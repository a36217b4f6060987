//! The narrow interface to a cache disk. Nothing it says is trusted.

use async_trait::async_trait;
use bytes::Bytes;
use freshet_format::BlockKey;

/// A place for blocks in their stored form, which may lose, mix up or damage any of them.
/// Every call ends in bounded time.
#[async_trait]
pub trait Disk: Send + Sync + 'static {
    /// About how many bytes can be written before the first of them are pushed out. 0 while
    /// the disk takes no writes.
    fn writable_bytes(&self) -> u64;
    /// Whether reading the block is worth a try. Does no I/O.
    fn may_hold(&self, key: BlockKey) -> bool;
    /// What is stored under each key, in order.
    async fn read(&self, keys: Vec<BlockKey>) -> Vec<Option<Bytes>>;
    /// Stores the blocks, in place of any earlier copies, or gives up.
    async fn write(&self, blocks: Vec<(BlockKey, Bytes)>);
    /// Says that the blocks will not be read again, so their space should be reused first. Does no I/O.
    fn discard(&self, keys: Vec<BlockKey>);
}
