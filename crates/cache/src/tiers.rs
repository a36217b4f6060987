//! Moving blocks from one tier to another. Everything read is verified, from disk as from the bucket.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use freshet_format::{Block, BlockKey, BlockRef, Damaged, ObjectId};
use freshet_host::Lane;
use futures::future::try_join_all;
use metrics::counter;

use crate::runs::{runs, span};
use crate::{FetchError, Tiers};

/// Checking and copying this much takes about as long as handing it to another thread.
const INLINE_BYTES: usize = 64 << 10;
/// Blocks are copied into their stored form this much at a time.
const SAVE_BATCH_BYTES: usize = 2 << 20;

pub(crate) type Blocks = Vec<(BlockKey, Block)>;

impl Tiers {
    /// Any blocks from the bucket, in one parallel round.
    pub(crate) async fn read_runs(
        &self,
        key: &str,
        object: ObjectId,
        mut blocks: Vec<BlockRef>,
    ) -> Result<Blocks, FetchError> {
        blocks.sort_unstable();
        let reads: Vec<_> = runs(&blocks).map(|run| self.read_run(key, object, run)).collect();
        Ok(try_join_all(reads).await?.into_iter().flatten().collect())
    }

    /// The blocks of one run, in one round trip.
    pub(crate) async fn read_run(
        &self,
        key: &str,
        object: ObjectId,
        run: &[BlockRef],
    ) -> Result<Blocks, FetchError> {
        let (span, run) = (span(run), run.to_vec());
        let start = span.start;
        self.read_bucket(key, span, move |body| {
            let stored = |range: Range<u64>| {
                body.get((range.start - start) as usize..(range.end - start) as usize)
            };
            let verified = |block: BlockRef| {
                let stored = stored(block.range()).ok_or_else(|| Damaged::new("blocks overlap"))?;
                verify(block.key(object), stored)
            };
            run.into_iter().map(verified).collect()
        })
        .await
    }

    /// The blocks that `split` finds in a range of the bucket's copy.
    pub(crate) async fn read_bucket(
        &self,
        key: &str,
        range: Range<u64>,
        split: impl FnOnce(&[u8]) -> Result<Blocks, Damaged> + Send + 'static,
    ) -> Result<Blocks, FetchError> {
        let body = self.bucket.get_range(key, range.clone()).await?;
        let body = body.ok_or_else(|| FetchError::Gone(key.into()))?;
        if range.start + body.len() as u64 != range.end {
            return Err(Damaged::new("truncated object").into());
        }
        let blocks = self.process(body.len(), move || split(&body)).await?;
        count_loaded("bucket", &blocks);
        Ok(blocks)
    }

    pub(crate) fn disk_may_hold(&self, key: BlockKey) -> bool {
        self.disk.as_ref().is_some_and(|disk| disk.may_hold(key))
    }

    pub(crate) fn disk_writable_bytes(&self) -> u64 {
        self.disk.as_ref().map_or(0, |disk| disk.writable_bytes())
    }

    /// Those of the blocks that the disk holds intact, in order.
    pub(crate) async fn read_disk(&self, keys: Vec<BlockKey>) -> Blocks {
        let Some(disk) = self.disk.as_ref().filter(|_| !keys.is_empty()) else { return Vec::new() };
        let (asked, found) = (keys.len(), disk.read(keys.clone()).await);
        let bytes = found.iter().flatten().map(Bytes::len).sum();
        let intact = |(key, stored): (BlockKey, Option<Bytes>)| verify(key, &stored?).ok();
        let blocks: Blocks = self
            .process(bytes, move || keys.into_iter().zip(found).filter_map(intact).collect())
            .await;
        counter!("freshet_cache_disk_lost_blocks_total").increment((asked - blocks.len()) as u64);
        count_loaded("disk", &blocks);
        blocks
    }

    /// As `read_disk`, adding the other blocks to `lost`.
    pub(crate) async fn read_disk_noting_losses(
        &self,
        object: ObjectId,
        wanted: Vec<BlockRef>,
        lost: &mut Vec<BlockRef>,
    ) -> Blocks {
        let found = self.read_disk(wanted.iter().map(|block| block.key(object)).collect()).await;
        let mut offsets = found.iter().map(|(key, _)| key.offset).peekable();
        lost.extend(wanted.into_iter().filter(|block| offsets.next_if_eq(&block.offset).is_none()));
        found
    }

    /// Writes blocks to the disk, if there is one that takes them.
    pub(crate) async fn write_disk(&self, blocks: Blocks) {
        let Some(disk) = self.disk.as_ref().filter(|_| !self.young.takes(&blocks)) else { return };
        let mut blocks = blocks.into_iter().peekable();
        while blocks.peek().is_some() && disk.writable_bytes() > 0 {
            let (mut batch, mut bytes) = (Vec::new(), 0);
            while let Some((key, block)) = blocks.next_if(|_| bytes < SAVE_BATCH_BYTES) {
                bytes += block.len();
                batch.push((key, block));
            }
            disk.write(
                self.process(bytes, move || batch.into_iter().map(stored_form).collect()).await,
            )
            .await;
            counter!("freshet_cache_disk_written_bytes_total").increment(bytes as u64);
        }
    }

    /// As `write_disk`, in the background, and not at all if the disk is falling behind: no query
    /// waits for a write.
    pub(crate) fn write_disk_behind(self: &Arc<Self>, blocks: &[(BlockKey, Block)]) {
        if blocks.is_empty() || self.young.takes(blocks) || self.disk_writable_bytes() == 0 {
            return;
        }
        let Some(loan) = self.disk_writes.try_take(payload_bytes(blocks)) else {
            counter!("freshet_cache_disk_skipped_blocks_total").increment(blocks.len() as u64);
            return;
        };
        let (tiers, blocks) = (self.clone(), blocks.to_vec());
        self.host.detach(async move {
            tiers.write_disk(blocks).await;
            drop(loan);
        });
    }

    /// Does `work` on `bytes` bytes, off the async threads unless they are few.
    async fn process<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if bytes <= INLINE_BYTES { work() } else { self.host.compute(Lane::Write, work).await }
    }
}

pub(crate) fn payload_bytes(blocks: &[(BlockKey, Block)]) -> u64 {
    blocks.iter().map(|(_, block)| block.len() as u64).sum()
}

fn verify(key: BlockKey, stored: &[u8]) -> Result<(BlockKey, Block), Damaged> {
    let [only] = Block::split(key, stored)?
        .try_into()
        .map_err(|_| Damaged::new("block differs in size from its reference"))?;
    Ok(only)
}

fn stored_form((key, block): (BlockKey, Block)) -> (BlockKey, Bytes) {
    let mut stored = Vec::new();
    Block::store(key, &block, &mut stored);
    (key, stored.into())
}

fn count_loaded(source: &'static str, blocks: &Blocks) {
    counter!("freshet_cache_loaded_blocks_total", "source" => source)
        .increment(blocks.len() as u64);
    counter!("freshet_cache_loaded_bytes_total", "source" => source)
        .increment(payload_bytes(blocks));
}
