//! The node's one loop for placement: it gathers facts, asks [`decide()`], and carries the actions out.
//!
//! Looking costs no request. A tick sends one message to each node that follows anything for this
//! one, and one to each whose standby copies have changed. So a cluster with nothing in use, pinned or moving sends none.

mod effort;
pub(crate) mod handover;
pub(crate) mod larger_node;
mod node;
pub(crate) mod orders;
pub(crate) mod standby;
mod survey;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_cache::Load;
use freshet_cluster::{Incarnation, Role, View};
use freshet_host::Instant;
use freshet_model::{Error, Name};
use freshet_namespace::is_handing_parts_over;

use self::node::{followed_tail_limit, node_load, node_state};
use self::orders::{Outgoing, send};
use self::survey::{Surveyed, survey};
use crate::controller::handover::hand_over;
use crate::controller::larger_node::pass_on;
use crate::placement::{
    Action, Condition, Facts, Node, NodeLoad, Peer, Plan, Rank, Recency, Standing, TailLimits,
    Usage, decide, density,
};
use crate::registry::Registry;
use crate::registry::owned::{Owned, Rest};
use crate::transfer::release::release;

/// A change of the roster, or the start of an overload, brings the next tick forward.
const TICK: Duration = Duration::from_secs(1);
const TICK_WHILE_MOVING: Duration = Duration::from_millis(100);
/// Ticks are that short for so long after an overload begins too, until its cause shows.
const OVERLOAD_WATCH: Duration = Duration::from_secs(1);
/// From an eviction until its busy namespaces have new owners.
const TAKEOVER_TIME: Duration = Duration::from_secs(2);
/// New followers for a load are chosen from among so many nodes.
const MAX_INQUIRIES: usize = 32;
/// The last of them in rank costs this much more than the first. Owners that choose at the same moment
/// would otherwise all pick the same idle nodes.
const COST_OF_LAST_RANK: f64 = 0.1;

/// The bytes of the namespaces that may be on their way off this node at once. Each counts as at
/// least the minimum, so that this bounds their number too.
const MAX_MOVING_BYTES: u64 = 1 << 30;
const MIN_MOVING_BYTES: u64 = 8 << 20;
/// Releases move no data, and take one PUT each.
const MAX_RELEASES: usize = 256;
/// A namespace that has been unused for this long, and needs nothing, is next looked at after half of that time,
/// or at most the second of these.
const REST_AFTER: Duration = Duration::from_secs(10);
const MAX_REST: Duration = Duration::from_secs(60);
/// The pause before another try at a promotion or a release that failed.
const RETRY_PAUSE: Duration = Duration::from_secs(3);
/// A stopping node leaves if nothing has left it, and no heir has been warming, for this long.
const MAX_DRAIN_STALL: Duration = Duration::from_secs(30);

/// A damaged namespace is opened afresh in case its objects have been restored. Each opening leaves an
/// epoch for all later ones to replay, so the wait is this long for each such epoch.
const DAMAGED_RELEASE: Duration = Duration::from_secs(10);
/// What one tick carries from one namespace to the next.
struct Tick {
    registry: Arc<Registry>,
    view: Arc<View>,
    now: Instant,
    load: NodeLoad,
    nodes: usize,
    /// What the node has to say about all its namespaces alike.
    node: Node,
    /// The demand on the caches once the moves so far are done. Followers give way, and so do not count.
    cache: Load,
    moving_bytes: u64,
    /// Releases and promotions that are under way.
    leaving: usize,
    is_moving: bool,
    orders: BTreeMap<Incarnation, Outgoing>,
}

pub(crate) async fn run(registry: Arc<Registry>) {
    futures::join!(keep_ticking(registry.clone()), effort::measure(&registry.context));
}

