//! The real cache disk: a directory of equal regions, kept by foyer, on threads of its own.
//!
//! foyer silently drops what overflows its write buffer, so blocks are cut into small pieces and
//! let in no faster than they are flushed. A disk that fails or stalls is left alone for a while.
//! Space is reused oldest first; a block read shortly before its turn is written anew.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use foyer::{
    Age, BlockEngineConfig, DeviceBuilder, FsDeviceBuilder, HybridCache, HybridCacheBuilder, Load,
    RecoverMode, Spawner,
};
use freshet_format::BlockKey;
use freshet_host::{Host, Instant};
use futures::future::join_all;
use parking_lot::Mutex;

use super::Disk;
use super::budget::Budget;

/// With foyer's header, a full piece ends just short of a page boundary.
const PIECE_BYTES: usize = (512 << 10) - ENTRY_OVERHEAD_BYTES;
const ENTRY_OVERHEAD_BYTES: usize = 128;
const PAGE_BYTES: usize = 4096;
/// Space is reused a region at a time, and a few regions are always empty or being filled.
const LEAST_REGIONS: u64 = 16;
/// Each is a file that stays open.
const MOST_REGIONS: u64 = 512;
const LEAST_REGION_BYTES: u64 = 1 << 20;
const USUAL_REGION_BYTES: u64 = 16 << 20;
/// foyer's offsets within a region have 32 bits.
const MOST_REGION_BYTES: u64 = 2 << 30;
const WORKER_THREADS: usize = 4;
/// Reads and writes that the device may have queued.
const IO_THREADS: usize = 32;
/// A process starts after this long even if its old cache is still being indexed.
const LONGEST_START: Duration = Duration::from_secs(2);
/// The bucket would have answered several times over.
const LONGEST_READ: Duration = Duration::from_secs(2);
const LONGEST_WRITE: Duration = Duration::from_secs(10);
const REST_AFTER_FAILURE: Duration = Duration::from_secs(10);

/// A block's name and the number of one of its pieces. Only the last piece is short.
type PieceKey = Vec<u8>;
type Engine = HybridCache<PieceKey, Bytes>;

pub(super) struct LocalDisk {
    host: Host,
    threads: Spawner,
    /// Set once the old contents are indexed.
    engine: Arc<OnceLock<Engine>>,
    capacity_bytes: u64,
    buffer: Arc<Budget>,
    /// Pieces that are let into the buffer together.
    group_bytes: u64,
    reads_resume: Mutex<Instant>,
    writes_resume: Mutex<Instant>,
    _lock: File,
}

impl LocalDisk {
    pub(super) async fn open(
        host: Host,
        directory: &Path,
        limit_bytes: u64,
        buffer_bytes: u64,
    ) -> io::Result<Arc<Self>> {
        std::fs::create_dir_all(directory)?;
        let lock = File::create(directory.join("lock"))?;
        lock.try_lock().map_err(|_| io::Error::other("another process is using the directory"))?;
        let layout = Layout::prepare(directory.join("regions"), limit_bytes, buffer_bytes)?;
        let capacity_bytes = layout.capacity_bytes;
        let threads = Spawner::from(
            tokio::runtime::Builder::new_multi_thread()
                .thread_name("disk-cache")
                .worker_threads(WORKER_THREADS)
                .max_blocking_threads(IO_THREADS)
                .enable_time()
                .build()?,
        );
        let engine = Arc::new(OnceLock::new());
        let recovery = threads.spawn(layout.recover(threads.clone(), engine.clone()));
        let _ = host.timeout(LONGEST_START, recovery).await;
        Ok(Arc::new(Self {
            host,
            threads,
            engine,
            capacity_bytes,
            buffer: Arc::new(Budget::new(buffer_bytes)),
            group_bytes: buffer_bytes / 4,
            reads_resume: Mutex::default(),
            writes_resume: Mutex::default(),
            _lock: lock,
        }))
    }

    fn engine_unless_resting(&self, resume: &Mutex<Instant>) -> Option<&Engine> {
        self.engine.get().filter(|_| self.host.now() >= *resume.lock())
    }

