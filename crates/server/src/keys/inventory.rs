//! What an operator sees of a key file, and how one of its keys is revoked.

use freshet_model::TenantId;
use jiff::Timestamp;
use serde::Serialize;
use toml_edit::{DocumentMut, Item, Table, Value};

use super::file;
use super::grant::{Access, Grant, KeyDigest, KeyError, KeyId};

const NO_ACCESS: &str = "none";

/// One key, in words.
#[derive(Debug, Serialize)]
pub struct KeySummary {
    id: String,
    name: String,
    tenant: Option<TenantId>,
    access: Access,
    namespaces: Option<String>,
    expires: Option<String>,
    state: &'static str,
}

fn id_of(digest: &KeyDigest) -> String {
    KeyId::of(digest).to_string()
}

/// Each entry of a key file, or what is wrong with it.
pub fn list_keys(key_file: &str, now: Timestamp) -> Vec<Result<KeySummary, KeyError>> {
    let summary = |(digest, grant): (KeyDigest, Grant)| KeySummary {
        id: id_of(&digest),
        tenant: grant.tenant_id,
        access: grant.access,
        namespaces: (!grant.prefixes.is_empty()).then(|| {
            let plain = grant.prefixes.iter().map(|prefix| TenantId::split(prefix).1);
            Vec::from_iter(plain).join("*,") + "*"
        }),
        expires: grant.expires.map(|it| it.to_string()),
        state: match grant.access {
            Access::None => "revoked",
            _ if grant.has_expired(|| now.as_millisecond()) => "expired",
            _ if grant.no_delete => "active, cannot delete",
            _ => "active",
        },
        name: grant.name,
    };
    file::parse(key_file).into_iter().map(|entry| entry.map(summary)).collect()
}

fn alone(entry: &Table) -> String {
    format!("[[key]]\n{entry}")
}

/// The same file, in which the key of this `id` has no access. Comments and unsound entries stay.
pub fn revoke_key(key_file: &str, id: &str) -> Result<String, KeyError> {
    let keys_of_id = |text: &str| {
        Vec::from_iter(file::parse(text).into_iter().flatten().filter(|it| id_of(&it.0) == id))
    };
    let revoke_in = |piece: &str| {
        keys_of_id(piece).pop()?;
        let mut document = piece.parse::<DocumentMut>().ok()?;
        let entries = document.get_mut("key").and_then(Item::as_array_of_tables_mut)?;
        for entry in entries.iter_mut().filter(|it| !keys_of_id(&alone(it)).is_empty()) {
            // Padded, so that the file can keep its length, and be changed in place.
            let padding = entry["access"].as_str()?.len().saturating_sub(NO_ACCESS.len());
            entry["access"] = Value::from(NO_ACCESS).decorated(" ", " ".repeat(padding)).into();
            entry["checksum"] = file::checksum_for(&alone(entry))?.into();
            // It must come first, even in an entry that had none, to outlast a gap after the key's hash.
            entry.sort_values_by(|a, _, b, _| (a != "checksum").cmp(&(b != "checksum")));
        }
        Some(document.to_string())
    };
    let pieces = file::pieces(key_file).into_iter();
    let revoked = String::from_iter(pieces.map(|it| revoke_in(it).unwrap_or_else(|| it.into())));
    // The message never quotes `id`, in case the key itself was given for it.
    match keys_of_id(&revoked) {
        keys if keys.is_empty() => {
            Err(KeyError("no key has that id: see `freshet keys list`".into()))
        }
        keys if keys.iter().all(|(_, grant)| grant.access == Access::None) => Ok(revoked),
        _ => Err(KeyError("that key is not in a [[key]] table: delete it by hand".into())),
    }
}
