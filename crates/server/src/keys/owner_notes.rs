//! Reads the notes that releases before tenants' ids left in the bucket, of who had which prefix.
//!
//! No new note is ever made. But a note may be the only trace of a customer whose entry has been deleted and
//! whose rows have not, so to ignore it would open those rows to a neighbour's shorter prefix.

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

use super::Keys;
use super::shared_space::Holders;

/// How often a node looks for further notes, which the restore of an old backup brings.
const READ_INTERVAL: Duration = Duration::from_secs(10);
const CONCURRENT_WRITES: usize = 8;

/// The notes in one bucket. Each is an empty object whose name says it all.
pub struct EarlierPrefixes(BTreeSet<String>);

impl EarlierPrefixes {
    /// Lists them.
    pub async fn read(bucket: &Bucket) -> Result<Self, Error> {
        Ok(Self(list_all(bucket, PREFIXES).await?.into_iter().map(|it| it.key).collect()))
    }

    /// Holds `keys` to them. Call it before any request is served.
    pub fn apply_to(&self, keys: &Keys) {
        keys.learn(self.names());
    }

    /// Goes on doing so, at no cost while no key has a prefix in the shared space. Runs for ever.
    pub async fn follow(mut self, host: Host, bucket: Bucket, keys: Keys) {
        loop {
            host.sleep(READ_INTERVAL).await;
            if !keys.divide_the_shared_space() {
                continue;
            }
            match Self::read(&bucket).await {
                Ok(found) if found.0 == self.0 => {}
                Ok(found) => {
                    found.apply_to(&keys);
                    self = found;
                }
                Err(error) => tracing::warn!(%error, "cannot read the tenants' earlier prefixes"),
            }
        }
    }

    /// Copies them from one bucket to another. It gives the time that nodes there need to apply them.
    pub async fn copy(from: &Bucket, to: &Bucket) -> Result<Duration, Error> {
        let Self(mut notes) = Self::read(from).await?;
        if !notes.is_empty() {
            notes = &notes - &Self::read(to).await?.0;
        }
        let wait = if notes.is_empty() { Duration::ZERO } else { 2 * READ_INTERVAL };
        let put = async |key: String| to.put(&key, Bytes::new()).await.map_err(unreachable);
        let puts = stream::iter(notes).map(put).buffer_unordered(CONCURRENT_WRITES);
        puts.try_collect::<()>().await.map(|()| wait)
    }

    /// The last holders of every prefix, in its order.
    pub fn holders(&self) -> Vec<PrefixHolder> {
        let mut holders = Holders::default();
        holders.learn(self.names());
        holders.last_of_each()
    }

    fn names(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter_map(|key| key.strip_prefix(PREFIXES))
    }
}
