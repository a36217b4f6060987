//! Receipts: what is remembered of a change that carried an idempotency key, or was a resend.
//!
//! A receipt is committed in its write's own log entry, and moves to an object named by the head
//! when that entry is indexed, so every owner knows it. It is forgotten one window after it was
//! issued, going by the namespace's [age](crate::age), which no change of owner sets back to zero.

use freshet_bucket::Bucket;
use freshet_format::ObjectId;
use freshet_format::envelope::{self, Stored};
use freshet_host::planted;
use freshet_model::{Error, Name, WriteOutcome};
use serde::{Deserialize, Serialize};

use crate::age::Age;
use crate::errors::{missing, unreachable, unreadable};
use crate::head::ReceiptsInfo;
use crate::paths::Part;

/// A SHA-256, cut to 128 bits, of an idempotency key or of a whole request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestHash(pub u128);

/// What is remembered of one change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    /// Identifies the request.
    pub hash: RequestHash,
    /// When it was sequenced.
    pub issued: Age,
    /// Which attempt was applied.
    pub applied: Applied,
}

/// The attempt that was applied.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Applied {
    /// It carried an idempotency key, and had this outcome.
    Keyed(WriteOutcome),
    /// It had this retry count, which is above 0.
    Resend(u8),
}

impl Receipt {
    /// `None` unless it is for a resend.
    pub fn retry_count(&self) -> Option<u8> {
        match self.applied {
            Applied::Keyed(_) => None,
            Applied::Resend(retry_count) => Some(retry_count),
        }
    }

    /// About the memory that it takes.
    pub fn memory_bytes(&self) -> usize {
        let Applied::Keyed(outcome) = &self.applied else { return size_of::<Self>() };
        let kinds = [&outcome.upserted, &outcome.patched, &outcome.deleted].into_iter().flatten();
        size_of::<Self>() + kinds.map(|affected| size_of_val(&affected.ids[..])).sum::<usize>()
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReceiptFile {
    #[serde(with = "freshet_format::packed")]
    pub receipts: Vec<Receipt>,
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
    let mut last_issued = issued.clone().max().unwrap_or_default();
    if planted("receipts-expire-by-oldest") {
        last_issued = issued.min().unwrap_or_default();
    }
    let has_resends = receipts.iter().any(|receipt| receipt.retry_count().is_some());
    let body = envelope::encode(&ReceiptFile { receipts });
    bucket.put(&Part::Receipts(id).key(name), body).await.map_err(unreachable)?;
    Ok(ReceiptsInfo { object: id, last_issued, has_resends })
}

/// Reads an object of receipts that a head names.
pub async fn read_receipts(
    bucket: &Bucket,
    name: &Name,
    id: ObjectId,
) -> Result<Vec<Receipt>, Error> {
    let key = Part::Receipts(id).key(name);
    let object = bucket.get(&key).await.map_err(unreachable)?.ok_or_else(|| missing(&key))?;
    let ReceiptFile { receipts } =
        envelope::decode(&object.body).map_err(|error| unreadable(&key, error))?;
    Ok(receipts)
}
