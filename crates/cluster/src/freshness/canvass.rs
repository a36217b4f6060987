//! What stands in for the roster while the bucket is slow or gone.
//!
//! A roll call needs no bucket: whoever takes over first gets the sponsors' word. But [evidence](super::evidence)
//! of an end skips the sponsors, and if it is wrong, only the silence of a process that is cut off keeps answers fresh.
//! So once its roster is overdue, a process *canvasses* all the members that it lists. It gives and counts a yes only
//! while a majority have lately said that they know of no eviction, and none has said that it does.
//!
//! In an outage nobody can be evicted, so everybody is backed. A minority that is cut off falls silent within
//! [`OVERDUE`], as it would with no canvass. `model/outage.pml` checks these rules.

use std::time::Duration;

use freshet_host::Instant;
use serde::{Deserialize, Serialize};

use crate::{FORMAT_8, Incarnation, Roster, RosterVersion};

/// A process neither gives nor counts a yes unless a read of the roster this recent has shown it, or a
/// canvass this recent has found a majority.
pub(crate) const OVERDUE: Duration = Duration::from_secs(1);
/// Rounds begin once the roster is this old, so that one has ended before it is overdue.
const BEGINS_AT_AGE: Duration = Duration::from_millis(600);
/// Two rounds in a row may fail.
const PERIOD: Duration = Duration::from_millis(300);

/// One member's answer.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Answer {
    /// It knows of no eviction of the asker. If its roster is newer, it says whom that lists.
    Backs(Option<Members>),
    KnowsOfEviction,
}

/// Whom one version of the roster lists, in order.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Members(RosterVersion, Vec<Incarnation>);

impl Members {
    pub(super) fn of(roster: &Roster) -> Self {
        Self(roster.version, roster.members.iter().map(|it| it.incarnation).collect())
    }

    fn has_lost(&self, process: Incarnation) -> bool {
        process.admitted <= self.0 && self.1.binary_search(&process).is_err()
    }
}

/// One question to every other member.
pub(crate) struct Round {
    pub(crate) asker: Incarnation,
    sent: Instant,
    /// How many more must back the asker.
    lacking: usize,
}

/// For one incarnation.
#[derive(Default)]
pub(super) struct Canvass {
    /// No majority makes up for a roster that is older.
    max_age: Duration,
    members: usize,
    next_round: Instant,
    /// When the latest round was sent that found a majority.
    backed: Option<Instant>,
    /// What peers have said, and when we last heard it. A later read of the roster overrules either, since a
    /// peer may be on a copy of the bucket.
    denied: Option<Instant>,
    newer: Option<(Instant, Members)>,
}

impl Canvass {
    pub(super) fn on_roster(&mut self, roster: &Roster) {
        let presumptions = roster.members.iter().filter_map(|it| it.presumes_death_after);
        self.members = roster.members.len();
        // An older sponsor keeps none of these rules, and a lone process has nobody to ask.
        self.max_age = match roster.is_on(FORMAT_8) && self.members > 1 {
            true => presumptions.min().map_or(Duration::MAX, |least| least / 2),
            false => Duration::ZERO,
        };
    }

    /// A read of the roster that was `sent` then has shown us.
    pub(super) fn on_shown(&mut self, sent: Instant) {
        self.denied.take_if(|heard| *heard < sent);
        self.newer.take_if(|(heard, _)| *heard < sent);
    }

    /// The round to send now, if one is due for a roster of this `age`.
    pub(super) fn begin(&mut self, me: Incarnation, age: Duration, now: Instant) -> Option<Round> {
        let is_of_use = (BEGINS_AT_AGE..self.max_age).contains(&age) && self.denied.is_none();
        (is_of_use && now >= self.next_round).then(|| {
            self.next_round = now + PERIOD;
            Round { asker: me, sent: now, lacking: self.members / 2 }
        })
    }

    /// Says whether that has completed the round's majority.
    pub(super) fn on_answer(&mut self, round: &mut Round, answer: Answer, now: Instant) -> bool {
        let Answer::Backs(newer) = answer else {
            self.denied = Some(now);
            return false;
        };
        if let Some(newer) = newer
            && self.newer.as_ref().is_none_or(|(_, known)| known.0 < newer.0)
        {
            self.newer = Some((now, newer));
        }
        let is_complete = round.lacking == 1;
        round.lacking = round.lacking.saturating_sub(1);
        if is_complete {
            self.backed = self.backed.max(Some(round.sent));
        }
        is_complete
    }

    /// Whether it makes up for a roster of this `age`.
    pub(super) fn is_backed(&self, age: Duration, now: Instant) -> bool {
        age < self.max_age
            && self.denied.is_none()
            && self.backed.is_some_and(|sent| now - sent < OVERDUE)
    }

    /// Otherwise a sponsor that lacks only the bucket would go on vouching for a node that wrong evidence has fenced.
    pub(super) fn has_heard_of_eviction(&self, node: Incarnation) -> bool {
        self.newer.as_ref().is_some_and(|(_, members)| members.has_lost(node))
    }
}
