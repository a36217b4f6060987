//! What nodes say to one another about namespaces: placement, handover, following, copying and
//! sweeping.

use std::time::Duration;

use bytes::Bytes;
use freshet_cluster::{Incarnation, Rpc, Service, Standing};
use freshet_format::ObjectId;
use freshet_format::envelope::{self, Stored};
use freshet_model::{Error, Name, Size};
use freshet_namespace::{
    Asker, Confirmation, Confirmations, Context, Description, News, Pull, Rewind, no_longer_owner,
};
use freshet_storage::changes::Unstored;
use freshet_storage::errors::unavailable;
use freshet_storage::head::{Head, SavedHead};
use freshet_storage::paths::{Marker, Part};
use freshet_storage::position::Position;
use freshet_storage::retention::copies::CopyId;
use freshet_storage::retention::loan::Loan;
use serde::{Deserialize, Serialize};

use crate::placement::{Assignment, Orders, Reports, StandbyCopy};

/// The guessed owner, then the preferred node, then the true owner.
const MAX_NODES_ASKED: usize = 3;

#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    /// Have your follower catch up, and keep its state for a handover.
    Prepare(Name, Prepare),
    /// The handover's swap was saved, and I have stopped answering.
    Accept(Name, SavedHead),
    /// Say how to copy the namespace as it is now.
    Describe {
        name: Name,
        may_claim: bool,
        #[serde(default)]
        asker: Asker,
    },
    /// This copy is still reading the namespace. Only earlier builds need to be told which objects.
    #[serde(rename = "Hold")]
    StillCopying(Name, Vec<Part>, Option<CopyId>),
    /// The head names you as the owner, so visit the namespace for the sweep that found these markers.
    Visit(Name, Vec<Marker>),
    /// Say how far you have applied the log.
    Confirm { name: Name, may_claim: bool },
    /// Say how much each of these holds, if you have it open.
    Sizes(Vec<Name>),
    /// Send what your feed has for me.
    Pull(Name, Pull),
    /// Follow some namespaces for the next few seconds if you have room, and stop following others.
    Place(Orders),
    /// Say how much memory you have, if you would open a namespace now.
    Measure,
    /// As `Confirm`, for those of these namespaces that you can answer for without delay.
    ConfirmAll {
        names: Vec<Name>,
        /// Always false. A build without `format-8` cannot read the message if it is left out.
        #[serde(default)]
        trusts_clocks: bool,
    },
    /// Succeed only if you are still waiting for the handover with this token, and have not been replaced.
    StillWaiting(Name, u64),
    /// Keep these segments for as long as their borrower may need them.
    Lend { name: Name, may_claim: bool, segments: Vec<ObjectId>, loan: Loan },
    /// Keep these on your disk if you have room, since you would take their namespaces over.
    StandBy(Vec<StandbyCopy>),
    /// Release this deleted namespace, so that it can be restored from a backup.
    Release(Name),
    /// Keep nothing for this copy, which has been refused.
    ForgetCopy { name: Name, may_claim: bool, copy: CopyId },
    /// Say which of your changes may be in no note yet.
    Changes,
    /// Give the page of markers that follows this key.
    Markers(Option<String>),
    /// Pass on this entry of the feed. It is sent only to a follower whose pulls say that it relays.
    PassOn(Name, Position),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    Done,
    Described(Description),
    Elsewhere(Option<Incarnation>),
    NotFound,
    Failed(String),
    /// The state is loaded, and the handover's head must have this token.
    Prepared(u64),
    Confirmed(Confirmation),
    News(News),
    Reports(Reports),
    /// Each comes with the commit stamp of the last change.
    Sizes(Vec<Option<(Usage, i64)>>),
    /// The source of a copy cannot be described until it is repaired.
    Damaged(String),
    /// The bytes that the node has for requests.
    Memory(u64),
    ConfirmedAll(Confirmations),
    /// The source of a copy is in its namespace's past.
    DescribedPast(Rewind),
    /// That part of its past is not kept.
    Refused(String),
    /// The source of a copy is under a key that the store refuses.
    KeyRefused(String),
    Released(Box<SavedHead>),
    Changes(Unstored),
    /// Their keys.
    Markers(Vec<String>),
    /// As it is stored.
    Entry(Bytes),
}

