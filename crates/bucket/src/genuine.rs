//! Tells the store's own replies from those of a proxy in front of it.
//!
//! A status code alone proves nothing. A gateway with no route answers 404, and a maintenance page
//! or a login form answers 200. Taken at face value, the first means "this namespace does not
//! exist", and the second "your write is saved" or "the listing is empty". So a reply that would
//! settle anything must also have the form that the store gives it. Any other reply becomes a
//! failed request, whose outcome is unknown and which is retried.
//!
//! A saved PUT needs [more](crate::digest) than its form, since that is so little. So does an
//! object that does not start like one of ours. It must also be listed with that size, or have a header that only the store sends.
//!
//! This guards against accidents. A proxy that imitates the store on purpose cannot be detected.

use async_trait::async_trait;
use http::{HeaderValue, Method};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{ClientOptions, Extensions};
use quick_xml::events::Event;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::digest::{Expected, Signer};
use crate::encryption::{self, KeyRefusal, Rejection};
use crate::store_clock::StoreClock;
use crate::{foreign_keys, uncommitted};

/// How much of a foreign reply is quoted in the error.
const MAX_QUOTED_BYTES: usize = 300;
/// We store nothing of these types, and they are what web servers and gateways answer with.
const PAGE_TYPES: [&str; 4] = ["text/", "html", "json", "xml"];
const SECRET_HEADERS: [&str; 2] = ["authorization", "x-amz-security-token"];
const COPY_HEADERS: [&str; 2] = ["x-amz-copy-source", "x-goog-copy-source"];

/// The words that one kind of store uses. Each store's error is `<Error><Code>..</Code></Error>`.
#[derive(Debug)]
pub(crate) struct Dialect {
    /// The error code for a key that is absent from a bucket that exists.
    pub no_such_key: &'static str,
    /// The error codes for a conditional write that was not applied.
    pub refusals: &'static [&'static str],
    /// The root element of a listing.
    pub listing: &'static str,
    /// The element for one object in a listing, and the one in that for its key.
    pub listed: (&'static str, &'static str),
    /// The status of a PUT that was saved.
    pub saved: u16,
    /// Whether its listings must be asked to show [unfinished uploads](uncommitted).
    pub has_uncommitted_blobs: bool,
    /// The header that tells an object from a page, where no listing is asked to.
    pub object_header: Option<&'static str>,
    /// The header that names a customer's key, in a write and in its reply.
    pub key_header: &'static str,
}

pub(crate) const S3: Dialect = Dialect {
    no_such_key: "NoSuchKey",
    refusals: &["PreconditionFailed", "ConditionalRequestConflict", "OperationAborted"],
    listing: "ListBucketResult",
    listed: ("Contents", "Key"),
    saved: 200,
    has_uncommitted_blobs: false,
    object_header: None,
    key_header: encryption::S3_KEY_HEADER,
};

pub(crate) const GOOGLE: Dialect = Dialect {
    refusals: &["PreconditionFailed"],
    key_header: "x-goog-encryption-kms-key-name",
    ..S3
};

pub(crate) const AZURE: Dialect = Dialect {
    no_such_key: "BlobNotFound",
    refusals: &["ConditionNotMet", "BlobAlreadyExists"],
    listing: "EnumerationResults",
    listed: ("Blob", "Name"),
    saved: 201,
    has_uncommitted_blobs: true,
    object_header: Some("x-ms-blob-type"),
    key_header: "x-ms-encryption-scope",
};

/// Marks a request whose reply is to be checked. The client's requests for credentials share its
/// connector, and carry no mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Call {
    Get,
    Put,
    Copy,
    List,
    /// The abandoning of an upload in parts.
    Abort,
}

impl Call {
    pub(crate) fn mark(self) -> Extensions {
        let mut extensions = Extensions::new();
        extensions.insert(self);
        extensions
    }

    /// The library passes no mark on with a copy, an abort, or the PUT that joins an Azure blob's parts.
    fn of(request: &HttpRequest) -> Option<Self> {
        let asks = |word| request.uri().query().is_some_and(|query| query.contains(word));
        if request.method() == Method::DELETE && asks("uploadId=") {
            return Some(Self::Abort);
        }
        if COPY_HEADERS.iter().any(|header| request.headers().contains_key(*header)) {
            return Some(Self::Copy);
        }
        request.extensions().get::<Self>().copied().or(asks("comp=blocklist").then_some(Self::Put))
    }
}

