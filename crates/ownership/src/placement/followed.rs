//! The namespaces that this node follows, and which offers it takes on.
//!
//! A follower is declined if the node lacks [room](super::room) for it, and given up once that is needed
//! for something else. An assignment that its owner does not renew runs out, so a crash leaves nothing
//! behind. Losing a follower costs only time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_cache::OwnLoad;
use freshet_cluster::Incarnation;
use freshet_host::Instant;
use freshet_model::Name;
use freshet_namespace::Follower;
use freshet_namespace::state::State;

use super::messages::{Assignment, Duty, Report, Usage};
use super::room::{Caches, Room};

/// Several takeovers' worth, so that followers outlast their owner and the next one finds them.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// How long a follower that gets no queries waits for an owner that it cannot reach.
const MAX_WAIT_FOR_OWNER: Duration = Duration::from_secs(600);
/// An owner that has not renewed an assignment for this long is not waiting for its follower.
const NEEDED_FOR: Duration = Duration::from_millis(1500);
/// How long a follower that stands in for an unfenced owner is kept without queries.
const STAND_IN_KEPT_FOR: Duration = Duration::from_secs(60);
const MAX_FOLLOWED: usize = 2048;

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

    fn is_heir(&self) -> bool {
        self.assignment.as_ref().is_some_and(|(it, _)| it.duty.is_heir())
    }

    /// One that is still loading counts for what its owner has said.
    fn tail_bytes(&self) -> u64 {
        let announced = self.assignment.as_ref().map_or(0, |(it, _)| it.tail_bytes);
        self.follower.replica().read(State::tail_resident_bytes).unwrap_or(announced)
    }
}

/// An owner that has been replaced cannot renew what a later one has asked for.
fn is_renewal(last: &Assignment, offer: &Assignment) -> bool {
    last.epoch <= offer.epoch
}

fn runs_out_at(renewed: Instant, missed_owner: Instant, probed: Instant) -> Instant {
    missed_owner.min(renewed + MAX_WAIT_FOR_OWNER).max(renewed).max(probed) + KEPT_FOR
}

/// Those of the `assigned` followers for which the `caches` have no room. Each kind yields to the kinds
/// before it, and within a kind those go that do least for their size.
fn in_the_way<'a>(assigned: impl Iterator<Item = &'a Assignment>, mut caches: Caches) -> Vec<Name> {
    let kind = |it: &Assignment| (!it.duty.is_heir(), it.duty == Duty::Standby);
    let mut assigned = Vec::from_iter(assigned);
    assigned.sort_by(|a, b| kind(a).cmp(&kind(b)).then(b.density().total_cmp(&a.density())));
    assigned.retain(|follower| {
        let with_it = caches.with(follower);
        let stays = with_it.can_keep(follower);
        if stays {
            caches = with_it;
        }
        !stays
    });
    assigned.into_iter().map(|it| it.name.clone()).collect()
}

/// The memory for the tails of heirs, and for those of the other followers.
#[derive(Clone, Copy)]
pub(crate) struct TailLimits {
    pub heir_bytes: u64,
    pub other_bytes: u64,
}

