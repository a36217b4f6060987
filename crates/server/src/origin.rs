//! What a change with no key shows of the way that it came, and how its client is asked through a proxy.
//!
//! A proxy can do two things that no probe of the connection detects.
//!
//! - It can hold an attempt that its client has given up. So a repeat that would undo something gets a 307, whose
//!   address stands for a [probe](freshet_namespace::Presence) that has reached the client itself.
//! - It can send an attempt twice while the client waits. An older SDK's copy is told from a new call by its *mark*,
//!   which is the id that the proxy has given the request.
//!
//! Neither refuses on a guess. Any other client's repeat, and one with no such id, is applied. An older SDK's deletion
//! is suspect even with no mark, so there a cookie that every reply renews serves as one, and only lets more through.

use std::time::Duration;

use bytes::Bytes;
use freshet_namespace::{ClockReading, Redirects};
use http::header::{COOKIE, SET_COOKIE, USER_AGENT};
use http::request::Parts as Head;
use http::{HeaderMap, Response, StatusCode};
use sha2::{Digest, Sha256};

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
/// The libraries that follow a 307 unless they are told not to, as they name themselves. No other client gets one:
/// even `curl --fail` takes a redirect that it does not follow for success.
const FOLLOWERS: [&str; 8] = [
    "Go-http-client",
    "aiohttp",
    "axios",
    "node",
    "node-fetch",
    "python-requests",
    "python-urllib3",
    "undici",
];
const COOKIE_PREFIX: &str = "freshet-call=";
/// How the query string of a redirect's address begins.
const PARAMETER: &str = "still_waiting=";

const REPEAT: &str = "nothing was applied: this request repeats a recent one, would undo what came after that, and \
                      may have been held by a proxy. Follow this redirect, or send an `Idempotency-Key`";

fn shows_proxy(headers: &HeaderMap) -> bool {
    SIGNS_OF_A_PROXY.iter().any(|name| headers.contains_key(*name))
}

/// The redirects that a change with neither a key nor a count has followed. `None` if it is to get none.
pub(crate) fn redirects(head: &Head) -> Option<Redirects> {
    let agent = head.headers.get(USER_AGENT)?.to_str().ok()?;
    let follows = || agent.split([' ', '/']).any(|word| FOLLOWERS.contains(&word));
    (shows_proxy(&head.headers) && follows()).then(|| followed(head).unwrap_or_default())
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

/// What an older SDK's attempt has in common with its copies, and not with its next call.
pub(crate) fn mark(headers: &HeaderMap, is_deletion: bool) -> Option<u64> {
    let cookies = headers.get_all(COOKIE).iter().filter_map(|it| it.to_str().ok());
    let cookie =
        cookies.flat_map(|it| it.split(';')).find_map(|it| it.trim().strip_prefix(COOKIE_PREFIX));
    // Its own transport copies a deletion, before any proxy has given that an id.
    let ids = REQUEST_IDS.iter().filter_map(|name| headers.get(*name));
    let mut ids = ids.filter(|_| !is_deletion && shows_proxy(headers)).peekable();
    // A cookie alone is no sign of a copy, since threads share it. Beside an id it tells apart the calls of a client
    // that gives them all the same.
    if ids.peek().is_none() && !(is_deletion && cookie.is_some()) {
        return None;
    }
    let mut hasher = Sha256::new_with_prefix(cookie.unwrap_or_default());
    ids.for_each(|id| hasher.update(id));
    hasher.finalize().first_chunk().map(|bytes| u64::from_le_bytes(*bytes))
}

/// Gives the client's next change another mark.
pub(crate) fn renew_cookie(response: &mut Response<Bytes>, random: u64) {
    let cookie = format!("{COOKIE_PREFIX}{random:x}; Path=/");
    response.headers_mut().insert(SET_COOKIE, cookie.try_into().expect("it is ASCII"));
}
