//! Receipts: the outcomes of writes that carried an idempotency key.
//!
//! A receipt is committed in its write's own log entry, and moves to an object named by the head
//! when that entry is indexed, so every owner knows it. An owner forgets it one window after first
//! learning of it; a takeover can therefore only lengthen the window.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use freshet_bucket::Bucket;
use freshet_format::ObjectId;
use freshet_format::envelope::{self, Stored};
use freshet_host::Instant;
use freshet_model::{Error, Name, WriteOutcome};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::failure::{damaged, missing, unreachable};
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
    pub outcome: WriteOutcome,
}

#[derive(Serialize, Deserialize)]
struct ReceiptFile(Vec<Receipt>);

impl Stored for ReceiptFile {
    const MAGIC: [u8; 4] = *b"FRRC";
    const VERSION: u16 = 1;
}

pub(crate) async fn store_receipts(
    bucket: &Bucket,
    name: &Name,
    id: ObjectId,
    receipts: Vec<Receipt>,
) -> Result<(), Error> {
    let body = envelope::encode(&ReceiptFile(receipts));
    bucket.put(&Part::Receipts(id).key(name), body).await.map_err(unreachable)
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

/// When the receipts that this node found in a head may go. A sweep owns a namespace for less than
/// a window, so they would never expire if each visit started the window afresh.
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
#[derive(Default)]
pub(crate) struct Receipts {
    outcomes: BTreeMap<IdempotencyKey, WriteOutcome>,
    expiries: VecDeque<(Instant, IdempotencyKey)>,
    bytes: usize,
}

impl Receipts {
    pub fn get(&self, key: IdempotencyKey) -> Option<&WriteOutcome> {
        self.outcomes.get(&key)
    }

    pub fn remember(&mut self, Receipt { key, outcome }: Receipt, until: Instant) {
        if let std::collections::btree_map::Entry::Vacant(place) = self.outcomes.entry(key) {
            self.bytes += memory_bytes(place.insert(outcome));
            self.expiries.push_back((until, key));
        }
    }

    pub fn expire(&mut self, now: Instant) {
        while let Some((_, key)) = self.expiries.pop_front_if(|(until, _)| *until <= now) {
            self.bytes -= self.outcomes.remove(&key).map_or(0, |outcome| memory_bytes(&outcome));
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
