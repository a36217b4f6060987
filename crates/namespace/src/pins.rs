//! Bounds the blocks that running queries have pinned, which the cache cannot evict.
//!
//! Most queries that miss memory pin a few dozen rows, and pass here without waiting. One that needs
//! more, such as a scan or a cold query, must have a *turn*. So must one that would hold its blocks
//! through a round trip to the bucket while many others do. Its loader refuses one that waits too long.
//!
//! A query lets go of its blocks before it waits for a turn, and once it has one it never waits
//! again, however much more it fetches. So queries cannot deadlock. What one takes far beyond its
//! turn is charged to its key by its loader.
//!
//! Turns are shared among keys. The next goes to the key that holds least, and while one key has nearly
//! all of them, one more is kept for the others.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use freshet_cache::Line;
use freshet_governor::Tenant;
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// The limit is this fraction of the memory cache, on top of it.
const CACHE_FRACTION: u64 = 8;
/// Even a tiny cache should have some cold queries in flight.
const MIN_LIMIT_BYTES: u64 = 64 << 20;
/// But the limit is at most this fraction of a node's memory for reads.
const READ_FRACTION: u64 = 3;
/// A query may pin this much without a turn.
pub(crate) const MAX_UNCHARGED_BYTES: u64 = 2 << 20;
/// About what the rows of one query come to.
const MIN_CHARGE_BYTES: u64 = 256 << 10;
/// No query is charged more than this fraction of the limit, so one long scan cannot shut out all.
const MAX_CHARGE_FRACTION: u64 = 4;

pub(crate) struct Pins {
    /// For the queries that have a turn, and as much again for those that do not.
    limit_bytes: u64,
    turns: Mutex<Turns>,
    /// The sum of the turns. It changes only under their lock.
    charged_bytes: AtomicU64,
    uncharged_bytes: AtomicU64,
    /// Those who wait for a turn.
    pub line: Line,
}

#[derive(Default)]
struct Turns {
    /// Only the keys that hold or await a turn.
    keys: BTreeMap<Tenant, KeyTurns>,
    arrivals: u64,
}

#[derive(Default)]
struct KeyTurns {
    bytes: u64,
    /// What each wants, by its arrival. Each has a caller, whose number other limits bound.
    waiting: BTreeMap<u64, (u64, oneshot::Sender<()>)>,
}

/// One query's share, returned when dropped.
pub(crate) struct Charge<'a> {
    pins: &'a Pins,
    tenant: Tenant,
    /// Zero until the query asks for its turn.
    bytes: u64,
    /// Its place in the queue, until it has learnt of its turn.
    arrival: Option<u64>,
    uncharged_bytes: u64,
}

impl Pins {
    pub fn new(cache_memory_bytes: u64, read_memory_bytes: u64) -> Self {
        Self::within(cache_memory_bytes / CACHE_FRACTION, read_memory_bytes)
    }

    pub fn within(limit_bytes: u64, read_memory_bytes: u64) -> Self {
        let limit_bytes = limit_bytes.max(MIN_LIMIT_BYTES).min(read_memory_bytes / READ_FRACTION);
        let (turns, charged_bytes, uncharged_bytes, line) = Default::default();
        Self { limit_bytes, turns, charged_bytes, uncharged_bytes, line }
    }

    /// The most that one turn counts for.
    pub fn turn_bytes(&self) -> u64 {
        self.limit_bytes / MAX_CHARGE_FRACTION
    }

    /// Whether many queries that got their turns while they needed little have since come to need much.
    pub fn is_overdrawn(&self) -> bool {
        self.charged_bytes.load(Ordering::Relaxed) > self.limit_bytes + 2 * self.turn_bytes()
    }

    /// Whether the queries of `tenant` together hold more than any one can.
    pub fn is_flooded_by(&self, tenant: Tenant) -> bool {
        self.turns.lock().keys.get(&tenant).is_some_and(|key| key.bytes > self.turn_bytes())
    }

    /// The share of a query of `tenant` that has pinned nothing yet.
    pub fn charge(&self, tenant: Tenant) -> Charge<'_> {
        Charge { pins: self, tenant, bytes: 0, arrival: None, uncharged_bytes: 0 }
    }

    fn counted(&self, pinned_bytes: u64) -> u64 {
        pinned_bytes.max(MIN_CHARGE_BYTES).min(self.turn_bytes())
    }

    /// Whether a key that holds `own_bytes` may begin another turn.
    fn has_room(&self, turns: &Turns, own_bytes: u64) -> bool {
        let bytes = self.charged_bytes.load(Ordering::Relaxed);
        let largest_bytes = || turns.keys.values().map(|key| key.bytes).max().unwrap_or(0);
        bytes < self.limit_bytes || own_bytes == 0 && bytes - largest_bytes() < self.turn_bytes()
    }

    fn replace(&self, turns: &mut Turns, tenant: Tenant, old_bytes: u64, new_bytes: u64) {
        let key = turns.keys.entry(tenant).or_default();
        key.bytes = key.bytes - old_bytes + new_bytes;
        self.charged_bytes.fetch_add(new_bytes.wrapping_sub(old_bytes), Ordering::Relaxed);
        if key.bytes == 0 && key.waiting.is_empty() {
            turns.keys.remove(&tenant);
        }
    }

    /// Gives out turns while there is room: first to the key that holds least, and then in order of asking.
    fn let_through(&self, turns: &mut Turns) {
        loop {
            let first_waiters = turns.keys.iter().filter_map(|(tenant, key)| {
                Some((key.bytes, *key.waiting.first_key_value()?.0, *tenant))
            });
            let next =
                first_waiters.min().filter(|(own_bytes, ..)| self.has_room(turns, *own_bytes));
            let Some((_, arrival, tenant)) = next else { return };
            let (bytes, sender) = turns.leave(tenant, arrival).expect("it was chosen as a waiter");
            self.replace(turns, tenant, 0, bytes);
            let _ = sender.send(());
        }
    }
}

