//! Tokens that carry a filter: the request for one, and what it does to a query and its reply.
//!
//! The filter is joined to the query's JSON, so every node that then has a part in it sees an ordinary query, and
//! none can forget it. Rows are chosen in only two places: a query's `filters`, and those of a `$select`. Where
//! words are scored, the request's `among` takes the place of the first, since that also chooses the rows that are counted.

use std::time::Duration;

use freshet_model::request::format_datetime;
use freshet_model::request::limits::{MAX_FILTER_DEPTH, MAX_SUBQUERIES};
use freshet_model::{Error, Name, refuse};
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::RawValue;

use crate::fields::{Fields, raw_json, with_changed};
use crate::filter::parse_filter;
use crate::json::{Elements, count, inside_array, is_object, parse_body, parse_part};
use crate::query::UnknownAttributes;

/// A token must fit a header, also at a proxy that allows that only 8 KiB.
const MAX_FILTER_BYTES: usize = 5000;
const MAX_PREFIX_BYTES: usize = 150;
const DEFAULT_SECONDS: u64 = 900;
pub(crate) const MAX_SECONDS: usize = 24 * 3600;
/// Each `And` is two arrays deep.
const MAX_JSON_DEPTH: usize = 2 * MAX_FILTER_DEPTH + 4;
const SELECT: &str = "$select";
const FILTERS: &str = "filters";
const AMONG: &str = "among";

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
    if filters.get().len() > MAX_FILTER_BYTES {
        refuse!("a token's `filters` may be at most {MAX_FILTER_BYTES} bytes long");
    }
    parse_filter(FILTERS, filters)?;
    let seconds = expires_in_seconds.unwrap_or(DEFAULT_SECONDS);
    let lifetime = Duration::from_secs(count("expires_in_seconds", seconds, MAX_SECONDS)? as u64);
    Ok(TokenRequest { reach, filter: filters.get().into(), lifetime })
}

/// The reply that gives a token, which ends at that time of day.
pub fn render_token(token: &str, expires_ms: i64) -> Vec<u8> {
    json!({"token": token, "expires_at": format_datetime(expires_ms).to_string()})
        .to_string()
        .into()
}

/// The `body` of a query of any kind, changed to see only the rows that pass `filter`.
pub fn with_filter(body: &[u8], filter: &str) -> Result<Vec<u8>, Error> {
    let filter: &RawValue = serde_json::from_str(filter).expect("a token's filter has been parsed");
    let mut outer = Fields::parse_body(body)?;
    // It would hold for `filter` too, whose negated test of a misspelt attribute would then pass every row.
    if outer.get("unknown_attributes")? == Some(UnknownAttributes::Null) {
        refuse!(
            "with a token, `unknown_attributes` cannot be `null`: declare the attribute in the schema"
        );
    }
    // Even which steps there are depends on all the rows.
    if outer.get("profile")? == Some(true) {
        refuse!(
            "with a token, a query cannot have a `profile`, which tells of rows that it may not see"
        );
    }
    if outer.0.contains_key(AMONG) || outer.0.values().any(|raw| may_score_words(raw)) {
        // Otherwise a score would tell how many of the other rows have a word.
        join(&mut outer, AMONG, filter, 0)?;
    } else if let Some(Elements(queries)) =
        outer.take::<Elements<Box<RawValue>, MAX_SUBQUERIES>>("queries")?
    {
        let joined = queries.iter().map(|raw| {
            let mut query = Fields::parse("queries", raw)?;
            join(&mut query, FILTERS, filter, 0).map(|()| query.0)
        });
        outer.set("queries", &joined.collect::<Result<Vec<_>, _>>()?);
    } else {
        join(&mut outer, FILTERS, filter, 0)?;
    }
    Ok(raw_json(&outer.0).get().into())
}

