//! An owner's record of one namespace's followers, and each round's decision on who they should be.

use std::time::Duration;

use freshet_cluster::Incarnation;
use freshet_host::Instant;
use freshet_model::PinningStatus;

use super::demand::{Demand, Load};
use super::messages::{Assignment, NodeLoad, ReplicaSet, Report};
use super::placement::{Candidate, choose_followers};

/// A node that has declined is not asked again for this long.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(15);
/// A follower that takes longer than this to warm up is no longer waited for.
const MAX_WARMING: Duration = Duration::from_secs(60);
/// A replica whose node has gone is replaced only after this long, unless its cores are needed. The
/// others have just taken on that node's work, and if it is only restarting it will be back by then.
const REPLACE_AFTER: Duration = Duration::from_secs(15);

#[derive(Clone, Default)]
pub(crate) struct Plan {
    demand: Demand,
    followers: Vec<Follower>,
    /// Who has declined, and until when that stands. At most one for each member.
    declined: Vec<(Incarnation, Instant)>,
    shares_load: bool,
    /// When a node that had a replica last left, or began to.
    last_loss: Option<Instant>,
    /// The owner's own replica at the last round.
    own: (Report, NodeLoad),
}

#[derive(Clone)]
struct Follower {
    node: Incarnation,
    since: Instant,
    is_for_load: bool,
    report: Report,
    load: NodeLoad,
}

/// What the owner knows at the start of a round.
pub(crate) struct Facts {
    pub now: Instant,
    pub own_report: Report,
    pub own_load: NodeLoad,
    /// The rate of requests from which a namespace has a follower.
    pub steady_requests_per_second: f64,
    /// The least number of replicas that the user asked for, or zero.
    pub pinned: usize,
    /// The nodes in the cluster.
    pub nodes: usize,
}

impl Follower {
    fn new(node: Incarnation, is_ready: bool, since: Instant) -> Self {
        let report = Report { is_ready, ..Report::default() };
        Self { node, since, is_for_load: false, report, load: NodeLoad::default() }
    }

    fn is_warming(&self, now: Instant) -> bool {
        !self.report.is_ready && now - self.since < MAX_WARMING
    }
}

impl Plan {
    /// Carries on from the last owner, so that a change of owner drops no replica.
    pub fn inherit(last: &Assignment, me: Incarnation, now: Instant) -> Self {
        let follower = |node| Follower::new(node, node != last.set.owner, now);
        let followers = last.set.nodes().filter(|node| *node != me).map(follower).collect();
        let (demand, shares_load) = (Demand::new(last.demanded), last.set.shares_load);
        Self { demand, followers, shares_load, ..Self::default() }
    }

    /// Takes in the round's load. False if the namespace neither has followers nor needs any.
    pub fn update_demand(&mut self, facts: &Facts) -> bool {
        self.own = (facts.own_report, facts.own_load);
        let mut load = Load { nodes: facts.nodes, ..Load::default() };
        for (report, node) in self.ready_replicas() {
            load.relative_rate += report.requests_per_second / facts.steady_requests_per_second;
            load.cores += report.cores;
            load.node_cores += node.cores;
            load.ready_replicas += 1;
            load.busy_replicas += usize::from(node.is_busy());
            load.swamped_replicas += usize::from(node.is_swamped());
        }
        load.has_warming_replicas = self.followers.iter().any(|it| it.is_warming(facts.now));
        self.demand.update(&load, facts.now);
        self.shares_load = self.demand.replicas() > 2 || facts.pinned > 1;
        self.demand.replicas().max(facts.pinned) > 1 || !self.followers.is_empty()
    }

    /// Chooses the followers from `ranked`, which has the other nodes that take namespaces.
    pub fn update_followers(
        &mut self,
        facts: &Facts,
        owner_zone: Option<&str>,
        mut ranked: Vec<Candidate>,
        is_member: impl Fn(Incarnation) -> bool,
    ) {
        let now = facts.now;
        if self.followers.iter().any(|it| ranked.iter().all(|other| other.node != it.node)) {
            self.last_loss = Some(now);
        }
        self.followers.retain(|follower| is_member(follower.node));
        self.declined.retain(|(_, until)| now < *until);
        ranked.retain(|candidate| self.declined.iter().all(|(node, _)| *node != candidate.node));
        let replicas = self.demand.replicas().max(facts.pinned);
        let is_following = |node| self.followers.iter().any(|it| it.node == node);
        let can_wait = !self.shares_load && !self.demand.is_overloaded(now);
        if can_wait && self.last_loss.is_some_and(|loss| now - loss < REPLACE_AFTER) {
            ranked.retain(|candidate| is_following(candidate.node));
        }
        let choice = choose_followers(replicas, owner_zone, &ranked, is_following);

        let mut chosen = Vec::new();
        for (index, node) in choice.nodes.into_iter().enumerate() {
            let known = self.followers.iter().position(|it| it.node == node);
            let follower = match known {
                Some(known) => self.followers.remove(known),
                None => Follower::new(node, false, now),
            };
            let is_for_load = index >= choice.for_failures && index + 1 >= facts.pinned;
            chosen.push(Follower { is_for_load, ..follower });
        }
        // A follower that is being replaced stays until its replacement is ready.
        if chosen.iter().any(|follower| follower.is_warming(now)) {
            chosen.extend(self.followers.drain(..).filter(|it| it.report.is_ready));
        }
        self.followers = chosen;
    }