/// How much an open namespace holds.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Usage {
    #[serde(flatten)]
    pub size: Size,
    /// Of its segments. An older build does not say.
    #[serde(default)]
    pub indexed_bytes: Option<u64>,
}

/// Everything that a successor needs to load the final state.
#[derive(Serialize, Deserialize)]
pub(crate) struct Prepare {
    /// The head that the owner is about to swap in, except for its token.
    #[serde(deserialize_with = "freshet_format::lossless")]
    pub head: Head,
    /// The first empty slot of the owner's log.
    pub end_of_log: Position,
    /// The replicas as they will be, and what the owner has learned of the namespace's use.
    pub inheritance: Assignment,
    /// The lease for which an owner of an older build may answer through the swap.
    #[serde(default, skip_serializing)]
    pub lease: Option<Duration>,
}

impl Stored for Message {
    const MAGIC: [u8; 4] = *b"FRNM";
}

impl Rpc for Message {
    const SERVICE: Service = Service::Namespace;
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
        Ok(Message::Confirm { .. } | Message::ConfirmAll { .. }) => Subject::Question,
        Ok(Message::Pull(..) | Message::PassOn(..)) => Subject::Feed,
        _ => Subject::Other,
    }
}

pub(crate) async fn ask(
    context: &Context,
    node: Incarnation,
    message: Message,
) -> Result<Reply, Error> {
    let way = match message {
        // Only the owner can answer these. For the others, another node or the bucket will do.
        Message::Describe { .. }
        | Message::Lend { .. }
        | Message::ForgetCopy { .. }
        | Message::StillCopying(..)
        | Message::Visit(..) => context.cluster.way_to(node),
        _ => node.into(),
    };
    let reply = context.cluster.ask(way, message).await;
    // Clients are not told the transport's reasons, which name addresses inside the cluster.
    let reply = reply.map_err(|error| {
        tracing::debug!(%error, "a call to another node failed");
        unavailable("another node cannot be reached")
    })?;
    match reply {
        Reply::Failed(reason) => Err(unavailable(reason)),
        reply => Ok(reply),
    }
}

/// Finds the owner of `name` as a router would, and gives it with its reply. Both `message` and
/// `answer_here`, which stands in for it on this node, are told whether that node may claim.
pub(crate) async fn ask_owner<F: Future<Output = Reply>>(
    context: &Context,
    name: &Name,
    mut guess: Option<Incarnation>,
    message: impl Fn(bool) -> Message,
    answer_here: impl Fn(bool) -> F,
) -> Result<(Incarnation, Reply), Error> {
    for _ in 0..MAX_NODES_ASKED {
        let view = context.cluster.view();
        let preferred = view.preferred(name).map(|member| member.incarnation);
        let guessed = guess.filter(|node| !matches!(view.standing(*node), Standing::Evicted));
        let node = guessed.or(preferred).ok_or_else(no_longer_owner)?;
        let may_claim = Some(node) == preferred;
        let reply = if Some(node) == view.me {
            answer_here(may_claim).await
        } else {
            ask(context, node, message(may_claim)).await?
        };
        match reply {
            Reply::Elsewhere(other) => guess = other,
            reply => return Ok((node, reply)),
        }
    }
    Err(no_longer_owner())
}

/// As [`ask`], for a message whose only answer is that it was done.
pub(crate) async fn tell(
    context: &Context,
    node: Incarnation,
    message: Message,
) -> Result<(), Error> {
    ask(context, node, message).await.map(drop)
}
