//! Why a call to a namespace failed, and how the errors of lower layers become the API's.

use std::fmt::Display;

use freshet_bucket::{FetchError, Unreachable};
use freshet_cluster::{Incarnation, NoProof};
use freshet_model::{Error, Name};

/// Why a call failed.
#[derive(Clone, Debug)]
pub enum Failure {
    /// Nothing was done. Ask this owner, or with `None` whichever node placement prefers.
    Elsewhere(Option<Incarnation>),
    /// After `Unavailable` nothing was done, and the router tries again until its deadline.
    Error(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Error(error)
    }
}

impl From<NoProof> for Failure {
    fn from(error: NoProof) -> Self {
        unavailable(error).into()
    }
}

pub(crate) fn unavailable(reason: impl Display) -> Error {
    Error::Unavailable(reason.to_string())
}

pub(crate) fn no_longer_owner() -> Error {
    unavailable("the namespace is changing owner")
}

pub(crate) fn unsettled() -> Error {
    Error::Unsettled("the write was not confirmed, and may or may not have been applied".into())
}

pub(crate) fn not_found(name: &Name) -> Error {
    Error::NotFound(name.to_string())
}

/// The cause names the bucket's address, so it goes to the log and not to the client.
pub(crate) fn unreachable(error: Unreachable) -> Error {
    tracing::debug!(%error, "bucket request failed");
    unavailable("the bucket is unreachable")
}

pub(crate) fn damaged(key: &str, reason: impl Display) -> Error {
    Error::Damaged(format!("{key}: {reason}"))
}

pub(crate) fn missing(key: &str) -> Error {
    damaged(key, "the object is missing")
}

pub(crate) fn fetch_failed(key: &str, error: FetchError) -> Error {
    match error {
        FetchError::Unreachable(error) => unreachable(error),
        FetchError::Gone(_) => missing(key),
        FetchError::Damaged(error) => damaged(key, error),
    }
}
