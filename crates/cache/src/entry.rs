//! One namespace's entry in the cache: its holdings behind a lock, as the source of readers' blocks.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use freshet_format::{Block, BlockKey, BlockMap, BlockSource, ObjectId, Tier};
use freshet_model::Name;
use metrics::counter;
use parking_lot::RwLock;
use tokio::sync::watch;

use crate::fetched::Blocks;
use crate::holdings::Holdings;
use crate::part::FileName;
use crate::single_flight::Loads;
use crate::tiers::{Keys, Tiers};

pub(crate) struct Entry {
    pub name: Name,
    pub tiers: Arc<Tiers>,
    pub holdings: RwLock<Holdings>,
    /// Not shared with other namespaces, whose copies of a segment may be gone or damaged.
    pub loads: Loads,
    /// Told whenever a part has reached a tier.
    pub filled: watch::Sender<()>,
    /// Since the last plan. Queries count themselves here, so that they need no write lock.
    pub new_queries: AtomicU64,
}

impl Entry {
    pub(crate) fn new(name: Name, tiers: Arc<Tiers>) -> Self {
        let (holdings, loads, filled, new_queries) = Default::default();
        Self { name, tiers, holdings, loads, filled, new_queries }
    }

    pub(crate) fn keys(&self, segment: ObjectId) -> Keys {
        self.holdings.read().segments.get(&segment).map(|it| it.keys.clone()).unwrap_or_default()
    }

    /// The block if it is in memory, without counting this as a use of it.
    pub(crate) fn peek(&self, key: BlockKey) -> Option<Block> {
        self.mapped_block(key).or_else(|| self.tiers.memory.blocks.peek(&key))
    }

    /// Puts blocks in the block cache, evicting others if need be.
    pub(crate) fn admit(&self, blocks: &Blocks) {
        if blocks.is_empty() {
            return;
        }
        for (key, block) in blocks {
            self.tiers.memory.blocks.insert(*key, block.clone());
        }
        let mut holdings = self.holdings.write();
        for (key, _) in blocks {
            holdings.segments.entry(key.object).or_default().loose_blocks.insert(key.offset);
        }
    }

    /// Gives up a file that turned out to be missing or damaged. It is downloaded again if the
    /// namespace is still in use.
    pub(crate) fn lose(&self, file: &Arc<FileName>) {
        let mut holdings = self.holdings.write();
        let Some(segment) = holdings.segments.get_mut(&file.segment) else { return };
        // The file may have been evicted, or even replaced, since it was read.
        if segment.part_mut(file.part).file.take_if(|it| Arc::ptr_eq(&it.name, file)).is_some() {
            tracing::warn!(%file, "a file on the cache disk is missing or damaged");
            counter!("freshet_cache_disk_lost_files_total").increment(1);
            self.tiers.disk.remove(file);
        }
    }

    fn mapped_block(&self, key: BlockKey) -> Option<Block> {
        self.holdings.read().segments.get(&key.object)?.mapped_block(key.offset)
    }
}

impl BlockSource for Entry {
    fn get(&self, key: BlockKey) -> Option<Block> {
        self.mapped_block(key).or_else(|| self.tiers.memory.blocks.get(&key))
    }

    fn block_map(&self, object: ObjectId) -> Option<Arc<BlockMap>> {
        self.holdings.read().segments.get(&object)?.block_map.clone()
    }

    fn tier(&self, object: ObjectId, offset: u64) -> Tier {
        let holdings = self.holdings.read();
        match holdings.segments.get(&object).map(|it| it.part(it.part_at(offset)).tier()) {
            Some(Tier::Memory) => Tier::Memory,
            Some(Tier::Disk) if self.tiers.disk.is_readable() => Tier::Disk,
            _ => Tier::Bucket,
        }
    }
}
