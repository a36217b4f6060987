//! Which queries are audited, within a small share of a node's CPU time.
//!
//! Every query enters a lottery. Its chance is its class's *eagerness*, which is high where evidence
//! is lacking or in doubt, divided by the node's *price*. The price doubles with each quarter of a
//! second that audits have run beyond their allowance. So it settles where they just use the
//! allowance, and a class that becomes eager can always outbid the others for a while.
//!
//! A namespace thus gets audits for its own queries, in proportion to their number, and fewer if its
//! audits are costly. Within a class every query has the same chance, so the sample is unbiased.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use freshet_host::Instant;

/// Audits may take one part in so many of one core,
const CORE_PARTS: u32 = 33;
/// and beside that, one part in so many of the time that searches take.
const SEARCH_PARTS: u32 = 100;
/// Each such overdraft doubles the price.
const DOUBLING: Duration = Duration::from_millis(250);
/// An audit that costs more than this has a smaller chance, in proportion.
const ORDINARY_COST: Duration = Duration::from_millis(5);

/// One node's allowance for audits, which run one at a time.
#[derive(Default)]
pub(crate) struct Budget {
    is_auditing: AtomicBool,
    /// When the allowance will have covered the audits so far, in microseconds since boot.
    paid_at_micros: AtomicU64,
}

/// The chance that a class asks for, given what its last audit cost. It may be over 1.
pub(super) fn bid(eagerness: f32, cost: Duration) -> f32 {
    eagerness * ORDINARY_COST.div_duration_f32(cost.max(ORDINARY_COST))
}

/// A number from 0 to 1 for a class's `count`th query, in no step with any pattern in the traffic.
pub(super) fn ticket(count: u32) -> f32 {
    // SplitMix64's finaliser. A count needs no source of randomness, and replays exactly.
    let mut bits = (u64::from(count) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    ((bits >> 40) + 1) as f32 / (1 << 24) as f32
}

fn micros(duration: Duration) -> u64 {
    duration.as_micros() as u64
}

impl Budget {
    /// Whether a query that offers to pay `offer` would be audited now.
    pub fn accepts(&self, offer: f32, now: Instant) -> bool {
        let paid_at = Instant::after_boot(Duration::from_micros(self.paid_at_micros.load(Relaxed)));
        let overdraft = (paid_at - now) / CORE_PARTS;
        !self.is_auditing.load(Relaxed) && offer.log2() >= overdraft.div_duration_f32(DOUBLING)
    }

    /// False if another audit is running. Otherwise [`Self::finish`] must follow.
    pub fn begin(&self) -> bool {
        !self.is_auditing.swap(true, Relaxed)
    }

    /// Ends an audit that began at `began`.
    pub fn finish(&self, began: Instant, cost: Duration) {
        self.paid_at_micros.fetch_max(micros(began - Instant::default()), Relaxed);
        self.paid_at_micros.fetch_add(micros(cost * CORE_PARTS), Relaxed);
        self.is_auditing.store(false, Relaxed);
    }

    /// Adds the allowance for so much searching. It only pays off an overdraft, and is not saved up.
    pub fn earn(&self, searching: Duration) {
        let earned = micros(searching * CORE_PARTS / SEARCH_PARTS);
        let pay_off = |paid_at: u64| (earned > 0).then(|| paid_at.saturating_sub(earned));
        let _ = self.paid_at_micros.fetch_update(Relaxed, Relaxed, pay_off);
    }
}
