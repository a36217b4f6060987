//! A store in a folder, for backups and for `freshet serve`. Each object is a file, and each slash in its key a folder.
//!
//! A PUT writes a *partial* file beside its target, syncs it, and renames it. In an archive, one that a
//! crash leaves is listed like any object, so that it can be deleted. A cluster's listing removes it.
//!
//! A name that is made or removed is durable only once its folder is synced. No call returns before that.
//! Nor does a read, which could otherwise show what a loss of power then undoes.
#![allow(clippy::disallowed_methods, reason = "real files are never used under simulation")]

mod ballast;
mod files;
mod layout;
mod room;
mod turns;
mod twins;

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;

use self::ballast::Ballast;
use self::files::{
    PARTIAL_SUFFIX, SYNCED_MODE, create_folders, create_partial, read, real_path,
    remove_if_abandoned, sync, sync_if_allowed, tag_of, unless_absent,
};
use self::layout::Layout;
use self::room::{Room, SMALL_OBJECT_BYTES};
use self::turns::Target;
use self::twins::{Twins, link_partial};
use crate::{Listed, Object, Precondition, Store, StoreError, Tag};

/// Each may cost a sync, and they share one time limit.
const KEYS_PER_DELETION: usize = 64;

/// Whether `key` is what is left of a PUT to a folder that did not finish.
pub fn is_partial_file(key: &str) -> bool {
    key.ends_with(PARTIAL_SUFFIX)
}

/// Files that only their owner can read, under a folder that the first PUT creates.
pub struct FolderStore {
    root: Arc<Path>,
    layout: Layout,
    has_existed: Arc<AtomicBool>,
    last_resorts: Arc<LastResorts>,
}

/// What a cluster falls back on when its drive is full.
#[derive(Default)]
struct LastResorts {
    twins: Twins,
    ballast: Ballast,
}

impl LastResorts {
    /// As [`write()`], but it keeps the drive's reserve.
    fn write(
        &self,
        place: (&Target, bool),
        body: Bytes,
        when: &Precondition,
    ) -> io::Result<Option<Tag>> {
        let (&Target { root, path, .. }, bytes) = (place.0, body.len() as u64);
        let room = Room::around(root);
        let written = match room.check(bytes).and_then(|()| write(place, (&body, None), when)) {
            Err(error) if error.kind() != ErrorKind::StorageFull => return Err(error),
            Err(_) if bytes <= SMALL_OBJECT_BYTES && self.ballast.shed(root) => {
                write(place, (&body, None), when)?
            }
            Err(error) => {
                let twin = self.twins.find(&tag_of(&body)).ok_or(error)?;
                write(place, (&body, Some(&twin)), when)?
            }
            Ok(written) => written,
        };
        // A folder that has only been probed is not yet a cluster's, and must be left empty.
        if !path.starts_with(root.join("probes")) {
            self.ballast.tend(root, &room);
        }
        Ok(written.inspect(|tag| self.twins.note(&Object { body, tag: tag.clone() }, path)))
    }
}

impl FolderStore {
    /// The archive in `folder`.
    pub fn new(folder: &Path) -> io::Result<Self> {
        let root = PathBuf::from_iter(std::path::absolute(folder)?.components()).into();
        Ok(Self {
            root,
            layout: Layout::Archive,
            has_existed: Arc::default(),
            last_resorts: Arc::default(),
        })
    }

    /// The store of a running cluster, whose processes may all use it at once.
    pub fn for_cluster(folder: &Path) -> io::Result<Self> {
        // Its path is its name, which every process must agree on.
        Ok(Self { layout: Layout::Cluster, ..Self::new(&real_path(folder)?)? })
    }

    fn path(&self, key: &str) -> PathBuf {
        self.layout.path(&self.root, key)
    }

    /// Runs `work` on the root, on a thread that may block.
    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        let (root, has_existed) = (self.root.clone(), self.has_existed.clone());
        let done = tokio::task::spawn_blocking(move || {
            // Otherwise it would pass for an empty store, and the next PUT would make a second one.
            let exists = root.try_exists()?;
            if has_existed.fetch_or(exists, Relaxed) && !exists {
                return Err(io::Error::other("the folder has been moved or removed while in use"));
            }
            work(&root)
        });
        let done = done.await;
        done.unwrap_or_else(|panic| Err(io::Error::other(panic))).map_err(|error| {
            let reason = format!("{}: {error}", self.root.display());
            match error.kind() {
                // A cluster outlasts a full disk, and must not take a failed sync for a write that was never applied.
                kind if self.layout == Layout::Cluster && kind != ErrorKind::InvalidFilename => {
                    StoreError::Failed(reason)
                }
                ErrorKind::PermissionDenied
                | ErrorKind::ReadOnlyFilesystem
                | ErrorKind::NotADirectory
                | ErrorKind::IsADirectory
                | ErrorKind::InvalidFilename
                | ErrorKind::InvalidInput
                | ErrorKind::Unsupported
                | ErrorKind::TooManyLinks
                | ErrorKind::FileTooLarge
                | ErrorKind::QuotaExceeded
                | ErrorKind::StorageFull => StoreError::Unacceptable(reason),
                _ => StoreError::Failed(reason),
            }
        })
    }
}

