//! What a node does about its namespaces unasked: releasing the unused, handing over the misplaced,
//! and keeping a standby warm for the busy. Looking costs no request; only acting does.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use freshet_cluster::{Incarnation, Role, View};
use freshet_format::ObjectId;
use freshet_host::Instant;
use freshet_model::Error;
use freshet_namespace::index::is_merged;
use freshet_namespace::replica::usage::Record;
use freshet_namespace::state::{Documents, State};
use freshet_namespace::tenure::Namespace;
use freshet_search::SegmentInfo;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::handover::hand_over;
use crate::peer::{self, Message};
use crate::registry::Registry;
use crate::release::release;
use crate::shedding;

const TICK: Duration = Duration::from_secs(1);
const DRAIN_TICK: Duration = Duration::from_millis(50);

/// A draining node leaves after this even if it still owns something, which is then taken over.
const DRAIN_LIMIT: Duration = Duration::from_secs(60);

/// Releases, handovers and standby warmings under way at once.
const CONCURRENT_ACTIONS: usize = 128;

/// The pause before another action on a namespace whose last one failed.
const RETRY_PAUSE: Duration = Duration::from_secs(3);

/// A namespace unused for this long is not worth warming a successor for.
const COLD_AFTER: Duration = Duration::from_secs(120);

/// An idle namespace that no indexer has purged in this time is released as it is.
const PURGE_LIMIT: Duration = Duration::from_secs(600);

/// A damaged namespace is opened afresh this often, in case its objects have been restored.
const DAMAGED_RELEASE: Duration = Duration::from_secs(10);

/// A namespace that only a sweep wants stays for this long, in case the next sweep wants it too,
/// unless other namespaces may be waiting for its place.
const SWEEP_STAY: Duration = Duration::from_secs(10);

/// A namespace this busy has a standby.
const BUSY_REQUESTS_PER_SECOND: f64 = 10.0;

/// A namespace cannot be handed over while its standby warms, so a long warming is done in turns.
const STANDBY_TURN: Duration = Duration::from_secs(10);

/// Smaller segments load within a takeover's quarantine anyway.
const STANDBY_SEGMENT_BYTES: u64 = 32 << 20;

enum Action {
    Release,
    HandOver { successor: Incarnation, as_guest: bool },
    WarmStandby(Incarnation, Vec<SegmentInfo>),
}

pub(crate) async fn keep_house(registry: Arc<Registry>) {
    let actions = Arc::new(Semaphore::new(CONCURRENT_ACTIONS));
    let host = &registry.context.host;
    let ticks = async {
        loop {
            host.sleep(TICK).await;
            tick(&registry, &actions, false);
        }
    };
    let rounds = async {
        loop {
            host.sleep(shedding::ROUND + host.jitter(TICK)).await;
            registry.shed().await;
        }
    };
    futures::join!(ticks, rounds);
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
    registry.handovers.expire(now);
    let with_record = |namespace: Arc<Namespace>| (namespace.usage.tick(now), namespace);
    let mut namespaces: Vec<_> = registry.all_serving().into_iter().map(with_record).collect();
    namespaces.sort_by_key(|(record, _)| (std::cmp::Reverse(record.last_used), record.first_seen));
    namespaces.iter().for_each(|(_, namespace)| namespace.passes.drop_abandoned());
    metrics::gauge!("freshet_open_namespaces").set(namespaces.len() as f64);
    metrics::gauge!("freshet_backlog_bytes")
        .set(context.backlog_bytes.load(Ordering::Relaxed) as f64);
    // Without a fresh proof the bucket is likely out of reach, and a release would only strand queries.
    if !context.cluster.is_ready() && !is_draining {
        return;
    }
    let sweep_stay = if registry.has_room_for_sweep() { SWEEP_STAY } else { Duration::ZERO };
    for (rank, (record, namespace)) in namespaces.into_iter().enumerate() {
        if record.is_acting || now < record.next_action || record.visits > 0 && !is_draining {
            continue;
        }
        let places = match record.last_used {
            Some(_) => context.settings.max_open_namespaces,
            None => registry.places_with_sweeps(),
        };
        let must_go = is_draining || rank >= places;
        let Ok(Some(action)) = choose(&namespace, &record, &view, must_go, sweep_stay, now) else {
            continue;
        };
        let Ok(turn) = actions.clone().try_acquire_owned() else { return };
        namespace.usage.record.lock().is_acting = true;
        context.host.detach(act(namespace, action, turn));
    }
}

