//! What the *steward* knows: a client that mixes every kind of change on the same two names.
//!
//! Nobody else uses those names, and it makes one call at a time, so it always knows what they must hold. The
//! simulation and the fault run both have stewards.

mod change;

use std::time::Duration;

use self::change::RETENTION;
pub use self::change::{Change, Table};

/// One of the two names.
#[derive(Clone, Debug, Default)]
pub struct Known {
    /// `None` if it has no namespace.
    pub table: Option<Table>,
    is_retained: bool,
    /// With no retention of its own, its next deletion must be undoable for this long.
    pub undoable_for: Duration,
    /// What an undeletion may bring back, and until when it must.
    deleted: Option<Table>,
    kept_until: Duration,
}

impl Known {
    /// Follows a `change` that was `sent`, and `answered` with `status`. False if that status is wrong.
    #[must_use]
    pub fn follow(
        &mut self,
        change: Change,
        other: &Self,
        status: u16,
        [sent, answered]: [Duration; 2],
    ) -> bool {
        let after = change.apply([&self.table, &other.table, &self.deleted]);
        if status != 200 {
            let may_find_nothing = match change {
                Change::Undelete => answered >= self.kept_until,
                _ => change == Change::Purge && self.table.is_none(),
            };
            return matches!(status, 400 | 404) && (after.is_none() || may_find_nothing);
        }
        let Some(after) = after else { return false };
        let before = std::mem::replace(&mut self.table, after);
        match change {
            Change::Retain => self.is_retained = true,
            Change::Purge => (self.deleted, self.kept_until) = (None, sent),
            Change::Delete => {
                let period = if std::mem::take(&mut self.is_retained) {
                    RETENTION
                } else {
                    self.undoable_for
                };
                (self.deleted, self.kept_until) = (before, sent + period);
            }
            _ => {}
        }
        true
    }

    /// Its next deletion need not be one that can be undone.
    pub fn forget_retention(&mut self) {
        self.is_retained = false;
    }
}