/// `None` if the precondition is false. With a `twin` that holds the same `body`, it takes no room.
fn write(
    (target, has_existed): (&Target, bool),
    (body, twin): (&[u8], Option<&Path>),
    when: &Precondition,
) -> io::Result<Option<Tag>> {
    let (&Target { root, path, .. }, folder) = (target, target.folder());
    let holds = || {
        io::Result::Ok(*when == Precondition::None || when.holds_for(read(path, None)?.as_ref()))
    };
    // The caller may count on the file that is in the way: it may be that of its own attempt, whose sync failed.
    let refuse = || sync_if_allowed(folder).map(|()| None);
    // What is refused must not reach the disk even as a partial file.
    if !holds()? {
        return refuse();
    }
    create_folders(folder, has_existed.then_some(root))?;
    let partial = match twin {
        Some(twin) => link_partial(folder, twin, body)?,
        None => create_partial(folder).and_then(|mut it| it.write_all(body).map(|()| it))?,
    };
    partial.as_file().sync_all()?;
    // Another PUT may have created any of these, and not have synced it. They come first, so that no
    // file is ever seen in a folder that is not durable.
    if !matches!(when, Precondition::Matches(_)) {
        folder.ancestors().skip(1).try_for_each(sync_if_allowed)?;
    }
    let Some(file) = target.replace(partial, when, holds)? else { return refuse() };
    file.unlock()?;
    sync(folder)?;
    // Where a file system has no modes, readers merely go on syncing.
    let _ = file.set_permissions(Permissions::from_mode(SYNCED_MODE));
    Ok(Some(tag_of(body)))
}

fn remove(layout: Layout, root: &Path, paths: Vec<PathBuf>) -> io::Result<()> {
    let mut changed = BTreeSet::new();
    for path in paths {
        let folders = path.ancestors().skip(1).take_while(|folder| folder.starts_with(root));
        changed.extend(folders.clone().map(Path::to_owned));
        // A folder is named after a namespace, so it goes with its last file.
        let tidy = || drop(folders.filter(|folder| *folder != root).try_for_each(fs::remove_dir));
        Target { layout, root, path: &path }.remove(tidy)?;
    }
    changed.iter().try_for_each(|folder| unless_absent(sync(folder)).map(drop))
}

/// One page of a listing.
struct Page {
    layout: Layout,
    prefix: String,
    after: String,
    limit: usize,
    listed: Vec<Listed>,
}

impl Page {
    /// Adds what lies under `folder`, which is empty or ends in a slash.
    fn fill(&mut self, root: &Path, folder: &str) -> io::Result<()> {
        let (mut keys, path) = (Vec::new(), self.layout.path(root, folder));
        for entry in unless_absent(fs::read_dir(&path))?.into_iter().flatten() {
            let entry = entry?;
            let Ok(name) = entry.file_name().into_string() else { continue };
            let Some(name) = self.layout.part(&name) else {
                if is_partial_file(&name) {
                    remove_if_abandoned(&entry.path())?;
                }
                continue;
            };
            let is_folder = entry.file_type()?.is_dir();
            let key = format!("{folder}{name}{}", if is_folder { "/" } else { "" });
            let holds = |other: &str| is_folder && other.starts_with(&key);
            if (key.starts_with(&self.prefix) || holds(&self.prefix))
                && (key > self.after || holds(&self.after))
                // A file system keeps this at its top, where only root can read it.
                && key != "lost+found/"
            {
                keys.push(key);
            }
        }
        // A command counts on what it lists, though one that was killed may not have synced that.
        sync_if_allowed(&path)?;
        keys.sort_unstable();
        for key in keys {
            if self.listed.len() >= self.limit {
                break;
            } else if key.ends_with('/') {
                self.fill(root, &key)?;
            } else if let Some(file) = unless_absent(fs::metadata(self.layout.path(root, &key)))? {
                self.listed.push(Listed { key, bytes: file.len() });
            }
        }
        Ok(())
    }
}

#[async_trait]
impl Store for FolderStore {
    fn location(&self) -> String {
        self.root.display().to_string()
    }

    fn keys_per_deletion(&self) -> usize {
        KEYS_PER_DELETION
    }

    fn spare_bytes(&self) -> u64 {
        Room::around(&self.root).spare_bytes()
    }

    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, StoreError> {
        let (path, resorts, is_whole) =
            (self.path(key), self.last_resorts.clone(), range.is_none());
        let found = self.run(move |_| {
            let found = read(&path, range)?;
            found.iter().filter(|_| is_whole).for_each(|it| resorts.twins.note(it, &path));
            Ok(found)
        });
        found.await
    }

    async fn put(&self, key: &str, body: Bytes, when: Precondition) -> Result<Tag, StoreError> {
        let (path, layout) = (self.path(key), self.layout);
        let (has_existed, resorts) = (self.has_existed.clone(), self.last_resorts.clone());
        let written = self.run(move |root| {
            let target = (&Target { layout, root, path: &path }, has_existed.load(Relaxed));
            match layout {
                Layout::Archive => write(target, (&body, None), &when),
                Layout::Cluster => resorts.write(target, body, &when),
            }
        });
        written.await?.ok_or(StoreError::Refused)
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let (paths, layout) = (keys.iter().map(|key| self.path(key)).collect(), self.layout);
        self.run(move |root| remove(layout, root, paths)).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Listed>, StoreError> {
        let folder = prefix[..prefix.rfind('/').map_or(0, |slash| slash + 1)].to_owned();
        let (prefix, after) = (prefix.into(), after.unwrap_or("").into());
        let mut page = Page { layout: self.layout, prefix, after, limit, listed: Vec::new() };
        self.run(move |root| page.fill(root, &folder).map(|()| page.listed)).await
    }
}

#[cfg(test)]
mod tests;
