//! The body of a query across namespaces: an ordinary query, and the fields that say where to run it.

use freshet_model::request::limits::{MAX_QUERIED_NAMESPACES, MAX_SUBQUERIES};
use freshet_model::{Error, NAMESPACE, Name, refuse};
use serde_json::value::RawValue;

use crate::fields::{Fields, raw_json};
use crate::json::{Elements, is_object};
use crate::{EnvelopeText, check_length, render_error};

/// A query across namespaces, taken apart.
#[derive(Clone, Debug, PartialEq)]
pub struct QueryAcross {
    /// Where to run it.
    pub namespaces: Selection,
    /// Whether one that does not exist counts as empty.
    pub ignore_missing: bool,
    /// For each query that has a cursor, the namespace of that row.
    pub cursors: Vec<Option<Name>>,
    /// All the rest, in its envelope if it came in one, for [`parse_query`](crate::parse_query).
    pub query: Vec<u8>,
}

/// Some namespaces.
#[derive(Clone, Debug, PartialEq)]
pub enum Selection {
    /// These, which ascend and differ.
    Names(Vec<Name>),
    /// Those whose names start with this.
    Prefix(String),
}

/// Parses the body of a query across namespaces, as far as it differs from that of any query.
pub fn parse_query_across(body: &[u8]) -> Result<QueryAcross, Error> {
    check_length(body)?;
    let (envelope, body) = EnvelopeText::open(body)?;
    let mut fields = Fields::parse_body(body)?;
    let names: Option<Elements<String, MAX_QUERIED_NAMESPACES>> = fields.take("namespaces")?;
    let namespaces = match (names, fields.take("prefix")?) {
        (Some(Elements(names)), None) if names.is_empty() => {
            refuse!("`namespaces` must hold 1 to {MAX_QUERIED_NAMESPACES} names")
        }
        (Some(Elements(names)), None) => {
            let names = names.iter().map(|name| Name::new(name));
            let mut names = names.collect::<Result<Vec<_>, _>>()?;
            names.sort_unstable();
            names.dedup();
            Selection::Names(names)
        }
        (None, Some(prefix)) => Selection::Prefix(prefix),
        _ => refuse!("a query across namespaces needs either `namespaces` or `prefix`"),
    };
    let ignore_missing = fields.take("ignore_missing")?.unwrap_or(false);
    let mut cursors = Vec::new();
    match fields.take::<Elements<Box<RawValue>, MAX_SUBQUERIES>>("queries")? {
        None => cursors.push(fields.take_namespace_of_cursor()?),
        Some(Elements(mut queries)) => {
            for raw in &mut queries {
                let mut query = Fields::parse("queries", raw)?;
                cursors.push(query.take_namespace_of_cursor()?);
                *raw = raw_json(&query.0);
            }
            fields.0.insert("queries".into(), raw_json(&queries));
        }
    }
    let query = raw_json(&fields.0);
    let query = envelope.map_or_else(|| query.get().into(), |it| it.around(query.get().as_bytes()));
    Ok(QueryAcross { namespaces, ignore_missing, cursors, query })
}

/// The `refusal` that came from one of a query's namespaces, saying which.
pub fn render_error_in(namespace: &Name, refusal: &[u8]) -> Vec<u8> {
    let refusal: serde_json::Value = serde_json::from_slice(refusal).unwrap_or_default();
    let reason = refusal["error"].as_str().unwrap_or("the query failed");
    render_error(&format_args!("in namespace '{namespace}': {reason}"))
}

impl Fields {
    fn take_namespace_of_cursor(&mut self) -> Result<Option<Name>, Error> {
        let Some(raw) = self.0.get_mut("after").filter(|it| is_object(it)) else { return Ok(None) };
        let mut cursor = Self::parse("after", raw)?;
        let Some(name) = cursor.take::<String>(NAMESPACE)? else {
            refuse!(
                "`after` needs the last row's `{NAMESPACE}`, since two namespaces may have one id"
            );
        };
        *raw = raw_json(&cursor.0);
        Name::new(&name).map(Some)
    }
}
