//! Changes a key file so that no node reads half a change, and no command undoes another's.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};

/// Each attempt is lost only to another command that has replaced the file.
const MAX_ATTEMPTS: usize = 1000;

pub(super) struct LockedFile {
    file: File,
    path: PathBuf,
}

impl LockedFile {
    /// Creates the file if need be.
    pub fn open(path: &Path) -> io::Result<Self> {
        for _ in 0..MAX_ATTEMPTS {
            let file =
                OpenOptions::new().read(true).append(true).create(true).mode(0o600).open(path)?;
            let opened = file.metadata()?;
            if opened.is_file() {
                file.lock()?;
            }
            if opened.ino() == path.metadata()?.ino() {
                return Ok(Self { file, path: path.into() });
            }
        }
        Err(io::Error::other("it keeps being replaced"))
    }

    /// A pipe or a terminal has no entries to read.
    pub fn read(&mut self) -> io::Result<String> {
        let mut bytes = Vec::new();
        if self.file.metadata()?.is_file() {
            self.file.read_to_end(&mut bytes)?;
        }
        Ok(String::from_utf8_lossy(&bytes).into_owned())
    }

    pub fn append(mut self, text: &str) -> io::Result<()> {
        self.file.write_all(text.as_bytes())
    }

    /// The new file has the old one's owner and mode, so that nodes can still read it.
    pub fn replace(self, text: &str) -> io::Result<()> {
        let old = self.file.metadata()?;
        let mut new = tempfile::NamedTempFile::new_in(self.path.with_file_name(""))?;
        new.write_all(text.as_bytes())?;
        fchown(new.as_file(), Some(old.uid()), Some(old.gid()))?;
        new.as_file().set_permissions(old.permissions())?;
        new.as_file().sync_all()?;
        new.persist(&self.path)?;
        File::open(self.path.with_file_name(""))?.sync_all()
    }
}