    /// Takes in a follower's reply, in which `None` declines.
    pub fn hear(
        &mut self,
        node: Incarnation,
        report: Option<Report>,
        load: NodeLoad,
        now: Instant,
    ) {
        let Some(index) = self.followers.iter().position(|it| it.node == node) else { return };
        match report {
            Some(report) => {
                (self.followers[index].report, self.followers[index].load) = (report, load)
            }
            None => {
                self.followers.remove(index);
                self.declined.push((node, now + ASK_AGAIN_AFTER));
            }
        }
    }

    /// Each follower, ready or not, and whether it is wanted only for its cores.
    pub fn followers(&self) -> impl Iterator<Item = (Incarnation, bool)> {
        self.followers.iter().map(|follower| (follower.node, follower.is_for_load))
    }

    pub fn demanded(&self) -> usize {
        self.demand.replicas()
    }

    pub fn set(&self, owner: Incarnation) -> ReplicaSet {
        let ready = self.followers.iter().filter(|follower| follower.report.is_ready);
        let followers = ready.map(|follower| follower.node).collect();
        ReplicaSet { owner, followers, shares_load: self.shares_load }
    }

    pub fn status(&self, wall_time: i64) -> PinningStatus {
        let cores: f64 = self.ready_replicas().map(|(report, _)| report.cores).sum();
        let threads: usize = self.ready_replicas().map(|(_, node)| node.threads).sum();
        PinningStatus {
            replicas: 1 + self.followers.len(),
            ready_replicas: self.ready_replicas().count(),
            utilization: (cores / threads.max(1) as f64).min(1.0),
            updated_at: wall_time,
        }
    }

    fn ready_replicas(&self) -> impl Iterator<Item = (Report, NodeLoad)> {
        let ready = self.followers.iter().filter(|follower| follower.report.is_ready);
        std::iter::once(self.own).chain(ready.map(|follower| (follower.report, follower.load)))
    }
}

#[cfg(test)]
mod tests {
    use super::super::placement::tests::node;
    use super::*;

    const READY: Report = Report { is_ready: true, requests_per_second: 0.0, cores: 0.0 };

    fn at(second: u64) -> Instant {
        Instant::after_boot(Duration::from_secs(second))
    }

    /// One round of a namespace that nobody uses. Gives the nodes that are asked to follow.
    fn round(plan: &mut Plan, second: u64, pinned: usize, ranked: &[u64]) -> Vec<u64> {
        let facts = Facts {
            now: at(second),
            own_report: READY,
            own_load: NodeLoad::default(),
            steady_requests_per_second: 10.0,
            pinned,
            nodes: 1 + ranked.len(),
        };
        if plan.update_demand(&facts) {
            let ranked = ranked.iter().map(|token| Candidate { node: node(*token), zone: None });
            plan.update_followers(&facts, None, ranked.collect(), |_| true);
        }
        plan.followers().map(|(node, _)| node.token).collect()
    }

    #[test]
    fn pinning_is_a_floor_and_routers_hear_only_of_followers_that_are_ready() {
        let plan = &mut Plan::default();
        assert!(round(plan, 0, 1, &[1, 2, 3]).is_empty());
        assert_eq!(round(plan, 1, 3, &[1, 2, 3]), [1, 2]);
        plan.hear(node(2), Some(READY), NodeLoad::default(), at(1));
        assert_eq!(plan.set(node(0)).followers, [node(2)]);
        assert_eq!(round(plan, 900, 3, &[1, 2, 3]), [1, 2]);
        assert!(round(plan, 901, 0, &[1, 2, 3]).is_empty());
    }

    #[test]
    fn a_node_that_declines_is_replaced_and_later_asked_again() {
        let plan = &mut Plan::default();
        round(plan, 0, 2, &[1, 2]);
        plan.hear(node(1), None, NodeLoad::default(), at(0));
        assert_eq!(round(plan, 1, 2, &[1, 2]), [2]);
        plan.hear(node(2), Some(READY), NodeLoad::default(), at(1));
        assert_eq!(round(plan, 15, 2, &[1, 2]), [1, 2]);
        plan.hear(node(1), Some(READY), NodeLoad::default(), at(15));
        assert_eq!(round(plan, 16, 2, &[1, 2]), [1]);
    }

    fn inherited(followers: &[u64], demanded: usize) -> Plan {
        let followers = followers.iter().copied().map(node).collect();
        let last = Assignment {
            name: freshet_model::Name::new("a").unwrap(),
            epoch: 1,
            set: ReplicaSet { owner: node(0), followers, shares_load: demanded > 2 }.into(),
            demanded,
            residency: Default::default(),
            is_for_load: false,
        };
        Plan::inherit(&last, node(1), at(0))
    }

    #[test]
    fn a_lost_replica_is_replaced_only_after_a_while_and_an_owner_that_stays_follows_at_once() {
        let plan = &mut inherited(&[1], 2);
        assert!(round(plan, 1, 0, &[2, 3]).is_empty());
        assert_eq!(round(plan, 16, 0, &[2, 3]), [2]);
        assert_eq!(round(&mut inherited(&[1], 2), 1, 0, &[0, 2]), [0]);
    }

    #[test]
    fn a_new_owner_keeps_the_followers_of_the_last() {
        let plan = &mut inherited(&[1, 2, 4], 3);
        assert_eq!(round(plan, 1, 0, &[2, 3, 4]), [2, 4]);
    }
}
