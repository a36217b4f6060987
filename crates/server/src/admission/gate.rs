//! What a router decides about a query before it passes it on, and what it tells a client that is refused.
//!
//! The SDKs send a refused query again four times. In a lasting overload that cannot help, since no more
//! can be answered, and refusing it all takes the time that answers need. So each key has a *retry budget*.
//! While that lasts, a refusal asks for a resend, after a wait that doubles. Beyond it, a refusal is final.

use std::time::Duration;

use foldhash::HashMap;
use freshet_governor::Tenant;
use freshet_host::{Instant, Machine};
use parking_lot::Mutex;

use super::door::Door;
use super::refusals::Refusals;
use super::{Admission, RETRY_AFTER, too_many_queries};
use crate::forward::Request;
use crate::reply::Reply;

/// A key's budget grows by so many resends a second, for each core. Refusing them takes about 1% of it.
const RESENDS_PER_SECOND_AND_CORE: u32 = 250;
/// So much of it can be saved up, which lets the calls of a brief overload outlast that.
const SAVED_FOR: Duration = Duration::from_secs(8);
/// All the waits of an SDK's call add up to under 5 s, by when an overload that has ended should be forgotten.
const MAX_DOUBLINGS: u8 = 3;

pub(crate) struct Gate {
    door: Door,
    refusals: Refusals,
    budgets: Mutex<RetryBudgets>,
}

struct RetryBudgets {
    /// How long a budget takes to grow by one resend.
    interval: Duration,
    /// When each is whole again. There is an entry for each key's name that has ever been refused.
    whole_at: HashMap<Tenant, Instant>,
}

impl Gate {
    pub(crate) fn new(cores: usize) -> Self {
        let budgets = Mutex::new(RetryBudgets::new(cores));
        Self { door: Door::new(cores), refusals: Refusals::default(), budgets }
    }

    /// The refusal, if `query` is one too many for this node, or for those that it would go to.
    pub(crate) fn refusal(
        &self,
        query: &Request,
        admission: &Admission,
        now: Instant,
    ) -> Option<Reply> {
        let (unread, is_resend) = (admission.unread_requests(), query.retry_count > Some(0));
        if admission.note_demand(is_resend, now) {
            self.door.note_surge(unread, now);
        }
        let is_refused = self.door.refuses(query.tenant, unread, now)
            || self.refusals.refuses(query.tenant, &query.name, is_resend, now);
        is_refused.then(|| self.advise(query, too_many_queries().into(), now))
    }

    /// How many queries like `request` were refused for their replicas' sake since this was last asked.
    pub(crate) fn take_refusals(&self, request: &Request, now: Instant) -> u16 {
        self.refusals.take_untold(request.tenant, &request.name, now)
    }

    /// See [`Door::note_other`].
    pub(crate) fn note_other(&self, request: &Request, unread: usize) {
        self.door.note_other(request.tenant, unread);
    }

    /// Learns from the `reply` to a query that was let in, and gives what its client is to get.
    pub(crate) fn pass_back(&self, query: &Request, reply: Reply, now: Instant) -> Reply {
        if reply.status != 429 {
            self.refusals.note_answer(query.tenant, &query.name, now);
            return reply;
        }
        self.refusals.note_refusal(query.tenant, &query.name, now);
        self.advise(query, reply, now)
    }

    fn advise(&self, query: &Request, refusal: Reply, now: Instant) -> Reply {
        let doublings = query.retry_count.unwrap_or(0).min(MAX_DOUBLINGS);
        let retry_after = refusal.retry_after.max(Some(RETRY_AFTER * (1 << doublings)));
        let is_final = refusal.is_final || !self.budgets.lock().take(query.tenant, now);
        Reply { retry_after, is_final, ..refusal }
    }
}

impl RetryBudgets {
    fn new(cores: usize) -> Self {
        let interval = Duration::from_secs(1) / (RESENDS_PER_SECOND_AND_CORE * cores.max(1) as u32);
        Self { interval, whole_at: HashMap::default() }
    }

    fn take(&mut self, tenant: Tenant, now: Instant) -> bool {
        let whole_at = self.whole_at.entry(tenant).or_default();
        let has_any = *whole_at < now + SAVED_FOR;
        if has_any {
            *whole_at = now.max(*whole_at) + self.interval;
        }
        has_any
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_of_refusals_is_resent_and_a_flood_only_in_part_and_at_no_cost_to_another_key() {
        let mut budgets = RetryBudgets::new(1);
        let mut resent = |tenant, second, refusals| {
            let now = Instant::after_boot(Duration::from_secs(second));
            (0..refusals).filter(|_| budgets.take(Tenant(tenant), now)).count()
        };
        assert_eq!(resent(1, 0, 2_000), 2_000);
        assert_eq!(resent(1, 1, 5_000), 250);
        assert_eq!(resent(2, 1, 1_000), 1_000);
        assert_eq!(resent(1, 60, 5_000), 2_000);
    }
}
