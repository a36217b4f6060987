//! Which queries are audited, within a small share of a node's CPU time.
//!
//! Every query enters a lottery. Its chance is its class's *eagerness*, which is high where evidence
//! is lacking, divided by its key's *price*. The price doubles with each tenth of a
//! second that the key's audits have run beyond their allowance. So it settles where they just use
//! the allowance, and a class that becomes eager can always outbid the others for a while.
//!
//! The keys that are overdrawn divide the node's allowance equally, so one key's many namespaces
//! leave the others their part. Within a key, a namespace gets audits in proportion to its queries,
//! and fewer if its audits are costly. Within a class every query has the same chance, so the sample is unbiased.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use freshet_governor::Tenant;
use freshet_host::Instant;

/// Audits may take one part in so many of one core,
const CORE_PARTS: u32 = 33;
/// and beside that, one part in so many of the time that searches take.
const SEARCH_PARTS: u32 = 100;
/// Each such overdraft doubles the price. A busy node that has just started overdraws a dozen times this.
const DOUBLING: Duration = Duration::from_millis(100);
/// An audit that costs more than this has a smaller chance, in proportion.
const ORDINARY_COST: Duration = Duration::from_millis(5);
/// Keys are hashed to this many accounts, which bounds the memory. Two that collide share a price.
const ACCOUNTS: usize = 251;

/// One node's allowance for audits, which run one at a time.
pub(crate) struct Budget {
    is_auditing: AtomicBool,
    /// How far searching has put the [clock](Self::clock_micros) ahead.
    earned_micros: AtomicU64,
    /// For each account, when on that clock its allowance will have covered its audits so far.
    paid_at_micros: [AtomicU64; ACCOUNTS],
}

impl Default for Budget {
    fn default() -> Self {
        let (is_auditing, earned_micros) = Default::default();
        Self { is_auditing, earned_micros, paid_at_micros: [const { AtomicU64::new(0) }; _] }
    }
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
    /// Whether a query of `payer` that offers to pay `offer` would be audited now.
    pub fn accepts(&self, payer: Tenant, offer: f32, now: Instant) -> bool {
        let owed_micros = self.account(payer).load(Relaxed).saturating_sub(self.clock_micros(now));
        let overdraft = Duration::from_micros(owed_micros) / CORE_PARTS;
        !self.is_auditing.load(Relaxed) && offer.log2() >= overdraft.div_duration_f32(DOUBLING)
    }

    /// False if another audit is running. Otherwise [`Self::finish`] must follow.
    pub fn begin(&self) -> bool {
        !self.is_auditing.swap(true, Relaxed)
    }

    /// Ends an audit that began at `began`, and charges `payer` for it.
    pub fn finish(&self, payer: Tenant, began: Instant, cost: Duration) {
        let (account, began_micros) = (self.account(payer), self.clock_micros(began));
        account.fetch_max(began_micros, Relaxed);
        // Each of the overdrawn has only its part of the allowance, and takes that much longer to pay.
        let is_overdrawn = |paid_at: &&AtomicU64| paid_at.load(Relaxed) >= began_micros;
        let overdrawn = self.paid_at_micros.iter().filter(is_overdrawn).count();
        account.fetch_add(micros(cost * CORE_PARTS) * overdrawn as u64, Relaxed);
        self.is_auditing.store(false, Relaxed);
    }

    /// Adds the allowance for so much searching. It only pays off overdrafts, and is not saved up.
    pub fn earn(&self, searching: Duration) {
        self.earned_micros.fetch_add(micros(searching * CORE_PARTS / SEARCH_PARTS), Relaxed);
    }

    /// The clock by which the allowance accrues. It is never zero, so no unused account is overdrawn.
    fn clock_micros(&self, now: Instant) -> u64 {
        1 + micros(now - Instant::default()) + self.earned_micros.load(Relaxed)
    }

    fn account(&self, payer: Tenant) -> &AtomicU64 {
        &self.paid_at_micros[(payer.0 % ACCOUNTS as u64) as usize]
    }
}
