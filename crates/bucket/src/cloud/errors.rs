//! What the library's errors mean, by the status and the code that the store sent.

use http::StatusCode;
use object_store::{Error, RetryError};

use crate::StoreError;
use crate::encryption::{KeyRefusal, Rejection};
use crate::genuine::error_code;

/// These come with a 400, as do some that a retry cures, such as `BadDigest` and `RequestTimeout`.
const UNACCEPTABLE: [&str; 5] = [
    "EntityTooLarge",
    "InvalidObjectName",
    "KeyTooLong",
    "KeyTooLongError",
    "XMinioInvalidObjectName",
];
/// S3 rejects a session's token, or a signature for another region, with a 400 and not a 403.
const DENIALS: [&str; 4] =
    ["AuthorizationHeaderMalformed", "ExpiredToken", "InvalidToken", "TokenRefreshRequired"];

/// How stores ask for fewer requests, beside the 429 of Google, R2 and others. Any other 503 is a failure.
const THROTTLING: [&str; 7] = [
    // S3, and MinIO.
    "SlowDown",
    "SlowDownRead",
    "SlowDownWrite",
    "RequestLimitExceeded",
    // Azure.
    "ServerBusy",
    // SeaweedFS.
    "ErrTooManyRequest",
    "ErrRequestBytesExceed",
];

pub(super) fn failed(error: impl ToString) -> StoreError {
    StoreError::Failed(error.to_string())
}

/// For a request that needed no customer's key.
pub(super) fn failed_or_throttled(error: Error) -> StoreError {
    let status = find_cause(&error).and_then(RetryError::status);
    if status == Some(StatusCode::TOO_MANY_REQUESTS) || has_code(&error, &THROTTLING) {
        return StoreError::Throttled(error.to_string());
    }
    failed(error)
}

/// For a request that may have needed a customer's key.
pub(super) fn failed_request(error: Error) -> StoreError {
    let refusal = find_cause(&error).map(|KeyRefusal(reason)| reason.clone());
    refusal.map_or_else(|| failed_or_throttled(error), StoreError::KeyRefused)
}

/// The store's own error in `error`, if there is one.
pub(super) fn find_rejection(error: &Error) -> Option<Rejection> {
    let passed_on = |it: &RetryError| {
        Some(Rejection { status: it.status()?, code: error_code(it.body()?.as_bytes())? })
    };
    find_cause(error).cloned().or_else(|| find_cause(error).and_then(passed_on))
}

fn find_cause<Cause: std::error::Error + 'static>(error: &Error) -> Option<&Cause> {
    let mut causes = std::iter::successors(Some(error as &dyn std::error::Error), |it| it.source());
    causes.find_map(|cause| cause.downcast_ref())
}

pub(super) fn failed_write(error: Error) -> StoreError {
    if has_code(&error, &UNACCEPTABLE) {
        return StoreError::Unacceptable(error.to_string());
    }
    failed_request(error)
}

/// Whether the store rejects our credentials.
pub(super) fn is_denial(error: &Error) -> bool {
    matches!(error, Error::PermissionDenied { .. } | Error::Unauthenticated { .. })
        || has_code(error, &DENIALS)
}

pub(super) fn has_code(error: &Error, codes: &[&str]) -> bool {
    let body = find_cause(error).and_then(RetryError::body);
    body.and_then(|body| error_code(body.as_bytes())).is_some_and(|code| codes.contains(&&*code))
}
