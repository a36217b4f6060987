//! Holds, which keep this node from deleting the objects that a copy or a query still reads.
//!
//! A copy's hold runs out unless it is renewed, so a copy that has died delays a purge only briefly.
//! A query holds its segments until it ends, but the collector honours that only for a limited time.
//! Holds are kept in memory alone, since no answer depends on them: a reader that finds an object gone
//! takes a new snapshot. They belong to the node and not to a tenure, because an owner goes on
//! deleting its garbage after it has given the namespace up.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use freshet_format::ObjectId;
use freshet_host::Instant;
use freshet_model::Name;
use freshet_search::Snapshot;
use freshet_storage::paths::Part;
use parking_lot::Mutex;

/// How long a hold lasts from when it was placed or renewed.
pub const HOLD_TIME: Duration = Duration::from_secs(15);

/// What copies and this node's queries are reading.
#[derive(Default)]
pub struct Holds {
    /// When the hold on each object runs out. Those that have are dropped whenever one is added, so
    /// the table is no larger than the snapshots that were being copied then.
    copies: Mutex<BTreeMap<Name, BTreeMap<Part, Instant>>>,
    queries: Mutex<Queries>,
}

/// The snapshot of each running query.
#[derive(Default)]
struct Queries {
    snapshots: HashMap<u64, Snapshot>,
    last_number: u64,
}

/// One query's hold, which lasts until this is dropped.
pub(crate) struct QueryHold<'a> {
    holds: &'a Holds,
    number: u64,
}

impl Holds {
    /// Holds these objects of the namespace for [`HOLD_TIME`] from `now`.
    pub fn extend(&self, name: &Name, parts: &[Part], now: Instant) {
        let mut holds = self.copies.lock();
        let held = holds.entry(name.clone()).or_default();
        held.extend(parts.iter().map(|part| (*part, now + HOLD_TIME)));
        holds.retain(|_, held| {
            held.retain(|_, expiry| *expiry > now);
            !held.is_empty()
        });
    }

    /// `None` if no copy needs the object.
    pub(crate) fn expiry(&self, name: &Name, part: Part, now: Instant) -> Option<Instant> {
        self.copies.lock().get(name)?.get(&part).copied().filter(|expiry| *expiry > now)
    }

    /// Holds the segments of `snapshot` for a query.
    pub(crate) fn for_query(&self, snapshot: &Snapshot) -> QueryHold<'_> {
        let mut queries = self.queries.lock();
        queries.last_number += 1;
        let number = queries.last_number;
        queries.snapshots.insert(number, snapshot.clone());
        QueryHold { holds: self, number }
    }

    /// Whether a query that is running on this node has the `segment` in its snapshot.
    pub(crate) fn is_queried(&self, segment: ObjectId) -> bool {
        let has_it = |it: &Snapshot| it.segments().any(|(it, _)| it.info().object == segment);
        self.queries.lock().snapshots.values().any(has_it)
    }
}

impl Drop for QueryHold<'_> {
    fn drop(&mut self) {
        // It may be the last reference, and is freed only after the lock.
        let _snapshot = self.holds.queries.lock().snapshots.remove(&self.number);
    }
}
