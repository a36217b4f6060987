//! What routers and owners say to each other: a few encoded fields, then a body left as it is.

use std::num::NonZeroU16;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_cluster::{Incarnation, Rpc, Service, Wire};
use freshet_model::{CopyRequest, Error, Metadata, Name};
use freshet_namespace::{Failure, PartCall, Probes, QueryText, SnapshotId};
use freshet_storage::receipts::RequestHash;
use serde::{Deserialize, Serialize};

use crate::endpoint::Operation;
use crate::holders::{BodyId, Holders, Offer};
use crate::keys::{Access, BilledKey, Grant, KeyId, Tenant};
use crate::reply::Reply;
use crate::steady_vectors::MadeVector;
use crate::step::Step;

/// A client's request to one namespace, already authorised.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Request {
    pub(crate) id: u64,
    pub(crate) name: Name,
    pub(crate) operation: Operation,
    pub(crate) tenant: Tenant,
    /// Known only to the node that received it.
    #[serde(skip)]
    pub(crate) api_key: Option<KeyId>,
    /// For a request whose body may ask for more: the source of a copy, or the end of `read_only`.
    /// Also for one whose reply may name another namespace.
    pub(crate) grant: Option<Arc<Grant>>,
    /// Set for a write. A router of an earlier build leaves it out, and counts the bytes itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) billed_key: Option<BilledKey>,
    pub(crate) idempotency_key: Option<RequestHash>,
    /// Whether that key is a random UUID.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_key_random: bool,
    /// Whether that key is a node's, which [deferred](crate::deferral) the change.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) was_deferred: bool,
    /// Whether that was so long ago that the change may no longer begin.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_token_old: bool,
    /// Set if it only starts a copy in the background, to the key of that copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) starts: Option<Box<RequestHash>>,
    /// Set for an attempt at such a copy, to the snapshot that it was started with.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) snapshot: Option<Box<SnapshotId>>,
    /// For a fetch, that of the attempt which was deferred.
    pub(crate) retry_count: Option<u8>,
    /// Set for the fetch of a deferred change whose body does not travel with it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) held: Option<Box<Holders>>,
    /// Set for a change whose router can probe its client's connection.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) probes: Option<Probes>,
    /// Set for [`Operation::Part`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) step: Option<Box<Step>>,
    /// Whether the reply's facts are to list the ids of its rows.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) lists_ids: bool,
    pub(crate) gzipped: bool,
    pub(crate) accepts_gzip: bool,
    #[serde(skip)]
    pub(crate) body: Bytes,
}

impl Request {
    /// The query that `call` is a task of.
    pub(crate) fn behind(call: &PartCall) -> Self {
        let query = Self::query(call.name.clone(), call.tenant, call.text.body.clone());
        Self { gzipped: call.text.gzipped, ..query }
    }

    /// A query that says nothing else.
    pub(crate) fn query(name: Name, tenant: Tenant, body: Bytes) -> Self {
        Self {
            id: 0,
            name,
            operation: Operation::Query,
            tenant,
            api_key: None,
            grant: None,
            billed_key: None,
            idempotency_key: None,
            is_key_random: false,
            was_deferred: false,
            is_token_old: false,
            starts: None,
            snapshot: None,
            retry_count: None,
            held: None,
            probes: None,
            step: None,
            lists_ids: false,
            gzipped: false,
            accepts_gzip: false,
            body,
        }
    }

    /// Whether it is a query that can be [packed](crate::packed). Every field is named, so that a new one is not lost there.
    pub(crate) fn is_plain_query(&self) -> bool {
        let Self {
            id: _,
            name: _,
            tenant: _,
            retry_count: _,
            lists_ids: _,
            gzipped: _,
            accepts_gzip: _,
            body: _,
            // No owner is sent this, or looks at these in a query.
            api_key: _,
            idempotency_key: _,
            is_key_random: _,
            was_deferred: _,
            is_token_old: _,
            operation: Operation::Query,
            grant: None,
            billed_key: None,
            starts: None,
            snapshot: None,
            held: None,
            probes: None,
            step: None,
        } = self
        else {
            return false;
        };
        true
    }

    /// An attempt at the copy in the background that this request starts or polls, and that has this `key`.
    pub(crate) fn of_copy(&self, key: RequestHash) -> Self {
        Self {
            idempotency_key: Some(key),
            is_key_random: true,
            // Unlike the key of an SDK's deferred attempt, this one is that of the whole copy.
            was_deferred: false,
            // Its start has been judged, so it passes a gap in the receipts as a first attempt does.
            retry_count: Some(0),
            starts: None,
            ..self.clone()
        }
    }

    pub(crate) fn query_text(&self) -> QueryText {
        match self.operation {
            Operation::Query | Operation::Part => {
                let namespace = self.step.as_ref().and_then(|step| step.namespace.clone());
                QueryText {
                    body: self.body.clone(),
                    gzipped: self.gzipped,
                    selected: None,
                    namespace,
                }
            }
            _ => QueryText::default(),
        }
    }

    /// Makes the source of the copy in its body a full name.
    pub(crate) fn resolve_source(&self, copy: &mut CopyRequest) {
        if let Some(grant) = &self.grant {
            copy.source = grant.resolve(&copy.source);
        }
    }

