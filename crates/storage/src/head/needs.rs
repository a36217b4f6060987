//! The rule by which an object may go. Whoever deletes one, or calls it an orphan, asks here.
//!
//! An object stays while the saved head needs it, or while a later head could come to. Seals always stay, and are not asked about.

use std::collections::BTreeSet;

use freshet_format::ObjectId;

use crate::head::Head;
use crate::paths::Part;
use crate::position::{Epoch, Position};

/// What a head's owner knows and the head does not say.
pub struct OwnersWork<'a> {
    /// The epoch that it claimed.
    pub epoch: Epoch,
    /// The entries that it has applied and not yet indexed.
    pub tail: &'a BTreeSet<Position>,
    /// Whether it may yet publish an object of its epoch.
    pub may_publish: &'a (dyn Fn(ObjectId) -> bool + Sync),
}

impl Head {
    /// Whether `part` is one of the objects of the head or its restore points, or lies in the log that follows it.
    pub fn needs(&self, part: Part) -> bool {
        match part {
            _ if self.restore_points.keeps(part) => true,
            Part::Log(position) | Part::Outline(position) => position >= self.position,
            Part::Segment(id) => self.segments().iter().any(|segment| segment.object == id),
            Part::Receipts(id) => self.names_receipts(id),
            Part::Checkpoint(id) => self.checkpoint.as_ref().is_some_and(|it| it.object == id),
            Part::Arrival(arrival) => self.arrival == Some(arrival),
            Part::Staged(_) => false,
        }
    }

    /// Whether anybody can tell that neither this head nor any later one needs `part`.
    pub fn is_done_with(&self, part: Part) -> bool {
        match part {
            _ if self.needs(part) => false,
            Part::Log(_) | Part::Outline(_) => true,
            Part::Arrival(arrival) => arrival.revision <= self.revision,
            // An owner publishes only what was made for its own epoch.
            _ if part.epoch() == self.epoch => self.owner.is_none(),
            _ => part.epoch() < self.epoch,
        }
    }

    /// Whether its owner can tell that.
    pub fn is_orphan(&self, part: Part, work: &OwnersWork) -> bool {
        match part {
            _ if self.is_done_with(part) => true,
            _ if self.restore_points.keeps(part) => false,
            // Earlier epochs are sealed, so what the owner did not replay lies beyond a seal.
            Part::Log(position) | Part::Outline(position) => {
                position.epoch < work.epoch && !work.tail.contains(&position)
            }
            Part::Segment(id) | Part::Receipts(id) | Part::Checkpoint(id) | Part::Staged(id) => {
                Epoch::of(id) == work.epoch && !(work.may_publish)(id) && !self.needs(part)
            }
            Part::Arrival(_) => false,
        }
    }
}
