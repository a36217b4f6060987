//! The replica sets that this router has heard of. A namespace without followers has no entry.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use foldhash::HashMap;
use freshet_model::Name;
use freshet_ownership::ReplicaSet;
use parking_lot::RwLock;

/// Beyond this many all are forgotten. Those in use come back with their next reply.
const MAX_SETS: usize = 32_768;
/// A query is hedged once it has taken this many times the usual, and never sooner than the least.
const HEDGE_AFTER_USUAL_TIMES: u32 = 4;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(15);
/// The usual time is a moving average over about this many queries.
const AVERAGED_QUERIES: u64 = 32;

#[derive(Default)]
pub(super) struct KnownSets(RwLock<HashMap<Name, Arc<Known>>>);

pub(super) struct Known {
    pub set: ReplicaSet,
    usual_micros: AtomicU64,
}

impl KnownSets {
    pub fn get(&self, name: &Name) -> Option<Arc<Known>> {
        self.0.read().get(name).cloned()
    }

    pub fn learn(&self, name: &Name, set: ReplicaSet) {
        let mut sets = self.0.write();
        let usual_micros = sets.remove(name).map_or(0, |old| old.usual_micros.load(Relaxed));
        if sets.len() >= MAX_SETS {
            sets.clear();
        }
        if !set.followers.is_empty() {
            sets.insert(name.clone(), Arc::new(Known { set, usual_micros: usual_micros.into() }));
        }
    }

    pub fn forget(&self, name: &Name) {
        self.0.write().remove(name);
    }
}

impl Known {
    pub fn hedge_delay(&self) -> Duration {
        let usual = Duration::from_micros(self.usual_micros.load(Relaxed));
        (usual * HEDGE_AFTER_USUAL_TIMES).max(MIN_HEDGE_DELAY)
    }

    /// Concurrent calls may lose a sample, which an average can afford.
    pub fn note_latency(&self, latency: Duration) {
        let sample = latency.min(self.hedge_delay()).as_micros() as u64;
        let usual = self.usual_micros.load(Relaxed);
        let sum = usual * (AVERAGED_QUERIES - 1) + sample;
        self.usual_micros.store(sum / AVERAGED_QUERIES, Relaxed);
    }
}
