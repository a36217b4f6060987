//! The namespaces that this node has been asked to follow, and which of them it takes on.
//!
//! A follower is a convenience, so it gives way to everything else. It is declined if the caches
//! lack room, given up if they overflow, and warmed only a little at a time while queries are waiting.
//! An assignment that its owner does not renew runs out, so a crash leaves nothing behind.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_cluster::Incarnation;
use freshet_host::Instant;
use freshet_model::Name;

use super::messages::{Assignment, Report};

/// Several takeovers' worth, so that followers outlast their owner and the next one finds them.
const KEPT_FOR: Duration = Duration::from_secs(10);
const MAX_ASSIGNMENTS: usize = 1024;
/// A new follower may leave the caches this full. The gap up to 1 keeps it from being given up again.
const MAX_FULLNESS: f64 = 0.9;
/// The bytes of the followers that may be warming at once, on a node that is busy and on one that is not.
const MAX_WARMING_BYTES_IF_BUSY: u64 = 64 << 20;
const MAX_WARMING_BYTES: u64 = 1 << 30;
/// A small namespace counts as this much, so that the same bounds limit how many are warming.
const MIN_WARMING_BYTES: u64 = 8 << 20;
/// A follower that has been warming for this long is stuck, and no longer holds the others back.
const MAX_WARMING: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Assignments(BTreeMap<Name, Accepted>);

pub(crate) struct Accepted {
    pub assignment: Assignment,
    pub report: Report,
    /// When this node began to follow. `None` while it waits for its turn to warm up.
    pub started: Option<Instant>,
    until: Instant,
}

/// What this node has to spare.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    pub cache: freshet_cache::Load,
    pub is_busy: bool,
    /// The node is stopping, or only routes.
    pub is_closed: bool,
}

impl Assignments {
    pub fn get(&self, name: &Name) -> Option<&Accepted> {
        self.0.get(name)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Accepted> {
        self.0.values_mut()
    }

    pub fn remove(&mut self, name: &Name) -> Option<Assignment> {
        self.0.remove(name).map(|accepted| accepted.assignment)
    }

    /// Counts against `room` the followers that do not show in the caches yet.
    pub fn reserve(&self, room: &mut Room) {
        let warming = self.0.values().filter(|accepted| !accepted.report.is_ready);
        warming.for_each(|accepted| room.cache.add(&accepted.assignment.residency));
    }

    /// Accepts or renews `assignment` and says how it is doing, or declines it. `is_cached` says
    /// that the namespace already counts in `room`.
    pub fn offer(
        &mut self,
        assignment: Assignment,
        is_cached: bool,
        room: &mut Room,
        now: Instant,
    ) -> Option<Report> {
        let until = now + KEPT_FOR;
        if let Some(accepted) = self.0.get_mut(&assignment.name) {
            if assignment.epoch >= accepted.assignment.epoch {
                (accepted.assignment, accepted.until) = (assignment, until);
            }
            return Some(accepted.report);
        }
        let mut cache = room.cache;
        if !is_cached {
            cache.add(&assignment.residency);
        }
        let lacks_cores = room.is_busy && assignment.is_for_load;
        let lacks_room = cache.fullness() > MAX_FULLNESS || self.0.len() >= MAX_ASSIGNMENTS;
        if room.is_closed || lacks_cores || lacks_room {
            return None;
        }
        room.cache = cache;
        let (name, report) = (assignment.name.clone(), Report::default());
        self.0.insert(name, Accepted { assignment, report, started: None, until });
        Some(report)
    }

    /// Removes, and names, those that have run out; and if the caches overflow, the one that does
    /// least for its size.
    pub fn take_unwanted(&mut self, room: &Room, now: Instant) -> Vec<Name> {
        let expired = self.0.iter().filter(|(_, accepted)| now >= accepted.until);
        let mut unwanted: Vec<_> = expired.map(|(name, _)| name.clone()).collect();
        if unwanted.is_empty() && room.cache.fullness() > 1.0 {
            let worth = |it: &Accepted| {
                it.report.requests_per_second / it.assignment.residency.bytes().max(1) as f64
            };
            let least = self.0.values().min_by(|a, b| worth(a).total_cmp(&worth(b)));
            unwanted.extend(least.map(|accepted| accepted.assignment.name.clone()));
        }
        self.0.retain(|name, _| !unwanted.contains(name));
        unwanted
    }

    /// Starts as many of those that are waiting as may warm up at once, the most replicated first.
    /// Gives each with its owner.
    pub fn start_warming(&mut self, room: &Room, now: Instant) -> Vec<(Name, Incarnation)> {
        let bytes = |it: &Accepted| it.assignment.residency.bytes().max(MIN_WARMING_BYTES);
        let is_warming = |it: &&Accepted| {
            !it.report.is_ready && it.started.is_some_and(|started| now - started < MAX_WARMING)
        };
        let mut warming_bytes: u64 = self.0.values().filter(is_warming).map(bytes).sum();
        let limit = if room.is_busy { MAX_WARMING_BYTES_IF_BUSY } else { MAX_WARMING_BYTES };
        let mut waiting: Vec<_> = self.0.values_mut().filter(|it| it.started.is_none()).collect();
        waiting.sort_by_key(|accepted| std::cmp::Reverse(accepted.assignment.demanded));
        let mut started = Vec::new();
        for accepted in waiting {
            if warming_bytes >= limit {
                break;
            }
            warming_bytes += bytes(accepted);
            accepted.started = Some(now);
            started.push((accepted.assignment.name.clone(), accepted.assignment.set.owner));
        }
        started
    }
}

#[cfg(test)]
mod tests {
    use freshet_cache::Residency;

