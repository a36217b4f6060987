//! Bounds the blocks that running queries have pinned, which the cache cannot evict.
//!
//! Most queries that miss memory pin a few dozen rows, and pass here without waiting. One that needs
//! more, such as a scan or a cold query, must have a *turn*. So must one that would hold its blocks
//! through a round trip to the bucket while many others do. Its loader refuses one that waits too long.
//!
//! A query lets go of its blocks before it waits for a turn, and once it has one it never waits
//! again, however much more it fetches. So queries cannot deadlock. What one takes far beyond its
//! turn is charged to its key by its loader.

use std::sync::atomic::{AtomicU64, Ordering};

use freshet_cache::Line;
use tokio::sync::{Mutex, watch};

/// The limit is this fraction of the memory cache, on top of it.
const CACHE_FRACTION: u64 = 8;
/// Even a tiny cache should have some cold queries in flight.
const MIN_LIMIT_BYTES: u64 = 64 << 20;
/// A query may pin this much without a turn.
pub(crate) const MAX_UNCHARGED_BYTES: u64 = 2 << 20;
/// About what the rows of one query come to.
const MIN_CHARGE_BYTES: u64 = 256 << 10;
/// No query is charged more than this fraction of the limit, so one long scan cannot shut out all.
const MAX_CHARGE_FRACTION: u64 = 4;

pub(crate) struct Pins {
    /// For the queries that have a turn, and as much again for those that do not.
    limit_bytes: u64,
    charged_bytes: watch::Sender<u64>,
    uncharged_bytes: AtomicU64,
    /// Held by the query at the front of the queue.
    front: Mutex<()>,
    /// Those who wait for a turn.
    pub line: Line,
}

/// One query's share, returned when dropped.
pub(crate) struct Charge<'a> {
    pins: &'a Pins,
    /// Zero until the query has had its turn.
    bytes: u64,
    uncharged_bytes: u64,
}

impl Pins {
    pub fn new(cache_memory_bytes: u64) -> Self {
        Self::within(cache_memory_bytes / CACHE_FRACTION)
    }

    pub fn within(limit_bytes: u64) -> Self {
        let limit_bytes = limit_bytes.max(MIN_LIMIT_BYTES);
        let (charged_bytes, uncharged_bytes, front, line) = Default::default();
        Self { limit_bytes, charged_bytes, uncharged_bytes, front, line }
    }

    /// The most that one turn counts for.
    pub fn turn_bytes(&self) -> u64 {
        self.limit_bytes / MAX_CHARGE_FRACTION
    }

    /// The share of a query that has pinned nothing yet.
    pub fn charge(&self) -> Charge<'_> {
        Charge { pins: self, bytes: 0, uncharged_bytes: 0 }
    }
}

impl Charge<'_> {
    /// Whether a query that holds `pinned_bytes` may at once fetch `wanted_bytes` more.
    pub fn try_raise(
        &mut self,
        pinned_bytes: u64,
        wanted_bytes: u64,
        needs_bucket: impl FnOnce() -> bool,
    ) -> bool {
        let (pins, total_bytes) = (self.pins, pinned_bytes + wanted_bytes);
        if self.bytes == 0 {
            let is_crowded = pins.uncharged_bytes.load(Ordering::Relaxed) >= pins.limit_bytes;
            if total_bytes <= MAX_UNCHARGED_BYTES && !(is_crowded && needs_bucket()) {
                self.set_uncharged(pinned_bytes);
                return true;
            }
            self.set_uncharged(0);
            if pins.front.try_lock().is_err() || *pins.charged_bytes.borrow() >= pins.limit_bytes {
                return false;
            }
        }
        self.set(total_bytes);
        true
    }

    /// Waits, in order of asking, until a query that holds nothing may fetch `wanted_bytes`.
    pub async fn wait_for_turn(&mut self, wanted_bytes: u64) {
        let pins = self.pins;
        let _front = pins.front.lock().await;
        let mut charged = pins.charged_bytes.subscribe();
        drop(charged.wait_for(|&bytes| bytes < pins.limit_bytes).await);
        self.set(wanted_bytes);
    }

    fn set(&mut self, pinned_bytes: u64) {
        let bytes = pinned_bytes.clamp(MIN_CHARGE_BYTES, self.pins.turn_bytes());
        self.pins.charged_bytes.send_modify(|total| *total = *total - self.bytes + bytes);
        self.bytes = bytes;
    }

    fn set_uncharged(&mut self, bytes: u64) {
        let change = bytes.wrapping_sub(std::mem::replace(&mut self.uncharged_bytes, bytes));
        // Warm queries come here when they end, and must not contend for the sum.
        if change != 0 {
            self.pins.uncharged_bytes.fetch_add(change, Ordering::Relaxed);
        }
    }
}

impl Drop for Charge<'_> {
    fn drop(&mut self) {
        self.set_uncharged(0);
        if self.bytes > 0 {
            self.pins.charged_bytes.send_modify(|total| *total -= self.bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const SMALL: u64 = MAX_UNCHARGED_BYTES / 2;

    /// As many queries of this size as may go to the bucket at once.
    fn fill(pins: &Pins, pinned_bytes: u64) -> Vec<Charge<'_>> {
        let admit = || {
            let mut charge = pins.charge();
            charge.try_raise(pinned_bytes, 0, || true).then_some(charge)
        };
        std::iter::from_fn(admit).take(1000).collect()
    }

    #[tokio::test]
    async fn while_scans_fill_the_limit_large_queries_wait_and_small_ones_do_not() {
        let pins = Pins::new(0);
        let mut scans = fill(&pins, 1 << 40);
        assert_eq!(scans.len() as u64, MAX_CHARGE_FRACTION);
        let (mut small, mut large) = (pins.charge(), pins.charge());
        let mut waiting = Box::pin(large.wait_for_turn(MAX_UNCHARGED_BYTES + 1));
        assert!((&mut waiting).now_or_never().is_none());
        assert!(small.try_raise(SMALL, SMALL, || true));
        assert!(scans[0].try_raise(1 << 41, 0, || true), "who has a turn never waits");

        scans.pop();
        assert!(!pins.charge().try_raise(1 << 40, 0, || true), "nobody jumps the queue");
        waiting.await;
        drop((small, large, scans));
        assert_eq!(*pins.charged_bytes.borrow() + pins.uncharged_bytes.into_inner(), 0);
    }

    #[test]
    fn a_crowd_that_waits_for_the_bucket_is_bounded_and_delays_no_read_from_disk() {
        let pins = Pins::new(0);
        let crowd = fill(&pins, SMALL);
        assert_eq!(crowd.len() as u64 * SMALL, 2 * MIN_LIMIT_BYTES);
        assert!(pins.charge().try_raise(SMALL, SMALL, || false));
    }
}
