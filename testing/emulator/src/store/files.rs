//! Bodies on their way in, and the files that hold the large ones. Files are written once.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use md5::{Digest, Md5};
use serde::{Deserialize, Serialize};

/// Bodies up to this size live in the database, where many share one fsync.
const INLINE_BYTES: u64 = 60 << 10;
/// The most of a large body that one request holds in memory, on its way in or out.
const CHUNK_BYTES: u64 = 1 << 20;

/// A whole file, as a stretch of an object.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Extent {
    pub file: u64,
    pub bytes: u64,
}

/// A folder of files named by number.
pub(super) struct Folder {
    path: PathBuf,
    next_file: AtomicU64,
    pub is_durable: bool,
}

impl Folder {
    /// Opens the folder, removing every file but the `named`.
    pub fn open(path: PathBuf, named: &HashSet<u64>, is_durable: bool) -> io::Result<Self> {
        for entry in std::fs::read_dir(&path)? {
            let entry = entry?;
            let number = entry.file_name().to_str().and_then(|name| name.parse().ok());
            if number.is_some_and(|number| !named.contains(&number)) {
                std::fs::remove_file(entry.path())?;
            }
        }
        let next_file = AtomicU64::new(named.iter().max().map_or(0, |last| last + 1));
        Ok(Self { path, next_file, is_durable })
    }

    fn path_of(&self, file: u64) -> PathBuf {
        self.path.join(file.to_string())
    }

    /// Makes the names of new files durable.
    pub fn sync(&self) -> io::Result<()> {
        File::open(&self.path)?.sync_all()
    }

    /// A failure only leaves the file for the next start to remove.
    pub fn remove(&self, file: u64) {
        let _ = std::fs::remove_file(self.path_of(file));
    }

    /// Opens the files under `range`, and cuts the range into chunks.
    pub fn spans(&self, extents: &[Extent], range: &Range<u64>) -> io::Result<Vec<Span>> {
        let (mut spans, mut base) = (Vec::new(), 0);
        for extent in extents {
            let start = range.start.saturating_sub(base);
            let end = range.end.saturating_sub(base).min(extent.bytes);
            base += extent.bytes;
            if start < end {
                let file = Arc::new(File::open(self.path_of(extent.file))?);
                spans.extend((start..end).step_by(CHUNK_BYTES as usize).map(|offset| Span {
                    file: Arc::clone(&file),
                    range: offset..end.min(offset + CHUNK_BYTES),
                }));
            }
        }
        Ok(spans)
    }
}

/// A chunk of an open file.
pub(crate) struct Span {
    file: Arc<File>,
    range: Range<u64>,
}

impl Span {
    pub(super) fn read(&self) -> io::Result<Bytes> {
        let mut bytes = vec![0; (self.range.end - self.range.start) as usize];
        self.file.read_exact_at(&mut bytes, self.range.start)?;
        Ok(bytes.into())
    }
}

/// A file that no record names yet. It is removed when dropped, unless kept.
pub(super) struct Draft {
    folder: Arc<Folder>,
    pub number: u64,
    kept: bool,
}

impl Draft {
    pub fn keep(&mut self) {
        self.kept = true;
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if !self.kept {
            self.folder.remove(self.number);
        }
    }
}

/// A body, or one part of it, received in full. If it is in a file, the file is synced.
pub(crate) struct Part {
    pub(super) hash: u128,
    pub bytes: u64,
    pub(super) inline: Vec<u8>,
    pub(super) draft: Option<Draft>,
}

impl Part {
    pub fn tag(&self) -> String {
        super::tag_of(self.hash)
    }
}

/// Receives a body with bounded memory.
pub(crate) struct Intake {
    folder: Arc<Folder>,
    force_file: bool,
    hasher: Md5,
    pending: Vec<Bytes>,
    received_bytes: u64,
    written_bytes: u64,
    file: Option<(File, Draft)>,
}

impl Intake {
    pub(super) fn new(folder: Arc<Folder>, force_file: bool) -> Self {
        let (hasher, pending) = (Md5::new(), Vec::new());
        Self {
            folder,
            force_file,
            hasher,
            pending,
            received_bytes: 0,
            written_bytes: 0,
            file: None,
        }
    }

    pub fn received_bytes(&self) -> u64 {
        self.received_bytes
    }

    /// The digest of what has come so far. As on S3, it becomes the ETag.
    pub fn md5(&self) -> [u8; 16] {
        self.hasher.clone().finalize().into()
    }

    pub async fn push(mut self, chunk: Bytes) -> io::Result<Self> {
        self.hasher.update(&chunk);
        self.received_bytes += chunk.len() as u64;
        self.pending.push(chunk);
        if self.received_bytes - self.written_bytes < CHUNK_BYTES {
            return Ok(self);
        }
        tokio::task::spawn_blocking(move || {
            self.file = Some(self.write_pending()?);
            Ok(self)
        })
        .await?
    }

    /// Starts at once to make the body durable, so that the fsync overlaps the injected delay.
    pub fn finish(mut self) -> impl Future<Output = io::Result<Part>> + Send + 'static {
        let (hash, bytes) = (u128::from_be_bytes(self.md5()), self.received_bytes);
        if bytes <= INLINE_BYTES && !self.force_file {
            let part = Part { hash, bytes, inline: self.pending.concat(), draft: None };
            return futures::future::Either::Left(std::future::ready(Ok(part)));
        }
        let syncing = tokio::task::spawn_blocking(move || {
            let (file, draft) = self.write_pending()?;
            // Large bodies always wait, or gigabytes would be left for the kernel to write later.
            if self.folder.is_durable || bytes >= CHUNK_BYTES {
                file.sync_data()?;
            }
            Ok(Part { hash, bytes, inline: Vec::new(), draft: Some(draft) })
        });
        futures::future::Either::Right(async move { syncing.await? })
    }

    fn write_pending(&mut self) -> io::Result<(File, Draft)> {
        let (mut file, draft) = match self.file.take() {
            Some(open) => open,
            None => {
                let number = self.folder.next_file.fetch_add(1, Ordering::Relaxed);
                let file = File::create(self.folder.path_of(number))?;
                (file, Draft { folder: Arc::clone(&self.folder), number, kept: false })
            }
        };
        for chunk in self.pending.drain(..) {
            file.write_all(&chunk)?;
        }
        self.written_bytes = self.received_bytes;
        Ok((file, draft))
    }
}
