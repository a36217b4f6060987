//! What nodes say to one another about namespaces: handover, standby warming, shedding, copying
//! and sweeping.

use std::sync::Arc;

use bytes::Bytes;
use freshet_cluster::{Incarnation, Service};
use freshet_format::ObjectId;
use freshet_format::envelope::{self, Stored};
use freshet_model::{Error, Name};
use freshet_namespace::context::Context;
use freshet_namespace::failure::{Failure, no_longer_owner};
use freshet_search::SegmentInfo;
use freshet_storage::errors::unavailable;
use freshet_storage::head::SavedHead;
use serde::{Deserialize, Serialize};

use crate::copy::{Description, describe};
use crate::handover::Prepare;
use crate::registry::Registry;
use crate::shedding::Load;
use crate::sweep::visit;

#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    /// Bring these segments into your caches.
    Warm(Name, Vec<SegmentInfo>),
    /// Load the state that a handover will give you.
    Prepare(Name, Prepare),
    /// The handover's swap was saved.
    Accept(Name, SavedHead),
    /// Say how to copy the namespace as it is now.
    Describe { name: Name, may_claim: bool },
    /// Say how busy you are, if you will take namespaces from an overloaded node.
    Room,
    /// The head names you as the owner, so visit the namespace for the sweep that found these markers.
    Visit(Name, Vec<ObjectId>),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    Done,
    Described(Description),
    Elsewhere(Option<Incarnation>),
    NotFound,
    Room(Option<Load>),
    Failed(String),
}

impl Stored for Message {
    const MAGIC: [u8; 4] = *b"FRNM";
}

impl Stored for Reply {
    const MAGIC: [u8; 4] = *b"FRNR";
}

/// Whether a call's `body` asks a successor to prepare for a handover. The simulation aims faults at it.
pub fn is_preparation(body: &[u8]) -> bool {
    matches!(envelope::decode(body), Ok(Message::Prepare(..)))
}

pub(crate) async fn ask(
    context: &Context,
    node: Incarnation,
    message: Message,
) -> Result<Reply, Error> {
    let body = envelope::encode(&message);
    let reply = context.cluster.call(node, Service::Namespace, body).await.map_err(unavailable)?;
    match envelope::decode(&reply).map_err(unavailable)? {
        Reply::Failed(reason) => Err(unavailable(reason)),
        reply => Ok(reply),
    }
}

/// As [`ask`], for a message whose only answer is that it was done.
pub(crate) async fn tell(
    context: &Context,
    node: Incarnation,
    message: Message,
) -> Result<(), Error> {
    ask(context, node, message).await.map(drop)
}

pub(crate) async fn answer(registry: &Arc<Registry>, body: &[u8]) -> Bytes {
    envelope::encode(&match envelope::decode(body) {
        Ok(message) => reply_to(registry, message).await,
        Err(error) => Reply::Failed(error.to_string()),
    })
}

pub(crate) async fn reply_to(registry: &Arc<Registry>, message: Message) -> Reply {
    let done = match message {
        Message::Warm(name, segments) => registry.stand_by(&name, segments).await,
        Message::Prepare(name, prepare) => registry.prepare(&name, prepare).await,
        Message::Accept(name, saved) => registry.accept(&name, saved).await,
        Message::Room => return Reply::Room(registry.offer_room()),
        Message::Visit(name, markers) => match visit(registry, &name, markers, false).await {
            Ok(()) => Ok(()),
            Err(Failure::Elsewhere(_)) => Err(no_longer_owner()),
            Err(Failure::Error(error)) => Err(error),
        },
        Message::Describe { name, may_claim } => match describe(registry, &name, may_claim).await {
            Ok(description) => return Reply::Described(description),
            Err(Failure::Elsewhere(owner)) => return Reply::Elsewhere(owner),
            Err(Failure::Error(Error::NotFound(_))) => return Reply::NotFound,
            Err(Failure::Error(error)) => Err(error),
        },
    };
    done.map_or_else(|error| Reply::Failed(error.to_string()), |()| Reply::Done)
}
