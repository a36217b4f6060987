//! The headers by which the attempts at one change are recognised, and the hashes made of them.

use std::time::Duration;

use freshet_cluster::{Cluster, FORMAT_8};
use freshet_host::{Host, Lane};
use freshet_namespace::{Identity, KeyOrigin};
use freshet_storage::receipts::RequestHash;
use freshet_storage::receipts::encrypted_answers::alias;
use http::{HeaderMap, HeaderName};
use sha2::{Digest, Sha256};

use crate::endpoint::Operation;
use crate::forward::Request;
use crate::gzip;
use crate::limits::{SMALL_BODY_BYTES, sized};
use crate::reply::RESPOND_ASYNC;

const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");
/// The official SDKs send 0 with a first attempt, 1 with the first resend, and so on.
const RETRY_COUNT: HeaderName = HeaderName::from_static("x-stainless-retry-count");
const PREFER: HeaderName = HeaderName::from_static("prefer");
const VERSION: HeaderName = HeaderName::from_static("x-stainless-package-version");
const LANGUAGE: HeaderName = HeaderName::from_static("x-stainless-lang");
/// The seconds for which an SDK waits for the reply, under either name.
const TIMEOUTS: [&str; 2] = ["x-stainless-read-timeout", "x-stainless-timeout"];
/// The first release of each SDK that fetches a 202's `Location`. An older one has the preference from someone else.
const FIRST_TO_FETCH: [(&str, [u32; 2]); 3] =
    [("python", [2, 2]), ("js", [2, 2]), ("java", [2, 1])];

/// The hash of the request's idempotency key, if it has one.
pub(crate) fn idempotency_key(headers: &HeaderMap) -> Option<RequestHash> {
    let key = headers.get(IDEMPOTENCY_KEY).filter(|key| !key.is_empty())?;
    Some(finish(Sha256::new_with_prefix(key.as_bytes())))
}

/// Whether the request's idempotency key is a UUID of version 4, with or without its dashes. Those
/// have 122 random bits. No other form says that it cannot be guessed, however long it is.
pub(crate) fn is_key_random(headers: &HeaderMap) -> bool {
    let Some(key) = headers.get(IDEMPOTENCY_KEY) else { return false };
    let digits = || key.as_bytes().iter().filter(|byte| **byte != b'-');
    digits().count() == 32
        && digits().all(u8::is_ascii_hexdigit)
        && digits().nth(12) == Some(&b'4')
        && digits().nth(16).is_some_and(|variant| b"89abAB".contains(variant))
}

/// How many attempts came before this one, if the request says. Counts above 255 are all alike.
pub(crate) fn retry_count(headers: &HeaderMap) -> Option<u8> {
    let count: u64 = headers.get(RETRY_COUNT)?.to_str().ok()?.parse().ok()?;
    Some(u8::try_from(count).unwrap_or(u8::MAX))
}

/// Whether the call has no key, and its client would fetch the answer to a [deferred](crate::deferral) change.
/// Only an SDK's preference counts: another program may take a 202 to mean that the work has begun, and never fetch it.
pub(crate) fn asks_to_be_deferred(headers: &HeaderMap) -> bool {
    !has_key(headers)
        && headers.contains_key(RETRY_COUNT)
        && headers.get(PREFER).is_some_and(|value| value == RESPOND_ASYNC)
        && !is_too_old_to_fetch(headers)
}

fn is_too_old_to_fetch(headers: &HeaderMap) -> bool {
    let release = || {
        let mut numbers = headers.get(VERSION)?.to_str().ok()?.split('.');
        Some([numbers.next()?.parse::<u32>().ok()?, numbers.next()?.parse().ok()?])
    };
    let first = FIRST_TO_FETCH.iter().find(|(language, _)| is_in(language, headers));
    first.is_some_and(|(_, first)| release().is_some_and(|it| it < *first))
}

fn is_in(language: &str, headers: &HeaderMap) -> bool {
    headers.get(LANGUAGE).is_some_and(|value| value == language)
}

/// Whether it is from the SDK that never looks at the status of a fetch. The others do, and their users then get the
/// refusal's headers too.
pub(crate) fn reads_only_operations(headers: &HeaderMap) -> bool {
    is_in("java", headers)
}

