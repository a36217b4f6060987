//! Which tenant has had which prefix, kept in the bucket so that no restart forgets it.
//!
//! Each claim is an empty object whose name says it all, so one listing reads them.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::{Bucket, Unreachable};
use freshet_host::Host;
use freshet_model::Error;
use freshet_storage::list::list_all;
use freshet_storage::paths::PREFIXES;
use futures::{StreamExt, TryStreamExt, stream};

use crate::keys::{Claim, Keys, Tenant};

const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const CONCURRENT_WRITES: usize = 8;

impl Claim {
    fn key(&self) -> String {
        format!("{PREFIXES}{}-{:016x}", self.prefix, self.tenant.0)
    }

    fn parse(key: &str) -> Option<Self> {
        let (prefix, tenant) = key.strip_prefix(PREFIXES)?.rsplit_once('-')?;
        let tenant = Tenant(u64::from_str_radix(tenant, 16).ok()?);
        Some(Self { prefix: prefix.into(), tenant }).filter(|it| it.key() == key)
    }
}

/// A node's keys, and the claims that it knows to be in the bucket.
pub struct SavedClaims {
    keys: Keys,
    bucket: Bucket,
    saved: BTreeSet<Claim>,
}

impl SavedClaims {
    /// Reads the claims, and holds `keys` to them. Call it before any request is served.
    pub async fn apply_to(keys: Keys, bucket: Bucket) -> Result<Self, Error> {
        let listed = list_all(&bucket, PREFIXES).await?;
        let saved = listed.iter().filter_map(|it| Claim::parse(&it.key)).collect();
        keys.start_from(&saved);
        Ok(Self { keys, bucket, saved })
    }

    /// Saves the claims of each key file that is loaded. Runs for ever.
    pub async fn keep_up(mut self, host: Host) {
        loop {
            match self.save().await {
                Ok(()) => self.keys.loaded.notified().await,
                Err(error) => {
                    tracing::warn!(%error, "cannot save the tenants' prefixes");
                    host.sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }

    async fn save(&mut self) -> Result<(), Unreachable> {
        let [present, past, shared] = self.keys.claims();
        // A present tenant's goes first. A node that found only a past one's would take it for a newcomer.
        for mut claims in [present, past] {
            claims.retain(|claim| !self.saved.contains(claim));
            let bucket = &self.bucket;
            let put = |claim: Claim| async move {
                bucket.put(&claim.key(), Bytes::new()).await.map(|()| claim)
            };
            let mut puts = stream::iter(claims).map(put).buffer_unordered(CONCURRENT_WRITES);
            while let Some(claim) = puts.try_next().await? {
                self.saved.insert(claim);
            }
        }
        for claim in shared {
            if self.saved.contains(&claim) {
                self.bucket.delete(&[claim.key()]).await?;
                self.saved.remove(&claim);
            }
        }
        Ok(())
    }
}
