//! How many replicas a namespace's load calls for, its owner included.
//!
//! A namespace in steady use gets two. The number doubles whenever most of its replicas are busy and
//! it is a good part of the reason, so nobody has to say what a node can serve. It falls once the
//! load has halved. Between those two conditions nothing changes, which is what prevents flapping.

use std::time::Duration;

use freshet_host::Instant;

/// The reason for more replicas must last for this long, so that a burst adds none.
const GROW_AFTER: Duration = Duration::from_millis(1500);
/// Replicas that are far behind are multiplied by this much rather than doubled, since each step
/// takes as long as warming does.
const GROWTH_IF_SWAMPED: usize = 4;
/// The first follower costs a download of the namespace, which a short spell of use does not repay.
/// So a spell must have had as many requests as this many seconds at the steady rate bring, or have
/// kept a core busy for this long.
const MIN_STEADY_SECONDS: f64 = 40.0;
const MIN_CORE_SECONDS: f64 = 10.0;
/// Load must stay low for this long before replicas are dropped.
const SHRINK_AFTER: Duration = Duration::from_secs(20);
/// If no replica has been busy for this long, one is dropped even though the load has not fallen.
/// What made them busy may have been another namespace, or a slow machine.
const TRY_FEWER_AFTER: Duration = Duration::from_secs(600);
/// A namespace is not spread further if it is less than this share of its replicas' work.
const MIN_SHARE_OF_LOAD: f64 = 0.1;
/// One that is this share of a swamped owner's work for this long need not repay its first followers.
const SPIKE_SHARE_OF_LOAD: f64 = 0.25;
const SPIKE_AFTER: Duration = Duration::from_millis(600);
/// A namespace gets a spare replica if for this long the loss of one would take the other replicas' nodes
/// past this share of their threads, and add at least so much. The rest of their time goes to the network.
const SPARE_AFTER: Duration = Duration::from_secs(3);
const FULL_SHARE_OF_THREADS: f64 = 0.7;
const MIN_ADDED_SHARE_OF_THREADS: f64 = 0.2;
/// A namespace stops counting as in steady use below this share of the rate that made it so.
const CALM_SHARE_OF_RATE: f64 = 0.25;
/// The replicas that remain after a drop have room for this many times the load.
const HEADROOM: f64 = 1.5;

/// A namespace's load at one moment, over all its replicas.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Load {
    /// Its requests a second, over the rate at which a namespace counts as in steady use.
    pub relative_rate: f64,
    /// The cores that it keeps busy.
    pub cores: f64,
    /// The cores that all namespaces keep busy on the same nodes.
    pub node_cores: f64,
    /// All the threads that those nodes have for searching.
    pub node_threads: usize,
    pub ready_replicas: usize,
    pub busy_replicas: usize,
    /// Those of the busy ones that are at or near the point of refusing queries.
    pub swamped_replicas: usize,
    /// How many replicas there could be.
    pub nodes: usize,
}

impl Load {
    /// Whether so many `replicas`, on nodes like the present ones, could not do without one of them.
    fn needs_all_of(&self, replicas: usize) -> bool {
        if replicas < 2 || self.node_threads == 0 {
            return false;
        }
        let threads = self.node_threads as f64 / self.ready_replicas as f64;
        let other_cores = (self.node_cores - self.cores) / self.ready_replicas as f64;
        let [before, after] = [replicas, replicas - 1].map(|count| self.cores / count as f64);
        other_cores + after > FULL_SHARE_OF_THREADS * threads
            && after - before > MIN_ADDED_SHARE_OF_THREADS * threads
    }
}

#[derive(Clone, Debug)]
pub(super) struct Demand {
    replicas: usize,
    /// The most cores that this number of replicas has had to give.
    peak_cores: f64,
    /// The present spell of use without a follower, as a share of what repays one.
    repaid: f64,
    last_update: Option<Instant>,
    steady_since: Option<Instant>,
    overloaded_since: Option<Instant>,
    spike_since: Option<Instant>,
    spareless_since: Option<Instant>,
    low_since: Option<Instant>,
    calm_since: Option<Instant>,
    /// When it last called for more replicas than were ready.
    last_growth: Option<Instant>,
}

impl Default for Demand {
    fn default() -> Self {
        Self::new(1)
    }
}

/// Whether `holds` has been true at every call for `period`.
fn has_lasted(since: &mut Option<Instant>, holds: bool, period: Duration, now: Instant) -> bool {
    *since = holds.then(|| since.unwrap_or(now));
    since.is_some_and(|since| now - since >= period)
}

