//! The roster, the lease, placement and failure detection.
#![allow(unused_variables)]

mod transport;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_host::{Host, Instant};
use freshet_model::Name;
use serde::{Deserialize, Serialize};

pub use transport::*;

/// Counts the roster's changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RosterVersion(pub u64);

/// One stay of one process in the roster. Once evicted, it never returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    /// The version that admitted it.
    pub admitted: RosterVersion,
    /// Tells it from others that tried for the same version.
    pub token: u64,
}

/// What a member does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Routes requests and owns namespaces.
    Node,
    /// Builds segments.
    Indexer,
}

/// A line of the roster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// This stay.
    pub incarnation: Incarnation,
    /// Stable across restarts; placement hashes it, so a restarted node finds its cache useful.
    pub name: String,
    /// The URL at which peers reach it.
    pub address: String,
    /// What it does.
    pub role: Role,
    /// Its share of namespaces. Zero for a pure router, and for a node that is draining.
    pub weight: u32,
}

/// Authenticates peers. It lives in the roster: whoever can read the bucket is trusted already.
#[derive(Clone, Serialize, Deserialize)]
pub struct Secret(pub [u8; 32]);

/// The cluster's membership.
#[derive(Clone, Serialize, Deserialize)]
pub struct Roster {
    /// Raised by every change.
    pub version: RosterVersion,
    /// Fixed when the cluster is created.
    pub lease: Duration,
    /// Fixed when the cluster is created.
    pub secret: Secret,
    /// Who is in.
    pub members: Vec<Member>,
    /// Whether any node has ever left or been evicted.
    pub has_lost_nodes: bool,
}

/// The newest roster seen, and our place in it.
pub struct View {
    /// The roster.
    pub roster: Roster,
    /// Our incarnation, if this very roster shows it.
    pub me: Option<Incarnation>,
}

/// What one roster says of an incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It is in the roster.
    Member,
    /// The roster is older than its joining, and says nothing.
    Unseen,
    /// It is out for good.
    Evicted {
        /// When, by our clock, it can no longer be answering under its lease.
        quarantine_ends: Instant,
    },
}

impl View {
    /// What this roster says of `incarnation`.
    pub fn standing(&self, incarnation: Incarnation) -> Standing {
        todo!()
    }
    /// The member, if it is one.
    pub fn member(&self, incarnation: Incarnation) -> Option<&Member> {
        todo!()
    }
    /// The node that should own `name`. On every request's path.
    pub fn preferred(&self, name: &Name) -> Option<&Member> {
        todo!()
    }
    /// Members of `role` with weight, best first for `name`.
    pub fn ranked(&self, name: &Name, role: Role) -> Vec<&Member> {
        todo!()
    }
    /// A full quarantine: the roster's lease plus the clock margin.
    pub fn quarantine(&self) -> Duration {
        todo!()
    }
}

/// Why freshness could not be proved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoProof {
    /// The incarnation is out of the roster.
    #[error("this node was evicted")]
    Evicted,
    /// No roster read vouched for it in time.
    #[error("this node cannot prove that it is fresh")]
    TimedOut,
}

/// How a process joins.
#[derive(Clone, Debug)]
pub struct ClusterConfig {
    /// See [`Member::name`].
    pub name: String,
    /// See [`Member::address`].
    pub address: String,
    /// See [`Member::role`].
    pub role: Role,
    /// See [`Member::weight`].
    pub weight: u32,
    /// The lease to create the cluster with, and the longest that this process will trust.
    pub lease: Duration,
}

/// The process cannot join this bucket's cluster.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct JoinError(pub String);

/// This process's membership. Cheap to clone.
#[derive(Clone)]
pub struct Cluster {}

impl Cluster {
    /// Joins, and from then on renews the lease, watches peers, and rejoins if evicted.
    pub async fn join(
        host: Host,
        bucket: Bucket,
        transport: Arc<dyn Transport>,
        config: ClusterConfig,
    ) -> Result<Self, JoinError> {
        todo!()
    }
    /// The newest view. On every request's path.
    pub fn view(&self) -> Arc<View> {
        todo!()
    }
    /// Changes whenever the roster's version does.
    pub fn watch(&self) -> tokio::sync::watch::Receiver<Arc<View>> {
        todo!()
    }
    /// The freshness rule: call it *after* loading the snapshot. Returns once a roster read sent no
    /// earlier than one lease before the call shows `incarnation`. Normally it waits for nothing.
    pub async fn prove(&self, incarnation: Incarnation, deadline: Instant) -> Result<(), NoProof> {
        todo!()
    }
    /// In the roster, with a fresh proof.
    pub fn is_ready(&self) -> bool {
        todo!()
    }
    /// When this process last woke from a long pause. Writes that it accepted earlier are dropped.
    /// Right even if it is the first thing called on waking.
    pub fn last_woke(&self) -> Instant {
        todo!()
    }
    /// Calls a member, until it answers, the call fails, the member is evicted, or the future is dropped.
    pub async fn call(
        &self,
        to: Incarnation,
        service: Service,
        body: Bytes,
    ) -> Result<Bytes, CallError> {
        todo!()
    }
    /// Answers a [`Service::Cluster`] call.
    pub async fn handle(&self, body: Bytes) -> Bytes {
        todo!()
    }
    /// Changes our weight in the roster.
    pub async fn set_weight(&self, weight: u32) {
        todo!()
    }
    /// Takes our incarnation out of the roster, and stops.
    pub async fn leave(&self) {
        todo!()
    }
}
