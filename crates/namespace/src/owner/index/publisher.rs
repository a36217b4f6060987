//! The publisher: one task for each owner, which starts jobs and publishes their results.
//!
//! It is the async shell around the [`Schedule`]. It sleeps without a timer once nothing is left to
//! do, and until then always has one, so an idle namespace becomes up to date and then costs nothing.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use freshet_bucket::Bucket;
use freshet_cluster::{Incarnation, Role};
use freshet_format::ObjectId;
use freshet_host::{Instant, Lane};
use freshet_model::Error;
use freshet_search::Snapshot;
use freshet_storage::errors::unreachable;
use freshet_storage::head::Head;
use freshet_storage::head::checkpoint::{CheckpointInfo, encode_checkpoint};
use freshet_storage::indexer::call_again;
use freshet_storage::indexer::job::{JobError, Work, time_limit};
use freshet_storage::paths::Part;
use freshet_storage::position::Position;
use freshet_storage::receipts::Receipt;
use freshet_storage::retention::purging::{PurgeRequest, Purging};
use futures::future::{OptionFuture, maybe_done};
use tokio::sync::watch;

use super::dispatch::Product;
use super::fold::Pace;
use super::merge::{Merge, merge_limit_bytes};
use super::policy::{self, Shape};
use super::publish::{Finished, Replaces, publish};
use super::running::{Running, folds_before_gap};
use super::schedule::{Facts, JobKind, NewJob, Plan, Schedule};
use super::tombstones::KeptFor;
use crate::owner::collect::Collector;
use crate::owner::digests;
use crate::owner::head_change::expire_points;
use crate::owner::saved_receipts::store_receipts;
use crate::owner::tenure::Tenure;
use crate::purge_times::purge_times;
use crate::state::{State, TailEntry};

/// What an owner can ask of its publisher.
pub(crate) struct PublisherHandle {
    is_retiring: watch::Sender<bool>,
    /// When a client was last told that the index is behind.
    awaited_at: watch::Sender<Instant>,
}

impl PublisherHandle {
    /// Starts the task. The tenure begins with `head`.
    pub fn start(tenure: Arc<Tenure>, collector: Arc<Collector>, head: &Head) -> Self {
        let (context, is_retiring) = (&tenure.context, watch::Sender::new(false));
        let now = context.host.now();
        let awaited_at = watch::Sender::new(Instant::default());
        let (settings, random) = (context.settings.clone(), context.host.random());
        let publisher = Publisher {
            schedule: Schedule::new(
                settings,
                tenure.epoch,
                tenure.clock,
                tenure.inherited_expiry,
                now,
                random,
            ),
            folds: Vec::new(),
            pace: Arc::new(Pace::new(random)),
            merges: Vec::new(),
            replacements: head.replacements(),
            updates: tenure.replica.watch(),
            is_retiring: is_retiring.subscribe(),
            awaited_at: awaited_at.subscribe(),
            hastened: tenure.hastened.subscribe(),
            tenure: tenure.clone(),
            collector: collector.clone(),
        };
        let digested = tenure.clone();
        tenure.run_until_ended(async move {
            tokio::select! {
                biased;
                error = publisher.run() => error,
                Err(error) = digests::run(&digested, &collector) => error,
            }
        });
        Self { is_retiring, awaited_at }
    }

    /// Notes that a client may be waiting for the entries so far to be indexed, so none is folded late.
    pub fn note_awaited(&self, now: Instant) {
        self.awaited_at.send_replace(now);
    }

    pub fn is_retiring(&self) -> bool {
        *self.is_retiring.borrow()
    }

    pub fn set_retiring(&self, is_retiring: bool) {
        self.is_retiring.send_replace(is_retiring);
    }
}

struct Publisher {
    tenure: Arc<Tenure>,
    collector: Arc<Collector>,
    schedule: Schedule,
    /// In log order. One that fails leaves a gap, and those after it go on.
    folds: Vec<Running>,
    pace: Arc<Pace>,
    /// And the other jobs that need not be published in order: a checkpoint, and the end of a purge.
    merges: Vec<Running>,
    /// The head's [count](Head::replacements) when those were started.
    replacements: u64,
    updates: watch::Receiver<()>,
    is_retiring: watch::Receiver<bool>,
    awaited_at: watch::Receiver<Instant>,
    hastened: watch::Receiver<i64>,
}

