//! A head's record of the latest restores that filled it, which outlasts the namespace's deletion.
//!
//! By it, a restore that never heard how its swap ended knows not to fill the name again. And a backup knows whether
//! the cluster has taken the namespace over from another, or only has an outdated copy.

use freshet_format::ObjectId;
use serde::{Deserialize, Serialize};

const MAX_RESTORES: usize = 32;

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Restores(Vec<Restore>);

/// One restore that filled the name.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Restore {
    /// It is the same in every run of the command.
    pub id: u64,
    /// What it brought back.
    pub image: ObjectId,
    /// The time of the newest backup that it could have chosen.
    pub newest_backup: i64,
    /// Its commit stamp, which shows whether the copy has been written since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stamp: Option<i64>,
}

impl Restores {
    /// Whether none is recorded.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Notes that this `restore` fills the name.
    pub fn add(&mut self, restore: Restore) {
        self.0.drain(..self.0.len().saturating_sub(MAX_RESTORES - 1));
        self.0.push(restore);
    }

    /// Whether this `restore` has filled the name.
    pub fn contains(&self, restore: u64) -> bool {
        self.0.iter().any(|it| it.id == restore)
    }

    /// The latest.
    pub fn last(&self) -> Option<Restore> {
        self.0.last().copied()
    }
}
