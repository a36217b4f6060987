//! Running one merge: as a single job, or as a job for each share if no indexer could hold it all.
//!
//! The shares' segments are published together or not at all, so a split merge is as safe to abandon
//! as any other.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::Role;
use freshet_host::{Backoff, Lane};
use freshet_model::Schema;
use freshet_search::{Hidden, Segment, Snapshot, Split};
use freshet_storage::indexer::job::{self, JobError, Work};
use futures::{StreamExt, TryStreamExt, stream};

use super::dispatch::{Product, RunOn, build};
use crate::loader::Loader;
use crate::owner::collect::Collector;
use crate::owner::tenure::Tenure;

/// One indexer's restart should not cost all the other shares, so each is tried this often.
const MAX_SHARE_ATTEMPTS: u64 = 3;
const SHARE_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(3));

/// An indexer's slack covers directories up to this size. Earlier builds could write far larger ones.
const UNCHARGED_DIRECTORY_BYTES: u64 = 16 << 20;

/// What each job of a merge takes to open all its inputs: their directories, as read and as decoded.
fn opening_bytes(directory_bytes: u64) -> u64 {
    2 * directory_bytes.saturating_sub(UNCHARGED_DIRECTORY_BYTES)
}

/// What that leaves for a job's rows. Some is always left, or the jobs would be countless.
fn limit_for_rows(limit_bytes: u64, opening_bytes: u64) -> u64 {
    limit_bytes.saturating_sub(opening_bytes).max(limit_bytes / 8)
}

/// The most memory that one job of a merge may take, so that any of the cluster's indexers can run it.
pub(crate) fn merge_limit_bytes(tenure: &Tenure) -> u64 {
    let memory_bytes = tenure.context.cluster.view().indexer_memory_bytes();
    let limit_bytes = freshet_storage::indexer::merge_limit_bytes(memory_bytes.unwrap_or(u64::MAX));
    limit_bytes.min(tenure.spreader.merge_limit_bytes())
}

/// A merge that is about to start.
pub(super) struct Merge {
    schema: Arc<Schema>,
    whole: Arc<Split>,
    /// The family that the output stays in, if the merge rewrites only a part of one.
    family: Option<u64>,
    /// The snapshot and the inputs' place in it, if they have tombstones that may still be needed.
    tombstones: Option<(Snapshot, Range<usize>)>,
    /// The limit on one job when it was planned.
    planned_bytes: u64,
    /// For the rows of one job, beside its `opening_bytes`.
    limit_bytes: u64,
    opening_bytes: u64,
    timeout_factor: u32,
    /// A purge waits for it.
    pub is_urgent: bool,
}

impl Merge {
    /// The merge of the snapshot's segments at `run`.
    pub fn new(
        snapshot: &Snapshot,
        run: Range<usize>,
        keep_tombstones: bool,
        planned_bytes: u64,
        timeout_factor: u32,
    ) -> Self {
        let mut families = Vec::from_iter(snapshot.segments().map(|(it, _)| it.info().family));
        let inputs = Vec::from_iter(families.drain(run.clone()));
        let family = inputs.into_iter().find(|it| it.is_some() && families.contains(it)).flatten();
        let has_tombstones = |(it, _): (&Arc<Segment>, _)| it.info().tombstones > 0;
        let has_any = snapshot.segments().take(run.end).skip(run.start).any(has_tombstones);
        let tombstones = (keep_tombstones && has_any).then(|| (snapshot.clone(), run.clone()));
        let inputs = snapshot.segments().take(run.end).skip(run.start);
        let directories = inputs.map(|(it, _)| u64::from(it.info().directory.payload_bytes));
        let opening_bytes = opening_bytes(directories.sum());
        let limit_bytes = limit_for_rows(planned_bytes, opening_bytes);
        let (schema, whole) = (snapshot.schema().clone(), Arc::new(snapshot.merge_of(run)));
        Self {
            schema,
            whole,
            family,
            tombstones,
            planned_bytes,
            limit_bytes,
            opening_bytes,
            timeout_factor,
            is_urgent: false,
        }
    }

