//! The headers by which the attempts at one change are recognised, and the hashes made of them.

use freshet_host::{Host, Lane};
use freshet_namespace::{Identity, KeyOrigin, Reach};
use freshet_storage::receipts::RequestHash;
use freshet_storage::receipts::encrypted_answers::alias;
use http::request::Parts as Head;
use http::{HeaderMap, HeaderName, Version};
use sha2::{Digest, Sha256};

use crate::endpoint::Operation;
use crate::forward::Request;
use crate::gzip;
use crate::limits::{SMALL_BODY_BYTES, sized};
use crate::reply::RESPOND_ASYNC;

const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");
/// The official SDKs send 0 with a first attempt, 1 with the first resend, and so on.
const RETRY_COUNT: HeaderName = HeaderName::from_static("x-stainless-retry-count");
/// The Python SDK sends `false`, or from its asynchronous client `async:` and the event loop's library.
const ASYNC: HeaderName = HeaderName::from_static("x-stainless-async");
const PREFER: HeaderName = HeaderName::from_static("prefer");
const VERSION: HeaderName = HeaderName::from_static("x-stainless-package-version");
const LANGUAGE: HeaderName = HeaderName::from_static("x-stainless-lang");
/// None of these sends a change again after a 202, even if the fetch fails.
const FETCHING_SDKS: [&str; 6] = ["python", "js", "go", "java", "ruby", "csharp"];
/// Until this release, the SDK for Java left the resends of its HTTP library on.
const FIRST_SAFE_JAVA_SDK: (u32, u32) = (1, 13);
const RUNTIME: HeaderName = HeaderName::from_static("x-stainless-runtime");
const RUNTIME_VERSION: HeaderName = HeaderName::from_static("x-stainless-runtime-version");
/// Bun calls itself Node. Its releases up to 1.3, which ended the copying, each give one of these versions.
const VERSIONS_OF_BUN: [&str; 7] =
    ["v18.15.0", "v20.8.0", "v21.6.0", "v22.2.0", "v22.3.0", "v22.6.0", "v24.3.0"];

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

/// Whether this is the first attempt of a call that has no key.
pub(crate) fn is_first_without_key(headers: &HeaderMap) -> bool {
    retry_count(headers) == Some(0) && headers.get(IDEMPOTENCY_KEY).is_none_or(|key| key.is_empty())
}

/// Whether the client would fetch the answer to a [deferred](crate::deferral) change.
pub(crate) fn fetches_answers(headers: &HeaderMap) -> bool {
    headers.get(PREFER).is_some_and(|value| value == RESPOND_ASYNC)
        && FETCHING_SDKS.iter().any(|sdk| is_from(headers, sdk))
}

fn is_from(headers: &HeaderMap, language: &str) -> bool {
    headers.get(LANGUAGE).is_some_and(|value| value == language)
}

/// Whether this attempt is taken for one that may be sent twice, unknown to the SDK's count. HTTP lets any
/// transport or proxy do that to a DELETE, and a proxy can be set to do it to anything. That is assumed of a
/// resend whose SDK has its new calls deferred.
pub(crate) fn may_be_copied(operation: Operation, head: &Head) -> bool {
    let headers = &head.headers;
    operation == Operation::Delete
        || runtime_copies(headers)
        || is_old_java_sdk(headers)
        || retry_count(headers) > Some(0) && fetches_answers(headers) && is_proxied(head)
}

/// The same for the first attempt of a deferred change, by the headers of its fetch. That matters only just after
/// an upgrade, so it is assumed only of the clients that do it themselves.
pub(crate) fn may_have_been_copied(operation: Operation, headers: &HeaderMap) -> bool {
    runtime_copies(headers)
        || operation == Operation::Delete
            && headers.get(ASYNC).is_some_and(|value| value.as_bytes().starts_with(b"async"))
}

/// A repackaged SDK may not know its version. But only recent ones state a preference.
fn is_old_java_sdk(headers: &HeaderMap) -> bool {
    let version = || {
        let mut numbers = headers.get(VERSION)?.to_str().ok()?.split('.').map(str::parse);
        Some((numbers.next()?.ok()?, numbers.next()?.ok()?))
    };
    is_from(headers, "java")
        && !headers.contains_key(PREFER)
        && version() < Some(FIRST_SAFE_JAVA_SDK)
}

/// Whether the client's runtime may send any request again when a reused connection breaks, unknown to the SDK.
/// Bun, Deno and browsers do. Of the runtimes for JavaScript, only Node is known not to.
pub(crate) fn runtime_copies(headers: &HeaderMap) -> bool {
    let is_node = || {
        headers.get(RUNTIME).is_some_and(|value| value == "node")
            && headers
                .get(RUNTIME_VERSION)
                .is_some_and(|value| VERSIONS_OF_BUN.iter().all(|bun| value != bun))
    };
    is_from(headers, "js") && !is_node()
}

/// Whether the request shows that a proxy has passed it on. Unless told otherwise, nginx adds no header, but
/// speaks HTTP/1.0.
pub(crate) fn is_proxied(head: &Head) -> bool {
    let signs = ["forwarded", "x-forwarded-", "x-real-ip", "x-envoy-", "cdn-loop"];
    let is_sign =
        |name: &HeaderName| name == "via" || signs.iter().any(|it| name.as_str().starts_with(it));
    head.version == Version::HTTP_10 || head.headers.keys().any(is_sign)
}

/// Whether the client appends a relative address to its base URL, and not to that of its request.
pub(crate) fn resolves_from_base(headers: &HeaderMap) -> bool {
    is_from(headers, "python")
        && headers.get(VERSION).is_some_and(|value| value.as_bytes().starts_with(b"2.2."))
}

/// A key promises more than a retry count does, so a request with both goes by its key.
/// The body must have been parsed already, which shows that it inflates to an allowed size.
pub(crate) async fn of(host: &Host, request: &Request) -> Identity {
    let hash = async || {
        // A small gzipped body can inflate a thousandfold.
        let size = if request.gzipped { SMALL_BODY_BYTES + 1 } else { request.body.len() };
        let request = request.clone();
        sized(host, Lane::Write, size, move || hash_request(&request)).await
    };
    match (request.idempotency_key, request.retry_count) {
        (Some(key), retry_count) => Identity::Keyed {
            key,
            is_key_random: request.is_key_random,
            request: hash().await,
            retry_count,
            origin: if request.was_deferred {
                KeyOrigin::Deferral {
                    may_be_copied: request.may_be_copied,
                    is_old: request.is_token_old,
                }
            } else {
                KeyOrigin::Client
            },
        },
        (None, Some(retry_count)) => Identity::Numbered {
            request: hash().await,
            retry_count,
            may_be_copied: request.may_be_copied,
            can_defer: request.probes.as_ref().is_some_and(|it| it.can_defer),
        },
        (None, None) => {
            Identity::Anonymous { request: alias(hash().await), reach: reach(request.operation) }
        }
    }
}

fn reach(operation: Operation) -> Reach {
    match operation {
        Operation::UpdateMetadata | Operation::SetPurge => Reach::Settings,
        Operation::PurgeNow => Reach::Everything,
        _ => Reach::Contents,
    }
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
