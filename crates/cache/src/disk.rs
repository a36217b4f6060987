//! The narrow interface to a cache disk, and the time limits around it.
//!
//! Nothing that a disk says is trusted, and no call to it is awaited for long. A disk that stalls
//! or fails is left alone for a while, and the bucket serves in its place.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_host::{Backoff, Host, Instant};
use metrics::counter;
use parking_lot::Mutex;

use crate::part::{FileName, length, whole_pages};
use crate::read::{Accepted, Read};
use crate::space::{Reservation, Space};

/// The bucket would have answered several times over.
const MAX_READ_TIME: Duration = Duration::from_secs(1);
const MAX_WRITE_TIME: Duration = Duration::from_secs(20);
/// A drive is prompt while reads in place take less than this, on average over about so many batches.
const PROMPT_WAIT: Duration = Duration::from_millis(1);
const AVERAGED_WAITS: u64 = 8;
/// With fewer batches in flight than this, a read waits for the drive itself and not for other reads.
const MIN_QUEUED_BATCHES: usize = 4;
/// How long a disk that failed a read is not read. Each new try holds up a second's queries.
const READ_BACK_OFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(16));
/// After a failed write the back-off doubles, since each attempt costs a download.
const WRITE_BACK_OFF: Backoff = Backoff::new(Duration::from_secs(5), Duration::from_secs(300));
/// Moving so many bytes costs a drive about as much as one small read.
const BYTES_PER_READ: u64 = 32 << 10;

/// A place for files that are written once. It may lose, mix up or damage any of them, or hang.
#[async_trait]
pub trait Disk: Send + Sync + 'static {
    /// How much its files may take in all. It can change. Does no I/O.
    fn capacity_bytes(&self) -> u64;
    /// The files that an earlier process finished.
    async fn list(&self) -> Vec<FileName>;
    /// Makes the reads side by side, and has each [accept](Read::accept) its bytes. `None` is for a file
    /// that is missing, short, unreadable or damaged. An error says nothing about the files.
    async fn read(&self, reads: Vec<Read>) -> io::Result<Vec<Option<Accepted>>>;
    /// Whether [`Self::read_in_place`] is worth trying.
    fn can_read_in_place(&self) -> bool;
    /// As `read`, on the calling thread, which it may block for some milliseconds. It may decline,
    /// or give up, for any reason.
    fn read_in_place(&self, reads: &[Read]) -> Option<Vec<Option<Accepted>>>;
    /// Starts a file.
    async fn create(&self, file: &FileName) -> io::Result<Box<dyn NewFile>>;
    /// Removes a file, ahead of any later `create`. Does not wait.
    fn remove(&self, file: &FileName);
    /// Replaces the record of how much each namespace is used, which is kept beside the files.
    async fn save_usage(&self, usage: Bytes);
    /// The last such record that any process saved. Empty if there is none.
    async fn load_usage(&self) -> Bytes;
}

/// A file that is being written. Dropped unfinished, it leaves nothing behind.
#[async_trait]
pub trait NewFile: Send {
    /// Adds bytes at the end.
    async fn append(&mut self, bytes: Bytes) -> io::Result<()>;
    /// Gives the file its name. A loss of power may still damage it.
    async fn finish(self: Box<Self>) -> io::Result<()>;
}

/// A [`Disk`], or the lack of one, whose calls end in bounded time.
pub(crate) struct DiskTier {
    host: Host,
    disk: Option<Arc<dyn Disk>>,
    /// Has no capacity until the old files have been accounted for.
    pub space: Space,
    health: Mutex<Health>,
    /// The threads that are reading in place.
    waiting: AtomicUsize,
    /// How long they have lately taken. Concurrent threads may lose a sample.
    wait_micros: AtomicU64,
    /// The other batches that are in flight.
    reading: AtomicUsize,
    /// How long batches of either kind have lately taken.
    batch_micros: AtomicU64,
    activity: Mutex<DiskActivity>,
}

/// Counts a batch as in flight until it ends or is given up.
struct Reading<'a>(&'a AtomicUsize);

