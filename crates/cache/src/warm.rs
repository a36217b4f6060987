//! Loading blocks before anybody asks for them.
//!
//! Warming evicts from memory only what its caller allows, and has its own budget. No query ever
//! waits for it: one that needs a block still on its way reads that block itself.

use freshet_format::{BlockRef, ObjectId};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};

use crate::runs::{batches, runs, span_bytes, stored_bytes};
use crate::sharing::Wanted;
use crate::tiers::payload_bytes;
use crate::{Cache, FetchError, Tiers};

/// The caller's order is kept between batches of this size; within one, neighbours are joined.
const BATCH_BYTES: u64 = 8 << 20;
/// A small read is charged as this much, so that the budget bounds requests as well as bytes.
const LEAST_CHARGE_BYTES: u64 = 256 << 10;
/// Runs of one call that may hold or await the budget. Calls thus take turns.
const RUNS_IN_FLIGHT: usize = 64;
/// One call evicts at most this fraction of the memory: what it replaces is still in use meanwhile.
const LARGEST_CLAIM_FRACTION: u64 = 4;

/// Where in memory warmed blocks may go.
#[derive(Clone, Copy, PartialEq)]
enum Room {
    Spare,
    Claimed,
}

impl Cache {
    /// In the background: brings blocks, most useful first, to disk, and to memory while there is
    /// room. The first `claimed_bytes` go to memory even if idle blocks must make way. Holds few at
    /// a time, and leaves bandwidth for `fetch`.
    pub async fn warm(
        &self,
        key: &str,
        object: ObjectId,
        blocks: &[BlockRef],
        claimed_bytes: u64,
    ) -> Result<(), FetchError> {
        // Going on past the disk's size would push out the most useful blocks.
        let most_bytes = self.0.disk_writable_bytes().max(self.memory_bytes());
        let fitting = batches(blocks, most_bytes).next().unwrap_or_default();
        let claimed = match claimed_bytes.min(self.memory_bytes() / LARGEST_CLAIM_FRACTION) {
            0 => &[],
            bytes => batches(fitting, bytes).next().unwrap_or_default(),
        };
        let mut parts = Vec::new();
        for (part, room) in [(claimed, Room::Claimed), (&fitting[claimed.len()..], Room::Spare)] {
            parts.extend(batches(part, BATCH_BYTES).map(|batch| (batch, room)));
        }
        let mut running = FuturesUnordered::new();
        for (batch, room) in parts {
            let mut batch = batch.to_vec();
            batch.sort_unstable();
            for run in runs(&batch) {
                if running.len() == RUNS_IN_FLIGHT {
                    running.next().await.transpose()?;
                }
                running.push(self.0.warm_run(key, object, run.to_vec(), room));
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
        room: Room,
    ) -> Result<(), FetchError> {
        let _loan = self.warming.take(span_bytes(&run).max(LEAST_CHARGE_BYTES)).await;
        {
            let loads = self.loads.lock();
            run.retain(|block| !loads.is_loading(&Wanted::Block(block.key(object))));
        }
        let for_memory = room == Room::Claimed || self.memory.has_room_for(stored_bytes(&run));
        let for_disk = self.disk_writable_bytes() > 0;
        let (mut to_write, mut on_disk, mut in_bucket) = (Vec::new(), Vec::new(), Vec::new());
        for block in run {
            let name = block.key(object);
            let found = if room == Room::Claimed { self.at_hand(name) } else { self.peek(name) };
            match (found, self.disk_may_hold(name)) {
                (Some(found), false) => to_write.push((name, found)),
                (None, true) if for_memory => on_disk.push(block),
                (None, false) if for_memory || for_disk => in_bucket.push(block),
                _ => {}
            }
        }
        let mut loaded = self.read_disk_noting_losses(object, on_disk, &mut in_bucket).await;
        let from_disk = loaded.len();
        loaded.extend(self.read_runs(key, object, in_bucket).await?);
        match room {
            Room::Claimed => self.memory.insert_as_used(&loaded),
            // Asked again, since other runs have landed meanwhile.
            Room::Spare if self.memory.has_room_for(payload_bytes(&loaded)) => {
                self.memory.insert(&loaded)
            }
            Room::Spare => {}
        }
        to_write.extend(loaded.into_iter().skip(from_disk));
        self.write_disk(to_write).await;
        Ok(())
    }
}
