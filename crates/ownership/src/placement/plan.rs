//! An owner's memory of one namespace's followers: whom it has asked, and what they have replied.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_cluster::Incarnation;
use freshet_host::Instant;
use freshet_model::PinningStatus;

use super::decide::Standing;
use super::demand::{Demand, Load};
use super::messages::{Assignment, Duty, NodeLoad, ReplicaSet, Report, Usage};

/// A node that has declined or failed is not asked again for this long.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(15);
/// A follower has failed if it does not reply for this long,
const MAX_SILENCE: Duration = Duration::from_secs(5);
/// or takes longer to warm up than this, plus the time that its bytes need at this rate.
const MAX_WARMING: Duration = Duration::from_secs(60);
const MIN_WARMING_BYTES_PER_SECOND: u64 = 10 << 20;
/// Writes pause for a promotion, so it needs a report as recent as this.
const WARM_FOR: Duration = Duration::from_millis(500);
/// A replica whose node has gone is replaced only after this long, unless its cores may be needed.
/// The others have just taken on that node's work, and if it is only restarting it will be back.
const REPLACE_AFTER: Duration = Duration::from_secs(15);
/// Once a follower has been warming for this long, a second more makes little difference.
const URGENT_FOR: Duration = Duration::from_secs(10);
/// A namespace that keeps this many cores busy may need its followers' at any moment.
const HEAVY_CORES: f64 = 0.25;
/// While it lacks replicas, other nodes are asked this often how busy they are.
const INQUIRE_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A node that has it all cached, or follows it already, counts for this much less [strain](NodeLoad::strain).
const CACHED_BONUS: f64 = 0.05;
const FOLLOWING_BONUS: f64 = 0.1;
/// A node that has not said how busy it is counts as full.
const UNKNOWN_STRAIN: f64 = 1.0;

#[derive(Clone, Default)]
pub(crate) struct Plan {
    demand: Demand,
    followers: BTreeMap<Incarnation, Follower>,
    /// Who has declined or failed, and until when that stands.
    refusals: BTreeMap<Incarnation, (Standing, Instant)>,
    /// The [cost](Self::cost) of the other nodes that have answered an inquiry.
    prospects: BTreeMap<Incarnation, f64>,
    next_inquiry: Instant,
    shares_load: bool,
    /// When a node that had a replica last left, or began to.
    last_loss: Option<Instant>,
    /// The owner's own replica at the last tick.
    own: (Usage, NodeLoad),
}

#[derive(Clone)]
struct Follower {
    duty: Duty,
    /// When it last was ready, or else was first asked.
    last_ready: Instant,
    last_heard: Instant,
    report: Option<Report>,
    load: NodeLoad,
}

impl Follower {
    fn new(report: Option<Report>, now: Instant) -> Self {
        let load = NodeLoad::default();
        Self { duty: Duty::Standby, last_ready: now, last_heard: now, report, load }
    }

    fn is_ready(&self) -> bool {
        self.report.is_some_and(|report| report.is_ready)
    }
}

impl Plan {
    /// Carries on from the last owner, so that a change of owner drops no replica.
    pub fn inherit(last: &Assignment, me: Incarnation, now: Instant) -> Self {
        let shares_load = last.set.shares_load;
        let demand = Demand::new(last.demanded, last.for_load);
        let mut plan = Self { demand, shares_load, ..Self::default() };
        let duty = plan.usual_duty();
        for node in last.set.nodes().filter(|node| *node != me) {
            let report = Report { is_ready: node != last.set.owner, ..Report::default() };
            plan.followers.insert(node, Follower { duty, ..Follower::new(Some(report), now) });
        }
        plan
    }

    /// Takes in this tick's load. `steady_rate` is the rate of requests that earns a follower.
    pub(crate) fn update_demand(
        &mut self,
        own: (Usage, NodeLoad),
        (bytes, pinned): (u64, usize),
        nodes: usize,
        steady_rate: f64,
        now: Instant,
    ) {
        self.own = own;
        let (usage, ready_replicas) = (self.usage(), self.ready_replicas().count());
        let threads_each = self.threads() as f64 / ready_replicas as f64;
        let load = Load {
            relative_rate: usage.requests_per_second / steady_rate,
            queries_per_second: usage.offered.queries_per_second,
            share_of_threads: usage.offered.cores / threads_each.max(1.0),
            bytes,
            ready_replicas,
            nodes,
        };
        let before = self.for_load();
        self.demand.update(&load, now);
        if self.for_load() > before {
            // A node that had no room for a standby may have some for this.
            self.refusals.retain(|_, (standing, _)| *standing != Standing::Declined);
        }
        self.shares_load = self.for_load() > 1 || pinned > 1;
    }

