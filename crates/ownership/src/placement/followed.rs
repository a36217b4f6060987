//! The namespaces that this node follows, and which offers it takes on.
//!
//! A follower is a convenience, so it gives way to the node's own namespaces: it is declined if the
//! caches lack room, and given up if they overflow. The same goes for the memory of its tail. An assignment that its owner does not renew runs
//! out, so a crash leaves nothing behind. Losing a follower costs only time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_cache::Load;
use freshet_cluster::Incarnation;
use freshet_host::Instant;
use freshet_model::Name;
use freshet_namespace::Follower;
use freshet_namespace::state::State;

use super::messages::{Assignment, Duty, Report, Usage};

/// Several takeovers' worth, so that followers outlast their owner and the next one finds them.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// How long a follower that gets no queries waits for an owner that it cannot reach.
const MAX_WAIT_FOR_OWNER: Duration = Duration::from_secs(600);
/// An owner that has not renewed an assignment for this long is not waiting for its follower.
const NEEDED_FOR: Duration = Duration::from_millis(1500);
/// How long a follower that stands in for an unfenced owner is kept without queries.
const STAND_IN_KEPT_FOR: Duration = Duration::from_secs(60);
const MAX_FOLLOWED: usize = 2048;
/// A new follower may fill the caches to this share of the point at which it would be given up.
const ACCEPTED_SHARE: f64 = 0.9;
/// Warming takes cores and the link from queries. So a busy node takes on no standby while this much is warming.
const MAX_WARMING_BYTES_IF_BUSY: u64 = 64 << 20;

#[derive(Default)]
pub(crate) struct Followed(BTreeMap<Name, Entry>);

struct Entry {
    /// It stops once it is removed and the queries that it holds are answered.
    follower: Arc<Follower>,
    /// The last one, and when it came. `None` if no owner has asked for this follower.
    assignment: Option<(Assignment, Instant)>,
    /// The owner that could not be fenced, and when that was last tried.
    unfenced: Option<(Incarnation, Instant)>,
    usage: Usage,
}

impl Entry {
    fn is_idle_stand_in(&self, now: Instant) -> bool {
        let last_used = self.unfenced.map(|(_, tried)| tried.max(self.follower.last_probed()));
        self.assignment.is_none() && last_used.is_some_and(|it| now >= it + STAND_IN_KEPT_FOR)
    }

    /// One that is still loading counts for what its owner has said.
    fn tail_bytes(&self) -> u64 {
        let announced = self.assignment.as_ref().map_or(0, |(it, _)| it.tail_bytes);
        self.follower.replica().read(State::tail_resident_bytes).unwrap_or(announced)
    }
}

/// What this node has to spare.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    pub cache: Load,
    /// The memory for followers' tails. `None` while the node's memory is tight.
    pub tail_bytes: Option<u64>,
    /// The memory for all the node's backlogs.
    pub backlog_bytes: u64,
    pub is_busy: bool,
    /// The node is stopping, unhealthy, or only routes.
    pub is_closed: bool,
    /// The size of the followers that are not ready yet.
    pub warming_bytes: u64,
}

impl Room {
    /// Whether a new follower fits. If so it is counted, for the sake of the next offer.
    fn take(&mut self, offer: &Assignment) -> bool {
        let mut cache = self.cache;
        // A namespace that is hardly used makes no demand on the caches of whoever owns it.
        if !offer.duty.is_heir() || offer.residency.is_in_use() {
            cache.add(&offer.residency);
        }
        let must_wait =
            offer.duty == Duty::Standby && self.warming_bytes >= MAX_WARMING_BYTES_IF_BUSY;
        let lacks_cores = self.is_busy && (offer.duty == Duty::Load || must_wait);
        let lacks_room = cache.fullness() > ACCEPTED_SHARE * max_fullness(offer);
        let tail_bytes = self.tail_bytes.and_then(|bytes| bytes.checked_sub(offer.tail_bytes));
        // An heir's tail is about to be a backlog, which has a pool of its own.
        let lacks_memory = match offer.duty {
            Duty::Load | Duty::Standby => tail_bytes.is_none(),
            Duty::Heir => self.tail_bytes.is_none() || offer.tail_bytes > self.backlog_bytes,
            Duty::LastResort => false,
        };
        let fits = !self.is_closed && !lacks_cores && !lacks_room && !lacks_memory;
        if fits {
            self.tail_bytes = self.tail_bytes.map(|_| tail_bytes.unwrap_or(0));
            self.cache = cache;
            self.warming_bytes = self.warming_bytes.saturating_add(offer.residency.bytes());
        }
        fits
    }
}

