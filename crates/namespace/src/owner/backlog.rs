//! Backpressure: the unindexed log of a namespace, and of a node, stays within its limits.
//!
//! Room is reserved before a batch is sequenced and returned when its entry is indexed, so writes
//! in flight count. A new owner starts from the tail that it replayed. In the node's memory, a backlog
//! counts against the key that wrote to it last.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_governor::{Governor, Pool, Reservation, Tenant};
use freshet_host::Instant;
use freshet_model::Error;

use crate::context::Context;
use crate::failure::no_longer_owner;
use crate::settings::{RESIDENT_PER_BACKLOG_BYTE, Settings};
use crate::state::TailEntry;

/// Each entry costs a takeover one read and each query a little time, however small it is.
const MAX_ENTRIES: usize = 4096;

/// An entry's rows are stored as one string of bytes, whose length has 32 bits. Stored, a row takes
/// less than twice what it counts for here.
const MAX_BATCH_BYTES: u64 = 1 << 30;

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
    memory: Reservation,
    /// For what the tail has turned out to take beyond that. It counts only against the node's limit.
    excess: Reservation,
    is_closed: bool,
    entries: usize,
    upserts: usize,
    /// When the backlog last shrank or began, and how fast it was then draining.
    drained_at: Instant,
    drain_bytes_per_second: f64,
}

impl Backlog {
    pub fn new(
        settings: &Settings,
        governor: &Governor,
        tail: &VecDeque<TailEntry>,
        now: Instant,
    ) -> Self {
        let bytes: u64 = tail.iter().map(|entry| entry.backlog_bytes).sum();
        let memory = governor.reserve(Pool::Backlogs, Tenant::NOBODY);
        memory.force(bytes * RESIDENT_PER_BACKLOG_BYTE);
        let largest_bytes = governor.largest_bytes(Pool::Backlogs) / RESIDENT_PER_BACKLOG_BYTE;
        Self {
            limit_bytes: settings.backlog_limit_bytes.min(largest_bytes),
            memory,
            excess: governor.reserve(Pool::Backlogs, Tenant::NOBODY),
            is_closed: false,
            entries: tail.len(),
            upserts: tail.iter().map(|entry| entry.upserts).sum(),
            drained_at: now,
            drain_bytes_per_second: 0.0,
        }
    }

    pub fn limit_bytes(&self) -> u64 {
        self.limit_bytes
    }

    /// The most that one batch may add.
    pub fn batch_limit_bytes(&self) -> u64 {
        self.limit_bytes.min(MAX_BATCH_BYTES)
    }

    /// Whether nothing is unindexed or in flight.
    pub fn is_empty(&self) -> bool {
        self.entries == 0
    }

    /// The key that it counts against.
    pub fn tenant(&self) -> Tenant {
        self.memory.tenant()
    }

    pub fn set_tenant(&mut self, tenant: Tenant) {
        self.memory.transfer(tenant);
        self.excess.transfer(tenant);
    }

    /// Charges for the [excess](crate::State::excess_tail_bytes) of the tail, in place of any earlier one.
    pub fn set_excess(&mut self, bytes: u64) {
        match bytes.checked_sub(self.excess.bytes()) {
            Some(_) if self.is_closed => {}
            Some(more) => self.excess.force(more),
            None => self.excess.shrink(self.excess.bytes() - bytes),
        }
    }

    /// Whether `bytes` more would fit now.
    pub fn check(&self, bytes: u64, now: Instant) -> Result<(), Error> {
        self.check_namespace(bytes, now)?;
        let fits = self.memory.check(bytes * RESIDENT_PER_BACKLOG_BYTE);
        fits.map_err(|_| self.refusal("node", bytes, now))
    }

    /// Takes room for a batch.
    pub fn reserve(&mut self, bytes: u64, now: Instant) -> Result<(), Error> {
        self.check_namespace(bytes, now)?;
        let reserved = self.memory.grow(bytes * RESIDENT_PER_BACKLOG_BYTE);
        reserved.map_err(|_| self.refusal("node", bytes, now))
    }

