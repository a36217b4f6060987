//! The table of receipts, which decides whether an attempt at a change may be applied.
//!
//! For one window after a change was sequenced:
//! - a repeat of its idempotency key gets the first outcome, and is not applied;
//! - if it was a resend, the same request with a lower retry count is refused. That may be a new
//!   write of the very same bytes, so it is never answered as if it had been applied. Its client
//!   sends it again at once, and it is let through when its count has caught up.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use freshet_host::planted;
use freshet_model::{Error, WriteOutcome};
use freshet_storage::age::Age;
use freshet_storage::receipts::{Applied, Receipt, RequestHash};

/// The memory of one namespace's receipts: over a million, if they list no ids.
const MAX_RECEIPT_BYTES: usize = 256 << 20;

/// Refusals kept to be matched with their resends. Losing one only renews a receipt needlessly.
const MAX_RECENT_REFUSALS: usize = 256;

/// A refused attempt is resent after a millisecond, so a longer gap means an unrelated request.
const MAX_RESEND_GAP: Duration = Duration::from_secs(10);

/// What to do with an attempt that is not refused.
#[derive(Debug, PartialEq)]
pub(super) enum Verdict {
    /// An earlier attempt with its key was applied, with this outcome.
    Repeat(WriteOutcome),
    Apply(Attempt),
}

/// An attempt, as far as receipts are concerned.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Attempt {
    /// It has no key, and is neither a resend nor one that a resend could have overtaken.
    Unmatched,
    Keyed(RequestHash),
    Numbered {
        hash: RequestHash,
        retry_count: u8,
        arrived: Age,
    },
}

impl Attempt {
    pub fn may_leave_receipt(self) -> bool {
        matches!(self, Self::Keyed(_) | Self::Numbered { retry_count: 1.., .. })
    }
}

struct Refusal {
    hash: RequestHash,
    retry_count: u8,
    at: Age,
}

/// The receipts within their window.
pub(super) struct Receipts {
    window: Duration,
    by_hash: BTreeMap<RequestHash, Receipt>,
    by_age: BTreeSet<(Age, RequestHash)>,
    bytes: usize,
    recent_refusals: VecDeque<Refusal>,
}

impl Receipts {
    pub fn new(window: Duration) -> Self {
        let (by_hash, by_age, recent_refusals) = Default::default();
        Self { window, by_hash, by_age, bytes: 0, recent_refusals }
    }

    /// The table must hold every receipt that could concern the attempt.
    pub fn judge(&mut self, attempt: Attempt, now: Age) -> Result<Verdict, Error> {
        self.expire(now);
        let (Attempt::Keyed(hash) | Attempt::Numbered { hash, .. }) = attempt else {
            return Ok(Verdict::Apply(attempt));
        };
        match (attempt, self.by_hash.get(&hash).map(|receipt| &receipt.applied)) {
            (Attempt::Keyed(_), Some(Applied::Keyed(outcome))) => {
                Ok(Verdict::Repeat(outcome.clone()))
            }
            (Attempt::Numbered { retry_count, .. }, Some(&Applied::Resend(greatest)))
                if retry_count < greatest =>
            {
                if planted("apply-overtaken-attempt") {
                    return Ok(Verdict::Apply(attempt));
                }
                if self.recent_refusals.len() == MAX_RECENT_REFUSALS {
                    self.recent_refusals.pop_front();
                }
                self.recent_refusals.push_back(Refusal { hash, retry_count, at: now });
                metrics::counter!("freshet_overtaken_attempts_total").increment(1);
                Err(Error::Overtaken)
            }
            // Forgetting early would break the promise, so a full table refuses instead.
            (_, None) if attempt.may_leave_receipt() && self.bytes >= MAX_RECEIPT_BYTES => {
                let reason = "too many idempotency keys and resends are being remembered".into();
                Err(Error::Overloaded { reason, retry_after: Duration::from_secs(1) })
            }
            _ => Ok(Verdict::Apply(attempt)),
        }
    }

    /// The receipt, if any, to save with a change that is being applied and then to remember.
    pub fn issue(&mut self, attempt: Attempt, outcome: &WriteOutcome, now: Age) -> Option<Receipt> {
        let (hash, applied) = match attempt {
            Attempt::Unmatched => return None,
            Attempt::Keyed(hash) => (hash, Applied::Keyed(outcome.clone())),
            Attempt::Numbered { hash, retry_count, arrived } => {
                // Then no earlier attempt is left in the network. Renewing the receipt anyway would
                // let a write that is repeated every minute shut out a client with fewer retries.
                if self.take_refusals(hash, retry_count, arrived) {
                    return None;
                }
                (hash, Applied::Resend(retry_count))
            }
        };
        Some(Receipt { hash, issued: now, applied })
    }

