//! The one mapping from a kind of error to what HTTP says of it.

use std::time::Duration;

use freshet_model::Error;

/// About as long as a takeover lasts, so that the SDKs' few retries outlive one.
const UNAVAILABLE_WAIT: Duration = Duration::from_secs(1);

/// An index of a million paragraphs takes a few times this long to build.
const INDEXING_WAIT: Duration = Duration::from_secs(5);

/// The HTTP status for an error. After a 4xx nothing was applied.
pub fn status(error: &Error) -> u16 {
    match error {
        Error::Invalid(_) | Error::NeedsModels(_) | Error::Unembedded(_) => 400,
        Error::OverQuota(_) | Error::Forbidden(_) => 403,
        Error::NotFound(_) => 404,
        Error::Indexing(_) | Error::NameInUse(_) | Error::ConditionFailed | Error::Load(_) => 409,
        Error::TooLarge(_) => 413,
        Error::WrongShape(_) | Error::KeyReused => 422,
        Error::KeyRefused(_) => 424,
        Error::Overloaded { .. } => 429,
        Error::Damaged(_) => 500,
        Error::CopyFailed(cause) => status(cause),
        Error::Unavailable(_)
        | Error::SnapshotLost
        | Error::Unsettled(_)
        | Error::Overtaken
        | Error::BodyLost
        | Error::MayBeAbandoned
        | Error::Ambiguous
        | Error::SetAside { .. }
        | Error::Unsupported(_) => 503,
    }
}

/// How long the client should wait before sending the request again, if it should.
pub fn retry_after(error: &Error) -> Option<Duration> {
    match error {
        Error::Overloaded { retry_after, .. } => Some(*retry_after),
        Error::Unavailable(_)
        | Error::SnapshotLost
        | Error::Unsettled(_)
        | Error::Ambiguous
        | Error::BodyLost
        | Error::SetAside { .. }
        | Error::Unsupported(_) => Some(UNAVAILABLE_WAIT),
        Error::Indexing(_) => Some(INDEXING_WAIT),
        // There is nothing to wait for, but the SDKs ignore a wait of zero.
        Error::Overtaken | Error::MayBeAbandoned => Some(Duration::from_millis(1)),
        _ => None,
    }
}