/// Makes HTTP clients that let only genuine replies through.
#[derive(Debug)]
pub(crate) struct Connector(pub &'static Dialect, pub Signer);

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(CheckedClient { client, dialect: self.0, signer: self.1.clone() }))
    }
}

#[derive(Debug)]
struct CheckedClient {
    client: HttpClient,
    dialect: &'static Dialect,
    signer: Signer,
}

#[async_trait]
impl HttpService for CheckedClient {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let call = Call::of(&request);
        // The parts of an upload carry no mark. The only PUT for credentials has no body.
        let is_part = request.method() == Method::PUT && request.body().content_length() > 0;
        let key_header = self.dialect.key_header;
        let has_key = creates_object(&request, call)
            && encryption::add_headers(key_header, request.headers_mut()).map_err(failure)?;
        let mut expected = None;
        if call == Some(Call::Put) || is_part {
            expected =
                Some(Expected::add_to(&mut request, &self.signer, has_key).await.map_err(failure)?);
        } else if has_key {
            self.signer.sign_again(&mut request).await.map_err(failure)?;
        }
        let lists_uncommitted = call == Some(Call::List) && self.dialect.has_uncommitted_blobs;
        if lists_uncommitted {
            uncommitted::ask_for(&mut request).map_err(failure)?;
            self.signer.sign_again(&mut request).await.map_err(failure)?;
        }
        let may_be_typed = has_extension(request.uri().path());
        let secrets = SECRET_HEADERS.map(|name| request.headers().get(name).cloned());
        let reading = request.extensions().get().map(StoreClock::begin_reading);
        let mut response = self.client.execute(request).await?;
        if let Some(finish) = reading.filter(|_| response.status().is_success()) {
            finish(response.headers());
        }
        if response.status().as_u16() >= 400 {
            response = Box::pin(read_error(response, &secrets)).await?;
        }
        let ignores_key = has_key && !response.headers().contains_key(key_header);
        expected.inspect(|expected| expected.note(response.headers()));
        let Some(call) = call else { return Ok(response) };
        let status = response.status();
        if call == Call::Get && self.dialect.lacks_object_header(&response) {
            return Err(failure("not the store's answer about this key: a page"));
        }
        if call == Call::Get && is_object(&response) {
            return Ok(response); // Its body may be large, and has checksums of its own.
        }
        let has_tag = has_strong_tag(&response);
        let (head, body) = response.into_parts();
        let mut body = body.bytes().await?;
        if lists_uncommitted && let Ok(listing) = std::str::from_utf8(&body) {
            body = uncommitted::complete(listing).into();
        }
        if call == Call::List
            && let Ok(listing) = std::str::from_utf8(&body)
        {
            body = foreign_keys::leave_out(listing, self.dialect.listed).into();
        }
        let is_damaged = call == Call::Get
            && status == 200
            && may_be_typed
            && is_damaged_object(&head.headers, &body);
        if is_damaged || self.dialect.accepts(call, status.as_u16(), has_tag, &body) {
            if ignores_key && call == Call::Put && status.is_success() {
                return Err(refusal(KeyRefusal("the store ignores customers' keys".into())));
            }
            return Ok(HttpResponse::from_parts(head, body.into()));
        }
        let quoted = String::from_utf8_lossy(&body[..body.len().min(MAX_QUOTED_BYTES)]);
        let problem = match error_code(&body).as_deref() {
            Some("NoSuchBucket" | "ContainerNotFound") => "the store has no such bucket",
            Some("PermanentRedirect") => "the bucket is in another region than AWS_REGION",
            _ => "not the store's answer about this key",
        };
        let rejection = error_code(&body).map(|code| Rejection { status, code });
        let reply = UnusableReply { reason: format!("{problem}: {status} {quoted:?}"), rejection };
        Err(HttpError::new(HttpErrorKind::Unknown, reply))
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{reason}")]
struct UnusableReply {
    reason: String,
    #[source]
    rejection: Option<Rejection>,
}

/// Whether the request must name the key of what it writes. Only Azure wants that with each part of an upload.
fn creates_object(request: &HttpRequest, call: Option<Call>) -> bool {
    let mut parameters = request.uri().query().unwrap_or_default().split('&');
    matches!(call, Some(Call::Put | Call::Copy))
        || parameters.any(|it| matches!(it, "uploads" | "uploads=" | "comp=block"))
}

/// Fails if the error is the refusal of a key. Otherwise it gives it back without the request's `secrets`, which S3
/// echoes in some, and which would reach the log.
async fn read_error(
    response: HttpResponse,
    secrets: &[Option<HeaderValue>],
) -> Result<HttpResponse, HttpError> {
    let (head, body) = response.into_parts();
    let body = without_secrets(&body.bytes().await?, secrets).into_bytes();
    let code = matches!(head.status.as_u16(), 400 | 403 | 409).then(|| error_code(&body)).flatten();
    match code.and_then(|code| encryption::find_refusal(&code, &body)) {
        Some(found) => Err(refusal(found)),
        None => Ok(HttpResponse::from_parts(head, body.into())),
    }
}

fn without_secrets(body: &[u8], secrets: &[Option<HeaderValue>]) -> String {
    // The last word of an `Authorization` header is its token or its signature.
    let words =
        secrets.iter().flatten().filter_map(|it| it.to_str().ok()?.split_whitespace().next_back());
    words.fold(String::from_utf8_lossy(body).into(), |text, word| text.replace(word, "(secret)"))
}

fn refusal(refusal: KeyRefusal) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, refusal)
}