async fn keep_ticking(registry: Arc<Registry>) {
    let host = &registry.context.host;
    let mut roster = registry.context.cluster.watch();
    let mut last_tick = host.now();
    let (mut is_moving, mut swamped_since) = (false, None);
    loop {
        host.sleep(TICK_WHILE_MOVING).await;
        if !is_moving && !registry.is_stopping() {
            tokio::select! {
                biased;
                _ = host.timeout(TICK - TICK_WHILE_MOVING, roster.changed()) => {}
                () = until_swamped(&registry), if swamped_since.is_none() => {}
                () = registry.nearly_full.notified() => {}
            }
        }
        roster.mark_unchanged();
        let is_swamped = node_load(&registry).is_swamped();
        swamped_since = is_swamped.then(|| swamped_since.unwrap_or(host.now()));
        let elapsed = host.now() - std::mem::replace(&mut last_tick, host.now());
        is_moving = limit_followed_tails(&registry) | tick(&registry, elapsed);
        is_moving |= swamped_since.is_some_and(|since| host.now() - since < OVERLOAD_WATCH);
    }
}

async fn until_swamped(registry: &Registry) {
    while !node_load(registry).is_swamped() {
        registry.context.host.sleep(TICK_WHILE_MOVING).await;
    }
}

/// Gives up followers whose tails outgrow their memory. True if the rest are large enough to need
/// watching, since a tail can grow by hundreds of megabytes between two ordinary ticks.
fn limit_followed_tails(registry: &Registry) -> bool {
    let is_tight = registry.context.memory.is_tight();
    let (limit_bytes, mut followed) = (followed_tail_limit(registry), registry.followed.write());
    if is_tight || followed.tail_bytes() > limit_bytes {
        let heir_bytes = registry.context.settings.backlog_memory_bytes;
        followed.shed_tails(TailLimits { heir_bytes, other_bytes: limit_bytes }, is_tight);
    }
    followed.tail_bytes() > limit_bytes / 8
}

/// Waits until this node owns nothing and no owner needs it as a follower, for as long as that makes
/// progress and the operator allows.
pub(crate) async fn drain(registry: &Registry) {
    let host = &registry.context.host;
    registry.begin_stopping();
    let began = host.now();
    let deadline = began + registry.context.settings.drain_limit;
    let mut last_progress = began;
    let mut fewest = usize::MAX;
    while host.now() < deadline.min(last_progress + MAX_DRAIN_STALL) {
        let is_needed = registry.followed.read().is_any_needed(host.now())
            || is_handing_parts_over(&registry.context, began);
        if registry.count() == 0 && !is_needed {
            return;
        }
        // An owner gives up on a follower that does not get warm, so neither of these lasts for ever.
        let is_warming =
            is_needed || registry.all_serving().iter().any(|it| it.plan.lock().is_heir_warming());
        if registry.count() < fewest || is_warming {
            fewest = registry.count();
            last_progress = host.now();
        }
        host.sleep(TICK_WHILE_MOVING).await;
    }
    tracing::warn!(namespaces = registry.count(), "stopping before the drain has finished");
}

/// True if a move is under way, whose next step should not wait for long.
fn tick(registry: &Arc<Registry>, elapsed: Duration) -> bool {
    let context = &registry.context;
    let now = context.host.now();
    let view = context.cluster.view();
    registry.prepared.expire(now);
    registry.successors.expire(now);
    let (mut namespaces, open) = survey(registry, &view, now);
    metrics::gauge!("freshet_open_namespaces").set(open as f64);
    let followed = registry.followed.write().measure(elapsed);
    report(registry, &namespaces, followed);

    let own = context.cache.own_load();
    registry.followed.write().drop_expired(now);
    registry.followed.write().make_room(own);
    let cache = own.load;
    let members = view.roster.members.iter();
    let moving = namespaces.iter().filter(|it| it.is_moving && it.recency != Recency::Finished);
    let mut tick = Tick {
        registry: registry.clone(),
        now,
        load: node_load(registry),
        nodes: members.filter(|it| it.role == Role::Node && it.weight > 0).count(),
        node: node_state(registry, &view),
        cache,
        moving_bytes: moving.map(Surveyed::moving_bytes).sum(),
        leaving: namespaces.iter().filter(|it| it.record.is_leaving).count(),
        is_moving: false,
        orders: BTreeMap::new(),
        view,
    };
    // Moves that have begun come first, so that none is abandoned for another. Then come the namespaces
    // that the caches are least able to keep if they overflow, and otherwise the busiest.
    let order = |it: &Surveyed| match tick.node == Node::Willing && cache.fullness() > 1.0 {
        true => density(&it.residency),
        false => -it.record.usage.requests_per_second,
    };
    namespaces.sort_by(|a, b| b.is_moving.cmp(&a.is_moving).then(order(a).total_cmp(&order(b))));
    for namespace in &namespaces {
        tick.place(namespace);
    }
    if tick.node == Node::Willing {
        standby::tell_holders(registry, &tick.view, &namespaces, now);
    }
    for (node, outgoing) in tick.orders {
        context.host.detach(send(registry.clone(), node, outgoing));
    }
    // A follower here may be about to take over, and must then replace the replica that was lost.
    let is_taking_over = followed.cores > 0.0
        && tick.view.lost_nodes.last().is_some_and(|(_, seen)| now - *seen < TAKEOVER_TIME);
    tick.is_moving || is_taking_over
}

