//! Taking a backup.
//!
//! Nothing stops an owner from collecting an object before it has been copied. The namespace then gets a later
//! instant in the next [pass](crate::passes), which keeps all that was copied and is still needed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::{Bucket, Listed};
use freshet_cluster::{Roster, read_roster};
use freshet_format::envelope;
use freshet_model::{Error, Name, refuse};
use freshet_storage::backup_notes::note_location;
use freshet_storage::errors::unavailable;
use freshet_storage::features;
use freshet_storage::head::{Head, SavedHead};
use freshet_storage::list::list_all;
use freshet_storage::paths::{self, FLOORS, HEADS, NAMES, Part};
use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::archive::Archive;
use crate::capture::{Captured, capture, read_head};
use crate::carried::{self, AtStake};
use crate::catalog::{Catalog, HeadMark, Line, Selection};
use crate::descent::Place;
use crate::image::{File, Image, check_segment, decode_entry};
use crate::inventory::{self, Inventory, list_in_ranges};
use crate::layout::{self, CATALOGS, catalog_key, parse_catalog_key};
use crate::lock::{Lock, locked};
use crate::passes::{self, CONCURRENT_OBJECTS};
use crate::pieces::{Pieces, checksum_bytes, with_checksum};
use crate::placeholder;
use crate::prune::{Pruned, prune, take_over};
use crate::rekeying::{Rekey, TriedKeys, UnmatchedKeys, rekey};
use crate::succession::{Succession, check_is_marked, is_original};
use crate::transfer::{Original, Transfers};

/// Of one file.
const CONCURRENT_PIECES: usize = 32;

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
    /// An error if one of the [`Options::rekeys`] matched nothing.
    pub rekeyed: Result<(), Error>,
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
    let marks_places = read_known_roster(source).await?.is_on(features::FORMAT_9);
    // The store has now told its time. A clock that is ahead must not make `--keep` remove more.
    let began = source.time_of_day();
    let work = |lock: Arc<Lock>| async move {
        let is_noted = note_location(source, &archive.bucket.location()).await.is_ok();
        let (inherited, mut history) = take_over(&lock).await?;
        let previous = &history.latest;
        check_is_marked(previous)?;
        let (names, inventory) = futures::try_join!(
            list_names(source, selection, previous),
            inventory::list(&archive.bucket, previous.namespaces.keys(), &inherited.doomed)
        )?;
        let is_original = is_original(source, archive, previous, &inventory).await;
        let (inventory, keys) = (Mutex::new(inventory), &TriedKeys::default());
        let unmatched = Mutex::new(UnmatchedKeys::of(rekeys));
        let followed = previous.followed.as_ref().filter(|_| previous.source == source.location());
        let followed_until = followed.map(|it| it.until);
        let backup = Backup {
            source,
            lock: &lock,
            succession: Succession { archive, previous, is_original, followed_until },
            transfers,
            marks_places,
            rekeys,
            unmatched: &unmatched,
            keys,
            inventory,
            findings: Mutex::default(),
        };
        let results = passes::run(transfers, &names, |name| backup.back_up(name)).await;
        let (inventory, findings) = (backup.inventory.into_inner(), backup.findings.into_inner());
        if let Some(name) =
            selection.unmatched(names.iter().filter(|it| !findings.unused.contains(it)))
        {
            return Err(Error::NotFound(name));
        }

        let (namespaces, failures) = lines(previous, selection, results);
        let time = unused_time(archive, source.time_of_day()).await?;
        let follows = history.last_time;
        let catalog =
            Catalog { time, began, follows, source: source.location(), namespaces, followed: None };
        lock.create(&archive.bucket, &catalog_key(time), envelope::encode(&catalog)).await?;

        let is_new = |(name, line): &(&Name, &Line)| {
            previous.namespaces.get(name).is_none_or(|old| old.image != line.image)
        };
        let changed = catalog.namespaces.iter().filter(is_new).count();
        let mut looked_for = previous.namespaces.keys().filter(|name| selection.includes(name));
        let keep = keep.filter(|_| looked_for.all(|name| findings.succeeding.contains(name)));
        let age_ms = keep.and_then(|keep| i64::try_from(keep.as_millis()).ok());
        let oldest = age_ms.map_or(i64::MIN, |age| began.saturating_sub(age).min(time));
        history.add(catalog.clone());
        let pruned = async {
            inherited.finish(&lock).await?;
            let carried =
                history.latest.namespaces.iter().filter(|(_, it)| it.carried_from.is_some());
            let at_stake = AtStake::among(carried.map(|(name, _)| name), &history, oldest);
            carried::check(archive, transfers, at_stake).await?;
            prune(&lock, &history, inventory, oldest, Some(began), &BTreeSet::new()).await
        };
        let rekeyed = unmatched.into_inner().without_former(source).await.check();
        Ok(Taken { catalog, changed, failures, pruned: pruned.await, is_noted, rekeyed })
    };
    locked(archive, transfers.uploads.clone(), work).await
}

