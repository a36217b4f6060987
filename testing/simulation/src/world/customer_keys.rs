//! Which objects are under customers' keys, and which of those keys the bucket refuses.

use std::collections::{BTreeMap, BTreeSet};

use freshet_bucket::StoreError;
use freshet_model::Encryption;
use parking_lot::Mutex;

/// How the reads of some objects fail, without a word about their key.
#[derive(Clone, Copy, Debug)]
pub enum ReadFailure {
    /// Each gets a 503, with this chance.
    Unavailable(f64),
    /// None is ever answered.
    Hang,
}

#[derive(Default)]
pub struct CustomerKeys {
    by_object: Mutex<BTreeMap<String, Encryption>>,
    revoked: Mutex<BTreeSet<String>>,
    failing: Mutex<BTreeMap<String, ReadFailure>>,
}

impl CustomerKeys {
    pub fn set_revoked(&self, key: &str, is_revoked: bool) {
        tracing::info!(key, is_revoked, "a customer's key");
        let mut revoked = self.revoked.lock();
        _ = if is_revoked { revoked.insert(key.into()) } else { revoked.remove(key) };
    }

    /// Fails the reads of just those objects under `prefix` that are now under a key, as if its version were disabled.
    pub fn set_failing(&self, prefix: &str, failure: Option<ReadFailure>) {
        let all = self.by_object.lock();
        let objects = all.keys().filter(|it| it.starts_with(prefix));
        *self.failing.lock() = objects.filter_map(|it| Some((it.clone(), failure?))).collect();
    }

    pub(super) fn failure_of(&self, object: &str) -> Option<ReadFailure> {
        self.failing.lock().get(object).copied()
    }

    pub(super) fn check(&self, encryption: &Encryption) -> Result<(), StoreError> {
        match encryption {
            Some(key) if self.revoked.lock().contains(key.name.as_str()) => {
                Err(StoreError::KeyRefused("the key is disabled".into()))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn check_read(&self, object: &str) -> Result<(), StoreError> {
        self.check(self.by_object.lock().get(object).unwrap_or(&None))
    }

    pub(super) fn note_written(&self, object: &str, encryption: Encryption) {
        self.failing.lock().remove(object);
        let mut all = self.by_object.lock();
        _ = if encryption.is_some() {
            all.insert(object.into(), encryption)
        } else {
            all.remove(object)
        };
    }
}
