//! What the cache says of itself, for the status, the metrics and placement.

use serde::{Deserialize, Serialize};

use crate::plan::Heat;

/// Where a namespace's segments are, from the slowest to the fastest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// Some of the index is only in the bucket. A query may take several round trips.
    #[default]
    Cold,
    /// The index is cached and some rows are not. A query takes one round trip.
    Index,
    /// Everything is cached, and some of it only on disk.
    Disk,
    /// Everything is in memory.
    Memory,
}

impl State {
    pub(crate) const ALL: [Self; 4] = [Self::Cold, Self::Index, Self::Disk, Self::Memory];

    pub(crate) fn label(self) -> &'static str {
        match self {
            Self::Cold => "cold",
            Self::Index => "index",
            Self::Disk => "disk",
            Self::Memory => "memory",
        }
    }
}

/// What the cache holds of one namespace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Residency {
    /// Where its segments are.
    pub state: State,
    /// The size of its segments' index and code parts.
    pub index_bytes: u64,
    /// The size of their other parts: the rows, and the detail.
    pub row_bytes: u64,
    /// How much of both [belongs in memory](crate::Part::needed_in_memory).
    pub memory_demand_bytes: u64,
    /// The whole parts that are in memory.
    pub memory_bytes: u64,
    /// The parts that are on disk.
    pub disk_bytes: u64,
    /// Its recent queries, each counted for less as it ages. The cache ranks by this for each byte.
    pub heat: f64,
}

impl Residency {
    /// The size of its segments.
    pub fn bytes(&self) -> u64 {
        self.index_bytes.saturating_add(self.row_bytes)
    }

    /// Whether it counts towards the [demand](TierLoad::demand_bytes) on its node's caches.
    pub fn is_in_use(&self) -> bool {
        Heat(self.heat).pays_for(self.row_bytes)
    }
}

/// How much is asked of one tier.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct TierLoad {
    /// What it can admit in all.
    pub capacity_bytes: u64,
    /// What it holds. Idle namespaces keep it full, so this says little about room.
    pub used_bytes: u64,
    /// What the namespaces in use need there to be fast: what searches scan in memory, and all on disk.
    pub demand_bytes: u64,
}

/// How much is asked of a node's caches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Load {
    /// Of memory.
    pub memory: TierLoad,
    /// Of the disk, which has no capacity if there is none.
    pub disk: TierLoad,
}

/// The same without the namespaces that the node only follows.
#[derive(Clone, Copy, Debug, Default)]
pub struct OwnLoad {
    /// Of them all.
    pub load: Load,
    /// The size of the largest.
    pub largest_bytes: u64,
}

impl Load {
    /// Demand over capacity, in the tighter tier. Above 1, some namespaces in use are not cached.
    pub fn fullness(self) -> f64 {
        share(self.memory.demand_bytes, self.memory.capacity_bytes).max(self.row_fullness())
    }

    /// The same for whole namespaces. Above 1, some of their rows are only in the bucket.
    pub fn row_fullness(self) -> f64 {
        // Rows may as well be in memory, which is all that a node without a disk has.
        share(self.disk.demand_bytes, self.disk.capacity_bytes.max(self.memory.capacity_bytes))
    }

    /// Counts one more namespace as in use.
    pub fn add(&mut self, namespace: &Residency) {
        self.memory.demand_bytes =
            self.memory.demand_bytes.saturating_add(namespace.memory_demand_bytes);
        self.disk.demand_bytes = self.disk.demand_bytes.saturating_add(namespace.bytes());
    }

    /// The reverse.
    pub fn remove(&mut self, namespace: &Residency) {
        self.memory.demand_bytes =
            self.memory.demand_bytes.saturating_sub(namespace.memory_demand_bytes);
        self.disk.demand_bytes = self.disk.demand_bytes.saturating_sub(namespace.bytes());
    }
}

fn share(demand_bytes: u64, capacity_bytes: u64) -> f64 {
    demand_bytes as f64 / capacity_bytes.max(1) as f64
}
