//! A directory of equal regions, kept by foyer on threads of its own.
//!
//! foyer silently drops what overflows its write buffer, so blocks are cut into small pieces and
//! let in no faster than they are flushed. A region that is nearly all discarded is reused first, or else
//! the oldest; a block read shortly before its turn is written anew. Calls here have no time limits.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use foyer::{
    Age, BlockEngineConfig, DeviceBuilder, FifoPicker, FsDeviceBuilder, HybridCache,
    HybridCacheBuilder, InvalidRatioPicker, Load, RecoverMode, Spawner,
};
use freshet_format::BlockKey;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::runtime::Runtime;

use crate::budget::Budget;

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
/// A region of which this much is discarded is reused before the oldest, which may be wholly live.
/// It is high because the live part of a mixed region is often the newest data of all.
const LEAST_DISCARDED_SHARE: f64 = 0.9;
const WORKER_THREADS: usize = 4;
/// Reads and writes that the device may have queued.
const IO_THREADS: usize = 32;

/// A block's name and the number of one of its pieces. Only the last piece is short.
type PieceKey = Vec<u8>;
type Engine = HybridCache<PieceKey, Bytes>;

/// foyer's tasks never end by themselves. Dropping this ends them, which closes its files.
struct Threads(Option<Runtime>);

impl Drop for Threads {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

pub(crate) struct Regions {
    engine: Engine,
    layout: Layout,
    buffer: Arc<Budget>,
    _threads: Threads,
}

impl Regions {
    /// Opens the regions with their old contents or, failing that, without them.
    pub(crate) async fn open(layout: Layout) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .thread_name("disk-cache")
            .worker_threads(WORKER_THREADS)
            .max_blocking_threads(IO_THREADS)
            .enable_time()
            .build()?;
        let spawner = Spawner::from(runtime.handle().clone());
        let _threads = Threads(Some(runtime));
        // In a task of its own, in case the contents make foyer panic.
        let build = async |mode| spawner.spawn(layout.clone().build(spawner.clone(), mode)).await?;
        let engine = match build(RecoverMode::Quiet).await {
            Ok(engine) => engine,
            Err(_) => build(RecoverMode::None).await.map_err(io::Error::other)?,
        };
        let buffer = Arc::new(Budget::new(layout.buffer_bytes));
        Ok(Self { engine, layout, buffer, _threads })
    }

    /// The capacity, less the regions that are empty or being filled.
    pub(crate) fn useful_bytes(&self) -> u64 {
        self.layout.capacity_bytes - 3 * self.layout.region_bytes
    }

    pub(crate) fn may_hold(&self, key: BlockKey) -> bool {
        self.engine.storage().may_contains(&piece_key(key, 0))
    }

    pub(crate) fn discard(&self, key: BlockKey) {
        let storage = self.engine.storage();
        let pieces = (0..).map(|number| piece_key(key, number));
        pieces
            .take_while(|piece| storage.may_contains(piece))
            .for_each(|piece| storage.delete(&piece));
    }

    /// `None` if foyer broke down.
    pub(crate) async fn read(&self, keys: Vec<BlockKey>) -> Option<Vec<Option<Bytes>>> {
        let (engine, buffer) = (self.engine.clone(), self.buffer.clone());
        let read = async move {
            join_all(keys.into_iter().map(|key| read_block(&engine, &buffer, key))).await
        };
        self.engine.storage().spawner().spawn(read).await.ok()
    }

    /// Whether the blocks reached the disk. After a failure foyer's writer cannot be relied on.
    pub(crate) async fn write(&self, blocks: Vec<(BlockKey, Bytes)>) -> bool {
        let mut pieces = blocks.into_iter().flat_map(pieces).peekable();
        while pieces.peek().is_some() {
            let (mut group, mut bytes) = (Vec::new(), 0);
            while let Some((key, piece)) = pieces.next_if(|_| bytes < self.layout.buffer_bytes / 4)
            {
                bytes += buffered_bytes(&piece);
                group.push((key, piece));
            }
            if !self.write_group(group, bytes).await {
                return false;
            }
        }
        true
    }

    async fn write_group(&self, pieces: Vec<(PieceKey, Bytes)>, bytes: u64) -> bool {
        let (engine, loan) = (self.engine.clone(), self.buffer.take(bytes).await);
        let write = async move {
            let last = pieces.last().map(|(key, _)| key.clone());
            for (key, piece) in pieces {
                enqueue(&engine, key, piece);
            }
            engine.storage().wait().await;
            drop(loan);
            last.is_none_or(|key| engine.storage().may_contains(&key))
        };
        self.engine.storage().spawner().spawn(write).await.unwrap_or(false)
    }
}

/// Where the regions are, and the sizes of things.
#[derive(Clone)]
pub(crate) struct Layout {
    directory: PathBuf,
    region_bytes: u64,
    capacity_bytes: u64,
    buffer_bytes: u64,
}

impl Layout {
    /// Fits the cache to its limit and to the free space, of which it leaves a twentieth, and
    /// deletes the regions of a larger one.
    pub(crate) fn prepare(
        directory: PathBuf,
        limit_bytes: u64,
        buffer_bytes: u64,
    ) -> io::Result<Self> {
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

    async fn build(self, threads: Spawner, mode: RecoverMode) -> foyer::Result<Engine> {
        let device = FsDeviceBuilder::new(&self.directory)
            .with_capacity(self.capacity_bytes as usize)
            .build()?;
        let config = BlockEngineConfig::new(device)
            .with_block_size(self.region_bytes as usize)
            .with_eviction_pickers(vec![
                Box::new(InvalidRatioPicker::new(LEAST_DISCARDED_SHARE)),
                Box::new(FifoPicker::default()),
            ])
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