    fn rest(&self, resume: &Mutex<Instant>, operation: &'static str) {
        let now = self.host.now();
        if std::mem::replace(&mut *resume.lock(), now + REST_AFTER_FAILURE) <= now {
            tracing::warn!(operation, "the cache disk is full, failing or stalled");
        }
        metrics::counter!("freshet_cache_disk_failures_total", "operation" => operation)
            .increment(1);
    }

    /// Whether the pieces reached the disk.
    async fn write_group(
        &self,
        engine: &Engine,
        pieces: Vec<(PieceKey, Bytes)>,
        bytes: u64,
    ) -> bool {
        let (engine, loan) = (engine.clone(), self.buffer.take(bytes).await);
        let write = self.threads.spawn(async move {
            let last = pieces.last().map(|(key, _)| key.clone());
            for (key, piece) in pieces {
                enqueue(&engine, key, piece);
            }
            engine.storage().wait().await;
            drop(loan);
            last.is_none_or(|key| engine.storage().may_contains(&key))
        });
        write.await.unwrap_or(false)
    }
}

#[async_trait]
impl Disk for LocalDisk {
    fn writable_bytes(&self) -> u64 {
        let in_use = self.capacity_bytes / LEAST_REGIONS * (LEAST_REGIONS - 3);
        self.engine_unless_resting(&self.writes_resume).map_or(0, |_| in_use)
    }

    fn may_hold(&self, key: BlockKey) -> bool {
        let engine = self.engine_unless_resting(&self.reads_resume);
        engine.is_some_and(|engine| engine.storage().may_contains(&piece_key(key, 0)))
    }

    async fn read(&self, keys: Vec<BlockKey>) -> Vec<Option<Bytes>> {
        let nothing = vec![None; keys.len()];
        let Some(engine) = self.engine_unless_resting(&self.reads_resume).cloned() else {
            return nothing;
        };
        let buffer = self.buffer.clone();
        let read = self.threads.spawn(async move {
            join_all(keys.into_iter().map(|key| read_block(&engine, &buffer, key))).await
        });
        if let Ok(Ok(found)) = self.host.timeout(LONGEST_READ, read).await {
            return found;
        }
        self.rest(&self.reads_resume, "read");
        nothing
    }

    async fn write(&self, blocks: Vec<(BlockKey, Bytes)>) {
        let mut pieces = blocks.into_iter().flat_map(pieces).peekable();
        while let Some(engine) = self.engine_unless_resting(&self.writes_resume)
            && pieces.peek().is_some()
        {
            let (mut group, mut bytes) = (Vec::new(), 0);
            while let Some((key, piece)) = pieces.next_if(|_| bytes < self.group_bytes) {
                bytes += buffered_bytes(&piece);
                group.push((key, piece));
            }
            if self.host.timeout(LONGEST_WRITE, self.write_group(engine, group, bytes)).await
                != Ok(true)
            {
                self.rest(&self.writes_resume, "write");
            }
        }
    }
}

struct Layout {
    directory: PathBuf,
    region_bytes: u64,
    capacity_bytes: u64,
    buffer_bytes: u64,
}

impl Layout {
    /// Fits the cache to its limit and to the free space, of which it leaves a twentieth, and
    /// deletes the regions of a larger one.
    fn prepare(directory: PathBuf, limit_bytes: u64, buffer_bytes: u64) -> io::Result<Self> {
        std::fs::create_dir_all(&directory)?;
        let mut files: Vec<_> = directory.read_dir()?.flatten().map(|file| file.path()).collect();
        let held: u64 =
            files.iter().flat_map(|file| file.metadata()).map(|file| file.blocks() * 512).sum();
        let volume = rustix::fs::statvfs(&directory)?;
        let usable_bytes = (held + volume.f_bavail * volume.f_frsize) / 20 * 19;
        let capacity_bytes = limit_bytes.min(usable_bytes).min(MOST_REGIONS * MOST_REGION_BYTES);
        if capacity_bytes < LEAST_REGIONS * LEAST_REGION_BYTES {
            return Err(io::Error::other("less than 16 MiB of space"));
        }
        // A power of two, so that the size holds across restarts while the free space drifts.
        let region_bytes = USUAL_REGION_BYTES
            .min(1 << (capacity_bytes / LEAST_REGIONS).ilog2())
            .max(capacity_bytes.div_ceil(MOST_REGIONS).next_power_of_two());
        // Their names are their numbers, padded with zeros.
        files.sort();
        files
            .iter()
            .skip((capacity_bytes / region_bytes) as usize)
            .try_for_each(std::fs::remove_file)?;
        Ok(Self { directory, region_bytes, capacity_bytes, buffer_bytes })
    }

