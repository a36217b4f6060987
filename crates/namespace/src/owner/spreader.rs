//! The owner's task that spreads a namespace which has outgrown its node.
//!
//! Each round [plans](crate::spread::plan) from the nodes' last reports, and sends the layout to all of them.
//! So the next owner has it too, and carries on from there. A namespace that fits has no such task.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use freshet_cache::Holder;
use freshet_cluster::{Ack, Incarnation, Role, View};
use freshet_host::Instant;
use freshet_search::{Segment, SegmentInfo};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::context::Context;
use crate::parts::holder::adopt;
use crate::replica::Replica;
use crate::spread::layout::{Layout, Placement};
use crate::spread::messages::{CacheCall, Report};
use crate::spread::plan::{Facts, Node, SPREAD_ABOVE, UNPLACED_LOAD, choose_standbys, plan};

const ROUND: Duration = Duration::from_secs(1);
const ROUND_WHILE_MOVING: Duration = Duration::from_millis(200);
/// A node that takes longer to report is heard again in a later round.
const MAX_REPORT_TIME: Duration = Duration::from_millis(500);
/// One that has not reported for this long loses its segments.
const MAX_SILENCE: Duration = Duration::from_secs(5);
/// A node that restarts is back within this time, with its cache disk.
const TIME_TO_RESTART: Duration = Duration::from_secs(60);
/// A new segment is published after this long, even if its holder is still downloading it.
const MAX_PREPARING_TIME: Duration = Duration::from_secs(5);
const MIN_PREPARING_BYTES_PER_SECOND: u64 = 20 << 20;
/// A merge takes about twice the memory of its output, so a node has room for eight or more segments.
const MERGES_PER_NODE: u64 = 4;
const MIN_MERGE_LIMIT_BYTES: u64 = 32 << 20;

/// One tenure's handle on the task.
pub(crate) struct Spreader {
    replica: Arc<Replica>,
    owner: Incarnation,
    epoch: u32,
    running: Mutex<Weak<Running>>,
}

/// What the task shares with the jobs whose segments it places.
#[derive(Default)]
struct Running {
    /// Segments that are not published yet, each for as long as it may still be.
    built: Mutex<Vec<(SegmentInfo, Holder)>>,
    wake: Notify,
    /// The last layout that the nodes have been sent.
    sent: watch::Sender<Arc<Layout>>,
}

/// The task's own state.
struct Rounds {
    replica: Arc<Replica>,
    owner: Incarnation,
    epoch: u32,
    running: Arc<Running>,
    reports: BTreeMap<Incarnation, (Report, Instant)>,
    /// When every segment last had a holder that was there.
    last_whole: Instant,
}

impl Spreader {
    pub(crate) fn new(replica: Arc<Replica>, owner: Incarnation, epoch: u32) -> Self {
        Self { replica, owner, epoch, running: Mutex::default() }
    }

    /// Starts the task if the namespace is too large for this node, or was spread by its last owner.
    pub(crate) fn start_if_needed(&self) {
        let (Self { replica, owner, epoch, .. }, context) = (self, self.replica.context());
        let is_outgrown = self.is_outgrown();
        let mut started = self.running.lock();
        if started.strong_count() == 0 && (is_outgrown || replica.is_spread()) {
            let running = Arc::<Running>::default();
            *started = Arc::downgrade(&running);
            let (replica, reports, last_whole) =
                (replica.clone(), BTreeMap::new(), context.host.now());
            let rounds =
                Rounds { replica, owner: *owner, epoch: *epoch, running, reports, last_whole };
            context.host.detach(rounds.run());
        }
    }

    fn is_outgrown(&self) -> bool {
        let is_outgrown = self.replica.read(|state| {
            let segments = state.documents.snapshot().into_iter().flat_map(|it| it.segments());
            need_spreading(self.replica.context(), segments.map(|(segment, _)| segment.info()))
        });
        is_outgrown.unwrap_or(false)
    }

