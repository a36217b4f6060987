//! Loading blocks for a request that is waiting: everything at once, each byte once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use freshet_format::{BlockKey, BlockRef, ObjectId};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, TryStreamExt};
use tokio::sync::oneshot;

use crate::budget::Budget;
use crate::range::end_of;
use crate::runs::{batches, runs, span_bytes, stored_bytes};
use crate::sharing::{Load, LoadId, Offer, Wanted};
use crate::{Cache, FetchError, Fetched, Tiers};

/// Small enough that one query's reads from disk are verified on several threads.
const DISK_BATCH_BYTES: u64 = 1 << 20;

/// What one load reads.
enum Job {
    Disk(Vec<BlockRef>),
    Run(Vec<BlockRef>),
    Range(Range<u64>),
}

impl Cache {
    /// For a waiting request: the blocks (sorted) of the object stored at `key`, from memory, disk
    /// or the bucket, in one parallel round. Neighbours are read together; concurrent fetches share.
    pub async fn fetch(
        &self,
        key: &str,
        object: ObjectId,
        blocks: &[BlockRef],
    ) -> Result<Fetched, FetchError> {
        let (mut fetched, loads) = self.0.join_or_start(key, object, blocks);
        let mut loads: FuturesUnordered<Load> = loads.into_values().collect();
        while let Some(loaded) = loads.try_next().await? {
            fetched.append(loaded);
        }
        Ok(fetched)
    }

    /// For a waiting request: every block in a whole-block range, whose boundaries are not yet
    /// known, in one parallel round; from the caches as far as they hold it.
    pub async fn fetch_range(
        &self,
        key: &str,
        object: ObjectId,
        mut range: Range<u64>,
    ) -> Result<Fetched, FetchError> {
        let mut fetched = Fetched::default();
        while !range.is_empty() {
            let next = BlockKey { object, offset: range.start };
            let Some(block) = self.0.at_hand(next) else { break };
            range.start = end_of(next, &block);
            fetched.blocks.push((next, block));
        }
        if !range.is_empty() {
            let wanted = Wanted::Range(object, range.clone());
            let (_, load) = {
                let mut loads = self.0.loads.lock();
                let load = |offer| self.0.load(key, object, Job::Range(range), offer);
                loads.join(&wanted).unwrap_or_else(|| loads.start(vec![wanted], load))
            };
            fetched.append(load.await?);
        }
        Ok(fetched)
    }
}

impl Tiers {
    /// The blocks at hand, and the loads that will bring the rest.
    fn join_or_start(
        self: &Arc<Self>,
        key: &str,
        object: ObjectId,
        blocks: &[BlockRef],
    ) -> (Fetched, BTreeMap<LoadId, Load>) {
        let (mut at_hand, mut awaited) = (Fetched::default(), BTreeMap::new());
        let (mut on_disk, mut in_bucket) = (Vec::new(), Vec::new());
        let mut loads = self.loads.lock();
        for &block in blocks {
            let name = block.key(object);
            if let Some(found) = self.at_hand(name) {
                at_hand.blocks.push((name, found));
            } else if let Some((id, load)) = loads.join(&Wanted::Block(name)) {
                // Replaces only another handle on the same load, so never drops the last.
                awaited.insert(id, load);
            } else if self.disk_may_hold(name) {
                on_disk.push(block);
            } else {
                in_bucket.push(block);
            }
        }
        in_bucket.sort_unstable();
        let from_disk =
            batches(&on_disk, DISK_BATCH_BYTES).map(|batch| (batch, Job::Disk(batch.into())));
        let from_bucket = runs(&in_bucket).map(|run| (run, Job::Run(run.into())));
        for (blocks, job) in from_disk.chain(from_bucket) {
            let brings = blocks.iter().map(|block| Wanted::Block(block.key(object))).collect();
            awaited.extend([loads.start(brings, |offer| self.load(key, object, job, offer))]);
        }
        (at_hand, awaited)
    }

    /// Waits for memory to read into, then does `job` in a task of its own: once a read is paid
    /// for, it ends in the cache even if its callers have gone.
    fn load(
        self: &Arc<Self>,
        key: &str,
        object: ObjectId,
        job: Job,
        offer: Offer,
    ) -> BoxFuture<'static, Result<Fetched, FetchError>> {
        let (tiers, key) = (self.clone(), key.to_owned());
        async move {
            let (budget, bytes) = tiers.cost(&job);
            let loan = budget.take(bytes).await;
            let (sender, receiver) = oneshot::channel();
            tiers.host.clone().detach(async move {
                let fetched = tiers.read(&key, object, job).await;
                if let Ok(fetched) = &fetched {
                    tiers.keep(fetched);
                }
                // Only now, so that a later caller finds either the load or its blocks.
                drop((offer, loan));
                let _ = sender.send(fetched);
            });
            let ended =
                || Err(freshet_bucket::Unreachable("the process is stopping".into()).into());
            receiver.await.unwrap_or_else(|_| ended())
        }
        .boxed()
    }

    fn cost(&self, job: &Job) -> (&Budget, u64) {
        match job {
            Job::Disk(blocks) => (&self.disk_reads, stored_bytes(blocks)),
            Job::Run(run) => (&self.bucket_reads, span_bytes(run)),
            Job::Range(range) => (&self.bucket_reads, range.end - range.start),
        }
    }

    /// Those from the bucket come last.
    async fn read(
        self: &Arc<Self>,
        key: &str,
        object: ObjectId,
        job: Job,
    ) -> Result<Fetched, FetchError> {
        let (mut blocks, from_bucket) = match job {
            Job::Run(run) => (Vec::new(), self.read_run(key, object, &run).await?),
            Job::Disk(wanted) => {
                let mut lost = Vec::new();
                let found = self.read_disk_noting_losses(object, wanted, &mut lost).await;
                (found, self.read_runs(key, object, lost).await?)
            }
            Job::Range(range) => self.read_range(key, object, range).await?,
        };
        let count = from_bucket.len();
        blocks.extend(from_bucket);
        Ok(Fetched { blocks, from_bucket: count })
    }

    /// Puts blocks in memory, and those from the bucket on disk too.
    fn keep(self: &Arc<Self>, fetched: &Fetched) {
        self.memory.insert(&fetched.blocks);
        let new = &fetched.blocks[fetched.blocks.len() - fetched.from_bucket..];
        self.write_disk_behind(new);
    }
}
