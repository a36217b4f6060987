//! What replicas and holders say to each other.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_cache::State;
use freshet_cluster::{Rpc, Service, Wire};
use freshet_format::{BlockKey, BlockRef, ObjectId};
use freshet_governor::{Stages, Tenant};
use freshet_model::{Error, Name};
use freshet_search::Delta;
use serde::{Deserialize, Serialize};

use super::layout::{Capacity, Layout};
use crate::call::QueryText;
use crate::task::{Found, Task};

/// A call about what a holder caches.
#[derive(Serialize, Deserialize)]
pub(crate) enum CacheCall {
    /// Answered with a [`Report`].
    Layout(Name, Arc<Layout>),
    /// Cache this segment, which the layout gives you and which is about to be published.
    Prepare(Name, ObjectId),
    /// Answered with these [`Blocks`], or with just the given record of each.
    Read(Name, Vec<Piece>),
}

/// A block of a segment, and a record within it if that would do.
pub(crate) type Piece = (ObjectId, BlockRef, Option<BlockRef>);

/// What a node can hold, and what it has.
#[derive(Serialize, Deserialize)]
pub(crate) struct Report {
    pub capacity: Capacity,
    /// The layout's segments that are not cold here.
    pub cached: Vec<(ObjectId, State)>,
}

/// Payloads that the holder has verified. There are none if it could not supply them all.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Blocks {
    /// Each with its length.
    pub keys: Vec<(BlockKey, usize)>,
    #[serde(skip)]
    pub payloads: Bytes,
}

/// Asks a holder to do one task of a query on some segments. It can be repeated, there or anywhere.
#[derive(Serialize, Deserialize)]
pub struct PartCall {
    /// The namespace.
    pub name: Name,
    /// Whose share of the holder it uses.
    pub tenant: Tenant,
    /// The query.
    pub text: QueryText,
    pub(crate) part: Described,
    pub(crate) task: Task,
}

/// Exactly what is to be searched.
#[derive(Serialize, Deserialize)]
pub(crate) struct Described {
    /// A random number, which its sender gives to nothing else.
    pub version: u64,
    /// Unless the holder is known to have that version: how it differs from this other one.
    pub delta: Option<(Option<u64>, Delta)>,
}

/// The answer to a [`PartCall`].
#[derive(Serialize, Deserialize)]
pub enum PartReply {
    /// With the share of the blocks that did not come from the bucket, and where the time went.
    Found(Found, f64, Stages),
    /// The holder no longer has the version that the call builds on.
    UnknownVersion,
    /// As [`Error::Overloaded`].
    Overloaded(String, Duration),
    /// As [`Error::Invalid`], because of a row that the search met.
    Invalid(String),
    /// As [`Error::TooLarge`].
    TooLarge(String),
    /// Another node may do better.
    Failed,
}

impl PartCall {
    /// Whether a busy holder should refuse it. The other tasks are brief.
    pub fn may_be_refused(&self) -> bool {
        self.task.is_search()
    }
}

impl From<Error> for PartReply {
    fn from(error: Error) -> Self {
        match error {
            Error::Overloaded { reason, retry_after } => Self::Overloaded(reason, retry_after),
            Error::Invalid(reason) => Self::Invalid(reason),
            Error::TooLarge(reason) => Self::TooLarge(reason),
            error => {
                tracing::debug!(%error, "a holder could not search its part");
                Self::Failed
            }
        }
    }
}

impl Rpc for CacheCall {
    const SERVICE: Service = Service::Namespace;
}

impl Wire for CacheCall {
    const PREFIX: &[u8] = b"FRHC";
}

impl Wire for Report {}

impl Wire for Blocks {
    fn body(&mut self) -> Option<&mut Bytes> {
        Some(&mut self.payloads)
    }
}

impl Rpc for PartCall {
    const SERVICE: Service = Service::Namespace;
}

impl Wire for PartCall {
    const PREFIX: &[u8] = b"FRHP";

    fn body(&mut self) -> Option<&mut Bytes> {
        Some(&mut self.text.body)
    }
}

impl Wire for PartReply {}
