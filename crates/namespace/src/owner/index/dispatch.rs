//! One attempt at a job: sending it to an indexer, and loading what comes back.

use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::{CallError, Incarnation, Member, Role};
use freshet_model::Name;
use freshet_search::{Segment, SegmentInfo};
use freshet_storage::errors::unavailable;
use freshet_storage::indexer::job::{Done, IdleTime, Job, JobError, JobInquiry, JobReply, Work};
use freshet_storage::indexer::{Indexer, call_again, merge_limit_bytes};
use freshet_storage::paths::Part;
use freshet_storage::retention::marker::watch_period;
use parking_lot::Mutex;

use crate::context::Context;
use crate::owner::collect::{Collector, Output};
use crate::owner::tenure::Tenure;
use crate::warming::load_built;

/// So many indexers are asked whether they can start a job at once, before it waits at the least busy of them.
const MAX_INDEXERS_ASKED: usize = 4;

/// A job that keeps making steps is given up after so many of its time limits, at the latest.
const MAX_TIME_LIMITS: u32 = 32;
/// How long an indexer has to say how a job is getting on.
const INQUIRY_LIMIT: Duration = Duration::from_secs(2);

/// The indexer that an attempt was last sent to.
pub(crate) type Whereabouts = Mutex<Option<Incarnation>>;

/// A job's segment, loaded and ready to publish. Dropping it abandons the segment.
pub(crate) struct Product {
    /// `None` if no row was left to store.
    pub segment: Option<Arc<Segment>>,
    /// Its name in the bucket.
    pub output: Output,
}

