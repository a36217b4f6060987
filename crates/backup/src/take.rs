//! Taking a backup.
//!
//! Nothing stops an owner from collecting an object before it has been copied. The namespace then gets a later
//! instant in the next [pass](crate::passes), which keeps all that was copied and is still needed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_bucket::{Bucket, Listed};
use freshet_cluster::read_roster;
use freshet_model::{Error, Name, refuse};
use freshet_storage::backup_notes::note_location;
use freshet_storage::canary;
use freshet_storage::errors::{not_found, unavailable};
use freshet_storage::features;
use freshet_storage::head::Head;
use freshet_storage::paths::{self, FLOORS, HEADS, NAMES, Part};
use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::archive::{self, Archive, Inventory, list_in_ranges};
use crate::capture::capture;
use crate::catalog::{Catalog, Line, Selection};
use crate::image::{File, Image, check_segment, decode_entry};
use crate::lock::{Lock, locked};
use crate::passes::{self, CONCURRENT_OBJECTS};
use crate::prune::{Pruned, prune};
use crate::rekeying::{Rekey, rekey};
use crate::transfer::{Original, Transfers};

/// A backup that has been saved.
#[derive(Debug)]
pub struct Taken {
    /// What it holds.
    pub catalog: Catalog,
    /// How many of its namespaces are not as in the backup before.
    pub changed: usize,
    /// Those that could not be backed up. It holds them as the backup before did, if that did.
    pub failures: Vec<(Name, Error)>,
    /// What was removed afterwards, or why not all could be.
    pub pruned: Result<Pruned, Error>,
    /// Whether the cluster has a note of the archive, so that an erasure can name it.
    pub is_noted: bool,
}

/// What the operator chose.
#[derive(Debug, Default)]
pub struct Options {
    /// The namespaces to back up.
    pub selection: Selection,
    /// Backups that are older than this are removed afterwards.
    pub keep: Option<Duration>,
    /// The keys to use in the archive, in place of the namespaces' own.
    pub rekeys: Vec<Rekey>,
}

/// Backs up the cluster in `source`.
pub async fn take(
    source: &Bucket,
    archive: &Archive,
    transfers: &Transfers,
    Options { selection, keep, rekeys }: &Options,
) -> Result<Taken, Error> {
    let began = archive.host.wall_time();
    // A mistyped URL must not pass for a cluster that has lost its namespaces.
    let (roster, _) = read_roster(source).await.map_err(unavailable)?;
    let is_known = |name: &&String| features::ALL.iter().any(|feature| feature.name == **name);
    if let Some(feature) = roster.features.iter().find(|name| !is_known(name)) {
        refuse!("the cluster has the feature `{feature}` on, which this build lacks");
    }
    let work = |lock: Arc<Lock>| async move {
        let is_noted = note_location(source, &archive.bucket.location()).await.is_ok();
        let previous = latest_catalog(archive).await?;
        let (names, inventory) = futures::try_join!(
            list_names(source, selection, &previous),
            archive.inventory(previous.namespaces.keys())
        )?;
        let backup =
            Backup { source, archive, transfers, rekeys, inventory: Mutex::new(inventory) };
        let results = passes::run(transfers, &names, |name| backup.back_up(name)).await;

        let (namespaces, failures) = lines(&previous, selection, results);
        let time = archive.host.wall_time().max(previous.time + 1);
        let catalog = Catalog { time, began, source: source.location(), namespaces };
        lock.renew().await?;
        archive.save_catalog(&catalog).await?;

        let is_new = |(name, line): &(&Name, &Line)| {
            previous.namespaces.get(name).is_none_or(|old| old.image != line.image)
        };
        let changed = catalog.namespaces.iter().filter(is_new).count();
        let age_ms = keep.and_then(|keep| i64::try_from(keep.as_millis()).ok());
        let oldest = age_ms.map_or(i64::MIN, |age| began.saturating_sub(age).min(time));
        let pruned = prune(archive, &lock, backup.inventory.into_inner(), oldest).await;
        Ok(Taken { catalog, changed, failures, pruned, is_noted })
    };
    locked(archive, work).await
}

/// Every selected name that the cluster has used. One that has lost its head is among them, and so is reported.
async fn list_names(
    source: &Bucket,
    selection: &Selection,
    previous: &Catalog,
) -> Result<Vec<Name>, Error> {
    let list = |folder: &'static str| async move {
        let name = |object: &Listed| Name::new(object.key.strip_prefix(folder)?).ok();
        let likely = previous.namespaces.keys().map(|name| format!("{folder}{name}"));
        let listed = list_in_ranges(source, folder, likely).try_concat().await?;
        Ok::<_, Error>(Vec::from_iter(listed.iter().filter_map(name)))
    };
    let listed = try_join_all([HEADS, FLOORS, NAMES].map(list)).await?;
    let names = BTreeSet::from_iter(listed.into_iter().flatten());
    match selection.names.difference(&names).next() {
        Some(name) => Err(not_found(name)),
        None => Ok(names.into_iter().filter(|name| selection.includes(name)).collect()),
    }
}

/// A damaged catalog must not stop all later backups, so it counts as an empty one.
async fn latest_catalog(archive: &Archive) -> Result<Catalog, Error> {
    let Some(&time) = archive.times().await?.last() else { return Ok(Catalog::default()) };
    match archive.catalog(time).await {
        Err(Error::Damaged(_)) => Ok(Catalog { time, ..Catalog::default() }),
        other => other,
    }
}

