//! The publisher: one task for each namespace, which starts jobs and publishes their results.
//!
//! It sleeps without a timer once the namespace is tidy, and until then always has one, so an idle
//! namespace becomes up to date and then costs nothing.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Poll;
use std::time::Duration;

use freshet_format::ObjectId;
use freshet_host::{Instant, Task, planted};
use freshet_model::Error;
use freshet_search::Snapshot;
use freshet_storage::head::ReceiptsInfo;
use freshet_storage::job::Work;
use freshet_storage::paths::Part;
use freshet_storage::position::Epoch;
use freshet_storage::receipts::Receipt;
use futures::future::{MaybeDone, maybe_done};

use super::policy::{self, QUIET_AFTER, Shape, Unfolded};
use super::publish::{Finished, Replaces};
use crate::state::{State, TailEntry};
use crate::tenure::Namespace;
use crate::write::store_receipts;

/// Enough folds to have most of a full backlog in work at once.
const MAX_FOLDS: usize = 6;

/// Enough for small merges to go on behind a large and a middling one.
const MAX_MERGES: usize = 3;

/// The pause after a failed job doubles from the first of these to the second.
const FIRST_RETRY: Duration = Duration::from_millis(200);
const LAST_RETRY: Duration = Duration::from_secs(3);

/// Each job that runs out of time doubles the limit for later ones, up to this factor. Otherwise a
/// starved indexer would start the same job over and over, and never finish it.
const MOST_PATIENCE: u32 = 32;

struct Running {
    replaces: Replaces,
    runs_out: Instant,
    result: MaybeDone<Task<Result<Finished, Error>>>,
}

struct Publisher {
    namespace: Arc<Namespace>,
    /// In log order.
    folds: Vec<Running>,
    merges: Vec<Running>,
    /// When each segment's deleted rows should be purged.
    purge_times: BTreeMap<ObjectId, Instant>,
    /// When the receipts of earlier owners may go at the latest.
    inherited_expiry: Instant,
    /// Nothing has been learnt yet of what earlier owners left.
    is_new: bool,
    last_write: Instant,
    retry_from: Instant,
    retry_pause: Duration,
    patience: u32,
    /// The earliest time at which something falls due.
    alarm: Option<Instant>,
}

/// Runs until the head cannot be swapped.
pub async fn run(namespace: Arc<Namespace>) -> Error {
    let mut publisher = Publisher {
        last_write: namespace.context.host.now(),
        namespace,
        folds: Vec::new(),
        merges: Vec::new(),
        purge_times: BTreeMap::new(),
        inherited_expiry: Instant::default(),
        is_new: true,
        retry_from: Instant::default(),
        retry_pause: FIRST_RETRY,
        patience: 1,
        alarm: None,
    };
    loop {
        match Box::pin(publisher.step()).await {
            Ok(true) => {}
            Ok(false) => publisher.wait().await,
            Err(error) => return error,
        }
    }
}

impl Publisher {
    /// Does what is due. True if it went to publish, so that there may be more to do.
    async fn step(&mut self) -> Result<bool, Error> {
        let namespace = self.namespace.clone();
        let head = namespace.head.lock().await;
        let (position, receipts) = (head.head.position, head.head.receipts.clone());
        let state = namespace.read(State::clone)?;
        drop(head);
        self.alarm = None;
        if state.documents.existing().is_err() {
            return Ok(false);
        }
        let now = namespace.context.host.now();
        self.cancel_overtaken(&state);
        if let Some(snapshot) = state.documents.snapshot() {
            self.last_write = state.tail.back().map_or(self.last_write, |entry| entry.committed_at);
            let shapes = self.shapes(snapshot, now);
            if self.is_due(self.retry_from, now) {
                self.start_folds(&state, snapshot, &shapes, now);
                self.start_merge(snapshot, &shapes, now);
            }
        }
        let expired = self.expired_receipts(&receipts, now);
        self.is_new = false;
        let is_behind_seals = state.tail.is_empty() && position != state.end;
        drop(state);
        let (finished, any_failed) = self.take_finished(now);
        if finished.is_empty() && expired.is_empty() && !is_behind_seals {
            return Ok(any_failed);
        }
        namespace.publish(finished, &expired).await.map(|()| true)
    }

