//! Removing old backups, and whatever no backup needs.
//!
//! Catalogs go first, and then whatever none of the others needs. Images go last, since one that no catalog
//! names is what shows that its folder needs a look. So an interruption harms no backup, and the next command finishes.

use std::collections::{BTreeMap, BTreeSet};

use freshet_bucket::Listed;
use freshet_format::ObjectId;
use freshet_model::{Error, Name};
use freshet_storage::list::list_all;
use futures::future::try_join_all;
use futures::{StreamExt, stream};

use crate::archive::Archive;
use crate::history::History;
use crate::image::File;
use crate::inventory::{self, Folder, Inventory, is_unfinished};
use crate::layout::{CATALOGS, catalog_key, parse_catalog_key};
use crate::lock::Lock;
use crate::placeholder;
use crate::readers::{self, InUse};
use crate::removal::{self, Inherited};

const CONCURRENT_FOLDERS: usize = 64;
const CONCURRENT_IMAGES: usize = 8;

/// What was removed from an archive.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Pruned {
    /// Whole backups.
    pub backups: usize,
    /// The size of the objects that no backup needed any more.
    pub bytes: u64,
}

/// What a new holder of the lock finds. It may count on every file that is there afterwards, and is not doomed.
pub(crate) async fn take_over(lock: &Lock) -> Result<(Inherited, History), Error> {
    let inherited = Inherited::take_over(lock).await?;
    let history = History::read(&lock.archive, &inherited.doomed).await?;
    if inherited.is_incomplete {
        // A file is doomed only once no catalog needs it, so this covers whatever the damaged removal named.
        let names = history.namespaces.keys();
        let inventory = inventory::list(&lock.archive.bucket, names, &inherited.doomed).await?;
        let all = inventory.keys().cloned().collect();
        prune(lock, &history, inventory, i64::MIN, None, &all).await?;
    }
    Ok((inherited, history))
}

/// Removes the backups from before `oldest`, and all of the `inventory` that no other needs. What a restore is reading
/// `now` stays, unless it is among the `erased`.
pub(crate) async fn prune(
    lock: &Lock,
    history: &History,
    inventory: Inventory,
    oldest: i64,
    now: Option<i64>,
    erased: &BTreeSet<Name>,
) -> Result<Pruned, Error> {
    history.check_is_sound()?;
    let archive = &lock.archive;
    let being_read = readers::in_use(archive, now).await?.backups;
    let old = history.expired(oldest);
    let (spared, expired): (Vec<i64>, Vec<i64>) = old.partition(|time| being_read.contains(time));
    let mut keys = unfinished_catalogs(archive, history.latest.time).await?;
    keys.extend(expired.iter().copied().map(catalog_key));
    removal::delete(lock, &keys).await?;

    let InUse { images: mut in_use, expired: mut objects, .. } =
        readers::in_use(archive, now).await?;
    for time in spared {
        in_use.extend(archive.catalog(time).await?.namespaces.values().map(|line| line.image));
    }
    let judge = |(name, folder): (Name, Folder)| {
        let mut kept = history.images_since(&name, oldest);
        let has_expired = history.has_expired(&name, oldest);
        let present = folder.files.keys().filter_map(|file| file.image_id());
        kept.extend(present.filter(|id| in_use.contains(id) && !erased.contains(&name)));
        garbage(archive, name, folder, Vec::from_iter(kept), has_expired)
    };
    let mut judged = stream::iter(inventory).map(judge).buffer_unordered(CONCURRENT_FOLDERS);
    let (mut images, mut bytes, mut failure) = (Vec::new(), 0, None);
    while let Some(result) = judged.next().await {
        // A folder with an image that cannot be read is left as it is.
        let Ok(folder) = result.map_err(|error| failure = Some(error)) else { continue };
        objects.extend(folder.unfinished);
        for (file, copies) in folder.files {
            let keys = if let File::Image(_) = file { &mut images } else { &mut objects };
            for (key, size) in copies.into_values().flatten() {
                keys.push(key);
                bytes += size;
            }
        }
    }
    removal::delete(lock, &objects).await?;
    removal::delete(lock, &images).await?;
    failure.map_or(Ok(Pruned { backups: expired.len(), bytes }), Err)
}

/// What interrupted uploads of catalogs have left. A placeholder stays until a later backup rules out its key's reuse.
async fn unfinished_catalogs(archive: &Archive, latest: i64) -> Result<Vec<String>, Error> {
    let is_garbage = |Listed { key, bytes }: &Listed| match parse_catalog_key(key) {
        Some(time) => *bytes == placeholder::BYTES && time < latest,
        None => is_unfinished(key),
    };
    let listed = list_all(&archive.bucket, CATALOGS).await?;
    Ok(listed.into_iter().filter(is_garbage).map(|it| it.key).collect())
}

/// The part of `folder` that none of the `kept` images needs. Those are in order. If another image `has_expired`, it
/// may have been deleted by hand, and so be no sign of that.
async fn garbage(
    archive: &Archive,
    name: Name,
    mut folder: Folder,
    kept: Vec<ObjectId>,
    has_expired: bool,
) -> Result<Folder, Error> {
    let is_unnamed =
        |file: &File| file.image_id().is_some_and(|it| kept.binary_search(&it).is_err());
    let needs_look = folder.files.iter().any(|(file, copies)| is_unnamed(file) || copies.len() > 1);
    if !kept.is_empty() && !needs_look && !has_expired {
        folder.files.clear();
        return Ok(folder);
    }
    let mut needed = BTreeMap::from_iter(kept.iter().map(|id| (File::Image(*id), None)));
    for ids in kept.chunks(CONCURRENT_IMAGES) {
        for image in try_join_all(ids.iter().map(|id| archive.image(&name, &folder, *id))).await? {
            needed.extend(image.files().map(|(file, bytes)| (file, Some(bytes))));
        }
    }
    for (file, bytes) in needed {
        let whole = folder.whole_copies(&name, file, bytes);
        // Any whole copy may be the sound one. If there is none, the pieces are all that is left.
        let copies = folder.files.entry(file).or_default();
        copies.retain(|copy, _| !whole.is_empty() && !whole.contains(copy));
    }
    Ok(folder)
}