fn failure(reason: impl ToString) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, std::io::Error::other(reason.to_string()))
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ErrorDocument {
    code: String,
}

/// The code in `body`, if that is a store's error.
pub(crate) fn error_code(body: &[u8]) -> Option<String> {
    parse::<ErrorDocument>("Error", body).map(|error| error.code)
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Listing {
    #[serde(default)]
    is_truncated: bool,
    next_continuation_token: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Copied {
    e_tag: String,
}

impl Dialect {
    fn lacks_object_header(&self, response: &HttpResponse) -> bool {
        response.status() == 200
            && self.object_header.is_some_and(|name| header(response, name).is_none())
    }

    /// Whether a reply other than an object may be passed on, to be judged by its status.
    fn accepts(&self, call: Call, status: u16, has_tag: bool, body: &[u8]) -> bool {
        let code = || error_code(body);
        match (status, call) {
            (_, Call::Put) if status == self.saved => has_tag && body.trim_ascii().is_empty(),
            // A restore from files guesses a type from each name, which for a head is a user's.
            (200, Call::Get) => has_tag && is_envelope(body),
            // S3 sends its 200 before it copies, so a failure has that status too.
            (200, Call::Copy) => {
                parse::<Copied>("CopyObjectResult", body).is_some_and(|it| !it.e_tag.is_empty())
            }
            // A page that is cut short with no way to go on would pass for the last one.
            (200, Call::List) => parse::<Listing>(self.listing, body)
                .is_some_and(|page| !page.is_truncated || page.next_continuation_token.is_some()),
            (204, Call::Abort) => true,
            (404, Call::Abort) => code().is_some_and(|code| code == "NoSuchUpload"),
            (200..=399, _) => false,
            (404, _) => code().is_some_and(|code| code == self.no_such_key),
            (409 | 412, _) => code().is_some_and(|code| self.refusals.contains(&code.as_str())),
            // Every other status is a failure already, whoever sent it.
            _ => true,
        }
    }
}

fn is_object(response: &HttpResponse) -> bool {
    let content_type = header(response, "content-type").unwrap_or_default().to_ascii_lowercase();
    let is_page = PAGE_TYPES.iter().any(|page| content_type.contains(page));
    matches!(response.status().as_u16(), 200 | 206) && has_strong_tag(response) && !is_page
}

/// Whether it starts as all that we store whole does: with `F`, three more letters, and a small
/// version in two bytes. No page has that zero byte. The envelope's checksum decides the rest.
pub(crate) fn is_envelope(body: &[u8]) -> bool {
    matches!(body, [b'F', b'A'..=b'Z', _, _, _, 0, ..])
}

/// A body for an object that only tests the store. It starts as an envelope does, since any other body
/// could be a proxy's page, and reading it would take a listing too.
pub fn test_body(filling: &[u8]) -> bytes::Bytes {
    [b"FTST\0\0", filling].concat().into()
}

/// Whether a restore could guess a type from the key. It cannot from a slot of the log, where a blank page
/// that passed for damage would fill every empty slot.
fn has_extension(path: &str) -> bool {
    path.rsplit('/').next().is_some_and(|name| name.contains('.'))
}

/// Whether it is what damage has left of an envelope: too short or too binary for a page, and with the
/// digest that a store would give. To refuse it would turn the damage into an outage.
fn is_damaged_object(reply: &http::HeaderMap, body: &[u8]) -> bool {
    let is_cut = b"FR".starts_with(body) || body.starts_with(b"FR") && body.len() < 6;
    let is_binary = body.contains(&0) && !reply.contains_key("content-encoding");
    (is_cut || is_binary) && crate::digest::names_own_digest(reply, body)
}

/// Web frameworks put weak tags on their pages. A store's are strong, as `If-Match` requires.
fn has_strong_tag(response: &HttpResponse) -> bool {
    header(response, "etag").is_some_and(|tag| !tag.starts_with("W/"))
}

fn header<'a>(response: &'a HttpResponse, name: &str) -> Option<&'a str> {
    response.headers().get(name)?.to_str().ok()
}

