//! How members call one another. A call is addressed to one incarnation and runs at most once.

use async_trait::async_trait;
use bytes::Bytes;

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
}

/// Why a call has no reply.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CallError {
    /// The callee did not run it, and never will.
    #[error("the peer was not reached: {0}")]
    NotDelivered(String),
    /// The callee may have run it.
    #[error("the peer did not reply: {0}")]
    NoReply(String),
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
}

/// The called side.
#[async_trait]
pub trait Callee: Send + Sync + 'static {
    /// Answers an authenticated call; `None`, with nothing done, if this process is not `to`.
    async fn answer(&self, to: Incarnation, service: Service, body: Bytes) -> Option<Bytes>;
}
