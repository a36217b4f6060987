//! Bounds how many small tails a node folds promptly, over all its namespaces.
//!
//! Folding a few rows, and the merge that follows, take about six PUTs. That is nothing for one namespace,
//! and most of the bill for a thousand that each get a write now and then. Once the budget is spent,
//! small tails wait longer, and queries go on reading them from memory. Their segments wait for others to be merged with.
//! See `journal/late-folds.md`.

use std::time::Duration;

use freshet_host::Instant;
use parking_lot::Mutex;

/// A node earns one prompt fold in this time.
const PRICE: Duration = Duration::from_secs(1);
/// What it earns in this time may be saved up.
const BURST: Duration = Duration::from_secs(32);

/// A token bucket that runs up no debt.
#[derive(Default)]
pub(crate) struct FoldBudget {
    /// When the folds so far will have been paid for.
    paid_at: Mutex<Instant>,
}

impl FoldBudget {
    pub fn is_spent(&self, now: Instant) -> bool {
        *self.paid_at.lock() + PRICE > now + BURST
    }

    /// Counts the fold of a small tail. A late one counts too, so prompt ones never add to a large bill.
    pub fn charge(&self, now: Instant) {
        let mut paid_at = self.paid_at.lock();
        *paid_at = ((*paid_at).max(now) + PRICE).min(now + BURST);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_spends_the_budget_and_however_large_it_was_the_next_second_earns_one_fold() {
        let (budget, now) = (FoldBudget::default(), Instant::after_boot(Duration::from_secs(900)));
        let prompt_folds =
            |now| (0..1000).filter(|_| (!budget.is_spent(now), budget.charge(now)).0).count();
        assert_eq!([now, now, now + PRICE].map(prompt_folds), [32, 0, 1]);
    }
}
