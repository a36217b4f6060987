//! The memory tier, which has two halves under one hard limit.
//!
//! *Resident* parts of segments are held whole, for as long as their namespace's place in memory
//! lasts. Whatever they leave is a *block cache* for the other namespaces, which keeps what all of a
//! namespace's queries read, such as centroids. There, a block that was read once is evicted before
//! any that was read again, so a scan spares the rest.
//!
//! Hashing is unseeded, so that a simulation replays; keys are random and not a client's to choose.

use std::sync::Arc;

use foldhash::fast::FixedState;
use freshet_format::{Block, BlockKey, BlockMap};
use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};

use crate::space::Space;

/// Each shard has its own share of the block cache, which even at its smallest must hold several
/// of the largest blocks.
const MIN_SHARD_BYTES: u64 = 128 << 20;
const MAX_SHARDS: u64 = 256;
/// The rest of the block cache is where new blocks wait to be read again.
const HOT_SHARE: f64 = 0.9;
/// A block's reference counts, padding and entry in the table.
const OVERHEAD_BYTES: u64 = 224;

/// The most that resident parts may take, and the same for young segments on top of that.
const RESIDENT_SHARE: f64 = 0.92;
const YOUNG_SHARE: f64 = 0.04;
/// The allocator rounds sizes up, by a sixteenth on average.
const ROUNDING: f64 = 17.0 / 16.0;

/// A hash of a namespace's name, and one of its blocks. A head that names another namespace's segment
/// by mistake must not find that one's blocks.
pub(crate) type OwnedKey = (u64, BlockKey);

#[derive(Clone)]
pub(crate) struct Footprint;

impl Weighter<OwnedKey, Block> for Footprint {
    fn weight(&self, _: &OwnedKey, block: &Block) -> u64 {
        (block.len() as f64 * ROUNDING) as u64 + OVERHEAD_BYTES
    }
}

pub(crate) struct Memory {
    /// For the parts of namespaces that have a place in memory, in stored bytes.
    pub resident: Space,
    /// For new segments of other namespaces, while it is too early to write them to disk.
    pub young: Space,
    pub blocks: Cache<OwnedKey, Block, Footprint, FixedState>,
    limit_bytes: u64,
    resizing: Mutex<()>,
    /// Block maps that only queries under way can still be reading.
    retired: Mutex<Vec<Arc<BlockMap>>>,
}

impl Memory {
    pub(crate) fn new(limit_bytes: u64) -> Self {
        let shards = 1 << (limit_bytes / MIN_SHARD_BYTES).clamp(1, MAX_SHARDS).ilog2();
        let options = OptionsBuilder::new()
            .weight_capacity(limit_bytes)
            .shards(shards)
            .hot_allocation(HOT_SHARE)
            .build()
            .expect("the options are complete");
        let (hasher, lifecycle) = (FixedState::default(), DefaultLifecycle::default());
        let space = |share: f64| Space::new((limit_bytes as f64 * share / ROUNDING) as u64);
        Self {
            resident: space(RESIDENT_SHARE),
            young: space(YOUNG_SHARE),
            blocks: Cache::with_options(options, Footprint, hasher, lifecycle),
            limit_bytes,
            resizing: Mutex::new(()),
            retired: Mutex::default(),
        }
    }

    /// Gives the block cache what is not reserved. Call this before using a new reservation.
    pub(crate) fn resize_block_cache(&self) {
        let _in_turn = self.resizing.lock();
        let capacity_bytes = self.limit_bytes.saturating_sub(self.reserved_bytes());
        // Shards round their shares up.
        if capacity_bytes.abs_diff(self.blocks.capacity()) >= self.blocks.num_shards() as u64 {
            self.blocks.set_capacity(capacity_bytes);
        }
    }

    /// Keeps a block map that has been replaced. It may hold gigabytes, and the last query to use it
    /// must not be the one to free them.
    pub(crate) fn retire(&self, block_map: Arc<BlockMap>) {
        self.retired.lock().push(block_map);
    }

    /// Frees the retired maps that nothing reads any more. It can take long.
    pub(crate) fn free_retired(&self) {
        let is_unused = |block_map: &mut Arc<BlockMap>| Arc::strong_count(block_map) == 1;
        let unused: Vec<_> = self.retired.lock().extract_if(.., is_unused).collect();
        drop(unused);
    }

    pub(crate) fn used_bytes(&self) -> u64 {
        self.reserved_bytes() + self.blocks.weight()
    }

    pub(crate) fn unfilled_bytes(&self) -> u64 {
        self.limit_bytes.saturating_sub(self.used_bytes())
    }

    fn reserved_bytes(&self) -> u64 {
        ((self.resident.used_bytes() + self.young.used_bytes()) as f64 * ROUNDING) as u64
    }
}
