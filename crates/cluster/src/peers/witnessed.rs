//! Which losses of members this process has witnessed.
//!
//! After one that it has not, the whole cluster may have been stopped, which is when operators put objects back.

use std::time::Duration;

use freshet_host::Instant;

use crate::{Incarnation, View};

/// A member that was dead when we joined has been evicted by then.
const DEAD_ARE_OUT_AFTER: Duration = Duration::from_secs(60);
const MAX_REMEMBERED: usize = 256;

#[derive(Default)]
pub(crate) struct Witnessed {
    /// Our first incarnation, and when we saw it admitted.
    joined: Option<(Incarnation, Instant)>,
    /// The last members to leave that ran while we did, oldest first.
    losses: Vec<Incarnation>,
    has_missed_a_loss: bool,
}

impl Witnessed {
    pub(super) fn on_view(&mut self, view: &View, now: Instant) {
        if let (None, Some(me)) = (self.joined, view.me) {
            (self.joined, self.has_missed_a_loss) = (Some((me, now)), view.roster.has_lost_nodes);
        }
    }

    /// `member` has left the roster. It `was_heard` if it ever answered us.
    pub(super) fn on_loss(&mut self, member: Incarnation, was_heard: bool, now: Instant) {
        let Some((me, since)) = self.joined else { return };
        if was_heard || member.admitted >= me.admitted || now >= since + DEAD_ARE_OUT_AFTER {
            self.losses.push(member);
            self.losses.drain(..self.losses.len().saturating_sub(MAX_REMEMBERED));
        } else {
            self.has_missed_a_loss = true;
        }
    }

    /// See [`crate::Cluster::may_have_been_stopped`].
    pub(crate) fn may_have_been_stopped(&self, view: &View, since: Option<Incarnation>) -> bool {
        let has_run_beside = |it| self.losses.contains(&it) || view.own_incarnations.contains(&it);
        self.has_missed_a_loss
            && view.roster.has_lost_nodes
            && since.is_none_or(|it| view.me == Some(it) || !has_run_beside(it))
    }
}
