//! What nodes say to one another about namespaces: handover, replicas, shedding, copying,
//! sweeping and following.

use freshet_cluster::{Incarnation, Service};
use freshet_format::envelope::{self, Stored};
use freshet_model::{Error, Name};
use freshet_namespace::{Applied, Context, Description, News, Pull};
use freshet_search::SegmentInfo;
use freshet_storage::errors::unavailable;
use freshet_storage::head::{Head, SavedHead};
use freshet_storage::paths::{Marker, Part};
use freshet_storage::position::Position;
use serde::{Deserialize, Serialize};

use crate::replicas::{Assignment, Reports};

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
    /// Do not delete these objects for a while, since a copy is reading them.
    Hold(Name, Vec<Part>),
    /// Say how full your caches are, if you will take namespaces from a node that lacks room.
    Room,
    /// The head names you as the owner, so visit the namespace for the sweep that found these markers.
    Visit(Name, Vec<Marker>),
    /// Say, under your lease, how far you have applied the log.
    Confirm { name: Name, may_claim: bool },
    /// Send what your feed has for me.
    Pull(Name, Pull),
    /// Follow these for the next few seconds, if you have room.
    Assign(Vec<Assignment>),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    Done,
    Described(Description),
    Elsewhere(Option<Incarnation>),
    NotFound,
    Room(Option<freshet_cache::Load>),
    Failed(String),
    /// The state is loaded, and the handover's head must have this token.
    Prepared(u64),
    Confirmed(Applied),
    News(News),
    Reports(Reports),
}

/// Everything that a successor needs to load the final state.
#[derive(Serialize, Deserialize)]
pub(crate) struct Prepare {
    /// The head that the owner is about to swap in, except for its token.
    #[serde(deserialize_with = "freshet_format::lossless")]
    pub head: Head,
    pub tail: Vec<Position>,
    /// Placement prefers another node, which lacks room.
    pub as_guest: bool,
    /// The followers that the successor inherits.
    #[serde(default)]
    pub followers: Option<Assignment>,
}

impl Stored for Message {
    const MAGIC: [u8; 4] = *b"FRNM";
}

impl Stored for Reply {
    const MAGIC: [u8; 4] = *b"FRNR";
}

/// What a call is about, as far as the simulation cares, which aims faults at each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    /// A successor is to prepare for a handover.
    Preparation,
    /// A follower asks how far the owner has applied the log.
    Question,
    /// A follower reads the owner's feed.
    Feed,
    /// Anything else.
    Other,
}

/// What the call with this `body` is about.
pub fn subject(body: &[u8]) -> Subject {
    match envelope::decode(body) {
        Ok(Message::Prepare(..)) => Subject::Preparation,
        Ok(Message::Confirm { .. }) => Subject::Question,
        Ok(Message::Pull(..)) => Subject::Feed,
        _ => Subject::Other,
    }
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