    use super::super::ReplicaSet;
    use super::super::placement::tests::node;
    use super::*;

    fn at(second: u64) -> Instant {
        Instant::after_boot(Duration::from_secs(second))
    }

    fn assignment(name: &str, mebibytes: u64) -> Assignment {
        Assignment {
            name: Name::new(name).unwrap(),
            epoch: 1,
            set: ReplicaSet::alone(node(0)).into(),
            demanded: 2,
            residency: Residency { row_bytes: mebibytes << 20, ..Residency::default() },
            is_for_load: false,
        }
    }

    /// With a disk of 1,000 MiB.
    fn room(used_mebibytes: u64) -> Room {
        let mut cache = freshet_cache::Load::default();
        (cache.disk.capacity_bytes, cache.disk.demand_bytes) = (1000 << 20, used_mebibytes << 20);
        Room { cache, is_busy: false, is_closed: false }
    }

    #[test]
    fn a_follower_is_accepted_only_within_the_room_that_is_left() {
        let (mut all, room) = (Assignments::default(), &mut room(500));
        let mut accepts = |it, room: &mut Room| all.offer(it, false, room, at(0)).is_some();
        assert!(accepts(assignment("a", 300), room));
        assert!(!accepts(assignment("b", 300), room));
        room.is_busy = true;
        assert!(!accepts(Assignment { is_for_load: true, ..assignment("c", 1) }, room));
        assert!(accepts(assignment("d", 1), room));
        assert!(accepts(Assignment { is_for_load: true, ..assignment("a", 300) }, room));
    }

    #[test]
    fn a_follower_goes_when_its_owner_stops_asking_or_the_caches_overflow() {
        let mut all = Assignments::default();
        all.offer(Assignment { epoch: 2, ..assignment("a", 1) }, false, &mut room(0), at(0));
        all.offer(assignment("b", 1), false, &mut room(0), at(5));
        all.offer(assignment("a", 1), false, &mut room(0), at(5));
        assert!(all.take_unwanted(&room(990), at(9)).is_empty());
        assert_eq!(all.take_unwanted(&room(990), at(10)), [Name::new("a").unwrap()]);
        assert_eq!(all.take_unwanted(&room(1010), at(11)), [Name::new("b").unwrap()]);
    }

    #[test]
    fn a_busy_node_warms_one_large_follower_at_a_time() {
        let mut all = Assignments::default();
        for name in ["a", "b", "c"] {
            all.offer(assignment(name, 100), false, &mut room(0), at(0));
        }
        let mut started_after = |room: Room| all.start_warming(&room, at(1)).len();
        let busy = Room { is_busy: true, ..room(0) };
        assert_eq!([started_after(busy), started_after(busy), started_after(room(0))], [1, 0, 2]);
    }
}
