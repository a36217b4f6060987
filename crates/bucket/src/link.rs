//! A process's link to the bucket: what all of its calls share.
//!
//! Every call takes a turn in one [`Queue`], whose [window](Window) follows the link's speed. The
//! roster, heads and the log count no bytes, so they never wait for it: the window keeps the link
//! clear for them. Uploads travel the other way, and are bounded by their number.

use std::time::Duration;

use freshet_host::{Host, Instant};
use metrics::gauge;
use parking_lot::Mutex;

use crate::health::Monitor;
use crate::queue::{Cost, Limits, MIN_READ_BYTES, Permit, Priority, Queue};
use crate::resends::Resends;
use crate::throttle::Throttle;
use crate::transfers::Transfers;
use crate::window::{self, Window};

const MIB: u64 = 1 << 20;
/// A connection that has carried a large body keeps a buffer of up to 400 KB, and 200 KB on average.
/// With this much memory for reads, those that the usual limits allow for blocks and records take a third.
const ALL_CONNECTIONS_FROM_BYTES: u64 = 1536 * MIB;
const MIN_CONNECTIONS: u64 = 4;
/// The reads of one priority may hold one part in this many of that memory.
const PRIORITY_ONE_IN: u64 = 6;
/// Uploads in parts that one bucket makes at once.
pub const CONCURRENT_LARGE_PUTS: usize = 8;
/// A call fails if the queue has not moved for this long.
const MAX_QUEUEING: Duration = Duration::from_secs(10);

pub(crate) struct Link {
    pub queue: Queue,
    pub resends: Mutex<Resends>,
    pub monitor: Mutex<Monitor>,
    pub transfers: Transfers,
    pub throttle: Throttle,
    window: Mutex<Window>,
    last_read: Mutex<Instant>,
}

/// What the bucket's queue is to be asked for a read of `bytes`.
pub fn read_cost(bytes: u64) -> Cost {
    Cost::of_bytes(bytes.max(MIN_READ_BYTES))
}

/// The requests add up to under 8,000 connections. A cache lowers the bytes to suit its memory.
fn limits(priority: Priority) -> Limits {
    let (requests, mebibytes, assured) = match priority {
        Priority::Commit => (896, 0, 0.0),
        Priority::Lookup => (768, 0, 0.0),
        Priority::Replay => (1024, 512, 0.5),
        Priority::AwaitedFill => (256, 256, 0.5),
        // The first query to a large namespace reads over 100 MB, and cannot wait for the window to
        // grow. If these reads do fill the link, the window shrinks until they fit.
        Priority::Range => (1024, 1024, 4.0),
        Priority::Blocks => (1024, 512, 4.0),
        Priority::Records => (1792, 2048, 0.25),
        // Receiving takes CPU too, so what nobody waits for is kept to about 500 MB/s.
        Priority::Fill => (128, 96, 0.25),
        Priority::Deferrable => (256, 512, 0.0),
        Priority::Write => (CONCURRENT_LARGE_PUTS as u64, 0, 0.0),
        Priority::Upkeep => (384, 0, 0.0),
    };
    Limits { most: Cost { requests, bytes: mebibytes * MIB }, assured }
}

impl Link {
    pub(crate) fn new() -> Self {
        Self {
            queue: Queue::new(window::FIRST_BYTES, limits),
            resends: Mutex::new(Resends::new()),
            monitor: Mutex::default(),
            transfers: Transfers::new(),
            throttle: Throttle::new(),
            window: Mutex::new(Window::new()),
            last_read: Mutex::default(),
        }
    }

    /// See [`Bucket::limit_reads`](crate::Bucket::limit_reads).
    pub(crate) fn limit_reads(&self, memory_bytes: u64) {
        use Priority::{AwaitedFill, Blocks, Deferrable, Fill, Range, Records};
        // Replays are left out, since each of their steps waits until the process has room.
        for priority in [AwaitedFill, Range, Blocks, Records, Fill, Deferrable] {
            let usual = limits(priority).most.requests;
            let requests = usual.saturating_mul(memory_bytes) / ALL_CONNECTIONS_FROM_BYTES;
            self.queue.limit_requests(priority, requests.max(MIN_CONNECTIONS));
            self.queue.limit_bytes(priority, memory_bytes / PRIORITY_ONE_IN);
        }
    }

    /// Waits for a turn. On a slow link a read may wait long, but only while others end.
    pub(crate) async fn enter(
        &self,
        host: &Host,
        priority: Priority,
        cost: Cost,
    ) -> Option<Permit> {
        let entering = self.queue.enter(priority, self.queue.ticket(0), cost);
        if cost.bytes == 0 {
            return host.timeout(MAX_QUEUEING, entering).await.ok();
        }
        self.while_reads_end(host, entering).await
    }

    pub(crate) async fn while_reads_end<F: Future>(
        &self,
        host: &Host,
        wait: F,
    ) -> Option<F::Output> {
        let mut wait = std::pin::pin!(wait);
        loop {
            if let Ok(output) = host.timeout(MAX_QUEUEING, &mut wait).await {
                return Some(output);
            }
            if host.now() - *self.last_read.lock() >= MAX_QUEUEING {
                return None;
            }
        }
    }

    /// A small read that was `sent` past the queue is late.
    pub(crate) fn note_late(&self, sent: Instant, now: Instant) {
        if self.transfers.note_late(sent, now) {
            self.resize(|window, _| window.collapse());
        }
    }

    /// Adjusts the window to how long a read has just taken.
    pub(crate) fn note_read(&self, bytes: u64, took: Duration, now: Instant) {
        *self.last_read.lock() = now;
        self.transfers.note_arrival(now, now);
        self.resize(|window, travelling| {
            window.note_read(read_cost(bytes).bytes, took, travelling)
        });
    }

    fn resize(&self, change: impl FnOnce(&mut Window, u64)) {
        self.queue.resize(|travelling_bytes| {
            let mut window = self.window.lock();
            change(&mut window, travelling_bytes);
            gauge!("freshet_bucket_window_bytes").set(window.bytes() as f64);
            window.bytes()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn little_memory_allows_few_connections_for_blocks_and_records() {
        let under_way = |memory_bytes| {
            let link = Link::new();
            link.limit_reads(memory_bytes);
            link.queue.resize(|_| u64::MAX / 2);
            [Priority::Blocks, Priority::Records].map(|priority| {
                let enter = || link.queue.try_enter(priority, read_cost(1));
                Vec::from_iter(std::iter::from_fn(enter)).len()
            })
        };
        assert_eq!(
            [48 * MIB, 192 * MIB, u64::MAX].map(under_way),
            [[32, 56], [128, 224], [1024, 1792]]
        );
    }
}
