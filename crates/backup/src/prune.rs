//! Removing old backups, and erasing namespaces from all of them.
//!
//! Catalogs change first, and then whatever none of them needs is deleted. Images go last, since one that no catalog
//! names is what shows that its folder needs a look. So an interruption harms no backup, and the next command finishes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_format::ObjectId;
use freshet_model::{Error, Name, refuse};
use freshet_storage::errors::unavailable;
use freshet_storage::list::PAGE_KEYS;
use futures::future::try_join_all;
use futures::{Stream, StreamExt, TryStreamExt, stream};

use crate::archive::{self, Archive, Folder, Inventory, catalog_key};
use crate::catalog::{Catalog, Selection};
use crate::image::File;
use crate::lock::{Lock, is_archive, locked};

/// Each has a line for every namespace.
const CONCURRENT_CATALOGS: usize = 8;
const CONCURRENT_FOLDERS: usize = 64;
const CONCURRENT_IMAGES: usize = 8;
/// Requests that delete, for each renewal of the lock.
const CONCURRENT_DELETIONS: usize = 16;

/// What was removed from an archive.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Pruned {
    /// Whole backups.
    pub backups: usize,
    /// The size of the objects that no backup needed any more.
    pub bytes: u64,
}

/// What an erasure did.
#[derive(Debug, Default)]
pub struct Erased {
    /// The namespaces of which nothing is left.
    pub erased: BTreeSet<Name>,
    /// The legal holds that were left alone.
    pub spared: BTreeSet<Name>,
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
        let (times, mut is_held) = (archive.times().await?, BTreeMap::new());
        let mut all = catalogs(archive, &times);
        while let Some(catalog) = all.try_next().await? {
            is_held.extend(catalog.namespaces.into_iter().map(|(name, it)| (name, it.is_held)));
        }
        let inventory = archive.inventory(is_held.keys()).await?;
        let names = is_held.keys().chain(inventory.keys()).filter(|it| selection.includes(it));
        let (spared, erased): (BTreeSet<Name>, BTreeSet<Name>) =
            names.cloned().partition(|name| !holds_too && is_held.get(name) == Some(&true));
        for time in &times {
            let mut catalog = archive.catalog(*time).await?;
            if catalog.namespaces.extract_if(.., |name, _| erased.contains(name)).count() > 0 {
                lock.renew().await?;
                archive.save_catalog(&catalog).await?;
            }
        }
        let Pruned { bytes, .. } = prune(archive, &lock, inventory, i64::MIN).await?;
        let keeps_versions = archive.bucket.keeps_versions().await.map_err(unavailable)?;
        Ok(Erased { erased, spared, bytes, keeps_versions })
    };
    locked(archive, work).await
}

fn catalogs<'a>(
    archive: &'a Archive,
    times: &[i64],
) -> impl Stream<Item = Result<Catalog, Error>> + use<'a> {
    stream::iter(times.to_vec()).map(|time| archive.catalog(time)).buffered(CONCURRENT_CATALOGS)
}

/// Removes the backups from before `oldest`, and all of the `inventory` that no other needs.
pub(crate) async fn prune(
    archive: &Archive,
    lock: &Lock,
    inventory: Inventory,
    oldest: i64,
) -> Result<Pruned, Error> {
    let (times, mut keys) = futures::try_join!(archive.times(), archive.unfinished_catalogs())?;
    let (expired, kept) = times.split_at(times.partition_point(|time| *time < oldest));
    keys.extend(expired.iter().copied().map(catalog_key));
    delete(archive, lock, keys).await?;

    let (mut named, mut kept) = (BTreeMap::<_, BTreeSet<_>>::new(), catalogs(archive, kept));
    while let Some(catalog) = kept.try_next().await? {
        for (name, line) in catalog.namespaces {
            named.entry(name).or_default().insert(line.image);
        }
    }
    let judged = stream::iter(inventory).map(|(name, it)| garbage(archive, name, it, &named));
    let mut judged = judged.buffer_unordered(CONCURRENT_FOLDERS);
    let (mut objects, mut images, mut bytes, mut failure) = (Vec::new(), Vec::new(), 0, None);
    while let Some(result) = judged.next().await {
        // A folder with an image that cannot be read is left as it is.
        let Ok((name, folder)) = result.map_err(|error| failure = Some(error)) else { continue };
        objects.extend(folder.unfinished);
        for (file, size) in folder.files {
            let keys = if let File::Image(_) = file { &mut images } else { &mut objects };
            keys.push(archive::key(&name, file));
            bytes += size;
        }
    }
    delete(archive, lock, objects).await?;
    delete(archive, lock, images).await?;
    failure.map_or(Ok(Pruned { backups: expired.len(), bytes }), Err)
}

/// The part of `folder` that none of the `named` images needs.
async fn garbage(
    archive: &Archive,
    name: Name,
    mut folder: Folder,
    named: &BTreeMap<Name, BTreeSet<ObjectId>>,
) -> Result<(Name, Folder), Error> {
    let kept = Vec::from_iter(named.get(&name).into_iter().flatten().copied());
    let is_unnamed =
        |file: &File| matches!(file, File::Image(id) if kept.binary_search(id).is_err());
    if !kept.is_empty() && !folder.files.keys().any(is_unnamed) {
        folder.files.clear();
        return Ok((name, folder));
    }
    for ids in kept.chunks(CONCURRENT_IMAGES) {
        let images = try_join_all(ids.iter().map(|id| archive.image(&name, *id))).await?;
        let needed = images.iter().flat_map(|image| image.files().map(|(file, _)| file));
        for file in needed.chain(ids.iter().copied().map(File::Image)) {
            folder.files.remove(&file);
        }
    }
    Ok((name, folder))
}

async fn delete(archive: &Archive, lock: &Lock, keys: Vec<String>) -> Result<(), Error> {
    for keys in keys.chunks(PAGE_KEYS * CONCURRENT_DELETIONS) {
        lock.renew().await?;
        let deletions = keys.chunks(PAGE_KEYS).map(|keys| archive.bucket.delete(keys));
        try_join_all(deletions).await.map_err(unavailable)?;
    }
    Ok(())
}
