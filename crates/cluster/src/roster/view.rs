//! One roster as this process saw it, with the quarantines that it implies.
//!
//! An evicted node may go on answering until its lease runs out. If its successor took a write before
//! then, a query could miss that write. So the successor first waits for a *quarantine*: one lease,
//! plus a margin for clocks, from the first reply that showed it the eviction. The evicted node's last
//! proof was sent before it was evicted, hence before that reply, so its lease ends first.

use std::time::Duration;

use freshet_host::Instant;
use freshet_model::Name;

use crate::roster::Change;
use crate::roster::placement::Placement;
use crate::{Incarnation, Member, Role, Roster, RosterVersion};

/// How many lost nodes a view remembers, and how many of our own incarnations.
const REMEMBERED: usize = 16;

/// The newest roster seen, and our place in it.
pub struct View {
    /// The roster.
    pub roster: Roster,
    /// Our incarnation, if this very roster shows it.
    pub me: Option<Incarnation>,
    /// Our latest incarnation, even if it has been evicted.
    pub latest_me: Option<Incarnation>,
    /// Oldest first, ending with this roster's. Only the first can have run out when the view was
    /// made: it stands for all before it, so memory is bounded by the changes in one quarantine.
    sightings: Vec<Sighting>,
    /// The last nodes that left, and when we saw that.
    pub lost_nodes: Vec<(Member, Instant)>,
    /// Our last incarnations, which show a peer that this process has outlived their eviction.
    pub own_incarnations: Vec<Incarnation>,
    nodes: Placement,
}

/// The first time that we saw one version.
#[derive(Clone)]
struct Sighting {
    version: RosterVersion,
    quarantine_ends: Instant,
    /// Members of the version we had seen before that are not in this one.
    departed: Vec<Incarnation>,
}

/// What one roster says of an incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It is in the roster.
    Member,
    /// The roster is older than its joining, and says nothing.
    Unseen,
    /// It is out for good.
    Evicted {
        /// When, by our clock, it can no longer be answering under its lease.
        quarantine_ends: Instant,
    },
}

/// Covers a clock 10% slow on the old owner and one 10% fast on its successor: 1.1 / 0.9 < 1.25.
fn quarantine(roster: &Roster) -> Duration {
    roster.lease.saturating_add(roster.lease / 4)
}

impl View {
    /// Whether `third` could carry calls between two members whose own link is cut. An indexer
    /// carries none between nodes.
    pub(crate) fn can_bridge(&self, third: Incarnation, ends: [Incarnation; 2]) -> bool {
        !self.is_indexer(third) || ends.into_iter().any(|it| self.is_indexer(it))
    }

    /// Whether `suspect` may be evicted because `accuser` cannot reach it. Indexers alone must not
    /// evict nodes, or the side that wins a partition may have nobody to serve requests.
    pub(crate) fn can_accuse(&self, accuser: Incarnation, suspect: Incarnation) -> bool {
        !self.is_indexer(accuser) || self.is_indexer(suspect)
    }

    pub(crate) fn is_indexer(&self, member: Incarnation) -> bool {
        self.member(member).is_some_and(|it| it.role == Role::Indexer)
    }

    /// The view of `roster`, which arrived by `now` and is newer than `previous`.
    pub(crate) fn new(
        previous: Option<&View>,
        roster: Roster,
        me: Option<Incarnation>,
        now: Instant,
    ) -> Self {
        let mut sightings = previous.map_or_else(Vec::new, |view| view.sightings.clone());
        let over = sightings.partition_point(|sighting| sighting.quarantine_ends <= now);
        sightings.drain(..over.saturating_sub(1));
        let before = previous.iter().flat_map(|view| &view.roster.members);
        let departed = before.map(|it| it.incarnation).filter(|&it| roster.member(it).is_none());
        // The sightings stay in order even if the roster's lease has been shortened.
        let earlier_end = sightings.last().map_or(now, |sighting| sighting.quarantine_ends);
        sightings.push(Sighting {
            version: roster.version,
            quarantine_ends: earlier_end.max(now + quarantine(&roster)),
            departed: departed.collect(),
        });
        let lost_nodes = previous.map_or_else(Vec::new, |view| view.lost_by(&roster, now));
        let nodes = Placement::new(&roster.members, Role::Node);
        let latest_me = me.or(previous.and_then(|view| view.latest_me));
        let mut own = previous.map_or_else(Vec::new, |view| view.own_incarnations.clone());
        own.extend(me.filter(|me| !own.contains(me)));
        let own_incarnations = own.split_off(own.len().saturating_sub(REMEMBERED));
        Self { roster, me, latest_me, sightings, lost_nodes, own_incarnations, nodes }
    }

