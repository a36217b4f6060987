//! Asking other nodes for [standby copies](crate::placement), and keeping those that they ask for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::{Incarnation, Role, View};
use freshet_host::Instant;

use super::survey::Surveyed;
use crate::peer::{self, Message};
use crate::placement::{StandbyCopy, choose_holders};
use crate::registry::Registry;

/// Bounds a tick's work and its messages, as after a change of the roster. The rest wait for the next.
const MAX_NAMESPACES_PER_TICK: usize = 512;
const MAX_REPLY_TIME: Duration = Duration::from_secs(3);

/// Sends one message to each node that has something new to keep.
pub(super) fn tell_holders(
    registry: &Arc<Registry>,
    view: &View,
    namespaces: &[Surveyed],
    now: Instant,
) {
    let Some(me) = view.me.and_then(|me| view.member(me)) else { return };
    let is_due = |Surveyed { owned, record, residency, .. }: &&Surveyed| {
        let spell = record.time_in_use;
        // No one node could hold a namespace that is spread over several.
        !owned.owner.replica().is_spread()
            && owned.record.lock().standby.take_turn(residency, spell, view.roster.version, now)
    };
    let mut messages = BTreeMap::<Incarnation, Vec<StandbyCopy>>::new();
    for namespace in namespaces.iter().filter(is_due).take(MAX_NAMESPACES_PER_TICK) {
        let Some(copy) = describe(namespace) else { continue };
        let ranked = view.ranked(&copy.name, Role::Node);
        let others = ranked.iter().filter(|it| it.incarnation != me.incarnation);
        let others = others.map(|it| (it.incarnation, it.zone.as_deref()));
        for holder in choose_holders(me.zone.as_deref(), others) {
            messages.entry(holder).or_default().push(copy.clone());
        }
    }
    for (holder, copies) in messages {
        registry.context.host.detach(send(registry.clone(), holder, copies));
    }
}

fn describe(Surveyed { owned, residency, .. }: &Surveyed) -> Option<StandbyCopy> {
    let documents = owned.owner.replica().documents().ok()?;
    let (segments, encryption) = (documents.segments(), documents.encryption());
    let segments = segments.iter().map(|it| it.info().clone()).collect();
    Some(StandbyCopy { name: owned.name().clone(), segments, residency: *residency, encryption })
}

async fn send(registry: Arc<Registry>, holder: Incarnation, copies: Vec<StandbyCopy>) {
    let (context, names) = (&registry.context, copies.iter().map(|it| it.name.clone()));
    let names = Vec::from_iter(names);
    let telling = peer::tell(context, holder, Message::StandBy(copies));
    if let Ok(Ok(())) = context.host.timeout(MAX_REPLY_TIME, telling).await {
        return;
    }
    for owned in names.iter().filter_map(|name| registry.serving(name)) {
        owned.record.lock().standby.note_failure(context.host.now());
    }
}

/// The holder's part. A replica on this node knows its namespace's segments better than a message does.
pub(crate) fn keep(registry: &Registry, copies: Vec<StandbyCopy>) {
    for StandbyCopy { name, segments, residency, encryption } in copies {
        registry.context.keys.note(&name, &encryption, &segments);
        if !registry.holds(&name) && registry.follower(&name).is_none() {
            freshet_namespace::stand_by(&registry.context, &name, &segments, &residency);
        }
    }
}
