//! The memory tier: a hard limit in bytes, and a lookup that takes only a shard's read lock.
//!
//! A block read once is evicted before any that was read again, so a scan spares the hot set.
//! Hashing is unseeded, so that a simulation replays; keys are random and not a client's to choose.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use foldhash::HashMap;
use foldhash::fast::FixedState;
use freshet_format::{Block, BlockKey, BlockRef, BlockSource, ObjectId, Shelf};
use parking_lot::RwLock;
use quick_cache::sync::Cache;
use quick_cache::{Lifecycle, OptionsBuilder, Weighter};

/// Each shard has its own share of the limit, which must hold several of the largest blocks.
const LEAST_SHARD_BYTES: u64 = 32 << 20;
const MOST_SHARDS: u64 = 256;
/// The rest is where new blocks wait to be read again.
const HOT_SHARE: f64 = 0.9;
/// A block's reference counts, padding and entry in the table.
const OVERHEAD_BYTES: u64 = 224;

/// One request for a shelf in this many is declined, so that the cache still learns what is in use.
const SAMPLING: usize = 16;

#[derive(Clone)]
struct Footprint;

impl Weighter<BlockKey, Block> for Footprint {
    fn weight(&self, _: &BlockKey, block: &Block) -> u64 {
        // The allocator rounds sizes up, by a sixteenth on average.
        (block.len() + block.len() / 16) as u64 + OVERHEAD_BYTES
    }
}

/// The shelves of objects that were wholly in memory when last warmed. One goes as soon as any of its
/// blocks is evicted, so shelves hold no memory beyond the limit.
#[derive(Clone, Default)]
struct Shelves(Arc<RwLock<HashMap<ObjectId, Shelved>>>);

/// A shelf, and how often it has been asked for.
type Shelved = (Arc<Shelf>, AtomicUsize);

impl Shelves {
    fn remove(&self, object: ObjectId) {
        if self.0.read().contains_key(&object) {
            // Freed outside the lock.
            let shelf = self.0.write().remove(&object);
            drop(shelf);
        }
    }
}

impl Lifecycle<BlockKey, Block> for Shelves {
    type RequestState = Vec<Block>;

    fn on_evict(&self, to_free: &mut Vec<Block>, key: BlockKey, block: Block) {
        self.remove(key.object);
        to_free.push(block);
    }
}

pub(crate) struct Memory {
    blocks: Cache<BlockKey, Block, Footprint, FixedState, Shelves>,
    shelves: Shelves,
}

impl Memory {
    pub(crate) fn new(limit_bytes: u64) -> Self {
        let shards = 1 << (limit_bytes / LEAST_SHARD_BYTES).clamp(1, MOST_SHARDS).ilog2();
        let options = OptionsBuilder::new()
            .weight_capacity(limit_bytes)
            .shards(shards)
            .hot_allocation(HOT_SHARE)
            .build()
            .expect("the options are complete");
        let shelves = Shelves::default();
        let blocks =
            Cache::with_options(options, Footprint, FixedState::default(), shelves.clone());
        Self { blocks, shelves }
    }

    /// Gives the object a shelf, if all of `blocks` are here.
    pub(crate) fn shelve(&self, object: ObjectId, blocks: &[BlockRef]) {
        let found = blocks.iter().map(|block| Some((block.offset, self.peek(block.key(object))?)));
        let Some(shelf) = found.collect::<Option<Shelf>>() else { return };
        let replaced =
            self.shelves.0.write().insert(object, (Arc::new(shelf), AtomicUsize::new(0)));
        drop(replaced);
        // An eviction since we looked found no shelf to remove.
        if !blocks.iter().all(|block| self.blocks.contains_key(&block.key(object))) {
            self.shelves.remove(object);
        }
    }

    /// The block, without counting this as a use of it.
    pub(crate) fn peek(&self, key: BlockKey) -> Option<Block> {
        self.blocks.peek(&key)
    }

    /// Keeps the blocks, evicting others if need be.
    pub(crate) fn insert(&self, blocks: &[(BlockKey, Block)]) {
        for (key, block) in blocks {
            self.blocks.insert(*key, block.clone());
        }
        self.report();
    }

    /// Keeps the blocks as if they had been read again, so that they outlast idle ones.
    pub(crate) fn insert_as_used(&self, blocks: &[(BlockKey, Block)]) {
        for (key, block) in blocks {
            if self.blocks.get(key).is_none() {
                self.blocks.insert(*key, block.clone());
                self.blocks.get(key);
            }
        }
        self.report();
    }

    /// Whether `bytes` more would fit with nothing evicted, leaving slack for uneven shards.
    pub(crate) fn has_room_for(&self, bytes: u64) -> bool {
        (self.blocks.weight() + bytes) as f64 <= self.blocks.capacity() as f64 * HOT_SHARE
    }

    pub(crate) fn remove(&self, keys: impl Iterator<Item = BlockKey>) {
        for key in keys {
            self.shelves.remove(key.object);
            self.blocks.remove(&key);
        }
        self.report();
    }

    pub(crate) fn resident_bytes(&self) -> u64 {
        self.blocks.weight()
    }

    fn report(&self) {
        metrics::gauge!("freshet_cache_memory_bytes").set(self.resident_bytes() as f64);
    }
}

impl BlockSource for Memory {
    fn get(&self, key: BlockKey) -> Option<Block> {
        self.blocks.get(&key)
    }

    fn shelf(&self, object: ObjectId) -> Option<Arc<Shelf>> {
        let shelves = self.shelves.0.read();
        let (shelf, requests) = shelves.get(&object)?;
        (!requests.fetch_add(1, Ordering::Relaxed).is_multiple_of(SAMPLING)).then(|| shelf.clone())
    }
}