/// The XML document in `body`, if its root element is `root`. Serde alone ignores the root's name.
fn parse<T: DeserializeOwned>(root: &str, body: &[u8]) -> Option<T> {
    let text = std::str::from_utf8(body).ok()?;
    let mut reader = quick_xml::Reader::from_str(text);
    loop {
        match reader.read_event().ok()? {
            Event::Start(element) if element.local_name().as_ref() == root => break,
            Event::Decl(_) | Event::Comment(_) | Event::Text(_) => {}
            _ => return None,
        }
    }
    quick_xml::de::from_str(text).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Azure begins its documents with a byte order mark, which Azurite leaves out.
    #[test]
    fn azures_documents_may_begin_with_a_byte_order_mark() {
        let accepts = |call, status, root: &str| {
            let body = format!("\u{feff}<?xml version=\"1.0\" encoding=\"utf-8\"?>{root}");
            AZURE.accepts(call, status, false, body.as_bytes())
        };
        assert!(accepts(Call::Get, 404, "<Error><Code>BlobNotFound</Code></Error>"));
        assert!(!accepts(Call::Get, 404, "<Error><Code>ContainerNotFound</Code></Error>"));
        assert!(accepts(Call::List, 200, "<EnumerationResults><Blobs/></EnumerationResults>"));
    }

    #[test]
    fn an_envelope_whose_start_is_damaged_is_not_taken_for_a_page() {
        use md5::{Digest, Md5};
        let passes = |body: &str, digest_of: &str| {
            let tag = format!("\"{}\"", hex::encode(Md5::digest(digest_of))).parse().unwrap();
            let reply = http::HeaderMap::from_iter([(http::header::ETAG, tag)]);
            is_damaged_object(&reply, body.as_bytes())
        };
        for body in ["", "F", "FRHD", "BRHD\x04\0 and the rest"] {
            assert!(passes(body, body) && !passes(body, "another"), "{body:?}");
        }
        for page in ["OK", "FRIDAY: back soon", "<html></html>"] {
            assert!(!passes(page, page), "{page}");
        }
    }

    #[test]
    fn a_copy_counts_only_if_the_body_of_its_200_says_so() {
        let accepts = |body: &str| S3.accepts(Call::Copy, 200, true, body.as_bytes());
        let result =
            r#"<?xml version="1.0"?> <CopyObjectResult><ETag>"1"</ETag></CopyObjectResult>"#;
        assert!(accepts(result) && accepts(&format!(" \n {result}")));
        let cut_short = &result[..result.len() - 20];
        for body in ["", " ", "<html></html>", "<Error><Code>SlowDown</Code></Error>", cut_short] {
            assert!(!accepts(body), "{body}");
        }
    }
}
