//! The optional limits of one key, and what the key is using of those that each node counts by itself.
//!
//! A tenant's keys share the counts, like all else that a node divides among them.

use std::collections::BTreeMap;
use std::num::{NonZeroU32, NonZeroU64};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use freshet_governor::Tenant;
use freshet_host::{Backoff, Host, Instant};
use freshet_model::Error;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A key may use this much of its rate ahead of time.
const BURST: Duration = Duration::from_secs(1);
/// A request that waits for its key's rate gets a 429 after this long. Together with the time that a
/// change may then take, it stays under the SDKs' 60 s.
const MAX_WAIT: Duration = Duration::from_secs(20);
/// It keeps no place in line, or a few writers would shut out their key's queries.
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(10), Duration::from_millis(500));

/// What one key may use. `None` is no limit of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Quotas {
    /// Connections to one node.
    pub max_connections: Option<NonZeroU32>,
    /// Requests to one node.
    pub max_requests_per_second: Option<NonZeroU32>,
    /// With this many namespaces under its prefixes, it can create no more.
    pub max_namespaces: Option<NonZeroU32>,
    /// It can add nothing to a namespace of this logical size.
    pub max_namespace_bytes: Option<NonZeroU64>,
}

impl Quotas {
    pub(crate) fn is_unlimited(&self) -> bool {
        *self == Self::default()
    }
}

/// A 403 for a key that has reached the limit `name`, since sending the request again will not help.
pub(crate) fn exceeded(name: &'static str, limit: u64, advice: &str) -> Error {
    Error::OverQuota(format!("{}: {advice}", reached(name, limit)))
}

fn too_many(name: &'static str, limit: NonZeroU32, retry_after: Duration) -> Error {
    Error::Overloaded { reason: reached(name, limit.get().into()), retry_after }
}

fn reached(name: &'static str, limit: u64) -> String {
    metrics::counter!("freshet_key_limit_refusals_total", "limit" => name).increment(1);
    format!("this API key has reached its `{name}` of {limit}")
}

/// One node's counts. Each map has at most one entry for each key.
#[derive(Default)]
pub(crate) struct Usage {
    connections: Arc<Mutex<BTreeMap<Tenant, u32>>>,
    /// The time up to which each tenant has used each rate that its keys have.
    paid_until: Mutex<BTreeMap<(Tenant, NonZeroU32), Instant>>,
}

/// Counts one connection for as long as it lives.
pub(crate) struct CountedConnection {
    pub(crate) tenant: Tenant,
    counts: Arc<Mutex<BTreeMap<Tenant, u32>>>,
}

impl Usage {
    pub(crate) fn count_request(
        &self,
        tenant: Tenant,
        per_second: NonZeroU32,
        now: Instant,
    ) -> Result<(), Error> {
        self.pay(tenant, per_second, now)
            .map_err(|wait| too_many("max_requests_per_second", per_second, wait))
    }

    /// The same, but it tries again for some time, as the client would after a 429.
    pub(crate) async fn wait_to_count_request(
        &self,
        host: &Host,
        tenant: Tenant,
        per_second: NonZeroU32,
    ) -> Result<(), Error> {
        let (give_up, mut backoff) = (host.now() + MAX_WAIT, BACKOFF);
        while host.now() < give_up {
            let Err(wait) = self.pay(tenant, per_second, host.now()) else { return Ok(()) };
            host.sleep(wait.max(host.jitter(backoff.next_pause()))).await;
        }
        self.count_request(tenant, per_second, host.now())
    }

    /// Counts a request that has been let in as `more` further ones. The key's next must wait for those.
    pub(crate) fn count_more(&self, tenant: Tenant, per_second: NonZeroU32, more: u32) {
        for ((_, rate), paid_until) in self.paid_until.lock().range_mut(charged(tenant, per_second))
        {
            *paid_until = *paid_until + Duration::from_secs(more.into()) / rate.get();
        }
    }

    /// Counts one request, or says how long that must wait.
    fn pay(&self, tenant: Tenant, per_second: NonZeroU32, now: Instant) -> Result<(), Duration> {
        let after =
            |paid: Instant, rate: NonZeroU32| now.max(paid) + Duration::from_secs(1) / rate.get();
        let mut all = self.paid_until.lock();
        let next = after(*all.entry((tenant, per_second)).or_insert(now), per_second);
        if next > now + BURST {
            return Err(next - (now + BURST));
        }
        for ((_, rate), paid_until) in all.range_mut(charged(tenant, per_second)) {
            *paid_until = after(*paid_until, *rate);
        }
        Ok(())
    }

    pub(crate) fn count_connection(
        &self,
        tenant: Tenant,
        limit: NonZeroU32,
    ) -> Result<CountedConnection, Error> {
        let mut counts = self.connections.lock();
        let count = counts.entry(tenant).or_default();
        if *count >= limit.get() {
            return Err(too_many("max_connections", limit, Duration::from_secs(1)));
        }
        *count += 1;
        Ok(CountedConnection { tenant, counts: self.connections.clone() })
    }
}

/// A request counts as one against its own rate and its tenant's higher ones. Against a lower one it would run up a
/// debt without end.
fn charged(tenant: Tenant, per_second: NonZeroU32) -> RangeInclusive<(Tenant, NonZeroU32)> {
    (tenant, per_second)..=(tenant, NonZeroU32::MAX)
}

impl Drop for CountedConnection {
    fn drop(&mut self) {
        *self.counts.lock().get_mut(&self.tenant).expect("it was counted") -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_gets_its_rate_and_one_burst_however_much_it_asks_for() {
        let (usage, rate) = (Usage::default(), NonZeroU32::new(100).unwrap());
        let at = |millisecond| Instant::after_boot(Duration::from_millis(millisecond));
        let allowed = (0..=3000).filter(|it| usage.count_request(Tenant(1), rate, at(*it)).is_ok());
        assert_eq!(allowed.count(), 400);
        assert!(usage.count_request(Tenant(2), rate, at(3000)).is_ok());
    }
}
