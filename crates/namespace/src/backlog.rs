//! Backpressure: the unindexed log of a namespace, and of a node, stays within its limits.
//!
//! Room is reserved before a batch is sequenced and returned when its entry is indexed, so writes
//! in flight count. A new owner starts from the tail that it replayed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use freshet_host::Instant;
use freshet_model::{Document, Error, Id};

use crate::context::Context;
use crate::state::TailEntry;

/// Each entry costs a takeover one read and each query a little time, however small it is.
const MAX_ENTRIES: usize = 4096;

/// Every query filters every row of the tail, however short, so rows are bounded as well as bytes:
/// one for each of so many bytes of the limit, but never fewer than queries can scan with ease.
const LIMIT_BYTES_PER_ROW: u64 = 1280;
const LEAST_ROW_LIMIT: u64 = 200_000;

/// Tiny rows still cost time and memory. Counting each as at least this bounds their number.
const LEAST_UPSERT_BYTES: u64 = 128;
const LEAST_DELETE_BYTES: u64 = 32;

/// About one publish, and about as long as clients are willing to wait.
const SHORTEST_RETRY: Duration = Duration::from_millis(500);
const LONGEST_RETRY: Duration = Duration::from_secs(5);

/// What an upsert of `document`, or with `None` a delete, adds to the backlog.
pub fn backlog_bytes(id: &Id, document: Option<&Document>) -> u64 {
    match document {
        Some(document) => document.logical_bytes().max(LEAST_UPSERT_BYTES),
        None => id.0.logical_bytes().max(LEAST_DELETE_BYTES),
    }
}

pub struct Backlog {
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
    pub fn new(context: &Context, tail: &VecDeque<TailEntry>) -> Self {
        let settings = &context.settings;
        let bytes = tail.iter().map(|entry| entry.backlog_bytes).sum();
        context.backlog_bytes.fetch_add(bytes, Ordering::Relaxed);
        Self {
            limit_bytes: settings.backlog_limit_bytes.min(settings.node_backlog_limit_bytes),
            node_limit_bytes: settings.node_backlog_limit_bytes,
            node_bytes: context.backlog_bytes.clone(),
            bytes,
            entries: tail.len(),
            upserts: tail.iter().map(|entry| entry.upserts).sum(),
            drained_at: context.host.now(),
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
        let row_limit = (self.limit_bytes / LIMIT_BYTES_PER_ROW).max(LEAST_ROW_LIMIT);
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
        let elapsed = (now - self.drained_at).max(SHORTEST_RETRY);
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
        let wait = to_drain.unwrap_or(SHORTEST_RETRY).max(stalled);
        Error::Overloaded {
            reason: format!("the {full}'s unindexed backlog is full"),
            retry_after: wait.clamp(SHORTEST_RETRY, LONGEST_RETRY),
        }
    }
}