/// A mistyped URL must not pass for a cluster that has lost its namespaces.
pub(crate) async fn read_known_roster(source: &Bucket) -> Result<Roster, Error> {
    let (roster, _) = read_roster(source).await.map_err(unavailable)?;
    let is_known = |name: &&String| features::ALL.iter().any(|feature| feature.name == **name);
    if let Some(feature) = roster.features.iter().find(|name| !is_known(name)) {
        refuse!("the cluster has the feature `{feature}` on, which this build lacks");
    }
    Ok(roster)
}

/// Every selected name that the cluster has used, or that the `previous` backup has. So one that is lost is reported.
pub(crate) async fn list_names(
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
    let mut names = BTreeSet::from_iter(listed.into_iter().flatten());
    names.extend(previous.namespaces.keys().cloned());
    match selection.unmatched(&names) {
        Some(name) => Err(Error::NotFound(name)),
        None => Ok(names.into_iter().filter(|name| selection.includes(name)).collect()),
    }
}

/// The time of day, but later than that of any catalog, even one that is damaged or was never finished.
async fn unused_time(archive: &Archive, now: i64) -> Result<i64, Error> {
    let listed = list_all(&archive.bucket, CATALOGS).await?;
    let last = listed.iter().filter_map(|it| parse_catalog_key(&it.key)).max();
    Ok(now.max(last.unwrap_or(0) + 1))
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
pub(crate) struct Backup<'a> {
    pub source: &'a Bucket,
    pub lock: &'a Arc<Lock>,
    pub succession: Succession<'a>,
    pub transfers: &'a Transfers,
    /// Whether lines may have a [`Place`].
    pub marks_places: bool,
    pub rekeys: &'a [Rekey],
    pub unmatched: &'a Mutex<UnmatchedKeys>,
    pub keys: &'a TriedKeys,
    pub inventory: Mutex<Inventory>,
    pub findings: Mutex<Findings>,
}

/// What the namespaces have shown about a backup as a whole.
#[derive(Default)]
pub(crate) struct Findings {
    /// The names that are known to [succeed](Succession) what the archive has. Any other may be another cluster's.
    pub succeeding: BTreeSet<Name>,
    /// The names that no namespace has ever had. A refused request leaves a head too.
    unused: BTreeSet<Name>,
}

