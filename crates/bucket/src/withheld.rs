//! Reads of objects whose customer's key is known to be refused.
//!
//! A store may word its refusal as a failure of its own. Retrying that would outlast every request, so that the namespace
//! could not even be deleted.

use std::collections::BTreeSet;

use parking_lot::Mutex;

/// Such a prefix also has objects under no key, and one failure of theirs must not pass for a refusal.
pub(crate) const TRIES: usize = 4;

/// The prefixes whose objects may be under such a key. Each ends with a slash.
#[derive(Default)]
pub(crate) struct RefusedPrefixes(Mutex<BTreeSet<String>>);

impl RefusedPrefixes {
    pub fn replace(&self, prefixes: impl IntoIterator<Item = String>) {
        *self.0.lock() = prefixes.into_iter().collect();
    }

    pub fn cover(&self, key: &str) -> bool {
        let prefixes = self.0.lock();
        key.match_indices('/').any(|(slash, _)| prefixes.contains(&key[..=slash]))
    }
}
