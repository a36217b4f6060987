//! Finishing the indexing, purging and deleting that an owner left undone.
//!
//! Nobody may ever ask for such a namespace again, and its deleted rows would then stay for ever.
//! What escapes the markers is left to the [census](crate::cleanup::census).
//!
//! A sweep runs after the cluster has lost a node, and otherwise rarely. It *visits* each namespace
//! that has a marker other than its owner's: it opens it, which gets its tail indexed and whatever is
//! due purged, and hands the owner the orphans that a listing shows. A marker is deleted only by a
//! second visit, one watch period after the first, which finds the PUTs that landed late.
//!
//! A reminder gets one visit, when it is due. Until then its namespace costs only a line in the listing.
//!
//! Work can fall due while a sweep runs. So visits go in [order](crate::registry::sweep_order) of urgency, and a
//! sweep that takes long is cut short and begun again.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::Listed;
use freshet_format::ObjectId;
use freshet_host::Instant;
use freshet_model::{Error, Name};
use freshet_namespace::{Context, Failure, no_longer_owner};
use freshet_storage::errors::unreachable;
use freshet_storage::head::Aspect;
use freshet_storage::list::{Walk, pages};
use freshet_storage::paths::{self, Marker};
use freshet_storage::position::Epoch;
use freshet_storage::retention::marker::watch_period;
use freshet_storage::retention::purging::wait_ms;
use futures::future::{ready, select};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use crate::cleanup::marker_pages::MarkerPages;
use crate::peer::{self, Message};
use crate::registry::Registry;
use crate::registry::intent::{Creation, Intent};
use crate::registry::places::CONCURRENT_SWEEPS;

/// How long a sweep waits for one namespace to open.
const OPEN_LIMIT: Duration = Duration::from_secs(30);

/// How long a sweep waits for a peer's visit, so that one peer cannot hold up every later sweep.
const PEER_LIMIT: Duration = Duration::from_secs(60);

/// The least pause before a sweep, however short the grace period.
const MIN_PAUSE: Duration = Duration::from_secs(1);

/// A sweep may last for the interval between two, but for at least this long and so many of the pauses
/// that precede it, so that most of the time goes to visits.
const MIN_SWEEP_TIME: Duration = Duration::from_secs(10);
const MIN_SWEEP_PAUSES: u32 = 4;

/// Of more, a sweep keeps the most urgent half, and is followed by another.
const MAX_NAMESPACES: usize = 200_000;

/// A sweep of many namespaces takes about so many rounds of visits, as far as the node has places.
const ROUNDS: usize = 16;
const MARKERS: Walk = Walk { folder: paths::MARKERS, width: 16, keeps_namespaces_whole: false };

/// Work that is due has a deadline, so a sweep tries to do it in so many rounds of visits, up to a limit on those.
/// A visit takes seconds, and the rounds must fit in the shortest sweep.
const ROUNDS_FOR_DUE_WORK: usize = 4;
const MAX_CONCURRENT_VISITS: usize = 64;

/// Sweeps the namespaces that fall to this node.
pub(crate) struct Sweeper {
    registry: Arc<Registry>,
    pub pages: Arc<MarkerPages>,
    /// When this node first visited each marker. Every sweep drops those that have left the bucket,
    /// which bounds the table. Losing it costs one more visit.
    first_visits: Mutex<BTreeMap<ObjectId, Instant>>,
    /// What the census has found to be [hidden](freshet_bucket::may_be_hidden). All of it falls to this node.
    hidden: Mutex<BTreeSet<Name>>,
    found_hidden: Notify,
}

/// What a listing has shown so far.
#[derive(Default)]
struct Found {
    /// Those that fall to this node, and cannot wait.
    markers: BTreeMap<Name, Vec<Marker>>,
    /// Those that this node has left or visited.
    known: Vec<(Name, Marker)>,
    is_cut_short: bool,
}

impl Sweeper {
    pub fn new(registry: Arc<Registry>) -> Arc<Self> {
        let (first_visits, hidden, found_hidden) = Default::default();
        let pages = MarkerPages::new(registry.context.clone());
        Arc::new(Self { registry, pages, first_visits, hidden, found_hidden })
    }

    pub async fn run(self: Arc<Self>) {
        let context = &self.registry.context;
        let (host, settings) = (&context.host, &context.settings);
        let mut roster = context.cluster.watch();
        let mut is_wanted = roster.borrow_and_update().roster.has_lost_nodes;
        loop {
            if !is_wanted {
                let lost_node = async {
                    while roster.changed().await.is_ok() && !roster.borrow().roster.has_lost_nodes {
                    }
                };
                let (lost_node, found) = (pin!(lost_node), pin!(self.found_hidden.notified()));
                let wait = self.pages.time_to_sweep(settings.collect_within() / 4);
                let _ = host.timeout(wait, select(lost_node, found)).await;
            }
            // The lost node's last requests land or lapse meanwhile, and a burst of changes passes.
            host.sleep(settings.grace.max(MIN_PAUSE)).await;
            roster.mark_unchanged();
            is_wanted = !self.sweep().await.unwrap_or(false);
        }
    }

