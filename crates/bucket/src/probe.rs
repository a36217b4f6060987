//! Proof, before a process serves, that the store honours conditional writes.
//!
//! Some stores accept the headers and ignore them, which would let two owners write one log.
//! The probe takes two round trips, on keys of its own, so any number of nodes may run it at once.
//! A running process tests its own path to the store by a [`Trial`].

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, select_ok, try_join_all};

use crate::bucket::SINGLE_REQUEST_LIMIT;
use crate::trial::{MAX_BYTES, REFUSED_UNDER, Trial, WRITTEN_KEY};
use crate::{Bucket, Created, Precondition, Progress, StoreError, Swapped, Tag, Unreachable};

/// A store that fails half of all requests answers so many in a row once in 256 times.
const SINGLE_ATTEMPTS: usize = 8;
const SINGLE_ATTEMPT_LIMIT: Duration = Duration::from_secs(1);

/// Why the store cannot be relied on.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ProbeError {
    /// Nothing was learnt. Try again.
    #[error(transparent)]
    Unreachable(#[from] Unreachable),
    /// Trying again will not help until somebody changes the credentials, or what they allow.
    #[error(
        "the bucket rejects our credentials; check the keys, their permissions and the clock: {0}"
    )]
    Denied(String),
    /// The store must not be used.
    #[error("the bucket does not honour conditional writes: {0}")]
    IgnoresConditions(&'static str),
    /// The store must not be used, since it has failed another of the [doctor's](crate::doctor) checks.
    #[error("the store is not safe: {0}. Once it is mended, run `freshet doctor`")]
    Unsafe(String),
}

impl Bucket {
    /// Whether the bucket serves `trial`, within the usual retries.
    pub async fn passes(&self, trial: &Trial) -> bool {
        match trial {
            Trial::Read { key } => self.get_range(key, 0..MAX_BYTES).await.is_ok(),
            Trial::Write { folder, bytes } => {
                let passes = self.passes_write(folder, *bytes).await;
                self.link.monitor.lock().failed_trial = (!passes).then(|| trial.clone());
                passes
            }
        }
    }

    /// Whether it passes, and not by luck or by retries, as it may with a bucket that fails most requests.
    pub async fn passes_every_time(&self, trial: &Trial) -> bool {
        let attempts = || try_join_all(self.single_attempts(trial));
        // A store that throttles has no requests to spare.
        !self.is_throttled()
            && matches!(self.host.timeout(SINGLE_ATTEMPT_LIMIT, attempts()).await, Ok(Ok(_)))
            && self.passes(trial).await
    }

    /// Whether none of several requests like `trial` is answered. That is known much sooner than that it does not pass.
    pub async fn fails_every_time(&self, trial: &Trial) -> bool {
        let first_answer = select_ok(self.single_attempts(trial));
        !matches!(self.host.timeout(SINGLE_ATTEMPT_LIMIT, first_answer).await, Ok(Ok(_)))
    }

