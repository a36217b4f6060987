//! Every kind of change, as a request and as what it does to a pair of namespaces.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

pub(crate) const RETENTION: Duration = Duration::from_secs(300);
/// A number, a vector and an array.
const ATTRIBUTES: [&str; 3] = ["note", "v", "tags"];

/// What can be seen of a namespace.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Table {
    /// Without their nulls.
    rows: BTreeMap<u64, Map<String, Value>>,
    /// As a legal hold is.
    pub is_read_only: bool,
}

impl Table {
    /// The body of a query for all of it.
    pub fn query() -> Value {
        json!({"top_k": 100, "exclude_attributes": ["ballast"]})
    }

    /// From what that query `found`.
    pub fn seen(found: &Value, is_read_only: bool) -> Self {
        let rows = found["rows"].as_array().expect("a query has rows").iter().map(|row| {
            let mut row = row.as_object().expect("a row is an object").clone();
            row.retain(|_, value| !value.is_null());
            (row["id"].as_u64().expect("ids are numbers"), row)
        });
        Self { rows: rows.collect(), is_read_only }
    }
}

/// The second of each pair of numbers is a value that no other change has.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is the call of that name")]
pub enum Change {
    Upsert(u64, u64),
    SetVector(u64, u64),
    ClearVector(u64),
    Remove(u64),
    /// Adds the value to an array, and takes out the element that an upsert gave it.
    EditArray(u64, u64),
    /// One of the three attributes.
    Drop(usize),
    SetReadOnly(bool),
    Retain,
    Delete,
    Undelete,
    Purge,
    /// This and the rest are of the pair's other namespace.
    Copy,
    Hold,
    CopyInBackground,
}

fn vector(value: u64) -> Value {
    json!([value as f64, 1.0])
}

impl Change {
    /// Those to draw from. Their outcomes are certain, but for an undeletion's.
    pub fn choices(id: u64, value: u64, table: &Option<Table>, other: &Option<Table>) -> Vec<Self> {
        let mut all =
            vec![Self::Upsert(id, value), Self::Delete, Self::Purge, Self::SetReadOnly(false)];
        match table {
            None if other.is_some() => all.extend([
                Self::Undelete,
                Self::Undelete,
                Self::Copy,
                Self::Hold,
                Self::CopyInBackground,
            ]),
            None => all.extend([Self::Undelete, Self::Upsert(id, value)]),
            Some(table) => {
                let has = |name| table.rows.values().any(|row| row.contains_key(name));
                all.extend([
                    Self::Upsert(id, value),
                    Self::Remove(id),
                    Self::SetReadOnly(true),
                    Self::Retain,
                ]);
                all.extend((0..ATTRIBUTES.len()).filter(|it| has(ATTRIBUTES[*it])).map(Self::Drop));
                all.extend(has("tags").then_some(Self::EditArray(id, value)));
                all.extend(
                    [Self::SetVector(id, value), Self::ClearVector(id)].iter().filter(|_| has("v")),
                );
            }
        }
        all
    }

    /// The method, the path and the body.
    pub fn render(
        self,
        name: &str,
        other: &str,
        customer_key: Option<&str>,
    ) -> (&'static str, String, Option<Value>) {
        let write = |body| ("POST", format!("/v2/namespaces/{name}"), Some(body));
        let call =
            |method, tail, body| (method, format!("/v1/namespaces/{name}/{tail}"), Some(body));
        match self {
            Self::Upsert(id, value) => write(json!({
                "upsert_rows": [{"id": id, "note": value, "v": vector(value), "tags": [0]}],
                "schema": {"v": {"type": "[2]f32", "ann": true, "nullable": true}},
                "distance_metric": "euclidean_squared",
                "return_affected_ids": value % 2 == 0,
                "encryption": customer_key.map(|it| json!({"mode": "customer-managed", "key_name": it})),
            })),
            Self::SetVector(id, value) => {
                write(json!({"patch_rows": [{"id": id, "v": vector(value)}]}))
            }
            Self::ClearVector(id) => write(json!({"patch_rows": [{"id": id, "v": null}]})),
            Self::Remove(id) => write(json!({"deletes": [id]})),
            Self::EditArray(id, value) => {
                let tags = json!({"$remove": [0], "$add": [value]});
                write(json!({"patch_rows": [{"id": id, "tags": tags}]}))
            }
            Self::Drop(index) => write(json!({"schema": {ATTRIBUTES[index]: {"drop": true}}})),
            Self::SetReadOnly(value) => call("PATCH", "metadata", json!({"read_only": value})),
            Self::Retain => {
                call("PATCH", "metadata", json!({"retention_seconds": RETENTION.as_secs()}))
            }
            Self::Delete => ("DELETE", format!("/v2/namespaces/{name}"), None),
            Self::Undelete => call("POST", "undelete", json!({})),
            Self::Purge => call("POST", "purge", json!({})),
            Self::Copy => write(json!({"copy_from_namespace": other})),
            Self::Hold => write(json!({"branch_from_namespace": other, "read_only": true})),
            Self::CopyInBackground => (
                "POST",
                format!("/v2/namespaces/{name}/async"),
                Some(json!({"copy_from_namespace": other})),
            ),
        }
    }

    /// What it leaves of `table`, or `None` if it must be refused. `deleted` is what the last deletion removed.
    pub fn apply(self, [table, other, deleted]: [&Option<Table>; 3]) -> Option<Option<Table>> {
        let mut table = match (self, table.clone()) {
            (Self::Purge, table) => return Some(table),
            (Self::Undelete, _) => return deleted.clone().map(Some),
            (Self::Copy | Self::CopyInBackground, _) => return Some(other.clone()),
            (Self::Hold, _) => {
                return Some(other.clone().map(|it| Table { is_read_only: true, ..it }));
            }
            (Self::Upsert(..), table) => table.unwrap_or_default(),
            (_, table) => table?,
        };
        match self {
            Self::SetReadOnly(value) => table.is_read_only = value,
            Self::Retain => {}
            _ if table.is_read_only => return None,
            Self::Upsert(id, value) => {
                let row = [
                    ("id", id.into()),
                    ("note", value.into()),
                    ("v", vector(value)),
                    ("tags", json!([0])),
                ];
                table.rows.insert(id, Map::from_iter(row.map(|(name, it)| (name.into(), it))));
            }
            Self::SetVector(id, value) => {
                _ = table.rows.get_mut(&id).map(|it| it.insert("v".into(), vector(value)))
            }
            Self::ClearVector(id) => _ = table.rows.get_mut(&id).map(|it| it.remove("v")),
            Self::Remove(id) => _ = table.rows.remove(&id),
            Self::EditArray(id, value) => {
                if let Some(row) = table.rows.get_mut(&id)
                    && let Value::Array(tags) = row.entry("tags").or_insert(json!([]))
                {
                    tags.retain(|it| *it != 0);
                    tags.push(value.into());
                }
            }
            Self::Drop(index) => {
                table.rows.values_mut().for_each(|it| _ = it.remove(ATTRIBUTES[index]))
            }
            Self::Delete => return Some(None),
            _ => unreachable!("the others do not depend on the table"),
        }
        Some(Some(table))
    }
}
