//! What a node does about its namespaces unasked: releasing the unused, handing over the misplaced,
//! and keeping a standby warm for the busy. Looking costs no request; only acting does.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use freshet_cluster::{Incarnation, Role, View};
use freshet_format::ObjectId;
use freshet_host::Instant;
use freshet_model::Error;
use freshet_search::SegmentInfo;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Registry;
use crate::namespace::Namespace;
use crate::peer::{self, Message};
use crate::state::State;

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

/// A damaged namespace is opened afresh this often, in case its objects have been restored.
const DAMAGED_RELEASE: Duration = Duration::from_secs(10);

/// A namespace with this many requests in a tick has a standby.
const BUSY_REQUESTS: u64 = 10;

/// Smaller segments load within a takeover's quarantine anyway.
const STANDBY_SEGMENT_BYTES: u64 = 32 << 20;

/// How much a namespace is used.
#[derive(Default)]
pub(crate) struct Usage {
    /// Since the last tick.
    requests: AtomicU64,
    record: Mutex<Record>,
}

#[derive(Clone, Default)]
struct Record {
    first_seen: Option<Instant>,
    /// `None` if only a sweep has wanted it.
    last_used: Option<Instant>,
    is_busy: bool,
    is_acting: bool,
    next_action: Instant,
    /// Who was last asked to warm what.
    standby: Option<(Incarnation, Vec<ObjectId>)>,
}

impl Usage {
    pub fn note_request(&self) {
        self.requests.fetch_add(1, Ordering::Relaxed);
    }

    fn tick(&self, now: Instant) -> Record {
        let requests = self.requests.swap(0, Ordering::Relaxed);
        let mut record = self.record.lock();
        record.first_seen.get_or_insert(now);
        record.is_busy = requests >= BUSY_REQUESTS;
        if requests > 0 {
            record.last_used = Some(now);
        }
        record.clone()
    }
}

enum Action {
    Release,
    HandOver(Incarnation),
    WarmStandby(Incarnation, Vec<SegmentInfo>),
}

pub(crate) async fn keep_house(registry: Arc<Registry>) {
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
    registry.handovers.expire(now);
    let with_record = |namespace: Arc<Namespace>| (namespace.usage.tick(now), namespace);
    let mut namespaces: Vec<_> = registry.all_serving().into_iter().map(with_record).collect();
    namespaces.sort_by_key(|(record, _)| std::cmp::Reverse(record.last_used));
    metrics::gauge!("freshet_open_namespaces").set(namespaces.len() as f64);
    metrics::gauge!("freshet_backlog_bytes")
        .set(context.backlog_bytes.load(Ordering::Relaxed) as f64);
    // Without a fresh proof the bucket is likely out of reach, and a release would only strand queries.
    if !context.cluster.is_ready() && !is_draining {
        return;
    }
    for (rank, (record, namespace)) in namespaces.into_iter().enumerate() {
        if record.is_acting || now < record.next_action {
            continue;
        }
        let must_go = is_draining || rank >= context.settings.max_open_namespaces;
        let Ok(Some(action)) = choose(&namespace, &record, &view, must_go, now) else { continue };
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
    now: Instant,
) -> Result<Option<Action>, Error> {
    let idle_release = namespace.context.settings.idle_release;
    let owned_for = now - record.first_seen.unwrap_or(now);
    let documents = namespace.documents()?;
    if documents.existing().is_err() {
        return Ok((must_go || owned_for >= DAMAGED_RELEASE).then_some(Action::Release));
    }
    let idle_for = record.last_used.map_or(idle_release + owned_for, |used| now - used);
    let preferred = view.preferred(&namespace.name).map(|node| node.incarnation);
    if let Some(successor) = preferred.filter(|node| *node != namespace.incarnation) {
        let is_warm = record.last_used.is_some() && idle_for < COLD_AFTER;
        return Ok(Some(if is_warm { Action::HandOver(successor) } else { Action::Release }));
    }
    // An idle namespace is tidied first, if that can be done in time, so that nothing is left to sweep.
    let is_idle = idle_for >= idle_release && owned_for >= TICK;
    if namespace.retiring.swap(is_idle, Ordering::Relaxed) != is_idle {
        namespace.changed.notify_one();
    }
    if must_go
        || is_idle
            && (namespace.read(State::is_purged)? || idle_for >= 2 * idle_release + COLD_AFTER)
    {
        return Ok(Some(Action::Release));
    }
    if !record.is_busy {
        return Ok(None);
    }
    let segments = documents.segments();
    let large = segments
        .iter()
        .map(|segment| segment.info())
        .filter(|info| info.bytes >= STANDBY_SEGMENT_BYTES);
    let large: Vec<SegmentInfo> = large.cloned().collect();
    let standby = view.ranked(&namespace.name, Role::Node).get(1).map(|node| node.incarnation);
    let is_news = |standby: &Incarnation| {
        !large.is_empty() && record.standby != Some((*standby, ids(&large)))
    };
    Ok(standby.filter(is_news).map(|standby| Action::WarmStandby(standby, large)))
}

fn ids(segments: &[SegmentInfo]) -> Vec<ObjectId> {
    segments.iter().map(|info| info.object).collect()
}

async fn act(namespace: Arc<Namespace>, action: Action, _turn: OwnedSemaphorePermit) {
    let Namespace { context, name, usage, .. } = &*namespace;
    let result = match action {
        Action::Release => namespace.release().await,
        Action::HandOver(successor) => namespace.hand_over(successor).await,
        Action::WarmStandby(standby, segments) => {
            let asked = (standby, ids(&segments));
            let warmed = context
                .host
                .timeout(COLD_AFTER, peer::tell(context, standby, name, Message::Warm(segments)))
                .await;
            warmed.unwrap_or(Ok(())).map(|()| usage.record.lock().standby = Some(asked))
        }
    };
    let mut record = usage.record.lock();
    record.is_acting = false;
    if let Err(error) = result {
        tracing::debug!(namespace = %name, %error, "housekeeping failed");
        record.next_action = context.host.now() + RETRY_PAUSE;
    }
}
