//! The headers by which a client names a request and its user, for the audit log.

use http::{HeaderMap, HeaderName, HeaderValue};

pub(crate) const REQUEST_ID: HeaderName = HeaderName::from_static("x-request-id");
const MAX_REQUEST_ID_BYTES: usize = 128;
/// The application's own name for the person on whose behalf it calls.
pub(crate) const ACTOR: HeaderName = HeaderName::from_static("x-freshet-actor");
pub(crate) const FORWARDED_FOR: HeaderName = HeaderName::from_static("x-forwarded-for");
/// A record keeps this much of each of those two.
pub(crate) const MAX_HEADER_BYTES: usize = 256;

/// Those of the `headers` that a record shows.
pub(crate) fn recorded_headers(headers: &HeaderMap) -> HeaderMap {
    let with_value = |name| {
        let value = headers.get(&name)?.as_bytes();
        Some((name, HeaderValue::from_bytes(&value[..value.len().min(MAX_HEADER_BYTES)]).ok()?))
    };
    [REQUEST_ID, ACTOR, FORWARDED_FOR].into_iter().filter_map(with_value).collect()
}

/// A client's own id for its request, if that is fit to be echoed and logged.
pub(crate) fn given_request_id(headers: &HeaderMap) -> Option<&HeaderValue> {
    headers.get(REQUEST_ID).filter(|id| {
        (1..=MAX_REQUEST_ID_BYTES).contains(&id.len())
            && id.as_bytes().iter().all(u8::is_ascii_graphic)
    })
}
