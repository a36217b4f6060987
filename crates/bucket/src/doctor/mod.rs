//! Tests a store for all that Freshet assumes of it: thoroughly for `freshet doctor`, and
//! [briefly](check_at_start) before a process serves.
//!
//! Some stores honour one client's conditions and still lose data: they check a condition and then write
//! as two steps, or answer reads from a cache. Only contention and repetition show that.
//!
//! A store is called unsafe only for a reply that no sound store could give, so one that is merely
//! slow or unreliable never is. The converse does not hold: a rare fault can go unseen.

mod digests;
mod freshness;
mod latency;
mod listings;
mod races;
mod subject;
mod verdict;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};

use crate::bucket::LARGE_PUT_BYTES;
use crate::store::KEYS_PER_REQUEST;
use crate::{Bucket, ProbeError, Unreachable};

pub use latency::Timing;
pub use subject::Finding;
use subject::{PAUSE_BEFORE_REWRITING, Subject, require};

const ROUNDS_AT_ONCE: usize = 25;
/// Enough to see a fault that most requests meet. With these a start makes about 170 small requests.
const ROUNDS_AT_START: usize = 4;
const CLIENTS_AT_START: usize = 3;

/// One thing that Freshet needs of a store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Check {
    /// A write whose condition is false is refused.
    Conditions,
    /// Of several conditional writes that race, just one is applied.
    Races,
    /// Reads and listings show every write and deletion that was acknowledged before them.
    Freshness,
    /// Paging through a listing gives every key once, and those of one folder in order.
    Listings,
    /// A write that does not match its digest is refused, and a large one keeps its condition.
    Digests,
    /// An object that is uploaded in parts, and then copied, reads back the same.
    LargeObjects,
}

impl Check {
    /// Every check, with its name in reports.
    pub const ALL: [(Self, &str); 6] = [
        (Self::Conditions, "conditional writes"),
        (Self::Races, "racing writes"),
        (Self::Freshness, "reads after writes"),
        (Self::Listings, "listings"),
        (Self::Digests, "damaged writes"),
        (Self::LargeObjects, "large objects"),
    ];
}

/// Runs all checks side by side, with few rounds and small objects, and looks for the doctor's verdict.
/// That takes about as long as one listing and two writes, or eight writes if that is longer.
///
/// Say so if an earlier call `has_failed`: the store may want more time between two writes of a key.
pub async fn check_at_start(bucket: &Bucket, has_failed: bool) -> Result<(), ProbeError> {
    let mut doctor = Doctor::new(bucket.clone(), ROUNDS_AT_START, CLIENTS_AT_START);
    doctor.subject.is_thorough = false;
    if !has_failed {
        doctor.subject.pause = bucket.store.rewrite_interval();
    }
    Box::pin(doctor.check_all()).await
}

/// Runs checks under a prefix of its own, so it may share a store with a running cluster.
pub struct Doctor {
    subject: Subject,
    rounds: usize,
}

impl Doctor {
    /// Repeats each check that depends on timing for `rounds`, with `clients` on one key at once.
    pub fn new(bucket: Bucket, rounds: usize, clients: usize) -> Self {
        assert!(rounds >= 1 && clients >= 2, "a race needs two writers");
        let prefix = format!("probes/{:032x}-doctor/", bucket.host.token());
        let (pause, keys) = (PAUSE_BEFORE_REWRITING, Default::default());
        Self {
            subject: Subject { bucket, prefix, clients, is_thorough: true, pause, keys },
            rounds,
        }
    }

    async fn check_all(self) -> Result<(), ProbeError> {
        let bucket = self.subject.bucket.clone();
        let others = Check::ALL.into_iter().filter(|(check, _)| *check != Check::Conditions);
        let others = Vec::from_iter(others.map(|(check, _)| self.check(check)));
        let others = async {
            let (found, on_record) = tokio::join!(biased; join_all(others), verdict::load(&bucket));
            let on_record =
                on_record.map_or_else(|it| Some(it.into()), |it| it.map(Finding::Unsafe));
            Ok(found.into_iter().filter_map(Result::err).chain(on_record).min())
        };
        // A wrong address or key shows soonest in the probe, which also tells the two apart.
        let probe = bucket.probe_under(&self.subject.prefix);
        let outcome = tokio::try_join!(biased; probe, others).and_then(|((), worst)| match worst {
            Some(Finding::Unsafe(fault)) => Err(ProbeError::Unsafe(fault)),
            Some(Finding::Unknown(reason)) => Err(Unreachable::new(reason).into()),
            None => Ok(()),
        });
        bucket.clean_up_after(outcome, self.subject.keys.into_inner()).await
    }

