//! What a head says of the copies of its namespace that are unfinished, and of the one that filled it.
//!
//! A copy is recorded in its source's head before it begins. Whoever then owns the source knows to keep a
//! [restore point](crate::head::restore_points) for it, whichever nodes have failed since.

use std::collections::BTreeSet;

use bytes::Bytes;
use freshet_format::encoding;
use freshet_model::{CopyKind, CopyRequest, Name};
use serde::{Deserialize, Serialize};

use crate::age::Age;
use crate::paths::Part;
use crate::position::Generation;

/// This bounds the size of a head. A further copy waits until one has ended.
const MAX_COPIES: usize = 1024;

/// What all the attempts at one copy have in common.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CopyId {
    /// The namespace that is to be filled.
    pub destination: Name,
    /// The destination's [`last_copy`](crate::head::Head::last_copy), or without `format-7` its generation.
    /// A finished copy raises it, so no later request can get what was kept for that.
    pub generation: Generation,
    /// A hash that stands for its idempotency key.
    pub key: Option<u128>,
    /// If it has no key, the [checksum](Self::checksum) of its request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request: Option<u32>,
}

impl CopyId {
    /// Tells apart the requests between two names. What the API key may do can change between attempts.
    pub fn checksum(request: &CopyRequest) -> u32 {
        let CopyRequest { source: _, may_drop: _, kind, shards, encryption, as_of, read_only } =
            request;
        let (is_branch, key) = (*kind == CopyKind::Branch, encryption.clone().flatten());
        let asked = (is_branch, shards, encryption.is_some(), key, as_of, read_only);
        let mut bytes = Vec::new();
        encoding::write(&asked, &[], &mut bytes);
        crc32fast::hash(&bytes)
    }
}

/// The copies that are not known to have ended.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Copies {
    running: Vec<Unfinished>,
    /// Only earlier builds write any, and they refuse a head that lacks the field.
    pub(crate) spares: Vec<Spare>,
}

/// One such copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unfinished {
    /// Which one.
    pub id: CopyId,
    /// The source's age when the copy was last known to be wanted.
    pub heard: Age,
}

/// The last state of a deleted namespace, as earlier builds kept it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Spare {
    pub copies: Vec<Unfinished>,
    pub parts: BTreeSet<Part>,
    pub description: Bytes,
}

/// A copy that ran in the background. Its client may ask about it long after its receipt has expired.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FinishedCopy {
    /// As in its [`CopyId`].
    pub key: u128,
    /// Its commit stamp.
    pub stamp: i64,
    /// How many rows it brought.
    pub rows: u64,
    /// Their size.
    pub logical_bytes: u64,
}

impl Copies {
    /// Whether no copy is recorded.
    pub fn is_empty(&self) -> bool {
        self.running.is_empty() && self.spares.is_empty()
    }

    /// Whether no further one can be.
    pub fn is_full(&self) -> bool {
        self.running.len() >= MAX_COPIES
    }

    /// Every recorded copy.
    pub fn all(&self) -> impl Iterator<Item = &Unfinished> {
        self.running.iter()
    }

    /// Whether the copy is recorded.
    pub fn is_running(&self, id: &CopyId) -> bool {
        self.running.iter().any(|copy| copy.id == *id)
    }

    /// Records a copy, if there is room.
    pub fn begin(&mut self, id: CopyId, now: Age) {
        if !self.is_running(&id) && !self.is_full() {
            self.running.push(Unfinished { id, heard: now });
        }
    }

    /// Forgets the copies that `keep` rejects.
    pub fn retain(&mut self, keep: impl FnMut(&mut Unfinished) -> bool) {
        self.running.retain_mut(keep);
    }
}
