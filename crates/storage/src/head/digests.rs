//! What a head says of its [digests](crate::receipts::digest).

use freshet_format::ObjectId;
use serde::{Deserialize, Serialize};

/// A namespace's digests.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Digests {
    /// Oldest first. Those that have ended may be gone.
    pub objects: Vec<DigestInfo>,
    /// They stand for this object of receipts, and for all that came before it.
    pub through: Option<ObjectId>,
    /// Until this time of day they lack some changes, whose receipts were lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gap_until: Option<i64>,
}

impl Digests {
    /// Whether no receipts were ever digested.
    pub fn is_empty(&self) -> bool {
        self.through.is_none()
    }

    /// Those that have not ended by `now`.
    pub fn current(&self, now: i64) -> Vec<DigestInfo> {
        self.objects.iter().filter(|info| now < info.until).copied().collect()
    }
}

/// One digest.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DigestInfo {
    pub(crate) id: ObjectId,
    /// When its last trace ends, in milliseconds since 1970.
    pub(crate) until: i64,
    /// How many it has.
    pub traces: u32,
    /// For how many each block has room.
    pub(crate) block_traces: u32,
    /// `None` if it is an object of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) bundle: Option<PlaceInBundle>,
}

/// Where a digest is in a [bundle](crate::receipts::bundles).
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct PlaceInBundle {
    pub id: ObjectId,
    pub until: i64,
    pub offset: u64,
}
