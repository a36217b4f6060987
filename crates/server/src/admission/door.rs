//! Refuses queries at a node's door, when more requests come than it can even read and route.
//!
//! The lanes see only work that wants a thread. Far beyond capacity, forwarding queries and bringing their
//! refusals back takes all of a node's time, so the excess gathers among the unread requests instead, and
//! writes wait there too. A refusal at the door costs a fraction of that.
//!
//! As in a [lane](super::fifo), only a line that *stays* long or [grows steeply](super::growth) is an overload, and it is then kept short.
//! Keys that send much less than the others are let in all the same.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use foldhash::HashMap;
use freshet_governor::Tenant;
use freshet_host::Instant;
use parking_lot::Mutex;

use super::fifo::{LONG_QUEUE, OVERLOADED_AFTER};
use super::growth::Growth;

/// A burst, such as what has gathered during a stall, is read within this time.
const LONGEST_BURST: Duration = Duration::from_millis(250);
/// In an overload, queries are let in only while no more requests than this are unread.
const SHORT_QUEUE: usize = 64;
/// Beyond this, a long line would be most of the connections that a node takes.
const MAX_COUNTED_CORES: usize = 8;
/// The keys' counts are halved when they add up to this, which also bounds their number.
const COUNTED_QUERIES: usize = 4096;

pub(crate) struct Door {
    /// The lengths above are for each of so many cores.
    cores: usize,
    /// Spares the lock while the line is short.
    was_long: AtomicBool,
    crowd: Mutex<Crowd>,
}

#[derive(Default)]
struct Crowd {
    long_since: Instant,
    growth: Growth,
    overloaded_until: Instant,
    /// The recent queries that found more than a short line.
    queries: HashMap<Tenant, usize>,
    all_queries: usize,
}

impl Default for Door {
    fn default() -> Self {
        Self::new(1)
    }
}

impl Door {
    pub(crate) fn new(cores: usize) -> Self {
        let (was_long, crowd) = Default::default();
        Self { cores: cores.clamp(1, MAX_COUNTED_CORES), was_long, crowd }
    }

    /// Demand is [surging](super::surge), so a line that is not short is an overload already.
    pub(crate) fn note_surge(&self, unread: usize, now: Instant) {
        if !self.is_short(unread) {
            self.crowd.lock().overloaded_until = now + OVERLOADED_AFTER;
        }
    }

    fn is_short(&self, unread: usize) -> bool {
        unread <= SHORT_QUEUE * self.cores
    }

    /// Whether to refuse a query of `tenant`, behind which so many requests are `unread`.
    pub(crate) fn refuses(&self, tenant: Tenant, unread: usize, now: Instant) -> bool {
        let (was_long, is_long) = (self.was_long.load(Relaxed), unread > LONG_QUEUE * self.cores);
        if was_long && !is_long {
            self.was_long.store(false, Relaxed);
        }
        if self.is_short(unread) {
            return false;
        }
        let mut crowd = self.crowd.lock();
        if is_long && !self.was_long.swap(true, Relaxed) {
            crowd.long_since = now;
        }
        let is_heavy = crowd.count(tenant);
        crowd.growth.note_served();
        let is_overloaded = crowd.growth.is_steep(unread, now)
            || now < crowd.overloaded_until
            || is_long && now - crowd.long_since >= LONGEST_BURST;
        if is_overloaded {
            crowd.overloaded_until = now + OVERLOADED_AFTER;
        }
        is_overloaded && is_heavy
    }

    /// Counts a request that is never refused here, so that a flood of those is not blamed on another key's queries.
    pub(crate) fn note_other(&self, tenant: Tenant, unread: usize) {
        if !self.is_short(unread) {
            self.crowd.lock().count(tenant);
        }
    }
}

impl Crowd {
    /// Counts a query. Returns whether its key has sent at least half as many as the average one.
    fn count(&mut self, tenant: Tenant) -> bool {
        if self.all_queries >= COUNTED_QUERIES {
            self.queries.values_mut().for_each(|count| *count /= 2);
            self.queries.retain(|_, count| *count > 0);
            self.all_queries = self.queries.values().sum();
        }
        self.all_queries += 1;
        let count = *self.queries.entry(tenant).and_modify(|count| *count += 1).or_insert(1);
        2 * count * self.queries.len() >= self.all_queries
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millisecond: u64) -> Instant {
        Instant::after_boot(Duration::from_millis(millisecond))
    }

    #[test]
    fn bursts_are_let_in_and_a_line_that_stays_long_is_kept_short_until_the_overload_ends() {
        let door = Door::default();
        let refuses = |unread, millisecond| door.refuses(Tenant(1), unread, at(millisecond));
        assert!(!refuses(5_000, 1_000) && !refuses(1_000, 1_200) && !refuses(0, 1_240));
        assert!(!refuses(LONG_QUEUE, 2_000) && !refuses(LONG_QUEUE, 3_000));
        assert!(!refuses(1_000, 4_000) && refuses(1_000, 4_300));
        assert!(refuses(100, 4_400) && !refuses(10, 4_500) && refuses(100, 4_600));
        assert!(!refuses(100, 6_000));
    }

    #[test]
    fn a_line_that_grows_steeply_is_an_overload_before_it_has_stayed_long() {
        let door = Door::default();
        let refuses = |millisecond: &u64| {
            door.refuses(Tenant(1), 2 * *millisecond as usize, at(1_000 + millisecond))
        };
        assert_eq!((0..1_000).find(refuses), Some(333));
    }

    #[test]
    fn a_flood_of_other_requests_gets_no_query_of_another_key_refused() {
        let door = Door::default();
        for millisecond in 0..2_000 {
            (0..9).for_each(|_| door.note_other(Tenant(1), 1_000));
            assert!(!door.refuses(Tenant(2), 1_000, at(millisecond)));
        }
    }

    #[test]
    fn a_key_that_sends_little_is_let_in_beside_a_flood() {
        let door = Door::default();
        door.refuses(Tenant(1), 1_000, at(0));
        for millisecond in 300..20_000 {
            let is_flooder = millisecond % 20 != 19;
            let tenant = Tenant(is_flooder.into());
            assert_eq!(door.refuses(tenant, 1_000, at(millisecond)), is_flooder);
        }
    }
}