/// What the publisher does after a step.
enum Next {
    /// Something has changed, so more may be due.
    Step,
    /// Sleep until something happens, or at the latest until this time.
    Wait(Option<Instant>),
}

impl Publisher {
    /// Runs until the head cannot be swapped.
    async fn run(mut self) -> Error {
        loop {
            match Box::pin(self.step()).await {
                Ok(Next::Step) => {}
                Ok(Next::Wait(alarm)) => self.wait(alarm).await,
                Err(error) => return error,
            }
        }
    }

    async fn step(&mut self) -> Result<Next, Error> {
        // Under the head's lock, the replica is in line with the head.
        let saved = self.tenure.head.lock().await;
        let (position, receipts) = (saved.head.position, saved.head.receipts.clone());
        let undigested = &receipts[receipts.len() - saved.head.undigested_receipts().len()..];
        let checkpointed = saved.head.checkpoint.clone().map_or(Vec::new(), |info| info.segments);
        let purging = saved.head.purging.clone().hastened(*self.hastened.borrow_and_update());
        let expiry = self.tenure.next_expiry(&saved.head);
        if self.replacements != saved.head.replacements() {
            self.replacements = saved.head.replacements();
            self.merges.retain(|job| !job.replaces.knows_hidden_rows());
        }
        self.updates.mark_unchanged();
        let state = self.tenure.replica.read(State::clone)?;
        drop(saved);
        if state.documents.existing().is_err() {
            return Ok(Next::Wait(None));
        }
        let (now, wall_time) =
            (self.tenure.context.host.now(), self.tenure.context.host.wall_time());
        if expiry.is_some_and(|expiry| expiry <= wall_time) {
            drop(state);
            return expire_points(&self.tenure, &self.collector).await.map(|()| Next::Step);
        }
        let expiry = expiry.map(|it| now + Duration::from_millis(it.abs_diff(wall_time)));
        self.cancel_overtaken(&state, &purging);
        self.cancel_merges_that_delay_purging(&state, &purging);
        self.decide_on_late_folds(now);
        self.schedule.note_search_time(self.tenure.replica.usage().search_time(), now);
        let backlog_limit_bytes = self.tenure.backlog.lock().limit_bytes();
        let indexed_to = state.position_after(0);
        let (running_folds, gap_end) = folds_before_gap(&self.folds, &state);
        self.schedule.fill_gap_until(gap_end);
        let running = || self.merges.iter().map(|job| &job.replaces);
        let merges = running().filter_map(|replaces| match replaces {
            Replaces::Segments { indexed_to, .. } => Some(*indexed_to),
            _ => None,
        });
        let merge_limit_bytes = merge_limit_bytes(&self.tenure);
        let is_retiring = *self.is_retiring.borrow_and_update();
        let Plan { jobs, mut expired_receipts, indexed_request, alarm } =
            self.schedule.plan(&Facts {
                now,
                wall_time,
                purging: &purging,
                merges_know_of: merges.clone().fold(indexed_to, Ord::min),
                tail: &state.tail,
                segments: &self.shapes(&state, &checkpointed),
                receipts: &receipts,
                running_folds: &running_folds,
                running_merges: merges.count(),
                is_checkpointing: running().any(|it| matches!(it, Replaces::Checkpoint { .. })),
                is_finishing_purge: running().any(|it| matches!(it, Replaces::PurgeRequest)),
                indexers: &self.indexers(),
                backlog_limit_bytes,
                merge_limit_bytes,
                is_retiring,
            });
        jobs.into_iter().for_each(|job| self.start(job, &state, &purging, merge_limit_bytes));
        self.folds.sort_by_key(Running::first);
        let (gapless, next_gap_end) = folds_before_gap(&self.folds, &state);
        // While there is a tail, its fold will bring the head up to date.
        let dates = purging.dates_of(&state.documents.with_hidden_rows(), wall_time);
        let is_head_behind =
            state.tail.is_empty() && (position != state.end || dates != purging.hidden_since);
        drop(state);
        let (finished, any_failed) = self.take_finished(now, indexed_to, gapless.len());
        self.tenure.digest_first(&mut expired_receipts, undigested);
        let expired = receipts.iter().filter(|it| expired_receipts.contains(&it.object));
        let drop_by = expired.map(|it| self.schedule.drop_by(it, is_retiring)).min();
        let has_news = !finished.is_empty() || drop_by.is_some_and(|time| time <= now);
        if !has_news && indexed_request.is_none() && !is_head_behind {
            return Ok(if any_failed || next_gap_end != gap_end {
                Next::Step
            } else {
                Next::Wait(alarm.into_iter().chain(expiry).chain(drop_by).min())
            });
        }
        let finished = (finished, self.replacements);
        publish(&self.tenure, &self.collector, finished, &expired_receipts, indexed_request)
            .await?;
        Ok(Next::Step)
    }

