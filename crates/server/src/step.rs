//! What a coordinator and its parts say to each other.

use std::sync::Arc;

use bytes::Bytes;
use freshet_cluster::{Incarnation, Wire};
use freshet_model::{Name, Schema, Size};
use freshet_namespace::{Found, Task};
use serde::{Deserialize, Serialize};

/// Goes with a request to one part. The first step's body is the query, which later ones do not repeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Step {
    /// Random, and the same for all the parts of one run of a query.
    pub(crate) run: u64,
    /// `None` for the first step, which the namespace's owner does on a fresh snapshot.
    pub(crate) handle: Option<Handle>,
    /// The schema of all the parts together, if the query does not fit this part's own.
    pub(crate) joint: Option<Arc<Schema>>,
    pub(crate) task: Task,
    /// Whether a legal hold counts as missing. It has rows that were deleted, and readers who were removed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) skips_hold: bool,
    /// What `$namespace` stands for, if the query speaks of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) namespace: Option<Name>,
}

/// Names a snapshot that a node keeps for later steps. Each attempt at a first step gets its own, so
/// a late one cannot change the snapshot under the others.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Handle {
    pub(crate) node: Incarnation,
    pub(crate) token: u64,
}

/// The body of a part's reply, unless that is a refusal.
#[derive(Serialize, Deserialize)]
pub(crate) struct Done {
    pub(crate) found: Found,
    pub(crate) cache_hit_ratio: f64,
    /// After a first step.
    pub(crate) opened: Option<Opened>,
}

/// Describes a part's snapshot.
#[derive(Serialize, Deserialize)]
pub(crate) struct Opened {
    pub(crate) handle: Handle,
    /// An encoded [`OwnSchema`]. Most parts have the same bytes, which are then decoded only once.
    pub(crate) schema: Bytes,
    pub(crate) size: Size,
    pub(crate) updated_at: i64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct OwnSchema(pub(crate) Arc<Schema>);

impl Wire for Step {}
impl Wire for Done {}
impl Wire for OwnSchema {}