/// How full the caches may be with this follower.
fn max_fullness(assignment: &Assignment) -> f64 {
    match assignment.duty {
        Duty::Load | Duty::Standby => 1.0,
        // Where every node overflows, a move must leave its heir less full than its owner was. So no
        // series of moves leads back to where it began.
        Duty::Heir => assignment.owner_fullness.max(1.0),
        Duty::LastResort => f64::INFINITY,
    }
}

/// An owner that has been replaced cannot renew what a later one has asked for.
fn is_renewal(last: &Assignment, offer: &Assignment) -> bool {
    last.epoch <= offer.epoch
}

/// Of the `assigned` followers, each with when it was last wanted: those that have run out, and if the
/// caches overflow, the one that does least for its size.
fn unwanted<'a>(
    assigned: impl Iterator<Item = (&'a Assignment, Instant)>,
    cache: Load,
    now: Instant,
) -> Vec<Name> {
    let (expired, current): (Vec<_>, Vec<_>) = assigned.partition(|(_, at)| now >= *at + KEPT_FOR);
    let in_the_way = current.into_iter().filter(|(it, _)| cache.fullness() > max_fullness(it));
    let least = in_the_way.min_by(|(a, _), (b, _)| a.density().total_cmp(&b.density()));
    expired.into_iter().chain(least).map(|(it, _)| it.name.clone()).collect()
}

impl Followed {
    pub fn get(&self, name: &Name) -> Option<&Arc<Follower>> {
        Some(&self.0.get(name)?.follower)
    }

