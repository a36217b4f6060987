//! Who may use the emulator.
//!
//! An emulator holds every document and the secret that peers trust, and listening on loopback
//! keeps out neither other users of the machine nor the web pages that its browser has open. So
//! it refuses whatever comes from a web page, and if it was given a secret, it shows objects only
//! to those who know it.

use std::net::IpAddr;

use http::HeaderMap;
use http::header::{AUTHORIZATION, HOST, ORIGIN};
use http::uri::Authority;
use s3s::S3Result;
use s3s::auth::{S3Auth, SecretKey};
use subtle::ConstantTimeEq;

/// The variable that gives `freshet emulator` its secret.
pub const SECRET_VARIABLE: &str = "FRESHET_EMULATOR_SECRET";

/// The rules of one emulator.
#[derive(Clone)]
pub(crate) struct Access {
    pub secret: Option<String>,
    pub listens_on_loopback: bool,
}

impl Access {
    /// Judges by headers that browsers set and pages cannot change. A page whose DNS name was
    /// pointed at 127.0.0.1 sends neither of the first two with a GET, but its name is in `Host`.
    pub fn is_from_web_page(&self, headers: &HeaderMap) -> bool {
        let is_foreign = |host: &http::HeaderValue| !host.to_str().is_ok_and(is_loopback);
        headers.contains_key(ORIGIN)
            || headers.contains_key("sec-fetch-site")
            || self.listens_on_loopback && headers.get(HOST).is_some_and(is_foreign)
    }

    /// Whether the request needs no signature: there is no secret, or it is the bearer token.
    pub fn is_trusted(&self, headers: &HeaderMap) -> bool {
        let Some(secret) = &self.secret else { return true };
        let token =
            headers.get(AUTHORIZATION).and_then(|it| it.as_bytes().strip_prefix(b"Bearer "));
        token.is_some_and(|token| token.ct_eq(secret.as_bytes()).into())
    }
}

/// Every access key has the same secret, so the access key is free to name the client.
#[async_trait::async_trait]
impl S3Auth for Access {
    async fn get_secret_key(&self, _access_key: &str) -> S3Result<SecretKey> {
        self.secret.as_deref().map(SecretKey::from).ok_or_else(|| s3s::s3_error!(AccessDenied))
    }
}

fn is_loopback(host_and_port: &str) -> bool {
    let Ok(authority) = host_and_port.parse::<Authority>() else { return false };
    let host = authority.host().trim_matches(['[', ']']);
    host.eq_ignore_ascii_case("localhost") || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}