/// Joins `filter` to that `field` of a query or a subquery, and to the filters of all the subqueries anywhere within it.
fn join(query: &mut Fields, field: &str, filter: &RawValue, depth: usize) -> Result<(), Error> {
    join_within(query, filter, depth)?;
    match query.take::<Box<RawValue>>(field)? {
        Some(own) => query.set(field, &("And", [filter, &*own])),
        None => query.set(field, &filter),
    }
    Ok(())
}

/// It may be spelled with escapes, each of which begins in one of these two ways.
fn may_score_words(raw: &RawValue) -> bool {
    ["BM25", "\\u003", "\\u004"].iter().any(|it| raw.get().contains(it))
}

fn join_within(object: &mut Fields, filter: &RawValue, depth: usize) -> Result<(), Error> {
    object.0.values_mut().try_for_each(|value| join_to_subqueries(value, filter, depth + 1))
}

/// It goes by shape alone, and so also covers any place where a later build allows a subquery.
fn join_to_subqueries(
    raw: &mut Box<RawValue>,
    filter: &RawValue,
    depth: usize,
) -> Result<(), Error> {
    // A key can be spelled with escapes.
    if !raw.get().contains(SELECT) && !raw.get().contains("\\u") {
        return Ok(());
    }
    if depth > MAX_JSON_DEPTH {
        refuse!("the query is nested too deeply");
    }
    if is_object(raw) {
        let mut object = Fields::parse(FILTERS, raw)?;
        match object.0.contains_key(SELECT) {
            true => join(&mut object, FILTERS, filter, depth)?,
            false => join_within(&mut object, filter, depth)?,
        }
        *raw = raw_json(&object.0);
    } else if inside_array(raw).is_some_and(|inside| inside.contains('{')) {
        let mut elements: Vec<Box<RawValue>> = parse_part(FILTERS, raw)?;
        elements.iter_mut().try_for_each(|it| join_to_subqueries(it, filter, depth + 1))?;
        *raw = raw_json(&elements);
    }
    Ok(())
}

/// A query's `reply` without what it says of the whole namespace. The SDKs need those fields, so they are zero.
pub fn without_sizes(reply: &[u8]) -> Vec<u8> {
    let reply = with_changed(reply, "billing", |it| it.set("billable_logical_bytes_queried", &0));
    with_changed(&reply, "performance", |performance| {
        performance.set("approx_namespace_size", &0);
        performance.set("exhaustive_search_count", &0);
        performance.0.retain(|name, _| !name.starts_with("last_included_write"));
    })
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    #[test]
    fn the_filter_is_joined_to_each_query_and_subquery_however_it_is_spelled() {
        let joined = |body: &str| {
            with_filter(body.as_bytes(), r#""F""#)
                .map(|it| serde_json::from_slice::<Value>(&it).unwrap())
        };
        for body in ["{}", r#"{"filters": null, "queries": null}"#] {
            assert_eq!(joined(body), Ok(json!({"filters": "F"})));
        }
        assert_eq!(joined(r#"{"\u0066ilters": 1}"#), Ok(json!({"filters": ["And", ["F", 1]]})));
        let inner = r#"["a", "In", {"$s\u0065lect": "b"}]"#;
        let body = format!(
            r#"{{"queries": [{{}}, {{"filters": ["Not", {{"$select": "a", "filters": {inner}}}]}}]}}"#
        );
        let inner = json!(["a", "In", {"$select": "b", "filters": "F"}]);
        let outer = json!(["Not", {"$select": "a", "filters": ["And", ["F", inner]]}]);
        assert_eq!(
            joined(&body),
            Ok(json!({"queries": [{"filters": "F"}, {"filters": ["And", ["F", outer]]}]}))
        );

        let deep = format!(r#"{{"a": {}{{"$select": 1}}{}}}"#, "[".repeat(9999), "]".repeat(9999));
        for body in [r#"{"filters": 1, "filters": null}"#, r#"{"queries": [[]]}"#, "[]", &deep] {
            assert!(joined(body).is_err());
        }
    }
}
