//! Holds, which keep this node from deleting the segments that its queries still read.
//!
//! A query holds its segments until it ends, but the collector honours that only for a limited time.
//! Holds are kept in memory alone, since no answer depends on them: a query that finds an object gone
//! takes a new snapshot. They belong to the node and not to a tenure, because an owner goes on
//! deleting its garbage after it has given the namespace up.

use std::collections::HashMap;

use freshet_format::ObjectId;
use freshet_search::Snapshot;
use parking_lot::Mutex;

/// What this node's queries are reading.
#[derive(Default)]
pub(crate) struct Holds {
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
