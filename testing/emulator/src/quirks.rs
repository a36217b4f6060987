//! Ways in which real stores differ from the emulator, and are sound all the same.

use http::header::CONTENT_LENGTH;
use http::request::Parts;
use http::{HeaderValue, Method, Response, StatusCode};
use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};

/// Marks a reply that the server turns into a closed connection.
pub(crate) const HANG_UP_HEADER: &str = "x-emulator-hang-up";
/// What file systems allow for one name.
const MAX_NAME_BYTES: usize = 255;
/// Go's HTTP server reads no more than this of a body that its handler has left unread.
const MAX_DRAINED_BYTES: u64 = 256 << 10;
/// The length of MinIO's upload ids.
pub(crate) const LONG_UPLOAD_ID_BYTES: usize = 124;

/// A habit of some real store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Quirk {
    /// As on MinIO, an upload's id is long, and a key may have only 255 bytes between two slashes.
    ShortNames,
    /// As on MinIO, a large PUT whose condition is false is refused by closing the connection.
    ClosesToRefuse,
    /// Replies have the headers of a bucket that keeps old versions. None is really kept.
    ClaimsVersions,
    /// A revoked key gets a bare `AccessDenied`, which does not mention a key.
    DeniesKeysPlainly,
    /// A revoked key gets a 503.
    FailsUnderKeys,
}

impl Quirk {
    pub(crate) fn admit(self, request: &Parts) -> S3Result<()> {
        let mut names = request.uri.path().split('/');
        if self == Self::ShortNames && names.any(|name| name.len() > MAX_NAME_BYTES) {
            return Err(s3_error!(KeyTooLongError));
        }
        Ok(())
    }

    pub(crate) fn change_reply<B>(self, request: &Parts, reply: &mut Response<B>) {
        let length = request.headers.get(CONTENT_LENGTH).and_then(|it| it.to_str().ok());
        let is_large = length.and_then(|it| it.parse().ok()) > Some(MAX_DRAINED_BYTES);
        let generation = request.uri.query().and_then(|it| it.strip_prefix("generation="));
        let (name, value) = match (self, generation) {
            (Self::ClosesToRefuse, _)
                if is_large && reply.status() == StatusCode::PRECONDITION_FAILED =>
            {
                (HANG_UP_HEADER, "1")
            }
            (Self::ClaimsVersions, Some(generation)) => ("x-goog-generation", generation),
            (Self::ClaimsVersions, _) if request.method == Method::PUT => ("x-amz-version-id", "1"),
            _ => return,
        };
        if let Ok(value) = HeaderValue::from_str(value) {
            reply.headers_mut().insert(name, value);
        }
    }
}
