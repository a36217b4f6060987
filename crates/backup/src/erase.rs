//! Erasing namespaces from every backup.

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_model::{Error, Name, refuse};
use freshet_storage::errors::unavailable;

use crate::archive::Archive;
use crate::catalog::Selection;
use crate::inventory;
use crate::layout;
use crate::lock::{Lock, is_archive, locked};
use crate::pacing::Pacer;
use crate::prune::{Pruned, prune, take_over};
use crate::removal;

/// What an erasure did.
#[derive(Debug, Default)]
pub struct Erased {
    /// The namespaces of which nothing is left.
    pub erased: BTreeSet<Name>,
    /// The legal holds that were left alone.
    pub spared: BTreeSet<Name>,
    /// The other namespaces that some backup still has, but for legal holds that were to stay.
    pub left: Vec<Name>,
    /// The size of what was deleted.
    pub bytes: u64,
    /// Whether the store keeps old versions of what was deleted.
    pub keeps_versions: bool,
}

/// Removes the `selection` from every backup. A namespace that was read-only when it was last backed up is a
/// legal hold, which stays unless `holds_too`.
pub async fn erase(
    archive: &Archive,
    selection: &Selection,
    holds_too: bool,
) -> Result<Erased, Error> {
    if !is_archive(archive).await? {
        refuse!("there is no backup at {}", archive.bucket.location());
    }
    let work = |lock: Arc<Lock>| async move {
        let (inherited, mut history) = take_over(&lock).await?;
        history.check_is_sound()?;
        let known = &history.namespaces;
        let mut inventory =
            inventory::list(&archive.bucket, known.keys(), &inherited.doomed).await?;
        let dying = inherited.doomed.iter().filter_map(|key| Some(layout::parse_folder(key)?.0));
        let names = known.keys().chain(inventory.keys()).chain(&inherited.names).cloned();
        let (spared, erased): (BTreeSet<Name>, BTreeSet<Name>) = names
            .chain(dying)
            .filter(|name| selection.includes(name))
            .partition(|name| !holds_too && known.get(name).is_some_and(|it| it.is_held));
        for name in erased.iter().filter(|name| layout::may_be_unlisted(name)) {
            inventory::add_unlisted(&mut inventory, &archive.bucket, name).await?;
        }
        if history.namespaces.extract_if(.., |name, _| erased.contains(name)).count() > 0 {
            removal::strike(&lock, erased.clone(), history.times.clone()).await?;
        }
        inherited.finish(&lock).await?;
        // What a killed backup has copied of other namespaces stays for the next.
        inventory.retain(|name, _| erased.contains(name));
        let Pruned { bytes, .. } =
            prune(&lock, &history, inventory, i64::MIN, None, &erased).await?;
        lock.confirm().await?;
        let keeps_versions = archive.bucket.keeps_versions().await.map_err(unavailable)?;
        let left = history.namespaces.into_iter().filter(|(_, it)| holds_too || !it.is_held);
        Ok(Erased {
            erased,
            spared,
            left: left.map(|(name, _)| name).collect(),
            bytes,
            keeps_versions,
        })
    };
    locked(archive, Arc::new(Pacer::new(archive.host.clone())), work).await
}
