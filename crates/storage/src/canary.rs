//! Canaries: for each customer's key, a tiny object under it, by which anyone can find out whether the store accepts it.

use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
use freshet_bucket::{Bucket, Precondition};
use freshet_format::encoding;
use freshet_format::envelope::{self, Stored};
use freshet_model::{CustomerKey, Error};
use futures::future::join_all;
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

/// Whether the store takes objects under its own key, and at the same time none under `key`. Each has a name of its own,
/// made from `nonce`, since a store may limit the writes to one.
pub async fn takes_only_plain_writes(bucket: &Bucket, key: &Arc<CustomerKey>, nonce: u64) -> bool {
    /// Failures at random pass for a refusal at most once in 65,000 times.
    const PAIRS: usize = 8;
    let Ok(encrypting) = bucket.encrypting(&Some(key.clone())) else { return false };
    let paths = Vec::from_iter((0..=2 * PAIRS).map(|it| format!("{CANARIES}~{nonce:016x}-{it}")));
    let differs = async |pair: usize| {
        is_stored_at_once(bucket, &paths[2 * pair]).await
            && !is_stored_at_once(&encrypting, &paths[2 * pair + 1]).await
    };
    // In an outage, this is the only request that is added.
    if !is_stored_at_once(bucket, &paths[2 * PAIRS]).await {
        return false;
    }
    let pairs = join_all((0..PAIRS).map(differs)).await;
    let _ = bucket.delete(&paths).await;
    !pairs.contains(&false)
}

/// Whether one write of a canary and one read of it succeed.
async fn is_stored_at_once(bucket: &Bucket, path: &str) -> bool {
    bucket.put_once(path, envelope::encode(&Canary {}), Precondition::None).await.is_ok()
        && bucket.get_once(path).await.is_ok()
}