    /// Whether every lower count was just refused. Each refusal accounts for only one resend.
    fn take_refusals(&mut self, hash: RequestHash, retry_count: u8, arrived: Age) -> bool {
        (0..retry_count).all(|lower| {
            let found = self.recent_refusals.iter().rposition(|refusal| {
                (refusal.hash, refusal.retry_count) == (hash, lower)
                    && arrived <= refusal.at + MAX_RESEND_GAP
            });
            found.and_then(|index| self.recent_refusals.remove(index)).is_some()
        })
    }

    /// Receipts may come in any order. Of two for one hash the later counts: a resend was let
    /// through only if its count was no lower than that of any receipt still in its window.
    pub fn remember(&mut self, receipt: Receipt) {
        let order = |receipt: &Receipt| (receipt.issued, receipt.retry_count());
        if self.by_hash.get(&receipt.hash).is_some_and(|known| order(known) >= order(&receipt)) {
            return;
        }
        self.forget(receipt.hash);
        self.bytes += receipt.memory_bytes();
        self.by_age.insert((receipt.issued, receipt.hash));
        self.by_hash.insert(receipt.hash, receipt);
    }

    pub fn is_expired(&self, issued: Age, now: Age) -> bool {
        issued + self.window <= now
    }

    pub fn expire(&mut self, now: Age) {
        while let Some(&(issued, hash)) = self.by_age.first()
            && self.is_expired(issued, now)
        {
            self.forget(hash);
        }
    }

    fn forget(&mut self, hash: RequestHash) {
        if let Some(receipt) = self.by_hash.remove(&hash) {
            self.by_age.remove(&(receipt.issued, hash));
            self.bytes -= receipt.memory_bytes();
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_model::{Affected, Id, Scalar};

    use super::*;

    const WINDOW: Duration = Duration::from_secs(300);

    fn age(second: u64) -> Age {
        Age(Duration::from_secs(second))
    }

    fn numbered(retry_count: u8, second: u64) -> Attempt {
        Attempt::Numbered { hash: RequestHash(1), retry_count, arrived: age(second) }
    }

    fn is_applied(receipts: &mut Receipts, retry_count: u8, second: u64) -> bool {
        let attempt = numbered(retry_count, second);
        if receipts.judge(attempt, age(second)) == Err(Error::Overtaken) {
            return false;
        }
        if let Some(receipt) = receipts.issue(attempt, &WriteOutcome::default(), age(second)) {
            receipts.remember(receipt);
        }
        true
    }

    #[test]
    fn counts_below_the_greatest_are_refused_for_one_window() {
        let receipts = &mut Receipts::new(WINDOW);
        assert!(is_applied(receipts, 0, 0) && is_applied(receipts, 0, 0));
        assert!(is_applied(receipts, 1, 0) && is_applied(receipts, 3, 100));
        assert!(!is_applied(receipts, 0, 399) && !is_applied(receipts, 2, 399));
        assert!(is_applied(receipts, 0, 400));
    }

    #[test]
    fn a_write_that_is_repeated_for_ever_does_not_renew_its_receipt() {
        let receipts = &mut Receipts::new(WINDOW);
        assert!(is_applied(receipts, 2, 0));
        for second in [100, 200, 299] {
            // Two clients, in step with one another.
            let applied = [0, 0, 1, 1, 2, 2].map(|count| is_applied(receipts, count, second));
            assert_eq!(applied, [false, false, false, false, true, true]);
        }
        assert!(is_applied(receipts, 0, 300));
    }

    #[test]
    fn a_resend_renews_the_receipt_if_an_earlier_attempt_may_be_in_the_network() {
        // The first attempt was never seen; or the one that was seen came too long before.
        for (refused_count, refused_at) in [(1, 200), (0, 100)] {
            let receipts = &mut Receipts::new(WINDOW);
            assert!(is_applied(receipts, 2, 0) && !is_applied(receipts, refused_count, refused_at));
            assert!(!is_applied(receipts, 1, 200) && is_applied(receipts, 2, 200));
            assert!(!is_applied(receipts, 0, 499));
        }
    }

    #[test]
    fn a_full_table_refuses_keys_and_resends_but_not_first_attempts() {
        let receipts = &mut Receipts::new(WINDOW);
        let ids = vec![Id(Scalar::Uint(0)); MAX_RECEIPT_BYTES / size_of::<Id>()];
        let deleted = Some(Affected { rows: 0, ids });
        let applied = Applied::Keyed(WriteOutcome { deleted, ..WriteOutcome::default() });
        receipts.remember(Receipt { hash: RequestHash(2), issued: age(0), applied });
        for attempt in [Attempt::Keyed(RequestHash(3)), numbered(1, 1)] {
            assert!(matches!(receipts.judge(attempt, age(1)), Err(Error::Overloaded { .. })));
        }
        assert!(is_applied(receipts, 0, 1) && is_applied(receipts, 1, 300));
    }
}