    /// Leaves word in the store of the `fault` that was found, so that no process starts on it. Without a
    /// fault, it takes any earlier word away.
    pub async fn record(&self, fault: Option<&str>) -> Result<(), Unreachable> {
        verdict::save(&self.subject.bucket, fault).await
    }

    /// Gives the number of rounds that the store passed.
    pub async fn check(&self, check: Check) -> Result<usize, Finding> {
        let subject = &self.subject;
        match check {
            Check::Conditions => self.probe().await.map(|()| 1),
            Check::Races => self.repeat("races", |key| races::round(subject, key)).await,
            Check::Freshness => {
                self.repeat("freshness", |key| freshness::round(subject, key)).await
            }
            Check::Listings => listings::check(subject).await.map(|()| 1),
            Check::Digests => digests::check(subject).await.map(|()| 1),
            Check::LargeObjects if !subject.is_thorough => Ok(0),
            Check::LargeObjects => self.store_large_object().await.map(|()| 1),
        }
    }

    /// Whether the checks so far show that the store keeps what is replaced or deleted.
    pub async fn keeps_versions(&self) -> Result<bool, Unreachable> {
        self.subject.bucket.keeps_versions().await
    }

    /// Times single requests of each kind, with no retries or hedging.
    pub async fn time_requests(&self) -> Vec<Timing> {
        latency::measure(&self.subject).await
    }

    /// Deletes the objects that the checks made.
    pub async fn clean_up(&self) -> Result<(), Unreachable> {
        let mut after = None;
        loop {
            let page = self
                .subject
                .bucket
                .list(&self.subject.prefix, after.as_deref(), KEYS_PER_REQUEST)
                .await?;
            let mut keys: Vec<String> = page.into_iter().map(|listed| listed.key).collect();
            self.subject.bucket.delete(&keys).await?;
            // The second test ends the loop even if the store lists the same page for ever.
            if keys.len() < KEYS_PER_REQUEST || keys.last() <= after.as_ref() {
                return Ok(());
            }
            after = keys.pop();
        }
    }

    /// Where its objects are, under the store's own prefix.
    pub fn prefix(&self) -> &str {
        &self.subject.prefix
    }

    async fn probe(&self) -> Result<(), Finding> {
        self.subject.bucket.probe_under(&self.subject.prefix).await.map_err(|error| match error {
            ProbeError::Unreachable(error) => error.into(),
            ProbeError::Denied(reason) => Unreachable::new(reason).into(),
            ProbeError::IgnoresConditions(how) => Finding::Unsafe(how.into()),
            ProbeError::Unsafe(fault) => Finding::Unsafe(fault),
        })
    }

    /// Gives each round a key of its own. One unsafe round is proof; a pass needs half of them.
    async fn repeat<Round: Future<Output = Result<(), Finding>>>(
        &self,
        name: &str,
        round: impl Fn(String) -> Round,
    ) -> Result<usize, Finding> {
        let rounds = (0..self.rounds).map(|number| round(self.subject.key(name, number)));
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

    async fn store_large_object(&self) -> Result<(), Finding> {
        let (key, copy) = (self.subject.key("large", 0), self.subject.key("large", 1));
        // The period is prime, so a part that is read from the wrong place differs.
        let body: Bytes = (0..LARGE_PUT_BYTES + 1000).map(|offset| (offset % 251) as u8).collect();
        self.subject.bucket.put(&key, body.clone()).await?;
        self.subject.bucket.copy(&key, &copy, body.len() as u64).await?;
        let read = self.subject.bucket.get_range(&copy, 0..body.len() as u64).await?;
        require(read == Some(body), "an object that was uploaded and copied did not read back")
    }
}
