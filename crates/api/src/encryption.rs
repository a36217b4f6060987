//! `encryption`, in requests and in the metadata.

use std::collections::BTreeMap;

use freshet_model::{CustomerKey, Encryption, Error, refuse};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::json::Object;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct EncryptionBody {
    mode: Option<String>,
    key_name: Option<String>,
    encryption_context: Option<BTreeMap<String, String>>,
    /// The older SDKs' form of a customer's key.
    cmek: Option<Object<OlderKey>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OlderKey {
    key_name: String,
}

/// `None` if the request says nothing of it.
pub(crate) fn parse_encryption(
    body: Option<Object<EncryptionBody>>,
) -> Result<Option<Encryption>, Error> {
    let Some(Object(EncryptionBody { mode, key_name, encryption_context, cmek })) = body else {
        return Ok(None);
    };
    let context = encryption_context.filter(|it| !it.is_empty()).map(|it| json!(it).to_string());
    match (mode.as_deref(), key_name, cmek) {
        (Some("default"), None, None) if context.is_none() => Ok(Some(None)),
        (Some("customer-managed"), Some(key_name), None)
        | (None, None, Some(Object(OlderKey { key_name }))) => {
            Ok(Some(Some(CustomerKey::new(key_name, context)?)))
        }
        _ => refuse!(
            r#"`encryption` must be {{"mode": "default"}} or {{"mode": "customer-managed", "key_name": ...}}"#
        ),
    }
}

pub(crate) fn describe_encryption(encryption: &Encryption) -> Value {
    let Some(key) = encryption else { return json!({"mode": "default"}) };
    let mut described = json!({"mode": "customer-managed", "key_name": key.name});
    if let Some(context) = &key.context {
        described["encryption_context"] = serde_json::from_str(context).unwrap_or_default();
    }
    described
}
