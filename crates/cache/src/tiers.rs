//! What all of a cache's namespaces share: the three tiers, and the queues in front of the slower two.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_bucket::queue::{Cost, Limits, Permit, Priority, Queue};
use freshet_format::Damaged;
use freshet_host::{Host, Lane};
use metrics::counter;

use crate::disk::{Disk, DiskTier};
use crate::fetched::FetchError;
use crate::memory::Memory;
use crate::part::length;
use crate::patience::Lines;
use crate::standby::Pace;

const MIB: u64 = 1 << 20;

/// Checking and copying this much takes about as long as handing it to another thread and back.
const INLINE_BYTES: u64 = 128 << 10;

/// A read of records is mostly the gaps between them, which take memory only while they arrive.
const GAP_DISCOUNT: u64 = 4;
/// Each read under way has a connection, which keeps its buffers afterwards. So there is one for this much of the reads' memory.
const BYTES_PER_CONNECTION: u64 = 48 << 10;
/// See the bucket's own limit for fills that nobody waits for.
const MAX_UNAWAITED_BYTES: u64 = 96 * MIB;

/// The keys under which the bucket has had a segment, the latest first. There is more than one
/// only if a namespace was given a copy of the same segment twice.
pub(crate) type Keys = Arc<[Arc<str>]>;

pub(crate) struct Tiers {
    pub host: Host,
    pub bucket: Bucket,
    pub disk: DiskTier,
    pub memory: Memory,
    pub disk_queue: Queue,
    pub bucket_queue: Queue,
    pub lines: Lines,
    pub standby_pace: Pace,
    /// Some namespace has been opened, queried or changed since the keeper last looked.
    pub was_used: AtomicBool,
}

/// What may be on its way to a cache of a given size, in bytes. That comes out of the memory which a node
/// [keeps for reads](Bucket::limit_reads), and not out of the cache.
struct InTransit {
    /// What requests may be reading from the bucket.
    bucket_reads: u64,
    /// The same for fills.
    downloads: u64,
    disk_reads: u64,
}

impl InTransit {
    fn of(limit: u64) -> Self {
        // The floor lets one cold query take one round trip; the ceilings fill a network card.
        let bucket_reads = (limit / 8).clamp(32 * MIB, 512 * MIB);
        let downloads = (limit / 4).clamp(16 * MIB, 256 * MIB);
        let disk_reads = (limit / 64).clamp(8 * MIB, 16 * MIB);
        Self { bucket_reads, downloads, disk_reads }
    }

    /// A drive is kept busy by a few hundred small reads, or by a few megabytes. More would only
    /// queue inside it, where there are no priorities.
    fn disk_queue(&self) -> Queue {
        let bytes = self.disk_reads;
        let most = |priority| match priority {
            Priority::AwaitedFill => Cost { requests: 64, bytes: bytes / 2 },
            Priority::Blocks => Cost { requests: 256, bytes: bytes / 2 },
            Priority::Records => Cost { requests: 512, bytes },
            Priority::Fill => Cost { requests: 32, bytes: bytes / 2 },
            Priority::Deferrable => Cost { requests: 128, bytes: bytes / 8 },
            Priority::Write => Cost { requests: 2, bytes: bytes / 4 },
            _ => Cost::default(),
        };
        Queue::new(bytes, |priority| Limits { most: most(priority), assured: 0.0 })
    }

    /// Bounds what the cache's reads of the bucket hold.
    fn limit(&self, bucket_queue: &Queue) {
        for (priority, bytes) in [
            (Priority::AwaitedFill, self.downloads),
            (Priority::Blocks, self.bucket_reads),
            (Priority::Records, self.bucket_reads * GAP_DISCOUNT),
            (Priority::Fill, self.downloads.min(MAX_UNAWAITED_BYTES)),
            (Priority::Deferrable, self.bucket_reads),
        ] {
            bucket_queue.set_most_bytes(priority, bytes);
        }
        bucket_queue.limit_requests(Priority::Records, self.bucket_reads / BYTES_PER_CONNECTION);
    }
}

impl Tiers {
    pub(crate) fn note_use(&self) {
        if !self.was_used.load(Ordering::Relaxed) {
            self.was_used.store(true, Ordering::Relaxed);
        }
    }

    pub(crate) fn new(
        host: Host,
        bucket: Bucket,
        memory_bytes: u64,
        disk: Option<Arc<dyn Disk>>,
    ) -> Self {
        let in_transit = InTransit::of(memory_bytes);
        in_transit.limit(bucket.queue());
        Self {
            disk: DiskTier::new(host.clone(), disk),
            host,
            memory: Memory::new(memory_bytes),
            disk_queue: in_transit.disk_queue(),
            bucket_queue: bucket.queue().clone(),
            lines: Lines::default(),
            standby_pace: Pace::default(),
            was_used: AtomicBool::default(),
            bucket,
        }
    }

    /// See [`Bucket::download_part_bytes`].
    pub(crate) fn download_part_bytes(&self) -> u64 {
        self.bucket.download_part_bytes()
    }

    /// Exactly `range` of a segment, not yet verified, and the key that it was found under.
    pub(crate) async fn read_bucket(
        &self,
        permit: &Permit,
        keys: &Keys,
        range: Range<u64>,
    ) -> Result<(Arc<str>, Bytes), FetchError> {
        for key in keys.iter() {
            let body = self.bucket.get_range_in_turn(permit, key, range.clone()).await?;
            let Some(body) = body else { continue };
            if body.len() as u64 != length(&range) {
                return Err(FetchError::Damaged(key.clone(), Damaged::new("truncated object")));
            }
            count_loaded("bucket", body.len() as u64);
            return Ok((key.clone(), body));
        }
        Err(FetchError::Gone(latest(keys)))
    }

    /// Does `work` on `bytes` bytes, off the async threads unless they are few.
    pub(crate) async fn process<T: Send + 'static>(
        &self,
        bytes: u64,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if bytes <= INLINE_BYTES { work() } else { self.host.compute(Lane::Write, work).await }
    }
}

pub(crate) fn latest(keys: &Keys) -> Arc<str> {
    keys.first().cloned().unwrap_or_else(|| "of a segment that is not open".into())
}

pub(crate) fn count_loaded(source: &'static str, bytes: u64) {
    counter!("freshet_cache_loaded_bytes_total", "source" => source).increment(bytes);
}