    fn single_attempts<'a>(
        &'a self,
        trial: &'a Trial,
    ) -> impl Iterator<Item = BoxFuture<'a, Result<(), StoreError>>> {
        (0..SINGLE_ATTEMPTS).map(move |number| match trial {
            Trial::Read { key } => {
                self.store.get(key, Some(0..1)).map(|reply| reply.map(drop)).boxed()
            }
            Trial::Write { folder, .. } => {
                self.put_in_vain(format!("{REFUSED_UNDER}{folder}/trial-{number}"))
            }
        })
    }

    async fn passes_write(&self, folder: &str, bytes: u64) -> bool {
        let key = format!("{REFUSED_UNDER}{folder}/trial");
        let in_vain = || self.put_in_vain(key.clone());
        if self.call(&self.kinds.conditional, &key, &Progress::default(), in_vain).await.is_err() {
            return false;
        }
        let zeros = Bytes::from(vec![0; MAX_BYTES.min(bytes) as usize]);
        let created = self.create(WRITTEN_KEY, zeros).await;
        let _ = self.delete(&[WRITTEN_KEY.into()]).await;
        !matches!(created, Created::Unknown(_))
    }

    /// One PUT whose condition cannot hold. It succeeds if the store says so.
    fn put_in_vain(&self, key: String) -> BoxFuture<'_, Result<(), StoreError>> {
        let never = Precondition::Matches(Tag("1".into()));
        Box::pin(async move {
            match self.store.put(&key, Bytes::new(), never).await {
                Ok(_) | Err(StoreError::Refused) => Ok(()),
                Err(error) => Err(error),
            }
        })
    }

    /// Proves that the store honours conditional writes.
    pub async fn probe(&self) -> Result<(), ProbeError> {
        self.probe_under(&format!("probes/{:032x}-", self.host.token())).await
    }

    pub(crate) async fn probe_under(&self, prefix: &str) -> Result<(), ProbeError> {
        // One key for each check: some stores allow a key only one write a second.
        let keys = ["taken", "stale", "current"].map(|check| format!("{prefix}{check}"));
        let verdict = self.check_conditions(&keys).await;
        // Only after the calls' retries, since new keys and rights take a few seconds to spread.
        if matches!(verdict, Err(ProbeError::Unreachable(_))) {
            let denial = self.store.denies_writing(&keys[0]);
            if let Ok(Some(reason)) = self.host.timeout(SINGLE_REQUEST_LIMIT, denial).await {
                return Err(ProbeError::Denied(reason));
            }
        }
        self.clean_up_after(verdict, keys.into()).await
    }

    /// Deletes the `keys` that led to a `verdict`, in the background unless the process is about to end.
    pub(crate) async fn clean_up_after(
        &self,
        verdict: Result<(), ProbeError>,
        keys: Vec<String>,
    ) -> Result<(), ProbeError> {
        let bucket = self.clone();
        let clean_up = async move {
            if let Err(error) = bucket.delete(&keys).await {
                tracing::debug!(%error, "could not delete the probe's objects");
            }
        };
        match verdict {
            Err(ProbeError::IgnoresConditions(_) | ProbeError::Unsafe(_)) => clean_up.await,
            _ => self.host.detach(clean_up),
        }
        verdict
    }

    async fn check_conditions(
        &self,
        [taken, stale, current]: &[String; 3],
    ) -> Result<(), ProbeError> {
        let (foreign_tag, _, tag) =
            tokio::try_join!(biased; self.plant(taken), self.plant(stale), self.plant(current))?;
        let swap = async {
            match self.swap(current, Some(&tag), Bytes::from_static(b"swapped")).await {
                Swapped::Saved(_) => Ok(()),
                Swapped::NotSaved => Err(ProbeError::IgnoresConditions("it lost a write")),
                Swapped::Unknown(error) => Err(error.into()),
            }
        };
        tokio::try_join!(
            biased;
            self.expect_refusal(taken, Precondition::Absent, "If-None-Match overwrote an object"),
            self.expect_refusal(stale, Precondition::Matches(foreign_tag), "If-Match accepted a wrong ETag"),
            swap,
        )?;
        Ok(())
    }

    async fn plant(&self, key: &str) -> Result<Tag, ProbeError> {
        match self.create(key, Bytes::copy_from_slice(key.as_bytes())).await {
            Created::Ours(tag) => Ok(tag),
            Created::Theirs(_) => Err(ProbeError::IgnoresConditions("it returned other bytes")),
            Created::Unknown(error) => Err(error.into()),
        }
    }

    pub(crate) async fn expect_refusal(
        &self,
        key: &str,
        when: Precondition,
        otherwise: &'static str,
    ) -> Result<(), ProbeError> {
        let attempt = || {
            let put = self.store.put(key, Bytes::from_static(b"forbidden"), when.clone());
            put.map(|reply| match reply {
                Ok(_) => Ok(Err(ProbeError::IgnoresConditions(otherwise))),
                Err(StoreError::Refused) => Ok(Ok(())),
                Err(failure) => Err(failure),
            })
            .boxed()
        };
        self.call(&self.kinds.conditional, key, &Progress::default(), attempt).await?
    }
}
