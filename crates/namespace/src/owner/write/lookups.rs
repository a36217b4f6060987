//! The stored rows that a write reads: for its patches, its conditions and its filters.
//!
//! The sequencer takes batches one at a time, so a wait for the bucket there holds up every write
//! behind it. Each write therefore fetches what it will read in its own task, side by side with the
//! others, and brings the blocks along. The sequencer still decides from the current state: the
//! blocks only spare it the wait. If they turn out not to be enough, it hands the write back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_format::{Block, BlockKey};
use freshet_governor::Reservation;
use freshet_host::Instant;
use freshet_model::Error;
use freshet_search::TestedRows;
use parking_lot::Mutex;

/// Look-ups take a few round trips. When this many have been unfinished for this long, they are
/// arriving faster than they are served. Fewer may just be large ones.
const LATE_AFTER: Duration = Duration::from_secs(2);
const MAX_LATE_WRITES: usize = 8;

/// What one write has fetched.
#[derive(Clone)]
pub(super) struct Fetched {
    pub blocks: Vec<(BlockKey, Block)>,
    /// Covers the blocks.
    pub memory: Arc<Reservation>,
    pub tested: Arc<Tested>,
    /// How often a partial write has had to make do with a quarter of its rows, for lack of memory.
    pub cuts: u32,
}

/// The rows that a write's filters have tested, which may be far more than it could keep.
#[derive(Default)]
pub(super) struct Tested {
    pub for_delete: Mutex<TestedRows>,
    pub for_patch: Mutex<TestedRows>,
    pub for_unpatched: Mutex<TestedRows>,
    pub for_undecidable_delete: Mutex<TestedRows>,
    pub for_undecidable_patch: Mutex<TestedRows>,
    /// These two have one for each, in order.
    pub for_guards: Mutex<Vec<TestedRows>>,
    pub for_subqueries: Mutex<Vec<TestedRows>>,
}

/// The writes to one namespace that read rows, from their arrival until they are sequenced.
#[derive(Default)]
pub(super) struct Lookups(Arc<Mutex<Arrivals>>);

/// When each arrived, by a number that ascends.
#[derive(Default)]
struct Arrivals {
    times: BTreeMap<u64, Instant>,
    next_number: u64,
}

/// One of them, until it leaves or is dropped.
pub(super) struct Place {
    arrivals: Arc<Mutex<Arrivals>>,
    number: u64,
}

impl Lookups {
    /// Refuses a newcomer at once, if it could only join a jam.
    pub fn join(&self, now: Instant) -> Result<Place, Error> {
        let mut arrivals = self.0.lock();
        if arrivals.times.values().nth(MAX_LATE_WRITES - 1).is_some_and(|it| now - *it > LATE_AFTER)
        {
            return Err(too_many_lookups());
        }
        let number = arrivals.next_number;
        arrivals.next_number += 1;
        arrivals.times.insert(number, now);
        Ok(Place { arrivals: self.0.clone(), number })
    }
}

impl Place {
    /// A write that has been sequenced waits only for its entry, which is no sign of a jam.
    pub fn leave(&self) {
        self.arrivals.lock().times.remove(&self.number);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.leave();
    }
}

pub(super) fn too_many_lookups() -> Error {
    metrics::counter!("freshet_lookup_refusals_total").increment(1);
    Error::Overloaded {
        reason: "too many patches, conditions and filters are waiting for this namespace".into(),
        retry_after: Duration::from_secs(1),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn newcomers_are_refused_only_while_many_writes_are_late() {
        let (lookups, start) = (Lookups::default(), Instant::default());
        let join = |_| lookups.join(start).unwrap();
        let mut places = Vec::from_iter((0..1000).map(join));
        let late = start + 2 * LATE_AFTER;
        assert!(matches!(lookups.join(late), Err(Error::Overloaded { .. })));
        places.truncate(MAX_LATE_WRITES - 1);
        assert!(lookups.join(late).is_ok());
    }
}
