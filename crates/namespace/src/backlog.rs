//! Backpressure: the unindexed log of a namespace, and of a node, stays within its limits.
//!
//! Room is reserved before a batch is sequenced and returned when its entry is indexed, so writes
//! in flight count. A new owner starts from the tail that it replayed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use freshet_host::Instant;
use freshet_model::Error;

use crate::settings::Settings;
use crate::state::TailEntry;

/// Each entry costs a takeover one read and each query a little time, however small it is.
const MAX_ENTRIES: usize = 4096;

/// Every query filters every row of the tail, however short, so rows are bounded as well as bytes:
/// one for each of so many bytes of the limit, but never fewer than queries can scan with ease.
const LIMIT_BYTES_PER_ROW: u64 = 1280;
const MIN_ROW_LIMIT: u64 = 200_000;

/// About one publish, and about as long as clients are willing to wait.
const MIN_RETRY_AFTER: Duration = Duration::from_millis(500);
const MAX_RETRY_AFTER: Duration = Duration::from_secs(5);

/// The room that one namespace has taken, of its own and of the node's.
pub(crate) struct Backlog {
    limit_bytes: u64,
    node_limit_bytes: u64,
    node_bytes: Arc<AtomicU64>,
    bytes: u64,
    entries: usize,
    upserts: usize,
    /// When the backlog last shrank or began, and how fast it was then draining.
    drained_at: Instant,
    drain_bytes_per_second: f64,
}

impl Backlog {
    /// `node_bytes` is the sum over all the node's namespaces.
    pub fn new(
        settings: &Settings,
        node_bytes: Arc<AtomicU64>,
        tail: &VecDeque<TailEntry>,
        now: Instant,
    ) -> Self {
        let bytes = tail.iter().map(|entry| entry.backlog_bytes).sum();
        node_bytes.fetch_add(bytes, Ordering::Relaxed);
        Self {
            limit_bytes: settings.backlog_limit_bytes.min(settings.node_backlog_limit_bytes),
            node_limit_bytes: settings.node_backlog_limit_bytes,
            node_bytes,
            bytes,
            entries: tail.len(),
            upserts: tail.iter().map(|entry| entry.upserts).sum(),
            drained_at: now,
            drain_bytes_per_second: 0.0,
        }
    }

    pub fn limit_bytes(&self) -> u64 {
        self.limit_bytes
    }

    /// Whether nothing is unindexed or in flight.
    pub fn is_empty(&self) -> bool {
        self.entries == 0
    }

    /// Whether `bytes` more would fit now.
    pub fn check(&self, bytes: u64, now: Instant) -> Result<(), Error> {
        if bytes > self.limit_bytes {
            return Err(Error::TooLarge(format!(
                "the batch writes {bytes} bytes, more than the backlog limit of {}: split it",
                self.limit_bytes
            )));
        }
        let row_limit = (self.limit_bytes / LIMIT_BYTES_PER_ROW).max(MIN_ROW_LIMIT);
        let is_crowded = self.entries >= MAX_ENTRIES || self.upserts as u64 >= row_limit;
        if is_crowded || self.bytes + bytes > self.limit_bytes {
            return Err(self.refusal("namespace", bytes, now));
        }
        if self.node_bytes.load(Ordering::Relaxed) + bytes > self.node_limit_bytes {
            return Err(self.refusal("node", bytes, now));
        }
        Ok(())
    }

    /// Takes room for a batch.
    pub fn reserve(&mut self, bytes: u64, now: Instant) -> Result<(), Error> {
        self.check(bytes, now)?;
        // Another namespace may have taken the node's room since the check.
        let fit = |used: u64| (used + bytes <= self.node_limit_bytes).then_some(used + bytes);
        let reserved = self.node_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, fit);
        reserved.map_err(|_| self.refusal("node", bytes, now))?;
        self.bytes += bytes;
        Ok(())
    }

    /// Returns room that no entry came to use.
    pub fn unreserve(&mut self, bytes: u64) {
        let bytes = bytes.min(self.bytes);
        self.bytes -= bytes;
        self.node_bytes.fetch_sub(bytes, Ordering::Relaxed);
    }

    pub fn add_entry(&mut self, upserts: usize, now: Instant) {
        if self.entries == 0 {
            self.drained_at = now;
        }
        self.entries += 1;
        self.upserts += upserts;
    }

    /// Returns the room of entries that have left the tail.
    pub fn drain(&mut self, entries: &[TailEntry], now: Instant) {
        let bytes = entries.iter().map(|entry| entry.backlog_bytes).sum();
        self.unreserve(bytes);
        self.entries -= entries.len().min(self.entries);
        self.upserts -= self.upserts.min(entries.iter().map(|entry| entry.upserts).sum());
        let elapsed = (now - self.drained_at).max(MIN_RETRY_AFTER);
        self.drain_bytes_per_second = bytes as f64 / elapsed.as_secs_f64();
        self.drained_at = now;
    }

    /// Returns everything to the node, and takes no more from it.
    pub fn close(&mut self) {
        self.unreserve(self.bytes);
        self.node_limit_bytes = 0;
    }

    fn refusal(&self, full: &'static str, bytes: u64, now: Instant) -> Error {
        metrics::counter!("freshet_backlog_refusals_total", "limit" => full).increment(1);
        let to_drain = Duration::try_from_secs_f64(bytes as f64 / self.drain_bytes_per_second);
        // The longer nothing has drained, the longer it is likely to go on.
        let stalled = (now - self.drained_at) / 2;
        let wait = to_drain.unwrap_or(MIN_RETRY_AFTER).max(stalled);
        Error::Overloaded {
            reason: format!("the {full}'s unindexed backlog is full"),
            retry_after: wait.clamp(MIN_RETRY_AFTER, MAX_RETRY_AFTER),
        }
    }
}
