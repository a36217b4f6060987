//! The checksums of the entries that an earlier build wrote, which do not say whose they are.
//!
//! Another namespace's would pass for one of them. So the first owner to read them records their checksums
//! in the head, before it answers. From then until they are indexed, no other entry is believed in their place.

use freshet_model::{Error, Name};
use serde::{Deserialize, Serialize};

use crate::errors::damaged;
use crate::paths::Part;
use crate::position::{Epoch, Position, Slot};

/// In log order. A backlog's entries are bounded, and so are these.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OldEntries(Vec<(Epoch, Slot, u32)>);

impl OldEntries {
    /// Whether none is recorded.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Fails if an entry with another `checksum` was recorded at `position`.
    pub(crate) fn check(
        &self,
        name: &Name,
        position: Position,
        checksum: Option<u32>,
    ) -> Result<(), Error> {
        let position_of = |&(epoch, slot, _): &_| Position { epoch, slot };
        match self.0.binary_search_by_key(&position, position_of) {
            Ok(place) if checksum != Some(self.0[place].2) => {
                let reason = "it is not the entry that an earlier owner read here";
                Err(damaged(&Part::Log(position).key(name), reason))
            }
            _ => Ok(()),
        }
    }
}

impl FromIterator<(Position, u32)> for OldEntries {
    fn from_iter<I: IntoIterator<Item = (Position, u32)>>(entries: I) -> Self {
        Self(entries.into_iter().map(|(at, checksum)| (at.epoch, at.slot, checksum)).collect())
    }
}
