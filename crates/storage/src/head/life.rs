//! The one way in which a name gets contents, and the one way in which it loses them.
//!
//! A purge on request covers what was deleted before it was asked for, and neither way starts it again. Only rows that
//! come back from before that time do.

use std::time::Duration;

use freshet_format::ObjectId;
use freshet_model::{Properties, Size};

use crate::head::failed_opens::FailedOpens;
use crate::head::hints::{Erasure, SizeHint};
use crate::head::{Contents, Head};
use crate::position::Position;
use crate::retention::purging::{PurgeRequest, Purging};

/// All that a head says of a namespace when a first write, a copy, an undeletion or a restore brings it into being.
///
/// It has no default, so that each of those must choose a value for any field that is added.
pub struct Filling {
    /// Their `updated_at` is the commit stamp of this change.
    pub contents: Contents,
    /// See [`Head::properties`].
    pub properties: Properties,
    /// See [`Head::pinned_replicas`].
    pub pinned_replicas: u16,
    /// See [`Purging::within`].
    pub purge_within: Option<Duration>,
    /// See [`Purging::hidden_since`].
    pub hidden_since: Vec<(ObjectId, i64)>,
    /// See [`Purging::tombstones_since`].
    pub tombstones_since: Vec<(ObjectId, i64)>,
    /// `None` leaves the list call to estimate it from the segments.
    pub size: Option<Size>,
    /// See [`Head::restored_from`].
    pub restored_from: Option<ObjectId>,
}

impl Filling {
    /// By a first write, which chooses no settings.
    pub fn by_write(contents: Contents) -> Self {
        Self {
            contents,
            properties: Properties::default(),
            pinned_replicas: 0,
            purge_within: None,
            hidden_since: Vec::new(),
            tombstones_since: Vec::new(),
            size: None,
            restored_from: None,
        }
    }
}

impl Head {
    /// Gives the name contents, in the place of any that it has. The [live keys](crate::list::live_keys) of the
    /// result must be stored before it is.
    pub fn fill(&mut self, filling: Filling) {
        let Filling { contents, purge_within, hidden_since, tombstones_since, .. } = filling;
        self.clear();
        self.outdate_purge();
        if filling.restored_from.is_some() {
            self.restart_purge();
        }
        self.restore_points.end_absence(contents.updated_at);
        // Such a point served only to undo the deletion, and the purge has waited for it.
        self.restore_points.edit(|point| {
            let is_spent = point.delays_purge();
            point.retained.take_if(|_| is_spent);
        });
        self.size = filling.size.map(|size| SizeHint::new(size, contents.updated_at));
        let held_stamp = filling.properties.held_stamp.and(Some(contents.updated_at));
        self.contents = Some(contents);
        self.properties = Properties { held_stamp, ..filling.properties };
        self.pinned_replicas = filling.pinned_replicas;
        self.restored_from = filling.restored_from;
        let Purging { request, asked_at, .. } = std::mem::take(&mut self.purging);
        self.purging =
            Purging { within: purge_within, hidden_since, tombstones_since, request, asked_at };
    }

    /// Deletes the namespace, as the change with this commit `stamp`. The position must be past its log.
    pub fn delete(&mut self, stamp: i64) {
        self.clear();
        if self.deleted_at.replace(stamp) != Some(stamp) {
            self.outdate_purge();
        }
        self.deleted_in = self.mirroring.is_none().then_some((stamp, self.generation));
        self.loads.cancel();
    }

    /// Makes an unused name one that has to be purged, since a copy, a load or a restore is about to store rows under
    /// it. Says whether that changed anything.
    pub fn note_staging(&mut self) -> bool {
        if self.contents.is_some() {
            return false;
        }
        let (was_unused, outdated) = (!self.is_deleted(), self.outdated_purge);
        self.was_staged |= was_unused;
        self.outdate_purge();
        self.erasure.take().is_some() || was_unused || self.outdated_purge != outdated
    }

    /// Asks for a purge at the store's time `now`, of all that was deleted before the log's `end`.
    pub fn ask_for_purge(&mut self, end: Position, now: i64) {
        (self.purging.request, self.purging.asked_at) = (Some(PurgeRequest::Index(end)), Some(now));
        self.outdated_purge = None;
        self.loads.cancel();
    }

    /// Has a running purge look at the segments again, since these may be from before it was asked for.
    pub fn restart_purge(&mut self) {
        if let Some(request) = &mut self.purging.request {
            *request = PurgeRequest::Index(self.position);
        }
    }

    /// Ends the purge on request, whose garbage has gone. One that was made meanwhile has yet to be indexed, and stays.
    pub fn finish_purge(&mut self, now: i64) {
        let covers_all = self.outdated_purge != self.date_of_purge();
        if self.purging.request.take_if(|it| matches!(it, PurgeRequest::Rewrite(_))).is_none() {
            return;
        }
        self.outdated_purge = None;
        let is_gone = covers_all && self.is_deleted() && self.restore_points.is_empty();
        if is_gone && self.overview().purged_at.is_none() {
            let purged_at = now.max(self.stamp());
            self.erasure = Some(Erasure { generation: self.generation, purged_at });
        }
    }

    fn date_of_purge(&self) -> Option<i64> {
        self.purging.request.as_ref().map(|_| self.purging.asked_at.unwrap_or_default())
    }

    /// Keeps a running purge from vouching that nothing is left of the name.
    fn outdate_purge(&mut self) {
        self.outdated_purge = self.date_of_purge();
    }

    /// Starts the next generation, with nothing of the namespace that was there.
    fn clear(&mut self) {
        (self.contents, self.checkpoint, self.erasure, self.size) = (None, None, None, None);
        let request = self.purging.request.take();
        let asked_at = self.purging.asked_at.filter(|_| request.is_some());
        self.purging = Purging { request, asked_at, ..Purging::default() };
        self.pinned_replicas = 0;
        self.effort_hint = None;
        self.properties = Properties::default();
        self.failed_opens = FailedOpens::default();
        self.unloaded = None;
        (self.restored_from, self.arrival) = (None, None);
        self.raise_generation();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_purge_goes_on_through_a_deletion_but_vouches_only_for_an_earlier_one() {
        for is_deleted_again in [false, true] {
            let (mut head, rewriting) = (Head::unwritten(), Some(PurgeRequest::Rewrite(vec![])));
            head.delete(7);
            head.ask_for_purge(head.position, 8);
            head.purging.request.clone_from(&rewriting);
            head.delete(if is_deleted_again { 9 } else { 7 });
            assert_eq!(head.purging.request, rewriting);
            head.finish_purge(10);
            assert_eq!(head.purging.request, None);
            assert_eq!(head.overview().purged_at.is_none(), is_deleted_again);
        }
    }

    #[test]
    fn the_date_of_a_deletion_is_not_shown_for_a_later_one_by_an_older_build() {
        let mut head = Head::unwritten();
        head.delete(7);
        assert_eq!(head.overview().deleted_at, Some(7));
        // That is all that such a build changes, by a creation and by a deletion.
        head.raise_generation();
        head.raise_generation();
        assert_eq!(head.overview().deleted_at, None);
    }
}