/// The new catalog's lines, and the failures. What was not looked at stays, so that every backup is whole.
fn lines(
    previous: &Catalog,
    selection: &Selection,
    results: Vec<(&Name, Result<Option<Line>, Error>)>,
) -> (BTreeMap<Name, Line>, Vec<(Name, Error)>) {
    let carry = |(name, line): (&Name, &Line)| {
        (name.clone(), Line { carried_from: line.carried_from.or(Some(previous.time)), ..*line })
    };
    let others = previous.namespaces.iter().filter(|(name, _)| !selection.includes(name));
    let (mut lines, mut failures) = (BTreeMap::from_iter(others.map(carry)), Vec::new());
    for (name, result) in results {
        match result {
            Ok(line) => lines.extend(line.map(|line| (name.clone(), line))),
            Err(error) => {
                lines.extend(previous.namespaces.get_key_value(name).map(carry));
                failures.push((name.clone(), error));
            }
        }
    }
    (lines, failures)
}

/// The copying of one backup.
struct Backup<'a> {
    source: &'a Bucket,
    archive: &'a Archive,
    transfers: &'a Transfers,
    rekeys: &'a [Rekey],
    inventory: Mutex<Inventory>,
}

impl Backup<'_> {
    /// Brings a new image of the namespace into the archive, with all that it names. `None` if it does not exist.
    async fn back_up(&self, name: &Name) -> Result<Option<Line>, Error> {
        let Some((head, mut image)) = capture(&self.archive.host, self.source, name).await? else {
            return Ok(None);
        };
        image.stored_under = rekey(self.rekeys, &image.stored_under);
        let to = self.archive.bucket.encrypting(&image.stored_under)?;
        // The image goes first. If no catalog comes to name it, it leads pruning to whatever was copied for it.
        let (id, body) = image.encode();
        let (file, bytes) = (File::Image(id), body.len() as u64);
        if self.lacks(name, file, bytes) {
            // A store that ignores the key shows that only once it has stored something.
            if let Some(key) = &image.stored_under {
                canary::try_key(&self.archive.bucket, key, true).await?;
            }
            self.transfers.put(&self.archive.bucket, &archive::key(name, file), body).await?;
            self.note(name, file, bytes);
        }
        self.copy_lacking(&Arc::new(head), &image, &to).await?;
        let (bytes, is_held) = (image.files().map(|(_, it)| it).sum(), image.properties.read_only);
        Ok(Some(Line { image: id, bytes, is_held, carried_from: None }))
    }

    /// Copies `to` the archive's bucket whatever that lacks of the image.
    async fn copy_lacking(
        &self,
        head: &Arc<Head>,
        image: &Image,
        to: &Bucket,
    ) -> Result<(), Error> {
        let name = &image.name;
        let lacking = image.files().filter(|(file, bytes)| self.lacks(name, *file, *bytes));
        self.transfers.progress.bytes.fetch_add(lacking.map(|(_, bytes)| bytes).sum(), Relaxed);
        // The log and the newest segments go first, since they are collected soonest.
        let mut copies = Vec::new();
        for entry in &image.log {
            let (owner, head, position) = (name.clone(), head.clone(), entry.position);
            let check = move |key: &str, body: &[u8]| {
                let entry = decode_entry(key, (&owner, position), body)?;
                entry.check_claim(&owner, &head.claims, &head.old_entries)
            };
            let (file, keys) = (image.entry_file(entry), Part::Log(position).keys(name));
            copies.extend(self.copy((name, file, entry.bytes), keys, check, to));
        }
        for info in head.segments().iter().rev() {
            let expected = info.clone();
            let check = move |key: &str, body: &[u8]| check_segment(key, &expected, body);
            let (file, keys) = (image.segment_file(info), vec![paths::segment(name, info)]);
            copies.extend(self.copy((name, file, info.bytes), keys, check, to));
        }
        // One that fails does not cancel the others, which serve the next pass too.
        let results: Vec<_> =
            stream::iter(copies).buffer_unordered(CONCURRENT_OBJECTS).collect().await;
        // The same damage must give the same error, whichever copy ends first.
        results.into_iter().filter_map(Result::err).min_by_key(Error::to_string).map_or(Ok(()), Err)
    }

    /// `None` if the archive has the object already.
    fn copy<'a>(
        &'a self,
        (name, file, bytes): (&'a Name, File, u64),
        keys: Vec<String>,
        check: impl Fn(&str, &[u8]) -> Result<(), Error> + Send + Sync + 'static,
        to: &'a Bucket,
    ) -> Option<BoxFuture<'a, Result<(), Error>>> {
        let copy = async move {
            let original = Original { bucket: self.source.clone(), keys, bytes, check };
            let to = (to.clone(), archive::key(name, file));
            self.transfers.copy(original, Some(to)).await.map(|()| self.note(name, file, bytes))
        };
        self.lacks(name, file, bytes).then(|| copy.boxed())
    }

    fn lacks(&self, name: &Name, file: File, bytes: u64) -> bool {
        self.inventory.lock().get(name).and_then(|folder| folder.files.get(&file)) != Some(&bytes)
    }

    fn note(&self, name: &Name, file: File, bytes: u64) {
        self.inventory.lock().entry(name.clone()).or_default().files.insert(file, bytes);
    }
}
