//! What all of a cache's namespaces share: the three tiers, and the queues in front of the slower two.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_format::Damaged;
use freshet_host::{Host, Lane};
use metrics::{counter, gauge};
use parking_lot::Mutex;

use crate::disk::{Disk, DiskTier};
use crate::fetched::FetchError;
use crate::memory::Memory;
use crate::part::length;
use crate::queue::{Cost, Priority, Queue};
use crate::window::Window;

const MIB: u64 = 1 << 20;

/// Checking and copying this much takes about as long as handing it to another thread and back.
const INLINE_BYTES: u64 = 128 << 10;

/// The keys under which the bucket has had a segment, the latest first. There is more than one
/// only if a namespace was given a copy of the same segment twice.
pub(crate) type Keys = Arc<[Arc<str>]>;

#[derive(Clone, Copy)]
pub(crate) enum ReadFor {
    Request,
    Fill,
}

pub(crate) struct Tiers {
    pub host: Host,
    bucket: Bucket,
    pub disk: DiskTier,
    pub memory: Memory,
    pub disk_queue: Queue,
    pub bucket_queue: Queue,
    downloads: Mutex<Window>,
}

/// The parts of a memory limit, in bytes.
struct Shares {
    /// What requests may be reading from the bucket.
    bucket_reads: u64,
    /// The largest [window](Window) of downloads.
    downloads: u64,
    disk_reads: u64,
    /// What is left for blocks.
    blocks: u64,
}

impl Shares {
    fn of(limit: u64) -> Self {
        // The floor lets one cold query take one round trip; the ceilings fill a network card.
        let bucket_reads = (limit / 8).clamp(32 * MIB, 512 * MIB);
        let downloads = (limit / 4).clamp(16 * MIB, 256 * MIB);
        let disk_reads = (limit / 64).clamp(8 * MIB, 16 * MIB);
        // Under a small limit the floors would leave nothing for blocks. The queues are seldom
        // both full, so no more than three sixteenths are set aside for them.
        let in_transit = (bucket_reads + downloads + disk_reads).min(limit / 16 * 3);
        Self { bucket_reads, downloads, disk_reads, blocks: limit - in_transit }
    }

    /// A drive is kept busy by a few hundred small reads, or by a few megabytes. More would only
    /// queue inside it, where there are no priorities.
    fn disk_queue(&self) -> Queue {
        let bytes = self.disk_reads;
        Queue::new(Cost { requests: 512, bytes }, |priority| match priority {
            Priority::AwaitedFill => Cost { requests: 64, bytes: bytes / 2 },
            Priority::Blocks => Cost { requests: 256, bytes: bytes / 2 },
            Priority::Records => Cost { requests: 512, bytes },
            Priority::Fill => Cost { requests: 32, bytes: bytes / 2 },
            Priority::Deferrable => Cost { requests: 128, bytes: bytes / 8 },
            Priority::WriteBack => Cost { requests: 2, bytes: bytes / 4 },
        })
    }

    /// The requests are fewer than the bucket allows in flight. An excess then waits here, where a
    /// query can still change to a faster tier. The roster and the log do not pass this way at all.
    fn bucket_queue(&self, window_bytes: u64) -> Queue {
        let bytes = self.bucket_reads;
        let limit = Cost { requests: 2048, bytes: bytes + self.downloads };
        Queue::new(limit, |priority| match priority {
            Priority::AwaitedFill => Cost { requests: 256, bytes: window_bytes },
            Priority::Blocks => Cost { requests: 1536, bytes },
            Priority::Records => Cost { requests: 1792, bytes },
            Priority::Fill => Cost { requests: 128, bytes: unawaited_bytes(window_bytes) },
            Priority::Deferrable => Cost { requests: 256, bytes: bytes / 4 },
            Priority::WriteBack => Cost::default(),
        })
    }
}

/// What downloads that no query waits for may have of the window. Receiving takes CPU too, so they
/// are kept to about 500 MB/s at 150 ms a round trip.
fn unawaited_bytes(window_bytes: u64) -> u64 {
    window_bytes.min(96 * MIB)
}

impl Tiers {
    pub(crate) fn new(
        host: Host,
        bucket: Bucket,
        memory_bytes: u64,
        disk: Option<Arc<dyn Disk>>,
    ) -> Self {
        let shares = Shares::of(memory_bytes);
        let window = Window::new(shares.downloads);
        Self {
            disk: DiskTier::new(host.clone(), disk),
            host,
            bucket,
            memory: Memory::new(shares.blocks),
            disk_queue: shares.disk_queue(),
            bucket_queue: shares.bucket_queue(window.bytes()),
            downloads: Mutex::new(window),
        }
    }

    /// Adjusts the window of downloads to how long a piece has just taken.
    pub(crate) fn note_download(&self, bytes: u64, took: Duration) {
        let queue = &self.bucket_queue;
        let in_flight = queue.in_flight(Priority::AwaitedFill) + queue.in_flight(Priority::Fill);
        let mut window = self.downloads.lock();
        window.note_piece(bytes, took, in_flight.bytes);
        queue.set_bytes_limit(Priority::AwaitedFill, window.bytes());
        queue.set_bytes_limit(Priority::Fill, unawaited_bytes(window.bytes()));
        gauge!("freshet_cache_download_window_bytes").set(window.bytes() as f64);
    }

    /// Exactly `range` of a segment, not yet verified, and the key that it was found under.
    pub(crate) async fn read_bucket(
        &self,
        reader: ReadFor,
        keys: &Keys,
        range: Range<u64>,
    ) -> Result<(Arc<str>, Bytes), FetchError> {
        for key in keys.iter() {
            let body = match reader {
                ReadFor::Request => self.bucket.get_range(key, range.clone()).await?,
                ReadFor::Fill => self.bucket.download(key, range.clone()).await?,
            };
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
