//! Blocks of immutable objects, in memory over disk over the bucket.
//!
//! A block's name is never reused and its checksum covers that name, so nothing here is ever
//! invalidated, and whatever a disk returns is either the right bytes or refused.

mod budget;
mod disk;
mod fetch;
mod local_disk;
mod memory;
mod range;
mod regions;
mod runs;
mod sharing;
mod tiers;
mod warm;
mod young;

use std::path::Path;
use std::sync::Arc;

use freshet_format::{Block, BlockKey, BlockRef, Damaged, ObjectId, Reader};
use freshet_host::Host;

use budget::{Budget, Shares};
pub use disk::Disk;
use freshet_bucket::{Bucket, Unreachable};
use local_disk::LocalDisk;
use memory::Memory;
use sharing::Loads;
use young::Young;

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
#[derive(Clone, Default)]
pub struct Fetched {
    /// At least those asked for.
    pub blocks: Vec<(BlockKey, Block)>,
    /// How many came from the bucket rather than from a cache.
    pub from_bucket: usize,
}

impl Fetched {
    fn append(&mut self, other: Self) {
        self.blocks.extend(other.blocks);
        self.from_bucket += other.from_bucket;
    }
}

/// Blocks in memory and on disk, within hard limits. Cheap to clone.
#[derive(Clone)]
pub struct Cache(Arc<Tiers>);

struct Tiers {
    host: Host,
    bucket: Bucket,
    disk: Option<Arc<dyn Disk>>,
    memory: Arc<Memory>,
    memory_bytes: u64,
    young: Young,
    loads: Loads,
    // Apart, so that a read from disk never waits for the bucket, nor a query for warming.
    bucket_reads: Budget,
    disk_reads: Budget,
    disk_writes: Budget,
    warming: Budget,
}

impl Cache {
    /// A cache that uses at most `memory_bytes`, buffers included, over `disk` if there is one.
    pub fn new(host: Host, bucket: Bucket, memory_bytes: u64, disk: Option<Arc<dyn Disk>>) -> Self {
        let shares = Shares::of(memory_bytes);
        Self(Arc::new(Tiers {
            host,
            bucket,
            memory: Arc::new(Memory::new(shares.blocks(disk.is_some()))),
            disk,
            memory_bytes,
            young: Young::new(shares.young),
            loads: Loads::default(),
            bucket_reads: Budget::new(shares.bucket_reads),
            disk_reads: Budget::new(shares.disk_reads),
            disk_writes: Budget::new(shares.disk_writes),
            warming: Budget::new(shares.warming),
        }))
    }

    /// A cache over a real directory, with whatever an earlier process left there. If that is
    /// unusable, or `disk_bytes` is 0, over memory alone.
    pub async fn open(
        host: Host,
        bucket: Bucket,
        memory_bytes: u64,
        directory: &Path,
        disk_bytes: u64,
    ) -> Self {
        let mut disk: Option<Arc<dyn Disk>> = None;
        if disk_bytes > 0 {
            let buffer_bytes = Shares::of(memory_bytes).disk_buffer;
            match LocalDisk::open(host.clone(), directory, disk_bytes, buffer_bytes).await {
                Ok(opened) => disk = Some(opened),
                Err(error) => {
                    metrics::counter!("freshet_cache_disk_failures_total", "operation" => "open")
                        .increment(1);
                    tracing::warn!(%error, directory = %directory.display(), "running without a disk cache")
                }
            }
        }
        Self::new(host, bucket, memory_bytes, disk)
    }

    /// Waits for what is on its way to disk, for the next process to find.
    pub async fn close(&self) {
        for object in self.0.young.objects() {
            self.0.save_young(object).await;
        }
        drop(self.0.disk_writes.take(u64::MAX).await);
    }

    /// A reader of the blocks in memory. Costs no allocation.
    pub fn reader(&self) -> Reader {
        Reader::new(self.0.memory.clone())
    }

    /// The memory limit.
    pub fn memory_bytes(&self) -> u64 {
        self.0.memory_bytes
    }

    /// What the blocks now in memory take up.
    pub fn resident_bytes(&self) -> u64 {
        self.0.memory.resident_bytes()
    }

    /// Makes the object's blocks, if all are in memory, cheaper to read for as long as they stay.
    pub fn shelve(&self, object: ObjectId, blocks: &[BlockRef]) {
        self.0.memory.shelve(object, blocks);
    }

    /// The size of those of the blocks that are in memory.
    pub fn resident_bytes_of(&self, object: ObjectId, blocks: &[BlockRef]) -> u64 {
        let resident =
            blocks.iter().filter(|block| self.0.memory.peek(block.key(object)).is_some());
        resident.map(|block| block.range().end - block.offset).sum()
    }

    /// Frees the memory and the disk space of an object that no snapshot needs any more.
    pub fn forget(&self, object: ObjectId, blocks: &[BlockRef]) {
        let keys = || blocks.iter().map(|block| block.key(object));
        self.0.young.remove(object);
        self.0.memory.remove(keys());
        if let Some(disk) = &self.0.disk {
            disk.discard(keys().collect());
        }
    }
}
