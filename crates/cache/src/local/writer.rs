//! The one thread that changes the directory. Its steps happen in the order they were asked for,
//! so the space of a removed file is free before a later file needs it.
//!
//! Writes are paced. Only one small write is at the drive at a time, so a read waits behind little,
//! and while queries are reading, the drive is left to them for at least half of the time.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use freshet_host::vital;
use tokio::sync::oneshot;

use super::directory::{Aligned, Directory};
use crate::disk::NewFile;
use crate::part::{FileName, PAGE_BYTES};

const PAGE: usize = PAGE_BYTES as usize;
/// One write. A drive takes a few hundred microseconds over it.
const WRITE_BYTES: usize = 512 << 10;
/// A write that met a stall says little about how long the next will take.
const MAX_PAUSE: Duration = Duration::from_millis(10);
/// Other programs may share the file system, so its free space is looked up again this often.
const MEASURING_INTERVAL: Duration = Duration::from_secs(1);
/// This fraction of the file system is always left free, up to the limit below.
const SPARE_FRACTION: u64 = 50;
const MAX_SPARE_BYTES: u64 = 1 << 30;

type Step = Box<dyn FnOnce(&mut Files) + Send>;

/// A handle on the thread. Its queue holds one step for each file that is being written or removed.
#[derive(Clone)]
pub(super) struct Writer {
    steps: Sender<Step>,
    capacity_bytes: Arc<AtomicU64>,
    next_draft: Arc<AtomicU64>,
}

impl Writer {
    pub(super) fn start(directory: Arc<Directory>, limit_bytes: u64) -> io::Result<Self> {
        let (steps, queue) = crossbeam_channel::unbounded();
        let capacity_bytes = Arc::new(AtomicU64::new(0));
        let files = Files {
            directory,
            limit_bytes,
            capacity_bytes: capacity_bytes.clone(),
            finished_bytes: 0,
            drafts: BTreeMap::new(),
            buffer: Aligned::new(WRITE_BYTES),
        };
        vital::thread("disk-write", move || files.serve(&queue))?;
        Ok(Self { steps, capacity_bytes, next_draft: Arc::default() })
    }

    pub(super) fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes.load(Ordering::Relaxed)
    }

    pub(super) async fn list(&self) -> Vec<FileName> {
        self.run(Files::list).await.unwrap_or_default()
    }

    pub(super) async fn create(&self, name: FileName) -> io::Result<Box<dyn NewFile>> {
        let id = self.next_draft.fetch_add(1, Ordering::Relaxed);
        // Made first, so that the draft is discarded even if our caller stops waiting.
        let handle = Box::new(DraftHandle { writer: self.clone(), id });
        self.run(move |files| files.create(id, name)).await?;
        Ok(handle)
    }

    pub(super) fn remove(&self, name: FileName) {
        self.queue(move |files| files.remove(&name));
    }

    /// A failure is ignored: the next process then starts with older figures, or none.
    pub(super) async fn save_usage(&self, usage: Bytes) {
        let save = move |files: &mut Files| {
            let path = files.directory.usage_path();
            let draft = path.with_extension("partial");
            fs::write(&draft, usage)?;
            fs::rename(draft, path)
        };
        let _ = self.run(save).await;
    }

    pub(super) async fn load_usage(&self) -> Bytes {
        self.run(|files| fs::read(files.directory.usage_path())).await.unwrap_or_default().into()
    }

    fn queue(&self, step: impl FnOnce(&mut Files) + Send + 'static) {
        let _ = self.steps.send(Box::new(step));
    }

    async fn run<T: Send + 'static>(
        &self,
        step: impl FnOnce(&mut Files) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (reply, receiver) = oneshot::channel();
        self.queue(move |files| drop(reply.send(step(files))));
        receiver.await.map_err(io::Error::other)?
    }
}

struct DraftHandle {
    writer: Writer,
    id: u64,
}

#[async_trait]
impl NewFile for DraftHandle {
    async fn append(&mut self, bytes: Bytes) -> io::Result<()> {
        let id = self.id;
        self.writer.run(move |files| files.append(id, &bytes)).await
    }

    async fn finish(self: Box<Self>) -> io::Result<()> {
        let id = self.id;
        self.writer.run(move |files| files.finish(id)).await
    }
}

impl Drop for DraftHandle {
    fn drop(&mut self) {
        let id = self.id;
        self.writer.queue(move |files| {
            files
                .drafts
                .remove(&id)
                .into_iter()
                .for_each(|draft| drop(fs::remove_file(draft.path)));
        });
    }
}

/// With a number after it, the name of a [`Draft`].
const DRAFT_PREFIX: &str = "partial-";

/// A file that is being written, under a name that means nothing to a later process.
struct Draft {
    name: FileName,
    path: PathBuf,
    file: File,
    written_bytes: u64,
    /// Less than a page, which waits for the rest of its page.
    remainder: Vec<u8>,
}

