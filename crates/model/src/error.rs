//! The few ways a request can fail. Each kind tells the caller what to do next.

use std::sync::Arc;
use std::time::Duration;

use freshet_governor::Refusal;

use crate::VectorAttribute;
use crate::request::LoadRefusal;

/// What a write needs of one model.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Wanted {
    /// The length that its vectors have, unless another is asked for.
    Dimensions {
        /// The model.
        model: String,
    },
    /// A vector for each of some texts.
    Vectors {
        /// The model.
        model: String,
        /// Their length.
        dimensions: u32,
        /// No two are equal.
        texts: Vec<Arc<str>>,
    },
}

/// Why a request failed. Only after [`Error::Unsettled`] may this attempt at a write have been applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The request breaks a rule of the API.
    #[error("{0}")]
    Invalid(String),
    /// The request is well-formed JSON of the wrong shape.
    #[error("{0}")]
    WrongShape(String),
    /// There is no such namespace.
    #[error("namespace '{0}' was not found")]
    NotFound(String),
    /// A deleted namespace cannot be brought back, since its name is in use.
    #[error(
        "namespace '{0}' exists; to get an earlier one of that name back, copy it with `as_of`"
    )]
    NameInUse(String),
    /// A row matches what the write's `write_condition` rules out.
    #[error(
        "the `write_condition` does not hold: a row matches its `none_match`, so nothing was written"
    )]
    ConditionFailed,
    /// A bulk load cannot begin or go on.
    #[error(transparent)]
    Load(#[from] LoadRefusal),
    /// The API key has reached a limit on what it may store.
    #[error("{0}")]
    OverQuota(String),
    /// The API key lacks a right.
    #[error("{0}")]
    Forbidden(String),
    /// The idempotency key belongs to another request.
    #[error("this `Idempotency-Key` was used for a different request; give each change its own")]
    KeyReused,
    /// The request could never fit.
    #[error("{0}")]
    TooLarge(String),
    /// The query has a text for a model. The node that has its client asks the model, and sends it again.
    /// These are the namespace's vectors, if the query got as far as its schema.
    #[error("this node cannot call models: upgrade every node")]
    NeedsModels(Arc<[VectorAttribute]>),
    /// The write lacks these of some models. Its owner asks them, and tries again.
    #[error("the write has texts that only a node can embed")]
    Unembedded(Arc<[Wanted]>),
    /// A backlog or a queue is full.
    #[error("{reason}")]
    Overloaded {
        /// Which limit was met.
        reason: String,
        /// When there is likely to be room.
        retry_after: Duration,
    },
    /// The query needs an index that is still being built, and would cost too much without it.
    #[error("{0}")]
    Indexing(String),
    /// The request cannot be served safely right now; sending it again is safe.
    #[error("{0}")]
    Unavailable(String),
    /// The segments that a query was reading were collected meanwhile. It may begin again.
    #[error("the query outlasted its snapshot")]
    SnapshotLost,
    /// A later attempt at the same request was answered, so this one may be a late duplicate. Only
    /// the client knows whether it is, so only the client may send it again.
    #[error("a later attempt at the same request was answered; if this one is new, send it again")]
    Overtaken,
    /// The attempt may be one that its client has given up, and has not been shown to be otherwise.
    #[error(
        "the connection did not answer a probe, so nothing was applied; send the request again"
    )]
    MayBeAbandoned,
    /// The same request was applied a moment ago, or may have been, and this may be its resend or a new
    /// write. Nothing was done, and a further resend would fare no better.
    #[error(
        "the write may or may not have been applied: the same request was applied recently, or the \
         record of that is lost, or it came too late. This attempt, which changed nothing, may be \
         its resend. To write it regardless, make a new call from a current SDK, or send it with \
         neither an `Idempotency-Key` nor a retry count"
    )]
    Ambiguous,
    /// No node has the body of a deferred change any more, and no receipt has its answer.
    #[error("the write may or may not have been applied, and its body is gone: call it again")]
    BodyLost,
    /// A write may or may not have been applied.
    #[error("{0}")]
    Unsettled(String),
    /// An object that the namespace needs is missing or corrupt.
    #[error("{0}")]
    Damaged(String),
    /// The store will not use the customer's key that the namespace is under.
    #[error("the encryption key has been revoked, or cannot be used: {0}")]
    KeyRefused(String),
    /// Damage or a refused key has ended a copy in the background, whose polls must all say so even if that passes.
    #[error("{0}")]
    CopyFailed(Box<Self>),
    /// Several nodes have died while opening the namespace, or it does not fit this one. Until it is
    /// tried again, it can only be deleted.
    #[error("{reason}")]
    SetAside {
        /// What the client is told.
        reason: String,
        /// A node with more memory might open it.
        lacks_memory: bool,
    },
    /// An object that the namespace needs is sound, but was written by another version of Freshet.
    /// Nothing may be deleted or rewritten on its account.
    #[error("{0}")]
    Unsupported(String),
}

/// For the memory of a request.
impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Never { limit_bytes } => Self::TooLarge(format!(
                "the request needs more than {} MiB of memory, which is all that the node's \
                 --memory allows one key: read or write fewer rows at a time",
                limit_bytes >> 20
            )),
            Refusal::NotNow => Self::Overloaded {
                reason: "this key's requests are using its whole share of the node's memory".into(),
                retry_after: Duration::from_secs(1),
            },
        }
    }
}