impl Backup<'_> {
    /// Brings a new image of the namespace into the archive, with all that it names. `None` if it does not exist.
    pub async fn back_up(&self, name: &Name) -> Result<Option<Line>, Error> {
        let archive = &self.lock.archive;
        let Captured { head, image, is_unsettled } = self.capture_successor(name).await?;
        if image.is_none() && head.as_ref().is_some_and(Head::is_new) {
            self.findings.lock().unused.insert(name.clone());
        }
        let Some((head, image)) = head.zip(image) else { return Ok(None) };
        let (id, body) = image.encode();
        let (file, bytes) = (File::Image(id), body.len() as u64);
        let place = Place::of(&head, Some(&image)).filter(|_| self.marks_places);
        let mark = HeadMark { origin: head.origin, generation: head.generation, place };
        if image.files().chain([(file, bytes)]).any(|(file, bytes)| self.lacks(name, file, bytes)) {
            let to = self.keys.encrypting(&archive.bucket, &image.stored_under).await?;
            // The image goes first. If no catalog comes to name it, it leads pruning to whatever was copied for it.
            if self.lacks(name, file, bytes) {
                let store = |pieces| store(self.lock.clone(), archive.bucket.clone(), pieces, body);
                self.add_copy((name, file, bytes), store).await?;
            }
            self.copy_lacking(&Arc::new(head), &image, &to).await?;
        }
        let (bytes, is_held) = (image.files().map(|(_, it)| it).sum(), image.properties.read_only);
        Ok(Some(Line {
            image: id,
            bytes,
            is_held,
            carried_from: None,
            is_unsettled,
            head: Some(mark),
        }))
    }

    /// The name as it is to be stored, if it succeeds what the archive has.
    async fn capture_successor(&self, name: &Name) -> Result<Captured, Error> {
        let mut captured = match capture(&self.lock.archive.host, self.source, name).await {
            Ok(captured) => captured,
            Err(error) => {
                // One damaged log must not keep every tenant's old backups.
                if !matches!(error, Error::Unavailable(_))
                    && let Ok(Some(SavedHead { head, .. })) = read_head(self.source, name).await
                    && self.succession.is_same_cluster(name, &head, head.contents.is_some())
                {
                    self.findings.lock().succeeding.insert(name.clone());
                }
                return Err(error);
            }
        };
        if let Some(image) = &mut captured.image {
            self.unmatched.lock().note(&image.stored_under);
            image.stored_under = rekey(self.rekeys, &image.stored_under);
        }
        let folder = self.inventory.lock().get(name).cloned().unwrap_or_default();
        let Captured { head, image, .. } = &captured;
        self.succession.check((name, &folder), head.as_ref(), image.as_ref()).await?;
        self.findings.lock().succeeding.insert(name.clone());
        Ok(captured)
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
            let check = move |pieces: &Pieces, body: &[u8]| {
                let entry = decode_entry(pieces, (&owner, position), body)?;
                entry.check_claim(&owner, &head.claims, &head.old_entries)
            };
            let (file, keys) = (image.entry_file(entry), Part::Log(position).keys(name));
            copies.extend(self.copy((name, file, entry.bytes), keys, check, to));
        }
        for info in head.segments().iter().rev() {
            let expected = info.clone();
            let check = move |pieces: &Pieces, body: &[u8]| check_segment(pieces, &expected, body);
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
        check: impl Fn(&Pieces, &[u8]) -> Result<(), Error> + Send + Sync + 'static,
        to: &'a Bucket,
    ) -> Option<BoxFuture<'a, Result<(), Error>>> {
        let copy = move |pieces| {
            let copies = keys.into_iter().map(|key| vec![(key, bytes)]).collect();
            let original = Original { bucket: self.source.clone(), copies, bytes, check };
            let (lock, to) = (self.lock.clone(), to.clone());
            self.transfers.copy(original, move |body| store(lock, to, pieces, body))
        };
        self.lacks(name, file, bytes).then(|| self.add_copy((name, file, bytes), copy).boxed())
    }

    /// Has `store` fill the pieces of a new copy of the file.
    async fn add_copy<Storing: Future<Output = Result<(), Error>>>(
        &self,
        (name, file, bytes): (&Name, File, u64),
        store: impl FnOnce(Pieces) -> Storing,
    ) -> Result<(), Error> {
        let copy = Some(self.lock.archive.host.random());
        let pieces = layout::pieces(name, file, copy, bytes);
        let stored = store(pieces.clone()).await;
        // Pruning must also know of what a failure may have left.
        let size = |bytes| if stored.is_ok() { bytes } else { placeholder::BYTES };
        let sizes = pieces.into_iter().map(|(key, bytes)| (key, size(bytes))).collect();
        let mut inventory = self.inventory.lock();
        inventory
            .entry(name.clone())
            .or_default()
            .files
            .entry(file)
            .or_default()
            .insert(copy, sizes);
        stored
    }

    fn lacks(&self, name: &Name, file: File, bytes: u64) -> bool {
        let inventory = self.inventory.lock();
        inventory.get(name).is_none_or(|it| it.whole_copies(name, file, Some(bytes)).is_empty())
    }
}

pub(crate) async fn store(
    lock: Arc<Lock>,
    to: Bucket,
    pieces: Pieces,
    mut body: Bytes,
) -> Result<(), Error> {
    let (mut puts, has_checksums) = (Vec::new(), checksum_bytes(&pieces) > 0);
    for (key, bytes) in &pieces {
        let (lock, to, piece) = (&lock, &to, body.split_to(*bytes as usize));
        puts.push(async move {
            lock.create(to, key, if has_checksums { with_checksum(&piece) } else { piece }).await
        });
    }
    stream::iter(puts).buffer_unordered(CONCURRENT_PIECES).try_collect().await
}