impl Surveyed {
    fn moving_bytes(&self) -> u64 {
        let downloaded = if self.record.is_leaving { 0 } else { self.residency.bytes() };
        downloaded.max(MIN_MOVING_BYTES)
    }
}

fn report(registry: &Registry, namespaces: &[Surveyed], followed: Usage) {
    let context = &registry.context;
    let usage: Usage = namespaces.iter().map(|it| it.record.usage).chain([followed]).sum();
    *registry.usage.lock() = usage;
    context.cluster.set_busy(node_load(registry).is_busy());
    let recalls = namespaces.iter().filter_map(|it| it.owned.owner.replica().lowest_recall());
    metrics::gauge!("freshet_lowest_recall").set(recalls.fold(1.0, f64::min));
    let margins = namespaces.iter().map(|it| it.owned.owner.replica().recall_margin());
    metrics::gauge!("freshet_recall_margin").set(margins.fold(1.0, f64::min));
    metrics::gauge!("freshet_load_cores").set(usage.cores);
    metrics::gauge!("freshet_offered_load").set(node_load(registry).strain());
    metrics::gauge!("freshet_cache_fullness").set(context.cache.own_load().load.fullness());
    metrics::gauge!("freshet_search_delay_seconds").set(context.host.search_delay());
    metrics::gauge!("freshet_backlog_bytes").set(context.backlog_bytes() as f64);
}

impl Tick {
    fn place(&mut self, namespace: &Surveyed) {
        let Surveyed { owned, record, residency, .. } = namespace;
        owned.owner.replica().drop_abandoned_searches();
        owned.owner.spread_if_large();
        if record.is_pinned {
            owned.owner.replica().keep_warm(0.0);
        }
        // One that needs several nodes stays, since those that declined it as heirs could not share its load.
        let lacks_room = self.node == Node::Willing
            && self.cache.fullness() > 1.0
            && residency.is_in_use()
            && owned.plan.lock().for_load() == 1;
        let node = if lacks_room { Node::LacksRoom } else { self.node };
        let actions = owned.change_plan(|plan| self.decide(namespace, plan, node));
        owned.record.lock().rest =
            self.rest(namespace).filter(|_| actions.is_empty() && node == Node::Willing);
        for action in actions {
            self.act(namespace, action, lacks_room);
        }
        self.is_moving |= owned.plan.lock().is_urgent(self.now);
        if owned.plan.lock().take_turn_to_inquire(self.now) {
            self.inquire(owned);
        }
        if owned.owner.lacks_memory() {
            self.offer_to_larger_node(owned);
        }
        if let Some(has_accepted) = owned.plan.lock().has_heir_accepted() {
            if residency.is_in_use() {
                self.cache.remove(residency);
            }
            // Where no node has room, offers go on for ever, and so keep to the usual pace.
            self.is_moving |= has_accepted || !lacks_room;
            if !namespace.is_moving {
                self.moving_bytes += namespace.moving_bytes();
            }
        }
    }