    /// Whether every marker that falls to this node was dealt with.
    async fn sweep(&self) -> Result<bool, Error> {
        let Context { host, bucket, settings, .. } = &*self.registry.context;
        let (namespaces, is_all) = self.list_namespaces().await?;
        let shortest = MIN_SWEEP_TIME.max(settings.grace * MIN_SWEEP_PAUSES);
        let (count, end) =
            (namespaces.len(), host.now() + shortest.max(settings.collect_within() / 4));
        let at_once = (count / ROUNDS).clamp(CONCURRENT_SWEEPS, self.registry.places.most_sweeps());
        let (hurried, turns) = (self.count_hurried(&namespaces), &Semaphore::new(at_once));
        let visit = |(place, (name, markers))| async move {
            let price = if bucket.is_congested() { at_once / CONCURRENT_SWEEPS } else { 1 } as u32;
            let _turn = if place < hurried { None } else { Some(turns.acquire_many(price).await) };
            host.now() < end && self.visit_anywhere(name, markers).await
        };
        let for_due_work = (hurried / ROUNDS_FOR_DUE_WORK).min(MAX_CONCURRENT_VISITS);
        let width = at_once.max(for_due_work);
        let visits = stream::iter(namespaces).enumerate().map(visit).buffer_unordered(width);
        Ok(visits.filter(|is_done| ready(*is_done)).count().await == count && is_all)
    }

    /// The namespaces that fall to this node, most urgent first, with their markers that cannot wait.
    /// Also whether those are all.
    async fn list_namespaces(&self) -> Result<(Vec<(Name, Vec<Marker>)>, bool), Error> {
        let (registry, bucket) = (&self.registry, &self.registry.context.bucket);
        let found = Mutex::new(Found::default());
        let add = |page: Vec<Listed>| {
            self.add(&mut found.lock(), &page);
            ready(Ok(()))
        };
        MARKERS.run(|after| self.pages.get(after), add).await?;
        let hidden = Vec::from_iter(self.hidden.lock().iter().map(paths::markers_of));
        for folder in hidden {
            pages(bucket, &folder, None, None).try_for_each(add).await?;
        }
        let Found { markers, known, is_cut_short } = found.into_inner();
        let present: BTreeSet<ObjectId> = known.iter().map(|(_, marker)| marker.id).collect();
        self.first_visits.lock().retain(|marker, _| present.contains(marker));
        registry.sweep_order.lock().keep_only(&known);
        Ok((self.by_urgency(markers), !is_cut_short))
    }

    fn add(&self, found: &mut Found, page: &[Listed]) {
        let registry = &self.registry;
        for (name, marker) in page.iter().filter_map(|it| Marker::parse(&it.key)) {
            let was_visited = self.first_visits.lock().contains_key(&marker.id);
            if was_visited || registry.sweep_order.lock().knows(&name, marker.id) {
                found.known.push((name.clone(), marker));
            }
            if !self.can_wait(marker) && (registry.holds(&name) || self.falls_to_us(&name)) {
                found.markers.entry(name).or_default().push(marker);
            }
        }
        if found.markers.len() > MAX_NAMESPACES {
            let ordered = self.by_urgency(std::mem::take(&mut found.markers));
            found.markers = ordered.into_iter().take(MAX_NAMESPACES / 2).collect();
            found.is_cut_short = true;
        }
    }

    /// A reminder that is further ahead than any purge's wait may have been set by another clock, or
    /// under a longer `purge_within`, so it is visited now. If it is for receipts, that saves their age.
    fn can_wait(&self, marker: Marker) -> bool {
        let Context { host, settings, .. } = &*self.registry.context;
        let now = host.wall_time();
        let ahead = now.saturating_add(1)..=now.saturating_add(wait_ms(settings.purge_within));
        marker.due.is_some_and(|due| ahead.contains(&due))
    }

    /// Has this node's sweeps list these names one by one, since the store leaves them out of other listings.
    pub fn take_on_hidden(&self, names: BTreeSet<Name>) {
        let before = std::mem::replace(&mut *self.hidden.lock(), names.clone());
        if !names.is_subset(&before) {
            self.found_hidden.notify_one();
        }
    }