    /// Forgets the followers that have gone or failed. `weight` is a node's, if it is a member.
    pub(crate) fn prune(
        &mut self,
        bytes: u64,
        weight: impl Fn(Incarnation) -> Option<u32>,
        now: Instant,
    ) {
        self.refusals.retain(|_, (_, until)| now < *until);
        self.prospects.retain(|_, _| now < self.next_inquiry + ASK_AGAIN_AFTER);
        let max_warming = MAX_WARMING + Duration::from_secs(bytes / MIN_WARMING_BYTES_PER_SECOND);
        self.followers.retain(|node, follower| {
            if weight(*node).is_none_or(|weight| weight == 0) {
                self.last_loss = Some(now);
            }
            let has_failed =
                now - follower.last_heard > MAX_SILENCE || now - follower.last_ready > max_warming;
            if has_failed {
                self.refusals.insert(*node, (Standing::Failed, now + ASK_AGAIN_AFTER));
            }
            weight(*node).is_some() && !has_failed
        });
    }

    pub(crate) fn standing(&self, node: Incarnation, now: Instant) -> Standing {
        let Some(follower) = self.followers.get(&node) else {
            return self.refusals.get(&node).map_or(Standing::NotAsked, |(standing, _)| *standing);
        };
        match follower.report {
            Some(report) if report.is_warm && now - follower.last_heard <= WARM_FOR => {
                Standing::Warm
            }
            Some(report) if report.is_ready => Standing::Ready,
            _ => Standing::Warming,
        }
    }

    /// How poor a choice `node` is for sharing the load. One that has been chosen stays so.
    pub(crate) fn cost(&self, node: Incarnation) -> f64 {
        match self.followers.get(&node) {
            Some(follower) if follower.duty == Duty::Load => f64::NEG_INFINITY,
            Some(follower) => follower.load.strain() - FOLLOWING_BONUS,
            None => self.prospects.get(&node).copied().unwrap_or(UNKNOWN_STRAIN),
        }
    }

    /// Whether to ask other nodes now what they would cost, which then counts as done.
    pub(crate) fn take_turn_to_inquire(&mut self, now: Instant) -> bool {
        let is_looking = self.demand.is_short() || 1 + self.followers.len() < self.for_load();
        let is_due = is_looking && now >= self.next_inquiry;
        if is_due {
            self.next_inquiry = now + INQUIRE_AGAIN_AFTER;
        }
        is_due
    }

    /// Takes in the reply to an inquiry, from a node that has this share of the namespace cached.
    pub(crate) fn hear_prospect(&mut self, node: Incarnation, load: NodeLoad, cached_share: f64) {
        self.prospects.insert(node, load.strain() - CACHED_BONUS * cached_share.min(1.0));
    }

    pub(crate) fn awaits_lost_follower(&self, now: Instant) -> bool {
        !self.needs_cores() && self.last_loss.is_some_and(|loss| now - loss < REPLACE_AFTER)
    }

    fn needs_cores(&self) -> bool {
        self.shares_load || self.usage().cores >= HEAVY_CORES
    }

    /// Whether queries may be waiting for its next step: to ask for followers, or to hear that they are ready.
    pub(crate) fn is_urgent(&self, now: Instant) -> bool {
        let is_coming = |it: &Follower| !it.is_ready() && now - it.last_ready < URGENT_FOR;
        self.demand.is_about_to_grow()
            || self.followers.values().any(is_coming) && self.needs_cores()
    }

    /// Notes that `node` is being asked to follow, and gives the duty to ask for. A last resort
    /// stays one for as long as it is the heir, or it would decline again.
    pub(crate) fn follow(&mut self, node: Incarnation, duty: Duty, now: Instant) -> Duty {
        let follower = self.followers.entry(node).or_insert(Follower::new(None, now));
        if (follower.duty, duty) != (Duty::LastResort, Duty::Heir) {
            follower.duty = duty;
        }
        follower.duty
    }

    pub(crate) fn unfollow(&mut self, node: Incarnation) {
        self.followers.remove(&node);
    }

    /// Takes in the reply to an offer of `duty`, in which `None` declines.
    pub(crate) fn hear(
        &mut self,
        node: Incarnation,
        duty: Duty,
        report: Option<Report>,
        load: NodeLoad,
        now: Instant,
    ) {
        let Some(follower) = self.followers.get_mut(&node) else { return };
        if report.is_some() {
            *follower = Follower { report, load, last_heard: now, ..*follower };
            if follower.is_ready() {
                follower.last_ready = now;
            }
        } else if duty == follower.duty {
            let standing =
                if duty == Duty::LastResort { Standing::Failed } else { Standing::Declined };
            self.followers.remove(&node);
            self.refusals.insert(node, (standing, now + ASK_AGAIN_AFTER));
        }
    }

    /// Every node that is being asked to follow, ready or not.
    pub(crate) fn followers(&self) -> impl Iterator<Item = (Incarnation, Duty)> {
        self.followers.iter().map(|(node, follower)| (*node, follower.duty))
    }

    /// Whether an heir has been asked, and if so, whether it has accepted.
    pub(crate) fn has_heir_accepted(&self) -> Option<bool> {
        let heir = self.followers.values().find(|follower| follower.duty.is_heir())?;
        Some(heir.report.is_some())
    }

