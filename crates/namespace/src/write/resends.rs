//! Sparing first attempts their hash.
//!
//! A first attempt must be refused if its own resend has overtaken it, and finding that out takes a
//! hash of the whole request. Most namespaces have applied no resend lately, and there it is skipped.

use freshet_host::{Instant, planted};
use freshet_storage::age::Age;
use freshet_storage::head::Head;
use freshet_storage::receipts::Receipt;
use parking_lot::Mutex;

use super::duplicates::Attempt;
use super::identity::Identity;
use crate::tenure::Tenure;

/// An age after which no receipt for a resend was issued; `None` if there is no such receipt.
/// It spares first attempts their hash, and can be read without the sequencer's lock.
pub(super) struct LastResend(Mutex<Option<Age>>);

impl LastResend {
    pub fn inherit<'a>(head: &Head, tail: impl Iterator<Item = &'a Receipt>) -> Self {
        if planted("successor-forgets-resends") {
            return Self(Mutex::new(None));
        }
        let stored = head.receipts.iter().filter(|info| info.has_resends);
        let logged = tail.filter(|receipt| receipt.retry_count().is_some());
        let issued =
            stored.map(|info| info.last_issued).chain(logged.map(|receipt| receipt.issued));
        Self(Mutex::new(issued.max()))
    }

    pub fn note(&self, receipt: &Receipt) {
        if receipt.retry_count().is_some() {
            let mut last = self.0.lock();
            *last = (*last).max(Some(receipt.issued));
        }
    }

    /// Hashes a numbered request only if it is a resend, or some resend could have overtaken it.
    pub async fn identify(
        &self,
        tenure: &Tenure,
        identity: &Identity,
        arrived: Instant,
    ) -> Attempt {
        let window = tenure.context.settings.idempotency_window;
        let has_resends = || self.0.lock().is_some_and(|last| tenure.age() < last + window);
        match identity {
            Identity::Keyed(hash) => Attempt::Keyed(*hash),
            Identity::Numbered(numbered) if numbered.retry_count > 0 || has_resends() => {
                let (retry_count, arrived) = (numbered.retry_count, tenure.clock.age_at(arrived));
                Attempt::Numbered { hash: numbered.hash().await, retry_count, arrived }
            }
            Identity::Numbered(_) | Identity::Anonymous => Attempt::Unmatched,
        }
    }
}