    /// Opens the regions with their old contents or, failing that, without them.
    async fn recover(self, threads: Spawner, engine: Arc<OnceLock<Engine>>) {
        let layout = Arc::new(self);
        for mode in [RecoverMode::Quiet, RecoverMode::None] {
            // In a task of its own, in case the contents make foyer panic.
            match threads.spawn(layout.clone().build(threads.clone(), mode)).await {
                Ok(Ok(built)) => return drop(engine.set(built)),
                Ok(Err(error)) | Err(error) => {
                    tracing::warn!(%error, "could not open the disk cache")
                }
            }
        }
    }

    async fn build(self: Arc<Self>, threads: Spawner, mode: RecoverMode) -> foyer::Result<Engine> {
        let device = FsDeviceBuilder::new(&self.directory)
            .with_capacity(self.capacity_bytes as usize)
            .build()?;
        let config = BlockEngineConfig::new(device)
            .with_block_size(self.region_bytes as usize)
            .with_recover_concurrency(IO_THREADS)
            .with_buffer_pool_size(self.buffer_bytes as usize)
            .with_submit_queue_size_threshold(self.buffer_bytes as usize);
        // Its own memory tier goes unused: it takes a write lock for every lookup.
        let storage = HybridCacheBuilder::new().memory(1).storage();
        storage
            .with_engine_config(config)
            .with_recover_mode(mode)
            .with_spawner(threads)
            .build()
            .await
    }
}

/// foyer numbers an entry and queues it in two steps, and on recovery drops the rest of a region
/// at the first number out of order. So only one thread at a time may be in there.
fn enqueue(engine: &Engine, key: PieceKey, piece: Bytes) {
    static IN_TURN: Mutex<()> = Mutex::new(());
    let _turn = IN_TURN.lock();
    drop(engine.storage_writer(key).insert(piece));
}

async fn read_block(engine: &Engine, buffer: &Arc<Budget>, key: BlockKey) -> Option<Bytes> {
    let mut found: Vec<Bytes> = Vec::new();
    while found.last().is_none_or(|piece| piece.len() == PIECE_BYTES) {
        let piece_key = piece_key(key, found.len());
        found.push(match engine.storage().load(&piece_key).await.ok()? {
            Load::Entry { value, populated, .. } => {
                if populated.age == Age::Old
                    && let Some(loan) = buffer.try_take(buffered_bytes(&value))
                {
                    enqueue(engine, piece_key, value.clone());
                    let storage = engine.storage().clone();
                    engine.storage().spawner().spawn(async move {
                        storage.wait().await;
                        drop(loan);
                    });
                }
                value
            }
            Load::Piece { piece, .. } => piece.value().clone(),
            Load::Miss | Load::Throttled => return None,
        });
    }
    if found.len() == 1 { found.pop() } else { Some(found.concat().into()) }
}

fn pieces((key, stored): (BlockKey, Bytes)) -> impl Iterator<Item = (PieceKey, Bytes)> {
    (0..=stored.len() / PIECE_BYTES).map(move |number| {
        let start = number * PIECE_BYTES;
        (piece_key(key, number), stored.slice(start..stored.len().min(start + PIECE_BYTES)))
    })
}

fn piece_key(key: BlockKey, number: usize) -> PieceKey {
    [&key.object.0.to_le_bytes()[..], &key.offset.to_le_bytes(), &(number as u32).to_le_bytes()]
        .concat()
}

fn buffered_bytes(piece: &Bytes) -> u64 {
    (piece.len() + ENTRY_OVERHEAD_BYTES).next_multiple_of(PAGE_BYTES) as u64
}