    /// For the query that has opened the namespace: other nodes may still have its segments cached.
    pub(crate) async fn await_first_layout(&self) {
        self.start_if_needed();
        let running = self.running.lock().upgrade().filter(|_| !self.replica.is_spread());
        if let Some(mut sent) = running.map(|running| running.sent.subscribe()) {
            let host = &self.replica.context().host;
            let _ = host.timeout(ROUND, sent.wait_for(|layout| layout.has_holders())).await;
        }
    }

    /// A bound on one merge job's memory, and so on its segment, such that each node can hold several.
    /// A new owner has no layout yet, so this also goes by the size, for which it locks the replica's state.
    pub(crate) fn merge_limit_bytes(&self) -> u64 {
        if !self.replica.is_spread() && !self.is_outgrown() {
            return u64::MAX;
        }
        (self.replica.context().capacity().bytes / MERGES_PER_NODE).max(MIN_MERGE_LIMIT_BYTES)
    }

    /// Has a holder cache a segment that has just been built, so that publishing it slows no query.
    /// Then it awaits `load`, which opens the segment here.
    pub(crate) async fn place<E>(
        &self,
        info: &SegmentInfo,
        load: impl Future<Output = Result<Arc<Segment>, E>>,
    ) -> Result<Arc<Segment>, E> {
        let (context, running) = (self.replica.context(), self.running.lock().upgrade());
        let is_large = |_: &_| context.capacity().share(info) > UNPLACED_LOAD / 2.0;
        let Some(running) = running.filter(is_large) else { return load.await };
        let loading = Arc::new(());
        running.built.lock().push((info.clone(), Arc::<()>::downgrade(&loading)));
        running.wake.notify_one();
        let (mut sent, task) = (running.sent.subscribe(), Arc::downgrade(&running));
        drop(running);
        let prepare = async {
            let is_placed = |layout: &Arc<Layout>| layout.holder(info.contents).is_some();
            let holder = sent.wait_for(is_placed).await.ok()?.holder(info.contents);
            let call = CacheCall::Prepare(self.replica.name().clone(), info.contents);
            context.cluster.ask::<Ack, _>(holder.filter(|it| *it != self.owner)?, call).await.ok()
        };
        let limit =
            MAX_PREPARING_TIME + Duration::from_secs(info.bytes / MIN_PREPARING_BYTES_PER_SECOND);
        let _ = Box::pin(context.host.timeout(limit, prepare)).await;
        let segment = load.await?;
        if let Some(running) = task.upgrade() {
            running.built.lock().push((info.clone(), Arc::<Segment>::downgrade(&segment)));
        }
        Ok(segment)
    }
}

fn can_spread(view: &View) -> bool {
    let mut nodes = view.roster.members.iter().filter(|it| it.role == Role::Node && it.weight > 0);
    nodes.nth(1).is_some()
}

/// Whether they are too much for this node, and there are others to share them.
pub(crate) fn need_spreading<'a>(
    context: &Context,
    segments: impl Iterator<Item = &'a SegmentInfo>,
) -> bool {
    let capacity = context.capacity();
    let load: f64 = segments.map(|info| capacity.share(info)).sum();
    load > SPREAD_ABOVE && can_spread(&context.cluster.view())
}

impl Rounds {
    /// Runs until the tenure ends, or the namespace fits its owner again.
    async fn run(mut self) {
        let host = self.replica.context().host.clone();
        while let Some(mut layout) = self.last_layout_updated() {
            // The first round only finds out what the nodes have.
            let facts = self.facts(&layout);
            let is_gathered = facts.as_ref().is_some_and(|it| it.is_gathered(&layout.segments));
            if is_gathered {
                layout
                    .segments
                    .iter_mut()
                    .for_each(|it| (it.holder, it.next, it.standby) = (None, None, None));
            } else if let Some(facts) = &facts {
                plan(facts, &mut layout.segments);
                let least_bytes = self.replica.context().settings.min_standby_segment_bytes;
                choose_standbys(facts, &mut layout.segments, least_bytes);
                if !facts.has_orphans(&layout.segments) {
                    self.last_whole = facts.now;
                }
            }
            let is_moving = layout.segments.iter().any(|it| it.next.is_some());
            self.send(Arc::new(layout)).await;
            if is_gathered {
                return;
            }
            if facts.is_some() {
                let pause = if is_moving { ROUND_WHILE_MOVING } else { ROUND };
                let _ = host.timeout(pause, self.running.wake.notified()).await;
            }
        }
    }

