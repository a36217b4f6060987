//! One restore point, and the reasons for which it is kept.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::age::Age;
use crate::head::contents::Contents;
use crate::head::past::Past;
use crate::paths::Part;
use crate::position::Epoch;
use crate::retention::copies::CopyId;
use crate::retention::loan::Loan;

/// A point grows for at most one part in this many of its retention, and its oldest state outlives the
/// retention by as much.
pub const SPANS_PER_RETENTION: u32 = 16;

/// A part of a namespace's past whose objects are not collected. It ends with the last reason to keep it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestorePoint<C = Arc<Contents>> {
    /// The revision of the head that it was taken from.
    pub id: u64,
    /// What it keeps.
    pub past: Past<C>,
    /// If it ends with the namespace's deletion: the age at which that was.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deleted: Option<Age>,
    /// The commit stamp at which the name came into use again after that deletion, if it has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub absent_until: Option<i64>,
    /// One reason: a client may yet ask for one of its states.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retained: Option<Retained>,
    /// Another: these copies are reading it.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub readers: BTreeSet<CopyId>,
    /// The third: these copies were unfinished at the deletion, and have nothing else to begin again from.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub fallback_for: BTreeSet<CopyId>,
    /// The last: another namespace has borrowed its segments, or may yet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loan: Option<Loan>,
    /// Makes it a *reservation*, which keeps no past, but the segments of this epoch. A restore from a backup is
    /// uploading them. It is retained like any point, so it ends by itself or by a purge if that is abandoned.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reserves: Option<Epoch>,
}

/// For how long a point is kept for undoing. Times are in milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Retained {
    /// It has every state whose commit stamp is before this one, from its first.
    pub until_stamp: i64,
    /// When it was taken. Unlike a stamp, this is what a clock showed.
    pub taken_at: i64,
    /// When it last grew, likewise.
    pub grown_at: i64,
    /// How long it is kept from then.
    pub period: Duration,
    /// About how much log must be indexed again to reach its last state.
    pub log_bytes: u64,
    /// No retention was set. A deletion's point is then promised only to `undelete`, and only until the next deletion.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_by_default: bool,
}

impl Retained {
    /// When it ends, as a time of day.
    pub fn expiry(self) -> i64 {
        self.grown_at.saturating_add(i64::try_from(self.period.as_millis()).unwrap_or(i64::MAX))
    }
}

impl<C> RestorePoint<C> {
    /// A point that has no reason to be kept yet.
    pub fn new(id: u64, past: Past<C>) -> Self {
        let (deleted, absent_until, retained, readers, fallback_for, loan) = Default::default();
        Self {
            id,
            past,
            deleted,
            absent_until,
            retained,
            readers,
            fallback_for,
            loan,
            reserves: None,
        }
    }

    pub(super) fn with_contents<D>(self, contents: D) -> RestorePoint<D> {
        let Self {
            id,
            past,
            deleted,
            absent_until,
            retained,
            readers,
            fallback_for,
            loan,
            reserves,
        } = self;
        let past = past.with_contents(contents);
        RestorePoint {
            id,
            past,
            deleted,
            absent_until,
            retained,
            readers,
            fallback_for,
            loan,
            reserves,
        }
    }

    /// Whether it ends with a load that took the place of its rows.
    pub fn was_replaced(&self) -> bool {
        self.deleted.is_some() && self.absent_until == self.retained.map(|it| it.until_stamp)
    }

    /// How it is retained, if that is promised however often the name is deleted or replaced afterwards.
    pub(super) fn promised(&self) -> Option<Retained> {
        self.retained.filter(|it| !it.is_by_default || self.was_replaced())
    }

    pub(super) fn serves_copies(&self) -> bool {
        !self.readers.is_empty() || !self.fallback_for.is_empty() || self.loan.is_some()
    }
}

impl RestorePoint {
    /// Whether a purge on request must wait for its end. That ends every retention, so a point which is retained
    /// was taken since, and says whether the rewriting was done.
    pub fn delays_purge(&self) -> bool {
        self.retained.is_none() || self.past.purging.request.is_some()
    }

    pub(super) fn keeps(&self, part: Part) -> bool {
        self.past.needs(part) || self.reserves == Some(part.epoch())
    }

    /// How it would be retained if its log took the place of the `next` point. `None` if it cannot.
    pub(super) fn joined_with(&self, next: &Self) -> Option<Retained> {
        let (first, second) = self.retained.zip(next.retained)?;
        let span = Duration::from_millis(second.grown_at.abs_diff(first.taken_at));
        let may_join = first.until_stamp == next.past.first_stamp()
            && self.past.contents.life() == next.past.contents.life()
            && self.deleted.or(next.deleted).is_none()
            && first.period == second.period
            && span <= second.period / SPANS_PER_RETENTION;
        let log_bytes = first.log_bytes.saturating_add(second.log_bytes);
        may_join.then_some(Retained { taken_at: first.taken_at, log_bytes, ..second })
    }
}
