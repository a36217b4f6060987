//! Tests a store for all that Freshet assumes of it, which takes too long to do at every start.
//!
//! Some stores pass the start-up probe and still lose data: they check a condition and then write
//! as two steps, or answer reads from a cache. Only contention and repetition show that.
//!
//! A store is called unsafe only for a reply that no sound store could give, so one that is merely
//! slow or unreliable never is. The converse does not hold: a rare fault can go unseen.

mod freshness;
mod latency;
mod races;

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, stream};

use crate::attempts::NO_REPLY;
use crate::bucket::{KEYS_PER_REQUEST, LARGE_PUT_BYTES};
use crate::{Bucket, ProbeError, StoreError, Unreachable};

pub use latency::Timing;

const ROUNDS_AT_ONCE: usize = 25;
/// Some stores take only one write a second to a key, and would turn a sooner one away.
const PAUSE_BEFORE_REWRITING: Duration = Duration::from_millis(1100);
/// A store that queues the writers of one key can take many seconds over the last of them.
const REQUEST_LIMIT: Duration = Duration::from_secs(30);

/// One thing that Freshet needs of a store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Check {
    /// A write whose condition is false is refused. This is the start-up probe.
    Conditions,
    /// Of several conditional writes that race, just one is applied.
    Races,
    /// Reads and listings show every write and deletion that was acknowledged before them.
    Freshness,
    /// A listing is in the order of the keys' bytes, and can begin after any key.
    Listings,
    /// An object that is uploaded in parts, and then copied, reads back the same.
    LargeObjects,
}

/// Why a check, or one round of it, did not pass.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    /// The store did this, which a sound one never does.
    Unsafe(String),
    /// Too many requests failed, for this reason, to tell.
    Unknown(String),
}

impl From<Unreachable> for Finding {
    fn from(Unreachable(reason): Unreachable) -> Self {
        Self::Unknown(reason)
    }
}

/// Runs checks under a prefix of its own, so it may share a store with a running cluster.
pub struct Doctor {
    bucket: Bucket,
    prefix: String,
    rounds: usize,
    clients: usize,
}

impl Doctor {
    /// Repeats each check that depends on timing for `rounds`, with `clients` on one key at once.
    pub fn new(bucket: Bucket, rounds: usize, clients: usize) -> Self {
        assert!(rounds >= 1 && clients >= 2, "a race needs two writers");
        let prefix = format!("probes/{:032x}-doctor/", bucket.host.token());
        Self { bucket, prefix, rounds, clients }
    }

    /// Gives the number of rounds that the store passed.
    pub async fn check(&self, check: Check) -> Result<usize, Finding> {
        match check {
            Check::Conditions => self.probe().await.map(|()| 1),
            Check::Races => self.repeat("races", async |key| races::round(self, key).await).await,
            Check::Freshness => {
                self.repeat("freshness", async |key| freshness::round(self, key).await).await
            }
            Check::Listings => self.list_similar_keys().await.map(|()| 1),
            Check::LargeObjects => self.store_large_object().await.map(|()| 1),
        }
    }

    /// Times single requests of each kind, with no retries or hedging.
    pub async fn time_requests(&self) -> Vec<Timing> {
        latency::measure(self).await
    }

    /// Deletes the objects that the checks made.
    pub async fn clean_up(&self) -> Result<(), Unreachable> {
        let mut after = None;
        loop {
            let page = self.bucket.list(&self.prefix, after.as_deref(), KEYS_PER_REQUEST).await?;
            let mut keys: Vec<String> = page.into_iter().map(|listed| listed.key).collect();
            self.bucket.delete(&keys).await?;
            // The second test ends the loop even if the store lists the same page for ever.
            if keys.len() < KEYS_PER_REQUEST || keys.last() <= after.as_ref() {
                return Ok(());
            }
            after = keys.pop();
        }
    }

    /// Where its objects are, under the store's own prefix.
    pub fn prefix(&self) -> &str {
        &self.prefix
    }

    async fn probe(&self) -> Result<(), Finding> {
        self.bucket.probe_under(&self.prefix).await.map_err(|error| match error {
            ProbeError::Unreachable(error) => error.into(),
            ProbeError::IgnoresConditions(how) => Finding::Unsafe(how.into()),
        })
    }

    /// Gives each round a key of its own. One unsafe round is proof; a pass needs half of them.
    async fn repeat(
        &self,
        name: &str,
        round: impl AsyncFn(String) -> Result<(), Finding>,
    ) -> Result<usize, Finding> {
        let rounds = (0..self.rounds).map(|number| round(self.key(name, number)));
        let outcomes: Vec<_> =
            stream::iter(rounds).buffer_unordered(ROUNDS_AT_ONCE).collect().await;
        let (mut faults, mut failures) = (Vec::new(), Vec::new());
        for outcome in outcomes {
            match outcome {
                Ok(()) => {}
                Err(Finding::Unsafe(fault)) => faults.push(fault),
                Err(Finding::Unknown(reason)) => failures.push(reason),
            }
        }
        let in_rounds = |reasons: &[String]| {
            format!("in {} of {} rounds; in the first, {}", reasons.len(), self.rounds, reasons[0])
        };
        if !faults.is_empty() {
            return Err(Finding::Unsafe(in_rounds(&faults)));
        }
        if failures.len() > self.rounds / 2 {
            return Err(Finding::Unknown(in_rounds(&failures)));
        }
        Ok(self.rounds - failures.len())
    }

    /// A store that is built on folders may sort these otherwise, or take two of them for one.
    async fn list_similar_keys(&self) -> Result<(), Finding> {
        let folder = format!("{}listings/", self.prefix);
        let keys = ["A", "a-b", "a.b", "a", "a_b", "ab"].map(|name| format!("{folder}{name}/key"));
        assert!(keys.is_sorted());
        try_join_all(keys.iter().map(|key| self.bucket.put(key, Bytes::new()))).await?;
        let all = self.bucket.list(&folder, None, KEYS_PER_REQUEST).await?;
        let is_in_order = all.iter().map(|listed| &listed.key).eq(&keys);
        require(is_in_order, "a listing was incomplete, or not in the order of the keys' bytes")?;
        let page = self.bucket.list(&folder, Some(&keys[1]), 2).await?;
        require(page == all[2..4], "a listing did not begin where it was asked to")
    }

    async fn store_large_object(&self) -> Result<(), Finding> {
        let (key, copy) = (self.key("large", 0), self.key("large", 1));
        // The period is prime, so a part that is read from the wrong place differs.
        let body: Bytes = (0..LARGE_PUT_BYTES + 1000).map(|offset| (offset % 251) as u8).collect();
        self.bucket.put(&key, body.clone()).await?;
        self.bucket.copy(&key, &copy, body.len() as u64).await?;
        let read = self.bucket.get_range(&copy, 0..body.len() as u64).await?;
        require(read == Some(body), "an object that was uploaded and copied did not read back")
    }

    fn key(&self, check: &str, number: usize) -> String {
        format!("{}{check}/{number:06}", self.prefix)
    }

    /// One request, which is neither retried nor hedged.
    async fn once<T>(
        &self,
        request: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        let reply = self.bucket.host.timeout(REQUEST_LIMIT, request).await;
        reply.unwrap_or_else(|_| Err(StoreError::Failed(NO_REPLY.into())))
    }
}

fn require(holds: bool, otherwise: &str) -> Result<(), Finding> {
    if holds { Ok(()) } else { Err(Finding::Unsafe(otherwise.into())) }
}
