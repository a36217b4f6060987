//! What the library's errors mean, by the status and the code that the store sent.

use object_store::{Error, RetryError};

use crate::StoreError;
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

pub(super) fn failed(error: impl ToString) -> StoreError {
    StoreError::Failed(error.to_string())
}

pub(super) fn failed_write(error: Error) -> StoreError {
    if has_code(&error, &UNACCEPTABLE) {
        return StoreError::Unacceptable(error.to_string());
    }
    failed(error)
}

/// Whether the store rejects our credentials.
pub(super) fn is_denial(error: &Error) -> bool {
    matches!(error, Error::PermissionDenied { .. } | Error::Unauthenticated { .. })
        || has_code(error, &DENIALS)
}

pub(super) fn has_code(error: &Error, codes: &[&str]) -> bool {
    let mut causes = std::iter::successors(Some(error as &dyn std::error::Error), |it| it.source());
    let body = causes.find_map(|cause| cause.downcast_ref::<RetryError>()?.body());
    body.and_then(|body| error_code(body.as_bytes())).is_some_and(|code| codes.contains(&&*code))
}