/// Which of some tails to drop: the largest, until the rest of their kind fit. If memory `is_tight`, at least one goes.
/// That is an heir's only once no other is left, since a move is then likely to become a release.
fn tails_to_shed<N: Ord>(
    tails: impl Iterator<Item = (bool, u64, N)>,
    limits: TailLimits,
    is_tight: bool,
) -> Vec<N> {
    let mut tails = Vec::from_iter(tails.filter(|(is_heir, bytes, _)| !is_heir || *bytes > 0));
    tails.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| (b.1, &b.2).cmp(&(a.1, &a.2))));
    let sum = |of_heirs| tails.iter().filter(|it| it.0 == of_heirs).map(|it| it.1).sum::<u64>();
    let mut excess_bytes = [
        sum(false).saturating_sub(limits.other_bytes),
        sum(true).saturating_sub(limits.heir_bytes),
    ];
    let mut shed = Vec::new();
    for (is_heir, bytes, name) in tails {
        let excess_bytes = &mut excess_bytes[usize::from(is_heir)];
        if *excess_bytes > 0 || is_tight && shed.is_empty() {
            *excess_bytes = excess_bytes.saturating_sub(bytes);
            shed.push(name);
        }
    }
    shed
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
            follower.replica().count_as_followed();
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

    /// Counts the followers against `room`.
    pub(crate) fn reserve(&self, room: &mut Room) {
        for Entry { follower, assignment, .. } in self.0.values() {
            assignment.iter().for_each(|(it, _)| room.count(it, follower.is_ready()));
        }
        room.tail_bytes = room.tail_bytes.map(|bytes| bytes.saturating_sub(self.tail_bytes()));
        let heirs = self.0.values().filter(|entry| entry.is_heir()).map(Entry::tail_bytes);
        room.backlog_bytes = room.backlog_bytes.saturating_sub(heirs.sum());
    }

    /// The memory that all their tails take.
    pub(crate) fn tail_bytes(&self) -> u64 {
        self.0.values().map(Entry::tail_bytes).sum()
    }

    /// Drops the followers that have [tails to shed](tails_to_shed).
    pub(crate) fn shed_tails(&mut self, limits: TailLimits, is_tight: bool) {
        let tails = self.0.iter().map(|(name, it)| (it.is_heir(), it.tail_bytes(), name.clone()));
        for name in tails_to_shed(tails, limits, is_tight) {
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
            if let Err(lack) = room.take(&offer) {
                let labels = [("duty", offer.duty.label()), ("reason", lack.label())];
                metrics::counter!("freshet_follower_declines_total", &labels).increment(1);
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

    /// Brings the usage up to date, and gives that of all the followers together.
    pub(crate) fn measure(&mut self, elapsed: Duration) -> Usage {
        for Entry { follower, usage, .. } in self.0.values_mut() {
            usage.add(follower.replica().take_activity(), elapsed);
        }
        metrics::gauge!("freshet_followed_namespaces").set(self.0.len() as f64);
        self.0.values().map(|entry| entry.usage).sum()
    }

    /// Drops the followers that have run out.
    ///
    /// A next owner renews nothing until it serves, which may take long. So a follower does not run
    /// out while it is waiting for one, or answers queries in its place.
    pub(crate) fn drop_expired(&mut self, now: Instant) {
        self.0.retain(|_, entry| {
            let Entry { follower, assignment: Some((_, renewed)), .. } = entry else {
                return !entry.is_idle_stand_in(now);
            };
            let is_wanted =
                now < runs_out_at(*renewed, follower.last_missed_owner(), follower.last_probed());
            if !is_wanted {
                count_change("dropped");
            }
            is_wanted
        });
    }

    /// Drops the followers that are [`in_the_way`], given the node's `own` demand on its caches.
    pub(crate) fn make_room(&mut self, own: OwnLoad) {
        let assigned = self.0.values().filter_map(|entry| Some(&entry.assignment.as_ref()?.0));
        for name in in_the_way(assigned, Caches::new(own)) {
            // Or its heat would hold the room for a while yet.
            self.0.remove(&name).inspect(|entry| entry.follower.replica().give_way());
            count_change("displaced");
        }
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
    use super::super::room::tests::{offer, own_load};
    use super::*;

    #[test]
    fn an_owner_that_was_replaced_renews_nothing() {
        let later = Assignment { epoch: 2, ..offer(Duty::Standby, 1, 0.0) };
        assert!(is_renewal(&later, &later) && !is_renewal(&later, &offer(Duty::Standby, 1, 0.0)));
    }

    #[test]
    fn a_follower_goes_ten_seconds_after_its_owner_stops_asking() {
        let at = |seconds| Instant::after_boot(Duration::from_secs(seconds));
        assert_eq!(runs_out_at(at(5), at(0), at(0)), at(15));
        assert_eq!(runs_out_at(at(5), at(0), at(70)), at(80));
    }

    #[test]
    fn heirs_tails_are_shed_too_if_they_do_not_fit_or_nothing_else_is_left_to_shed() {
        let limits = TailLimits { heir_bytes: 100, other_bytes: 50 };
        let shed = |tails: &[(bool, u64, char)], is_tight| {
            String::from_iter(tails_to_shed(tails.iter().copied(), limits, is_tight))
        };
        let tails = [(true, 0, 'a'), (true, 30, 'b'), (true, 70, 'c'), (false, 10, 'd')];
        assert_eq!([shed(&tails, false), shed(&tails, true)], ["", "d"]);
        assert_eq!([shed(&tails[..3], true), shed(&tails[..1], true)], ["c", ""]);
        assert_eq!(shed(&[(true, 60, 'a'), (true, 70, 'b'), (false, 51, 'c')], false), "cb");
    }

    #[test]
    fn standbys_make_way_first_and_followers_for_load_only_for_what_the_node_owns() {
        let named = |(name, duty, bytes)| Assignment {
            name: Name::new(name).unwrap(),
            ..offer(duty, bytes, 0.0)
        };
        let assigned = [("a", Duty::Standby, 20), ("b", Duty::Standby, 10), ("c", Duty::Load, 30)];
        let assigned = assigned.map(named);
        let gone = |used_bytes| {
            let names = in_the_way(assigned.iter(), Caches::new(own_load(used_bytes)));
            String::from_iter(names.iter().map(Name::as_str))
        };
        assert_eq!([10, 11, 70, 71].map(gone), ["", "a", "ba", "ca"]);
    }
}
