//! How each node has lately served this router's queries, and the choice of a replica by that. It is told the time.
//!
//! A node is judged by how long its searches wait for a thread and for the disk, which comes with each reply,
//! by its refusals, by the link to it, and by how long it has been silent. Silence is what keeps queries away
//! from a dead or paused node in the seconds before it is evicted.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_cluster::Incarnation;
use freshet_host::Instant;
use freshet_ownership::{BUSY_SEARCH_DELAY, ReplicaSet};

/// A reported delay is believed for this long. A node that was avoided is then tried again.
const DELAY_BELIEVED_FOR: Duration = Duration::from_millis(100);
/// A silent node counts as at least this slow, so that any node that answers is preferred.
const MIN_SILENT_COST: Duration = Duration::from_secs(1);
/// A silent node is sent one query in each such interval, to find out whether it is back.
const TRIAL_INTERVAL: Duration = Duration::from_millis(250);
/// At most this share of queries is hedged, so that hedging cannot make an overload much worse.
const MAX_HEDGED_SHARE: f64 = 0.05;
/// A node whose searches wait this long has no time to spare for hedges.
const OVERLOADED_DELAY: Duration = Duration::from_millis(10);
/// Hedges saved up for the moment when a node fails with many queries in hand.
const MAX_SAVED_HEDGES: f64 = 512.0;
/// A node that has just refused a query, or whose link is bad, counts as this slow.
const TROUBLED_COST: Duration = Duration::from_millis(500);
/// Each follower costs the owner its feed and its questions. With this many replicas, those are its share of the work.
const SPARES_OWNER_FROM: usize = 6;
/// Beyond this many nodes all are forgotten, departed ones included.
const MAX_NODES: usize = 4096;

pub(super) struct Peers {
    nodes: BTreeMap<Incarnation, Health>,
    hedges: f64,
}

#[derive(Clone, Copy, Default)]
struct Health {
    search_delay: Duration,
    last_heard: Instant,
    /// When the first query that it failed to answer was sent, unless it has answered any since.
    silent_since: Option<Instant>,
    next_trial: Instant,
    has_refused: bool,
}

/// The router's own node.
#[derive(Clone, Copy)]
pub(super) struct Here<'a> {
    pub node: Option<Incarnation>,
    /// The replicas that it reaches only by a detour.
    pub bad_links: &'a [Incarnation],
    /// The replicas on the better [side](super::zones) of its zone's border. Empty without zones.
    pub preferred: &'a [Incarnation],
    pub search_delay: Duration,
    pub now: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Choice {
    pub node: Incarnation,
    /// The node is silent, and is sent this query only to find out whether it still is.
    pub is_trial: bool,
}

impl Default for Peers {
    fn default() -> Self {
        Self { nodes: BTreeMap::new(), hedges: MAX_SAVED_HEDGES }
    }
}

impl Peers {
    /// The first node to ask. `members` are those of `set` that are still in the cluster.
    pub fn first(
        &mut self,
        set: &ReplicaSet,
        members: &[Incarnation],
        here: Here,
        random: u64,
    ) -> Option<Choice> {
        self.hedges = (self.hedges + MAX_HEDGED_SHARE).min(MAX_SAVED_HEDGES);
        if let Some(node) = members.iter().copied().find(|node| self.take_trial(*node, here.now)) {
            return Some(Choice { node, is_trial: true });
        }
        let members = match members {
            [owner, followers @ ..]
                if *owner == set.owner && members.len() >= SPARES_OWNER_FROM =>
            {
                followers
            }
            all => all,
        };
        let is_usable = |node: &Incarnation| members.contains(node) && self.is_free(*node, here);
        let preferred = here.preferred.iter().copied().filter(is_usable);
        let preferred = Vec::from_iter(preferred);
        let members = if preferred.is_empty() { members } else { &preferred };
        // A follower has to ask the owner anyway, so one that is there for failures saves no hop.
        let favourites = match set.shares_load {
            true => [here.node, None],
            false => [Some(set.owner), here.node],
        };
        let mut favourites = favourites.into_iter().flatten().filter(|node| members.contains(node));
        let favourite = favourites.find(|node| self.is_free(*node, here));
        let node = favourite.or_else(|| self.better_of_two(members, here, random))?;
        Some(Choice { node, is_trial: false })
    }

    /// Whether `node` would begin on a query at once.
    fn is_free(&self, node: Incarnation, here: Here) -> bool {
        self.cost(node, here) < BUSY_SEARCH_DELAY
    }

    /// The best of `members` other than `first`.
    pub fn second(
        &self,
        first: Incarnation,
        members: &[Incarnation],
        here: Here,
        random: u64,
    ) -> Option<Incarnation> {
        // Starting anywhere breaks ties at random.
        let start = (random as usize).checked_rem(members.len())?;
        let others = members[start..].iter().chain(&members[..start]).filter(|it| **it != first);
        others.copied().min_by_key(|node| self.cost(*node, here))
    }

