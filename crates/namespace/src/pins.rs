//! Bounds the blocks that running queries have pinned, which the cache cannot evict.
//!
//! Most queries that miss memory pin a few dozen rows, and pass here without waiting. One that needs
//! more, such as a scan or a cold query, waits its turn, and is never refused. Once in, it never
//! waits again, however much more it fetches: so queries cannot deadlock, and what one takes beyond
//! the limit only keeps other large ones out for longer.

use tokio::sync::{Mutex, watch};

/// The limit is this fraction of the memory cache, on top of it.
const CACHE_FRACTION: u64 = 8;
/// Even a tiny cache should have some cold queries in flight.
const MIN_LIMIT_BYTES: u64 = 64 << 20;
/// A query may pin this much without a turn. The bound on requests in flight bounds the sum.
const MAX_UNCHARGED_BYTES: u64 = 2 << 20;
/// No query is charged more than this fraction of the limit, so one long scan cannot shut out all.
const MAX_CHARGE_FRACTION: u64 = 4;

pub(crate) struct Pins {
    limit_bytes: u64,
    charged_bytes: watch::Sender<u64>,
    /// Held by the query at the front of the queue.
    front: Mutex<()>,
}

/// One query's share, returned when dropped.
pub(crate) struct Charge<'a> {
    pins: &'a Pins,
    /// Zero until the query has had its turn.
    bytes: u64,
}

impl Pins {
    pub fn new(cache_memory_bytes: u64) -> Self {
        let limit_bytes = (cache_memory_bytes / CACHE_FRACTION).max(MIN_LIMIT_BYTES);
        Self { limit_bytes, charged_bytes: watch::Sender::new(0), front: Mutex::new(()) }
    }

    /// The share of a query that has pinned nothing yet.
    pub fn charge(&self) -> Charge<'_> {
        Charge { pins: self, bytes: 0 }
    }
}

impl Charge<'_> {
    /// Waits, in order of asking, until the query may hold this much.
    pub async fn raise_to(&mut self, pinned_bytes: u64) {
        if self.bytes > 0 {
            self.set(pinned_bytes);
        } else if pinned_bytes > MAX_UNCHARGED_BYTES {
            let pins = self.pins;
            let _front = pins.front.lock().await;
            let mut charged = pins.charged_bytes.subscribe();
            drop(charged.wait_for(|&bytes| bytes < pins.limit_bytes).await);
            self.set(pinned_bytes);
        }
    }

    fn set(&mut self, pinned_bytes: u64) {
        let max_bytes = self.pins.limit_bytes / MAX_CHARGE_FRACTION;
        let bytes = pinned_bytes.clamp(MAX_UNCHARGED_BYTES, max_bytes);
        self.pins.charged_bytes.send_modify(|total| *total = *total - self.bytes + bytes);
        self.bytes = bytes;
    }
}

impl Drop for Charge<'_> {
    fn drop(&mut self) {
        if self.bytes > 0 {
            self.pins.charged_bytes.send_modify(|total| *total -= self.bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn while_scans_fill_the_limit_large_queries_wait_and_small_ones_do_not() {
        let pins = Pins::new(0);
        let mut scans = Vec::new();
        for _ in 0..MAX_CHARGE_FRACTION {
            scans.push_mut(pins.charge()).raise_to(u64::MAX).await;
        }
        let (mut small, mut large) = (pins.charge(), pins.charge());
        let mut waiting = Box::pin(large.raise_to(MAX_UNCHARGED_BYTES + 1));
        assert!((&mut waiting).now_or_never().is_none());
        assert!(small.raise_to(MAX_UNCHARGED_BYTES).now_or_never().is_some());
        assert!(scans[0].raise_to(u64::MAX).now_or_never().is_some(), "who is in never waits");

        scans.pop();
        waiting.await;
        drop((small, large, scans));
        assert_eq!(*pins.charged_bytes.borrow(), 0);
    }
}