/// The thread's own state.
struct Files {
    directory: Arc<Directory>,
    limit_bytes: u64,
    capacity_bytes: Arc<AtomicU64>,
    finished_bytes: u64,
    drafts: BTreeMap<u64, Draft>,
    buffer: Aligned,
}

#[allow(clippy::disallowed_methods, reason = "the real disk does not run under simulation")]
impl Files {
    fn serve(mut self, queue: &Receiver<Step>) {
        let mut next_measuring = Instant::now() + MEASURING_INTERVAL;
        loop {
            match queue.recv_deadline(next_measuring) {
                Ok(step) => step(&mut self),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            if Instant::now() >= next_measuring {
                self.measure_capacity();
                next_measuring = Instant::now() + MEASURING_INTERVAL;
            }
        }
    }

    fn measure_capacity(&self) {
        let Ok(system) = rustix::fs::statvfs(self.directory.path()) else { return };
        let bytes = |blocks: u64| blocks.saturating_mul(system.f_frsize);
        let spare_bytes = (bytes(system.f_blocks) / SPARE_FRACTION).min(MAX_SPARE_BYTES);
        let draft_bytes: u64 = self.drafts.values().map(|draft| draft.name.stored_bytes()).sum();
        let room_bytes = (self.finished_bytes + draft_bytes).saturating_add(bytes(system.f_bavail));
        let capacity_bytes = room_bytes.saturating_sub(spare_bytes).min(self.limit_bytes);
        self.capacity_bytes.store(capacity_bytes, Ordering::Relaxed);
    }

    /// Also removes the drafts of an earlier process. Any other file is somebody else's.
    fn list(&mut self) -> io::Result<Vec<FileName>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(self.directory.path())?.flatten() {
            let text = entry.file_name().into_string().unwrap_or_default();
            let is_draft =
                text.strip_prefix(DRAFT_PREFIX).is_some_and(|id| id.parse::<u64>().is_ok());
            match FileName::parse(&text) {
                Some(name) => names.push(name),
                None if is_draft => drop(fs::remove_file(entry.path())),
                None => {}
            }
        }
        self.finished_bytes = names.iter().map(FileName::stored_bytes).sum();
        self.measure_capacity();
        Ok(names)
    }

    fn create(&mut self, id: u64, name: FileName) -> io::Result<()> {
        // Somebody may have emptied the cache by hand.
        fs::create_dir_all(self.directory.path())?;
        let path = self.directory.path().join(format!("{DRAFT_PREFIX}{id}"));
        let file = self.directory.options().write(true).create(true).truncate(true).open(&path)?;
        // This keeps the file in few extents. If it fails for lack of space, so will the writes.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fallocate(
            &file,
            rustix::fs::FallocateFlags::empty(),
            0,
            name.stored_bytes(),
        );
        self.drafts.insert(id, Draft { name, path, file, written_bytes: 0, remainder: Vec::new() });
        Ok(())
    }

    fn append(&mut self, id: u64, mut bytes: &[u8]) -> io::Result<()> {
        let draft = self.drafts.get_mut(&id).ok_or(io::ErrorKind::NotFound)?;
        while draft.remainder.len() + bytes.len() >= PAGE {
            let kept = draft.remainder.len();
            let length = (kept + bytes.len()).min(WRITE_BYTES) / PAGE * PAGE;
            let pages = &mut self.buffer.as_mut()[..length];
            pages[..kept].copy_from_slice(&draft.remainder);
            pages[kept..].copy_from_slice(&bytes[..length - kept]);
            bytes = &bytes[length - kept..];
            draft.remainder.clear();

            let began = Instant::now();
            draft.file.write_all_at(pages, draft.written_bytes)?;
            draft.written_bytes += length as u64;
            if !self.directory.is_direct() {
                // Otherwise the kernel would gather dirty pages, and write them all at once.
                draft.file.sync_data()?;
            }
            if self.directory.take_was_read() {
                std::thread::sleep(began.elapsed().min(MAX_PAUSE));
            }
        }
        draft.remainder.extend_from_slice(bytes);
        Ok(())
    }

    fn finish(&mut self, id: u64) -> io::Result<()> {
        let remainder = self.drafts.get(&id).map_or(0, |draft| draft.remainder.len());
        self.append(id, &[0; PAGE][..remainder.next_multiple_of(PAGE) - remainder])?;
        let Draft { name, path, .. } = &self.drafts[&id];
        fs::rename(path, self.directory.path_of(name))?;
        self.directory.close(name);
        self.finished_bytes += name.stored_bytes();
        self.drafts.remove(&id);
        Ok(())
    }

    fn remove(&mut self, name: &FileName) {
        let _ = fs::remove_file(self.directory.path_of(name));
        self.directory.close(name);
        self.finished_bytes = self.finished_bytes.saturating_sub(name.stored_bytes());
    }
}
