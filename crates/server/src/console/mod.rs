//! The console: one page that holds no data, and so needs no key. Its script asks the API for all
//! that it shows, with the key that the operator types.
//!
//! Names and values come from tenants. The script puts them only into text nodes, and the content
//! security policy would stop them if it did not: nothing but the page's own script and style may
//! run, no string may become markup, and nothing may be loaded or sent elsewhere.

use std::sync::LazyLock;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS,
};
use http::{HeaderValue, Response};
use sha2::{Digest, Sha256};

pub(crate) const PATH: &str = "/console";

const STYLE: &str = include_str!("style.css");
const SCRIPT: &str = concat!(
    include_str!("page.js"),
    include_str!("status.js"),
    include_str!("query.js"),
    include_str!("idle.js"),
    include_str!("namespace.js")
);

static PAGE: LazyLock<String> = LazyLock::new(|| {
    include_str!("page.html").replace("/* style */", STYLE).replace("/* script */", SCRIPT)
});

static POLICY: LazyLock<String> = LazyLock::new(|| {
    let [style, script] = [STYLE, SCRIPT].map(|text| STANDARD.encode(Sha256::digest(text)));
    format!(
        "default-src 'none'; script-src 'sha256-{script}'; style-src 'sha256-{style}'; \
         connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; \
         frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"
    )
});

pub(crate) fn page() -> Response<Bytes> {
    let mut response = Response::new(Bytes::from_static(PAGE.as_bytes()));
    let headers = [
        (CONTENT_TYPE, "text/html; charset=utf-8"),
        (CONTENT_SECURITY_POLICY, POLICY.as_str()),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (REFERRER_POLICY, "no-referrer"),
        (CACHE_CONTROL, "no-cache"),
    ];
    response
        .headers_mut()
        .extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}
