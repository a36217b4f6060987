//! When each unfinished copy of a namespace was last heard of. The head's own record of that lags.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_storage::age::Age;
use freshet_storage::retention::copies::{Copies, CopyId};
use parking_lot::Mutex;

/// A copy that has been silent for this long has stopped reading, and delays no purge any more.
pub const MAX_READER_SILENCE: Duration = Duration::from_secs(15);

/// One owner's table of them.
pub(crate) struct Renewals {
    heard: Mutex<BTreeMap<CopyId, Age>>,
    /// When the tenure began. Until then, copies spoke to another owner.
    started: Age,
}

impl Renewals {
    pub fn new(copies: &Copies, started: Age) -> Self {
        let renewals = Self { heard: Mutex::default(), started };
        renewals.follow(copies);
        renewals
    }

    /// Brings the table in line with the saved head's `copies`.
    pub fn follow(&self, copies: &Copies) {
        let mut heard = self.heard.lock();
        let before = std::mem::take(&mut *heard);
        for copy in copies.all() {
            let known = before.get(&copy.id).copied().unwrap_or_default();
            heard.insert(copy.id.clone(), known.max(copy.heard));
        }
    }

    /// Notes that the copy is still wanted, if it is recorded.
    pub fn renew(&self, copy: &CopyId, now: Age) {
        if let Some(heard) = self.heard.lock().get_mut(copy) {
            *heard = now;
        }
    }

    pub fn copies(&self) -> Vec<CopyId> {
        self.heard.lock().keys().cloned().collect()
    }

    pub fn heard(&self, copy: &CopyId) -> Option<Age> {
        self.heard.lock().get(copy).copied()
    }

    pub fn is_reading(&self, copy: &CopyId, now: Age) -> bool {
        self.was_heard_within(copy, MAX_READER_SILENCE, now)
    }

    /// Whether it may have been, by this owner or by the last.
    pub fn was_heard_within(&self, copy: &CopyId, time: Duration, now: Age) -> bool {
        self.heard(copy).is_some_and(|heard| now < heard.max(self.started) + time)
    }
}
