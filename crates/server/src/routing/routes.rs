//! Which nodes answer for each recently used namespace. A lone owner is a set of one.
//!
//! It is learned from replies and from this node's own followers, and is only ever a hint: a wrong one costs a redirection.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_cluster::Incarnation;
use freshet_model::Name;
use freshet_ownership::ReplicaSet;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, UnitWeighter};

use super::zones::{Side, Sides};

const MAX_NAMES: usize = 65_536;
/// A query is hedged once it has taken this many times the usual, and never sooner than the least.
const HEDGE_AFTER_USUAL_TIMES: u32 = 4;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(15);
/// The usual time is a moving average over about this many queries.
const AVERAGED_QUERIES: u64 = 32;

pub(super) struct Routes(Cache<Name, Arc<Route>>);

pub(super) struct Route {
    pub set: ReplicaSet,
    usual_micros: AtomicU64,
    pub sides: Sides,
}

impl Default for Routes {
    /// Clients choose the names, so their hashes are seeded at random. With a single shard, what is
    /// evicted does not depend on the hashes, and a simulation still replays.
    fn default() -> Self {
        let options = OptionsBuilder::new()
            .estimated_items_capacity(MAX_NAMES)
            .weight_capacity(MAX_NAMES as u64)
            .shards(1)
            .build()
            .expect("the options are complete");
        let (hasher, lifecycle) = (Default::default(), DefaultLifecycle::default());
        Self(Cache::with_options(options, UnitWeighter, hasher, lifecycle))
    }
}

impl Routes {
    pub fn get(&self, name: &Name) -> Option<Arc<Route>> {
        self.0.get(name)
    }

    pub fn learn(&self, name: &Name, set: ReplicaSet) {
        let usual_micros = self.get(name).map_or(0, |old| old.usual_micros.load(Relaxed));
        self.0.insert(
            name.clone(),
            Arc::new(Route { set, usual_micros: usual_micros.into(), sides: Sides::default() }),
        );
    }

    /// Followers outlast their owner, so they are kept.
    pub fn learn_owner(&self, name: &Name, owner: Incarnation) {
        let old = self.get(name).map(|route| route.set.clone());
        let mut set = ReplicaSet { owner, ..old.unwrap_or(ReplicaSet::alone(owner)) };
        set.followers.retain(|follower| *follower != owner);
        self.learn(name, set);
    }

    /// `node` has said that it has no replica. If it was the owner, a follower probably is now.
    pub fn forget(&self, name: &Name, node: Incarnation) {
        let Some(route) = self.get(name) else { return };
        let mut others = route.set.nodes().filter(|other| *other != node);
        match others.next() {
            Some(owner) => {
                self.learn(name, ReplicaSet { owner, followers: others.collect(), ..route.set })
            }
            None => drop(self.0.remove(name)),
        }
    }
}

impl Route {
    pub fn hedge_delay(&self) -> Duration {
        let usual = Duration::from_micros(self.usual_micros.load(Relaxed));
        (usual * HEDGE_AFTER_USUAL_TIMES).max(MIN_HEDGE_DELAY)
    }

    /// Concurrent calls may lose a sample, which an average can afford.
    pub fn note_latency(&self, latency: Duration, side: Option<Side>) {
        let latency = latency.min(self.hedge_delay());
        side.inspect(|side| self.sides.note_latency(*side, latency));
        let sample = latency.as_micros() as u64;
        let usual = self.usual_micros.load(Relaxed);
        let sum = usual * (AVERAGED_QUERIES - 1) + sample;
        self.usual_micros.store(sum / AVERAGED_QUERIES, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use freshet_cluster::RosterVersion;

    use super::*;

    fn node(token: u64) -> Incarnation {
        Incarnation { admitted: RosterVersion(1), token }
    }

    fn name(number: usize) -> Name {
        Name::new(&number.to_string()).unwrap()
    }

    #[test]
    fn names_in_use_outlive_a_flood_of_others() {
        let routes = Routes::default();
        for number in 1..3 * MAX_NAMES {
            routes.learn_owner(&name(number), node(7));
            if number % 1000 == 0 {
                routes.learn_owner(&name(0), node(7));
            }
        }
        assert!(routes.get(&name(0)).is_some() && routes.0.len() <= MAX_NAMES);
    }

    #[test]
    fn followers_outlast_their_owner_and_one_stands_in_for_it() {
        let routes = Routes::default();
        let known = || Some(Vec::from_iter(routes.get(&name(0))?.set.nodes().map(|it| it.token)));
        let followers = vec![node(1), node(2)];
        routes.learn(&name(0), ReplicaSet { followers, ..ReplicaSet::alone(node(0)) });
        routes.learn_owner(&name(0), node(2));
        assert_eq!(known(), Some(vec![2, 1]));
        routes.forget(&name(0), node(2));
        assert_eq!(known(), Some(vec![1]));
        routes.forget(&name(0), node(1));
        assert_eq!(known(), None);
    }
}