    /// Whether a query that `first` is slow to answer may go to `second` as well.
    pub fn take_hedge(&mut self, first: Choice, second: Incarnation) -> bool {
        if first.is_trial {
            return true;
        }
        // A node that answers other queries is only late, which must not add to another's overload.
        let is_overloaded = |it: &Health| it.has_refused || it.search_delay >= OVERLOADED_DELAY;
        let is_no_help =
            self.is_silent(second) || self.nodes.get(&second).is_some_and(is_overloaded);
        let is_hopeless = is_no_help && !self.is_silent(first.node);
        let may_hedge = self.hedges >= 1.0 && !is_hopeless;
        if may_hedge {
            self.hedges -= 1.0;
        }
        may_hedge
    }

    pub fn note_reply(
        &mut self,
        node: Incarnation,
        search_delay: Duration,
        has_refused: bool,
        now: Instant,
    ) {
        let health = self.health(node);
        *health = Health { search_delay, has_refused, last_heard: now, ..Health::default() };
    }

    /// Whether `node` has just refused a query, so that another would only be refused too.
    pub fn is_refusing(&self, node: Incarnation, now: Instant) -> bool {
        self.nodes
            .get(&node)
            .is_some_and(|it| it.has_refused && now - it.last_heard < DELAY_BELIEVED_FOR)
    }

    /// A query that was sent at `sent` has failed, or is overdue.
    pub fn note_no_reply(&mut self, node: Incarnation, sent: Instant, now: Instant) {
        let health = self.health(node);
        if health.last_heard <= sent && health.silent_since.is_none() {
            (health.silent_since, health.next_trial) = (Some(sent), now + TRIAL_INTERVAL);
        }
    }

    /// Two choices spread load nearly as well as the best of all, and routers that have the same
    /// stale news do not all pick the same node.
    fn better_of_two(&self, nodes: &[Incarnation], here: Here, random: u64) -> Option<Incarnation> {
        let one = (random as u32 as usize).checked_rem(nodes.len())?;
        let step = 1 + ((random >> 32) as usize).checked_rem(nodes.len() - 1).unwrap_or(0);
        let pair = [nodes[one], nodes[(one + step) % nodes.len()]];
        pair.into_iter().min_by_key(|node| self.cost(*node, here))
    }

    fn cost(&self, node: Incarnation, here: Here) -> Duration {
        let health = self.nodes.get(&node).copied().unwrap_or_default();
        match health.silent_since {
            Some(since) => MIN_SILENT_COST + (here.now - since),
            None if here.bad_links.contains(&node) || self.is_refusing(node, here.now) => {
                TROUBLED_COST
            }
            None if Some(node) == here.node => here.search_delay,
            None if here.now - health.last_heard < DELAY_BELIEVED_FOR => health.search_delay,
            None => Duration::ZERO,
        }
    }

    fn is_silent(&self, node: Incarnation) -> bool {
        self.nodes.get(&node).is_some_and(|health| health.silent_since.is_some())
    }

    fn take_trial(&mut self, node: Incarnation, now: Instant) -> bool {
        let Some(health) = self.nodes.get_mut(&node) else { return false };
        let is_due = health.silent_since.is_some() && now >= health.next_trial;
        if is_due {
            health.next_trial = now + TRIAL_INTERVAL;
        }
        is_due
    }

    fn health(&mut self, node: Incarnation) -> &mut Health {
        if self.nodes.len() >= MAX_NODES {
            self.nodes.clear();
        }
        self.nodes.entry(node).or_default()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use freshet_cluster::RosterVersion;

    use super::*;

    const BUSY: Duration = Duration::from_millis(5);

    fn node(token: u64) -> Incarnation {
        Incarnation { admitted: RosterVersion(1), token }
    }

    fn at(millisecond: u64) -> Instant {
        Instant::after_boot(Duration::from_millis(millisecond))
    }

    fn here(token: u64, millisecond: u64) -> Here<'static> {
        Here {
            node: Some(node(token)),
            bad_links: &[],
            preferred: &[],
            search_delay: Duration::ZERO,
            now: at(millisecond),
        }
    }