    pub fn assignment(&self, name: &Name) -> Option<&Assignment> {
        Some(&self.0.get(name)?.assignment.as_ref()?.0)
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<Follower>> {
        self.0.values().map(|entry| &entry.follower)
    }

    /// Keeps the follower that `start` makes, unless there is one already or there are too many.
    pub fn insert(
        &mut self,
        name: &Name,
        assignment: Option<(Assignment, Instant)>,
        start: impl FnOnce() -> Follower,
    ) {
        if self.0.len() < MAX_FOLLOWED && !self.0.contains_key(name) {
            let follower = Arc::new(start());
            self.0.insert(
                name.clone(),
                Entry { follower, assignment, unfenced: None, usage: Usage::default() },
            );
        }
    }

    /// Has a follower answer for `owner`, which could not be fenced.
    pub fn stand_in_for(
        &mut self,
        name: &Name,
        owner: Incarnation,
        now: Instant,
        start: impl FnOnce() -> Follower,
    ) {
        self.insert(name, None, start);
        if let Some(entry) = self.0.get_mut(name) {
            entry.unfenced = Some((owner, now));
        }
    }

    /// Such a follower, and that owner.
    pub fn stand_in(&self, name: &Name) -> Option<(Arc<Follower>, Incarnation)> {
        let entry = self.0.get(name)?;
        Some((entry.follower.clone(), entry.unfenced?.0))
    }

    pub fn remove(&mut self, name: &Name) -> Option<Arc<Follower>> {
        Some(self.0.remove(name)?.follower)
    }

    /// Counts against `room` the followers that do not show in the caches' load yet.
    pub(crate) fn reserve(&self, room: &mut Room) {
        let warming = self.0.values().filter(|entry| !entry.follower.is_ready());
        for (assignment, _) in warming.filter_map(|entry| entry.assignment.as_ref()) {
            room.cache.add(&assignment.residency);
            room.warming_bytes = room.warming_bytes.saturating_add(assignment.residency.bytes());
        }
        room.tail_bytes = room.tail_bytes.map(|bytes| bytes.saturating_sub(self.tail_bytes()));
    }

    /// The memory that all their tails take.
    pub(crate) fn tail_bytes(&self) -> u64 {
        self.0.values().map(Entry::tail_bytes).sum()
    }

    /// Drops the followers with the largest tails until the rest fit `limit_bytes`, and `at_least` so
    /// many. Heirs stay, since a move must be able to end.
    pub(crate) fn shed_tails(&mut self, limit_bytes: u64, at_least: usize) {
        let is_heir =
            |entry: &Entry| entry.assignment.as_ref().is_some_and(|it| it.0.duty.is_heir());
        let spare = self.0.iter().filter(|(_, entry)| !is_heir(entry));
        let mut spare =
            Vec::from_iter(spare.map(|(name, entry)| (entry.tail_bytes(), name.clone())));
        spare.sort_unstable();
        let mut held_bytes: u64 = spare.iter().map(|(bytes, _)| bytes).sum();
        for (dropped, (bytes, name)) in spare.into_iter().rev().enumerate() {
            if held_bytes <= limit_bytes && dropped >= at_least {
                break;
            }
            held_bytes -= bytes;
            self.0.remove(&name);
            count_change("dropped");
        }
    }

    /// Accepts or renews `offer` and says how its follower is doing, or declines it.
    pub(crate) fn consider(
        &mut self,
        offer: Assignment,
        room: &mut Room,
        now: Instant,
        start: impl FnOnce() -> Follower,
    ) -> Option<Report> {
        if self.assignment(&offer.name).is_none() {
            if !room.take(&offer) {
                count_change("declined");
                return None;
            }
            self.insert(&offer.name, None, start);
            count_change("added");
        }
        let Entry { follower, assignment, usage, .. } = self.0.get_mut(&offer.name)?;
        if assignment.as_ref().is_none_or(|(last, _)| is_renewal(last, &offer)) {
            follower.replica().keep_warm(offer.residency.heat);
            *assignment = Some((offer, now));
        }
        Some(Report { is_ready: follower.is_ready(), is_warm: follower.is_warm(), usage: *usage })
    }

    /// Stops following, unless a later owner than that of `epoch` has asked for it.
    pub(crate) fn dismiss(&mut self, name: &Name, epoch: u32) {
        if self.assignment(name).is_some_and(|last| last.epoch <= epoch) {
            self.0.remove(name);
            count_change("dropped");
        }
    }

    /// Brings the usage up to date, and gives the cores that the followers keep busy.
    pub(crate) fn measure(&mut self, elapsed: Duration) -> f64 {
        for Entry { follower, usage, .. } in self.0.values_mut() {
            usage.add(follower.replica().take_activity(), elapsed);
        }
        metrics::gauge!("freshet_followed_namespaces").set(self.0.len() as f64);
        self.0.values().map(|entry| entry.usage.cores).sum()
    }

    /// Drops the followers that are [`unwanted`]. False if there was none to drop.
    ///
    /// A next owner renews nothing until it serves, which may take long. So a follower does not run
    /// out while it is waiting for one, or answers queries in its place.
    pub(crate) fn drop_unwanted(&mut self, cache: Load, now: Instant) -> bool {
        self.0.retain(|_, entry| !entry.is_idle_stand_in(now));
        let assigned = self.0.values().filter_map(|Entry { follower, assignment, .. }| {
            let (assignment, renewed) = assignment.as_ref()?;
            let waited = follower.last_missed_owner().min(*renewed + MAX_WAIT_FOR_OWNER);
            Some((assignment, waited.max(*renewed).max(follower.last_probed())))
        });
        let unwanted = unwanted(assigned, cache, now);
        for name in &unwanted {
            self.dismiss(name, u32::MAX);
        }
        !unwanted.is_empty()
    }

    /// Whether an owner still asks for any of the followers.
    pub(crate) fn is_any_needed(&self, now: Instant) -> bool {
        let mut assigned = self.0.values().filter_map(|entry| entry.assignment.as_ref());
        assigned.any(|(_, at)| now - *at < NEEDED_FOR)
    }
}

fn count_change(kind: &'static str) {
    metrics::counter!("freshet_follower_changes_total", "kind" => kind).increment(1);
}

#[cfg(test)]
mod tests {
    use freshet_cache::Residency;
    use freshet_cluster::RosterVersion;

    use super::super::ReplicaSet;
    use super::*;

    fn offer(duty: Duty, row_bytes: u64, owner_fullness: f64) -> Assignment {
        Assignment {
            name: Name::new("a").unwrap(),
            epoch: 1,
            set: ReplicaSet::alone(Incarnation { admitted: RosterVersion(1), token: 0 }).into(),
            demanded: 2,
            usage: Usage::default(),
            residency: Residency { row_bytes, heat: 100.0, ..Residency::default() },
            duty,
            owner_fullness,
            tail_bytes: 10,
        }
    }

