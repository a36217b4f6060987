//! What a head says of the part of its log whose slots have [two keys](crate::log).
//!
//! Seals end an epoch. But if one is lost, a late entry can take its place, and would then count beneath
//! later writes. So an owner *records* where it found each earlier epoch to end, before it serves.
//! A recorded end is final, whatever its slot comes to hold.

use serde::{Deserialize, Serialize};

use super::claims::LogEnds;
use crate::position::{Epoch, Position};

/// Once a head has this, every later one does.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mirroring {
    /// The first epoch whose slots are read and sealed under both keys. Its owner may have committed
    /// some entries under one key, before it saved this.
    pub since: Epoch,
    /// The head's [`LogEnds`] are final for the mirrored epochs before this.
    pub recorded_before: Epoch,
}

/// The final ends of the epochs that a head still needs. The default knows none.
#[derive(Clone, Debug, Default)]
pub struct RecordedEnds {
    /// From the first slot that they speak for, up to the first epoch for which they do not.
    span: Option<(Position, Epoch)>,
    ends: LogEnds,
}

impl RecordedEnds {
    /// Those of a head whose log begins at `position`.
    pub(super) fn new(mirroring: Option<Mirroring>, position: Position, ends: &LogEnds) -> Self {
        let span = mirroring.map(|it| (position.max(it.since.start()), it.recorded_before));
        Self { span, ends: ends.clone() }
    }

    /// The slot after the last entry of `epoch` that counts.
    pub fn of(&self, epoch: Epoch) -> Option<Position> {
        let (from, _) = self.span.filter(|(from, until)| (from.epoch..*until).contains(&epoch))?;
        Some(self.ends.of(epoch)?.max(from))
    }

    /// Whether `slot` ends its epoch.
    pub fn is_end(&self, slot: Position) -> bool {
        self.of(slot.epoch) == Some(slot)
    }

    /// Whether a reader that found these `entries` between `from` and `end` has neither left an epoch too
    /// soon, nor gone beyond its end. The entries are in order.
    pub fn agree_with(&self, from: Position, entries: &[Position], end: Position) -> bool {
        (from.epoch.0..=end.epoch.0).map(Epoch).all(|epoch| {
            let last = entries.iter().rfind(|entry| entry.epoch == epoch);
            let reached = last.map_or(from.max(epoch.start()), |last| last.next());
            self.of(epoch).is_none_or(|it| reached == it || reached < it && epoch == end.epoch)
        })
    }
}
