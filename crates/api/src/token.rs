//! Tokens that carry a filter: the request for one, and what is left out of a query's reply.
//!
//! The filter goes with each query in its [envelope](crate::envelope).

use std::time::Duration;

use freshet_model::request::{Expression, format_datetime};
use freshet_model::{Error, Name, refuse};
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::RawValue;

use crate::fields::{raw_json, with_changed};
use crate::filter::parse_filter;
use crate::json::{count, parse_body};

/// A token must fit a header, also at a proxy that allows that only 8 KiB.
const MAX_FILTER_BYTES: usize = 5000;
const MAX_PREFIX_BYTES: usize = 150;
const DEFAULT_SECONDS: u64 = 900;
pub(crate) const MAX_SECONDS: usize = 24 * 3600;

/// What a token is to allow.
#[derive(Clone, Debug)]
pub struct TokenRequest {
    /// Which namespaces, of those that its key reaches.
    pub reach: Reach,
    /// Which of their rows, as JSON.
    pub filter: String,
    /// For how long.
    pub lifetime: Duration,
}

/// Some namespaces.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reach {
    /// Just this.
    Name(Name),
    /// Those whose names start with this.
    Prefix(String),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TokenBody<'a> {
    namespace: Option<String>,
    prefix: Option<String>,
    #[serde(borrow)]
    filters: &'a RawValue,
    expires_in_seconds: Option<u64>,
}

/// Parses a request for a token. Nothing that it leaves out can widen the token.
pub fn parse_token_request(body: &[u8]) -> Result<TokenRequest, Error> {
    let TokenBody { namespace, prefix, filters, expires_in_seconds } = parse_body(body)?;
    let reach = match (namespace, prefix) {
        (Some(name), None) => Reach::Name(Name::new(&name)?),
        (None, Some(prefix)) if prefix.len() <= MAX_PREFIX_BYTES => Reach::Prefix(prefix),
        (None, Some(_)) => refuse!("`prefix` is longer than any name"),
        _ => refuse!("a token needs either `namespace` or `prefix`"),
    };
    parse_token_filter(filters)?;
    let seconds = expires_in_seconds.unwrap_or(DEFAULT_SECONDS);
    let lifetime = Duration::from_secs(count("expires_in_seconds", seconds, MAX_SECONDS)? as u64);
    Ok(TokenRequest { reach, filter: filters.get().into(), lifetime })
}

/// Its length also bounds the copies that a query's binding makes of it.
pub(crate) fn parse_token_filter(raw: &RawValue) -> Result<Expression, Error> {
    if raw.get().len() > MAX_FILTER_BYTES {
        refuse!("a token's `filters` may be at most {MAX_FILTER_BYTES} bytes long");
    }
    parse_filter("filters", raw)
}

/// The reply that gives a token, which ends at that time of day.
pub fn render_token(token: &str, expires_ms: i64) -> Vec<u8> {
    json!({"token": token, "expires_at": format_datetime(expires_ms).to_string()})
        .to_string()
        .into()
}

/// A query's `reply` without what depends on the whole namespace: its sizes, its caches and the time that its search
/// took. The SDKs need those fields, so they are blank.
pub fn without_sizes(reply: &[u8]) -> Vec<u8> {
    let reply = with_changed(reply, "billing", |it| it.set("billable_logical_bytes_queried", &0));
    with_changed(&reply, "performance", |performance| {
        performance.0.retain(|name, _| !name.starts_with("last_included_write"));
        for (name, value) in &mut performance.0 {
            match &**name {
                "embedding_ms" | "embedding_tokens" | "reranking_ms" => {}
                "cache_temperature" => *value = raw_json(&"hot"),
                "cache_hit_ratio" => *value = raw_json(&1.0),
                _ => *value = raw_json(&0),
            }
        }
    })
}
