//! A head's record of the latest restores that filled it, which outlasts the namespace's deletion.
//!
//! By it, a restore that never heard how its swap ended knows not to fill the name again. And a backup knows that a
//! namespace which is now absent was restored and deleted, and not lost.

use freshet_format::ObjectId;
use serde::{Deserialize, Serialize};

const MAX_RESTORES: usize = 32;

/// The id of each restore, and of the image that it brought back. Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Restores(Vec<(u64, ObjectId)>);

impl Restores {
    /// Whether none is recorded.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Notes that this `restore` fills the name from `image`.
    pub fn add(&mut self, restore: u64, image: ObjectId) {
        self.0.drain(..self.0.len().saturating_sub(MAX_RESTORES - 1));
        self.0.push((restore, image));
    }

    /// Whether this `restore` has filled the name.
    pub fn contains(&self, restore: u64) -> bool {
        self.0.iter().any(|(id, _)| *id == restore)
    }

    /// The images that the name has been filled from.
    pub fn images(&self) -> impl Iterator<Item = ObjectId> {
        self.0.iter().map(|(_, image)| *image)
    }
}