    fn check_namespace(&self, bytes: u64, now: Instant) -> Result<(), Error> {
        if bytes > self.batch_limit_bytes() {
            return Err(too_large(bytes, self.batch_limit_bytes()));
        }
        let row_limit = (self.limit_bytes / LIMIT_BYTES_PER_ROW).max(MIN_ROW_LIMIT);
        let is_crowded = self.entries >= MAX_ENTRIES || self.upserts as u64 >= row_limit;
        let held_bytes = self.memory.bytes() / RESIDENT_PER_BACKLOG_BYTE;
        if is_crowded || held_bytes + bytes > self.limit_bytes {
            return Err(self.refusal("namespace", bytes, now));
        }
        if self.is_closed { Err(no_longer_owner()) } else { Ok(()) }
    }

    /// Returns room that no entry came to use.
    pub fn unreserve(&mut self, bytes: u64) {
        self.memory.shrink(bytes * RESIDENT_PER_BACKLOG_BYTE);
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
        self.memory.shrink(u64::MAX);
        self.excess.shrink(u64::MAX);
        self.is_closed = true;
    }

    fn refusal(&self, full: &'static str, bytes: u64, now: Instant) -> Error {
        metrics::counter!("freshet_backlog_refusals_total", "limit" => full).increment(1);
        let to_drain = Duration::try_from_secs_f64(bytes as f64 / self.drain_bytes_per_second);
        // The longer nothing has drained, the longer it is likely to go on.
        let stalled = (now - self.drained_at) / 2;
        let wait = to_drain.unwrap_or(MIN_RETRY_AFTER).max(stalled);
        let whose = if full == "node" { "this key's share of " } else { "" };
        Error::Overloaded {
            reason: format!("{whose}the {full}'s unindexed backlog is full"),
            retry_after: wait.clamp(MIN_RETRY_AFTER, MAX_RETRY_AFTER),
        }
    }
}

/// Refuses a batch of so many `bytes`, which is in its backlog already, unless the store has room for its entry's two
/// copies and its segment. The node's other backlogs may be yet to be stored twice too.
pub(crate) fn check_drive(context: &Context, bytes: u64) -> Result<(), Error> {
    let backlog_bytes = context.memory.held_bytes(Pool::Backlogs) / RESIDENT_PER_BACKLOG_BYTE;
    context.bucket.check_room(2 * backlog_bytes + bytes)
}

pub(crate) fn too_large(bytes: u64, limit_bytes: u64) -> Error {
    let limit = if limit_bytes == MAX_BATCH_BYTES { "one write's" } else { "the backlog" };
    Error::TooLarge(format!(
        "the batch writes at least {bytes} bytes, more than {limit} limit of {limit_bytes}: split it"
    ))
}

pub(crate) fn too_large_to_fold(bytes: u64, limit_bytes: u64) -> Error {
    Error::TooLarge(format!(
        "the batch writes at least {bytes} bytes, more than the {limit_bytes} that the smallest indexer's \
         --memory can index at once: split it"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_backlog_limit_lets_a_batch_outgrow_a_log_entry() {
        let settings = Settings { backlog_limit_bytes: 64 << 30, ..Settings::default() };
        let (governor, now) = (Governor::new(0, 1 << 40), Instant::default());
        let mut backlog = Backlog::new(&settings, &governor, &VecDeque::new(), now);
        assert!(matches!(backlog.reserve(4 << 30, now), Err(Error::TooLarge(_))));
        (0..8).for_each(|_| backlog.reserve(1 << 30, now).unwrap());
    }

    #[test]
    fn a_backlog_takes_4096_entries_however_small_they_are() {
        let (governor, now) = (Governor::new(0, 1 << 40), Instant::default());
        let mut backlog = Backlog::new(&Settings::default(), &governor, &VecDeque::new(), now);
        for _ in 0..4096 {
            backlog.reserve(1, now).unwrap();
            backlog.add_entry(0, now);
        }
        assert!(matches!(backlog.reserve(1, now), Err(Error::Overloaded { .. })));
    }
}
