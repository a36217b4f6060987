//! A cache disk, which outlives its process and may lose, mix up or damage any block.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_cache::Disk;
use freshet_format::BlockKey;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{World, ms};

const CAPACITY_BYTES: u64 = 1 << 30;

/// Blocks in a map.
pub struct CacheDisk {
    world: Arc<World>,
    blocks: Mutex<BTreeMap<BlockKey, Bytes>>,
}

impl CacheDisk {
    /// An empty disk.
    pub fn new(world: &Arc<World>) -> Arc<Self> {
        Arc::new(Self { world: world.clone(), blocks: Mutex::default() })
    }

    /// Loses everything.
    pub fn wipe(&self) {
        self.blocks.lock().clear();
    }

    /// Spoils about half of the blocks: a flipped bit, a lost end, or another block's bytes.
    pub fn damage(&self) {
        let (dice, mut neighbour) = (&self.world.dice, Bytes::new());
        for block in self.blocks.lock().values_mut().filter(|block| !block.is_empty()) {
            let (sound, place) = (block.clone(), dice.within(0..=block.len() as u64 - 1) as usize);
            match dice.within(0..=5) {
                0 => block.truncate(place),
                1 => *block = neighbour,
                2 => {
                    let mut bytes = block.to_vec();
                    bytes[place] ^= 1;
                    *block = bytes.into();
                }
                _ => {}
            }
            neighbour = sound;
        }
    }
}

#[async_trait]
impl Disk for CacheDisk {
    fn writable_bytes(&self) -> u64 {
        CAPACITY_BYTES
    }

    fn may_hold(&self, key: BlockKey) -> bool {
        self.blocks.lock().contains_key(&key)
    }

    async fn read(&self, keys: Vec<BlockKey>) -> Vec<Option<Bytes>> {
        sleep(self.world.dice.span(ms(10))).await;
        let blocks = self.blocks.lock();
        keys.iter().map(|key| blocks.get(key).cloned()).collect()
    }

    async fn write(&self, blocks: Vec<(BlockKey, Bytes)>) {
        sleep(self.world.dice.span(ms(10))).await;
        self.blocks.lock().extend(blocks);
    }

    fn discard(&self, keys: Vec<BlockKey>) {
        keys.iter().for_each(|key| drop(self.blocks.lock().remove(key)));
    }
}
