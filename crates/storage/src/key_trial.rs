//! Finding out whether the store takes writes under a customer's key, before any rows are sent under it.
//!
//! The trial's object says nothing of what is stored already, which may be under another version of the key.

use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
use freshet_bucket::Bucket;
use freshet_format::encoding;
use freshet_format::envelope::{self, Stored};
use freshet_model::{CustomerKey, Error};
use serde::{Deserialize, Serialize};

use crate::errors::unreachable;
use crate::paths::KEY_TRIALS;

#[derive(Serialize, Deserialize)]
struct Trial {}

impl Stored for Trial {
    const MAGIC: [u8; 4] = *b"FRCA";
}

/// Stands for a key in the names of objects: the first 128 bits of a SHA-256.
pub fn fingerprint(key: &CustomerKey) -> u128 {
    let mut encoded = Vec::new();
    encoding::write(key, &[], &mut encoded);
    u128::from_be_bytes(*digest(&SHA256, &encoded).as_ref().first_chunk().expect("it has 32 bytes"))
}

fn path(key: &CustomerKey) -> String {
    format!("{KEY_TRIALS}{:032x}", fingerprint(key))
}

/// Whether the store has ever taken a trial under `key`. It needs no right to use that.
pub async fn was_tried(bucket: &Bucket, key: &CustomerKey) -> Result<bool, Error> {
    Ok(!bucket.list(&path(key), None, 1).await.map_err(unreachable)?.is_empty())
}

/// Writes a tiny object under `key`, and reads it back, which takes another permission.
pub async fn try_key(bucket: &Bucket, key: &Arc<CustomerKey>) -> Result<(), Error> {
    let path = path(key);
    let encrypting = bucket.encrypting(&Some(key.clone()))?;
    encrypting.put(&path, envelope::encode(&Trial {})).await.map_err(unreachable)?;
    bucket.get(&path).await.map(drop).map_err(unreachable)
}
