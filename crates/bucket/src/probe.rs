//! Proof, before a process serves, that the store honours conditional writes.
//!
//! Some stores accept the headers and ignore them, which would let two owners write one log.
//! The probe takes two round trips, on keys of its own, so any number of nodes may run it at once.
//! A running process tests its own path to the store by a [`Trial`].

use bytes::Bytes;
use futures::FutureExt;

use crate::bucket::SINGLE_REQUEST_LIMIT;
use crate::trial::{MAX_BYTES, REFUSED_UNDER, Trial, WRITTEN_KEY};
use crate::{Bucket, Created, Precondition, Progress, StoreError, Swapped, Tag, Unreachable};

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
                let zeros = Bytes::from(vec![0; MAX_BYTES.min(*bytes) as usize]);
                let key = format!("{REFUSED_UNDER}{folder}/trial");
                let in_vain = || {
                    let never = Precondition::Matches(Tag("1".into()));
                    let is_answered = |outcome| match outcome {
                        Ok(_) | Err(StoreError::Refused) => Ok(()),
                        Err(error) => Err(error),
                    };
                    self.store.put(&key, Bytes::new(), never).map(is_answered).boxed()
                };
                let size = &Progress::default();
                if self.call(&self.kinds.conditional, &key, size, in_vain).await.is_err() {
                    return false;
                }
                let created = self.create(WRITTEN_KEY, zeros).await;
                let _ = self.delete(&[WRITTEN_KEY.into()]).await;
                !matches!(created, Created::Unknown(_))
            }
        }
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