    /// If it fails after this long, a job may have run out of time.
    pub fn time_limit(&self) -> Duration {
        let rows_bytes = self.whole.memory_bytes(0).min(self.limit_bytes);
        job::time_limit(rows_bytes + self.opening_bytes, self.timeout_factor)
    }

    /// How long one of its jobs may take on an indexer that keeps up.
    pub fn usual_time_limit(&self) -> Duration {
        self.time_limit() / self.timeout_factor
    }

    /// Has its segments built, and loads them.
    pub async fn run(
        mut self,
        tenure: &Tenure,
        collector: &Arc<Collector>,
    ) -> Result<Vec<Product>, JobError> {
        let Tenure { context, name, .. } = tenure;
        let (mut needless, planned_bytes) = (None, self.planned_bytes);
        if let Some((snapshot, run)) = self.tombstones.take() {
            let (mut loader, mut lookups) = Loader::for_ids(context, name);
            let judge =
                move |reader: &_| snapshot.needless_tombstones(run.clone(), &mut lookups, reader);
            needless = Some(loader.run(Some(Lane::Background), judge).await?);
        }
        if self.whole.memory_bytes(0) <= self.limit_bytes {
            let work = self.work(&self.whole, 0, self.family, needless);
            return Ok(vec![build(tenure, collector, work, RunOn::Any { planned_bytes }).await?]);
        }
        let (whole, limit_bytes, seed) =
            (self.whole.clone(), self.limit_bytes, context.host.random());
        let divide = move |reader: &_| whole.within(limit_bytes, seed, reader);
        let split = Loader::new(context, name).run(Some(Lane::Background), divide).await?;
        metrics::counter!("freshet_split_merges_total").increment(1);
        let family = self.family.or(Some(seed));
        let shares = (0..split.count()).map(|number| {
            let turn = (seed >> 32) + number as u64;
            // Only the first share has tombstones.
            let work = self.work(&split, number, family, needless.take());
            build_share(tenure, collector, work, planned_bytes, turn)
        });
        // More would only wait at the indexers, ahead of other merges.
        let indexers = context.cluster.view().ranked(name, Role::Indexer).len();
        stream::iter(shares).buffered(indexers.max(1)).try_collect().await
    }

    /// Without a list of `needless` tombstones, it keeps none.
    fn work(
        &self,
        split: &Split,
        number: usize,
        family: Option<u64>,
        needless: Option<Vec<Hidden>>,
    ) -> Work {
        let work = Work::merge(self.schema.clone(), split.share(number), needless.is_some());
        let needless_tombstones = needless.unwrap_or_default();
        Work {
            family,
            needless_tombstones,
            memory_bytes: work.memory_bytes + self.opening_bytes,
            is_urgent: self.is_urgent,
            timeout_factor: self.timeout_factor,
            ..work
        }
    }
}

async fn build_share(
    tenure: &Tenure,
    collector: &Arc<Collector>,
    work: Work,
    planned_bytes: u64,
    first_turn: u64,
) -> Result<Product, JobError> {
    let attempt =
        |turn| build(tenure, collector, work.clone(), RunOn::Turn { turn, planned_bytes });
    let (last_turn, mut backoff) = (first_turn + MAX_SHARE_ATTEMPTS - 1, SHARE_BACKOFF);
    for turn in first_turn..last_turn {
        match attempt(turn).await {
            Ok(product) => return Ok(product),
            Err(error) => tracing::debug!(namespace = %tenure.name, %error, "a share failed"),
        }
        tenure.context.host.sleep(backoff.next_pause()).await;
    }
    attempt(last_turn).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_directories_come_out_of_what_a_job_has_for_its_rows() {
        let rows_mib = |directory_mib: u64| {
            limit_for_rows(512 << 20, opening_bytes(directory_mib << 20)) >> 20
        };
        assert_eq!([0, 16, 116, 1_000].map(rows_mib), [512, 512, 312, 64]);
    }
}
