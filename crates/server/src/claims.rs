//! Which tenant has had which prefix, kept in the bucket so that no restart forgets it.
//!
//! Each claim is an empty object whose name says it all, so one listing reads them.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use freshet_api::PrefixHolder;
use freshet_bucket::Bucket;
use freshet_host::Host;
use freshet_model::Error;
use freshet_storage::errors::unreachable;
use freshet_storage::list::list_all;
use freshet_storage::paths::PREFIXES;
use futures::{StreamExt, TryStreamExt, stream};

use crate::keys::{Claim, Keys, Tenant};

/// How often a node looks for new claims, which a restore brings.
const READ_INTERVAL: Duration = Duration::from_secs(10);
const SHARED: &str = ".shared";
const CONCURRENT_WRITES: usize = 8;

impl Claim {
    fn key(&self) -> String {
        let terms = if self.is_exclusive { "" } else { SHARED };
        let heir = if self.handovers == 0 { String::new() } else { format!(".{}", self.handovers) };
        format!("{PREFIXES}{}-{:016x}{heir}{terms}", self.prefix, self.tenant.0)
    }

    fn parse(key: &str) -> Option<Self> {
        let (prefix, tenant) = key.strip_prefix(PREFIXES)?.rsplit_once('-')?;
        let tenant = tenant.trim_end_matches(SHARED);
        let (tenant, handovers) = tenant.split_once('.').unwrap_or((tenant, "0"));
        let (tenant, handovers) =
            (Tenant(u64::from_str_radix(tenant, 16).ok()?), handovers.parse().ok()?);
        Some(Self {
            prefix: prefix.into(),
            tenant,
            is_exclusive: !key.ends_with(SHARED),
            handovers,
        })
        .filter(|it| it.key() == key)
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
        let saved = read(&bucket).await?;
        keys.start_from(&saved);
        Ok(Self { keys, bucket, saved })
    }

    /// Saves the claims of each key file that is loaded, and applies those that others save. Runs for ever.
    pub async fn keep_up(mut self, host: Host) {
        loop {
            if let Err(error) = self.save().await.and(self.refresh().await) {
                tracing::warn!(%error, "cannot save or read the tenants' prefixes");
            }
            let _ = host.timeout(READ_INTERVAL, self.keys.loaded.notified()).await;
        }
    }

    /// Copies the claims from one bucket to another. It gives the time that nodes there need to apply them.
    pub async fn copy(from: &Bucket, to: &Bucket) -> Result<Duration, Error> {
        let claims = Vec::from_iter(read(from).await?);
        let is_news = !claims.is_empty() && add(to, &claims, &mut read(to).await?).await?;
        Ok(if is_news { 2 * READ_INTERVAL } else { Duration::ZERO })
    }

    /// The last holders of every prefix, in its order.
    pub async fn holders(bucket: &Bucket) -> Result<Vec<PrefixHolder>, Error> {
        Ok(last_holders(&Vec::from_iter(read(bucket).await?)))
    }

    async fn refresh(&mut self) -> Result<(), Error> {
        let mut found = read(&self.bucket).await?;
        if !found.is_subset(&self.saved) {
            self.keys.learn(&found);
            self.saved.append(&mut found);
        }
        Ok(())
    }

    async fn save(&mut self) -> Result<(), Error> {
        let [past, present] = self.keys.claims();
        // A present tenant's goes first. A node that found only a past one's would take it for a newcomer.
        add(&self.bucket, &present, &mut self.saved).await?;
        add(&self.bucket, &past, &mut self.saved).await?;
        for claim in present.into_iter().filter(|it| !it.is_exclusive) {
            let given_up = Claim { is_exclusive: true, ..claim };
            if self.saved.contains(&given_up) {
                self.bucket.delete(&[given_up.key()]).await.map_err(unreachable)?;
                self.saved.remove(&given_up);
            }
        }
        Ok(())
    }
}

/// The `claims` are in order.
fn last_holders(claims: &[Claim]) -> Vec<PrefixHolder> {
    let mut holders = Vec::new();
    for alike in claims.chunk_by(|one, next| one.prefix == next.prefix) {
        let most = alike.iter().map(|it| it.handovers).max();
        let last = alike.iter().filter(|it| Some(it.handovers) == most);
        holders.extend(last.map(|it| PrefixHolder {
            prefix: it.prefix.clone(),
            tenant: it.tenant.0,
            allows_overlap: !it.is_exclusive,
        }));
    }
    holders
}

async fn read(bucket: &Bucket) -> Result<BTreeSet<Claim>, Error> {
    Ok(list_all(bucket, PREFIXES).await?.iter().filter_map(|it| Claim::parse(&it.key)).collect())
}

/// Stores those of `claims` that are not among the `saved`, and says whether there were any.
async fn add(
    bucket: &Bucket,
    claims: &[Claim],
    saved: &mut BTreeSet<Claim>,
) -> Result<bool, Error> {
    let new = Vec::from_iter(claims.iter().filter(|it| !saved.contains(it)).cloned());
    let has_any = !new.is_empty();
    let put =
        |claim: Claim| async move { bucket.put(&claim.key(), Bytes::new()).await.map(|()| claim) };
    let mut puts = stream::iter(new).map(put).buffer_unordered(CONCURRENT_WRITES);
    while let Some(claim) = puts.try_next().await.map_err(unreachable)? {
        saved.insert(claim);
    }
    Ok(has_any)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prefix_that_was_handed_over_is_its_heirs_alone() {
        let keys =
            ["a.-0000000000000001", "a.-0000000000000002.1.shared", "b.-0000000000000003.shared"];
        let claims = keys.map(|key| Claim::parse(&format!("{PREFIXES}{key}")).unwrap());
        let holders =
            last_holders(&claims).into_iter().map(|it| (it.prefix, it.tenant, it.allows_overlap));
        assert_eq!(Vec::from_iter(holders), [("a.".into(), 2, true), ("b.".into(), 3, true)]);
    }
}
