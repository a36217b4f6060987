//! Changes a key file so that no node reads half a change, and no command undoes another's.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, fchown};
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
        self.file.write_all(text.as_bytes())?;
        if self.file.metadata()?.is_file() { self.file.sync_all() } else { Ok(()) }
    }

    /// Turns the `old` text into the `new`. If they are equally long, only the stretch that differs is written. The file
    /// then stays the one that a container may have mounted, and a read that meets the write loses only that entry.
    pub fn change(self, old: &str, new: &str) -> io::Result<()> {
        if new.len() != old.len() || self.file.metadata()?.len() != old.len() as u64 {
            return self.replace(new);
        }
        let pairs = old.bytes().zip(new.bytes()).enumerate();
        let places = Vec::from_iter(pairs.filter(|(_, (a, b))| a != b).map(|(place, _)| place));
        let Some((&first, &last)) = places.first().zip(places.last()) else { return Ok(()) };
        let file = OpenOptions::new().write(true).open(&self.path)?;
        file.write_all_at(&new.as_bytes()[first..=last], first as u64)?;
        file.sync_all()
    }

    /// The new file has the old one's owner and mode, so that nodes can still read it.
    fn replace(self, text: &str) -> io::Result<()> {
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
