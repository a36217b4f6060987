//! Passing a customer's key to the store, and recognising the store's refusal of one.
//!
//! The library can name only one key for a whole client, and lets no copy or upload in parts carry anything of ours.
//! So the key goes with the *task* that makes a write, and our [connector](crate::genuine) adds its headers.
//! A read needs none, since the store remembers each object's key.
//!
//! The headers and the codes are from the providers' references. No real key service has been tried. The codes only
//! save time: a refusal in other words is found by comparing requests.

use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use freshet_model::{CustomerKey, Encryption};
use http::header::InvalidHeaderValue;
use http::{HeaderMap, HeaderValue, StatusCode};

/// Holds a tiny object under each customer's key that has been used.
pub const KEY_TRIALS: &str = "canaries/";
/// Holds the namespaces' objects, which may be under customers' keys.
pub const NAMESPACES: &str = "namespaces/";

pub(crate) const S3_KEY_HEADER: &str = "x-amz-server-side-encryption-aws-kms-key-id";

/// An error's code has one of these words if it is about a key, and one of the second list if it will pass.
const ABOUT_A_KEY: [&str; 3] = ["kms", "keyvault", "encryptionscope"];
const PASSING: [&str; 6] = ["throttl", "limit", "quota", "internal", "timeout", "unavailable"];
/// A key's policy denies us with the same code as the bucket's would. Only the message tells them apart.
const DENIED_BY_A_KEY: [&str; 3] = ["kms:Decrypt", "kms:GenerateDataKey", "Cloud KMS"];

tokio::task_local! {
    static KEY: Arc<CustomerKey>;
}

/// The store will not use a customer's key.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct KeyRefusal(pub String);

/// An error of the store's own, whose meaning is not known.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the store answered {status}: {code}")]
pub(crate) struct Rejection {
    pub status: StatusCode,
    pub code: String,
}

impl Rejection {
    pub fn will_pass(&self) -> bool {
        has_any(&self.code.to_ascii_lowercase(), &PASSING)
    }
}

fn has_any(text: &str, words: &[&str]) -> bool {
    words.iter().any(|word| text.contains(word))
}

/// Runs `write` so that the objects which it creates are under this `encryption`.
pub(crate) async fn under<T>(encryption: &Encryption, write: impl Future<Output = T>) -> T {
    match encryption {
        Some(key) => Box::pin(KEY.scope(key.clone(), write)).await,
        None => write.await,
    }
}

/// Names the task's key in `header`, and says whether it has one.
pub(crate) fn add_headers(
    header: &'static str,
    headers: &mut HeaderMap,
) -> Result<bool, InvalidHeaderValue> {
    let Ok(key) = KEY.try_with(Arc::clone) else { return Ok(false) };
    headers.insert(header, key.name.as_str().try_into()?);
    if header == S3_KEY_HEADER {
        headers.insert("x-amz-server-side-encryption", HeaderValue::from_static("aws:kms"));
    }
    if let Some(context) = &key.context {
        headers
            .insert("x-amz-server-side-encryption-context", STANDARD.encode(context).try_into()?);
    }
    Ok(true)
}

/// The refusal in an error with this `code` and `body`, if it is one.
pub(crate) fn find_refusal(code: &str, body: &[u8]) -> Option<KeyRefusal> {
    let (lowered, body) = (code.to_ascii_lowercase(), String::from_utf8_lossy(body));
    let is_refusal = has_any(&lowered, &ABOUT_A_KEY) && !has_any(&lowered, &PASSING)
        || code == "AccessDenied" && has_any(&body, &DENIED_BY_A_KEY);
    is_refusal.then(|| KeyRefusal(format!("the store answered {code}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_error_about_a_key_is_a_refusal() {
        for (code, message, is_refusal) in [
            ("KMS.DisabledException", "", true),
            ("KMS.KMSInvalidStateException", "", true),
            ("KeyVaultEncryptionKeyNotFound", "", true),
            ("AccessDenied", "is not authorized to perform: kms:Decrypt", true),
            ("AccessDenied", "is not authorized to perform: s3:GetObject", false),
            ("KMS.ThrottlingException", "", false),
            ("BadDigest", "namespaces/kms/log", false),
        ] {
            assert_eq!(find_refusal(code, message.as_bytes()).is_some(), is_refusal, "{code}");
        }
    }
}
