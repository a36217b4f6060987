//! Having a load's runs built into segments side by side, and opening those as one snapshot.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Backoff, Task};
use freshet_model::request::LoadRefusal;
use freshet_model::{Affected, Error, Properties, Schema, WriteOutcome};
use freshet_search::{Purpose, SegmentInfo};
use freshet_storage::attempts::{Attempts, may_pass};
use freshet_storage::head::Contents;
use freshet_storage::head::past::UNDATED;
use freshet_storage::indexer::job::Work;
use freshet_storage::indexer::{self, Indexer};
use tokio::sync::{Semaphore, watch};

use super::draft::{Measure, Run, RunLimits};
use crate::owner::collect::{Collector, Output};
use crate::owner::index::{RunOn, merge_limit_bytes, run_job};
use crate::owner::tenure::Tenure;
use crate::owner::write::Replacement;
use crate::state::{Documents, Live};

/// Staged parts cost only room in the bucket, so a client may get this many runs ahead of the indexers.
const MAX_UNBUILT_RUNS: usize = 256;
/// Each has a line in the head. At their usual size, so many hold two terabytes.
const MAX_RUNS: usize = 4096;

/// With these pauses, a job outlasts a few minutes of failures, beside any outage of the bucket.
const ATTEMPTS: Attempts = Attempts {
    most: 20,
    pauses: Backoff::new(Duration::from_millis(250), Duration::from_secs(15)),
};
const MAX_TIMEOUT_FACTOR: u32 = 4;

const MEMORY_UNIT_BYTES: u64 = 1 << 20;

/// A job takes at most half of what a merge may. Its segment is then too large to count as waiting for one.
pub(super) fn run_limits(tenure: &Tenure) -> RunLimits {
    let smallest = tenure.context.cluster.view().indexer_memory_bytes();
    let least_bytes = tenure.context.settings.backlog_limit_bytes / 4;
    RunLimits { least_bytes, most_memory_bytes: job_limit_bytes(tenure, smallest) / 2 }
}

/// The most that a job may take on the `smallest` indexer, or on this node if there is none.
fn job_limit_bytes(tenure: &Tenure, smallest: Option<u64>) -> u64 {
    let memory_bytes = smallest.unwrap_or(tenure.context.settings.local_job_bytes());
    indexer::merge_limit_bytes(memory_bytes).min(merge_limit_bytes(tenure))
}

/// What one job has made of some parts of a run.
struct Piece {
    parts: usize,
    rows: u64,
    built: (Option<SegmentInfo>, Output),
}

#[derive(Default)]
struct Progress {
    /// By the number of their run, and the place in it of their first part.
    segments: BTreeMap<(usize, usize), (Option<SegmentInfo>, Output)>,
    built_runs: usize,
    rows: u64,
    has_failed: bool,
    /// It has taken over the segments.
    ready: Option<Replacement>,
}

/// What a load's tasks have made. Cheap to clone.
#[derive(Clone, Default)]
pub(super) struct Results(Arc<watch::Sender<Progress>>);

impl Results {
    /// Waits until the load is ready, or has failed.
    pub async fn settled(&self) {
        let _ = self.0.subscribe().wait_for(|it| it.has_failed || it.ready.is_some()).await;
    }

    /// Empties a load that is ready. Its objects can so be offered to only one head.
    pub fn take(&self) -> Option<Replacement> {
        let mut ready = None;
        self.0.send_modify(|it| ready = it.ready.take());
        ready
    }
}

/// What its tasks share.
struct Site {
    tenure: Arc<Tenure>,
    collector: Arc<Collector>,
    fallback: Indexer,
    /// The indexers' memory, of which they give jobs like these half. So each has a next job waiting, and no more.
    memory: Semaphore,
    memory_units: u32,
    results: Results,
}

/// Dropping it stops its jobs, and abandons their inputs and outputs.
pub(super) struct Builder {
    site: Arc<Site>,
    /// One for each run.
    jobs: Vec<Task<()>>,
    opening: Option<Task<()>>,
}

impl Builder {
    pub fn new(tenure: Arc<Tenure>, collector: Arc<Collector>, fallback: Indexer) -> Self {
        let view = tenure.context.cluster.view();
        let bytes: u64 = view.roster.members.iter().filter_map(|it| it.memory_bytes).sum();
        let bytes = bytes.max(tenure.context.settings.local_job_bytes());
        let memory_units = (bytes / MEMORY_UNIT_BYTES).clamp(1, 1 << 24) as u32;
        let (memory, results) = (Semaphore::new(memory_units as usize), Results::default());
        let site = Arc::new(Site { tenure, collector, fallback, memory, memory_units, results });
        Self { site, jobs: Vec::new(), opening: None }
    }

    pub fn results(&self) -> Results {
        self.site.results.clone()
    }

    pub fn has_failed(&self) -> bool {
        self.site.results.0.borrow().has_failed
    }

    /// The rows that are in segments, and whether the load can be committed.
    pub fn progress(&self) -> (u64, bool) {
        let progress = self.site.results.0.borrow();
        (progress.rows, progress.ready.is_some())
    }

