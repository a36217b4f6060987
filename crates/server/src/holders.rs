//! What nodes tell each other of the [bodies](crate::bodies) of deferred changes.

use bytes::Bytes;
use freshet_cluster::Incarnation;
use freshet_governor::Tenant;
use freshet_model::Name;
use serde::{Deserialize, Serialize};

/// A token carries a body of up to this size. Its address then stays near 2 KB, which proxies allow.
pub(crate) const MAX_CARRIED_BYTES: usize = 1024;

pub(crate) type BodyId = (Tenant, u64);

/// Where a body is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Holders {
    /// The one that received it.
    pub(crate) node: Incarnation,
    pub(crate) id: u64,
    /// `None` if there was no other node to take it.
    pub(crate) spare: Option<Incarnation>,
}

/// Asks a node whether a change would find room, and to hold its body.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub(crate) name: Name,
    pub(crate) tenant: Tenant,
    pub(crate) id: u64,
    /// `None` unless it is a write.
    pub(crate) backlog_bytes: Option<u64>,
    /// Empty if its token carries it.
    #[serde(skip)]
    pub(crate) body: Bytes,
}

impl Holders {
    pub(crate) fn nodes(self) -> impl Iterator<Item = Incarnation> {
        [self.node].into_iter().chain(self.spare)
    }
}
