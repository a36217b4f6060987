//! Receipts: what is remembered of a change that carried an idempotency key, or was a resend.
//!
//! A receipt is committed in its write's own log entry, and moves to an object named by the head
//! when that entry is indexed, so every owner knows it. It is forgotten one window after it was
//! issued, going by the namespace's [age](crate::age), which no change of owner sets back to zero.

use std::collections::{BTreeMap, VecDeque};

use freshet_bucket::Bucket;
use freshet_format::ObjectId;
use freshet_format::envelope::{self, Stored};
use freshet_host::{Instant, planted};
use freshet_model::{Error, Name, WriteOutcome};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::RequestHash;
use crate::age::Age;
use crate::failure::{damaged, missing, unreachable};
use crate::head::{Head, ReceiptsInfo};
use crate::keys::Part;
use crate::namespace::Namespace;

/// Several times the namespaces that a lost node can leave to be swept.
const MAX_INHERITED: usize = 1 << 16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub hash: RequestHash,
    pub issued: Age,
    pub applied: Applied,
}

/// The attempt that was applied.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Applied {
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

    pub fn memory_bytes(&self) -> usize {
        let Applied::Keyed(outcome) = &self.applied else { return size_of::<Self>() };
        let kinds = [&outcome.upserted, &outcome.patched, &outcome.deleted].into_iter().flatten();
        size_of::<Self>() + kinds.map(|affected| size_of_val(&affected.ids[..])).sum::<usize>()
    }
}

/// An age after which no receipt for a resend was issued; `None` if there is no such receipt.
/// It spares first attempts their hash, and can be read without the sequencer's lock.
pub(crate) struct LastResend(Mutex<Option<Age>>);

impl LastResend {
    pub fn inherit<'a>(head: &Head, tail: impl Iterator<Item = &'a Receipt>) -> Self {
        let stored = head.receipts.iter().filter(|info| info.has_resends);
        let logged = tail.filter(|receipt| receipt.retry_count().is_some());
        let issued =
            stored.map(|info| info.last_issued).chain(logged.map(|receipt| receipt.issued));
        Self(Mutex::new(issued.max().filter(|_| !planted("successor-forgets-resends"))))
    }

    pub fn note(&self, receipt: &Receipt) {
        if receipt.retry_count().is_some() {
            let mut last = self.0.lock();
            *last = (*last).max(Some(receipt.issued));
        }
    }

    pub fn get(&self) -> Option<Age> {
        *self.0.lock()
    }
}

#[derive(Serialize, Deserialize)]
struct ReceiptFile(Vec<Receipt>);

impl Stored for ReceiptFile {
    const MAGIC: [u8; 4] = *b"FRRC";
    const VERSION: u16 = 3;
}

pub(crate) async fn store_receipts(
    namespace: &Namespace,
    id: ObjectId,
    receipts: Vec<Receipt>,
) -> Result<ReceiptsInfo, Error> {
    let last_issued = receipts.iter().map(|receipt| receipt.issued).max().unwrap_or_default();
    let has_resends = receipts.iter().any(|receipt| receipt.retry_count().is_some());
    let body = envelope::encode(&ReceiptFile(receipts));
    let key = Part::Receipts(id).key(&namespace.name);
    let put = |bucket: Bucket| async move { bucket.put(&key, body).await.map_err(unreachable) };
    namespace.put_watched(put).await?;
    Ok(ReceiptsInfo { object: id, last_issued, has_resends })
}

pub(crate) async fn read_receipts(
    bucket: &Bucket,
    name: &Name,
    id: ObjectId,
) -> Result<Vec<Receipt>, Error> {
    let key = Part::Receipts(id).key(name);
    let object = bucket.get(&key).await.map_err(unreachable)?.ok_or_else(|| missing(&key))?;
    let ReceiptFile(receipts) =
        envelope::decode(&object.body).map_err(|error| damaged(&key, error))?;
    Ok(receipts)
}

/// When the receipts that this node found in a head may go. A namespace does not age between the
/// brief visits of a sweep, so without this its receipts would outlast a great many of them.
#[derive(Default)]
pub(crate) struct InheritedReceipts(Mutex<(BTreeMap<ObjectId, Instant>, VecDeque<ObjectId>)>);

impl InheritedReceipts {
    /// The expiry of the `newest` object and those before it: `fresh`, unless they were seen before.
    pub fn expiry(&self, newest: ObjectId, fresh: Instant) -> Instant {
        let (expiries, arrivals) = &mut *self.0.lock();
        if let Some(&expiry) = expiries.get(&newest) {
            return expiry;
        }
        if arrivals.len() >= MAX_INHERITED {
            arrivals.pop_front().map(|oldest| expiries.remove(&oldest));
        }
        arrivals.push_back(newest);
        expiries.insert(newest, fresh);
        fresh
    }
}
