//! One attempt at a request.

use std::fmt::Debug;
use std::sync::Arc;

use bytes::Bytes;
use freshet_cluster::Ticket;
use freshet_host::Instant;
use freshet_model::{Name, Selected};
use serde::{Deserialize, Serialize};

use crate::receipts::presence::Presence;

/// One attempt at a request.
#[derive(Clone, Debug)]
pub struct Call {
    /// The namespace.
    pub name: Name,
    /// When this process received the request.
    pub arrived: Instant,
    /// For a query whose proof was begun when it came. It serves however often the query is restarted.
    pub ticket: Option<Ticket>,
    /// When to stop waiting.
    pub deadline: Instant,
    /// Placement chose this node, so it may claim a namespace that has no owner.
    pub may_claim: bool,
    /// The memory that a write holds already, for its body and what that was parsed into.
    pub held_bytes: u64,
    /// What is known of a change's client, if its router can probe the connection.
    pub presence: Option<Presence>,
    /// Empty unless it is a query.
    pub text: QueryText,
    /// Who is billed for what it writes.
    pub payer: Option<Arc<dyn Payer>>,
}

/// An account of the bytes that are written. The owner charges it at the commit, which happens once for each
/// write, however many attempts there are and whichever of them is answered.
pub trait Payer: Debug + Send + Sync {
    /// A write of this size has been committed.
    fn charge(&self, logical_bytes: u64);
}

/// A query as its client sent it, which is how it is passed to the holders of a spread namespace.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct QueryText {
    /// Its JSON.
    #[serde(skip)]
    pub body: Bytes,
    /// Whether that is compressed.
    pub gzipped: bool,
    /// The values of those of its subqueries that have been answered. An earlier build cannot parse such a query.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub selected: Option<Arc<Selected>>,
    /// What `$namespace` stands for, if it is a part of a query across namespaces that speaks of that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub namespace: Option<Name>,
}