    async fn wait(&mut self) {
        let Self { namespace, folds, merges, alarm, .. } = self;
        let job_finished = poll_fn(|context| {
            let running = folds.iter_mut().chain(merges.iter_mut());
            let mut unfinished = running.filter(|job| matches!(job.result, MaybeDone::Future(_)));
            let any = unfinished.any(|job| Pin::new(&mut job.result).poll(context).is_ready());
            if any { Poll::Ready(()) } else { Poll::Pending }
        });
        let host = &namespace.context.host;
        tokio::select! {
            biased;
            () = job_finished => {}
            () = namespace.changed.notified() => {}
            () = async { host.sleep_until(alarm.unwrap_or_default()).await }, if alarm.is_some() => {}
        }
    }

    /// Whether `time` has come. If not, the publisher wakes then.
    fn is_due(&mut self, time: Instant, now: Instant) -> bool {
        if time > now {
            self.alarm = Some(self.alarm.map_or(time, |alarm| alarm.min(time)));
        }
        time <= now
    }

    /// Stops jobs whose inputs a deletion or a copy has replaced.
    fn cancel_overtaken(&mut self, state: &State) {
        let segments = state.documents.segments();
        let is_current = |job: &Running| match &job.replaces {
            Replaces::Entries { first, .. } => *first >= state.position_after(0),
            Replaces::Segments(inputs) => {
                segments.iter().any(|segment| segment.info().object == inputs[0])
            }
        };
        self.folds.retain(is_current);
        self.merges.retain(is_current);
    }

    fn shapes(&mut self, snapshot: &Snapshot, now: Instant) -> Vec<Shape> {
        let is_retiring = self.namespace.retiring.load(Ordering::Relaxed);
        let known = std::mem::take(&mut self.purge_times);
        let mut shapes = Vec::new();
        for (segment, hidden) in snapshot.segments() {
            let info = segment.info();
            let is_input = |job: &Running| matches!(&job.replaces, Replaces::Segments(inputs) if inputs.contains(&info.object));
            let mut overdue = false;
            if hidden > 0 || info.tombstones > 0 {
                let time =
                    known.get(&info.object).copied().unwrap_or(now + self.purge_delay(info.object));
                self.purge_times.insert(info.object, time);
                overdue = self.is_due(time, now) || is_retiring;
            }
            let merging = self.merges.iter().any(is_input);
            shapes.push(Shape { merging, overdue, ..Shape::of(info, hidden) });
        }
        shapes
    }

    /// How long a segment's deleted rows may wait, from when this owner first sees them.
    fn purge_delay(&self, segment: ObjectId) -> Duration {
        let purge_within = self.namespace.context.settings.purge_within;
        // A new owner cannot know how long inherited rows have waited. It hurries, and waits not at
        // all if another heir may have waited before it, or constant moves would put the purge off.
        match self.is_new {
            false => purge_within / 2,
            true if Epoch::of(segment).next() == self.namespace.epoch => purge_within / 8,
            true => Duration::ZERO,
        }
    }

    fn start_folds(&mut self, state: &State, snapshot: &Snapshot, shapes: &[Shape], now: Instant) {
        let limit_bytes = self.namespace.backlog.lock().limit_bytes();
        while self.folds.len() < MAX_FOLDS && policy::may_fold(shapes) {
            let in_work = self.folds.iter().map(|job| match job.replaces {
                Replaces::Entries { count, .. } => count,
                Replaces::Segments(_) => 0,
            });
            let unfolded = state.tail.range(in_work.sum::<usize>()..);
            let Some(first) = unfolded.clone().next() else { return };
            let bytes = unfolded.clone().map(|entry| entry.backlog_bytes).sum();
            let tail = Unfolded { bytes, oldest: first.committed_at, newest: self.last_write };
            let is_retiring = self.namespace.retiring.load(Ordering::Relaxed);
            if !is_retiring && !self.is_due(policy::fold_due(tail, limit_bytes), now) {
                return;
            }
            let mut taken_bytes = 0;
            let count = unfolded.clone().take_while(|entry| {
                let has_room = taken_bytes <= policy::full_fold_bytes(limit_bytes);
                taken_bytes += entry.backlog_bytes;
                has_room
            });
            let count = count.count();
            let entries = unfolded.take(count);
            let receipts = entries.clone().flat_map(|entry| entry.receipts.to_vec()).collect();
            // The segments of folds still in work are older too, and not among the shapes.
            let follows_fold = !self.folds.is_empty() && !planted("fold-drops-tombstones");
            let keep_tombstones = policy::needs_tombstones(shapes) || follows_fold;
            let work = Work::fold(
                snapshot.schema().clone(),
                entries.map(TailEntry::position_and_bytes),
                keep_tombstones,
            );
            let job =
                self.start(Replaces::Entries { first: first.position, count }, work, receipts);
            self.folds.push(job);
        }
    }