/// For how long its SDK waits for the reply, if it says.
pub(crate) fn timeout(headers: &HeaderMap) -> Option<Duration> {
    let seconds = TIMEOUTS.iter().find_map(|name| headers.get(*name))?.to_str().ok()?;
    Duration::try_from_secs_f64(seconds.parse().ok()?).ok()
}

/// Whether only its retry counts hold its call together.
pub(crate) fn goes_by_count(headers: &HeaderMap) -> bool {
    retry_count(headers).is_some() && !has_key(headers) && !asks_to_be_deferred(headers)
}

/// Whether this is the first attempt of a call that only its retry counts hold together.
pub(crate) fn is_first_by_count(headers: &HeaderMap) -> bool {
    retry_count(headers) == Some(0) && goes_by_count(headers)
}

fn has_key(headers: &HeaderMap) -> bool {
    headers.get(IDEMPOTENCY_KEY).is_some_and(|key| !key.is_empty())
}

/// Whether the client appends a relative address to its base URL, and not to that of its request.
pub(crate) fn resolves_from_base(headers: &HeaderMap) -> bool {
    is_in("python", headers)
        && headers.get(VERSION).is_some_and(|value| value.as_bytes().starts_with(b"2.2."))
}

/// A key promises more than a retry count does, so a request with both goes by its key.
/// The body must have been parsed already, which shows that it inflates to an allowed size.
pub(crate) async fn of(host: &Host, cluster: &Cluster, request: &Request) -> Identity {
    let hash = async || {
        // A small gzipped body can inflate a thousandfold.
        let size = if request.gzipped { SMALL_BODY_BYTES + 1 } else { request.body.len() };
        let request = request.clone();
        sized(host, Lane::Write, size, move || hash_request(&request)).await
    };
    let Some(key) = request.idempotency_key else {
        return match request.retry_count {
            Some(retry_count) => Identity::Numbered {
                request: hash().await,
                retry_count,
                may_be_copied: request.operation == Operation::Delete,
                mark: request.probes.as_ref().and_then(|it| it.mark),
            },
            None => Identity::Plain { request: alias(hash().await) },
        };
    };
    let (was_resend, is_old) = (request.retry_count > Some(0), request.is_token_old);
    let origin = match request.was_deferred {
        true => KeyOrigin::Deferral { was_resend, is_old },
        false => KeyOrigin::Client,
    };
    // A token has only one request. But an older build compares hashes, and a resend is sought by its own.
    let needs_hash = !request.was_deferred || was_resend || !cluster.view().roster.is_on(FORMAT_8);
    let hash = if needs_hash { hash().await } else { RequestHash::DEFERRED };
    Identity::Keyed { key, is_key_random: request.is_key_random, request: hash, origin }
}

/// A key that all the attempts at one call have in common, if its client sent one, and no other call.
pub(crate) fn key_of_call(request: &Request) -> Option<RequestHash> {
    let hashes = [request.idempotency_key?, hash_request(request)].map(|it| it.0.to_le_bytes());
    Some(finish(Sha256::new_with_prefix(hashes.as_flattened())))
}

/// Covers the method, the path, the API key and the body.
fn hash_request(request: &Request) -> RequestHash {
    // No header value holds a zero byte, so this is never also the hash of an idempotency key.
    let (operation, name, tenant) = (request.operation.label(), &request.name, request.tenant.0);
    let mut hasher = Sha256::new_with_prefix(format!("{operation}\0{name}\0{tenant}\0"));
    match request.operation {
        // These bodies are never parsed, and mean nothing.
        Operation::Delete | Operation::Undelete | Operation::PurgeNow => {}
        // The Python SDK compresses each attempt to different bytes.
        _ if request.gzipped => {
            gzip::inflate_in_pieces(&request.body, |piece| hasher.update(piece))
        }
        _ => hasher.update(&request.body),
    }
    finish(hasher)
}

fn finish(hasher: Sha256) -> RequestHash {
    let digest = hasher.finalize();
    RequestHash(u128::from_le_bytes(std::array::from_fn(|index| digest[index])))
}
