//! What an owner keeps in memory about receipts, and how it stores them.

use std::collections::{BTreeMap, VecDeque};

use freshet_bucket::Bucket;
use freshet_format::ObjectId;
use freshet_host::{Instant, planted};
use freshet_model::Error;
use freshet_storage::age::Age;
use freshet_storage::head::{Head, ReceiptsInfo};
use freshet_storage::receipts::{Receipt, put_receipts};
use parking_lot::Mutex;

use crate::tenure::Namespace;

/// Several times the namespaces that a lost node can leave to be swept.
const MAX_INHERITED: usize = 1 << 16;

/// An age after which no receipt for a resend was issued; `None` if there is no such receipt.
/// It spares first attempts their hash, and can be read without the sequencer's lock.
pub struct LastResend(Mutex<Option<Age>>);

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

pub async fn store_receipts(
    namespace: &Namespace,
    id: ObjectId,
    receipts: Vec<Receipt>,
) -> Result<ReceiptsInfo, Error> {
    let put =
        |bucket: Bucket| async move { put_receipts(&bucket, &namespace.name, id, receipts).await };
    namespace.put_watched(put).await
}

/// When the receipts that this node found in a head may go. A namespace does not age between the
/// brief visits of a sweep, so without this its receipts would outlast a great many of them.
#[derive(Default)]
pub struct InheritedReceipts(Mutex<(BTreeMap<ObjectId, Instant>, VecDeque<ObjectId>)>);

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
