//! Recognises the requests that a browser sends on behalf of another site.
//!
//! Listening on loopback does not keep web pages out. Any page can make the browser send a POST
//! to 127.0.0.1, and a page whose DNS name is pointed at 127.0.0.1 ("DNS rebinding") can read the
//! answers too. A key stops both, since the page does not have it. A process without keys relies
//! instead on three headers that browsers set and pages cannot change.

use std::net::IpAddr;

use http::HeaderMap;
use http::header::{HOST, ORIGIN};
use http::uri::Authority;

/// Whether a page other than this process's own console may have caused the request.
pub(super) fn is_foreign(headers: &HeaderMap) -> bool {
    let text = |name: &str| headers.get(name).map(|value| value.to_str().unwrap_or(""));
    let host = text(HOST.as_str());
    let is_own = |origin: &str| origin.split_once("://").is_some_and(|(_, at)| Some(at) == host);
    host.is_some_and(|host| !is_loopback(host))
        || text(ORIGIN.as_str()).is_some_and(|origin| !is_own(origin))
        // The GET for an image or a link has no `Origin`. `none` is an address that the user typed.
        || text("sec-fetch-site").is_some_and(|site| !matches!(site, "same-origin" | "none"))
}

fn is_loopback(host_and_port: &str) -> bool {
    let Ok(authority) = host_and_port.parse::<Authority>() else { return false };
    let host = authority.host().trim_matches(['[', ']']);
    host.eq_ignore_ascii_case("localhost") || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}