    fn start_merge(&mut self, snapshot: &Snapshot, shapes: &[Shape], now: Instant) {
        let is_quiet = self.is_due(self.last_write + QUIET_AFTER, now);
        let run = policy::choose_merge(shapes, is_quiet).filter(|_| self.merges.len() < MAX_MERGES);
        let Some(run) = run else { return };
        let inputs = snapshot.segments().skip(run.start).take(run.len());
        let replaces =
            Replaces::Segments(inputs.map(|(segment, _)| segment.info().object).collect());
        let older = if planted("merge-drops-tombstones") { &[] } else { &shapes[..run.start] };
        let work = Work::merge(snapshot, run.clone(), policy::needs_tombstones(older));
        let job = self.start(replaces, work, Vec::new());
        self.merges.push(job);
        // Another run may be worth merging too.
        self.namespace.changed.notify_one();
    }

    fn start(&self, replaces: Replaces, work: Work, receipts: Vec<Receipt>) -> Running {
        let (namespace, replaced) = (self.namespace.clone(), replaces.clone());
        let work = Work { patience: self.patience, ..work };
        let runs_out = namespace.context.host.now() + work.time_limit();
        let task = self.namespace.context.host.spawn(async move {
            let name = &namespace.name;
            let store = async {
                if receipts.is_empty() {
                    return Ok(None);
                }
                let file = namespace.new_output(Part::Receipts);
                store_receipts(&namespace, file.id(), receipts).await.map(|info| Some((info, file)))
            };
            let (product, receipts) = futures::try_join!(namespace.build(name, work, None), store)?;
            Ok(Finished { replaces: replaced, product, receipts })
        });
        Running { replaces, runs_out, result: maybe_done(task) }
    }

    /// The results that can be published now, and whether any job has failed.
    fn take_finished(&mut self, now: Instant) -> (Vec<Finished>, bool) {
        let is_done = |job: &Running| matches!(job.result, MaybeDone::Done(_));
        let ready_folds = self.folds.iter().take_while(|job| is_done(job)).count();
        let mut done: Vec<Running> = self.folds.drain(..ready_folds).collect();
        done.extend(self.merges.extract_if(.., |job| is_done(job)));
        let (mut finished, mut any_failed) = (Vec::new(), false);
        for mut job in done {
            match Pin::new(&mut job.result).take_output().expect("the job is done") {
                Ok(result) => finished.push(result),
                Err(error) => {
                    tracing::debug!(namespace = %self.namespace.name, %error, "a job failed");
                    any_failed = true;
                    if now >= job.runs_out {
                        tracing::warn!(namespace = %self.namespace.name, "a job ran out of time");
                        self.patience = (self.patience * 2).min(MOST_PATIENCE);
                    }
                    if matches!(job.replaces, Replaces::Entries { .. }) {
                        // Later folds would leave a gap in the log.
                        self.folds.clear();
                    }
                }
            }
        }
        if any_failed {
            self.retry_from = now + self.namespace.context.host.jitter(self.retry_pause);
            self.retry_pause = (self.retry_pause * 2).min(LAST_RETRY);
        } else if !finished.is_empty() {
            self.retry_pause = FIRST_RETRY;
        }
        (finished, any_failed)
    }

    fn expired_receipts(&mut self, listed: &[ReceiptsInfo], now: Instant) -> Vec<ObjectId> {
        let Namespace { context, clock, epoch, .. } = &*self.namespace.clone();
        let window = context.settings.idempotency_window;
        if let Some(newest) = listed.last().filter(|_| self.is_new) {
            self.inherited_expiry = context.inherited_receipts.expiry(newest.object, now + window);
        }
        let is_expired = |info: &&ReceiptsInfo| {
            let mut expiry = clock.time_of(info.last_issued + window);
            if Epoch::of(info.object) < *epoch {
                expiry = expiry.min(self.inherited_expiry);
            }
            self.is_due(expiry, now)
        };
        listed.iter().filter(is_expired).map(|info| info.object).collect()
    }
}
