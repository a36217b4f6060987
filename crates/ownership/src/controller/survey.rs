//! The first step of a tick: how recently each namespace was used, next to all the others.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::Soundness;
use freshet_cache::Residency;
use freshet_cluster::View;
use freshet_host::Instant;

use crate::placement::Recency;
use crate::registry::Registry;
use crate::registry::owned::{Owned, Record};
use crate::registry::places::Places;

/// A namespace unused for this long is not worth warming an heir for.
const UNUSED_AFTER: Duration = Duration::from_secs(120);
/// An idle namespace that no indexer has compacted in this time is released as it is.
const COMPACTION_LIMIT: Duration = Duration::from_secs(600);
/// A namespace that only a sweep wants stays for this long, in case the next sweep wants it too,
/// unless other namespaces may be waiting for its place.
const SWEEP_STAY: Duration = Duration::from_secs(10);
/// A request that has just opened a namespace may not be counted yet.
const MIN_SWEEP_STAY: Duration = Duration::from_secs(1);
/// A namespace that has been unused for this long may have to give its place to a sweep.
const YIELD_AFTER: Duration = Duration::from_secs(10);

/// While memory is tight, a namespace that has been unused for this long may be released to make room.
/// One tick releases at most one in so many.
const SPARE_AFTER: Duration = Duration::from_secs(1);
const SPARED_ONE_IN: usize = 8;

/// A namespace that has lost its place this often with no fold keeps it for one, for at most so long.
const MAX_UNFOLDED_EPOCHS: u32 = 3;
const FOLD_STAY: Duration = Duration::from_secs(60);
/// On a node that is nearly full, the last of so many parts of the clients' places go to those that will be released next.
const RETIRING_ONE_IN: usize = 4;
/// They are compacted meanwhile, once they have been unused for this long. A tail that is left costs a sweep ten times as much.
const RETIRE_AFTER: Duration = Duration::from_secs(2);

/// One namespace, as a tick found it.
pub(super) struct Surveyed {
    pub owned: Arc<Owned>,
    pub record: Record,
    pub residency: Residency,
    pub recency: Recency,
    pub is_moving: bool,
}