    /// [`Self::lost_nodes`], once `next` has been seen.
    fn lost_by(&self, next: &Roster, now: Instant) -> Vec<(Member, Instant)> {
        let nodes = self.roster.members.iter().filter(|it| it.role == Role::Node);
        let gone = nodes.filter(|it| next.member(it.incarnation).is_none());
        let mut lost = self.lost_nodes.clone();
        lost.extend(gone.map(|node| (node.clone(), now)));
        lost.split_off(lost.len().saturating_sub(REMEMBERED))
    }

    /// What this roster says of `incarnation`.
    pub fn standing(&self, incarnation: Incarnation) -> Standing {
        if self.member(incarnation).is_some() {
            return Standing::Member;
        }
        let saw_it_go = self.sightings.iter().find(|seen| seen.departed.contains(&incarnation));
        // Otherwise it was already gone from the first roster that was new enough to show it.
        let shown = saw_it_go
            .or_else(|| self.sightings.iter().find(|seen| seen.version >= incarnation.admitted));
        match shown {
            Some(sighting) => Standing::Evicted { quarantine_ends: sighting.quarantine_ends },
            None => Standing::Unseen,
        }
    }

    /// The member, if it is one.
    pub fn member(&self, incarnation: Incarnation) -> Option<&Member> {
        self.roster.member(incarnation)
    }

    /// The node that should own `name`. On every request's path.
    pub fn preferred(&self, name: &Name) -> Option<&Member> {
        self.nodes.best(name.as_str()).map(|index| &self.roster.members[index])
    }

    /// Members of `role` with weight, best first for `name`.
    pub fn ranked(&self, name: &Name, role: Role) -> Vec<&Member> {
        let ranked = match role {
            Role::Node => self.nodes.ranked(name.as_str()),
            Role::Indexer => Placement::new(&self.roster.members, role).ranked(name.as_str()),
        };
        ranked.map(|index| &self.roster.members[index]).collect()
    }

    /// The memory of the smallest indexer, if there is one.
    pub fn indexer_memory_bytes(&self) -> Option<u64> {
        self.roster.members.iter().filter_map(|member| member.memory_bytes).min()
    }

    /// A full quarantine: the roster's lease plus the clock margin.
    pub fn quarantine(&self) -> Duration {
        quarantine(&self.roster)
    }

    /// The change that sheds a lease which no member has, once every evicted holder's has run out.
    /// It is left to the oldest member, so that they do not all try.
    pub(crate) fn shorter_lease(&self, now: Instant) -> Option<Change> {
        let is_oldest = Some(self.roster.members.first()?.incarnation) == self.me;
        let is_due = is_oldest && self.sightings.last()?.quarantine_ends <= now;
        let lease = is_due.then(|| self.roster.longest_lease_of_members())?;
        (lease < self.roster.lease)
            .then_some(Change::ShortenLease { seen: self.roster.version, lease })
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::roster::tests::{evict, founder, roster_of};

    pub(crate) fn at(milliseconds: u64) -> Instant {
        Instant::after_boot(Duration::from_millis(milliseconds))
    }

    fn then(view: &View, change: Change, milliseconds: u64) -> View {
        View::new(Some(view), view.roster.after(&[change], 0, 0).unwrap(), None, at(milliseconds))
    }

    fn ends(milliseconds: u64) -> Standing {
        Standing::Evicted { quarantine_ends: at(milliseconds) }
    }

    #[test]
    fn a_quarantine_runs_from_the_first_roster_that_showed_the_eviction() {
        let first = View::new(None, roster_of(3), None, at(0));
        let third = then(&then(&first, evict(1, 0), 5_000), evict(2, 0), 5_400);
        assert_eq!(third.standing(founder(0)), Standing::Member);
        assert_eq!(third.standing(founder(1)), ends(6_250));
        assert_eq!(third.standing(founder(2)), ends(6_650));
    }

    #[test]
    fn a_member_never_seen_counts_from_the_first_roster_new_enough_to_show_it() {
        let stranger = |version| Incarnation { admitted: RosterVersion(version), token: 99 };
        let view = then(&View::new(None, roster_of(2), None, at(100)), evict(1, 0), 9_000);
        assert_eq!(view.standing(stranger(1)), ends(1_350));
        assert_eq!(view.standing(stranger(2)), ends(10_250));
        assert_eq!(view.standing(stranger(3)), Standing::Unseen);
    }

    #[test]
    fn old_evictions_cost_no_memory_and_no_wait() {
        let first = View::new(None, roster_of(100), None, at(0));
        let view = (1..100).fold(first, |view, n| then(&view, evict(n, 0), n * 1_000));
        assert_eq!(view.sightings.len(), 3);
        assert_eq!(view.standing(founder(1)), ends(98_250));
    }
}
