//! Lets a router refuse by itself most of the queries that their owner would refuse.
//!
//! A refusal that crosses to the owner and back costs the two nodes a good part of what an answer
//! would have. So each one lowers the share of that key's queries to that namespace that the router
//! passes on, and each answer raises it, until the owner refuses about one in six.
//!
//! Resends give way to first attempts. Each is late already.
//!
//! The next query that passes says how many did not, since replicas and caches go by what is offered.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use foldhash::HashMap;
use freshet_host::Instant;
use freshet_model::Name;
use parking_lot::Mutex;

use super::RETRY_AFTER;
use crate::keys::Tenant;

const AFTER_REFUSAL: f32 = 0.95;
const AFTER_ANSWER: f32 = 1.01;
const MIN_PASSED: f32 = 0.05;
/// The share of resends that pass is that of first attempts to this power: nearly all, or nearly none.
const RESEND_EXPONENT: i32 = 8;
/// Forgetting a throttle early costs only trips to the owner.
const MAX_THROTTLES: usize = 4096;

#[derive(Default)]
pub(crate) struct Refusals {
    /// Spares the lock when nothing is being refused.
    any: AtomicBool,
    standing: Mutex<Standing>,
}

#[derive(Default)]
struct Standing {
    throttles: HashMap<(Tenant, Name), Throttle>,
    last_ends: Instant,
}

#[derive(Default)]
struct Throttle {
    passed: f32,
    /// A query passes when this reaches one.
    credit: f32,
    /// The queries that were refused here, and that no replica has been told of.
    untold: u16,
    /// When the client that was last refused by the owner has been told to come back.
    ends: Instant,
}

impl Refusals {
    pub(crate) fn note_refusal(&self, tenant: Tenant, name: &Name, now: Instant) {
        let mut standing = self.standing.lock();
        if standing.throttles.len() >= MAX_THROTTLES {
            standing.throttles.clear();
        }
        standing.last_ends = now + RETRY_AFTER;
        let throttle = standing.throttles.entry((tenant, name.clone())).or_default();
        let passed = if now < throttle.ends { throttle.passed } else { 1.0 };
        throttle.passed = MIN_PASSED.max(passed * AFTER_REFUSAL);
        throttle.ends = now + RETRY_AFTER;
        self.any.store(true, Relaxed);
    }

    pub(crate) fn note_answer(&self, tenant: Tenant, name: &Name, now: Instant) {
        self.with_throttle(tenant, name, now, |throttle| {
            throttle.passed = (throttle.passed * AFTER_ANSWER).min(1.0);
        });
    }

    pub(crate) fn refuses(
        &self,
        tenant: Tenant,
        name: &Name,
        is_resend: bool,
        now: Instant,
    ) -> bool {
        let refuses = self.with_throttle(tenant, name, now, |throttle| {
            let exponent = if is_resend { RESEND_EXPONENT } else { 1 };
            let credit = throttle.credit + throttle.passed.powi(exponent);
            throttle.credit = credit.fract();
            throttle.untold = throttle.untold.saturating_add((credit < 1.0).into());
            credit < 1.0
        });
        refuses == Some(true)
    }

    pub(crate) fn take_untold(&self, tenant: Tenant, name: &Name, now: Instant) -> u16 {
        self.with_throttle(tenant, name, now, |it| std::mem::take(&mut it.untold)).unwrap_or(0)
    }

    fn with_throttle<T>(
        &self,
        tenant: Tenant,
        name: &Name,
        now: Instant,
        action: impl FnOnce(&mut Throttle) -> T,
    ) -> Option<T> {
        if !self.any.load(Relaxed) {
            return None;
        }
        let mut standing = self.standing.lock();
        self.any.store(now < standing.last_ends, Relaxed);
        let throttle = standing.throttles.get_mut(&(tenant, name.clone()))?;
        (now < throttle.ends).then(|| action(throttle))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_router_spares_the_owner_most_refusals_and_keeps_it_busy() {
        let (refusals, tenant, name) = (Refusals::default(), Tenant(1), Name::new("a").unwrap());
        let (mut room, mut answered, mut bounced, mut now) = (0.0_f32, 0, 0, Instant::default());
        // The owner can answer a quarter of them, and queue a few.
        for _ in 0..10_000 {
            (room, now) = ((room + 0.25).min(10.0), now + Duration::from_millis(1));
            if refusals.refuses(tenant, &name, false, now) {
                assert!(!refusals.refuses(Tenant(2), &name, false, now));
            } else if room >= 1.0 {
                (room, answered) = (room - 1.0, answered + 1);
                refusals.note_answer(tenant, &name, now);
            } else {
                bounced += 1;
                refusals.note_refusal(tenant, &name, now);
            }
        }
        assert!(answered > 2_450 && bounced < 600, "{answered} {bounced}");
        assert!(!refusals.refuses(tenant, &name, false, now + RETRY_AFTER));
    }

    #[test]
    fn resends_give_way_to_first_attempts_in_an_overload_but_not_after_a_lone_refusal() {
        let (tenant, name, now) = (Tenant(1), Name::new("a").unwrap(), Instant::default());
        let passed = |owners_refusals, is_resend| {
            let refusals = Refusals::default();
            (0..owners_refusals).for_each(|_| refusals.note_refusal(tenant, &name, now));
            (0..100).filter(|_| !refusals.refuses(tenant, &name, is_resend, now)).count()
        };
        assert_eq!([passed(1, true), passed(14, false), passed(14, true)], [66, 48, 0]);
    }
}