impl<'a> Reading<'a> {
    fn begin(batches: &'a AtomicUsize) -> Self {
        batches.fetch_add(1, Ordering::Relaxed);
        Self(batches)
    }
}

impl Drop for Reading<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

fn average_in(micros: &AtomicU64, wait: Duration) {
    let earlier = micros.load(Ordering::Relaxed) * (AVERAGED_WAITS - 1);
    micros.store((earlier + wait.as_micros() as u64) / AVERAGED_WAITS, Ordering::Relaxed);
}

/// What a disk has done since it was last asked.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskActivity {
    /// The batches of reads that have ended.
    pub batches: u64,
    /// Their waits, added up.
    pub waited: Duration,
    /// Their reads, with large reads and writes counted as several.
    pub work: u64,
    /// It is not being read at present, since it has stalled or failed.
    pub has_failed: bool,
}

fn work_of(reads: &[Read]) -> u64 {
    reads.iter().map(|read| 1 + length(&read.range) / BYTES_PER_READ).sum()
}

struct Health {
    reads_resume: Instant,
    writes_resume: Instant,
    read_back_off: Backoff,
    write_back_off: Backoff,
}

impl Health {
    fn note_failed_read(&mut self, now: Instant) {
        // Reads that were under way side by side fail together, and count as one failure.
        if now < self.reads_resume {
            return;
        }
        // The disk has worked for a while since the last one.
        if now - self.reads_resume > 3 * MAX_READ_TIME {
            self.read_back_off = READ_BACK_OFF;
        }
        self.reads_resume = now + self.read_back_off.next_pause();
    }
}

impl DiskTier {
    pub(crate) fn new(host: Host, disk: Option<Arc<dyn Disk>>) -> Self {
        let health = Health {
            reads_resume: Instant::default(),
            writes_resume: Instant::default(),
            read_back_off: READ_BACK_OFF,
            write_back_off: WRITE_BACK_OFF,
        };
        Self {
            host,
            disk,
            space: Space::new(0),
            health: Mutex::new(health),
            waiting: AtomicUsize::new(0),
            wait_micros: AtomicU64::new(0),
            reading: AtomicUsize::new(0),
            batch_micros: AtomicU64::new(0),
            activity: Mutex::default(),
        }
    }

    pub(crate) async fn list(&self) -> Vec<FileName> {
        let Some(disk) = &self.disk else { return Vec::new() };
        disk.list().await
    }

    pub(crate) async fn load_usage(&self) -> Bytes {
        let Some(disk) = &self.disk else { return Bytes::new() };
        disk.load_usage().await
    }

    pub(crate) async fn save_usage(&self, usage: Bytes) {
        if let Some(disk) = &self.disk {
            let _ = self.host.timeout(MAX_WRITE_TIME, disk.save_usage(usage)).await;
        }
    }

    pub(crate) fn update_capacity(&self) {
        self.space.set_capacity(self.disk.as_ref().map_or(0, |disk| disk.capacity_bytes()));
    }

    pub(crate) fn is_readable(&self) -> bool {
        self.host.now() >= self.health.lock().reads_resume
    }

    pub(crate) fn is_writable(&self) -> bool {
        self.host.now() >= self.health.lock().writes_resume
    }

    /// Room for a file of `bytes`, if there is any and the disk takes writes.
    pub(crate) fn reserve(&self, bytes: u64) -> Option<Reservation> {
        self.is_writable().then(|| self.space.reserve(whole_pages(bytes)))?
    }

    /// As [`Disk::read`], but `None` if the disk as a whole gave no answer.
    pub(crate) async fn read(&self, reads: Vec<Read>) -> Option<Vec<Option<Accepted>>> {
        let disk = self.disk.as_ref().filter(|_| self.is_readable())?;
        let (count, work, began) = (reads.len(), work_of(&reads), self.host.now());
        let _reading = Reading::begin(&self.reading);
        match self.host.timeout(MAX_READ_TIME, disk.read(reads)).await {
            Ok(Ok(found)) if found.len() == count => {
                self.note_batch(work, self.host.now() - began);
                Some(found)
            }
            _ => {
                counter!("freshet_cache_disk_failures_total", "operation" => "read").increment(1);
                self.health.lock().note_failed_read(self.host.now());
                None
            }
        }
    }

