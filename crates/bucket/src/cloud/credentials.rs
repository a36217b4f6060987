//! Credentials that are renewed in the background.
//!
//! The library renews them in the path of a request, five minutes before they expire, and fails the
//! request if it cannot. A short fault of the credential service would then stop every node at once,
//! though their keys were still good. Here requests use the last credentials that were obtained, and
//! it is for the store to say when those have expired.

use std::fmt;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use freshet_host::{Backoff, vital};
use metrics::counter;
use object_store::{CredentialProvider, Error, Result};
use parking_lot::RwLock;

/// The library answers from its own cache until it is time to renew.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(10));
const MAX_RENEWAL_TIME: Duration = Duration::from_secs(20);

type Source<T> = Arc<dyn CredentialProvider<Credential = T>>;

pub(super) struct Renewed<T> {
    source: Source<T>,
    latest: RwLock<Option<Arc<T>>>,
    this: Weak<Self>,
}

impl<T: Send + Sync + 'static> Renewed<T> {
    pub(super) fn from(source: &Source<T>) -> Source<T> {
        let source = source.clone();
        Arc::new_cyclic(|this| Self { source, latest: RwLock::new(None), this: this.clone() })
    }

    /// Runs for as long as the client exists.
    async fn keep_renewing(this: Weak<Self>) {
        let mut backoff = BACKOFF;
        while let Some(renewed) = this.upgrade() {
            let renewal = tokio::time::timeout(MAX_RENEWAL_TIME, renewed.source.get_credential());
            let pause = match renewal.await.unwrap_or_else(|late| Err(unavailable(late))) {
                Ok(credential) => {
                    *renewed.latest.write() = Some(credential);
                    backoff = BACKOFF;
                    CHECK_INTERVAL
                }
                Err(error) => {
                    tracing::warn!(%error, "could not renew the bucket's credentials");
                    counter!("freshet_bucket_credential_failures_total").increment(1);
                    backoff.next_pause()
                }
            };
            drop(renewed);
            tokio::time::sleep(pause).await;
        }
    }
}

#[async_trait]
impl<T: Send + Sync + 'static> CredentialProvider for Renewed<T> {
    type Credential = T;

    async fn get_credential(&self) -> Result<Arc<T>> {
        if let Some(latest) = &*self.latest.read() {
            return Ok(latest.clone());
        }
        let first = self.source.get_credential().await.map_err(unavailable)?;
        if self.latest.write().replace(first.clone()).is_none() {
            tokio::spawn(vital::finite_task("credentials", Self::keep_renewing(self.this.clone())));
        }
        Ok(first)
    }
}

/// Shows no secret.
impl<T> fmt::Debug for Renewed<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Renewed")
    }
}

pub(super) fn unavailable(reason: impl fmt::Display) -> Error {
    let source = format!("no credentials could be obtained: {reason}").into();
    Error::Generic { store: "credentials", source }
}
