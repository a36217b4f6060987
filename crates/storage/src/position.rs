//! Places in a namespace's log.

use freshet_format::ObjectId;
use serde::{Deserialize, Serialize};

/// One period of ownership. Every claim starts the next, and they never restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch(pub u32);

impl Epoch {
    /// The epoch that the next claim starts.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    /// Its first slot.
    pub fn start(self) -> Position {
        Position { epoch: self, slot: Slot(0) }
    }

    /// A fresh id for an object made for this epoch. The id carries the epoch, so that collection
    /// can tell an orphan from work in progress by its name alone.
    pub fn object_id(self, token: u128) -> ObjectId {
        ObjectId(u128::from(self.0) << 96 | token >> 32)
    }

    /// The epoch that an object was made for.
    pub fn of(object: ObjectId) -> Self {
        Self((object.0 >> 96) as u32)
    }
}

/// See [`Head::generation`](crate::head::Head::generation).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation(pub u64);

/// A place in one epoch's log. Slots are filled in order, and never reused or skipped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slot(pub u64);

/// A place in the whole log, ordered as the log is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// The epoch.
    pub epoch: Epoch,
    /// The slot within it.
    pub slot: Slot,
}

impl Position {
    /// The next slot of the same epoch.
    pub fn next(self) -> Self {
        self.advance(1)
    }

    /// So many slots further on in the same epoch.
    pub fn advance(self, slots: u64) -> Self {
        Self { slot: Slot(self.slot.0.saturating_add(slots)), ..self }
    }
}

/// The swap of a head by which a copy, a load or an undeletion gave a name its contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Arrival {
    /// That of its owner.
    pub epoch: Epoch,
    /// That of the head which it saved.
    pub revision: u64,
}
