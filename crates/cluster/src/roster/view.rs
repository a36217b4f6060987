//! One roster as this process saw it.

use freshet_host::Instant;
use freshet_model::Name;

use crate::roster::placement::Placement;
use crate::{Incarnation, Member, Role, Roster};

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
    /// When we first saw it.
    pub(crate) seen: Instant,
    /// The last nodes that left, and when we saw that.
    pub lost_nodes: Vec<(Member, Instant)>,
    /// Our last incarnations, which show a peer that this process has outlived their eviction.
    pub own_incarnations: Vec<Incarnation>,
    nodes: Placement,
}

/// What one roster says of an incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It is in the roster.
    Member,
    /// The roster is older than its joining, and says nothing.
    Unseen,
    /// It is out for good.
    Evicted,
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
        let lost_nodes = previous.map_or_else(Vec::new, |view| view.lost_by(&roster, now));
        let nodes = Placement::new(&roster.members, Role::Node);
        let latest_me = me.or(previous.and_then(|view| view.latest_me));
        let mut own = previous.map_or_else(Vec::new, |view| view.own_incarnations.clone());
        own.extend(me.filter(|me| !own.contains(me)));
        let own_incarnations = own.split_off(own.len().saturating_sub(REMEMBERED));
        Self { roster, me, latest_me, seen: now, lost_nodes, own_incarnations, nodes }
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
        match self.member(incarnation) {
            Some(_) => Standing::Member,
            None if incarnation.admitted <= self.roster.version => Standing::Evicted,
            None => Standing::Unseen,
        }
    }

    /// Whether another process has joined at the address of the `former` member.
    pub fn is_replaced(&self, former: &Member) -> bool {
        let process = |member: &Member| member.first_token.unwrap_or(member.incarnation.token);
        let mut members = self.roster.members.iter();
        members.any(|it| it.address == former.address && process(it) != process(former))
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
}

#[cfg(test)]
pub(crate) mod tests {
    use std::time::Duration;

    use super::*;
    use crate::RosterVersion;
    use crate::roster::tests::{evict, founder, roster_of};

    pub(crate) fn at(milliseconds: u64) -> Instant {
        Instant::after_boot(Duration::from_millis(milliseconds))
    }

    #[test]
    fn a_process_that_the_roster_lacks_is_evicted_unless_it_may_have_joined_later() {
        let stranger = |version| Incarnation { admitted: RosterVersion(version), token: 99 };
        let view = View::new(None, roster_of(2).after(&[evict(1, 0)], 0, 0).unwrap(), None, at(0));
        let processes = [founder(0), founder(1), stranger(1), stranger(2), stranger(3)];
        let [member, evicted, unseen] = [Standing::Member, Standing::Evicted, Standing::Unseen];
        assert_eq!(
            processes.map(|it| view.standing(it)),
            [member, evicted, evicted, evicted, unseen]
        );
    }
}