    fn decide_on_late_folds(&mut self, now: Instant) {
        let (context, awaited_at) = (&self.tenure.context, *self.awaited_at.borrow_and_update());
        let may_wait = context.fold_budget.is_spent(now) && context.has_room_for_late_folds();
        self.schedule.fold_late_after(may_wait.then_some(awaited_at));
    }

    async fn wait(&mut self, alarm: Option<Instant>) {
        let Self { tenure, folds, merges, updates, is_retiring, awaited_at, hastened, .. } = self;
        let giving_way = merges.iter().filter_map(|job| job.gives_way_at);
        let alarm = giving_way.filter(|time| *time > tenure.context.host.now()).chain(alarm).min();
        let job_finished = poll_fn(|context| {
            let running = folds.iter_mut().chain(merges.iter_mut());
            let mut unfinished = running.filter(|job| !job.is_done());
            let any = unfinished.any(|job| Pin::new(&mut job.result).poll(context).is_ready());
            if any { Poll::Ready(()) } else { Poll::Pending }
        });
        let host = &tenure.context.host;
        tokio::select! {
            biased;
            () = job_finished => {}
            Ok(()) = updates.changed() => {}
            Ok(()) = is_retiring.changed() => {}
            Ok(()) = awaited_at.changed() => {}
            Ok(()) = hastened.changed() => {}
            Some(()) = OptionFuture::from(alarm.map(|time| host.sleep_until(time))) => {}
        }
    }

    /// Stops jobs whose inputs a deletion or a copy has replaced, or that a new request to purge has.
    fn cancel_overtaken(&mut self, state: &State, purging: &Purging) {
        let segments = state.documents.segments();
        let is_current = |job: &Running| match &job.replaces {
            Replaces::Entries { first, .. } => *first >= state.position_after(0),
            Replaces::Segments { inputs, .. } => {
                segments.iter().any(|segment| segment.info().object == inputs[0])
            }
            Replaces::Checkpoint { .. } => true,
            Replaces::PurgeRequest => matches!(purging.request, Some(PurgeRequest::Rewrite(_))),
        };
        self.folds.retain(is_current);
        self.merges.retain(is_current);
    }

    /// A merge that was not urgent when it was sent may be far back in an indexer's line.
    fn cancel_merges_that_delay_purging(&mut self, state: &State, purging: &Purging) {
        let (host, Some(snapshot)) = (&self.tenure.context.host, state.documents.snapshot()) else {
            return;
        };
        let mut merges = std::mem::take(&mut self.merges);
        merges.retain(|job| {
            job.is_done()
                || job.gives_way_at.is_none_or(|time| host.now() < time)
                || !self.is_awaited(&job.replaces, snapshot, purging, host.wall_time())
        });
        self.merges = merges;
    }

    /// Whether a purge that is due by this time of day has to wait for a job.
    fn is_awaited(&self, job: &Replaces, snapshot: &Snapshot, purging: &Purging, by: i64) -> bool {
        let (context, Replaces::Segments { inputs, .. }) = (&self.tenure.context, job) else {
            return false;
        };
        let (ceiling, now) = (context.settings.purge_within, context.host.wall_time());
        let times = purge_times(snapshot, purging, ceiling, now);
        let mut merged = snapshot.segments().filter(|(it, _)| inputs.contains(&it.info().object));
        purging.request.is_some()
            || times.iter().any(|(segment, due)| *due <= by && inputs.contains(segment))
            || merged.any(|(segment, _)| segment.holds_dropped_values(snapshot.schema()))
    }

    fn indexers(&self) -> Vec<Incarnation> {
        let view = self.tenure.context.cluster.view();
        let indexers = view.roster.members.iter().filter(|member| member.role == Role::Indexer);
        indexers.map(|member| member.incarnation).collect()
    }

