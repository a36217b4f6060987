//! Checking a backup, by reading every byte that a restore would.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_model::request::format_datetime;
use freshet_model::{Error, Name, refuse};
use freshet_search::SegmentInfo;
use futures::{FutureExt, StreamExt, stream};

use crate::archive::Archive;
use crate::catalog::{Line, Selection};
use crate::image::{File, Image, LogEntry, check_segment, decode_entry};
use crate::inventory::Folder;
use crate::layout;
use crate::passes::{self, CONCURRENT_OBJECTS};
use crate::pieces::Pieces;
use crate::readers::{self, RENEWAL_INTERVAL};
use crate::transfer::{Original, Transfers};

/// A check that is killed keeps its backup for this long.
const NOTE_LIFETIME: Duration = Duration::from_secs(3600);

/// One backup that has been checked.
pub struct Verified {
    /// Its time.
    pub backup: i64,
    /// Those of its namespaces that were chosen.
    pub lines: Vec<(Name, Line)>,
    /// What [`verify`] gave for each.
    pub results: Vec<Result<Vec<String>, Error>>,
}

/// Checks the `selection` in the last backup that was finished by the time `at`, or in the latest. Like a restore, it
/// keeps that from expiring meanwhile, if it may write to the archive. What has merely expired is never called damaged.
pub async fn verify_backup(
    archive: &Archive,
    transfers: &Transfers,
    at: Option<i64>,
    selection: &Selection,
) -> Result<Verified, Error> {
    let catalog = archive.catalog_at(at).await?;
    // The backup of a cluster that has no namespaces is sound, though there is nothing to restore.
    let is_empty = catalog.namespaces.is_empty() && selection.unmatched([]).is_none();
    let lines = if is_empty { Vec::new() } else { catalog.select(selection)? };
    let (reader, backup) = (archive.host.random(), catalog.time);
    let announce = || {
        let until = archive.bucket.time_of_day() + NOTE_LIFETIME.as_millis() as i64;
        readers::announce(archive, transfers, reader, (backup, &lines), until)
    };
    let is_announced = announce().await.is_ok();
    let keep_renewing = async {
        loop {
            archive.host.sleep(RENEWAL_INTERVAL).await;
            let _ = announce().await;
        }
    };
    let results = tokio::select! {
        biased;
        results = verify(archive, transfers, &lines) => results,
        never = keep_renewing, if is_announced => never,
    };
    // A catalog is removed before anything that it names.
    let is_sound = results.iter().all(|it| it.as_ref().is_ok_and(Vec::is_empty));
    let has_expired = !is_sound && matches!(archive.catalog_if_kept(backup).await, Ok(None));
    if is_announced {
        readers::withdraw(archive, reader).await;
    }
    if has_expired {
        refuse!(
            "the backup {} expired while it was being checked. To prevent that, let this command write under \
             `readers/` in the backups' store, or choose an hourly backup with --at",
            format_datetime(backup)
        );
    }
    Ok(Verified { backup, lines, results })
}

/// For each of a catalog's `lines`, its objects that are missing or corrupt, with the reasons. An error means that
/// nothing can be said of it.
pub async fn verify(
    archive: &Archive,
    transfers: &Transfers,
    lines: &[(Name, Line)],
) -> Vec<Result<Vec<String>, Error>> {
    let verify = |(name, line)| verify_one(archive, transfers, name, line);
    let results = passes::run(transfers, lines, |(name, line)| verify((name, *line))).await;
    results.into_iter().map(|(_, result)| result).collect()
}

async fn verify_one(
    archive: &Archive,
    transfers: &Transfers,
    name: &Name,
    line: Line,
) -> Result<Vec<String>, Error> {
    let folder = &Folder::list(&archive.bucket, name).await?;
    let image = match archive.image(name, folder, line.image).await {
        Err(Error::Damaged(reason)) => return Ok(vec![reason]),
        other => other?,
    };
    transfers.progress.bytes.fetch_add(line.bytes, Relaxed);
    find_damage(archive, transfers, (folder, &image), |_| true).await
}

/// Reads the wanted files of the `image`, and says what is wrong with them.
pub(crate) async fn find_damage(
    archive: &Archive,
    transfers: &Transfers,
    (folder, image): (&Folder, &Image),
    is_wanted: impl Fn(File) -> bool,
) -> Result<Vec<String>, Error> {
    let (discard, mut checks) = (|_| async { Ok(()) }, Vec::new());
    for entry in image.log.iter().filter(|it| is_wanted(image.entry_file(it))) {
        let stored = stored_entry(archive, folder, image, *entry, drop);
        checks.push(transfers.copy(stored, discard).boxed());
    }
    for info in image.contents.segments.iter().filter(|it| is_wanted(image.segment_file(it))) {
        checks.push(transfers.copy(stored_segment(archive, folder, image, info), discard).boxed());
    }
    let mut checks = stream::iter(checks).buffer_unordered(CONCURRENT_OBJECTS);
    let mut damage = Vec::new();
    while let Some(checked) = checks.next().await {
        match checked {
            Err(Error::Damaged(reason)) => damage.push(reason),
            other => other?,
        }
    }
    damage.sort();
    Ok(damage)
}

/// A segment in the archive.
pub(crate) fn stored_segment(
    archive: &Archive,
    folder: &Folder,
    image: &Image,
    info: &SegmentInfo,
) -> Original<impl Fn(&Pieces, &[u8]) -> Result<(), Error> + use<>> {
    let copies = copies(folder, &image.name, image.segment_file(info), info.bytes);
    let expected = info.clone();
    let check = move |pieces: &Pieces, body: &[u8]| check_segment(pieces, &expected, body);
    Original { bucket: archive.bucket.clone(), copies, bytes: info.bytes, check }
}

/// A log entry in the archive, of which its reader gets what it chooses to `keep`.
pub(crate) fn stored_entry<T>(
    archive: &Archive,
    folder: &Folder,
    image: &Image,
    entry: LogEntry,
    keep: fn(freshet_storage::log::Entry) -> T,
) -> Original<impl Fn(&Pieces, &[u8]) -> Result<T, Error> + use<T>> {
    let copies = copies(folder, &image.name, image.entry_file(&entry), entry.bytes);
    let name = image.name.clone();
    let check = move |pieces: &Pieces, body: &[u8]| {
        decode_entry(pieces, (&name, entry.position), body).map(keep)
    };
    Original { bucket: archive.bucket.clone(), copies, bytes: entry.bytes, check }
}

fn copies(folder: &Folder, name: &Name, file: File, bytes: u64) -> Vec<Pieces> {
    let sources = folder.sources(name, file, Some(bytes));
    sources.into_iter().map(|copy| layout::pieces(name, file, copy, bytes)).collect()
}
