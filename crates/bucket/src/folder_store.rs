//! A store in a folder, for backups. Each object is a file, and each slash in its key a folder.
//!
//! A PUT writes a *partial* file beside its target, syncs it, and renames it. One that a crash leaves is
//! listed like any object, so that it can be deleted.
#![allow(clippy::disallowed_methods, reason = "real files are never used under simulation")]

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use md5::{Digest, Md5};

use crate::{Listed, Object, Precondition, Store, StoreError, Tag};

const PARTIAL_SUFFIX: &str = ".partial";

/// Only small objects are swapped, so a larger one is not hashed, and has an empty tag.
const MAX_TAGGED_BYTES: usize = 1 << 20;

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
                | ErrorKind::StorageFull => StoreError::Unacceptable(reason),
                _ => StoreError::Failed(reason),
            }
        })
    }
}

fn tag_of(body: &[u8]) -> Tag {
    Tag(if body.len() <= MAX_TAGGED_BYTES { hex::encode(Md5::digest(body)) } else { String::new() })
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

/// `None` if the precondition is false.
fn write(root: &Path, key: &str, body: &[u8], when: &Precondition) -> io::Result<Option<Tag>> {
    let path = root.join(key);
    let folder = path.parent().unwrap_or(root);
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let mut partial = tempfile::Builder::new().suffix(PARTIAL_SUFFIX).tempfile_in(folder)?;
    partial.write_all(body)?;
    partial.as_file().sync_all()?;
    // Conditional writers take turns, by a lock that ends with its process.
    let turn = File::open(root)?;
    if *when != Precondition::None {
        turn.lock()?;
        if !when.holds_for(read(&path, None)?.as_ref()) {
            return Ok(None);
        }
    }
    partial.persist(&path)?;
    // Another PUT may have created any of these folders, and not have synced it yet.
    for folder in folder.ancestors().take_while(|folder| folder.starts_with(root)) {
        File::open(folder)?.sync_all()?;
    }
    Ok(Some(tag_of(body)))
}

fn remove(root: &Path, key: &str) -> io::Result<()> {
    let path = root.join(key);
    unless_absent(fs::remove_file(&path))?;
    // A folder is named after a namespace, so it goes with its last file.
    let mut folders = path.ancestors().skip(1).take_while(|folder| *folder != root);
    let _ = folders.try_for_each(fs::remove_dir);
    Ok(())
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
        self.run(move |root| keys.iter().try_for_each(|key| remove(root, key))).await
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