/// Brings every namespace's record up to date, and judges how recently it was used. It leaves out
/// those that are at rest, and also says how many are open.
pub(super) fn survey(registry: &Registry, view: &View, now: Instant) -> (Vec<Surveyed>, usize) {
    let (settings, memory) = (&registry.context.settings, &registry.context.memory);
    let is_calm =
        !registry.is_stopping() && registry.context.cache.own_load().load.fullness() <= 1.0;
    // Only then does it matter which were used least recently.
    let lacks_room = registry.count() > registry.places.for_clients || memory.is_tight();
    let mut unranked = 0;
    let ranked = registry.all_serving_but(|owned| {
        let rests = is_calm && !lacks_room && owned.goes_on_resting(view.roster.version, now);
        unranked += usize::from(rests);
        rests
    });
    let mut all = Vec::from_iter(ranked.into_iter().map(|it| (it.update_record(now), it)));
    all.sort_by_cached_key(|(record, _)| (Reverse(record.last_used), record.first_seen));
    let sweep_stay = if registry.has_room_for_sweep() { SWEEP_STAY } else { MIN_SWEEP_STAY };
    // For a sweep that waits for a place, the least recently used counts as idle early. A purge has a
    // deadline, whereas this costs at most one cold open for each tick.
    let may_yield =
        |record: &Record| !record.is_pinned && record.is_unused_for(YIELD_AFTER, now) == Some(true);
    let yielding = all.iter().rposition(|(record, _)| may_yield(record));
    let yielding = yielding.filter(|_| lacks_room && registry.is_sweep_waiting());
    let spared = if memory.is_tight() { spare(&all, memory.is_short(), now) } else { Vec::new() };
    let staying = stay_for_fold(&all, registry.places, now);

    let judge = |(rank, (record, owned)): (usize, (Record, Arc<Owned>))| {
        let (places, mut idle_from) = match record.last_used {
            Some(used) => (registry.places.for_clients, used + settings.idle_release),
            None => (registry.places.with_sweeps, record.first_seen.unwrap_or(now) + sweep_stay),
        };
        if yielding == Some(rank) {
            idle_from = idle_from.min(now);
        }
        let is_idle = now >= idle_from && !record.is_pinned;
        // While the bucket half works, a namespace that a client may come back to could hardly be opened again.
        let may_close = || {
            record.last_used.is_none() || registry.context.bucket.soundness().0 >= Soundness::Sound
        };
        let is_finished = is_idle
            && may_close()
            && (now >= idle_from + COMPACTION_LIMIT || owned.owner.is_compacted());
        let stays = staying.contains(&rank);
        let recency = if rank >= places && !stays || is_finished || spared.contains(&rank) {
            Recency::Finished
        } else if record.is_pinned || record.is_unused_for(UNUSED_AFTER, now) == Some(false) {
            Recency::InUse
        } else {
            Recency::Unused
        };
        let is_at_rest = record.is_at_rest(view.roster.version, now);
        if is_at_rest && is_calm && !is_idle && !stays && recency != Recency::Finished {
            return None;
        }
        // An idle namespace is first compacted, so that it opens quickly and needs no sweep for now.
        let is_next_to_leave = rank >= places - places / RETIRING_ONE_IN
            && record.is_unused_for(RETIRE_AFTER, now) == Some(true);
        let is_retiring = is_idle || stays || is_next_to_leave;
        if is_retiring != owned.owner.is_retiring() && !record.would_lose_work() {
            owned.owner.set_retiring(is_retiring);
        }
        let is_moving = record.is_leaving || owned.plan.lock().has_heir_accepted().is_some();
        Some(Surveyed {
            residency: owned.owner.replica().residency(),
            owned,
            record,
            recency,
            is_moving,
        })
    };
    let open = all.len() + unranked;
    (all.into_iter().enumerate().filter_map(judge).collect(), open)
}

/// The ranks in `all` of those beyond the clients' `places` that are not released yet. While more namespaces are in use
/// than there are places, some would otherwise never be indexed, and take longer to open each time.
fn stay_for_fold(all: &[(Record, Arc<Owned>)], places: Places, now: Instant) -> BTreeSet<usize> {
    let needs_fold = |rank: &usize| {
        let (record, owned) = &all[*rank];
        owned.owner.tenure().replayed_epochs >= MAX_UNFOLDED_EPOCHS
            && record.owned_for(now) < FOLD_STAY
            && !record.is_leaving
            && owned.owner.has_inherited_backlog()
    };
    let mut ranks = Vec::from_iter((places.for_clients..all.len()).filter(needs_fold));
    // Those that are folding already go first, or none might get to finish.
    ranks.sort_by_cached_key(|rank| {
        let owner = &all[*rank].1.owner;
        Reverse((owner.is_retiring(), owner.tenure().replayed_epochs))
    });
    ranks.into_iter().take(places.for_folds).collect()
}

/// The places in `all`, which has the least recently used last, of those to release for their memory.
/// One with a backlog would only be opened again by a sweep. A node that `is_short` opens nothing, so
/// pinned ones go too, or one key's pins could shut every other tenant out for good.
fn spare(all: &[(Record, Arc<Owned>)], is_short: bool, now: Instant) -> Vec<usize> {
    let can_be_spared = |(record, owned): &(Record, Arc<Owned>)| {
        (is_short || !record.is_pinned)
            && record.is_unused_for(SPARE_AFTER, now) == Some(true)
            && owned.owner.replica().read(|state| state.tail.is_empty()) == Ok(true)
    };
    let places = (0..all.len()).rev().filter(|place| can_be_spared(&all[*place]));
    places.take(all.len().div_ceil(SPARED_ONE_IN)).collect()
}
