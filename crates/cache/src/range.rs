//! Reading a range whose blocks' boundaries the caller does not know.
//!
//! Each block tells where the next starts, so on disk they can only be found one after another.
//! A range that has been read once therefore leaves an *outline* there: the offsets of its blocks,
//! stored as one more block. It is only a hint for what to read ahead.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use freshet_format::{Block, BlockKey, BlockRef, ObjectId};

use crate::tiers::Blocks;
use crate::{FetchError, Tiers};

/// Past about one round trip of reading block by block, the bucket is quicker for the rest.
const LONGEST_DISK_WALK: Duration = Duration::from_millis(200);
/// Fewer are found quickly enough without an outline.
const LEAST_OUTLINED_BLOCKS: usize = 8;

impl Tiers {
    /// The blocks that the caches hold at the front of `range`, and the rest from the bucket.
    pub(crate) async fn read_range(
        self: &Arc<Self>,
        key: &str,
        object: ObjectId,
        mut range: Range<u64>,
    ) -> Result<(Blocks, Blocks), FetchError> {
        // No object is long enough to have a block there.
        let outline = BlockKey { object, offset: u64::MAX - range.end };
        let read_ahead = self.read_ahead(outline, &range).await;
        let outlined = read_ahead.len();
        let cached = self.walk(object, &mut range, read_ahead).await;
        let start = BlockKey { object, offset: range.start };
        let rest = match range.is_empty() {
            true => Vec::new(),
            false => self.read_bucket(key, range, move |body| Block::split(start, body)).await?,
        };
        if cached.len() + rest.len() >= outlined + LEAST_OUTLINED_BLOCKS {
            let offsets = cached.iter().chain(&rest).flat_map(|(key, _)| key.offset.to_ne_bytes());
            self.write_disk_behind(&[(outline, Block::copy_of(&offsets.collect::<Vec<_>>()))]);
        }
        Ok((cached, rest))
    }

    async fn read_ahead(&self, outline: BlockKey, range: &Range<u64>) -> HashMap<BlockKey, Block> {
        let Some(offsets) = self.read_one(outline).await else { return HashMap::default() };
        let offsets = offsets.array::<u64>().unwrap_or_default().iter();
        let keys = offsets.map(|&offset| BlockKey { offset, ..outline });
        let wanted = keys.filter(|key| range.contains(&key.offset) && self.disk_may_hold(*key));
        self.read_disk(wanted.collect()).await.into_iter().collect()
    }

    async fn read_one(&self, key: BlockKey) -> Option<Block> {
        let keys = self.disk_may_hold(key).then(|| vec![key])?;
        self.read_disk(keys).await.pop().map(|(_, block)| block)
    }

    /// Takes from the front of `range` the blocks that can be had without the bucket.
    async fn walk(
        &self,
        object: ObjectId,
        range: &mut Range<u64>,
        mut read_ahead: HashMap<BlockKey, Block>,
    ) -> Blocks {
        let deadline = self.host.now() + LONGEST_DISK_WALK;
        let mut blocks = Vec::new();
        while !range.is_empty() {
            let next = BlockKey { object, offset: range.start };
            let block = match self.peek(next).or_else(|| read_ahead.remove(&next)) {
                None if self.host.now() < deadline => self.read_one(next).await,
                at_hand => at_hand,
            };
            let Some(block) = block else { break };
            range.start = end_of(next, &block);
            blocks.push((next, block));
        }
        blocks
    }
}

/// Where the block after this one starts.
pub(crate) fn end_of(key: BlockKey, block: &Block) -> u64 {
    BlockRef { offset: key.offset, payload_bytes: block.len() as u32 }.range().end
}
