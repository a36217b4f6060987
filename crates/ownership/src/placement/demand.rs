//! How many replicas a namespace's load calls for, its owner included.
//!
//! One rule decides that: a namespace that is offered `n` nodes' worth of work gets `n + √n` replicas,
//! as a call centre is staffed. The root is the slack for bursts and for the loss of one.
//!
//! Work is processor time, and refused queries count as if they had been answered. How long searches
//! wait plays no part, or a slow node would have each of its namespaces ask for more.
//!
//! Apart from its load, a namespace in steady use gets one follower in case its owner fails.

use std::time::Duration;

use freshet_host::Instant;

/// A node can be full when searches take this share of its threads. The rest is the network and the disk.
const SEARCH_SHARE_OF_NODE: f64 = 0.25;
/// New replicas must be paid for, so that a burst adds none: one must have been lacking for this
/// long, and for a second more for each so many bytes that it would download.
const MIN_PRICE: Duration = Duration::from_millis(500);
const BYTES_PER_SECOND_OF_PRICE: f64 = 1e9;
/// However many are lacking, it takes this many queries, since one long search can look like a flood.
const MIN_QUERIES: f64 = 16.0;
/// And it takes this long, in which other nodes say how busy they are.
const GROW_AFTER: Duration = Duration::from_millis(250);
/// The replicas are at most this many times those that are ready. Queries that read the bucket cost
/// several times as much, so a cold namespace overrates its load.
const MAX_GROWTH: usize = 4;
/// Replicas are dropped once fewer would have done for this long, with this many times the load.
const SHRINK_AFTER: Duration = Duration::from_secs(20);
const HEADROOM: f64 = 2.0;

/// A follower for failures costs a download too. So a spell of use must have had as many requests as
/// this many seconds at the steady rate bring, and must have lasted for the second of these.
const MIN_STEADY_SECONDS: f64 = 40.0;
const MIN_STEADY_SPELL: Duration = Duration::from_millis(1500);
/// A namespace stops counting as in steady use below this share of the rate that made it so.
const CALM_SHARE_OF_RATE: f64 = 0.25;

/// A namespace's load at one moment, over all its replicas.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Load {
    /// Its requests a second, over the rate at which a namespace counts as in steady use.
    pub relative_rate: f64,
    /// The queries that it is offered.
    pub queries_per_second: f64,
    /// The cores that their searches would keep busy, over the threads of one of its nodes.
    pub share_of_threads: f64,
    /// What a new replica downloads.
    pub bytes: u64,
    pub ready_replicas: usize,
    /// How many replicas there could be.
    pub nodes: usize,
}

fn replicas_for(share_of_threads: f64) -> f64 {
    let nodes = share_of_threads / SEARCH_SHARE_OF_NODE;
    nodes + nodes.sqrt()
}

#[derive(Clone, Debug)]
pub(super) struct Demand {
    for_load: usize,
    shortage: Option<Shortage>,
    /// Since when fewer would have done, and the most that it has needed since.
    surplus: Option<(Instant, usize)>,
    is_steady: bool,
    /// The spell that may change that: when it began, and its requests in seconds at the steady rate.
    spell: Option<(Instant, f64)>,
    last_update: Option<Instant>,
}

/// A spell with too few replicas.
#[derive(Clone, Copy, Debug)]
struct Shortage {
    since: Instant,
    queries: f64,
    /// In seconds for which one replica has yet to be lacking.
    unpaid: f64,
    /// How many are lacking now.
    lacking: f64,
}

impl Default for Demand {
    fn default() -> Self {
        Self::new(1, 1)
    }
}

impl Demand {
    /// With so many `replicas`, of which so many are `for_load`.
    pub fn new(replicas: usize, for_load: usize) -> Self {
        Self {
            for_load: for_load.max(1),
            shortage: None,
            surplus: None,
            is_steady: replicas > 1,
            spell: None,
            last_update: None,
        }
    }

    pub fn replicas(&self) -> usize {
        self.for_load.max(1 + usize::from(self.is_steady))
    }

    /// Those of them that its load calls for.
    pub fn for_load(&self) -> usize {
        self.for_load
    }

    /// Whether it will call for more if its load lasts.
    pub fn is_short(&self) -> bool {
        self.shortage.is_some()
    }

    /// Whether that is a second away at most.
    pub fn is_about_to_grow(&self) -> bool {
        self.shortage.is_some_and(|it| it.lacking >= it.unpaid)
    }

    pub fn update(&mut self, load: &Load, now: Instant) {
        let seconds = (now - self.last_update.replace(now).unwrap_or(now)).as_secs_f64();
        self.grow(load, seconds, now);
        self.shrink(load, now);
        self.judge_use(load.relative_rate, seconds, now);
    }

