//! What this process knows of evicted nodes and their sponsors, beyond what its roster says.
//!
//! A sponsor is *struck* from an evicted node's record once it can never say yes for that node again:
//! on its own word that it knows of the eviction, or on [evidence](super::evidence) that it, or the node,
//! has ended. Its own eviction shows nothing, since it may not have heard of that either.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_host::Instant;

use super::canvass::OVERDUE;
use super::evidence::Missing;
use crate::roster::Change;
use crate::{Incarnation, Member, Roster, Sponsorship, Standing, View};

/// Evidence counts only this long after the eviction was seen. By then a process whose clock runs has stopped
/// saying yes, unless a majority lack the news too. It takes one `OVERDUE` for them to read of it, and another for
/// their backing to run out. So wrong evidence harms only such a majority, or a node that was frozen with a quorum.
pub(crate) const EVIDENCE_DELAY: Duration = Duration::from_secs(4);
const _: () = assert!(EVIDENCE_DELAY.as_millis() > 2 * OVERDUE.as_millis());
/// Ample for its sponsors to be evicted too, and for evidence to count.
const OVERDUE_AFTER: Duration = Duration::from_secs(15);
/// Strikes go to the roster only this long after the eviction. A claimant collects its own, and a node that
/// is alive has recorded its end by then, which saves a swap for each sponsor.
const STRIKE_DELAY: Duration = Duration::from_millis(1500);

/// Each entry lasts only until the roster says the same.
#[derive(Default)]
pub(crate) struct Fencing {
    /// This process as it was first admitted.
    first_self: Option<Member>,
    /// The nodes whose eviction a peer has told us of.
    disowned: BTreeSet<Incarnation>,
    /// Pairs of a node and a sponsor that is struck from its record.
    struck: BTreeSet<(Incarnation, Incarnation)>,
    /// When we first saw each of the roster's former members evicted.
    evicted_at: BTreeMap<Incarnation, Instant>,
}

impl Fencing {
    pub(super) fn on_view(&mut self, view: &View, now: Instant) {
        let roster = &view.roster;
        if self.first_self.is_none() {
            self.first_self = view.me.and_then(|me| view.member(me)).cloned();
        }
        let since = |it| (it, self.evicted_at.get(&it).copied().unwrap_or(now));
        self.evicted_at = roster.former_members.iter().map(|it| since(it.incarnation)).collect();
        self.disowned.retain(|it| !matches!(view.standing(*it), Standing::Evicted));
        self.struck.extend(roster.unfenced().filter_map(|it| Some((it.node, view.me?))));
        self.struck.retain(|(node, sponsor)| {
            roster.sponsorship(*node).is_some_and(|it| it.sponsors.contains(sponsor))
        });
    }

    /// A peer says that `node` was evicted. We never say yes for it again.
    pub(crate) fn disown(&mut self, node: Incarnation) {
        self.disowned.insert(node);
    }

    pub(super) fn is_disowned(&self, node: Incarnation) -> bool {
        self.disowned.contains(&node)
    }

    pub(super) fn knows_of_eviction(&self, view: &View, node: Incarnation) -> bool {
        self.is_disowned(node) || matches!(view.standing(node), Standing::Evicted)
    }

    /// `sponsor` has given its word that it knows of the eviction of `node`.
    pub(crate) fn on_word(&mut self, node: Incarnation, sponsor: Incarnation) {
        self.struck.insert((node, sponsor));
    }

    /// There is evidence that `process` has ended, which is `node` or one of its sponsors.
    pub(crate) fn on_evidence(&mut self, roster: &Roster, node: Incarnation, process: Incarnation) {
        let sponsors = roster.sponsorship(node).into_iter().flat_map(|it| &it.sponsors);
        let struck = sponsors.filter(|it| process == node || process == **it);
        self.struck.extend(struck.map(|sponsor| (node, *sponsor)));
    }

    /// The sponsors whose word is wanted about the evicted `node`. `None` once it is fenced.
    pub(crate) fn words_wanted(
        &self,
        roster: &Roster,
        node: Incarnation,
    ) -> Option<Vec<Incarnation>> {
        let record = roster.sponsorship(node)?;
        let left = Vec::from_iter(self.left(record));
        (left.len() >= record.quorum).then_some(left)
    }

    pub(crate) fn is_overdue(&self, node: Incarnation, now: Instant) -> bool {
        self.evicted_at.get(&node).is_some_and(|at| now >= *at + OVERDUE_AFTER)
    }

    /// The processes about which evidence would count now, each after the node that it keeps unfenced.
    pub(crate) fn evidence_wanted(
        &self,
        roster: &Roster,
        now: Instant,
    ) -> Vec<(Incarnation, Missing)> {
        let missing = |node, process| {
            let member = roster.former_member(process)?.clone();
            let evicted_for =
                now - *self.evicted_at.get(&node)?.max(self.evicted_at.get(&process)?);
            let is_earlier_namesake = self.first_self.as_ref().is_some_and(|me| {
                me.name == member.name && process.admitted < me.incarnation.admitted
            });
            (evicted_for >= EVIDENCE_DELAY)
                .then_some((node, Missing { member, is_earlier_namesake, evicted_for }))
        };
        let each = roster.unfenced().flat_map(|record| {
            self.left(record).chain([record.node]).filter_map(|it| missing(record.node, it))
        });
        each.collect()
    }

    pub(super) fn due_strikes(
        &self,
        now: Instant,
    ) -> impl Iterator<Item = &(Incarnation, Incarnation)> {
        let is_due =
            move |node| self.evicted_at.get(node).is_some_and(|at| now >= *at + STRIKE_DELAY);
        self.struck.iter().filter(move |(node, _)| is_due(node))
    }

    /// What the roster has yet to learn.
    pub(super) fn wanted_changes(&self, roster: &Roster, now: Instant) -> Vec<Change> {
        let is_named = |(node, sponsor): &&(Incarnation, Incarnation)| {
            roster.sponsorship(*node).is_some_and(|it| it.sponsors.contains(sponsor))
        };
        let named = self.due_strikes(now).filter(is_named);
        named.map(|&(node, sponsor)| Change::Strike { node, sponsor }).collect()
    }

    fn left(&self, record: &Sponsorship) -> impl Iterator<Item = Incarnation> {
        record.sponsors.iter().copied().filter(|it| !self.struck.contains(&(record.node, *it)))
    }
}