    fn shapes(&self, state: &State, checkpointed: &[ObjectId]) -> Vec<(ObjectId, Shape)> {
        let Some(snapshot) = state.documents.snapshot() else { return Vec::new() };
        let (schema, checkpointed) = (snapshot.schema(), BTreeSet::from_iter(checkpointed));
        let shapes = snapshot.segments().map(|(segment, hidden)| {
            let info = segment.info();
            let merging = self.merges.iter().any(|job| job.merges(info.object));
            let checkpointed = checkpointed.contains(&info.object);
            (info.object, Shape { merging, checkpointed, ..Shape::of(segment, hidden, schema) })
        });
        shapes.collect()
    }

    fn start(&mut self, job: NewJob, state: &State, purging: &Purging, merge_limit_bytes: u64) {
        let (tenure, collector) = (self.tenure.clone(), self.collector.clone());
        let timeout_factor = self.schedule.timeout_factor();
        match (job, state.documents.snapshot()) {
            (NewJob::Fold { entries, keep_tombstones }, Some(snapshot)) => {
                let (first, count) = (state.position_after(entries.start), entries.len());
                let entries = state.tail.range(entries);
                let receipts = entries.clone().flat_map(|entry| entry.receipts.to_vec()).collect();
                let text_bytes = entries.clone().map(|entry| entry.text_bytes).sum();
                if policy::is_small_fold(entries.clone().map(|entry| entry.backlog_bytes).sum()) {
                    tenure.context.fold_budget.charge(tenure.context.host.now());
                }
                let old_entries = TailEntry::old_among(entries.clone());
                let inputs = entries.map(TailEntry::position_and_bytes);
                let work = Work::fold(snapshot.schema().clone(), inputs, keep_tombstones);
                let work = Work {
                    timeout_factor,
                    claims: tenure.claims.clone(),
                    old_entries,
                    ..work.with_text(text_bytes)
                };
                let (replaces, time_limit) =
                    (Replaces::Entries { first, count }, work.time_limit());
                let pace = self.pace.clone();
                let fold = async move {
                    Ok(vec![pace.fold(&tenure, &collector, work, merge_limit_bytes).await?])
                };
                self.folds.push(self.spawn(replaces, time_limit, fold, receipts));
            }
            (NewJob::Merge { run, keep_tombstones }, Some(snapshot)) => {
                let known = Vec::from_iter(snapshot.segments().map(|(it, _)| it.info().object));
                let (inputs, indexed_to) = (known[run.clone()].to_vec(), state.position_after(0));
                let now = tenure.context.host.wall_time();
                let kept_for = KeptFor::new(purging, &state.documents, &known[..run.start], now);
                let replaces = Replaces::Segments { inputs, known, indexed_to, kept_for };
                let mut merge =
                    Merge::new(snapshot, run, keep_tombstones, merge_limit_bytes, timeout_factor);
                let (time_limit, patience) = (merge.time_limit(), merge.usual_time_limit());
                let soon = now.saturating_add(patience.as_millis() as i64);
                merge.is_urgent = self.is_awaited(&replaces, snapshot, purging, soon);
                let gives_way_at = (!merge.is_urgent).then(|| tenure.context.host.now() + patience);
                let merge = async move { merge.run(&tenure, &collector).await };
                let running = self.spawn(replaces, time_limit, merge, Vec::new());
                self.merges.push(Running { gives_way_at, ..running });
            }
            (NewJob::Checkpoint, Some(snapshot)) => self.start_checkpoint(snapshot, state.end),
            (NewJob::FinishPurge, _) => {
                let limit = tenure.context.settings.collect_within() + collector.landing_time();
                let collect =
                    async move { Ok(collector.collect_all().await.map(|()| Vec::new())?) };
                self.merges.push(self.spawn(Replaces::PurgeRequest, limit, collect, Vec::new()));
            }
            (_, None) => {}
        }
    }

