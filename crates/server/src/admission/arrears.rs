//! Keeps the queries that a takeover has held from delaying those that come after them.
//!
//! Seconds' worth of a lost node's queries reach its successor at once. In their namespaces' own lines
//! they would take a turn for each such namespace, keep new queries waiting until the last was served,
//! and soon pass for an overload. They are late already. So all those of one key share a line of their
//! own, which gets one turn in each round and refuses nothing.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use freshet_host::{Instant, Share};
use parking_lot::Mutex;

/// A router holds a query for this long only while its namespace has no owner.
const HELD: Duration = Duration::from_millis(500);
/// For so long after such a query has come, others may turn out to have waited here for the same takeover.
const CATCHING_UP: Duration = Duration::from_secs(3);
/// Meanwhile, a query is late if it has waited this long before its first search.
const LATE: Duration = Duration::from_millis(100);
/// About two seconds of work. Further queries go to their own lines, which may refuse them.
const MAX_QUEUED_PER_CORE: usize = 2048;
/// In place of a namespace's hash.
const LINE: u64 = u64::MAX;

pub(super) struct Arrears {
    catching_up_until: Mutex<Instant>,
    queued: AtomicUsize,
    max_queued: usize,
}

impl Arrears {
    /// With no cores, no query counts as late.
    pub fn new(cores: usize) -> Self {
        let (catching_up_until, queued) = Default::default();
        Self { catching_up_until, queued, max_queued: cores * MAX_QUEUED_PER_CORE }
    }

    /// Notes that a router has held a query for this `time`. True if it will wait in the late line.
    pub fn note_held(&self, time: Duration, now: Instant) -> bool {
        if time > HELD {
            *self.catching_up_until.lock() = now + CATCHING_UP;
        }
        time > HELD && self.has_room()
    }

    /// The line for a search of `share`, whose query had `waited` so long for its first.
    pub fn join(&self, share: Share, waited: Duration, now: Instant) -> Option<Share> {
        let is_late = waited > LATE && now < *self.catching_up_until.lock() && self.has_room();
        is_late.then(|| {
            self.queued.fetch_add(1, Relaxed);
            Share { namespace: LINE, ..share }
        })
    }

    /// Must follow each [`Self::join`] that gave a line.
    pub fn leave(&self) {
        self.queued.fetch_sub(1, Relaxed);
    }

    pub fn queued(&self) -> usize {
        self.queued.load(Relaxed)
    }

    fn has_room(&self) -> bool {
        self.queued() < self.max_queued
    }
}

#[cfg(test)]
mod tests {
    use freshet_governor::Tenant;

    use super::*;

    #[test]
    fn late_queries_share_a_bounded_line_only_just_after_a_takeover() {
        let (arrears, second) = (Arrears::new(1), Duration::from_secs(1));
        let at = |seconds| Instant::after_boot(second * seconds);
        let join = |name, waited, now| arrears.join(Share::new(Tenant(1), name), waited, at(now));
        assert_eq!(join("a", second, 1), None);
        assert!(arrears.note_held(second, at(1)));
        assert_eq!(join("a", second, 2).unwrap(), join("b", second, 2).unwrap());
        assert_eq!([join("a", Duration::ZERO, 2), join("a", second, 4)], [None, None]);
        assert_eq!(std::iter::from_fn(|| join("a", second, 2)).count(), MAX_QUEUED_PER_CORE - 2);
        assert!(!arrears.note_held(second, at(2)));
    }
}
