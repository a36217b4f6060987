//! How the failures of lower layers become the API's errors.

use std::fmt::Display;
use std::time::Duration;

use freshet_bucket::Unreachable;
use freshet_format::ReadError;
use freshet_model::{Error, Name};

/// Nothing was done, and trying again may help.
pub fn unavailable(reason: impl Display) -> Error {
    Error::Unavailable(reason.to_string())
}

/// The namespace does not exist.
pub fn not_found(name: &Name) -> Error {
    Error::NotFound(name.to_string())
}

/// The cause names the bucket's address, so it goes to the log and not to the client.
pub fn unreachable(error: Unreachable) -> Error {
    if error.is_key_refused {
        return Error::KeyRefused(error.reason);
    }
    if error.is_shed {
        let reason = "the bucket is throttling requests".into();
        return Error::Overloaded { reason, retry_after: Duration::from_secs(1) };
    }
    tracing::debug!(%error, "bucket request failed");
    unavailable("the bucket is unreachable")
}

/// The object at `key` is not what was written.
pub fn damaged(key: &str, reason: impl Display) -> Error {
    Error::Damaged(format!("{key}: {reason}"))
}

/// The object at `key` could not be decoded: it is damaged, or else another version wrote it.
/// Or a query has no answer on its rows, which is the client's to mend.
pub fn unreadable(key: &str, error: impl Into<ReadError>) -> Error {
    match error.into() {
        ReadError::Unsupported(reason) => Error::Unsupported(format!("{key}: {reason}")),
        ReadError::Undefined(reason) => Error::Invalid(reason.to_string()),
        error @ (ReadError::Damaged(_) | ReadError::Missing) => damaged(key, error),
    }
}

/// The object at `key` is needed, and is not there.
pub fn missing(key: &str) -> Error {
    damaged(key, "the object is missing")
}

/// Bytes can be damaged on their way too, so one bad reply is no evidence against an object.
pub async fn read_twice_if_damaged<T, Read: Future<Output = Result<T, Error>>>(
    read: impl Fn() -> Read,
) -> Result<T, Error> {
    match read().await {
        Err(Error::Damaged(_)) => Box::pin(read()).await,
        first => first,
    }
}

/// Raises the operator's alert, if `error` is damage.
pub fn report_damage(name: &Name, error: &Error) {
    if let Error::Damaged(_) = error {
        tracing::error!(namespace = %name, %error, "a namespace is damaged");
        metrics::counter!("freshet_damaged_namespaces_total").increment(1);
    }
}
