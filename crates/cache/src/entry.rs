//! One namespace's entry in the cache: its holdings behind a lock, and the view of them that is the
//! source of readers' blocks.

use std::hash::BuildHasher;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use arc_swap::{ArcSwap, Guard};
use foldhash::fast::FixedState;
use freshet_format::{Block, BlockKey, BlockSource, ObjectId, Outline, Tier};
use freshet_governor::Tenant;
use freshet_model::Name;
use metrics::counter;
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use tokio::sync::watch;

use crate::holdings::Holdings;
use crate::part::FileName;
use crate::single_flight::Loads;
use crate::tiers::{Keys, Tiers};
use crate::view::{SegmentView, View};

pub(crate) struct Entry {
    pub name: Name,
    name_hash: u64,
    pub tiers: Arc<Tiers>,
    holdings: RwLock<Holdings>,
    view: ArcSwap<View>,
    /// Not shared with other namespaces, whose copies of a segment may be gone or damaged.
    pub loads: Loads,
    /// Told whenever a part has set out for a tier, or reached it.
    pub filled: watch::Sender<()>,
    /// Since the last plan. Queries count themselves here, so that they need no write lock.
    pub new_queries: AtomicU64,
    /// The tenant of a recent query, whose share of the tiers the namespace uses.
    pub tenant: AtomicU64,
    /// Likewise their requests to the bucket for records.
    pub new_requests: AtomicU64,
    /// Its reads of blocks and records from the disk, since they were last taken.
    pub disk_reads: AtomicU64,
}

/// The holdings, locked for a change. Queries see the change once this is dropped.
pub(crate) struct HoldingsMut<'a> {
    entry: &'a Entry,
    holdings: RwLockWriteGuard<'a, Holdings>,
}

impl Entry {
    pub(crate) fn new(name: Name, tiers: Arc<Tiers>) -> Self {
        Self {
            name_hash: FixedState::default().hash_one(name.as_str()),
            name,
            tiers,
            holdings: RwLock::default(),
            view: ArcSwap::default(),
            loads: Loads::default(),
            filled: watch::Sender::default(),
            new_queries: AtomicU64::new(0),
            tenant: AtomicU64::new(Tenant::NOBODY.0),
            new_requests: AtomicU64::new(0),
            disk_reads: AtomicU64::new(0),
        }
    }

    /// For queries: it takes no lock.
    pub(crate) fn view(&self) -> Guard<Arc<View>> {
        self.view.load()
    }

    pub(crate) fn holdings(&self) -> RwLockReadGuard<'_, Holdings> {
        self.holdings.read()
    }

    pub(crate) fn holdings_mut(&self) -> HoldingsMut<'_> {
        HoldingsMut { entry: self, holdings: self.holdings.write() }
    }

    pub(crate) fn keys(&self, segment: ObjectId) -> Keys {
        self.view().segments.get(&segment).map(|it| it.keys.clone()).unwrap_or_default()
    }

    /// The block if it is in memory, without counting this as a use of it.
    pub(crate) fn peek(&self, key: BlockKey) -> Option<Block> {
        self.mapped_block(key).or_else(|| self.peek_loose(key))
    }

    /// The same, but only from the block cache.
    pub(crate) fn peek_loose(&self, key: BlockKey) -> Option<Block> {
        self.tiers.memory.blocks.peek(&(self.name_hash, key))
    }

    /// Takes blocks out of the block cache.
    pub(crate) fn remove_loose(&self, keys: &[BlockKey]) {
        keys.iter().for_each(|key| drop(self.tiers.memory.blocks.remove(&(self.name_hash, *key))));
    }

    /// Puts blocks in the block cache, evicting others if need be.
    pub(crate) fn admit(&self, blocks: &[(BlockKey, Block)]) {
        if blocks.is_empty() {
            return;
        }
        for (key, block) in blocks {
            self.tiers.memory.blocks.insert((self.name_hash, *key), block.clone());
        }
        let mut holdings = self.holdings_mut();
        for (key, _) in blocks {
            holdings.segments.entry(key.object).or_default().loose_blocks.insert(key.offset);
        }
    }

    /// Gives up a file that turned out to be missing or damaged. It is downloaded again if the
    /// namespace is still in use.
    pub(crate) fn lose(&self, file: &Arc<FileName>) {
        let mut holdings = self.holdings_mut();
        let Some(segment) = holdings.segments.get_mut(&file.segment) else { return };
        // The file may have been evicted, or even replaced, since it was read.
        if segment.part_mut(file.part).file.take_if(|it| Arc::ptr_eq(&it.name, file)).is_some() {
            tracing::warn!(%file, "a file on the cache disk is missing or damaged");
            counter!("freshet_cache_disk_lost_files_total").increment(1);
            self.tiers.disk.remove(file);
        }
    }

    fn mapped_block(&self, key: BlockKey) -> Option<Block> {
        self.view().segments.get(&key.object)?.mapped_block(key.offset)
    }
}

impl Deref for HoldingsMut<'_> {
    type Target = Holdings;

    fn deref(&self) -> &Holdings {
        &self.holdings
    }
}

impl DerefMut for HoldingsMut<'_> {
    fn deref_mut(&mut self) -> &mut Holdings {
        &mut self.holdings
    }
}

impl Drop for HoldingsMut<'_> {
    fn drop(&mut self) {
        if self.entry.view().shows(self) {
            return;
        }
        let old = self.entry.view.swap(Arc::new(View::of(self)));
        for (id, segment) in &old.segments {
            let Some(block_map) = &segment.block_map else { continue };
            let current = self.segments.get(id).and_then(|it| it.block_map.as_ref());
            if !current.is_some_and(|current| Arc::ptr_eq(current, block_map)) {
                self.entry.tiers.memory.retire(block_map.clone());
            }
        }
    }
}

impl BlockSource for Entry {
    fn get(&self, key: BlockKey) -> Option<Block> {
        self.mapped_block(key).or_else(|| self.tiers.memory.blocks.get(&(self.name_hash, key)))
    }

    fn outline(&self, object: ObjectId) -> Outline {
        self.view().segments.get(&object).map(SegmentView::outline).unwrap_or_default()
    }

    fn tier(&self, object: ObjectId, offset: u64) -> Tier {
        match self.view().segments.get(&object).map(|it| it.part(it.part_at(offset)).tier) {
            Some(Tier::Memory) => Tier::Memory,
            Some(Tier::Disk) if self.tiers.disk.is_readable() => Tier::Disk,
            _ => Tier::Bucket,
        }
    }
}
