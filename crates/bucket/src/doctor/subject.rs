//! What the checks share: the store under test, and the two ways in which it can fail one.

use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::attempts::NO_REPLY;
use crate::{Bucket, Precondition, StoreError, Tag, Unreachable};

/// Some stores take only one write a second to a key, and would turn a sooner one away.
pub(super) const PAUSE_BEFORE_REWRITING: Duration = Duration::from_millis(1100);
/// A store that queues the writers of one key can take many seconds over the last of them.
const REQUEST_LIMIT: Duration = Duration::from_secs(30);
/// One refusal would otherwise have all the checks made again.
const MAX_THROTTLED_WRITES: usize = 8;
const THROTTLED_PAUSE: Duration = Duration::from_millis(500);

/// Why a check, or one round of it, did not pass. The worse comes first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Finding {
    /// The store did this, which a sound one never does.
    Unsafe(String),
    /// Too many requests failed, for this reason, to tell.
    Unknown(String),
}

impl From<Unreachable> for Finding {
    fn from(Unreachable { reason, .. }: Unreachable) -> Self {
        Self::Unknown(reason)
    }
}

/// The store under test.
pub(super) struct Subject {
    pub bucket: Bucket,
    /// The start of every key that the checks use.
    pub prefix: String,
    /// How many write or read one key at once.
    pub clients: usize,
    /// Whether there is time and memory for large objects, and for one listing after another.
    pub is_thorough: bool,
    /// The wait between two writes of one key.
    pub pause: Duration,
    /// Every key that a check has been given, so that they can be deleted without a listing.
    pub keys: Mutex<Vec<String>>,
}

impl Subject {
    pub(super) fn key(&self, check: &str, number: usize) -> String {
        self.key_named(&format!("{check}/{number:06}/key"))
    }

    pub(super) fn key_named(&self, name: &str) -> String {
        let key = format!("{}{name}", self.prefix);
        self.keys.lock().push(key.clone());
        key
    }

    /// A write to a key that is deleted afterwards. It is sent again only if it is told to slow down: an attempt that
    /// was given up could land after the deletion, and would rightly bring the key back.
    pub(super) async fn write_once(
        &self,
        key: &str,
        body: Bytes,
        when: Precondition,
    ) -> Result<Tag, Finding> {
        let write = || self.once(self.bucket.store.put(key, body.clone(), when.clone()));
        let (host, mut reply) = (&self.bucket.host, write().await);
        for _ in 0..MAX_THROTTLED_WRITES {
            let Err(StoreError::Throttled(_)) = reply else { break };
            host.sleep(host.jitter(THROTTLED_PAUSE)).await;
            reply = write().await;
        }
        reply.map_err(|error| Finding::Unknown(error.to_string()))
    }

    /// One request, which is neither retried nor hedged.
    pub(super) async fn once<T>(
        &self,
        request: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        let reply = self.bucket.host.timeout(REQUEST_LIMIT, request).await;
        reply.unwrap_or_else(|_| Err(StoreError::Failed(NO_REPLY.into())))
    }
}

pub(super) fn require(holds: bool, otherwise: &str) -> Result<(), Finding> {
    if holds { Ok(()) } else { Err(Finding::Unsafe(otherwise.into())) }
}
