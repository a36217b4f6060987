//! Checking a backup, by reading every byte that a restore would.

use std::sync::atomic::Ordering::Relaxed;

use freshet_model::{Error, Name};
use freshet_search::SegmentInfo;
use futures::{FutureExt, StreamExt, stream};

use crate::archive::Archive;
use crate::catalog::Line;
use crate::image::{File, Image, LogEntry, check_segment, decode_entry};
use crate::inventory::Folder;
use crate::layout;
use crate::passes::{self, CONCURRENT_OBJECTS};
use crate::pieces::Pieces;
use crate::transfer::{Original, Transfers};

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
    let discard = |_| async { Ok(()) };
    let entry = |it: &LogEntry| {
        transfers.copy(stored_entry(archive, folder, &image, *it, drop), discard).boxed()
    };
    let segment = |it: &SegmentInfo| {
        transfers.copy(stored_segment(archive, folder, &image, it), discard).boxed()
    };
    let checks = image.log.iter().map(entry).chain(image.contents.segments.iter().map(segment));
    let mut checks = stream::iter(Vec::from_iter(checks)).buffer_unordered(CONCURRENT_OBJECTS);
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
