//! Releasing a deleted namespace because `freshet restore` asks for it.
//!
//! That command swaps a head itself, which is safe only while the head names no owner. It is an ordinary
//! release, after which any node may claim the namespace again, so none of this bears on safety.

use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::{Incarnation, Role, Roster, Rpc, Transport, Wire};
use freshet_model::{Error, Name};
use freshet_namespace::{Failure, no_longer_owner};
use freshet_storage::errors::unavailable;
use freshet_storage::head::SavedHead;

use crate::peer::{Message, Reply};
use crate::registry::Registry;
use crate::registry::intent::Intent;
use crate::transfer::release::release;

/// How long a node may take to replace an owner that is gone.
const OPEN_LIMIT: Duration = Duration::from_secs(10);

/// Has `owner` release the deleted namespace, or else any node that can take it from that one, and gives the
/// released head. That spares the caller a read, in which a request could have the namespace claimed again.
pub async fn ask_for_release(
    transport: &dyn Transport,
    roster: &Roster,
    name: &Name,
    owner: Incarnation,
) -> Result<SavedHead, Error> {
    let any_node = || roster.members.iter().rfind(|member| member.role == Role::Node);
    let node = roster.members.iter().find(|it| it.incarnation == owner).or_else(any_node);
    let node =
        node.ok_or_else(|| unavailable("a node must release the name, and none is running"))?;
    let failed = |reason: String| {
        unavailable(format!("the node at {} did not release the name: {reason}", node.address))
    };
    let message = Message::Release(name.clone()).encode();
    let reply = transport.call(node, &roster.secret, Message::SERVICE, message).await;
    match Reply::decode(&reply.map_err(|error| failed(error.to_string()))?) {
        Ok(Reply::Released(saved)) => Ok(*saved),
        Ok(Reply::Failed(reason)) => Err(failed(reason)),
        _ => Err(failed("its reply was not understood".into())),
    }
}

/// Answers [`Message::Release`].
pub(crate) async fn answer(registry: &Arc<Registry>, name: &Name) -> Result<Reply, Error> {
    let deadline = registry.context.host.now() + OPEN_LIMIT;
    let owned = match registry.open(name, Intent::existing(true), deadline).await {
        Ok(owned) => owned,
        Err(Failure::Elsewhere(_)) => return Err(no_longer_owner()),
        Err(Failure::Error(error) | Failure::Lasting(error)) => return Err(error),
    };
    if owned.owner.replica().documents()?.existing()?.is_some() {
        return Err(Error::NameInUse(name.to_string()));
    }
    if std::mem::replace(&mut owned.record.lock().is_leaving, true) {
        return Err(no_longer_owner());
    }
    // In its own task, so that a caller which goes away cannot leave the swap unsettled.
    let (done, released) = tokio::sync::oneshot::channel();
    registry.context.host.detach(async move {
        let result = release(&owned.owner).await;
        owned.record.lock().is_leaving = false;
        let saved = owned.owner.tenure().saved_head().await;
        let _ = done.send(result.map(|()| Reply::Released(saved.into())));
    });
    released.await.map_err(|_| no_longer_owner())?
}