fn choose(
    namespace: &Namespace,
    record: &Record,
    view: &View,
    must_go: bool,
    sweep_stay: Duration,
    now: Instant,
) -> Result<Option<Action>, Error> {
    let documents = namespace.documents()?;
    if documents.existing().is_err() {
        return Ok((must_go || record.owned_for(now) >= DAMAGED_RELEASE).then_some(Action::Release));
    }
    let is_warm = record.last_used.is_some_and(|used| now - used < COLD_AFTER);
    let preferred = view.preferred(&namespace.name).map(|node| node.incarnation);
    let stays = record.is_guest && is_warm && !must_go;
    let home = preferred.filter(|node| *node != namespace.incarnation && !stays);
    if let Some(successor) = home.or(record.shed_to) {
        let hand_over = Action::HandOver { successor, as_guest: Some(successor) != preferred };
        return Ok(Some(if is_warm { hand_over } else { Action::Release }));
    }
    if must_go || retire_if_idle(namespace, record, sweep_stay, now)? {
        return Ok(Some(Action::Release));
    }
    Ok(standby_news(namespace, &documents, record, view))
}

/// Has an idle namespace purged, so that it leaves nothing to sweep, and merged, so that it opens
/// quickly. True once it should be released.
fn retire_if_idle(
    namespace: &Namespace,
    record: &Record,
    sweep_stay: Duration,
    now: Instant,
) -> Result<bool, Error> {
    let idle_from = match record.last_used {
        Some(used) => used + namespace.context.settings.idle_release,
        None => record.first_seen.unwrap_or(now) + sweep_stay,
    };
    let is_idle = now >= idle_from;
    if namespace.retiring.swap(is_idle, Ordering::Relaxed) != is_idle {
        namespace.changed.notify_one();
    }
    let is_done =
        |state: &State| state.is_purged() && state.documents.snapshot().is_none_or(is_merged);
    Ok(is_idle && (namespace.read(is_done)? || now >= idle_from + PURGE_LIMIT))
}

/// What the node that would take a busy namespace over has not yet been asked to warm.
fn standby_news(
    namespace: &Namespace,
    documents: &Documents,
    record: &Record,
    view: &View,
) -> Option<Action> {
    if record.requests_per_second < BUSY_REQUESTS_PER_SECOND {
        return None;
    }
    let infos = documents.snapshot()?.segments().map(|(segment, _)| segment.info());
    let large: Vec<_> = infos.filter(|info| info.bytes >= STANDBY_SEGMENT_BYTES).cloned().collect();
    let mut ranked =
        view.ranked(&namespace.name, Role::Node).into_iter().map(|node| node.incarnation);
    let standby = ranked.find(|node| *node != namespace.incarnation)?;
    let is_news = !large.is_empty() && record.standby != Some((standby, ids(&large)));
    is_news.then_some(Action::WarmStandby(standby, large))
}

fn ids(segments: &[SegmentInfo]) -> Vec<ObjectId> {
    segments.iter().map(|info| info.object).collect()
}

async fn act(namespace: Arc<Namespace>, action: Action, _turn: OwnedSemaphorePermit) {
    let Namespace { context, name, usage, .. } = &*namespace;
    let result = match action {
        Action::Release => release(&namespace).await,
        Action::HandOver { successor, as_guest } => {
            hand_over(&namespace, successor, as_guest).await
        }
        Action::WarmStandby(standby, segments) => {
            let asked = (standby, ids(&segments));
            let warm = peer::tell(context, standby, Message::Warm(name.clone(), segments));
            let warmed = context.host.timeout(STANDBY_TURN, warm).await;
            warmed.map_or(Ok(()), |done| done.map(|()| usage.record.lock().standby = Some(asked)))
        }
    };
    let mut record = usage.record.lock();
    record.is_acting = false;
    record.shed_to = None;
    if let Err(error) = result {
        tracing::debug!(namespace = %name, %error, "housekeeping failed");
        record.next_action = context.host.now() + RETRY_PAUSE;
    }
}
