//! How members call one another. A call is addressed to one incarnation and runs at most once.

use async_trait::async_trait;
use bytes::Bytes;
use freshet_host::Host;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};

use crate::{Incarnation, Member, Secret};

/// Which part of the callee a call is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// Failure detection and roster changes. Never queued behind the others.
    Cluster,
    /// A client's request, forwarded by a router.
    Forward,
    /// Placement, following and copying, between nodes.
    Namespace,
    /// A job for an indexer.
    Job,
    /// A large ping, which comes back as it is. It travels with other large messages.
    Echo,
}

/// Why a call has no reply.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum CallError {
    /// The callee did not run it, and never will.
    #[error("the peer was not reached: {0}")]
    NotDelivered(String),
    /// The callee may have run it.
    #[error("the peer did not reply: {0}")]
    NoReply(String),
    /// The callee had no memory for the call, and did not run it.
    #[error("the peer discarded the call: {0}")]
    CallDiscarded(NoRoom),
    /// The callee ran it, and we had no memory for the reply.
    #[error("the peer's reply was discarded: {0}")]
    ReplyDiscarded(NoRoom),
}

impl CallError {
    /// If not, the call did nothing and never will, so it may be sent again.
    pub fn may_have_run(&self) -> bool {
        matches!(self, Self::NoReply(_) | Self::ReplyDiscarded(_))
    }

    /// The lack of memory that ended the call, if any. Then nothing is wrong with the link or the peer.
    pub fn no_room(&self) -> Option<NoRoom> {
        match self {
            Self::CallDiscarded(no_room) | Self::ReplyDiscarded(no_room) => Some(*no_room),
            Self::NotDelivered(_) | Self::NoReply(_) => None,
        }
    }
}

/// Why the receiver of a message discarded it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum NoRoom {
    /// Too many others were arriving.
    #[error("there is no memory for it now")]
    Now,
    /// It is too large even alone.
    #[error("it is larger than the {limit_bytes} bytes that the receiver's --memory allows")]
    Ever {
        /// The largest message that the receiver takes.
        limit_bytes: u64,
    },
}

/// The calling side.
#[async_trait]
pub trait Transport: Send + Sync + 'static {
    /// Sends one call. Dropping the future hangs up, which drops the callee's future too.
    async fn call(
        &self,
        to: &Member,
        secret: &Secret,
        service: Service,
        body: Bytes,
    ) -> Result<Bytes, CallError>;

    /// Runs a task that makes many small calls, on the threads where those cost least.
    fn spawn_near_links(&self, host: &Host, task: BoxFuture<'static, ()>) {
        host.detach(task);
    }
}

/// The called side.
#[async_trait]
pub trait Callee: Send + Sync + 'static {
    /// Answers an authenticated call; `None`, with nothing done, if this process is not `to`.
    async fn answer(&self, to: Incarnation, service: Service, body: Bytes) -> Option<Bytes>;
}
