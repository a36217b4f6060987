//! The real cache disk: a directory with one file for each part of each segment.
//!
//! Files are read and written directly, past the page cache, which would hold rows that are unlikely
//! to be read again and would write gigabytes back in bursts. A query may wait for its own reads
//! briefly. All other I/O runs on threads of its own, so a drive that hangs holds up nothing else.
//!
//! Nothing is synced. A file has its name only once it is whole, and what a loss of power damages
//! all the same fails its checksums when it is read.

mod directory;
mod readers;
mod ring;
mod writer;

use std::io;
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;

use self::directory::Directory;
use self::readers::Readers;
use self::writer::Writer;
use crate::disk::{Disk, NewFile};
use crate::part::FileName;
use crate::read::{Accepted, Read};

/// The most that a [`LocalDisk`] may ask of the system. It does without whatever is refused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum IoMode {
    /// Direct I/O, with each batch of reads submitted at once through io_uring.
    #[default]
    Uring,
    /// Direct I/O, with a batch of reads spread over a pool of threads.
    Threads,
    /// The same pool, reading through the page cache.
    Buffered,
}

/// A directory of this machine, used as a cache disk.
pub struct LocalDisk {
    directory: Arc<Directory>,
    readers: Readers,
    writer: Writer,
}

impl LocalDisk {
    /// Takes `path` for this process alone, with whatever an earlier one left there.
    pub fn open(path: &Path, limit_bytes: u64, mode: IoMode) -> io::Result<Self> {
        let directory = Arc::new(Directory::open(path, mode != IoMode::Buffered)?);
        let readers = Readers::start(&directory, mode == IoMode::Uring)?;
        let writer = Writer::start(directory.clone(), limit_bytes)?;
        let disk = Self { directory, readers, writer };
        let (mode, alignment) = (disk.mode(), disk.directory.alignment());
        tracing::info!(path = %path.display(), limit_bytes, ?mode, alignment, "opened the cache disk");
        Ok(disk)
    }

    /// What the system allowed.
    pub fn mode(&self) -> IoMode {
        match (self.directory.is_direct(), self.readers.has_rings()) {
            (false, _) => IoMode::Buffered,
            (true, false) => IoMode::Threads,
            (true, true) => IoMode::Uring,
        }
    }
}

#[async_trait]
impl Disk for LocalDisk {
    fn capacity_bytes(&self) -> u64 {
        self.writer.capacity_bytes()
    }

    async fn list(&self) -> Vec<FileName> {
        self.writer.list().await
    }

    async fn read(&self, reads: Vec<Read>) -> io::Result<Vec<Option<Accepted>>> {
        self.readers.read(reads).await
    }

    fn can_read_in_place(&self) -> bool {
        self.readers.has_rings()
    }

    fn read_in_place(&self, reads: &[Read]) -> Option<Vec<Option<Accepted>>> {
        readers::read_in_place(&self.directory, reads)
    }

    async fn create(&self, file: &FileName) -> io::Result<Box<dyn NewFile>> {
        self.writer.create(file.clone()).await
    }

    fn remove(&self, file: &FileName) {
        self.writer.remove(file.clone());
    }

    async fn save_usage(&self, usage: Bytes) {
        self.writer.save_usage(usage).await;
    }

    async fn load_usage(&self) -> Bytes {
        self.writer.load_usage().await
    }
}
