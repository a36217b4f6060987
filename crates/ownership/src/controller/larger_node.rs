//! Passing a namespace that does not fit this node's memory to a node that has more.
//!
//! Placement knows nothing of backlogs, and a follower cannot take over from an owner that has loaded
//! nothing. So the owner releases the namespace, asks the largest node to claim it, and sends requests
//! there meanwhile. Any node may claim a released namespace, so none of this bears on safety.

use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::{Incarnation, Role};
use freshet_model::{Error, Name};
use freshet_storage::errors::unavailable;
use futures::future::join_all;

use crate::peer::{self, Message, Reply};
use crate::registry::Registry;
use crate::registry::owned::Owned;
use crate::registry::passed_on::TIME_TO_CLAIM;
use crate::transfer::release::release;

const MAX_REPLY_TIME: Duration = Duration::from_secs(1);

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
    let claim = Message::Confirm { name: name.clone(), may_claim: true };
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
