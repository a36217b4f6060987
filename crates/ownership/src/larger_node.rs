//! Passing a namespace that does not fit this node's memory to a node that has more.
//!
//! Placement knows nothing of backlogs, and a follower cannot take over from an owner that has loaded
//! nothing. So the owner releases the namespace, asks the largest node to claim it, and sends requests
//! there meanwhile. Any node may claim a released namespace, so none of this bears on safety.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::{Incarnation, Role, View};
use freshet_host::Instant;
use freshet_model::{Error, Name};
use freshet_storage::errors::unavailable;
use futures::future::join_all;
use parking_lot::Mutex;

use crate::owned::Owned;
use crate::peer::{self, Message, Reply};
use crate::registry::Registry;
use crate::release::release;

const MAX_REPLY_TIME: Duration = Duration::from_secs(1);
/// For so long this node leaves the claim to the larger one.
const TIME_TO_CLAIM: Duration = Duration::from_secs(10);
/// A namespace that comes back unopened may have killed that node, so each pause is twice the last.
const MAX_PAUSE: Duration = Duration::from_secs(3600);
const MAX_REMEMBERED: usize = 4096;

/// The namespaces that this node has passed on, and that nobody is known to have opened since.
#[derive(Default)]
pub(crate) struct PassedOn(Mutex<BTreeMap<Name, Passing>>);

#[derive(Clone, Copy)]
struct Passing {
    to: Incarnation,
    at: Instant,
    /// Before the next.
    pause: Duration,
}

impl PassedOn {
    /// The node that is about to claim `name`.
    pub fn claimant(&self, name: &Name, view: &View, now: Instant) -> Option<Incarnation> {
        let Passing { to, at, .. } = *self.0.lock().get(name)?;
        (now < at + TIME_TO_CLAIM && view.member(to).is_some()).then_some(to)
    }

    pub fn may_pass(&self, name: &Name, now: Instant) -> bool {
        self.0.lock().get(name).is_none_or(|last| now >= last.at + last.pause)
    }

    pub fn forget(&self, name: &Name) {
        self.0.lock().remove(name);
    }

    /// False if there is no room to remember it.
    fn note(&self, name: &Name, to: Incarnation, now: Instant) -> bool {
        let mut passed = self.0.lock();
        passed.retain(|_, last| now < last.at + MAX_PAUSE * 2);
        let pause = passed.remove(name).map_or(TIME_TO_CLAIM, |last| MAX_PAUSE.min(last.pause * 2));
        let has_room = passed.len() < MAX_REMEMBERED;
        passed.extend(has_room.then(|| (name.clone(), Passing { to, at: now, pause })));
        has_room
    }
}

/// Gives the namespace to the node that has the most memory, if that is more than ours.
pub(crate) async fn pass_on(registry: &Arc<Registry>, owned: &Owned) -> Result<(), Error> {
    let (context, name) = (&registry.context, owned.name());
    let larger = find_largest(registry, name).await;
    // Noted first, or the requests that wait here would claim it again.
    let larger = larger.filter(|node| registry.passed_on.note(name, *node, context.host.now()));
    let larger = larger.ok_or_else(|| unavailable("no node has more memory"))?;
    release(&owned.owner).await?;
    tracing::warn!(namespace = %name, "a namespace is passed to a node with more memory");
    // A follower's question is what has a node claim a namespace for no request.
    let claim = Message::Confirm { name: name.clone(), may_claim: true, trusts_clocks: false };
    let _ = context.host.timeout(TIME_TO_CLAIM, peer::ask(context, larger, claim)).await;
    Ok(())
}

/// Among equals, the one that placement prefers.
async fn find_largest(registry: &Registry, name: &Name) -> Option<Incarnation> {
    let (context, view) = (&registry.context, registry.context.cluster.view());
    let ask = async |node| {
        let asking = peer::ask(context, node, Message::Measure);
        match context.host.timeout(MAX_REPLY_TIME, asking).await {
            Ok(Ok(Reply::Memory(bytes))) => Some((bytes, node)),
            _ => None,
        }
    };
    let nodes = Vec::from_iter(view.ranked(name, Role::Node).iter().map(|it| it.incarnation));
    let sizes = join_all(nodes.into_iter().filter(|node| Some(*node) != view.me).map(ask)).await;
    let (bytes, node) = sizes.into_iter().flatten().rev().max_by_key(|(bytes, _)| *bytes)?;
    (bytes > context.settings.request_memory_bytes).then_some(node)
}

/// A peer's part. The memory for requests is a fixed share of the node's.
pub(crate) fn measure(registry: &Registry) -> Result<Reply, Error> {
    if registry.is_stopping() || registry.context.memory.is_short() {
        return Err(unavailable("this node opens no namespace at present"));
    }
    Ok(Reply::Memory(registry.context.settings.request_memory_bytes))
}

#[cfg(test)]
mod tests {
    use freshet_cluster::RosterVersion;

    use super::*;

    #[test]
    fn a_namespace_that_keeps_coming_back_is_passed_on_ever_more_seldom() {
        let (passed, name) = (PassedOn::default(), Name::new("tenant").unwrap());
        let node = Incarnation { admitted: RosterVersion(1), token: 1 };
        let times = (0..3 * 3600).map(|second| Instant::after_boot(Duration::from_secs(second)));
        let passes =
            times.filter(|now| passed.may_pass(&name, *now) && passed.note(&name, node, *now));
        assert_eq!(passes.count(), 11);
    }
}
