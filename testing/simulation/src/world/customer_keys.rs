//! Which objects are under customers' keys, and which of those keys the bucket refuses.

use std::collections::{BTreeMap, BTreeSet};

use freshet_bucket::StoreError;
use freshet_model::Encryption;
use parking_lot::Mutex;

#[derive(Default)]
pub struct CustomerKeys {
    by_object: Mutex<BTreeMap<String, Encryption>>,
    revoked: Mutex<BTreeSet<String>>,
}

impl CustomerKeys {
    pub fn set_revoked(&self, key: &str, is_revoked: bool) {
        tracing::info!(key, is_revoked, "a customer's key");
        let mut revoked = self.revoked.lock();
        _ = if is_revoked { revoked.insert(key.into()) } else { revoked.remove(key) };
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
        let mut all = self.by_object.lock();
        _ = if encryption.is_some() {
            all.insert(object.into(), encryption)
        } else {
            all.remove(object)
        };
    }
}
