//! The memory tier: a hard limit in bytes, and a lookup that takes only a shard's read lock.
//!
//! A block read once is evicted before any that was read again, so a scan spares the hot set.
//! Hashing is unseeded, so that a simulation replays; keys are random and not a client's to choose.

use foldhash::fast::FixedState;
use freshet_format::{Block, BlockKey, BlockSource};
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};

/// Each shard has its own share of the limit, which must hold several of the largest blocks.
const LEAST_SHARD_BYTES: u64 = 32 << 20;
const MOST_SHARDS: u64 = 256;
/// The rest is where new blocks wait to be read again.
const HOT_SHARE: f64 = 0.9;
/// A block's reference counts, padding and entry in the table.
const OVERHEAD_BYTES: u64 = 224;

#[derive(Clone)]
struct Footprint;

impl Weighter<BlockKey, Block> for Footprint {
    fn weight(&self, _: &BlockKey, block: &Block) -> u64 {
        // The allocator rounds sizes up, by a sixteenth on average.
        (block.len() + block.len() / 16) as u64 + OVERHEAD_BYTES
    }
}

pub(super) struct Memory(Cache<BlockKey, Block, Footprint, FixedState>);

impl Memory {
    pub(super) fn new(limit_bytes: u64) -> Self {
        let shards = 1 << (limit_bytes / LEAST_SHARD_BYTES).clamp(1, MOST_SHARDS).ilog2();
        let options = OptionsBuilder::new()
            .weight_capacity(limit_bytes)
            .shards(shards)
            .hot_allocation(HOT_SHARE)
            .build()
            .expect("the options are complete");
        Self(Cache::with_options(
            options,
            Footprint,
            FixedState::default(),
            DefaultLifecycle::default(),
        ))
    }

    /// The block, without counting this as a use of it.
    pub(super) fn peek(&self, key: BlockKey) -> Option<Block> {
        self.0.peek(&key)
    }

    /// Keeps the blocks, evicting others if need be.
    pub(super) fn insert(&self, blocks: &[(BlockKey, Block)]) {
        for (key, block) in blocks {
            self.0.insert(*key, block.clone());
        }
        self.report();
    }

    /// Whether `bytes` more would fit with nothing evicted, leaving slack for uneven shards.
    pub(super) fn has_room_for(&self, bytes: u64) -> bool {
        (self.0.weight() + bytes) as f64 <= self.0.capacity() as f64 * HOT_SHARE
    }

    pub(super) fn remove(&self, keys: impl Iterator<Item = BlockKey>) {
        for key in keys {
            self.0.remove(&key);
        }
        self.report();
    }

    pub(super) fn resident_bytes(&self) -> u64 {
        self.0.weight()
    }

    fn report(&self) {
        metrics::gauge!("freshet_cache_memory_bytes").set(self.resident_bytes() as f64);
    }
}

impl BlockSource for Memory {
    fn get(&self, key: BlockKey) -> Option<Block> {
        self.0.get(&key)
    }
}