    /// Asks other nodes how well they could share the namespace's load.
    fn inquire(&mut self, owned: &Arc<Owned>) {
        let ranked =
            self.view.ranked(owned.name(), Role::Node).into_iter().map(|it| it.incarnation);
        let is_new = |node: &Incarnation| {
            Some(*node) != self.view.me
                && owned.plan.lock().standing(*node, self.now) == Standing::NotAsked
        };
        for node in ranked.filter(is_new).take(MAX_INQUIRIES) {
            self.orders.entry(node).or_default().inquire(owned);
        }
    }

    /// One whose recall is low gets none, since the gauges are of those that are looked at.
    fn rest(&self, Surveyed { owned, record, .. }: &Surveyed) -> Option<Rest> {
        let (unused, replica) = (self.now - record.last_used?, owned.owner.replica());
        let needs_nothing = unused >= REST_AFTER
            && !record.is_pinned
            && !record.is_leaving
            && self.home(owned.name()) == self.view.me
            && replica.lowest_recall().is_none_or(|recall| recall >= 1.0)
            && replica.read(|it| it.tail.is_empty() && it.documents.existing().is_ok()) == Ok(true);
        let until_idle = self.registry.context.settings.idle_release.saturating_sub(unused);
        let until = self.now + MAX_REST.min(unused / 2).min(until_idle);
        needs_nothing.then_some(Rest { until, roster: self.view.roster.version })
    }

    fn offer_to_larger_node(&self, owned: &Arc<Owned>) {
        let mut record = owned.record.lock();
        let may_leave = !record.is_leaving && self.now >= record.next_try;
        if may_leave && self.registry.passed_on.may_pass(owned.name(), self.now) {
            record.is_leaving = true;
            let (registry, owned) = (self.registry.clone(), owned.clone());
            self.registry.context.host.detach(async move {
                note_attempt_to_leave(&registry, &owned, pass_on(&registry, &owned).await);
            });
        }
    }

    fn decide(&self, namespace: &Surveyed, plan: &mut Plan, node: Node) -> Vec<Action> {
        let Surveyed { owned, record, residency, recency, .. } = namespace;
        let Self { view, now, .. } = self;
        let pinned = owned.owner.tenure().pinned_replicas();
        let steady_rate = self.registry.context.settings.steady_requests_per_second;
        let (own, needs) = ((record.usage, self.load), (residency.bytes(), pinned));
        plan.update_demand(own, needs, self.nodes, steady_rate, *now);
        plan.prune(residency.bytes(), |node| Some(view.member(node)?.weight), *now);
        if record.is_leaving {
            return plan.followers().map(|(node, duty)| Action::Follow(node, duty)).collect();
        }
        let me = owned.owner.tenure().incarnation;
        // This runs for thousands of namespaces, of which most are alone and where they belong.
        let is_alone = plan.demanded().max(pinned) < 2 && plan.followers().next().is_none();
        let is_home = || self.home(owned.name()) == Some(me);
        let needs_peers = !is_alone || node != Node::Willing || !is_home();
        let peers = if needs_peers { self.peers(owned, plan) } else { Vec::new() };
        let condition = match owned.owner.replica().read(|state| state.documents.existing().is_ok())
        {
            Ok(false) => Condition::Damaged {
                is_due: record.owned_for(*now)
                    >= DAMAGED_RELEASE * owned.owner.tenure().replayed_epochs.max(1)
                    || owned.owner.is_due_for_another_try()
                    || *recency == Recency::Finished,
            },
            _ => Condition::Sound,
        };
        decide(&Facts {
            peers: &peers,
            zone: view.member(me).and_then(|member| member.zone.as_deref()),
            demanded: plan.demanded(),
            for_load: plan.for_load(),
            pinned,
            awaits_lost_follower: plan.awaits_lost_follower(*now),
            recency: *recency,
            condition,
            node,
            would_lose_work: record.would_lose_work(),
            must_queue: self.moving_bytes >= MAX_MOVING_BYTES,
        })
    }

