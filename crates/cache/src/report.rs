//! What the cache says of itself, for the status, the metrics and placement.

use serde::{Deserialize, Serialize};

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
    /// The size of its segments' index parts.
    pub index_bytes: u64,
    /// The size of their row parts.
    pub row_bytes: u64,
    /// The whole parts that are in memory.
    pub memory_bytes: u64,
    /// The parts that are on disk.
    pub disk_bytes: u64,
    /// Its recent queries, each counted for less as it ages. The cache ranks by this for each byte.
    pub heat: f64,
}

/// How much is asked of one tier.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct TierLoad {
    /// What it can admit in all.
    pub capacity_bytes: u64,
    /// What it holds. Idle namespaces keep it full, so this says little about room.
    pub used_bytes: u64,
    /// What the namespaces in use need there to be fast: their indexes in memory, and all on disk.
    pub demand_bytes: u64,
}

impl TierLoad {
    /// What more it could take without evicting a namespace that is in use.
    pub fn room_bytes(self) -> u64 {
        self.capacity_bytes.saturating_sub(self.demand_bytes)
    }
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
