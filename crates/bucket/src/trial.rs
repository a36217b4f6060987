//! Trials: harmless requests that are like one which has failed, and that any process can make.
//!
//! A process may fail only some of its requests, such as the large ones behind a wrong MTU. Its peers may
//! have had no such request to make, so that they are well shows nothing. Only the same trial, failing here
//! and passing there, shows that the fault is this process's own.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Bucket, Created, Unreachable};

/// No namespace has this name. Each key under it is deleted at once, or else by the next trial.
const WRITTEN_UNDER: &str = "namespaces/~check/";
/// Enough for any limit on packets, and for the usual limit of a proxy on bodies.
const MAX_BYTES: u64 = 2 << 20;

/// A request that stands for one which failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trial {
    /// Reads the start of the same object.
    Read {
        /// The object's.
        key: String,
    },
    /// Stores zeros in the same folder of a namespace that does not exist.
    Write {
        /// Such as `log`.
        folder: String,
        /// The size of the object that was not stored.
        bytes: u64,
    },
}

impl Trial {
    pub(crate) fn of_read(key: &str) -> Option<Self> {
        folder_of(key).map(|_| Self::Read { key: key.into() })
    }

    pub(crate) fn of_write(key: &str, bytes: usize) -> Option<Self> {
        Some(Self::Write { folder: folder_of(key)?.into(), bytes: bytes as u64 })
    }
}

/// `None` unless `key` is that of a namespace's data.
fn folder_of(key: &str) -> Option<&str> {
    let in_namespace = key.strip_prefix("namespaces/").filter(|_| !key.starts_with(WRITTEN_UNDER));
    in_namespace?.split('/').nth(1)
}

impl Bucket {
    /// The trial for the last request that has failed since this was last called.
    pub fn take_trial(&self) -> Option<Trial> {
        self.link.monitor.lock().trial.take()
    }

    /// Whether the bucket serves `trial`, within the usual retries.
    pub async fn passes(&self, trial: &Trial) -> bool {
        match trial {
            Trial::Read { key } => self.get_range(key, 0..MAX_BYTES).await.is_ok(),
            Trial::Write { folder, bytes } => {
                let key = format!("{WRITTEN_UNDER}{folder}/trial");
                let zeros = Bytes::from(vec![0; MAX_BYTES.min(*bytes) as usize]);
                let created = self.create(&key, zeros).await;
                let _ = self.delete(&[key]).await;
                !matches!(created, Created::Unknown(_))
            }
        }
    }

    /// Passes a call's `outcome` on, and keeps its `trial` if it has failed.
    pub(crate) fn note_outcome<T>(
        &self,
        outcome: Result<T, Unreachable>,
        trial: impl FnOnce() -> Option<Trial>,
    ) -> Result<T, Unreachable> {
        if let Some(trial) = outcome.is_err().then(trial).flatten() {
            self.link.monitor.lock().trial = Some(trial);
        }
        outcome
    }
}
