//! Storing an object that the drive has no room for, if a file with the same bytes is there already.
//!
//! A log entry has two keys, and its namespace can be neither opened nor deleted while it has only one. So if the drive
//! has filled in between, the second becomes a hard link to the first.

use std::collections::VecDeque;
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tempfile::NamedTempFile;

use super::files::{PARTIAL_SUFFIX, UNSYNCED_MODE, read};
use super::room::SMALL_OBJECT_BYTES;
use crate::{Object, Tag};

/// Whoever stores a second copy has just stored or read the first, among no more than a whole log.
const MAX_REMEMBERED: usize = 4096;

/// The large files that this process has last written or read whole.
#[derive(Default)]
pub(super) struct Twins(Mutex<VecDeque<(Tag, PathBuf)>>);

impl Twins {
    pub fn note(&self, Object { body, tag }: &Object, path: &Path) {
        if body.len() as u64 <= SMALL_OBJECT_BYTES {
            return;
        }
        let mut recent = self.0.lock();
        recent.truncate(MAX_REMEMBERED - 1);
        recent.push_front((tag.clone(), path.into()));
    }

    pub fn find(&self, tag: &Tag) -> Option<PathBuf> {
        self.0.lock().iter().find(|(other, _)| other == tag).map(|(_, path)| path.clone())
    }
}

/// A partial file in `folder` that is a link to `twin`, if that still holds `body`.
pub(super) fn link_partial(folder: &Path, twin: &Path, body: &[u8]) -> io::Result<NamedTempFile> {
    let link = |path: &Path| fs::hard_link(twin, path).and_then(|()| File::open(path));
    let partial = tempfile::Builder::new().suffix(PARTIAL_SUFFIX).make_in(folder, link)?;
    if read(partial.path(), None)?.is_none_or(|found| found.body != body) {
        return Err(ErrorKind::StorageFull.into());
    }
    partial.as_file().set_permissions(Permissions::from_mode(UNSYNCED_MODE))?;
    Ok(partial)
}
