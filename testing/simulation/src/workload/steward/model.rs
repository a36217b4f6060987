//! Every kind of change, as a request and as what it does to a pair of namespaces.

use std::collections::BTreeMap;

use http::Method;
use serde_json::{Map, Value, json};

use crate::reference::Operation;
use crate::wire::Call;
use crate::world::Dice;

pub(super) const RETENTION_SECONDS: u64 = 300;

/// What can be seen of a namespace.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Table {
    /// Without their nulls.
    pub rows: BTreeMap<u64, Map<String, Value>>,
    pub is_read_only: bool,
}

/// The second of each pair of numbers is a value that no other change has.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Change {
    Upsert(u64, u64),
    SetVector(u64, u64),
    ClearVector(u64),
    Remove(u64),
    Drop(&'static str),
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
    /// One whose outcome is certain, but for an undeletion's.
    pub fn draw(dice: &Dice, value: u64, table: &Option<Table>, other: &Option<Table>) -> Self {
        let id = dice.within(0..=3);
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
                all.extend(["note", "v"].into_iter().filter(|name| has(*name)).map(Self::Drop));
                all.extend(
                    [Self::SetVector(id, value), Self::ClearVector(id)].iter().filter(|_| has("v")),
                );
            }
        }
        dice.pick(&all)
    }

    pub fn call(self, name: &str, other: &str, customer_key: Option<&str>) -> Call {
        let write = |body| Call::post(format!("/v2/namespaces/{name}"), body);
        match self {
            Self::Upsert(id, value) => write(json!({
                "upsert_rows": [{"id": id, "note": value, "v": vector(value)}],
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
            Self::Drop(attribute) => write(json!({"schema": {attribute: {"drop": true}}})),
            Self::SetReadOnly(value) => Call::of(name, &Operation::SetReadOnly(value)),
            Self::Retain => {
                let body = Some(json!({"retention_seconds": RETENTION_SECONDS}));
                Call { method: Method::PATCH, body, ..Call::metadata(name) }
            }
            Self::Delete => Call::of(name, &Operation::Delete),
            Self::Undelete => Call::of(name, &Operation::Undelete),
            Self::Purge => Call::of(name, &Operation::Purge),
            Self::Copy => write(json!({"copy_from_namespace": other})),
            Self::Hold => write(json!({"branch_from_namespace": other, "read_only": true})),
            Self::CopyInBackground => Call::post(
                format!("/v2/namespaces/{name}/async"),
                json!({"copy_from_namespace": other}),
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
                let row = [("id", id.into()), ("note", value.into()), ("v", vector(value))];
                table.rows.insert(id, Map::from_iter(row.map(|(name, it)| (name.into(), it))));
            }
            Self::SetVector(id, value) => {
                _ = table.rows.get_mut(&id).map(|it| it.insert("v".into(), vector(value)))
            }
            Self::ClearVector(id) => _ = table.rows.get_mut(&id).map(|it| it.remove("v")),
            Self::Remove(id) => _ = table.rows.remove(&id),
            Self::Drop(attribute) => {
                table.rows.values_mut().for_each(|it| _ = it.remove(attribute))
            }
            Self::Delete => return Some(None),
            _ => unreachable!("the others do not depend on the table"),
        }
        Some(Some(table))
    }
}
