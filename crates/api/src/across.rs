//! The body of a query across namespaces: an ordinary query, and the fields that say where to run it.

use std::collections::BTreeMap;

use freshet_model::request::limits::{MAX_QUERIED_NAMESPACES, MAX_SUBQUERIES};
use freshet_model::{Error, NAMESPACE, Name, refuse};
use serde::Deserialize;
use serde_json::value::{RawValue, to_raw_value};

use crate::json::{Elements, Members, is_object, parse_body, parse_part};
use crate::{check_length, render_error};

/// More than any object of a query has.
const MAX_FIELDS: usize = 64;

/// A query across namespaces, taken apart.
#[derive(Clone, Debug, PartialEq)]
pub struct QueryAcross {
    /// Where to run it.
    pub namespaces: Selection,
    /// Whether one that does not exist counts as empty.
    pub ignore_missing: bool,
    /// For each query that has a cursor, the namespace of that row.
    pub cursors: Vec<Option<Name>>,
    /// All the rest, for [`parse_query`](crate::parse_query).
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
    let mut fields = Fields::from(parse_body::<Members<_, MAX_FIELDS>>(body)?);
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
    let query = raw_json(&fields.0).get().into();
    Ok(QueryAcross { namespaces, ignore_missing, cursors, query })
}

/// The `refusal` that came from one of a query's namespaces, saying which.
pub fn render_error_in(namespace: &Name, refusal: &[u8]) -> Vec<u8> {
    let refusal: serde_json::Value = serde_json::from_slice(refusal).unwrap_or_default();
    let reason = refusal["error"].as_str().unwrap_or("the query failed");
    render_error(&format_args!("in namespace '{namespace}': {reason}"))
}

/// An object whose values stay as the client wrote them, so that no number is rounded.
struct Fields(BTreeMap<String, Box<RawValue>>);

impl From<Members<Box<RawValue>, MAX_FIELDS>> for Fields {
    fn from(Members(members): Members<Box<RawValue>, MAX_FIELDS>) -> Self {
        Self(members.into_iter().collect())
    }
}

impl Fields {
    fn parse(field: &str, raw: &RawValue) -> Result<Self, Error> {
        parse_part::<Members<_, MAX_FIELDS>>(field, raw).map(Self::from)
    }

    /// A null counts as absent.
    fn take<T: for<'a> Deserialize<'a>>(&mut self, name: &str) -> Result<Option<T>, Error> {
        self.0.remove(name).map_or(Ok(None), |raw| parse_part(name, &raw))
    }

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

fn raw_json(value: &impl serde::Serialize) -> Box<RawValue> {
    to_raw_value(value).expect("it is made of JSON")
}
