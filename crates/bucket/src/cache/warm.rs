//! Loading blocks before anybody asks for them.
//!
//! Warming evicts nothing from memory, and has its own budget. No query ever waits for it: one that
//! needs a block still on its way reads that block itself.

use freshet_format::{BlockRef, ObjectId};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};

use super::runs::{batches, runs, span_bytes, stored_bytes};
use super::sharing::Wanted;
use super::tiers::payload_bytes;
use super::{Cache, FetchError, Tiers};

/// The caller's order is kept between batches of this size; within one, neighbours are joined.
const BATCH_BYTES: u64 = 8 << 20;
/// A small read is charged as this much, so that the budget bounds requests as well as bytes.
const LEAST_CHARGE_BYTES: u64 = 256 << 10;
/// Runs of one call that may hold or await the budget. Calls thus take turns.
const RUNS_IN_FLIGHT: usize = 64;

impl Cache {
    /// In the background: brings blocks, most useful first, to disk, and to memory while there is
    /// room. Holds few at a time, and leaves bandwidth for `fetch`.
    pub async fn warm(
        &self,
        key: &str,
        object: ObjectId,
        blocks: &[BlockRef],
    ) -> Result<(), FetchError> {
        // Going on past the disk's size would push out the most useful blocks.
        let most_bytes = self.0.disk_writable_bytes().max(self.memory_bytes());
        let fitting = batches(blocks, most_bytes).next().unwrap_or_default();
        let mut running = FuturesUnordered::new();
        for batch in batches(fitting, BATCH_BYTES) {
            let mut batch = batch.to_vec();
            batch.sort_unstable();
            for run in runs(&batch) {
                if running.len() == RUNS_IN_FLIGHT {
                    running.next().await.transpose()?;
                }
                running.push(self.0.warm_run(key, object, run.to_vec()));
            }
        }
        running.try_collect().await
    }
}

impl Tiers {
    async fn warm_run(
        &self,
        key: &str,
        object: ObjectId,
        mut run: Vec<BlockRef>,
    ) -> Result<(), FetchError> {
        let _loan = self.warming.take(span_bytes(&run).max(LEAST_CHARGE_BYTES)).await;
        {
            let loads = self.loads.lock();
            run.retain(|block| !loads.is_loading(&Wanted::Block(block.key(object))));
        }
        let (for_memory, for_disk) =
            (self.memory.has_room_for(stored_bytes(&run)), self.disk_writable_bytes() > 0);
        let (mut to_write, mut on_disk, mut in_bucket) = (Vec::new(), Vec::new(), Vec::new());
        for block in run {
            let name = block.key(object);
            match (self.memory.peek(name), self.disk_may_hold(name)) {
                (Some(found), false) => to_write.push((name, found)),
                (None, true) if for_memory => on_disk.push(block),
                (None, false) if for_memory || for_disk => in_bucket.push(block),
                _ => {}
            }
        }
        let mut loaded = self.read_disk_noting_losses(object, on_disk, &mut in_bucket).await;
        let from_disk = loaded.len();
        loaded.extend(self.read_runs(key, object, in_bucket).await?);
        // Asked again, since other runs have landed meanwhile.
        if self.memory.has_room_for(payload_bytes(&loaded)) {
            self.memory.insert(&loaded);
        }
        to_write.extend(loaded.into_iter().skip(from_disk));
        self.write_disk(to_write).await;
        Ok(())
    }
}
