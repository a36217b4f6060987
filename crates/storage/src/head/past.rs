//! What one head said of its namespace, with the log that followed it.
//!
//! Every entry that changes anything has a *commit stamp*, its `written_at`, which is later than that of
//! any earlier change. A head's contents know of no change after their own `updated_at`. So together with
//! the log up to any later stamp, they are exactly the namespace as of that stamp.

use std::sync::Arc;

use freshet_model::Properties;
use serde::{Deserialize, Serialize};

use crate::head::contents::Contents;
use crate::head::old_entries::OldEntries;
use crate::paths::Part;
use crate::position::{Epoch, Position, Slot};
use crate::retention::purging::Purging;

/// Stands for the stamp of a creation that is in a log which its owner could not read.
pub const UNDATED: i64 = 0;

/// All that is needed to rebuild a namespace as of any stamp from that of its contents to that of its last entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Past<C = Arc<Contents>> {
    /// The indexed part.
    pub contents: C,
    /// The entries after it. Some that changed nothing may be left out.
    pub log: Positions,
    /// As the head had them.
    #[serde(default, skip_serializing_if = "Properties::is_default")]
    pub properties: Properties,
    /// Likewise.
    #[serde(default, skip_serializing_if = "Purging::is_empty")]
    pub purging: Purging,
    /// Likewise.
    #[serde(default, skip_serializing_if = "OldEntries::is_empty")]
    pub old_entries: OldEntries,
}

impl<C> Past<C> {
    pub(super) fn with_contents<D>(self, contents: D) -> Past<D> {
        let Self { log, properties, purging, old_entries, .. } = self;
        Past { contents, log, properties, purging, old_entries }
    }
}

impl Past {
    /// The earliest stamp as of which it can give the namespace.
    pub fn first_stamp(&self) -> i64 {
        self.contents.updated_at
    }

    /// Whether only its first entry says when it was created.
    pub fn is_undated(&self) -> bool {
        self.contents.created_at == UNDATED
    }

    /// Its objects.
    pub fn parts(&self) -> impl Iterator<Item = Part> {
        let segments = self.contents.segments.iter().map(|info| Part::Segment(info.object));
        segments.chain(self.log.iter().map(Part::Log))
    }

    /// Whether `part` is one of those.
    pub fn needs(&self, part: Part) -> bool {
        match part {
            Part::Log(position) => self.log.contains(position),
            Part::Segment(id) => self.contents.segments.iter().any(|info| info.object == id),
            Part::Receipts(_)
            | Part::Checkpoint(_)
            | Part::Staged(_)
            | Part::Outline(_)
            | Part::Arrival(_) => false,
        }
    }
}

/// Places in the log, in order. Each run of them is stored as its epoch, its first slot and its length.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Positions(Vec<(Epoch, Slot, u32)>);

impl Positions {
    fn runs(&self) -> impl DoubleEndedIterator<Item = (Position, u64)> {
        self.0.iter().map(|&(epoch, slot, length)| (Position { epoch, slot }, length.into()))
    }

    /// In log order.
    pub fn iter(&self) -> impl Iterator<Item = Position> {
        self.runs().flat_map(|(first, length)| (0..length).map(move |it| first.advance(it)))
    }

    fn contains(&self, position: Position) -> bool {
        self.runs().any(|(first, length)| (first..first.advance(length)).contains(&position))
    }
}

/// Adds those that lie beyond the last.
impl Extend<Position> for Positions {
    fn extend<I: IntoIterator<Item = Position>>(&mut self, positions: I) {
        for position in positions {
            let end = self.runs().next_back().map(|(first, length)| first.advance(length));
            match self.0.last_mut() {
                Some(_) if end > Some(position) => {}
                Some((.., length)) if end == Some(position) && *length < u32::MAX => *length += 1,
                _ => self.0.push((position.epoch, position.slot, 1)),
            }
        }
    }
}

impl FromIterator<Position> for Positions {
    fn from_iter<I: IntoIterator<Item = Position>>(positions: I) -> Self {
        let mut all = Self::default();
        all.extend(positions);
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn positions_that_overlap_are_kept_once_and_a_gap_stays_a_gap() {
        let at = |epoch, slot| Epoch(epoch).start().advance(slot);
        let mut log = Positions::from_iter([at(1, 4), at(1, 5)]);
        log.extend([at(1, 5), at(1, 6), at(1, 8), at(3, 0)]);
        assert!(log.iter().eq([at(1, 4), at(1, 5), at(1, 6), at(1, 8), at(3, 0)]));
        assert!(log.0.len() == 3 && log.iter().all(|it| log.contains(it)));
        assert!(![at(1, 3), at(1, 7), at(1, 9), at(2, 0)].iter().any(|it| log.contains(*it)));
    }
}
