//! The folder of `freshet serve`, which one process uses at a time.

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};

/// Holds the folder's lock.
pub(super) struct DataFolder {
    path: PathBuf,
    _lock: File,
}

impl DataFolder {
    /// Creates the folder if it is absent.
    pub(super) fn lock(path: &Path) -> Result<Self> {
        fs::create_dir_all(path)?;
        let lock = File::options().append(true).create(true).open(path.join("lock"))?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { path: path.canonicalize()?, _lock: lock }),
            Err(TryLockError::WouldBlock) => bail!("another `freshet serve` is using it"),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }

    /// The folder that stands in for a bucket.
    pub(super) fn store(&self) -> Result<String> {
        Ok(self.path.join("store").to_str().context("its path is not UTF-8")?.to_owned())
    }

    /// The node's cache.
    pub(super) fn node(&self) -> PathBuf {
        self.path.join("cache")
    }

    pub(super) fn key_file(&self) -> PathBuf {
        self.path.join("api-key")
    }

    /// The key in that file, which the first call makes up.
    pub(super) fn key(&self) -> Result<String> {
        match fs::read_to_string(self.key_file()) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            kept => return Ok(kept?),
        }
        let key = hex::encode(rand::random::<[u8; 24]>());
        let mut file = tempfile::NamedTempFile::new_in(&self.path)?;
        writeln!(file, "{key}")?;
        file.as_file().sync_all()?;
        file.persist(self.key_file())?;
        File::open(&self.path)?.sync_all()?;
        Ok(key)
    }
}
