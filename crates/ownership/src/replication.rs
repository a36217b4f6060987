//! Carries out the decisions of [`replicas`](crate::replicas), once a second.
//!
//! As an owner, a node updates the plan of each namespace and sends each follower one message that
//! lists all its assignments. As a follower, it starts and stops following to match those, and
//! replies with its load. A cluster with no busy or pinned namespace sends nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::{Incarnation, Role, View};
use freshet_host::Instant;

use crate::following;
use crate::owned::Owned;
use crate::peer::{self, Message, Reply};
use crate::registry::Registry;
use crate::replicas::{Assignment, Candidate, Facts, NodeLoad, Report, Reports, Room};

const ROUND: Duration = Duration::from_secs(1);
/// A follower that takes longer to reply is heard again in a later round.
const MAX_REPLY_TIME: Duration = Duration::from_secs(3);
/// A replica that waits for a failure gets no queries, so in every this many rounds the cache is
/// told to expect some.
const ROUNDS_BETWEEN_WARMINGS: u64 = 60;

/// Assignments for one node, each with the namespace that it is for.
type Batch = Vec<(Arc<Owned>, Assignment)>;

pub(crate) async fn run(registry: Arc<Registry>) {
    let host = &registry.context.host;
    for round in 1_u64.. {
        host.sleep(ROUND).await;
        let should_warm = round.is_multiple_of(ROUNDS_BETWEEN_WARMINGS);
        let followed_cores = measure_followers(&registry, should_warm);
        let owned = registry.all_serving();
        let owned_cores: f64 = owned.iter().map(|it| it.record.lock().report.cores).sum();
        *registry.busy_cores.lock() = followed_cores + owned_cores;
        metrics::gauge!("freshet_load_cores").set(followed_cores + owned_cores);
        metrics::gauge!("freshet_search_delay_seconds").set(host.search_delay());

        match_assignments(&registry);
        for (node, batch) in plan(&registry, owned, should_warm) {
            host.detach(assign(registry.clone(), node, batch));
        }
    }
}

fn node_load(registry: &Registry) -> NodeLoad {
    NodeLoad {
        search_delay: registry.context.host.search_delay(),
        cores: *registry.busy_cores.lock(),
        threads: registry.context.settings.search_threads,
    }
}

/// The owner's part: updates every plan, and gives the assignments for each follower.
fn plan(
    registry: &Registry,
    namespaces: Vec<Arc<Owned>>,
    should_warm: bool,
) -> BTreeMap<Incarnation, Batch> {
    let context = &registry.context;
    let (view, now, own_load) = (context.cluster.view(), context.host.now(), node_load(registry));
    let nodes = view.roster.members.iter().filter(|it| it.role == Role::Node && it.weight > 0);
    let nodes = nodes.count();
    let mut batches = BTreeMap::<_, Batch>::new();
    for owned in namespaces {
        let pinned = owned.owner.tenure().pinned_replicas();
        let facts = Facts {
            now,
            own_report: Report { is_ready: true, ..owned.record.lock().report },
            own_load,
            steady_requests_per_second: context.settings.steady_requests_per_second,
            pinned,
            nodes,
        };
        if pinned > 0 && should_warm {
            owned.owner.replica().start_warming();
        }
        if !owned.plan.lock().update_demand(&facts) {
            continue;
        }
        let followers = choose_followers(&owned, &facts, &view);
        let assignment = owned.assignment();
        for (node, is_for_load) in followers {
            let assignment = Assignment { is_for_load, ..assignment.clone() };
            batches.entry(node).or_default().push((owned.clone(), assignment));
        }
    }
    batches
}

/// Gives each follower, and whether it is wanted only for its cores.
fn choose_followers(owned: &Owned, facts: &Facts, view: &View) -> Vec<(Incarnation, bool)> {
    let me = owned.owner.tenure().incarnation;
    let others =
        view.ranked(owned.name(), Role::Node).into_iter().filter(|it| it.incarnation != me);
    let ranked = others.map(|it| Candidate { node: it.incarnation, zone: it.zone.as_deref() });
    let zone = view.member(me).and_then(|member| member.zone.as_deref());
    owned.change_plan(|plan| {
        plan.update_followers(facts, zone, ranked.collect(), |node| view.member(node).is_some());
        plan.followers().collect()
    })
}

async fn assign(registry: Arc<Registry>, node: Incarnation, batch: Batch) {
    let (context, host) = (&registry.context, &registry.context.host);
    let (namespaces, assignments): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
    let asking = peer::ask(context, node, Message::Assign(assignments));
    let Ok(Ok(Reply::Reports(reports))) = host.timeout(MAX_REPLY_TIME, asking).await else {
        return;
    };
    for (owned, report) in namespaces.iter().zip(reports.replicas) {
        owned.change_plan(|plan| plan.hear(node, report, reports.load, host.now()));
    }
}

/// The follower's part: takes on what it has room for, and says how each is doing.
pub(crate) fn accept(registry: &Arc<Registry>, offers: Vec<Assignment>) -> Reports {
    let (context, mut room) = (&registry.context, room(registry));
    registry.assignments.read().reserve(&mut room);
    let consider = |offer: Assignment| {
        // The offer has come late, from an owner that this node has replaced.
        if registry.serving(&offer.name).is_some() {
            return None;
        }
        let is_cached = context.cache.namespace(&offer.name).residency().is_in_use();
        let is_ready = registry.followers.get(&offer.name).is_some_and(|it| it.is_ready());
        let report =
            registry.assignments.write().offer(offer, is_cached, &mut room, context.host.now());
        if report.is_none() {
            count_change("declined");
        }
        report.map(|report| Report { is_ready, ..report })
    };
    let replicas = offers.into_iter().map(consider).collect();
    start_following(registry, context.host.now());
    Reports { load: node_load(registry), replicas }
}

fn room(registry: &Registry) -> Room {
    let view = registry.context.cluster.view();
    let me = view.me.and_then(|me| view.member(me));
    Room {
        cache: registry.context.cache.load(),
        is_busy: node_load(registry).is_busy(),
        is_closed: me.is_none_or(|me| me.weight == 0),
    }
}

/// Brings the followers' reports up to date, and gives the cores that they keep busy.
fn measure_followers(registry: &Registry, should_warm: bool) -> f64 {
    let (mut cores, mut followers) = (0.0, 0);
    for accepted in registry.assignments.write().iter_mut() {
        let Some(follower) = registry.followers.get(&accepted.assignment.name) else {
            (accepted.started, accepted.report) = (None, Report::default());
            continue;
        };
        let replica = follower.replica();
        accepted.report.add(replica.take_activity(), ROUND);
        accepted.report.is_ready = follower.is_ready();
        replica.drop_abandoned_searches();
        if should_warm {
            replica.start_warming();
        }
        cores += accepted.report.cores;
        followers += 1;
    }
    metrics::gauge!("freshet_followed_namespaces").set(followers);
    cores
}

fn match_assignments(registry: &Arc<Registry>) {
    let (room, now) = (room(registry), registry.context.host.now());
    let unwanted = registry.assignments.write().take_unwanted(&room, now);
    for name in unwanted {
        registry.followers.remove(&name);
        count_change("dropped");
    }
    start_following(registry, now);
}

fn start_following(registry: &Arc<Registry>, now: Instant) {
    let room = room(registry);
    let started = registry.assignments.write().start_warming(&room, now);
    for (name, owner) in started {
        following::follow(registry, &name, owner);
        count_change("added");
    }
}

fn count_change(kind: &'static str) {
    metrics::counter!("freshet_follower_changes_total", "kind" => kind).increment(1);
}