    /// Refuses a further part, if there is no room for its run.
    pub fn check_room(&self) -> Result<(), Error> {
        let segments = self.site.results.0.borrow().segments.len();
        if self.jobs.len().max(segments) >= MAX_RUNS {
            let (name, advice) = (&self.site.tenure.name, "give the indexers more --memory");
            tracing::warn!(namespace = %name, advice, "a bulk load has too many segments");
            self.site.results.0.send_modify(|progress| progress.has_failed = true);
            return Err(LoadRefusal::Failed.into());
        }
        if self.jobs.len() - self.site.results.0.borrow().built_runs >= MAX_UNBUILT_RUNS {
            let reason = "the load is too far ahead of its indexers".into();
            return Err(Error::Overloaded { reason, retry_after: Duration::from_secs(5) });
        }
        Ok(())
    }

    /// Has the next run built.
    pub fn start(&mut self, run: Run<Output>) {
        let (site, number) = (self.site.clone(), self.jobs.len());
        self.jobs.push(self.site.tenure.context.host.spawn(async move {
            let mut start = 0;
            while start < run.parts.len() {
                let built = site.persist(|factor| site.build(&run, start, factor)).await;
                let Some(Piece { parts, rows, built }) = built else { return };
                site.results.0.send_modify(|progress| {
                    progress.segments.insert((number, start), built);
                    progress.built_runs += usize::from(start + parts == run.parts.len());
                    progress.rows += rows;
                });
                start += parts;
            }
        }));
    }

    /// Makes the load ready once the runs so far are built. They have this `total` size.
    pub fn close(&mut self, schema: Arc<Schema>, total: Measure) {
        let (site, runs) = (self.site.clone(), self.jobs.len());
        self.opening = Some(self.site.tenure.context.host.spawn(async move {
            let Site { tenure, results, .. } = &*site;
            let _ = results.0.subscribe().wait_for(|it| it.built_runs == runs).await;
            let segments =
                results.0.borrow().segments.values().flat_map(|it| it.0.clone()).collect();
            // It gets its commit stamp when it is swapped in.
            let contents = Contents { segments, ..Contents::created(schema, UNDATED) };
            let open = |_| Live::open(&tenure.context, &tenure.name, &contents, Purpose::Write);
            let Some(live) = site.persist(open).await else { return };
            let now = tenure.context.host.wall_time();
            results.0.send_modify(|progress| {
                let built = std::mem::take(&mut progress.segments).into_values();
                let outputs = built.filter_map(|(info, output)| info.map(|_| output)).collect();
                progress.ready = Some(replacement(live, outputs, total, now));
            });
        }));
    }
}

impl Site {
    /// Builds as much of `run`, from its part at `start`, as fits the indexers that there are now.
    async fn build(
        &self,
        run: &Run<Output>,
        start: usize,
        timeout_factor: u32,
    ) -> Result<Piece, Error> {
        let Self { tenure, collector, fallback, .. } = self;
        let smallest = tenure.context.cluster.view().indexer_memory_bytes();
        let planned_bytes = job_limit_bytes(tenure, smallest);
        let (parts, measure) = run.piece(start, planned_bytes / 2);
        let work = measure.work(&run.schema, parts.iter().map(Output::id).collect());
        let units = (work.memory_bytes / MEMORY_UNIT_BYTES + 1).min(self.memory_units.into());
        let _turn = self.memory.acquire_many(units as u32).await;
        // Only a job that was cut for this node may run here. Any other fails if its indexers go, and is cut again.
        let run_on = smallest.map_or(RunOn::AnyOr(fallback), |_| RunOn::Any { planned_bytes });
        let work = Work { timeout_factor, ..work };
        let built = run_job(tenure, collector, &tenure.name, work, run_on).await?;
        Ok(Piece { parts: parts.len(), rows: measure.rows, built })
    }

    /// Repeats `attempt`, which is given a factor for its time limit. `None` once the load has failed.
    async fn persist<T, F: Future<Output = Result<T, Error>>>(
        &self,
        attempt: impl Fn(u32) -> F,
    ) -> Option<T> {
        let Tenure { context, name, .. } = &*self.tenure;
        // Damage is read twice, in case it came about on the way.
        let goes_on = |error: &Error, number| may_pass(error) || number == 1;
        let attempt = |number: u32| Box::pin(attempt(number.min(MAX_TIMEOUT_FACTOR)));
        let is_in_outage = || context.cluster.is_in_outage();
        let result = tokio::select! {
            biased;
            // A later owner could publish none of it, since the names are of this epoch.
            _ = self.tenure.ended() => return None,
            result = ATTEMPTS.run_through_outages(&context.host, is_in_outage, goes_on, attempt) => result,
        };
        if let Err(error) = &result {
            tracing::warn!(namespace = %name, %error, "a bulk load has failed");
            self.results.0.send_modify(|progress| progress.has_failed = true);
        }
        result.ok()
    }
}

/// It counts as writing every row that was sent, as the same writes through the log would.
fn replacement(live: Live, outputs: Vec<Output>, total: Measure, now: i64) -> Replacement {
    let documents = Documents::Live(live);
    let upserted = Some(Affected { rows: total.rows, ids: Vec::new() });
    Replacement {
        hidden_since: documents.with_hidden_rows().into_iter().map(|it| (it, now)).collect(),
        documents,
        properties: Properties::default(),
        outputs,
        unloaded_receipts: Vec::new(),
        outcome: WriteOutcome {
            upserted,
            logical_bytes: total.logical_bytes,
            ..Default::default()
        },
        undoes: None,
        loan: None,
        is_polled: false,
    }
}
