//! A store in a folder, for backups. Each object is a file, and each slash in its key a folder.
//!
//! A PUT writes a *partial* file beside its target, syncs it, and renames it. One that a crash leaves is
//! listed like any object, so that it can be deleted.
//!
//! A name that is made or removed is durable only once its folder is synced. No call returns before that.
#![allow(clippy::disallowed_methods, reason = "real files are never used under simulation")]

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use md5::{Digest, Md5};

use crate::{Listed, Object, Precondition, Store, StoreError, Tag};

const PARTIAL_SUFFIX: &str = ".partial";

/// Each may cost a sync, and they share one time limit.
const KEYS_PER_DELETION: usize = 64;

/// A folder is locked only for a moment, unless its holder is paused.
const MAX_LOCK_TRIES: usize = 2000;
const LOCK_PAUSE: Duration = Duration::from_millis(1);

/// Whether `key` is what is left of a PUT to a folder that did not finish.
pub fn is_partial_file(key: &str) -> bool {
    key.ends_with(PARTIAL_SUFFIX)
}

/// Files that only their owner can read, under a folder that the first PUT creates.
pub struct FolderStore {
    root: Arc<Path>,
}

impl FolderStore {
    /// The store in `folder`.
    pub fn new(folder: &Path) -> io::Result<Self> {
        Ok(Self { root: PathBuf::from_iter(std::path::absolute(folder)?.components()).into() })
    }