    fn by_urgency(&self, markers: BTreeMap<Name, Vec<Marker>>) -> Vec<(Name, Vec<Marker>)> {
        let (mut namespaces, order) = (Vec::from_iter(markers), self.registry.sweep_order.lock());
        let now = self.registry.context.host.wall_time();
        namespaces.sort_by_cached_key(|(name, markers)| order.rank(name, markers, now));
        namespaces
    }

    /// Visits begin in order, so to hurry one is to hurry all that come before it.
    fn count_hurried(&self, namespaces: &[(Name, Vec<Marker>)]) -> usize {
        let (order, now) =
            (self.registry.sweep_order.lock(), self.registry.context.host.wall_time());
        let last = namespaces.iter().rposition(|(name, it)| order.is_hurried(name, it, now));
        last.map_or(0, |last| last + 1)
    }

    fn falls_to_us(&self, name: &Name) -> bool {
        let view = self.registry.context.cluster.view();
        view.preferred(name).is_some_and(|node| Some(node.incarnation) == view.me)
            || self.hidden.lock().contains(name)
    }

    /// Visits the namespace, or has its owner do so. False if that failed.
    async fn visit_anywhere(&self, name: Name, markers: Vec<Marker>) -> bool {
        let context = &self.registry.context;
        let is_done = match self.visit(&name, markers.clone(), self.falls_to_us(&name)).await {
            // A damaged head needs an operator.
            Ok(()) | Err(Failure::Error(Error::Damaged(_))) => true,
            // The head may name a node that has given the namespace up. No other can claim it,
            // and that node's own sweep does not know of it.
            Err(Failure::Elsewhere(Some(owner))) => {
                let visit = Message::Visit(name.clone(), markers.clone());
                let asked = peer::tell(context, owner, visit);
                matches!(context.host.timeout(PEER_LIMIT, asked).await, Ok(Ok(())))
            }
            Err(_) => false,
        };
        let now = (context.host.now(), context.host.wall_time());
        self.registry.sweep_order.lock().note_visit(&name, &markers, is_done, now);
        is_done
    }

    /// Visits the namespace if one of its `markers` is new, is a reminder, or has been watched for long enough.
    pub async fn visit(
        &self,
        name: &Name,
        mut markers: Vec<Marker>,
        may_claim: bool,
    ) -> Result<(), Failure> {
        let Self { registry, first_visits, .. } = self;
        let context = &registry.context;
        let (host, period) = (&context.host, watch_period(context.settings.collect_within()));
        if let Some(owned) = registry.serving(name) {
            let kept = owned.owner.collector().marker_unless_in_doubt();
            markers.retain(|marker| Some(marker.id) != kept);
        }
        let has_waited = |marker: &Marker| match marker.due {
            Some(_) => Some(true),
            None => first_visits.lock().get(&marker.id).map(|first| *first + period <= host.now()),
        };
        if markers.iter().all(|marker| has_waited(marker) == Some(false)) {
            return Ok(());
        }
        // Skipping it instead would let those before it take the room in every sweep.
        registry.wait_for_room_to_sweep(name).await;
        let deadline = host.now() + OPEN_LIMIT;
        let intent =
            Intent { may_claim, creation: Creation::Always, has_traces: true, ..Intent::default() };
        let owned = registry.open(name, intent, deadline).await?;
        let _visiting = owned.begin_visit();
        let (tenure, collector) = (owned.owner.tenure(), owned.owner.collector());
        if owned.owner.replica().documents()?.existing().is_err() {
            // Whatever is left of a damaged namespace may be wanted to repair it.
            return Ok(());
        }
        let kept = collector.marker();
        markers.retain(|marker| Epoch::of(marker.id) <= tenure.epoch && Some(marker.id) != kept);
        let (watched, others): (Vec<_>, Vec<_>) =
            markers.into_iter().partition(|marker| has_waited(marker) == Some(true));
        let began = host.now();
        // A change that is still settling can hold the head's lock for minutes after ownership has ended.
        tokio::select! {
            biased;
            _ = tenure.ended() => return Err(no_longer_owner().into()),
            adopted = collector.adopt_orphans() => drop(adopted?),
        }
        // A release would cut that short at every visit.
        let _ = host.timeout(OPEN_LIMIT, tenure.await_digest()).await;
        // An owner that has been replaced judges orphans by an old head.
        tenure.before_reply(Aspect::Settings, host.now() + OPEN_LIMIT).await?;
        for marker in others {
            // Its owner may have died with a change that only the marker shows.
            context.note_change(name);
            first_visits.lock().entry(marker.id).or_insert(began);
        }
        if !watched.is_empty() {
            context.changes.await_stored(name).await;
        }
        let keys: Vec<String> = watched.iter().map(|marker| marker.key(name)).collect();
        Ok(context.bucket.delete(&keys).await.map_err(unreachable)?)
    }
}
