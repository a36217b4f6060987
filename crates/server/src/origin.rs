//! What a change with no key shows of the way that it came, and how its client is asked through a proxy.
//!
//! A proxy can do two things that no probe of the connection detects.
//!
//! - It can hold an attempt that its client has given up. So a repeat that would undo something gets a 307, whose
//!   address stands for a [probe](freshet_namespace::Presence) that has reached the client itself.
//! - It can send an attempt twice while the client waits. An older SDK's copy is told from a new call by its *mark*:
//!   a cookie that every reply renews, or else the id that a proxy has given the request.
//!
//! Either may refuse an ordinary repeat, so both are used only if the request shows a sign of a proxy. The cookie also
//! serves for deletions, where it can only let more through.

use std::time::Duration;

use bytes::Bytes;
use freshet_namespace::{ClockReading, Redirects};
use http::header::{COOKIE, SET_COOKIE, USER_AGENT};
use http::request::Parts as Head;
use http::{HeaderMap, HeaderValue, Response, StatusCode};
use sha2::{Digest, Sha256};

use crate::identity;
use crate::reply::Reply;

const SIGNS_OF_A_PROXY: [&str; 6] =
    ["forwarded", "via", "x-forwarded-for", "x-forwarded-host", "x-forwarded-proto", "x-real-ip"];
/// Load balancers give each request one of these, and keep it when they send that again.
const REQUEST_IDS: [&str; 6] = [
    "cf-ray",
    "traceparent",
    "x-amzn-trace-id",
    "x-appgw-trace-id",
    "x-cloud-trace-context",
    "x-request-id",
];
const COOKIE_PREFIX: &str = "freshet-call=";
/// How the query string of a redirect's address begins.
const PARAMETER: &str = "still_waiting=";

const REPEAT: &str = "nothing was applied: this request repeats a recent one, would undo what came after that, and \
                      may have been held by a proxy. Follow this redirect (`curl -L`), or send an `Idempotency-Key`";

/// Marks a response whose body is to end a byte before its stated length, and with it the connection.
#[derive(Clone, Copy)]
pub(crate) struct CutShort;

impl CutShort {
    pub(crate) fn marks(response: &Response<Bytes>) -> bool {
        response.status().is_redirection() && response.extensions().get::<Self>().is_some()
    }
}

fn shows_proxy(headers: &HeaderMap) -> bool {
    SIGNS_OF_A_PROXY.iter().any(|name| headers.contains_key(*name))
}

/// The redirects that a change with neither a key nor a count has followed. `None` if it needs none.
pub(crate) fn redirects(head: &Head) -> Option<Redirects> {
    shows_proxy(&head.headers).then(|| followed(head).unwrap_or_default())
}

/// The address needs no seal. Whoever forges one only gives up the protection of their own change.
fn followed(head: &Head) -> Option<Redirects> {
    let mut numbers = head.uri.query()?.strip_prefix(PARAMETER)?.splitn(3, '-');
    let mut next = || numbers.next()?.parse::<u64>().ok();
    let reading = ClockReading { process_id: next()?, elapsed: Duration::from_nanos(next()?) };
    Some(Redirects { reading: Some(reading), followed: next()?.try_into().ok()? })
}

/// The request's query string, unless a redirect has given it that.
pub(crate) fn own_parameters(head: &Head) -> &str {
    head.uri.query().filter(|_| followed(head).is_none()).unwrap_or_default()
}

/// Asks a client that has followed these `redirects` to show that it is still there after `reading`.
pub(crate) fn redirect(redirects: Redirects, reading: ClockReading) -> Reply {
    metrics::counter!("freshet_redirected_repeats_total").increment(1);
    let (process_id, nanos) = (reading.process_id, reading.elapsed.as_nanos());
    // With no path it also works behind a proxy that serves the API under a prefix.
    let location =
        format!("?{PARAMETER}{process_id}-{nanos}-{}", redirects.followed.saturating_add(1));
    Reply {
        location: Some(location.into()),
        ..Reply::refusal(StatusCode::TEMPORARY_REDIRECT, REPEAT)
    }
}

/// Even with `--fail`, curl exits with 0 after a redirect that it does not follow. It does fail if that is cut short,
/// and it follows such a one as any other.
pub(crate) fn make_redirect_fail_unless_followed(response: &mut Response<Bytes>, head: &Head) {
    let agent = head.headers.get(USER_AGENT).map(HeaderValue::as_bytes);
    // As a library it sends no name.
    if agent.is_none_or(|it| it.starts_with(b"curl/") || it.starts_with(b"PycURL/")) {
        response.extensions_mut().insert(CutShort);
    }
}

/// What an older SDK's attempt has in common with its copies, and not with its next call.
pub(crate) fn mark(headers: &HeaderMap, is_deletion: bool) -> Option<u64> {
    let cookies = headers.get_all(COOKIE).iter().filter_map(|it| it.to_str().ok());
    let cookie =
        cookies.flat_map(|it| it.split(';')).find_map(|it| it.trim().strip_prefix(COOKIE_PREFIX));
    let mut hasher = Sha256::new();
    match cookie {
        _ if !is_deletion && !shows_proxy(headers) => return None,
        Some(cookie) => hasher.update(cookie),
        // Its own transport copies a deletion, before any proxy has given that an id.
        None if is_deletion => return None,
        None => {
            let mut ids = REQUEST_IDS.iter().filter_map(|name| headers.get(*name)).peekable();
            // A client that keeps cookies lacks one only in its first change. Any other would always be refused.
            if ids.peek().is_none() && !identity::keeps_cookies(headers) {
                return None;
            }
            ids.for_each(|id| hasher.update(id));
        }
    }
    hasher.finalize().first_chunk().map(|bytes| u64::from_le_bytes(*bytes))
}

/// Gives the client's next change another mark.
pub(crate) fn renew_cookie(response: &mut Response<Bytes>, random: u64) {
    let cookie = format!("{COOKIE_PREFIX}{random:x}; Path=/");
    response.headers_mut().insert(SET_COOKIE, cookie.try_into().expect("it is ASCII"));
}