    pub(crate) fn can_read_in_place(&self) -> bool {
        self.disk.as_ref().is_some_and(|disk| disk.can_read_in_place())
    }

    pub(crate) fn is_prompt(&self) -> bool {
        Duration::from_micros(self.wait_micros.load(Ordering::Relaxed)) < PROMPT_WAIT
    }

    /// What a batch would wait for the others that are in flight.
    pub(crate) fn delay(&self) -> Duration {
        let batches = self.reading.load(Ordering::Relaxed) + self.waiting.load(Ordering::Relaxed);
        let wait = Duration::from_micros(self.batch_micros.load(Ordering::Relaxed));
        if batches < MIN_QUEUED_BATCHES { Duration::ZERO } else { wait }
    }

    pub(crate) fn take_activity(&self) -> DiskActivity {
        let has_failed = !self.is_readable();
        DiskActivity { has_failed, ..std::mem::take(&mut *self.activity.lock()) }
    }

    fn note_batch(&self, work: u64, wait: Duration) {
        let mut activity = self.activity.lock();
        activity.batches += 1;
        activity.waited += wait;
        activity.work += work;
        average_in(&self.batch_micros, wait);
    }

    /// As [`Disk::read_in_place`], unless `max_waiting` threads are in there already.
    pub(crate) fn read_in_place(
        &self,
        reads: &[Read],
        max_waiting: usize,
    ) -> Option<Vec<Option<Accepted>>> {
        let disk = self.disk.as_ref().filter(|_| self.is_readable())?;
        let others = self.waiting.fetch_add(1, Ordering::Relaxed);
        let began = self.host.now();
        let found = if others < max_waiting { disk.read_in_place(reads) } else { None };
        self.waiting.fetch_sub(1, Ordering::Relaxed);
        // That it declined at once says nothing of the drive.
        let wait = self.host.now() - began;
        if found.is_some() || wait > PROMPT_WAIT {
            average_in(&self.wait_micros, wait);
        }
        let found = found.filter(|found| found.len() == reads.len());
        found.inspect(|_| self.note_batch(work_of(reads), wait))
    }

    pub(crate) async fn create(&self, file: &FileName) -> Option<Box<dyn NewFile>> {
        self.write(self.disk.as_ref()?.create(file)).await
    }

    /// Gives the file back if it may be continued.
    pub(crate) async fn append(
        &self,
        mut file: Box<dyn NewFile>,
        bytes: Bytes,
    ) -> Option<Box<dyn NewFile>> {
        counter!("freshet_cache_disk_written_bytes_total").increment(bytes.len() as u64);
        self.activity.lock().work += bytes.len() as u64 / BYTES_PER_READ;
        self.write(file.append(bytes)).await.map(|()| file)
    }

    /// Whether the file now exists.
    pub(crate) async fn finish(&self, file: Box<dyn NewFile>, name: &FileName) -> bool {
        let is_finished = self.write(file.finish()).await.is_some();
        if is_finished {
            self.health.lock().write_back_off = WRITE_BACK_OFF;
        } else {
            // A stalled disk may yet finish it, and nobody would account for it then.
            self.remove(name);
        }
        is_finished
    }

    pub(crate) fn remove(&self, file: &FileName) {
        self.disk.iter().for_each(|disk| disk.remove(file));
    }

    async fn write<T>(&self, step: impl Future<Output = io::Result<T>>) -> Option<T> {
        let error = match self.host.timeout(MAX_WRITE_TIME, step).await {
            Ok(Ok(output)) => return Some(output),
            Ok(Err(error)) => error,
            Err(_) => io::ErrorKind::TimedOut.into(),
        };
        counter!("freshet_cache_disk_failures_total", "operation" => "write").increment(1);
        let (now, mut health) = (self.host.now(), self.health.lock());
        // Files that were being written side by side fail together, and count as one failure.
        if now >= health.writes_resume {
            tracing::warn!(%error, "the cache disk is full, failing or stalled");
            health.writes_resume = now + health.write_back_off.next_pause();
        }
        None
    }
}