    /// The present segments, each where it was last. `None` once the replica has stopped.
    fn last_layout_updated(&self) -> Option<Layout> {
        let context = self.replica.context();
        let mut built = self.running.built.lock();
        let published = self.replica.documents().ok()?.segments();
        built.retain(|(info, job)| {
            job.strong_count() > 0 && published.iter().all(|it| it.info() != info)
        });
        let all = built
            .iter()
            .map(|(info, _)| (info, false))
            .chain(published.iter().map(|it| (it.info(), true)));
        let last =
            context.spreads.get(self.replica.name()).map(|it| it.layout()).unwrap_or_default();
        let placement = |(info, is_published): (&SegmentInfo, bool)| match last.get(info.contents) {
            Some(last) => (info.contents, Placement { info: info.clone(), is_published, ..*last }),
            None => (info.contents, Placement::new(info.clone(), is_published)),
        };
        // Counting from the time keeps the order even if an earlier task's layout has expired here.
        let uptime_micros = (context.host.now() - context.started).as_micros() as u64;
        let next = if last.serial.0 == self.epoch { last.serial.1 + 1 } else { 1 };
        Some(Layout {
            serial: (self.epoch, next.max(uptime_micros)),
            encryption: self.replica.documents().ok()?.encryption(),
            heat: self.replica.cache().heat_if_in_demand(),
            segments: BTreeMap::from_iter(all.map(placement)).into_values().collect(),
        })
    }

    /// `None` until the first round has ended.
    fn facts(&self, layout: &Layout) -> Option<Facts> {
        let context = self.replica.context();
        let (view, now) = (context.cluster.view(), context.host.now());
        let node = |id: Incarnation| {
            let (Report { capacity, cached }, _) = self.reports.get(&id)?;
            let is_willing = view.member(id).is_some_and(|member| member.weight > 0);
            Some(Node {
                id,
                capacity: *capacity,
                cached: cached.iter().copied().collect(),
                is_willing,
            })
        };
        let unranked = view.roster.members.iter().filter(|it| it.weight == 0);
        let members = view.ranked(self.replica.name(), Role::Node).into_iter().chain(unranked);
        let others = members.map(|it| it.incarnation).filter(|it| *it != self.owner);
        Some(Facts {
            nodes: [node(self.owner)?].into_iter().chain(others.filter_map(node)).collect(),
            is_in_use: layout.heat.is_some(),
            is_in_outage: context.cluster.is_in_outage(),
            may_overfill: now > self.last_whole + TIME_TO_RESTART,
            now,
        })
    }

    async fn send(&mut self, layout: Arc<Layout>) {
        let (context, name) = (self.replica.context(), self.replica.name());
        let (view, asked) = (context.cluster.view(), context.host.now());
        self.reports.insert(self.owner, (adopt(context, name, layout.clone()), asked));
        let ask = |node| {
            let call = context
                .cluster
                .ask(context.cluster.way_to(node), CacheCall::Layout(name.clone(), layout.clone()));
            async move {
                Some((node, (context.host.timeout(MAX_REPORT_TIME, call).await.ok()?.ok()?, asked)))
            }
        };
        let nodes = view.roster.members.iter().filter(|it| it.role == Role::Node);
        let peers = nodes.map(|it| it.incarnation).filter(|it| *it != self.owner);
        let calls = Vec::from_iter(peers.map(ask));
        self.reports.extend(join_all(calls).await.into_iter().flatten());
        self.reports.retain(|_, (_, heard)| asked <= *heard + MAX_SILENCE);
        self.running.sent.send_replace(layout);
    }
}