    /// The nodes that get any of many queries, among the first `replicas`. Node 0 is the owner.
    fn chosen(peers: &mut Peers, replicas: u64, here: Here) -> Vec<u64> {
        let followers = (1..replicas).map(node).collect();
        let set = ReplicaSet { owner: node(0), followers, shares_load: replicas > 2 };
        let members: Vec<_> = set.nodes().collect();
        let draws = (0..100_u64).map(|draw| draw.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let nodes = draws.map(|random| peers.first(&set, &members, here, random).unwrap().node);
        nodes.map(|node| node.token).collect::<BTreeSet<_>>().into_iter().collect()
    }

    #[test]
    fn a_replica_answers_by_itself_unless_it_is_busy() {
        let peers = &mut Peers::default();
        assert_eq!(chosen(peers, 4, here(2, 0)), [2]);
        assert_eq!(chosen(peers, 4, Here { search_delay: BUSY, ..here(2, 0) }), [0, 1, 3]);
    }

    #[test]
    fn an_owner_with_many_followers_is_left_to_serve_those() {
        assert_eq!(chosen(&mut Peers::default(), 8, here(0, 0)), [1, 2, 3, 4, 5, 6, 7]);
    }

    #[test]
    fn a_follower_that_is_kept_for_failures_gets_queries_only_while_the_owner_is_busy() {
        let peers = &mut Peers::default();
        assert_eq!(chosen(peers, 2, here(9, 0)), [0]);
        peers.note_reply(node(0), BUSY, false, at(0));
        assert_eq!(chosen(peers, 2, here(9, 1)), [1]);
        assert_eq!(chosen(peers, 2, here(9, 200)), [0]);
    }

    #[test]
    fn such_a_follower_answers_none_of_its_own_queries_until_the_owner_is_silent() {
        let set = ReplicaSet { owner: node(0), followers: vec![node(1)], shares_load: false };
        let kept_here = |peers: &mut Peers| {
            let first = |draw: u64| peers.first(&set, &[node(0), node(1)], here(1, 2), draw << 32);
            (0..160).filter_map(first).filter(|choice| choice.node == node(1)).count()
        };
        let peers = &mut Peers::default();
        assert_eq!(kept_here(peers), 0);
        peers.note_no_reply(node(0), at(1), at(2));
        assert_eq!(kept_here(peers), 160);
    }

    #[test]
    fn a_replica_in_the_routers_zone_gets_its_queries_unless_it_is_busy() {
        let (peers, preferred) = (&mut Peers::default(), &[node(1)]);
        assert_eq!(chosen(peers, 2, Here { preferred, ..here(9, 0) }), [1]);
        assert_eq!(chosen(peers, 4, Here { preferred, ..here(9, 0) }), [1]);
        peers.note_reply(node(1), BUSY, false, at(0));
        assert_eq!(chosen(peers, 2, Here { preferred, ..here(9, 1) }), [0]);
    }

    #[test]
    fn a_silent_node_gets_only_trials_until_it_answers() {
        let peers = &mut Peers::default();
        peers.note_reply(node(1), BUSY, false, at(9));
        peers.note_no_reply(node(0), at(1), at(11));
        peers.note_no_reply(node(1), at(1), at(11));
        assert_eq!(chosen(peers, 2, here(9, 12)), [1]);
        assert_eq!(chosen(peers, 2, here(9, 300)), [0, 1]);
        assert_eq!(chosen(peers, 2, here(9, 301)), [1]);
        peers.note_reply(node(0), Duration::ZERO, false, at(302));
        assert_eq!(chosen(peers, 2, here(9, 303)), [0]);
    }

    #[test]
    fn a_replica_is_avoided_just_after_a_refusal_and_while_its_link_is_bad() {
        let peers = &mut Peers::default();
        peers.note_reply(node(0), Duration::ZERO, true, at(0));
        assert_eq!(chosen(peers, 2, here(9, 1)), [1]);
        assert_eq!(chosen(peers, 2, here(9, 200)), [0]);
        assert_eq!(chosen(peers, 2, Here { bad_links: &[node(0)], ..here(9, 200) }), [1]);
    }

    #[test]
    fn an_overloaded_replica_gets_hedges_for_a_silent_one_but_not_for_a_late_one() {
        let (peers, first) = (&mut Peers::default(), Choice { node: node(0), is_trial: false });
        peers.note_reply(node(1), OVERLOADED_DELAY, false, at(0));
        assert!(!peers.take_hedge(first, node(1)));
        peers.note_no_reply(node(0), at(1), at(20));
        assert!(peers.take_hedge(first, node(1)));
    }

    #[test]
    fn only_a_small_share_of_queries_is_hedged() {
        let (peers, first) = (&mut Peers::default(), Choice { node: node(0), is_trial: false });
        let spend = |peers: &mut Peers| {
            std::iter::from_fn(|| peers.take_hedge(first, node(1)).then_some(())).count()
        };
        assert_eq!(spend(peers), 512);
        chosen(peers, 2, here(9, 0));
        assert!((4..=5).contains(&spend(peers)));
        assert!(peers.take_hedge(Choice { is_trial: true, ..first }, node(1)));
    }
}
