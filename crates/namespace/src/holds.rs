//! Holds, which keep this node from deleting the objects that a copy of a namespace still reads.
//!
//! A hold runs out unless the copy renews it, so a copy that has died delays a purge only briefly.
//! Holds are kept in memory alone, since no answer depends on them: a copy that finds an object gone
//! takes a new snapshot. They belong to the node and not to a tenure, because an owner goes on
//! deleting its garbage after it has given the namespace up.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_host::Instant;
use freshet_model::Name;
use freshet_storage::paths::Part;
use parking_lot::Mutex;

/// How long a hold lasts from when it was placed or renewed.
pub const HOLD_TIME: Duration = Duration::from_secs(15);

/// When the hold on each object runs out. Those that have are dropped whenever one is added, so
/// the table is no larger than the snapshots that were being copied then.
#[derive(Default)]
pub struct Holds(Mutex<BTreeMap<Name, BTreeMap<Part, Instant>>>);

impl Holds {
    /// Holds these objects of the namespace for [`HOLD_TIME`] from `now`.
    pub fn extend(&self, name: &Name, parts: &[Part], now: Instant) {
        let mut holds = self.0.lock();
        let held = holds.entry(name.clone()).or_default();
        held.extend(parts.iter().map(|part| (*part, now + HOLD_TIME)));
        holds.retain(|_, held| {
            held.retain(|_, expiry| *expiry > now);
            !held.is_empty()
        });
    }

    /// `None` if the object may be deleted.
    pub(crate) fn expiry(&self, name: &Name, part: Part, now: Instant) -> Option<Instant> {
        self.0.lock().get(name)?.get(&part).copied().filter(|expiry| *expiry > now)
    }
}