    pub(crate) fn is_heir_warming(&self) -> bool {
        self.followers.values().any(|follower| follower.duty.is_heir() && !follower.is_ready())
    }

    pub fn demanded(&self) -> usize {
        self.demand.replicas()
    }

    /// Those of them that its load calls for.
    pub fn for_load(&self) -> usize {
        self.demand.for_load()
    }

    /// That of a follower which is no heir, until the next tick says otherwise.
    pub fn usual_duty(&self) -> Duty {
        if self.for_load() > 1 { Duty::Load } else { Duty::Standby }
    }

    /// Of all the ready replicas together.
    pub fn usage(&self) -> Usage {
        self.ready_replicas().map(|(usage, _)| usage).sum()
    }

    /// The [strain](NodeLoad::strain) of their nodes together.
    pub fn strain(&self) -> f64 {
        let offered_cores = self.ready_replicas().map(|(_, node)| node.offered_cores).sum();
        NodeLoad { offered_cores, threads: self.threads(), ..NodeLoad::default() }.strain()
    }

    fn threads(&self) -> usize {
        self.ready_replicas().map(|(_, node)| node.threads).sum()
    }

    pub fn set(&self, owner: Incarnation) -> ReplicaSet {
        let ready = self.followers.iter().filter(|(_, follower)| follower.is_ready());
        let followers = ready.map(|(node, _)| *node).collect();
        ReplicaSet { owner, followers, shares_load: self.shares_load }
    }

    pub fn status(&self, wall_time: i64) -> PinningStatus {
        PinningStatus {
            replicas: 1 + self.followers.len(),
            ready_replicas: self.ready_replicas().count(),
            utilization: (self.usage().cores / self.threads().max(1) as f64).min(1.0),
            updated_at: wall_time,
        }
    }

    fn ready_replicas(&self) -> impl Iterator<Item = (Usage, NodeLoad)> {
        let ready = self.followers.values().filter(|follower| follower.is_ready());
        let followers = ready.filter_map(|follower| Some((follower.report?.usage, follower.load)));
        std::iter::once(self.own).chain(followers)
    }
}

#[cfg(test)]
mod tests {
    use freshet_cluster::RosterVersion;

    use super::*;

    const PEER: Incarnation = Incarnation { admitted: RosterVersion(1), token: 1 };

    fn at(second: u64) -> Instant {
        Instant::after_boot(Duration::from_secs(second))
    }

    fn hear(plan: &mut Plan, duty: Duty, report: Option<Report>, second: u64) {
        plan.hear(PEER, duty, report, NodeLoad::default(), at(second));
    }

    fn standing(plan: &mut Plan, second: u64) -> Standing {
        plan.prune(0, |_| Some(1), at(second));
        plan.standing(PEER, at(second))
    }

    #[test]
    fn a_follower_is_warm_only_just_after_it_says_so_and_fails_if_it_falls_silent() {
        let plan = &mut Plan::default();
        plan.follow(PEER, Duty::Heir, at(0));
        assert!(plan.set(PEER).followers.is_empty());
        hear(
            plan,
            Duty::Heir,
            Some(Report { is_ready: true, is_warm: true, ..Report::default() }),
            1,
        );
        assert_eq!(plan.set(PEER).followers, [PEER]);
        let standings = [1, 2, 7, 22].map(|second| standing(plan, second));
        assert_eq!(
            standings,
            [Standing::Warm, Standing::Ready, Standing::Failed, Standing::NotAsked]
        );
    }

    #[test]
    fn a_follower_that_replies_but_never_gets_ready_fails() {
        let plan = &mut Plan::default();
        plan.follow(PEER, Duty::Heir, at(0));
        hear(plan, Duty::Heir, Some(Report::default()), 60);
        assert_eq!([standing(plan, 60), standing(plan, 61)], [Standing::Warming, Standing::Failed]);
    }

    #[test]
    fn a_late_refusal_of_a_lesser_offer_does_not_rule_a_last_resort_out() {
        let plan = &mut Plan::default();
        plan.follow(PEER, Duty::Heir, at(0));
        hear(plan, Duty::Heir, None, 0);
        assert_eq!(standing(plan, 0), Standing::Declined);
        plan.follow(PEER, Duty::LastResort, at(0));
        hear(plan, Duty::Heir, None, 0);
        assert_eq!(plan.follow(PEER, Duty::Heir, at(0)), Duty::LastResort);
        hear(plan, Duty::LastResort, None, 0);
        assert_eq!(standing(plan, 0), Standing::Failed);
    }

    #[test]
    fn only_a_light_namespace_waits_for_a_lost_follower_to_come_back() {
        let plan = &mut Plan::default();
        plan.follow(PEER, Duty::Standby, at(0));
        plan.prune(0, |_| None, at(1));
        assert!(plan.awaits_lost_follower(at(15)) && !plan.awaits_lost_follower(at(16)));
        plan.own.0.cores = 1.0;
        assert!(!plan.awaits_lost_follower(at(2)));
    }
}
