//! The bucket's record of who owns what, so that the key file is not its only home.
//!
//! A note of a prefix may be the only trace of a customer in the shared space whose entry has been deleted and whose
//! rows have not. Without it, a restart would open those rows to a neighbour's shorter prefix. A note of a tenant says
//! under which name its id was given out, for an operator who has lost the entry. It grants nothing.
//!
//! Each is an empty object whose key says it all, so one listing reads them.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use freshet_api::PrefixHolder;
use freshet_bucket::Bucket;
use freshet_host::Host;
use freshet_model::{Error, TenantId};
use freshet_storage::errors::unreachable;
use freshet_storage::list::list_all;
use freshet_storage::paths::{PREFIXES, TENANTS};
use futures::{StreamExt, TryStreamExt, stream};

use super::Keys;
use super::shared_space::Holders;

/// How often a node looks for further notes of prefixes, which another node or a restore may have made.
const READ_INTERVAL: Duration = Duration::from_secs(10);
const CONCURRENT_WRITES: usize = 8;
/// A name is cut to this, since a folder allows 255 bytes for the name of a file.
const MAX_LABEL_BYTES: usize = 96;

/// The keys of the notes of prefixes in one bucket.
pub struct EarlierPrefixes(BTreeSet<String>);

impl EarlierPrefixes {
    /// Lists them.
    pub async fn read(bucket: &Bucket) -> Result<Self, Error> {
        list(bucket, PREFIXES).await.map(Self)
    }

    /// Holds `keys` to them. Call it before any request is served.
    pub fn apply_to(&self, keys: &Keys) {
        keys.learn(self.names());
    }

    /// Notes the owners of each key file that is loaded, and applies the notes that others make. Runs for ever.
    pub async fn follow(mut self, host: Host, bucket: Bucket, keys: Keys) {
        let mut tenants = None;
        loop {
            let noted = futures::join!(
                self.note_prefixes(&bucket, &keys),
                note_tenants(&bucket, &keys, &mut tenants)
            );
            if let Err(error) = noted.0.and(noted.1) {
                tracing::warn!(%error, "cannot note in the bucket whose each tenant and prefix is");
            }
            let _ = host.timeout(READ_INTERVAL, keys.loaded.notified()).await;
        }
    }

    /// It costs nothing while no key has a prefix in the shared space.
    async fn note_prefixes(&mut self, bucket: &Bucket, keys: &Keys) -> Result<(), Error> {
        if !keys.divide_the_shared_space() {
            return Ok(());
        }
        // First, or a newcomer could be noted at the side of a customer whom another node has seen leave.
        let found = Self::read(bucket).await?;
        if found.0 != self.0 {
            *self = found;
            self.apply_to(keys);
        }
        let unnoted = keys.holders.lock().unnoted();
        // Present customers go first, or a node that read only a departed one's note would take them for newcomers.
        for notes in unnoted.into_iter().filter(|notes| !notes.is_empty()) {
            let notes = BTreeSet::from_iter(notes.iter().map(|it| format!("{PREFIXES}{it}")));
            store(bucket, &notes).await?;
            self.0.extend(notes);
            self.apply_to(keys);
        }
        Ok(())
    }

    /// Copies both kinds of note from one bucket to another. It gives the time that nodes there need to apply them.
    pub async fn copy(from: &Bucket, to: &Bucket) -> Result<Duration, Error> {
        let copy = async |folder| {
            let mut notes = list(from, folder).await?;
            if !notes.is_empty() {
                notes = &notes - &list(to, folder).await?;
            }
            store(to, &notes).await.map(|()| !notes.is_empty())
        };
        let (has_new_prefixes, _) = futures::try_join!(copy(PREFIXES), copy(TENANTS))?;
        Ok(if has_new_prefixes { 2 * READ_INTERVAL } else { Duration::ZERO })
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

/// Each tenant that a cluster's bucket or its backups have a note of, with each name that its keys have had.
pub async fn noted_tenants(bucket: &Bucket) -> Result<Vec<(TenantId, String)>, Error> {
    let parse = |key: &String| {
        let (id, label) = key.strip_prefix(TENANTS)?.split_once('-')?;
        Some((id.parse().ok()?, String::from_utf8_lossy(&hex::decode(label).ok()?).into_owned()))
    };
    Ok(list(bucket, TENANTS).await?.iter().filter_map(parse).collect())
}

/// `saved` has the notes that are known to be in the bucket, once that has been listed.
async fn note_tenants(
    bucket: &Bucket,
    keys: &Keys,
    saved: &mut Option<BTreeSet<String>>,
) -> Result<(), Error> {
    let table = keys.table.load_full();
    let notes = BTreeSet::from_iter(table.values().filter_map(|(_, grant)| {
        let label = &grant.name[..grant.name.floor_char_boundary(MAX_LABEL_BYTES)];
        Some(format!("{TENANTS}{}-{}", grant.tenant_id?, hex::encode(label)))
    }));
    if notes.is_empty() {
        return Ok(());
    }
    // After a failure it is listed again, so that no note is stored twice.
    let known = match saved.take() {
        Some(known) => known,
        None => list(bucket, TENANTS).await?,
    };
    store(bucket, &(&notes - &known)).await?;
    *saved = Some(notes);
    Ok(())
}

async fn list(bucket: &Bucket, folder: &str) -> Result<BTreeSet<String>, Error> {
    Ok(list_all(bucket, folder).await?.into_iter().map(|it| it.key).collect())
}

async fn store(bucket: &Bucket, notes: &BTreeSet<String>) -> Result<(), Error> {
    let put =
        |key: String| async move { bucket.put(&key, Bytes::new()).await.map_err(unreachable) };
    stream::iter(notes.clone()).map(put).buffer_unordered(CONCURRENT_WRITES).try_collect().await
}
