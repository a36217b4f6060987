//! Bounds the blocks that running queries have pinned, which the cache cannot evict.
//!
//! A query that misses memory waits its turn here before its first fetch. Once in, it never waits
//! again, however much more it fetches: so queries cannot deadlock, and what one takes beyond the
//! limit only keeps others out for longer. Warm queries never come here.

use std::time::Duration;

use freshet_host::Host;
use freshet_model::Error;
use tokio::sync::{Mutex, watch};

/// The limit is this fraction of the memory cache, on top of it.
const CACHE_FRACTION: u64 = 8;
/// Even a tiny cache should have some dozens of cold queries in flight.
const MIN_LIMIT_BYTES: u64 = 64 << 20;
/// A query's first fetch is often its smallest, and must not make it look harmless.
const MIN_CHARGE_BYTES: u64 = 2 << 20;
/// No query is charged more than this fraction of the limit, so one long scan cannot shut out all.
const MAX_CHARGE_FRACTION: u64 = 4;
/// Half of a query's time. Let in any later, it would likely time out with its reads paid for.
const MAX_WAIT: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_secs(1);

pub(crate) struct Pins {
    limit_bytes: u64,
    charged_bytes: watch::Sender<u64>,
    /// Held by the query at the front of the queue.
    front: Mutex<()>,
}

/// One query's share, returned when dropped.
pub(crate) struct Charge<'a> {
    pins: &'a Pins,
    bytes: u64,
}

impl Pins {
    pub fn new(cache_memory_bytes: u64) -> Self {
        let limit_bytes = (cache_memory_bytes / CACHE_FRACTION).max(MIN_LIMIT_BYTES);
        Self { limit_bytes, charged_bytes: watch::Sender::new(0), front: Mutex::new(()) }
    }

    /// Waits, in order of asking, until there is room for one more query.
    pub async fn admit(&self, host: &Host) -> Result<Charge<'_>, Error> {
        let turn = async {
            let _front = self.front.lock().await;
            let mut charged = self.charged_bytes.subscribe();
            drop(charged.wait_for(|&bytes| bytes < self.limit_bytes).await);
            let mut charge = Charge { pins: self, bytes: 0 };
            charge.set(0);
            charge
        };
        host.timeout(MAX_WAIT, turn).await.map_err(|_| {
            metrics::counter!("freshet_query_memory_refusals_total").increment(1);
            let reason = "too many queries are waiting for data that is not in memory".into();
            Error::Overloaded { reason, retry_after: RETRY_AFTER }
        })
    }
}

impl Charge<'_> {
    /// Notes that the query holds, or is about to hold, this much.
    pub fn set(&mut self, pinned_bytes: u64) {
        let most = self.pins.limit_bytes / MAX_CHARGE_FRACTION;
        let bytes = pinned_bytes.clamp(MIN_CHARGE_BYTES, most);
        self.pins.charged_bytes.send_modify(|total| *total = *total - self.bytes + bytes);
        self.bytes = bytes;
    }
}

impl Drop for Charge<'_> {
    fn drop(&mut self) {
        self.pins.charged_bytes.send_modify(|total| *total -= self.bytes);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn newcomers_wait_while_earlier_queries_fill_the_limit() {
        let (host, pins) = (Host::virtual_time(0), Pins::new(0));
        let mut scans = Vec::new();
        for _ in 0..MAX_CHARGE_FRACTION {
            scans.push_mut(pins.admit(&host).await.unwrap()).set(u64::MAX);
        }
        assert!(matches!(pins.admit(&host).await, Err(Error::Overloaded { .. })));

        let mut waiting = Box::pin(pins.admit(&host));
        assert!((&mut waiting).now_or_never().is_none());
        scans.pop();
        drop((waiting.await.unwrap(), scans));
        assert_eq!(*pins.charged_bytes.borrow(), 0);
    }
}