    /// Runs `work` on the root, on a thread that may block.
    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        let root = self.root.clone();
        let done = tokio::task::spawn_blocking(move || work(&root)).await;
        done.unwrap_or_else(|panic| Err(io::Error::other(panic))).map_err(|error| {
            let reason = format!("{}: {error}", self.root.display());
            match error.kind() {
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

fn tag_of(body: &[u8]) -> Tag {
    Tag(hex::encode(Md5::digest(body)))
}

fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

fn read(path: &Path, range: Option<Range<u64>>) -> io::Result<Option<Object>> {
    let Some(file) = unless_absent(File::open(path))? else { return Ok(None) };
    let bytes = file.metadata()?.len();
    let Range { start, end } = range.clone().unwrap_or(0..bytes);
    let mut body = vec![0; end.min(bytes).saturating_sub(start) as usize];
    file.read_exact_at(&mut body, start)?;
    let tag = if range.is_none() { tag_of(&body) } else { Tag(String::new()) };
    Ok(Some(Object { body: body.into(), tag }))
}

/// Writers and removers of the file at `path` take turns, by locks that end with the result or its process.
fn take_turn(folder: &Path, path: &Path) -> io::Result<(File, Option<File>)> {
    let turn = lock(File::open(folder)?, folder)?;
    // NFS shows other machines only the lock of a file, which must be open for writing.
    match File::options().write(true).open(path) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => {
            Ok((turn, None))
        }
        file => Ok((turn, Some(lock(file?, path)?))),
    }
}

fn lock(turn: File, path: &Path) -> io::Result<File> {
    for _ in 0..MAX_LOCK_TRIES {
        match turn.try_lock() {
            Ok(()) => return Ok(turn),
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_PAUSE),
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
    Err(io::Error::other(format!("another process has locked {}", path.display())))
}

fn sync(folder: &Path) -> io::Result<()> {
    #[cfg(test)]
    tests::SYNCED.lock().insert(folder.into());
    File::open(folder)?.sync_all()
}

/// For a folder that we may have had no right to change, and then need not sync.
fn sync_if_allowed(folder: &Path) -> io::Result<()> {
    use ErrorKind::{InvalidInput, NotFound, PermissionDenied, ReadOnlyFilesystem, Unsupported};
    sync(folder).or_else(|error| match error.kind() {
        InvalidInput | NotFound | PermissionDenied | ReadOnlyFilesystem | Unsupported => Ok(()),
        _ => Err(error),
    })
}

/// `None` if the precondition is false.
fn write(root: &Path, key: &str, body: &[u8], when: &Precondition) -> io::Result<Option<Tag>> {
    let path = root.join(key);
    let folder = path.parent().unwrap_or(root);
    let holds = || {
        io::Result::Ok(*when == Precondition::None || when.holds_for(read(&path, None)?.as_ref()))
    };
    // The caller may count on the file that is in the way: it may be that of its own attempt, whose sync failed.
    let refuse = || sync_if_allowed(folder).map(|()| None);
    // What is refused must not reach the disk even as a partial file.
    if !holds()? {
        return refuse();
    }
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let mut partial = tempfile::Builder::new().suffix(PARTIAL_SUFFIX).tempfile_in(folder)?;
    partial.write_all(body)?;
    partial.as_file().sync_all()?;
    // Another PUT may have created any of these, and not have synced it. They come first, so that no
    // file is ever seen in a folder that is not durable.
    if !matches!(when, Precondition::Matches(_)) {
        folder.ancestors().skip(1).try_for_each(sync_if_allowed)?;
    }
    let turn = take_turn(folder, &path)?;
    if !holds()? {
        drop(turn);
        return refuse();
    }
    partial.persist(&path)?;
    drop(turn);
    sync(folder)?;
    Ok(Some(tag_of(body)))
}

fn remove(root: &Path, keys: &[String]) -> io::Result<()> {
    let mut changed = BTreeSet::new();
    for path in keys.iter().map(|key| root.join(key)) {
        let folders = path.ancestors().skip(1).take_while(|folder| folder.starts_with(root));
        let _turn = unless_absent(take_turn(path.parent().unwrap_or(root), &path))?;
        unless_absent(fs::remove_file(&path))?;
        changed.extend(folders.clone().map(Path::to_owned));
        // A folder is named after a namespace, so it goes with its last file.
        let _ = folders.filter(|folder| *folder != root).try_for_each(fs::remove_dir);
    }
    changed.iter().try_for_each(|folder| unless_absent(sync(folder)).map(drop))
}

/// One page of a listing.
struct Page {
    prefix: String,
    after: String,
    limit: usize,
    listed: Vec<Listed>,
}

impl Page {
    /// Adds what lies under `folder`, which is empty or ends in a slash.
    fn fill(&mut self, root: &Path, folder: &str) -> io::Result<()> {
        let mut keys = Vec::new();
        for entry in unless_absent(fs::read_dir(root.join(folder)))?.into_iter().flatten() {
            let entry = entry?;
            let Ok(name) = entry.file_name().into_string() else { continue };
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
        sync_if_allowed(&root.join(folder))?;
        keys.sort_unstable();
        for key in keys {
            if self.listed.len() >= self.limit {
                break;
            } else if key.ends_with('/') {
                self.fill(root, &key)?;
            } else if let Some(file) = unless_absent(fs::metadata(root.join(&key)))? {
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

    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, StoreError> {
        let key = key.to_owned();
        self.run(move |root| read(&root.join(key), range)).await
    }

    async fn put(&self, key: &str, body: Bytes, when: Precondition) -> Result<Tag, StoreError> {
        let key = key.to_owned();
        self.run(move |root| write(root, &key, &body, &when)).await?.ok_or(StoreError::Refused)
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let keys = keys.to_vec();
        self.run(move |root| remove(root, &keys)).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Listed>, StoreError> {
        let folder = prefix[..prefix.rfind('/').map_or(0, |slash| slash + 1)].to_owned();
        let (prefix, after) = (prefix.into(), after.unwrap_or("").into());
        let mut page = Page { prefix, after, limit, listed: Vec::new() };
        self.run(move |root| page.fill(root, &folder).map(|()| page.listed)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStore;

    pub(super) static SYNCED: parking_lot::Mutex<BTreeSet<PathBuf>> =
        parking_lot::Mutex::new(BTreeSet::new());

    #[tokio::test]
    async fn every_folder_in_which_a_name_is_made_or_removed_is_synced() {
        let disk = tempfile::tempdir().unwrap();
        let assert_synced = |folders: &[&str]| {
            let ours = Vec::from_iter(SYNCED.lock().extract_if(.., |it| it.starts_with(&disk)));
            assert!(folders.iter().all(|it| ours.contains(&disk.path().join(it))), "{ours:?}");
        };
        let files = FolderStore::new(&disk.path().join("new/root")).unwrap();
        files.put("a/b/1", "rows".into(), Precondition::Absent).await.unwrap();
        assert_synced(&["", "new", "new/root", "new/root/a", "new/root/a/b"]);
        files.put("a/2", "rows".into(), Precondition::Absent).await.unwrap();
        assert_synced(&["new/root/a"]);
        files.delete(&["a/b/1".into()]).await.unwrap();
        assert_synced(&["new/root/a"]);
    }

    #[tokio::test]
    async fn a_put_that_finds_its_file_there_syncs_it() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("a"), "rows").unwrap();
        let files = FolderStore::new(folder.path()).unwrap();
        let put = files.put("a", "rows".into(), Precondition::Absent).await;
        assert!(matches!(put, Err(StoreError::Refused)) && SYNCED.lock().contains(folder.path()));
    }

    #[tokio::test]
    async fn a_file_that_a_folder_can_never_take_is_a_lasting_error() {
        let folder = tempfile::tempdir().unwrap();
        let files = FolderStore::new(folder.path()).unwrap();
        let put = files.put(&"a".repeat(300), "rows".into(), Precondition::None).await;
        assert!(matches!(put, Err(StoreError::Unacceptable(_))), "{put:?}");
        for kind in [ErrorKind::FileTooLarge, ErrorKind::QuotaExceeded] {
            let failed = files.run::<()>(move |_| Err(kind.into())).await;
            assert!(matches!(failed, Err(StoreError::Unacceptable(_))), "{failed:?}");
        }
    }

    /// NFS shows other machines only the locks on files.
    #[tokio::test]
    async fn a_file_that_another_machine_has_locked_is_neither_swapped_nor_deleted() {
        let folder = tempfile::tempdir().unwrap();
        let (files, keys) = (FolderStore::new(folder.path()).unwrap(), ["a".into()]);
        let tag = files.put("a", "old".into(), Precondition::Absent).await.unwrap();
        let other = File::open(folder.path().join("a")).unwrap();
        other.lock().unwrap();
        assert!(files.put("a", "new".into(), Precondition::Matches(tag)).await.is_err());
        assert!(files.delete(&keys).await.is_err());
    }

    #[tokio::test]
    async fn a_swap_of_a_large_file_that_has_changed_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let files = FolderStore::new(folder.path()).unwrap();
        let put = |byte, when| files.put("a", vec![byte; 2 << 20].into(), when);
        put(1, Precondition::Absent).await.unwrap();
        let old = Precondition::Matches(files.get("a", None).await.unwrap().unwrap().tag);
        put(2, old.clone()).await.unwrap();
        assert!(matches!(put(3, old).await, Err(StoreError::Refused)));
    }

    #[tokio::test]
    async fn a_folder_lists_reads_and_swaps_as_a_bucket_does() {
        let folder = tempfile::tempdir().unwrap();
        let (files, bucket) = (FolderStore::new(folder.path()).unwrap(), MemoryStore::new());
        let keys = ["d/a/1", "d/a/2", "d/a.b/1", "d/a0/1", "d/a-/1", "e"].map(String::from);
        for key in &keys {
            files.put(key, key.clone().into(), Precondition::Absent).await.unwrap();
            bucket.put(key, key.clone().into(), Precondition::Absent).await.unwrap();
        }
        for prefix in ["", "d/", "d/a", "d/a/", "x/"] {
            for after in [None, Some("d/a"), Some("d/a/"), Some("d/a/1"), Some("d/a.b/1")] {
                let expected = bucket.list(prefix, after, 3).await.unwrap();
                assert_eq!(files.list(prefix, after, 3).await.unwrap(), expected);
            }
        }
        assert_eq!(files.get("d/a/2", Some(2..99)).await.unwrap().unwrap().body, "a/2");

        let old = Precondition::Matches(files.get("e", None).await.unwrap().unwrap().tag);
        files.put("e", "new".into(), old.clone()).await.unwrap();
        for when in [old, Precondition::Absent] {
            assert!(matches!(files.put("e", "newer".into(), when).await, Err(StoreError::Refused)));
        }
        files.delete(&keys).await.unwrap();
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
    }
}
