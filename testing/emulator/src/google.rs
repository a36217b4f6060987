//! Google Cloud Storage's headers, in S3's terms. The two protocols are otherwise much alike.
//!
//! This lets the code for `gs://` run in tests. It follows our own reading of Google's documents,
//! so it shows nothing about how their service behaves. An object's generation here is its ETag.

use http::header::{ETAG, IF_MATCH, IF_NONE_MATCH};
use http::{HeaderMap, HeaderValue};

/// The generation that stands for an absent object.
const ABSENT: &str = "0";
const GOOGLE_KEY: &str = "x-goog-encryption-kms-key-name";
const S3_KEY: &str = "x-amz-server-side-encryption-aws-kms-key-id";

pub(crate) fn translate_request(headers: &mut HeaderMap) {
    if let Some(source) = headers.remove("x-goog-copy-source") {
        headers.insert("x-amz-copy-source", source);
    }
    if let Some(key) = headers.remove(GOOGLE_KEY) {
        headers.insert("x-amz-server-side-encryption", HeaderValue::from_static("aws:kms"));
        headers.insert(S3_KEY, key);
    }
    let Some(generation) = headers.remove("x-goog-if-generation-match") else { return };
    if generation == ABSENT {
        headers.insert(IF_NONE_MATCH, HeaderValue::from_static("*"));
    } else {
        // A client that sent the ETag here would have it quoted twice, and match nothing.
        let quoted = [b"\"", generation.as_bytes(), b"\""].concat();
        headers.insert(IF_MATCH, HeaderValue::from_bytes(&quoted).expect("quotes are valid"));
    }
}

pub(crate) fn translate_response(headers: &mut HeaderMap) {
    if let Some(key) = headers.get(S3_KEY).cloned() {
        headers.insert(GOOGLE_KEY, key);
    }
    let tag = headers.get(ETAG).and_then(|tag| tag.to_str().ok());
    if let Some(generation) = tag.and_then(|tag| tag.trim_matches('"').parse().ok()) {
        headers.entry("x-goog-generation").or_insert(generation);
    }
}