    fn start_checkpoint(&mut self, snapshot: &Snapshot, taken_at: Position) {
        let (tenure, collector) = (self.tenure.clone(), self.collector.clone());
        let (output, checkpoint) = (collector.new_output(Part::Checkpoint), snapshot.checkpoint());
        let segments = snapshot.segments().map(|(segment, _)| segment.info().object).collect();
        let info = CheckpointInfo { object: output.id(), segments };
        let replaces = Replaces::Checkpoint { info, taken_at };
        let store = async move {
            let key = Part::Checkpoint(output.id()).key(&tenure.name);
            let id = output.id();
            let encode = move || encode_checkpoint(id, checkpoint);
            let body = tenure.context.host.compute(Lane::Background, encode).await;
            collector.ensure_marker().await?;
            let put =
                |bucket: Bucket| async move { bucket.put(&key, body).await.map_err(unreachable) };
            collector.put_watched(&tenure.encryption()?, put).await?;
            metrics::counter!("freshet_checkpoints_total").increment(1);
            Ok(vec![Product { segment: None, output }])
        };
        self.merges.push(self.spawn(replaces, time_limit(0, 1), store, Vec::new()));
    }

    fn spawn(
        &self,
        replaces: Replaces,
        time_limit: Duration,
        build: impl Future<Output = Result<Vec<Product>, JobError>> + Send + 'static,
        receipts: Vec<Receipt>,
    ) -> Running {
        let (host, collector) = (&self.tenure.context.host, self.collector.clone());
        let encryption = self.tenure.encryption();
        let (replaced, times_out_at) = (replaces.clone(), host.now() + time_limit);
        let pausing = host.clone();
        let task = host.spawn(async move {
            let store = async {
                let encryption = encryption?;
                let store = || store_receipts(&collector, &encryption, receipts.clone());
                Ok(call_again(&pausing, || true, store).await?)
            };
            let (products, receipts) = futures::try_join!(build, store)?;
            Ok(Finished { replaces: replaced, products, receipts })
        });
        Running { replaces, times_out_at, gives_way_at: None, result: maybe_done(task) }
    }

    /// The results that can be published now, and whether any job has failed.
    /// So many folds are `gapless`.
    fn take_finished(
        &mut self,
        now: Instant,
        indexed_to: Position,
        gapless: usize,
    ) -> (Vec<Finished>, bool) {
        let is_built = |job: &&Running| job.is_done() && !job.has_failed();
        let ready_folds = self.folds[..gapless].iter().take_while(is_built).count();
        let oldest = self.folds[..gapless].get(ready_folds).and_then(Running::first);
        let mut done: Vec<Running> = self.folds.drain(..ready_folds).collect();
        done.extend(self.folds.extract_if(.., |job| job.has_failed()));
        done.extend(
            self.merges.extract_if(.., |job| {
                job.is_done() && job.replaces.may_be_published_at(indexed_to)
            }),
        );
        let (mut finished, mut any_failed) = (Vec::new(), false);
        let mut lost = [None; 2];
        for mut job in done {
            let kind = job.kind();
            match Pin::new(&mut job.result).take_output().expect("the job is done") {
                Ok(result) => {
                    kind.inspect(|kind| self.schedule.note_built(*kind));
                    finished.push(result);
                }
                Err(error) => {
                    if self.schedule.should_warn() {
                        tracing::warn!(namespace = %self.tenure.name, ?kind, %error, "a job failed");
                    }
                    any_failed = true;
                    // One death or stall ends all the jobs that the indexer had, and counts once.
                    if job.first().is_some() && job.first() != oldest {
                        continue;
                    }
                    if let Some(kind) = kind.filter(|_| matches!(error, JobError::Lost)) {
                        lost[kind as usize] = Some(kind);
                    }
                    if now >= job.times_out_at || matches!(error, JobError::GaveWay) {
                        tracing::warn!(namespace = %self.tenure.name, "a job ran out of time");
                        self.schedule.note_timeout();
                    }
                }
            }
        }
        lost.into_iter().flatten().for_each(|kind| self.note_lost(kind, now));
        if any_failed && !self.schedule.is_paused(now) {
            self.schedule.note_failure(now, |pause| self.tenure.context.host.jitter(pause));
        } else if !any_failed && !finished.is_empty() {
            self.schedule.note_success();
        }
        (finished, any_failed)
    }

    fn note_lost(&mut self, kind: JobKind, now: Instant) {
        if let Some(time) = self.schedule.note_lost(kind, now) {
            tracing::error!(namespace = %self.tenure.name, ?kind, ?time, "a job is set aside");
            metrics::counter!("freshet_set_aside_total", "what" => "job").increment(1);
        }
    }
}
