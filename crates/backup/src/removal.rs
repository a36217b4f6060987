//! Removals: the record of what a command is about to take out of an archive.
//!
//! No deletion can be made conditional, so it may land long after its command has lost the lock. A command therefore
//! first stores its removal, which [only the lock's holder can do](crate::lock), and only then carries that out.
//! A successor that finds a removal counts on nothing that it names, and finishes it. Doing one twice changes nothing.

use std::collections::BTreeSet;

use freshet_bucket::Listed;
use freshet_format::envelope::{self, Stored};
use freshet_model::{Error, Name};
use freshet_storage::errors::unavailable;
use freshet_storage::list::{PAGE_KEYS, list_all};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::catalog::Catalog;
use crate::inventory::is_unfinished;
use crate::layout::{CATALOGS, REMOVALS, catalog_key};
use crate::lock::Lock;

/// Keeps a removal to a few megabytes.
const MAX_KEYS: usize = 32 * PAGE_KEYS;
const CONCURRENT_DELETIONS: usize = 16;

#[derive(Default, Serialize, Deserialize)]
struct Removal {
    /// These namespaces leave the catalogs of those `backups`.
    names: BTreeSet<Name>,
    backups: Vec<i64>,
    /// These objects are deleted.
    keys: Vec<String>,
}

impl Stored for Removal {
    const MAGIC: [u8; 4] = *b"FRBR";
    /// Half of a newer build's removal must not pass for all of it.
    const IS_REWRITTEN: bool = true;
}

/// What earlier holders of the lock had begun to remove.
#[derive(Default)]
pub(crate) struct Inherited {
    /// The keys that may vanish at any moment.
    pub doomed: BTreeSet<String>,
    /// The namespaces that were being erased.
    pub names: BTreeSet<Name>,
    /// Whether a removal is damaged, so that anything which no catalog needs may be doomed too.
    pub is_incomplete: bool,
    records: Vec<String>,
}

impl Inherited {
    /// Every holder calls this first. After it, no earlier one can add a catalog, change one, or doom a key.
    pub async fn take_over(lock: &Lock) -> Result<Self, Error> {
        let bucket = &lock.archive.bucket;
        let (removals, catalogs) =
            futures::try_join!(list_all(bucket, REMOVALS), list_all(bucket, CATALOGS))?;
        for object in removals.iter().chain(&catalogs) {
            lock.void(object).await?;
        }
        let mut inherited = Self::default();
        for Listed { key, .. } in removals {
            let is_ours = u64::from_str_radix(&key[REMOVALS.len()..], 16).is_ok();
            let found = if is_ours { lock.archive.read::<Removal>(&key).await } else { Ok(None) };
            if let Err(Error::Damaged(_)) = found {
                inherited.is_incomplete = true;
            } else if let Some((removal, _)) = found? {
                match removal.edit_catalogs(lock).await {
                    // That must not stop all later backups. Nothing is removed until the catalog is deleted.
                    Ok(()) | Err(Error::Damaged(_)) => {}
                    Err(error) => return Err(error),
                }
                inherited.doomed.extend(removal.keys);
                inherited.names.extend(removal.names);
            }
            if is_ours || is_unfinished(&key) {
                inherited.records.push(key);
            }
        }
        Ok(inherited)
    }

    /// Deletes all that. It comes last, so that a store which refuses deletions stops no backup.
    pub async fn finish(&self, lock: &Lock) -> Result<(), Error> {
        let keys = Vec::from_iter(self.doomed.iter().cloned());
        delete_now(lock, &keys).await?;
        delete_now(lock, &self.records).await
    }
}

impl Removal {
    async fn perform(&self, lock: &Lock) -> Result<(), Error> {
        let key = format!("{REMOVALS}{:016x}", lock.archive.host.random());
        lock.create(&lock.archive.bucket, &key, envelope::encode(self)).await?;
        self.edit_catalogs(lock).await?;
        delete_now(lock, &self.keys).await?;
        delete_now(lock, &[key]).await
    }

    /// If one is damaged, it fails only once it has edited the others.
    async fn edit_catalogs(&self, lock: &Lock) -> Result<(), Error> {
        let mut damage = None;
        for key in self.backups.iter().copied().map(catalog_key) {
            let found = lock.archive.read::<Catalog>(&key).await;
            if let Err(error @ Error::Damaged(_)) = found {
                damage = Some(error);
                continue;
            }
            let Some((mut catalog, tag)) = found? else {
                continue;
            };
            let lines =
                catalog.namespaces.extract_if(.., |name, _| self.names.contains(name)).count();
            let behind = catalog
                .followed
                .as_mut()
                .map(|it| it.behind.extract_if(.., |name, _| self.names.contains(name)).count());
            if lines + behind.unwrap_or(0) > 0 {
                lock.replace(&lock.archive.bucket, &key, tag, envelope::encode(&catalog)).await?;
            }
        }
        damage.map_or(Ok(()), Err)
    }
}

/// Takes the `names` out of the catalogs of these `backups`.
pub(crate) async fn strike(
    lock: &Lock,
    names: BTreeSet<Name>,
    backups: Vec<i64>,
) -> Result<(), Error> {
    Removal { names, backups, keys: Vec::new() }.perform(lock).await
}

/// Deletes the `keys`, none of which is ever used again.
pub(crate) async fn delete(lock: &Lock, keys: &[String]) -> Result<(), Error> {
    for keys in keys.chunks(MAX_KEYS) {
        Removal { keys: keys.to_vec(), ..Removal::default() }.perform(lock).await?;
    }
    Ok(())
}

async fn delete_now(lock: &Lock, keys: &[String]) -> Result<(), Error> {
    let deletions = Vec::from_iter(keys.chunks(PAGE_KEYS).map(|it| lock.archive.bucket.delete(it)));
    let deletions = stream::iter(deletions).buffer_unordered(CONCURRENT_DELETIONS);
    deletions.try_collect().await.map_err(unavailable)
}
