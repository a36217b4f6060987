//! Why a call to a namespace failed.

use std::time::Duration;

use freshet_cache::FetchError;
use freshet_cluster::{Incarnation, NoProof};
use freshet_model::Error;
use freshet_storage::errors::{damaged, missing, unavailable, unreachable};

/// Why a call failed.
#[derive(Clone, Debug)]
pub enum Failure {
    /// Nothing was done. Ask this owner, or with `None` whichever node placement prefers.
    Elsewhere(Option<Incarnation>),
    /// After `Unavailable` nothing was done, and the router tries again until its deadline.
    Error(Error),
    /// An `Unavailable` that takes an operator, so the router does not try again.
    Lasting(Error),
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

/// Nothing was done, and the router should look for the owner again.
pub fn no_longer_owner() -> Error {
    unavailable("the namespace is changing owner")
}

pub(crate) fn unsettled() -> Error {
    Error::Unsettled("the write was not confirmed, and may or may not have been applied".into())
}

pub(crate) fn fetch_failed(error: FetchError) -> Error {
    match error {
        FetchError::Unreachable(error) => unreachable(error),
        FetchError::Crowded => {
            Error::Overloaded { reason: error.to_string(), retry_after: Duration::from_secs(1) }
        }
        FetchError::Gone(key) => missing(&key),
        FetchError::Damaged(key, error) => damaged(&key, error),
    }
}
