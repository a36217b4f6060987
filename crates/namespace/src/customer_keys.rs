//! The customers' keys of whatever this node holds, and whether the store still accepts each.
//!
//! Revoking a key stops the store from serving its objects, but caches would go on answering. So each key has a tiny
//! *canary* object, which is read before a namespace is opened, and then every few seconds for as long as anything of
//! one may be here.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::Bucket;
use freshet_host::{Host, Instant};
use freshet_model::{CustomerKey, Encryption, Error, Name};
use freshet_storage::canary;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// How often each key is tried.
pub const KEY_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// One for each node.
pub struct CustomerKeys {
    host: Host,
    bucket: Bucket,
    /// How long after a namespace was last noted something of it may still be cached.
    memory: Duration,
    known: Mutex<BTreeMap<Arc<CustomerKey>, Known>>,
    first_noted: Notify,
}

#[derive(Default)]
struct Known {
    /// The namespaces under the key, with when each was last noted.
    namespaces: BTreeMap<Name, Instant>,
    /// When the store last accepted it, unless it has refused it since.
    accepted_at: Option<Instant>,
    /// Whether that has included a write.
    can_write: bool,
}

impl CustomerKeys {
    pub(crate) fn new(host: Host, bucket: Bucket, memory: Duration) -> Self {
        Self { host, bucket, memory, known: Mutex::default(), first_noted: Notify::new() }
    }

    /// Notes that a namespace is open or cached here.
    pub fn note(&self, name: &Name, encryption: &Encryption) {
        if let Some(key) = encryption {
            let mut known = self.known.lock();
            known.entry(key.clone()).or_default().namespaces.insert(name.clone(), self.host.now());
            self.first_noted.notify_one();
        }
    }

    /// Notes the namespace, and fails unless the store has lately let this node read under its key.
    pub(crate) async fn check_readable(&self, name: &Name, key: &Encryption) -> Result<(), Error> {
        self.check(name, key, false).await
    }

    /// The same for writing. A write that the store refuses half way is of unknown outcome, and this spares it that.
    pub(crate) async fn check_writable(&self, name: &Name, key: &Encryption) -> Result<(), Error> {
        self.check(name, key, true).await
    }

    async fn check(&self, name: &Name, encryption: &Encryption, writes: bool) -> Result<(), Error> {
        let Some(key) = encryption else { return Ok(()) };
        let is_vouched_for = |known: &Known| {
            known.accepted_at.is_some_and(|at| self.host.now() < at + 2 * KEY_CHECK_INTERVAL)
                && (known.can_write || !writes)
        };
        let is_known = self.known.lock().get(key).is_some_and(is_vouched_for);
        let tried = if is_known { Ok(()) } else { Box::pin(self.try_key(key, writes)).await };
        // A client can make up any number of keys to write under, which must not all be watched.
        if tried.is_ok() || !writes {
            self.note(name, encryption);
        }
        tried
    }

    /// Asks the store now.
    pub async fn try_key(&self, key: &Arc<CustomerKey>, writes: bool) -> Result<(), Error> {
        let sent = self.host.now();
        let tried = canary::try_key(&self.bucket, key, writes).await;
        match tried {
            Ok(()) => {
                let mut all = self.known.lock();
                let known = all.entry(key.clone()).or_default();
                (known.accepted_at, known.can_write) = (Some(sent), known.can_write || writes);
            }
            Err(Error::KeyRefused(_)) => self.note_refusal(key),
            Err(_) => {}
        }
        tried
    }

    /// Makes the next check ask the store.
    pub(crate) fn note_refusal(&self, key: &CustomerKey) {
        if let Some(known) = self.known.lock().get_mut(key) {
            (known.accepted_at, known.can_write) = (None, false);
        }
    }

    /// Waits until some key is in use, and gives each with its namespaces.
    pub async fn in_use(&self) -> Vec<(Arc<CustomerKey>, Vec<Name>)> {
        while self.known.lock().is_empty() {
            self.first_noted.notified().await;
        }
        let (mut all, now) = (self.known.lock(), self.host.now());
        all.retain(|_, known| {
            known.namespaces.retain(|_, noted_at| now < *noted_at + self.memory);
            !known.namespaces.is_empty()
        });
        let names = |known: &Known| known.namespaces.keys().cloned().collect();
        all.iter().map(|(key, known)| (key.clone(), names(known))).collect()
    }
}
