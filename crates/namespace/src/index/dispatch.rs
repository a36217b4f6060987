//! One attempt at a job: sending it to an indexer, and loading what comes back.

use std::sync::Arc;

use freshet_cluster::{Role, Service};
use freshet_format::{ObjectId, envelope};
use freshet_host::Lane;
use freshet_model::{Error, Name};
use freshet_search::{Segment, SegmentInfo};
use freshet_storage::errors::unavailable;
use freshet_storage::indexer::Indexer;
use freshet_storage::job::{Done, Job, JobReply, Work};
use freshet_storage::marker::watch_period;
use freshet_storage::paths::Part;

use crate::collect::Output;
use crate::loader::Loader;
use crate::tenure::Namespace;

/// A job's segment, loaded and ready to publish. Dropping it abandons the segment.
pub struct Product {
    pub segment: Option<Arc<Segment>>,
    pub output: Output,
}

impl Namespace {
    /// Has `work` done on the objects of `source`: by an indexer, or if there is none by `fallback`.
    pub async fn build(
        self: &Arc<Self>,
        source: &Name,
        work: Work,
        fallback: Option<&Indexer>,
    ) -> Result<Product, Error> {
        let (context, time_limit, kind) = (&self.context, work.time_limit(), work.kind());
        let mut output = self.new_output(Part::Segment);
        self.mark_chores().await?;
        let merged = work.merged_objects();
        let job = Job {
            source: source.clone(),
            target: self.name.clone(),
            output: output.id(),
            work,
            watch_period: watch_period(context.settings.purge_within),
        };
        let result = context.host.timeout(time_limit, self.send(job, fallback)).await;
        let result = result.unwrap_or_else(|_| Err(unavailable("the indexer took too long")));
        let outcome = if result.is_ok() { "done" } else { "failed" };
        metrics::counter!("freshet_jobs_total", "work" => kind, "outcome" => outcome).increment(1);
        let Done { segment, markers } = result?;
        output.take_over(markers);
        let segment = match segment {
            Some(info) if info.object == output.id() => Some(self.load(info, &merged).await?),
            Some(_) => return Err(unavailable("the indexer built another segment")),
            None => None,
        };
        Ok(Product { segment, output })
    }

    async fn send(&self, job: Job, fallback: Option<&Indexer>) -> Result<Done, Error> {
        let context = &self.context;
        let view = context.cluster.view();
        let indexers = view.ranked(&self.name, Role::Indexer);
        // At random, so that a busy namespace uses them all and a retry is likely to meet another.
        let choice = (context.host.random() as usize).checked_rem(indexers.len());
        let indexer = match (choice, fallback) {
            (Some(index), _) => indexers[index].incarnation,
            (None, Some(local)) => return local.run(job).await,
            (None, None) => return Err(unavailable("the cluster has no indexer")),
        };
        let reply = context.cluster.call(indexer, Service::Job, envelope::encode(&job)).await;
        let JobReply(result) =
            envelope::decode(&reply.map_err(unavailable)?).map_err(unavailable)?;
        result.map_err(unavailable)
    }

    /// Brings a segment into the caches before any query needs it, so publishing causes no cliff.
    async fn load(&self, info: SegmentInfo, merged: &[ObjectId]) -> Result<Arc<Segment>, Error> {
        self.context.cache.hold_back(info.contents, info.bytes);
        let mut loader = Loader::new(&self.context, &self.name);
        let segment = loader.open(&[info], |mut opened, _| Ok(opened.remove(0))).await?;
        loader.warm_claiming(&segment, self.memory_due(merged).await?).await?;
        Ok(segment)
    }

    /// How much memory a new segment may take from others: as much as queries now find there of
    /// what it replaces. A fold replaces the tail, all of which is in memory.
    async fn memory_due(&self, merged: &[ObjectId]) -> Result<u64, Error> {
        let (host, cache) = (&self.context.host, self.context.cache.clone());
        if !self.usage.is_being_searched(host.now()) {
            return Ok(0);
        }
        if merged.is_empty() {
            return Ok(u64::MAX);
        }
        let mut inputs = self.read(|state| state.documents.segments())?;
        inputs.retain(|segment| merged.contains(&segment.info().object));
        let resident = move |input: &Arc<Segment>| {
            cache.resident_bytes_of(input.info().contents, &input.blocks())
        };
        Ok(host.compute(Lane::Write, move || inputs.iter().map(resident).sum()).await)
    }
}
