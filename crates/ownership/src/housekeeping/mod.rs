//! What a node does about its namespaces unasked: releasing the unused, and handing over the
//! misplaced. Looking costs no request; only acting does.

mod policy;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use freshet_cluster::View;
use freshet_host::Instant;
use freshet_model::Error;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use self::policy::{Action, Facts};
use crate::handover::hand_over;
use crate::owned::{Owned, Record};
use crate::registry::Registry;
use crate::release::release;

const TICK: Duration = Duration::from_secs(1);
const DRAIN_TICK: Duration = Duration::from_millis(50);

/// A draining node leaves after this even if it still owns something, which is then taken over.
const DRAIN_LIMIT: Duration = Duration::from_secs(60);

/// Releases and handovers under way at once.
const CONCURRENT_ACTIONS: usize = 128;

/// The pause before another action on a namespace whose last one failed.
const RETRY_PAUSE: Duration = Duration::from_secs(3);

/// A namespace that only a sweep wants stays for this long, in case the next sweep wants it too,
/// unless other namespaces may be waiting for its place.
const SWEEP_STAY: Duration = Duration::from_secs(10);

/// A namespace that has been unused for this long may have to give its place to a sweep.
const YIELD_AFTER: Duration = Duration::from_secs(10);

pub(crate) async fn run(registry: Arc<Registry>) {
    let actions = Arc::new(Semaphore::new(CONCURRENT_ACTIONS));
    loop {
        registry.context.host.sleep(TICK).await;
        tick(&registry, &actions, false);
    }
}

/// Gives up every namespace, the most recently used first.
pub(crate) async fn drain(registry: &Arc<Registry>) {
    let (host, actions) = (&registry.context.host, Arc::new(Semaphore::new(CONCURRENT_ACTIONS)));
    let deadline = host.now() + DRAIN_LIMIT;
    while !registry.is_empty() && host.now() < deadline {
        tick(registry, &actions, true);
        host.sleep(DRAIN_TICK).await;
    }
}

fn tick(registry: &Registry, actions: &Arc<Semaphore>, is_draining: bool) {
    let context = &registry.context;
    let (now, view) = (context.host.now(), context.cluster.view());
    let namespaces = take_stock(registry, now);
    // Without a fresh proof the bucket is likely out of reach, and a release would only strand queries.
    if !context.cluster.is_ready() && !is_draining {
        return;
    }
    // Never less than a tick: a request that has just opened a namespace may not be counted yet.
    let sweep_stay = if registry.has_room_for_sweep() { SWEEP_STAY } else { TICK };
    let yielding = registry.is_sweep_waiting().then(|| rank_to_yield(&namespaces, now)).flatten();
    for (rank, (record, owned)) in namespaces.into_iter().enumerate() {
        let would_lose_work = record.visits > 0 || record.is_receiving_copy;
        if record.is_acting || now < record.next_action || would_lose_work && !is_draining {
            continue;
        }
        let (places, idle_from) = match record.last_used {
            Some(used) => {
                (context.settings.max_open_namespaces, used + context.settings.idle_release)
            }
            None => (registry.places_with_sweeps(), record.first_seen.unwrap_or(now) + sweep_stay),
        };
        let idle_from = if yielding == Some(rank) { idle_from.min(now) } else { idle_from };
        let must_go = is_draining || rank >= places;
        let facts = gather(&owned, &record, &view, must_go, idle_from, now);
        let Some(action) = facts.ok().and_then(policy::choose) else { continue };
        if let Action::SetRetiring(is_retiring) = action {
            // It waits for nothing, so it needs no turn.
            owned.owner.set_retiring(is_retiring);
            continue;
        }
        let Ok(turn) = actions.clone().try_acquire_owned() else { return };
        owned.record.lock().is_acting = true;
        context.host.detach(act(owned, action, turn));
    }
}

/// Which namespace counts as idle early, because a sweep is waiting for a place: the least recently
/// used. A purge has a deadline, whereas this costs at most one cold open for each tick.
fn rank_to_yield(namespaces: &[(Record, Arc<Owned>)], now: Instant) -> Option<usize> {
    namespaces.iter().rposition(|(record, _)| {
        !record.is_pinned && record.last_used.is_some_and(|used| used + YIELD_AFTER <= now)
    })
}

/// Drops what has expired, and gives every namespace with its record, the most recently used first.
fn take_stock(registry: &Registry, now: Instant) -> Vec<(Record, Arc<Owned>)> {
    registry.prepared.expire(now);
    registry.successors.expire(now);
    let with_record = |owned: Arc<Owned>| (owned.update_record(now), owned);
    let mut namespaces: Vec<_> = registry.all_serving().into_iter().map(with_record).collect();
    namespaces.sort_by_key(|(record, _)| (std::cmp::Reverse(record.last_used), record.first_seen));
    namespaces.iter().for_each(|(_, owned)| owned.owner.replica().drop_abandoned_searches());
    let recalls = namespaces.iter().filter_map(|(_, owned)| owned.owner.replica().lowest_recall());
    metrics::gauge!("freshet_lowest_recall").set(recalls.fold(1.0, f64::min));
    metrics::gauge!("freshet_open_namespaces").set(namespaces.len() as f64);
    metrics::gauge!("freshet_backlog_bytes")
        .set(registry.context.backlog_bytes.load(Ordering::Relaxed) as f64);
    namespaces
}

/// This runs every second for thousands of namespaces, so the costlier facts are found only if needed.
fn gather<'a>(
    owned: &Owned,
    record: &'a Record,
    view: &View,
    must_go: bool,
    idle_from: Instant,
    now: Instant,
) -> Result<Facts<'a>, Error> {
    let owner = &owned.owner;
    Ok(Facts {
        now,
        record,
        me: owner.tenure().incarnation,
        preferred: view.preferred(owned.name()).map(|node| node.incarnation),
        must_go,
        is_damaged: owner.replica().read(|state| state.documents.existing().is_err())?,
        idle_from,
        is_retiring: owner.is_retiring(),
        is_compacted: now >= idle_from && !record.is_pinned && owner.is_compacted(),
    })
}

async fn act(owned: Arc<Owned>, action: Action, _turn: OwnedSemaphorePermit) {
    let Owned { owner, record, .. } = &*owned;
    let result = match action {
        Action::Release => release(owner).await,
        Action::HandOver { successor, as_guest } => hand_over(&owned, successor, as_guest).await,
        Action::SetRetiring(_) => unreachable!("it is done where it is chosen"),
    };
    let mut record = record.lock();
    record.is_acting = false;
    record.shed_to = None;
    if let Err(error) = result {
        tracing::debug!(namespace = %owned.name(), %error, "housekeeping failed");
        record.next_action = owner.replica().context().host.now() + RETRY_PAUSE;
    }
}