impl Demand {
    pub fn new(replicas: usize) -> Self {
        Self {
            replicas: replicas.max(1),
            peak_cores: 0.0,
            repaid: 0.0,
            last_update: None,
            steady_since: None,
            overloaded_since: None,
            spike_since: None,
            spareless_since: None,
            low_since: None,
            calm_since: None,
            last_growth: None,
        }
    }

    pub fn replicas(&self) -> usize {
        self.replicas
    }

    /// Whether its replicas have just become too busy, so that it may be about to call for more.
    pub fn is_about_to_grow(&self) -> bool {
        self.spike_since.is_some()
    }

    /// Whether its replicas have lately been too busy.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        self.last_growth.is_some_and(|grown| now - grown < SHRINK_AFTER)
    }

    pub fn update(&mut self, load: &Load, now: Instant) {
        self.peak_cores = self.peak_cores.max(load.cores);
        let is_overloaded = 2 * load.busy_replicas > load.ready_replicas
            && load.cores > MIN_SHARE_OF_LOAD * load.node_cores;
        let is_unused = load.relative_rate < CALM_SHARE_OF_RATE && !is_overloaded;
        let has_halved = self.replicas > 2 && load.cores < self.peak_cores / 2.0;
        let is_low = is_unused || has_halved && !is_overloaded;

        let is_steady =
            has_lasted(&mut self.steady_since, load.relative_rate >= 1.0, GROW_AFTER, now);
        let should_grow = has_lasted(&mut self.overloaded_since, is_overloaded, GROW_AFTER, now);
        let should_shrink = has_lasted(&mut self.low_since, is_low, SHRINK_AFTER, now);
        let is_calm = load.busy_replicas == 0;
        let may_try_fewer = has_lasted(&mut self.calm_since, is_calm, TRY_FEWER_AFTER, now);
        let is_swamped = load.swamped_replicas == load.ready_replicas;
        // Queries are being refused for its sake, which costs more than any download.
        let is_spike = self.replicas == 1
            && load.nodes > 1
            && is_swamped
            && load.cores > SPIKE_SHARE_OF_LOAD * load.node_cores;
        let is_spike = has_lasted(&mut self.spike_since, is_spike, SPIKE_AFTER, now);
        let lacks_spare = load.ready_replicas == self.replicas && load.needs_all_of(self.replicas);
        let lacks_spare = has_lasted(&mut self.spareless_since, lacks_spare, SPARE_AFTER, now);
        if self.replicas == 1 && !self.repays_a_follower(load, is_overloaded, now) && !is_spike {
            return;
        }
        if should_grow || is_spike {
            let growth = if is_swamped { GROWTH_IF_SWAMPED } else { 2 };
            // From those that are ready, or it would go on doubling while nodes warm up or decline.
            self.resize((growth * load.ready_replicas).min(load.nodes).max(self.replicas), load);
            self.last_growth = Some(now);
        } else if should_shrink && is_unused {
            self.resize(1, load);
        } else if should_shrink {
            let needed = self.replicas as f64 * HEADROOM * load.cores / self.peak_cores;
            self.resize((needed.ceil() as usize).clamp(2, self.replicas - 1), load);
        } else if lacks_spare && self.replicas < load.nodes {
            self.resize(self.replicas + 1, load);
        } else if may_try_fewer && self.replicas > 2 && !load.needs_all_of(self.replicas - 1) {
            self.resize(self.replicas - 1, load);
        } else if is_steady && self.replicas < 2 {
            self.resize(2, load);
        }
    }

    fn repays_a_follower(&mut self, load: &Load, is_overloaded: bool, now: Instant) -> bool {
        let seconds = (now - self.last_update.replace(now).unwrap_or(now)).as_secs_f64();
        let rate = (load.relative_rate / MIN_STEADY_SECONDS).max(load.cores / MIN_CORE_SECONDS);
        let spell_goes_on = load.relative_rate >= 1.0 || is_overloaded;
        self.repaid = if spell_goes_on { self.repaid + rate * seconds } else { 0.0 };
        self.repaid >= 1.0
    }

    fn resize(&mut self, replicas: usize, load: &Load) {
        *self = Self { peak_cores: load.cores, ..Self::new(replicas) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes of one core, which other namespaces leave alone, and replicas that are ready at once.
    #[derive(Default)]
    struct Story {
        demand: Demand,
        second: u64,
    }

    impl Story {
        fn step(&mut self, load: Load) -> usize {
            self.second += 1;
            self.demand.update(&load, Instant::after_boot(Duration::from_secs(self.second)));
            self.demand.replicas()
        }

        fn load(&self, offered_cores: f64) -> Load {
            let replicas = self.demand.replicas();
            let cores = offered_cores.min(replicas as f64);
            Load {
                relative_rate: offered_cores * 100.0,
                cores,
                node_cores: cores,
                node_threads: 0,
                ready_replicas: replicas,
                busy_replicas: if cores > 0.8 * replicas as f64 { replicas } else { 0 },
                swamped_replicas: 0,
                nodes: 32,
            }
        }

        /// The numbers of replicas that it passes through.
        fn offer(&mut self, seconds: u64, cores: impl Fn(u64) -> f64) -> Vec<usize> {
            let mut counts: Vec<_> =
                (0..seconds).map(|second| self.step(self.load(cores(second)))).collect();
            counts.dedup();
            counts
        }
    }

    #[test]
    fn replicas_follow_the_load_up_and_down() {
        let mut story = Story::default();
        assert_eq!(story.offer(60, |_| 0.005), [1]);
        assert_eq!(story.offer(60, |_| 0.5), [1, 2]);
        assert_eq!(story.offer(12, |_| 10.0), [2, 4, 8, 16]);
        assert_eq!(story.offer(60, |_| 2.0), [16, 5]);
        assert_eq!(story.offer(25, |_| 0.0), [5, 1]);
    }

    #[test]
    fn a_load_that_swings_or_comes_in_bursts_changes_nothing() {
        let mut story = Story::default();
        story.offer(30, |_| 5.0);
        assert_eq!(story.offer(500, |second| if second % 30 < 15 { 5.0 } else { 0.0 }), [8]);
        assert_eq!(story.offer(500, |second| if second % 100 < 50 { 5.0 } else { 3.0 }).len(), 2);
        let mut story = Story::default();
        assert_eq!(story.offer(500, |second| if second % 10 == 9 { 9.0 } else { 0.5 }), [1, 2]);
    }

    #[test]
    fn short_spells_of_use_get_no_follower_however_many_there_are() {
        let mut story = Story::default();
        assert_eq!(story.offer(500, |second| if second % 20 < 10 { 0.03 } else { 0.0 }), [1]);
        assert_eq!(story.offer(20, |_| 0.03), [1, 2]);
    }

    #[test]
    fn a_swamped_owner_does_not_start_with_just_one_follower() {
        let mut story = Story::default();
        let swamped = Load { swamped_replicas: 1, ..story.load(9.0) };
        assert_eq!([(); 3].map(|()| story.step(swamped)), [1, 4, 4]);
    }

    #[test]
    fn a_spike_on_a_small_node_does_not_wait_until_it_has_repaid_a_follower() {
        let mut story = Story::default();
        let spike = Load { swamped_replicas: 1, relative_rate: 2.0, ..story.load(9.0) };
        assert_eq!([(); 3].map(|()| story.step(spike)), [1, 4, 4]);
    }

    #[test]
    fn a_namespace_keeps_a_spare_replica_if_it_could_not_do_without_one() {
        let settled = |cores, threads| {
            let mut story = Story { demand: Demand::new(2), second: 0 };
            let step = |_| {
                let node_threads = threads * story.demand.replicas();
                story.step(Load { node_threads, ..story.load(cores) })
            };
            let mut counts = Vec::from_iter((0..2_000).map(step));
            counts.dedup();
            counts
        };
        assert_eq!(
            [settled(0.6, 1), settled(1.1, 8), settled(1.1, 1)],
            [vec![2], vec![2], vec![2, 3]]
        );
    }

    #[test]
    fn nothing_is_added_while_it_would_not_help() {
        let mut story = Story { demand: Demand::new(2), second: 0 };
        let overloaded = story.load(9.0);
        let useless = [
            Load { node_cores: 50.0, ..overloaded },
            Load { busy_replicas: 1, ..overloaded },
            Load { nodes: 2, ..overloaded },
            Load { ready_replicas: 1, busy_replicas: 1, ..overloaded },
        ];
        for load in useless {
            assert!((0..10).all(|_| story.step(load) == 2), "{load:?}");
        }
    }

    #[test]
    fn replicas_that_were_never_needed_are_given_back_slowly() {
        let mut story = Story { demand: Demand::new(4), second: 0 };
        assert_eq!(story.offer(590, |_| 0.5), [4]);
        assert_eq!(story.offer(3000, |_| 0.5), [4, 3, 2]);
    }
}
