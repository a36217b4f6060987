//! Reads of objects whose customer's key is known to be refused.
//!
//! A store may word its refusal as a failure of its own. Retrying that would outlast every request, so that the namespace
//! could not even be deleted.

use futures::FutureExt;

use crate::{Bucket, Unreachable};

/// Such a prefix also has objects under no key, and one failure of theirs must not pass for a refusal.
const TRIES: usize = 4;

impl Bucket {
    /// From now on, objects under just these `prefixes`, which end with a slash, may be under a key that is refused.
    pub fn expect_refusals(&self, prefixes: impl IntoIterator<Item = String>) {
        *self.refused_prefixes.lock() = prefixes.into_iter().collect();
    }

    /// Fails if `key` is under such a prefix, and is withheld.
    pub(crate) async fn check_not_withheld(&self, key: &str) -> Result<(), Unreachable> {
        if self.expects_refusal(key) && self.is_withheld(key).boxed().await? {
            return Err(Unreachable::under_failing_key());
        }
        Ok(())
    }

    fn expects_refusal(&self, key: &str) -> bool {
        let prefixes = self.refused_prefixes.lock();
        key.match_indices('/').any(|(slash, _)| prefixes.contains(&key[..=slash]))
    }

    /// Whether the store lists `key`, and keeps failing to give it out.
    async fn is_withheld(&self, key: &str) -> Result<bool, Unreachable> {
        for _ in 0..TRIES {
            if self.once(self.store.get(key, Some(0..1))).await.is_ok() {
                return Ok(false);
            }
        }
        Ok(self.list(key, None, 1).await?.iter().any(|it| it.key == key))
    }
}
