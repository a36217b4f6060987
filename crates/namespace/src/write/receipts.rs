//! Receipts: the outcomes of writes that carried an idempotency key.
//!
//! A receipt is committed in its write's own log entry, and moves to an object named by the head
//! when that entry is indexed, so every owner knows it. It is forgotten one window after it was
//! issued, going by the namespace's [age](crate::age), which no change of owner sets back to zero.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use freshet_bucket::Bucket;
use freshet_format::ObjectId;
use freshet_format::envelope::{self, Stored};
use freshet_host::Instant;
use freshet_model::{Error, Name, WriteOutcome};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::age::Age;
use crate::failure::{damaged, missing, unreachable};
use crate::head::ReceiptsInfo;
use crate::keys::Part;

/// The memory of one namespace's receipts: over a million, if they list no ids.
const MAX_RECEIPT_BYTES: usize = 256 << 20;

/// Several times the namespaces that a lost node can leave to be swept.
const MAX_INHERITED: usize = 1 << 16;

/// The SHA-256 of an `Idempotency-Key` header, cut to 128 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IdempotencyKey(pub u128);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub key: IdempotencyKey,
    pub issued: Age,
    pub outcome: WriteOutcome,
}

#[derive(Serialize, Deserialize)]
struct ReceiptFile(Vec<Receipt>);

impl Stored for ReceiptFile {
    const MAGIC: [u8; 4] = *b"FRRC";
    const VERSION: u16 = 2;
}

pub(crate) async fn store_receipts(
    bucket: &Bucket,
    name: &Name,
    id: ObjectId,
    receipts: Vec<Receipt>,
) -> Result<ReceiptsInfo, Error> {
    let last_issued = receipts.iter().map(|receipt| receipt.issued).max().unwrap_or_default();
    let body = envelope::encode(&ReceiptFile(receipts));
    bucket.put(&Part::Receipts(id).key(name), body).await.map_err(unreachable)?;
    Ok(ReceiptsInfo { object: id, last_issued })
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

/// The receipts within their window.
pub(crate) struct Receipts {
    window: Duration,
    by_key: BTreeMap<IdempotencyKey, Receipt>,
    by_age: BTreeSet<(Age, IdempotencyKey)>,
    bytes: usize,
}

impl Receipts {
    pub fn new(window: Duration) -> Self {
        Self { window, by_key: BTreeMap::new(), by_age: BTreeSet::new(), bytes: 0 }
    }

    pub fn get(&self, key: IdempotencyKey) -> Option<&Receipt> {
        self.by_key.get(&key)
    }

    /// Receipts may come in any order. Of two for one key, the later counts.
    pub fn remember(&mut self, receipt: Receipt) {
        if self.get(receipt.key).is_some_and(|known| known.issued >= receipt.issued) {
            return;
        }
        self.forget(receipt.key);
        self.bytes += memory_bytes(&receipt.outcome);
        self.by_age.insert((receipt.issued, receipt.key));
        self.by_key.insert(receipt.key, receipt);
    }

    pub fn is_expired(&self, issued: Age, now: Age) -> bool {
        issued + self.window <= now
    }

    pub fn expire(&mut self, now: Age) {
        while let Some(&(issued, key)) = self.by_age.first()
            && self.is_expired(issued, now)
        {
            self.forget(key);
        }
    }

    fn forget(&mut self, key: IdempotencyKey) {
        if let Some(receipt) = self.by_key.remove(&key) {
            self.by_age.remove(&(receipt.issued, key));
            self.bytes -= memory_bytes(&receipt.outcome);
        }
    }

    /// Forgetting early would break the promise, so a full table refuses instead.
    pub fn check_room(&self) -> Result<(), Error> {
        if self.bytes < MAX_RECEIPT_BYTES {
            return Ok(());
        }
        let reason = "too many idempotency keys are being remembered".into();
        Err(Error::Overloaded { reason, retry_after: Duration::from_secs(1) })
    }
}

fn memory_bytes(outcome: &WriteOutcome) -> usize {
    let kinds = [&outcome.upserted, &outcome.patched, &outcome.deleted].into_iter().flatten();
    size_of::<Receipt>() + kinds.map(|affected| size_of_val(&affected.ids[..])).sum::<usize>()
}
