//! A disk on virtual time, whose files a test can look at and change.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_cache::{Accepted, Cache, Disk, FileName, NewFile, Read};
use freshet_host::{Host, Instant};
use freshet_scripted::{Scripted, ms};
use parking_lot::Mutex;

pub const DISK_TIME: Duration = ms(1);

#[derive(Default)]
pub struct Platter {
    pub capacity_bytes: u64,
    pub files: BTreeMap<FileName, Bytes>,
    pub usage: Bytes,
    /// What each call takes beyond [`DISK_TIME`].
    pub delay: Duration,
    /// If set, reads are served one after another, at 20,000 a second or 500 MB a second.
    pub clock: Option<Host>,
    pub free_at: Instant,
    pub batches: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
}

#[derive(Clone)]
pub struct MapDisk(pub Arc<Mutex<Platter>>);

/// A bucket and a disk, which outlive the caches that are started on them.
pub struct Machine {
    pub store: Arc<Scripted>,
    pub disk: MapDisk,
    bucket: Bucket,
}

impl Machine {
    pub fn new(disk_bytes: u64) -> Self {
        let (store, bucket) = Scripted::new();
        let platter = Platter { capacity_bytes: disk_bytes, ..Platter::default() };
        Self { store, bucket, disk: MapDisk(Arc::new(Mutex::new(platter))) }
    }

    pub async fn start(&self, memory_bytes: u64) -> Cache {
        let disk = Arc::new(self.disk.clone());
        Cache::start(self.store.host.clone(), self.bucket.clone(), memory_bytes, Some(disk)).await
    }

    pub async fn wait(&self, milliseconds: u64) {
        self.store.host.sleep(ms(milliseconds)).await;
    }

    /// The segments that have a file, once for each file.
    pub fn files(&self) -> Vec<u128> {
        self.disk.0.lock().files.keys().map(|file| file.segment.0).collect()
    }
}

impl MapDisk {
    async fn wait_for_the_drive(&self, reads: &[Read]) {
        let Some(host) = self.0.lock().clock.clone() else { return };
        let nanoseconds = |read: &Read| (2 * (read.range.end - read.range.start)).max(50_000);
        let work = Duration::from_nanos(reads.iter().map(nanoseconds).sum());
        let done_at = {
            let mut platter = self.0.lock();
            platter.free_at = platter.free_at.max(host.now()) + work;
            platter.free_at
        };
        host.sleep_until(done_at).await;
    }

    async fn call(&self) {
        let delay = self.0.lock().delay;
        Host::virtual_time(0).sleep(DISK_TIME + delay).await;
    }
}

#[async_trait]
impl Disk for MapDisk {
    fn capacity_bytes(&self) -> u64 {
        self.0.lock().capacity_bytes
    }

    async fn list(&self) -> Vec<FileName> {
        self.call().await;
        self.0.lock().files.keys().cloned().collect()
    }

    async fn read(&self, reads: Vec<Read>) -> io::Result<Vec<Option<Accepted>>> {
        self.call().await;
        self.wait_for_the_drive(&reads).await;
        let mut platter = self.0.lock();
        platter.batches += 1;
        let read = |read: Read| {
            let (start, end) = (read.range.start as usize, read.range.end as usize);
            platter.read_bytes += (end - start) as u64;
            read.accept(platter.files.get(&read.file)?.get(start..end)?)
        };
        Ok(reads.into_iter().map(read).collect())
    }

    fn can_read_in_place(&self) -> bool {
        false
    }

    fn read_in_place(&self, _reads: &[Read]) -> Option<Vec<Option<Accepted>>> {
        None
    }

    async fn create(&self, file: &FileName) -> io::Result<Box<dyn NewFile>> {
        Ok(Box::new(Draft(self.clone(), file.clone(), Vec::new())))
    }

    fn remove(&self, file: &FileName) {
        self.0.lock().files.remove(file);
    }

    async fn save_usage(&self, usage: Bytes) {
        self.0.lock().usage = usage;
    }

    async fn load_usage(&self) -> Bytes {
        self.0.lock().usage.clone()
    }
}

struct Draft(MapDisk, FileName, Vec<u8>);

#[async_trait]
impl NewFile for Draft {
    async fn append(&mut self, bytes: Bytes) -> io::Result<()> {
        self.0.call().await;
        self.0.0.lock().written_bytes += bytes.len() as u64;
        self.2.extend_from_slice(&bytes);
        Ok(())
    }

    async fn finish(self: Box<Self>) -> io::Result<()> {
        let Self(disk, name, bytes) = *self;
        let mut platter = disk.0.lock();
        platter.files.insert(name, bytes.into());
        let used_bytes: u64 = platter.files.keys().map(FileName::stored_bytes).sum();
        assert!(used_bytes <= platter.capacity_bytes, "the disk is overfull");
        Ok(())
    }
}
