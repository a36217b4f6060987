//! What a head says of the unfinished copies of its namespace, so that none is lost with its source.
//!
//! A copy is recorded in its source's head before it begins. If the source is deleted meanwhile, the
//! same swap keeps its last state as a *spare*: the head goes on needing those objects, and a resend of
//! the copy can be finished from them, whichever nodes have failed since. No query can see a spare.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use freshet_format::DecodeError;
use freshet_format::envelope::{self, Stored};
use freshet_model::{Name, Schema};
use freshet_search::SegmentInfo;
use serde::{Deserialize, Serialize};

use crate::age::Age;
use crate::paths::Part;
use crate::position::Generation;

/// These bound the size of a head. At either limit a further copy waits until one has ended.
const MAX_COPIES: usize = 1024;
const MAX_SPARES: usize = 8;

/// What all the attempts at one copy have in common.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CopyId {
    /// The namespace that is to be filled.
    pub destination: Name,
    /// The destination's. A finished copy raises it, so no later request can get that copy's spare.
    pub generation: Generation,
    /// A hash that stands for its idempotency key.
    pub key: Option<u128>,
}

/// The copies that are not known to have ended.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Copies {
    /// Those of the namespace as it is.
    running: Vec<Unfinished>,
    /// Oldest first.
    spares: Vec<Spare>,
}

/// One such copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unfinished {
    /// Which one.
    pub id: CopyId,
    /// The source's age when the copy was last known to be wanted.
    pub heard: Age,
}

/// The last state of a deleted namespace.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Spare {
    copies: Vec<Unfinished>,
    parts: BTreeSet<Part>,
    /// How to copy those parts.
    description: Bytes,
}

/// What this crate reads of a spare's description.
#[derive(Serialize, Deserialize)]
pub struct SpareSummary {
    pub(crate) schema: Arc<Schema>,
    pub(crate) segments: Vec<SegmentInfo>,
    /// The source's age when it was deleted. Earlier builds leave it out.
    #[serde(default)]
    kept_since: Option<Age>,
}

impl Stored for SpareSummary {
    const MAGIC: [u8; 4] = *b"FRDS";
}

impl Spare {
    fn summary(&self) -> Result<SpareSummary, DecodeError> {
        envelope::decode(&self.description)
    }
}

impl Copies {
    /// Whether no copy is recorded.
    pub fn is_empty(&self) -> bool {
        self.running.is_empty() && self.spares.is_empty()
    }

    /// Whether no further one can be.
    pub fn is_full(&self) -> bool {
        self.all().count() >= MAX_COPIES || self.spares.len() >= MAX_SPARES
    }

    /// Every recorded copy.
    pub fn all(&self) -> impl Iterator<Item = &Unfinished> {
        self.running.iter().chain(self.spares.iter().flat_map(|spare| &spare.copies))
    }

    /// Whether a deletion now would leave a spare for `id`.
    pub fn is_running(&self, id: &CopyId) -> bool {
        self.running.iter().any(|copy| copy.id == *id)
    }

    /// Records a copy of the namespace as it is, if there is room.
    pub fn begin(&mut self, id: CopyId, now: Age) {
        if !self.is_running(&id) && !self.is_full() {
            self.running.push(Unfinished { id, heard: now });
        }
    }

    /// Call it as the namespace is deleted. If any copy is running, `describe` is asked for the spare.
    pub fn keep_spare(&mut self, describe: impl FnOnce() -> Option<(Vec<Part>, Bytes)>) {
        let copies = std::mem::take(&mut self.running);
        if let Some((parts, description)) = (!copies.is_empty()).then(describe).flatten() {
            self.spares.push(Spare { copies, parts: BTreeSet::from_iter(parts), description });
        }
    }

    /// The description in the latest spare that was kept for `id`.
    pub fn spare_for(&self, id: &CopyId) -> Option<&Bytes> {
        let is_for_it = |spare: &&Spare| spare.copies.iter().any(|copy| copy.id == *id);
        self.spares.iter().rfind(is_for_it).map(|spare| &spare.description)
    }

    /// Whether any deleted state is being kept.
    pub fn has_spares(&self) -> bool {
        !self.spares.is_empty()
    }

    /// The objects of all the spares.
    pub fn parts(&self) -> impl Iterator<Item = Part> {
        self.spares.iter().flat_map(|spare| spare.parts.iter().copied())
    }

    /// Whether `part` is one of those.
    pub fn keeps(&self, part: Part) -> bool {
        self.spares.iter().any(|spare| spare.parts.contains(&part))
    }

    /// What each spare holds.
    pub(crate) fn summaries(&self) -> impl Iterator<Item = Result<SpareSummary, DecodeError>> {
        self.spares.iter().map(Spare::summary)
    }

    /// Forgets the spares that are too old. `is_too_old` is told since when each has been kept, if it says.
    pub fn expire_spares(&mut self, is_too_old: impl Fn(Option<Age>) -> bool) {
        self.spares.retain(|spare| !is_too_old(spare.summary().ok().and_then(|it| it.kept_since)));
    }

    /// Forgets the copies that `keep` rejects, and the spares that then serve none.
    pub fn retain(&mut self, mut keep: impl FnMut(&mut Unfinished) -> bool) {
        self.running.retain_mut(&mut keep);
        self.spares.retain_mut(|spare| {
            spare.copies.retain_mut(&mut keep);
            !spare.copies.is_empty()
        });
    }
}