    /// With a disk of 100 bytes.
    fn room(used_bytes: u64) -> Room {
        let mut cache = Load::default();
        cache.disk.capacity_bytes = 100;
        cache.disk.demand_bytes = used_bytes;
        Room {
            cache,
            tail_bytes: Some(100),
            backlog_bytes: 200,
            is_busy: false,
            is_closed: false,
            warming_bytes: 0,
        }
    }

    #[test]
    fn an_offer_is_accepted_only_within_the_room_that_its_duty_allows() {
        let table = [
            (room(50), offer(Duty::Standby, 40, 0.0), true),
            (room(50), offer(Duty::Standby, 41, 3.0), false),
            (room(50), offer(Duty::Heir, 41, 1.0), false),
            (room(50), offer(Duty::Heir, 100, 2.0), true),
            (room(100), offer(Duty::Heir, 100, 2.0), false),
            (room(500), offer(Duty::LastResort, 100, 0.0), true),
            (Room { is_closed: true, ..room(0) }, offer(Duty::LastResort, 1, 0.0), false),
            (Room { is_busy: true, ..room(0) }, offer(Duty::Load, 1, 0.0), false),
            (Room { is_busy: true, ..room(0) }, offer(Duty::Standby, 1, 0.0), true),
        ];
        for (mut room, offer, fits) in table {
            assert_eq!(room.take(&offer), fits, "{offer:?}");
        }
    }

    #[test]
    fn a_follower_whose_tail_does_not_fit_is_declined_unless_a_move_needs_it() {
        let accepted = |tail_bytes| {
            let duties = [Duty::Standby, Duty::Heir, Duty::LastResort];
            duties.map(|duty| Room { tail_bytes, ..room(0) }.take(&offer(duty, 1, 0.0)))
        };
        assert_eq!(accepted(Some(10)), [true, true, true]);
        assert_eq!(accepted(Some(9)), [false, true, true]);
        assert_eq!(accepted(None), [false, false, true]);
        assert!(!Room { backlog_bytes: 9, ..room(0) }.take(&offer(Duty::Heir, 1, 0.0)));
    }

    #[test]
    fn a_busy_node_warms_one_large_follower_at_a_time() {
        let accepted = |is_busy, duty| {
            let mut room = Room { is_busy, ..room(0) };
            room.cache.disk.capacity_bytes = 1 << 40;
            [(); 3].map(|()| room.take(&offer(duty, 100 << 20, 0.0)))
        };
        assert_eq!(accepted(true, Duty::Standby), [true, false, false]);
        assert_eq!(accepted(true, Duty::Load), [false; 3]);
        assert_eq!(accepted(false, Duty::Standby), [true; 3]);
        // Moves are paced by the node that they leave, and must be able to end.
        assert_eq!(accepted(true, Duty::Heir), [true; 3]);
    }

    #[test]
    fn a_follower_goes_when_its_owner_stops_asking_or_the_caches_overflow() {
        let at = |seconds| Instant::after_boot(Duration::from_secs(seconds));
        let a = Assignment { epoch: 2, ..offer(Duty::Standby, 1, 0.0) };
        let b = Assignment { name: Name::new("b").unwrap(), ..offer(Duty::Standby, 1, 0.0) };
        assert!(is_renewal(&a, &a) && !is_renewal(&a, &offer(Duty::Standby, 1, 0.0)));
        let gone = |assigned: &[(&Assignment, Instant)], used_bytes, seconds| {
            let names = unwanted(assigned.iter().copied(), room(used_bytes).cache, at(seconds));
            String::from_iter(names.iter().map(Name::as_str))
        };
        let both = [(&a, at(0)), (&b, at(5))];
        assert_eq!(gone(&both, 99, 9), "");
        assert_eq!(gone(&both, 99, 10), "a");
        assert_eq!(gone(&both[1..], 99, 11), "");
        assert_eq!(gone(&both[1..], 101, 11), "b");
    }

    #[test]
    fn the_same_room_is_not_given_twice() {
        let mut room = room(50);
        assert_eq!([(); 2].map(|()| room.take(&offer(Duty::Standby, 30, 0.0))), [true, false]);
    }
}