    fn grow(&mut self, load: &Load, seconds: f64, now: Instant) {
        let most = load.nodes.min(MAX_GROWTH * load.ready_replicas);
        let needed = replicas_for(load.share_of_threads).min(most as f64);
        let lacking = needed - self.for_load as f64;
        if lacking <= 0.0 {
            self.shortage = None;
            return;
        }
        let price = MIN_PRICE.as_secs_f64() + load.bytes as f64 / BYTES_PER_SECOND_OF_PRICE;
        let first = Shortage { since: now, queries: 0.0, unpaid: price, lacking };
        let shortage = self.shortage.get_or_insert(first);
        shortage.queries += load.queries_per_second * seconds;
        (shortage.unpaid, shortage.lacking) = (shortage.unpaid - lacking * seconds, lacking);
        let is_paid = shortage.unpaid <= 0.0 && shortage.queries >= MIN_QUERIES;
        if is_paid && now - shortage.since >= GROW_AFTER {
            (self.for_load, self.shortage) = (needed.ceil() as usize, None);
        }
    }

    fn shrink(&mut self, load: &Load, now: Instant) {
        let ample = (replicas_for(HEADROOM * load.share_of_threads).ceil() as usize).max(1);
        let (since, most) = self.surplus.unwrap_or((now, ample));
        self.surplus = (ample < self.for_load).then_some((since, most.max(ample)));
        if let Some((_, most)) = self.surplus.take_if(|_| now - since >= SHRINK_AFTER) {
            self.for_load = most;
        }
    }

    fn judge_use(&mut self, relative_rate: f64, seconds: f64, now: Instant) {
        let would_change =
            if self.is_steady { relative_rate < CALM_SHARE_OF_RATE } else { relative_rate >= 1.0 };
        let (since, earlier) = self.spell.unwrap_or((now, 0.0));
        let repaid = earlier + relative_rate * seconds;
        let has_lasted = match self.is_steady {
            true => now - since >= SHRINK_AFTER,
            false => now - since >= MIN_STEADY_SPELL && repaid >= MIN_STEADY_SECONDS,
        };
        self.spell = (would_change && !has_lasted).then_some((since, repaid));
        self.is_steady ^= would_change && has_lasted;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes of two threads, queries of a millisecond, and replicas that are ready at once.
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
            Load {
                relative_rate: offered_cores * 100.0,
                queries_per_second: offered_cores * 1000.0,
                share_of_threads: offered_cores / 2.0,
                bytes: 0,
                ready_replicas: self.demand.replicas(),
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
        assert_eq!(story.offer(60, |_| 0.1), [1, 2]);
        assert_eq!(story.demand.for_load(), 1);
        assert_eq!(story.offer(12, |_| 10.0), [2, 8, 25]);
        assert_eq!(story.offer(60, |_| 2.0), [25, 11]);
        assert_eq!(story.offer(25, |_| 0.0), [11, 1]);
    }

    #[test]
    fn a_load_that_swings_or_comes_in_bursts_changes_nothing() {
        let mut story = Story::default();
        story.offer(30, |_| 5.0);
        assert_eq!(story.offer(500, |second| if second % 30 < 15 { 5.0 } else { 0.0 }), [14]);
        assert_eq!(story.offer(500, |second| if second % 100 < 50 { 5.0 } else { 3.0 }), [14]);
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
    fn a_spike_on_a_small_node_does_not_wait_until_it_has_repaid_a_follower() {
        let mut story = Story::default();
        let spike = Load { relative_rate: 2.0, ..story.load(9.0) };
        assert_eq!([(); 3].map(|()| story.step(spike)), [1, 4, 4]);
    }

    #[test]
    fn a_namespace_can_do_without_any_one_of_the_replicas_for_its_load() {
        for cores in [0.6, 1.1, 3.0, 9.0] {
            let replicas = *Story::default().offer(30, |_| cores).last().unwrap();
            assert!(
                cores / 2.0 / (replicas - 1) as f64 <= SEARCH_SHARE_OF_NODE,
                "{cores}: {replicas}"
            );
        }
    }

    #[test]
    fn a_large_namespace_must_be_short_of_replicas_for_longer() {
        let seconds_until_growth = |bytes| {
            let mut story = Story::default();
            let load = Load { bytes, relative_rate: 0.0, ..story.load(0.5) };
            (0..100).position(|_| story.step(load) > 1)
        };
        assert_eq!([0, 10_000_000_000].map(seconds_until_growth), [Some(1), Some(11)]);
    }

    #[test]
    fn nothing_is_added_while_it_would_not_help() {
        let mut story = Story { demand: Demand::new(4, 4), second: 0 };
        let overloaded = story.load(9.0);
        let useless = [
            Load { nodes: 4, ..overloaded },
            Load { ready_replicas: 1, ..overloaded },
            Load { queries_per_second: 1.0, ..overloaded },
        ];
        for load in useless {
            assert!((0..10).all(|_| story.step(load) == 4), "{load:?}");
        }
    }
}
