//! Canaries: for each customer's key, a tiny object under it, by which anyone can find out whether the store accepts it.

use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
use freshet_bucket::Bucket;
use freshet_format::encoding;
use freshet_format::envelope::{self, Stored};
use freshet_model::{CustomerKey, Error};
use serde::{Deserialize, Serialize};

use crate::errors::unreachable;
use crate::paths::CANARIES;

#[derive(Serialize, Deserialize)]
struct Canary {}

impl Stored for Canary {
    const MAGIC: [u8; 4] = *b"FRCA";
}

/// Stands for a key in the names of objects: the first 128 bits of a SHA-256.
pub fn fingerprint(key: &CustomerKey) -> u128 {
    let mut encoded = Vec::new();
    encoding::write(key, &[], &mut encoded);
    u128::from_be_bytes(*digest(&SHA256, &encoded).as_ref().first_chunk().expect("it has 32 bytes"))
}

/// Reads the canary of `key`. It is first written if `writes`, or if there is none.
pub async fn try_key(bucket: &Bucket, key: &Arc<CustomerKey>, writes: bool) -> Result<(), Error> {
    let path = format!("{CANARIES}{:032x}", fingerprint(key));
    if !writes && bucket.get(&path).await.map_err(unreachable)?.is_some() {
        return Ok(());
    }
    let encrypting = bucket.encrypting(&Some(key.clone()))?;
    encrypting.put(&path, envelope::encode(&Canary {})).await.map_err(unreachable)?;
    bucket.get(&path).await.map(drop).map_err(unreachable)
}

/// Whether the store answers a read beside the canaries that needs no customer's key.
pub async fn is_store_answering(bucket: &Bucket) -> bool {
    bucket.get_once(&format!("{CANARIES}~")).await.is_ok()
}