    /// The reply that gives its client this `metadata`.
    pub(crate) fn render_metadata(&self, mut metadata: Metadata) -> Vec<u8> {
        if let Some(grant) = &self.grant {
            grant.show_parent(&mut metadata.properties);
        }
        freshet_api::render_metadata(&metadata)
    }

    pub(crate) fn may_copy(&self, copy: &CopyRequest) -> bool {
        self.grant.as_ref().is_some_and(|grant| {
            grant.covers(&copy.source)
                && (copy.read_only != Some(false) || grant.access == Access::Admin)
        })
    }

    pub(crate) fn may_delete(&self) -> bool {
        self.grant.as_ref().is_none_or(|grant| !grant.no_delete)
    }
}

/// What differs from one attempt at a request to the next. Nodes share no clock, so times are spans.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Attempt {
    pub(crate) may_claim: bool,
    /// The router only remembers this node as the owner, so if it is not, it need not read the head.
    pub(crate) from_memory: bool,
    /// Set if a follower may answer, to the digest of the replica set that the router knows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) known_replicas: Option<u64>,
    /// The router, and the node that passed the attempt on for it.
    #[serde(default)]
    pub(crate) holders: [Option<Incarnation>; 2],
    /// Set if the router could have been frozen with this change in hand, unknown to itself, until that long ago.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) unwatched_until: Option<Duration>,
    /// The namespace's queries that the router has refused by itself since it last said so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) refusals: Option<NonZeroU16>,
    pub(crate) waited: Duration,
    pub(crate) time_left: Duration,
}

/// The body of a `Service::Forward` call.
#[derive(Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly all are requests, which a box would slow")]
pub(crate) enum Message {
    /// Answered with an [`Outcome`].
    Request { request: Request, attempt: Attempt },
    /// Answered with nothing.
    Probe,
    /// Answered with the node's report for the cluster's status.
    Report,
    /// Answered with the [`Steps`] of the query that has this id.
    Steps { request: u64 },
    /// Answered with the body of the deferred change that has this id, or with nothing if it is gone.
    HeldBody(Tenant, u64),
    /// This run of a query across namespaces needs its snapshots no more. Answered with nothing.
    Release(Tenant, u64),
    /// The deferred change that has this id has got its answer. Answered with nothing. Only older builds send it.
    Answered(Tenant, u64),
    /// Answered with an [`Outcome`]. It needs `format-8`.
    Offer(Offer),
    /// As `Answered`, for several. It needs `format-8`.
    AllAnswered(Vec<BodyId>),
    /// Answered with the [first pages](crate::first_pages) that these may follow. It needs `format-9` on every member.
    FirstPages(Vec<freshet_model::request::PageKey>),
    /// Answered with the copies in the background that the node knows of.
    Operations(WantedCopies),
    /// Answered with the vector to use in its place. It needs `format-9` on every member.
    MadeVector(MadeVector),
}

/// Which copies a listing is of.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct WantedCopies {
    /// Who started them. `None` for anyone.
    pub(crate) tenant: Option<Tenant>,
    pub(crate) destination: Name,
    pub(crate) after: Option<freshet_api::OperationCursor>,
    pub(crate) limit: usize,
}

/// How far a query has come.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Steps {
    /// `None` if the node is not working on it.
    pub(crate) taken: Option<u32>,
}

impl Wire for Steps {}

/// How an attempt ended.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Outcome {
    /// The client's answer, good or bad.
    Replied(Reply),
    /// Nothing was done. Ask this owner, or with `None` the node that placement prefers.
    Elsewhere(Option<Incarnation>),
    /// Nothing was done.
    Unavailable(String),
    /// It may have been done.
    Unsettled(String),
    /// Nothing was done. The router took this node for a replica, and it is none.
    NotAReplica,
    /// The query's segments were collected while it ran, so it deserves the time to begin again.
    SnapshotLost,
}

impl From<Error> for Outcome {
    fn from(error: Error) -> Self {
        match error {
            Error::Unavailable(reason) => Self::Unavailable(reason),
            Error::Unsettled(reason) => Self::Unsettled(reason),
            Error::SnapshotLost => Self::SnapshotLost,
            error => Self::Replied(error.into()),
        }
    }
}

impl From<Failure> for Outcome {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Elsewhere(owner) => Self::Elsewhere(owner),
            Failure::Error(error) => error.into(),
            Failure::Lasting(error) => Self::Replied(Reply { is_lasting: true, ..error.into() }),
        }
    }
}

impl Rpc for Message {
    const SERVICE: Service = Service::Forward;
}

impl Wire for Message {
    fn body(&mut self) -> Option<&mut Bytes> {
        match self {
            Self::Request { request, .. } => Some(&mut request.body),
            Self::Offer(offer) => Some(&mut offer.body),
            _ => None,
        }
    }
}

impl Wire for Outcome {
    fn body(&mut self) -> Option<&mut Bytes> {
        match self {
            Self::Replied(reply) => Some(&mut reply.body),
            _ => None,
        }
    }
}