/// Which indexer gets a job. `planned_bytes` is the limit on one job that its planner went by.
#[derive(Clone, Copy)]
pub(crate) enum RunOn<'a> {
    /// One at random, so that a busy namespace uses them all and a retry is likely to meet another.
    /// If that is busy, one that is less so.
    Any { planned_bytes: u64 },
    /// The same, but jobs with consecutive turns ask different ones first. The one that has it is noted `here`.
    Noted { turn: u64, planned_bytes: u64, here: &'a Whereabouts },
    /// Any but the one that has the `first` attempt, provided that it can start at once.
    Other { planned_bytes: u64, first: &'a Whereabouts },
    /// As `Any`, or this local one if the cluster has none.
    AnyOr(&'a Indexer),
    /// Jobs with consecutive turns go to different ones.
    Turn { turn: u64, planned_bytes: u64 },
}

impl RunOn<'_> {
    /// Whether `work` was planned for larger indexers than one with `memory_bytes`, or for none, and is
    /// too large for it. An indexer runs whatever it is sent, since some jobs cannot be made to fit.
    fn must_be_planned_again(self, work: &Work, memory_bytes: u64) -> bool {
        let (Self::Any { planned_bytes }
        | Self::Noted { planned_bytes, .. }
        | Self::Other { planned_bytes, .. }
        | Self::Turn { planned_bytes, .. }) = self
        else {
            return false;
        };
        merge_limit_bytes(memory_bytes) < planned_bytes.min(work.memory_bytes)
    }
}

/// Has `work` done on the namespace's own objects, and loads the result.
pub(crate) async fn build(
    tenure: &Tenure,
    collector: &Arc<Collector>,
    work: Work,
    run_on: RunOn<'_>,
) -> Result<Product, JobError> {
    let (built, output) = run_job(tenure, collector, &tenure.name, work, run_on).await?;
    let Some(info) = built else { return Ok(Product { segment: None, output }) };
    // Followers hear of it only once they know whether it is theirs to cache.
    let load = async {
        tenure.feed.announce(&info);
        let load = || load_built(&tenure.context, &tenure.name, info.clone());
        call_again(&tenure.context.host, || true, load).await
    };
    let segment = tenure.spreader.place(&info, load).await?;
    Ok(Product { segment: Some(segment), output })
}

/// Has `work` done on the objects of `source`. There is no segment if no row was left to store.
pub(crate) async fn run_job(
    tenure: &Tenure,
    collector: &Arc<Collector>,
    source: &Name,
    work: Work,
    run_on: RunOn<'_>,
) -> Result<(Option<SegmentInfo>, Output), JobError> {
    let (context, kind) = (&tenure.context, work.kind());
    let mut output = collector.new_output(Part::Segment);
    collector.ensure_marker().await?;
    let job = Job {
        source: source.clone(),
        target: tenure.name.clone(),
        output: output.id(),
        work: Work { tenant: Some(tenure.share().tenant), ..work },
        watch_period: watch_period(context.settings.collect_within()),
    };
    let result = send_and_watch(tenure, job, run_on).await;
    let outcome = match result {
        Ok(_) => "done",
        Err(JobError::Busy(_)) => return Err(unavailable("no indexer can start at once").into()),
        Err(_) => "failed",
    };
    metrics::counter!("freshet_jobs_total", "work" => kind, "outcome" => outcome).increment(1);
    let Done { segment, markers } = result?;
    output.take_over(markers);
    if segment.as_ref().is_some_and(|info| info.object != output.id()) {
        return Err(unavailable("the indexer built another segment").into());
    }
    Ok((segment, output))
}

/// Gives the job up once it has made no step for its time limit.
async fn send_and_watch(tenure: &Tenure, job: Job, run_on: RunOn<'_>) -> Result<Done, JobError> {
    let Context { host, cluster, .. } = &*tenure.context;
    let (output, time_limit, unshared) = (job.output, job.work.time_limit(), Mutex::default());
    let here = if let RunOn::Noted { here, .. } = run_on { here } else { &unshared };
    let watch = async {
        let (latest, mut idle) = (host.now() + time_limit * MAX_TIME_LIMITS, Duration::ZERO);
        while host.now() < latest {
            host.sleep(time_limit - idle).await;
            let Some(indexer) = *here.lock() else { return };
            let inquiry = cluster.ask(cluster.way_to(indexer), JobInquiry(output));
            match Box::pin(host.timeout(INQUIRY_LIMIT, inquiry)).await {
                // The margin keeps the last inquiries from coming ever more quickly.
                Ok(Ok(IdleTime(Some(time)))) if time + INQUIRY_LIMIT < time_limit => idle = time,
                _ => return,
            }
        }
    };
    tokio::select! {
        biased;
        result = send(tenure, job, run_on, here) => result,
        () = watch => Err(unavailable("the indexer took too long").into()),
    }
}

async fn send(
    tenure: &Tenure,
    job: Job,
    run_on: RunOn<'_>,
    here: &Whereabouts,
) -> Result<Done, JobError> {
    let context = &tenure.context;
    let view = context.cluster.view();
    let mut indexers = view.ranked(&tenure.name, Role::Indexer);
    let is_second = matches!(run_on, RunOn::Other { .. });
    if let RunOn::Other { first, .. } = run_on {
        indexers.retain(|it| Some(it.incarnation) != *first.lock());
    }
    let send_to = |indexer: &Member, job| {
        *here.lock() = Some(indexer.incarnation);
        send_to(tenure, indexer.clone(), job, run_on)
    };
    let turn = match run_on {
        RunOn::Turn { turn, .. } | RunOn::Noted { turn, .. } => turn,
        _ => context.host.random(),
    };
    let first = match ((turn as usize).checked_rem(indexers.len()), run_on) {
        (Some(index), _) => index,
        (None, RunOn::AnyOr(local)) => return local.run(job).await,
        (None, RunOn::Other { .. }) => return Err(JobError::Busy(0)),
        (None, _) => return Err(unavailable("the cluster has no indexer").into()),
    };
    let (mut least_wait, mut least_busy) = (u64::MAX, indexers[first]);
    if is_second || indexers.len() > 1 && !matches!(run_on, RunOn::Turn { .. }) {
        let asked = indexers.iter().cycle().skip(first);
        for indexer in asked.take(MAX_INDEXERS_ASKED.min(indexers.len())) {
            let mut job = job.clone();
            job.work.is_impatient = true;
            match send_to(indexer, job).await {
                Err(JobError::Busy(wait)) if wait < least_wait => {
                    (least_wait, least_busy) = (wait, indexer);
                }
                Err(JobError::Busy(_)) => {}
                ended => return ended,
            }
        }
    }
    if is_second { Err(JobError::Busy(least_wait)) } else { send_to(least_busy, job).await }
}

async fn send_to(
    tenure: &Tenure,
    indexer: Member,
    job: Job,
    run_on: RunOn<'_>,
) -> Result<Done, JobError> {
    let context = &tenure.context;
    if indexer.memory_bytes.is_some_and(|it| run_on.must_be_planned_again(&job.work, it)) {
        return Err(unavailable("a smaller indexer has joined since the job was planned").into());
    }
    let indexer = indexer.incarnation;
    let reply = context.cluster.ask(context.cluster.way_to(indexer), job).await;
    let JobReply(result) = reply.map_err(|error| match error {
        // A process that dies breaks its links at once. One that is evicted first is only out of reach.
        CallError::NoReply(_) if context.cluster.view().member(indexer).is_some() => JobError::Lost,
        // A copy's client may be told this, and the transport's reasons name addresses inside the cluster.
        _ => {
            tracing::debug!(%error, "a call to an indexer failed");
            unavailable("an indexer cannot be reached").into()
        }
    })?;
    Ok(result?)
}