impl Turns {
    fn leave(&mut self, tenant: Tenant, arrival: u64) -> Option<(u64, oneshot::Sender<()>)> {
        self.keys.get_mut(&tenant)?.waiting.remove(&arrival)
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
        assert!(self.arrival.is_none(), "a query that gives up waiting ends");
        let (pins, total_bytes) = (self.pins, pinned_bytes + wanted_bytes);
        if self.bytes == 0 {
            let is_crowded = pins.uncharged_bytes.load(Ordering::Relaxed) >= pins.limit_bytes;
            if total_bytes <= MAX_UNCHARGED_BYTES && !(is_crowded && needs_bucket()) {
                self.set_uncharged(pinned_bytes);
                return true;
            }
            self.set_uncharged(0);
        }
        let mut turns = pins.turns.lock();
        // This overtakes nobody, since those who wait would have been given any such room.
        let own_bytes = turns.keys.get(&self.tenant).map_or(0, |key| key.bytes);
        if self.bytes == 0 && !pins.has_room(&turns, own_bytes) {
            return false;
        }
        let old_bytes = std::mem::replace(&mut self.bytes, pins.counted(total_bytes));
        pins.replace(&mut turns, self.tenant, old_bytes, self.bytes);
        pins.let_through(&mut turns);
        true
    }

    /// Waits until a query that holds nothing may fetch `wanted_bytes`.
    pub async fn wait_for_turn(&mut self, wanted_bytes: u64) {
        let (pins, (sender, granted)) = (self.pins, oneshot::channel());
        {
            let mut turns = pins.turns.lock();
            turns.arrivals += 1;
            let arrival = turns.arrivals;
            (self.bytes, self.arrival) = (pins.counted(wanted_bytes), Some(arrival));
            turns
                .keys
                .entry(self.tenant)
                .or_default()
                .waiting
                .insert(arrival, (self.bytes, sender));
            pins.let_through(&mut turns);
        }
        granted.await.expect("a waiter is removed only by its caller, or to be given its turn");
        self.arrival = None;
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
            let mut turns = self.pins.turns.lock();
            let was_waiting = self.arrival.and_then(|it| turns.leave(self.tenant, it)).is_some();
            self.pins.replace(&mut turns, self.tenant, if was_waiting { 0 } else { self.bytes }, 0);
            self.pins.let_through(&mut turns);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const SMALL: u64 = MAX_UNCHARGED_BYTES / 2;
    const KEY: Tenant = Tenant(1);

    /// As many queries of this size as may go to the bucket at once.
    fn fill(pins: &Pins, pinned_bytes: u64) -> Vec<Charge<'_>> {
        let admit = || {
            let mut charge = pins.charge(KEY);
            charge.try_raise(pinned_bytes, 0, || true).then_some(charge)
        };
        std::iter::from_fn(admit).take(1000).collect()
    }

    #[tokio::test]
    async fn while_scans_fill_the_limit_large_queries_wait_and_small_ones_do_not() {
        let pins = Pins::new(0, u64::MAX);
        let mut scans = fill(&pins, 1 << 40);
        assert_eq!(scans.len() as u64, MAX_CHARGE_FRACTION);
        let (mut small, mut large) = (pins.charge(KEY), pins.charge(KEY));
        let mut waiting = Box::pin(large.wait_for_turn(1 << 40));
        assert!((&mut waiting).now_or_never().is_none());
        assert!(small.try_raise(SMALL, SMALL, || true));
        assert!(scans[0].try_raise(1 << 41, 0, || true), "who has a turn never waits");

        scans.pop();
        assert!(!pins.charge(KEY).try_raise(1 << 40, 0, || true), "nobody jumps the queue");
        waiting.await;
        drop((small, large, scans));
        assert_eq!(pins.charged_bytes.into_inner() + pins.uncharged_bytes.into_inner(), 0);
    }

    #[test]
    fn a_key_that_has_every_turn_and_a_long_queue_keeps_no_other_key_waiting() {
        let pins = Pins::new(0, u64::MAX);
        let mut scans = fill(&pins, 1 << 40);
        let [mut greedy, mut second, mut third] =
            [KEY, Tenant(2), Tenant(3)].map(|it| pins.charge(it));
        let mut greedy_turn = Box::pin(greedy.wait_for_turn(1 << 40));
        assert!((&mut greedy_turn).now_or_never().is_none());
        assert!(second.try_raise(1 << 40, 0, || true), "a turn is kept for it");

        let mut third_turn = Box::pin(third.wait_for_turn(1 << 40));
        assert!((&mut third_turn).now_or_never().is_none(), "but only one");
        scans.truncate(2);
        assert!(third_turn.now_or_never().is_some(), "the key that holds least is next");
        assert!(greedy_turn.now_or_never().is_none());
        drop((greedy, second, third, scans));
        assert!(pins.turns.lock().keys.is_empty() && pins.charged_bytes.into_inner() == 0);
    }

    #[test]
    fn a_crowd_that_waits_for_the_bucket_is_bounded_and_delays_no_read_from_disk() {
        let pins = Pins::new(0, u64::MAX);
        let crowd = fill(&pins, SMALL);
        assert_eq!(crowd.len() as u64 * SMALL, 2 * MIN_LIMIT_BYTES);
        assert!(pins.charge(KEY).try_raise(SMALL, SMALL, || false));
    }
}
