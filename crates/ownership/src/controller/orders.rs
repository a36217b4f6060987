//! An owner's [orders](Orders) to another node, at both ends.

use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::Incarnation;

use super::node::{followed_tail_limit, node_load, node_state};
use crate::follower_rpc::start_follower;
use crate::peer::{self, Message, Reply};
use crate::placement::{Assignment, Caches, Duty, Node, Orders, Reports, Room};
use crate::registry::Registry;
use crate::registry::owned::Owned;

/// A follower that takes longer to reply is heard again at a later tick.
const MAX_REPLY_TIME: Duration = Duration::from_secs(3);

/// Orders for one node, with the namespace of each assignment and of each inquiry.
#[derive(Default)]
pub(super) struct Outgoing {
    orders: Orders,
    assigned: Vec<(Arc<Owned>, Duty)>,
    inquiring: Vec<Arc<Owned>>,
}

impl Outgoing {
    pub fn follow(&mut self, owned: &Arc<Owned>, duty: Duty) {
        self.orders.follow.push(owned.assignment(duty));
        self.assigned.push((owned.clone(), duty));
    }

    pub fn unfollow(&mut self, owned: &Owned) {
        self.orders.unfollow.push((owned.name().clone(), owned.owner.tenure().epoch.0));
    }

    pub fn inquire(&mut self, owned: &Arc<Owned>) {
        self.orders.inquiries.push(owned.name().clone());
        self.inquiring.push(owned.clone());
    }
}

/// The owner's part.
pub(super) async fn send(registry: Arc<Registry>, node: Incarnation, outgoing: Outgoing) {
    let (context, Outgoing { orders, assigned, inquiring }) = (&registry.context, outgoing);
    let asking = peer::ask(context, node, Message::Place(orders));
    let Ok(Ok(Reply::Reports(reports))) = context.host.timeout(MAX_REPLY_TIME, asking).await else {
        return;
    };
    let now = context.host.now();
    for ((owned, duty), report) in assigned.into_iter().zip(reports.replicas) {
        owned.change_plan(|plan| plan.hear(node, duty, report, reports.load, now));
    }
    for (owned, cached_bytes) in inquiring.iter().zip(reports.cached_bytes) {
        let share = cached_bytes as f64 / owned.owner.replica().residency().bytes().max(1) as f64;
        owned.plan.lock().hear_prospect(node, reports.load, share);
    }
}

/// The follower's part: takes on what it has room for, and says how each is doing.
pub(crate) fn obey(registry: &Arc<Registry>, orders: Orders) -> Reports {
    let (context, Orders { follow, unfollow, inquiries }) = (&registry.context, orders);
    for (name, epoch) in unfollow {
        registry.followed.write().dismiss(&name, epoch);
    }
    let (mut room, mut has_added) = (room(registry), false);
    let consider = |offer: Assignment| {
        // Held across the check, because a node that becomes the owner removes its follower only once.
        let mut followed = registry.followed.write();
        // The offer has come late, from an owner that this node has replaced.
        if registry.serving(&offer.name).is_some() {
            return None;
        }
        let (name, owner) = (offer.name.clone(), offer.set.owner);
        followed.consider(offer, &mut room, context.host.now(), || {
            has_added = true;
            start_follower(registry, name, owner)
        })
    };
    let replicas = follow.into_iter().map(consider).collect();
    // At once, since a new follower downloads only as much as it finds room for.
    if has_added {
        registry.followed.write().make_room(context.cache.own_load());
    }
    let cached_bytes = inquiries.iter().map(|name| context.cache.cached_bytes(name)).collect();
    Reports { load: room.load, replicas, cached_bytes }
}

fn room(registry: &Registry) -> Room {
    let context = &registry.context;
    let state = node_state(registry, &context.cluster.view());
    let held_bytes = context.memory.held_bytes(freshet_governor::Pool::Backlogs);
    let mut room = Room {
        caches: Caches::new(context.cache.own_load()),
        // Less than the limit, so that a follower which was just dropped is not taken on again at once.
        tail_bytes: (!context.memory.is_tight()).then(|| followed_tail_limit(registry) / 4 * 3),
        backlog_bytes: context.settings.backlog_memory_bytes.saturating_sub(held_bytes),
        load: node_load(registry),
        is_closed: matches!(state, Node::Stopping | Node::Closed),
        warming_bytes: 0,
    };
    registry.followed.read().reserve(&mut room);
    room
}