    /// The node that ranks first for `name`: the one that its requests come in by, or else the one that its name picks.
    fn home(&self, name: &Name) -> Option<Incarnation> {
        let entrance = self.registry.entrances.lock().of(name, self.now);
        let entrance = entrance.and_then(|it| self.view.member(it)).filter(|it| it.weight > 0);
        entrance.or_else(|| self.view.preferred(name)).map(|it| it.incarnation)
    }

    fn peers(&self, owned: &Owned, plan: &Plan) -> Vec<Peer<'_>> {
        let peer = |node, zone, rank| Peer {
            node,
            zone,
            rank,
            standing: plan.standing(node, self.now),
            cost: plan.cost(node),
        };
        let mut peers = Vec::new();
        let mut rank = Rank::Higher;
        let (home, mut ranked) =
            (self.home(owned.name()), self.view.ranked(owned.name(), Role::Node));
        ranked.sort_by_key(|member| Some(member.incarnation) != home);
        for member in ranked {
            if member.incarnation == owned.owner.tenure().incarnation {
                rank = Rank::Lower;
            } else {
                peers.push(peer(member.incarnation, member.zone.as_deref(), rank));
            }
        }
        let step = COST_OF_LAST_RANK / peers.len().clamp(1, MAX_INQUIRIES) as f64;
        peers.iter_mut().zip(0..).for_each(|(peer, place)| peer.cost += step * f64::from(place));
        for (node, _) in plan.followers() {
            if peers.iter().all(|it| it.node != node) {
                peers.push(peer(node, None, Rank::Unranked));
            }
        }
        peers
    }

    fn act(&mut self, namespace: &Surveyed, action: Action, lacks_room: bool) {
        let owned = &namespace.owned;
        let heir = match action {
            Action::Follow(node, duty) => {
                let duty = owned.plan.lock().follow(node, duty, self.now);
                return self.orders.entry(node).or_default().follow(owned, duty);
            }
            Action::Unfollow(node) => {
                owned.change_plan(|plan| plan.unfollow(node));
                return self.orders.entry(node).or_default().unfollow(owned);
            }
            Action::Promote(heir) => Some(heir),
            Action::Release if self.leaving >= MAX_RELEASES => {
                self.is_moving = true;
                return;
            }
            Action::Release => None,
        };
        if self.now < namespace.record.next_try {
            return;
        }
        self.leaving += 1;
        if heir.is_some() && lacks_room {
            metrics::counter!("freshet_shed_namespaces_total").increment(1);
        }
        owned.record.lock().is_leaving = true;
        let leaving = leave(self.registry.clone(), owned.clone(), heir, lacks_room);
        self.registry.context.host.detach(leaving);
    }
}

async fn leave(
    registry: Arc<Registry>,
    owned: Arc<Owned>,
    heir: Option<Incarnation>,
    lacks_room: bool,
) {
    // It stays on as a follower if the namespace needs any, until the new owner dismisses it.
    let replicas = owned.plan.lock().demanded().max(owned.owner.tenure().pinned_replicas());
    // Asked first, since after a release the collector gives it up.
    let (marker, next_work) = (owned.owner.collector().marker(), owned.owner.next_work());
    let left = match heir {
        Some(heir) => hand_over(&registry, &owned, heir, replicas > 1 && !lacks_room).await,
        None => release(&owned.owner).await,
    };
    if left.is_ok()
        && let Some(marker) = marker
    {
        let now = (registry.context.host.now(), registry.context.host.wall_time());
        registry.sweep_order.lock().note_release(owned.name(), marker, next_work, now);
    }
    note_attempt_to_leave(&registry, &owned, left);
}

fn note_attempt_to_leave(registry: &Registry, owned: &Owned, left: Result<(), Error>) {
    let mut record = owned.record.lock();
    record.is_leaving = false;
    if let Err(error) = left {
        tracing::debug!(namespace = %owned.name(), %error, "a namespace could not be given up");
        record.next_try = registry.context.host.now() + RETRY_PAUSE;
    }
}
