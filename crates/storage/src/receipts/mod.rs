//! Receipts: what is remembered of an attempt at a change.
//!
//! A receipt is committed in its write's own log entry, and moves to an object named by the head
//! when that entry is indexed, so every owner knows it. It is forgotten one window after it was
//! issued, going by the namespace's [age](crate::age), which no change of owner sets back to zero.

pub mod brief_answer;
pub mod bundles;
pub mod digest;
pub mod encrypted_answers;
mod receipt;
mod stored;

use std::time::Duration;

use freshet_bucket::Bucket;
use freshet_format::ObjectId;
use freshet_format::envelope::{self, Stored};
use freshet_model::{Error, Name};
use serde::{Deserialize, Serialize};

pub use self::receipt::{
    Effect, Gap, KeptAnswer, Kind, Receipt, Refusal, RequestHash, listed_id_bytes,
};
use crate::errors::{damaged, missing, unreachable, unreadable};
use crate::head::ReceiptsInfo;
use crate::paths::Part;

#[derive(Serialize, Deserialize)]
pub(crate) struct ReceiptFile {
    #[serde(with = "freshet_format::packed")]
    pub receipts: Vec<Receipt>,
    /// Its own id, so that another object's bytes are not taken for it. Earlier builds did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub object: Option<ObjectId>,
}

impl Stored for ReceiptFile {
    const MAGIC: [u8; 4] = *b"FRRC";
}

/// Stores `receipts` as the object `id`, and gives what a head should say of it.
pub async fn put_receipts(
    bucket: &Bucket,
    name: &Name,
    id: ObjectId,
    receipts: Vec<Receipt>,
) -> Result<ReceiptsInfo, Error> {
    let issued = receipts.iter().map(|receipt| receipt.issued);
    let last_issued = issued.clone().max().unwrap_or_default();
    let holds_no_ids = !receipts.iter().any(Receipt::may_hold_ids);
    let body = envelope::encode(&ReceiptFile { receipts, object: Some(id) });
    bucket.put(&Part::Receipts(id).key(name), body).await.map_err(unreachable)?;
    Ok(ReceiptsInfo {
        object: id,
        last_issued,
        has_resends: true,
        holds_no_ids,
        skipped: Duration::ZERO,
    })
}

/// Reads an object of receipts that a head names.
pub async fn read_receipts(
    bucket: &Bucket,
    name: &Name,
    info: &ReceiptsInfo,
) -> Result<Vec<Receipt>, Error> {
    let key = Part::Receipts(info.object).key(name);
    let object = bucket.get(&key).await.map_err(unreachable)?.ok_or_else(|| missing(&key))?;
    decode(&key, &object.body, info)
}

/// The same, unless that fails or would take more than `max_bytes`.
pub async fn read_small_receipts(
    bucket: &Bucket,
    name: &Name,
    info: &ReceiptsInfo,
    max_bytes: u64,
) -> Option<Vec<Receipt>> {
    let key = Part::Receipts(info.object).key(name);
    decode(&key, &bucket.get_range(&key, 0..max_bytes).await.ok()??, info).ok()
}

fn decode(
    key: &str,
    body: &[u8],
    &ReceiptsInfo { object: id, last_issued, skipped, .. }: &ReceiptsInfo,
) -> Result<Vec<Receipt>, Error> {
    let ReceiptFile { mut receipts, object } =
        envelope::decode(body).map_err(|error| unreadable(key, error))?;
    for receipt in &mut receipts {
        receipt.issued = receipt.issued + skipped;
    }
    // An earlier build's object has no id. But the head has the age of its last receipt, to the nanosecond.
    let is_as_old = || receipts.iter().map(|it| it.issued).max().unwrap_or_default() == last_issued;
    if !object.map_or_else(is_as_old, |object| object == id) {
        return Err(damaged(key, "it holds another object's receipts"));
    }
    Ok(receipts)
}
