//! Keeping new objects off the disk until they have lasted a while.
//!
//! Under steady writes most segments are merged away within seconds. Their blocks wait here, where
//! they cannot be evicted, so holding one back never sends a query to the bucket.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_format::{Block, BlockKey, BlockSource, ObjectId};
use parking_lot::Mutex;

use crate::budget::{Budget, Loan};
use crate::tiers::Blocks;
use crate::{Cache, Tiers};

/// What a crash can cost the disk cache. It outlasts three levels of merges at a fold a second.
const YOUTH: Duration = Duration::from_secs(30);

pub(crate) struct Young {
    objects: Mutex<BTreeMap<ObjectId, Held>>,
    budget: Budget,
    /// Half of the budget, so that a merge's output fits beside its inputs.
    largest_bytes: u64,
}

struct Held {
    blocks: BTreeMap<BlockKey, Block>,
    is_being_saved: bool,
    _loan: Loan,
}

impl Young {
    pub(crate) fn new(bytes: u64) -> Self {
        Self { objects: Mutex::default(), budget: Budget::new(bytes), largest_bytes: bytes / 2 }
    }

    pub(crate) fn get(&self, key: BlockKey) -> Option<Block> {
        self.objects.lock().get(&key.object)?.blocks.get(&key).cloned()
    }

    /// Takes blocks of one object in place of the disk, if that object is being held back.
    pub(crate) fn takes(&self, blocks: &[(BlockKey, Block)]) -> bool {
        let mut objects = self.objects.lock();
        let held = blocks.first().and_then(|(key, _)| objects.get_mut(&key.object));
        let Some(held) = held.filter(|held| !held.is_being_saved) else { return false };
        held.blocks.extend(blocks.iter().cloned());
        true
    }

    pub(crate) fn remove(&self, object: ObjectId) {
        // Its blocks are freed outside the lock.
        let _held = self.objects.lock().remove(&object);
    }

    pub(crate) fn objects(&self) -> Vec<ObjectId> {
        self.objects.lock().keys().copied().collect()
    }

    /// The blocks stay readable here until the disk has them.
    fn start_saving(&self, object: ObjectId) -> Blocks {
        let mut objects = self.objects.lock();
        let Some(held) = objects.get_mut(&object) else { return Vec::new() };
        held.is_being_saved = true;
        held.blocks.clone().into_iter().collect()
    }
}

impl Cache {
    /// Says that an object of `bytes` is about to be loaded and may soon be forgotten. If there is
    /// memory for it, it reaches the disk only once it has lasted a while.
    pub fn hold_back(&self, object: ObjectId, bytes: u64) {
        let Tiers { young, host, disk, .. } = &*self.0;
        if disk.is_none() || bytes > young.largest_bytes {
            return;
        }
        let Some(_loan) = young.budget.try_take(bytes) else { return };
        let held = Held { blocks: BTreeMap::new(), is_being_saved: false, _loan };
        young.objects.lock().entry(object).or_insert(held);
        let (youth, tiers) = (host.sleep(YOUTH), Arc::downgrade(&self.0));
        host.detach(async move {
            youth.await;
            if let Some(tiers) = tiers.upgrade() {
                tiers.save_young(object).await;
            }
        });
    }
}

impl Tiers {
    pub(crate) async fn save_young(&self, object: ObjectId) {
        let mut blocks = self.young.start_saving(object);
        blocks.retain(|(key, _)| !self.disk_may_hold(*key));
        self.write_disk(blocks).await;
        self.young.remove(object);
    }

    /// The block if it can be had without I/O, which counts as a use of it.
    pub(crate) fn at_hand(&self, key: BlockKey) -> Option<Block> {
        self.memory.get(key).or_else(|| {
            let block = self.young.get(key)?;
            self.memory.insert(&[(key, block.clone())]);
            Some(block)
        })
    }

    /// The same, without counting as a use.
    pub(crate) fn peek(&self, key: BlockKey) -> Option<Block> {
        self.memory.peek(key).or_else(|| self.young.get(key))
    }
}
