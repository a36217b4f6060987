//! Reading, creating and syncing single files and folders.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, PermissionsExt, lchown};
use std::path::{Path, PathBuf};

use md5::{Digest, Md5};
use tempfile::NamedTempFile;

use crate::{Object, Tag};

#[cfg(test)]
pub(super) static SYNCED: parking_lot::Mutex<std::collections::BTreeSet<PathBuf>> =
    parking_lot::Mutex::new(std::collections::BTreeSet::new());

pub(super) const PARTIAL_SUFFIX: &str = ".partial";

/// A file has the first mode until its folder has been synced, which tells a reader whether it must do that.
pub(super) const UNSYNCED_MODE: u32 = 0o700;
pub(super) const SYNCED_MODE: u32 = 0o600;

pub(super) fn tag_of(body: &[u8]) -> Tag {
    Tag(hex::encode(Md5::digest(body)))
}

pub(super) fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

pub(super) fn read(path: &Path, range: Option<Range<u64>>) -> io::Result<Option<Object>> {
    let Some(file) = unless_absent(File::open(path))? else { return Ok(None) };
    let metadata = file.metadata()?;
    if metadata.permissions().mode() & UNSYNCED_MODE == UNSYNCED_MODE {
        path.parent().map(sync_if_allowed).transpose()?;
    }
    let bytes = metadata.len();
    let Range { start, end } = range.clone().unwrap_or(0..bytes);
    let mut body = vec![0; end.min(bytes).saturating_sub(start) as usize];
    file.read_exact_at(&mut body, start)?;
    let tag = if range.is_none() { tag_of(&body) } else { Tag(String::new()) };
    Ok(Some(Object { body: body.into(), tag }))
}

pub(super) fn sync(folder: &Path) -> io::Result<()> {
    #[cfg(test)]
    SYNCED.lock().insert(folder.into());
    File::open(folder)?.sync_all()
}

/// For a folder that we may have had no right to change, and then need not sync.
pub(super) fn sync_if_allowed(folder: &Path) -> io::Result<()> {
    use ErrorKind::{InvalidInput, NotFound, PermissionDenied, ReadOnlyFilesystem, Unsupported};
    sync(folder).or_else(|error| match error.kind() {
        InvalidInput | NotFound | PermissionDenied | ReadOnlyFilesystem | Unsupported => Ok(()),
        _ => Err(error),
    })
}

/// It is locked for as long as its writer lives.
pub(super) fn create_partial(folder: &Path) -> io::Result<NamedTempFile> {
    let mut builder = tempfile::Builder::new();
    builder.suffix(PARTIAL_SUFFIX).permissions(Permissions::from_mode(UNSYNCED_MODE));
    let partial = builder.tempfile_in(folder)?;
    partial.as_file().lock()?;
    give_to_folders_owner(partial.path());
    Ok(partial)
}

/// What root has just made in another user's folder must be that user's, whose processes could not read it otherwise.
pub(super) fn give_to_folders_owner(path: &Path) {
    if rustix::process::geteuid().is_root()
        && let Some(Ok(folder)) = path.parent().map(fs::metadata)
        && folder.uid() != 0
    {
        // Some file systems have no owners, and on some root is nobody.
        let _ = lchown(path, Some(folder.uid()), Some(folder.gid()));
    }
}

/// The path that `folder` has, or will have once it is created, with no links in it.
pub(super) fn real_path(folder: &Path) -> io::Result<PathBuf> {
    let mut real = PathBuf::new();
    for part in std::path::absolute(folder)?.components() {
        if part == std::path::Component::ParentDir {
            real.pop();
        } else {
            real.push(part);
            real = unless_absent(real.canonicalize())?.unwrap_or(real);
        }
    }
    Ok(real)
}

/// A writer that had yet to lock it fails, and so stores nothing.
pub(super) fn remove_if_abandoned(partial: &Path) -> io::Result<()> {
    match unless_absent(File::open(partial))? {
        Some(file) if file.try_lock_shared().is_ok() => {
            unless_absent(fs::remove_file(partial)).map(drop)
        }
        _ => Ok(()),
    }
}

/// Creates `folder` and those above it, but never `existing`, which may have been moved since it was seen.
pub(super) fn create_folders(folder: &Path, existing: Option<&Path>) -> io::Result<()> {
    let Some(existing) = existing else {
        return DirBuilder::new().recursive(true).mode(0o700).create(folder);
    };
    if folder.is_dir() {
        return Ok(());
    }
    let below = Vec::from_iter(folder.ancestors().take_while(|it| *it != existing));
    below.into_iter().rev().try_for_each(create_folder)
}

/// Creates one, unless it is there.
pub(super) fn create_folder(folder: &Path) -> io::Result<()> {
    let created = DirBuilder::new().mode(0o700).create(folder);
    let created = created.map(|()| give_to_folders_owner(folder));
    created.or_else(|error| folder.is_dir().then_some(()).ok_or(error))
}
