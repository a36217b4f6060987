//! Takes a query's JSON apart and puts it together again, for a node that passes on a changed one.

use std::collections::BTreeMap;

use freshet_model::Error;
use serde::Deserialize;
use serde_json::value::{RawValue, to_raw_value};

use crate::json::{Members, parse_body, parse_part};

/// More than any object of a query has.
const MAX_FIELDS: usize = 64;

/// An object whose values stay as the client wrote them, so that no number is rounded.
pub struct Fields(pub BTreeMap<String, Box<RawValue>>);

impl From<Members<Box<RawValue>, MAX_FIELDS>> for Fields {
    fn from(Members(members): Members<Box<RawValue>, MAX_FIELDS>) -> Self {
        Self(members.into_iter().collect())
    }
}

impl Fields {
    pub fn parse_body(body: &[u8]) -> Result<Self, Error> {
        parse_body::<Members<_, MAX_FIELDS>>(body).map(Self::from)
    }

    pub fn parse(field: &str, raw: &RawValue) -> Result<Self, Error> {
        parse_part::<Members<_, MAX_FIELDS>>(field, raw).map(Self::from)
    }

    /// A null counts as absent.
    pub fn get<'a, T: Deserialize<'a>>(&'a self, name: &str) -> Result<Option<T>, Error> {
        self.0.get(name).map_or(Ok(None), |raw| parse_part(name, raw))
    }

    /// The same, and removes it.
    pub fn take<T: for<'a> Deserialize<'a>>(&mut self, name: &str) -> Result<Option<T>, Error> {
        self.0.remove(name).map_or(Ok(None), |raw| parse_part(name, &raw))
    }

    pub fn set(&mut self, name: &str, value: &impl serde::Serialize) {
        self.0.insert(name.into(), raw_json(value));
    }
}

/// `reply` after a `change` to its object `name`, if it has that.
pub fn with_changed(reply: &[u8], name: &str, change: impl FnOnce(&mut Fields)) -> Vec<u8> {
    let mut members =
        serde_json::from_slice::<BTreeMap<&str, &RawValue>>(reply).unwrap_or_default();
    let Some(Ok(mut fields)) = members.get(name).map(|raw| Fields::parse(name, raw)) else {
        return reply.into();
    };
    change(&mut fields);
    let changed = raw_json(&fields.0);
    members.insert(name, &changed);
    serde_json::to_vec(&members).expect("it is made of JSON")
}

pub fn raw_json(value: &impl serde::Serialize) -> Box<RawValue> {
    to_raw_value(value).expect("it is made of JSON")
}
