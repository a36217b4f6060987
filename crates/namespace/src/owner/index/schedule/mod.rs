//! Decides which jobs to start, which receipts to drop, and when to look again. It does no I/O and
//! reads no clock.
//!
//! The [`policy`] judges sizes. This adds what depends on the past: which jobs are running, which
//! have failed, and which segments are due to be [purged](freshet_storage::retention::purging).

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use freshet_cluster::Incarnation;
use freshet_format::ObjectId;
use freshet_host::{Backoff, Instant};
use freshet_storage::age::AgeClock;
use freshet_storage::head::ReceiptsInfo;
use freshet_storage::position::{Epoch, Position};
use freshet_storage::retention::purging::{AT_ONCE, PurgeRequest, Purging};

use super::losses::Losses;
use super::policy::{self, QUIET_AFTER, Shape, Unfolded, Writes};
use crate::settings::Settings;
use crate::state::TailEntry;

/// Enough for small merges to go on behind two split ones, a large one and a middling one. A
/// purge may have one more, so that it never waits for a place behind merges that could wait.
const MAX_MERGES: usize = 5;

/// How much a namespace is searched is judged over at least this time.
const SEARCH_TIME_SPAN: Duration = Duration::from_secs(1);

/// The longest that expired receipts wait for a fold's swap of the head. A steady trickle is folded as often.
const MAX_WAIT_OF_EXPIRED: Duration = Duration::from_secs(10);

/// The pause after a job has failed.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(200), Duration::from_secs(3));

/// Each job that runs out of time doubles the limit for later ones, up to this factor. Otherwise a
/// starved indexer would start the same job over and over, and never finish it.
const MAX_TIMEOUT_FACTOR: u32 = 32;

/// Folds and merges are set aside separately, so a deadly merge does not stop writes.
#[derive(Clone, Copy, Debug)]
pub(super) enum JobKind {
    Fold,
    Merge,
}

/// A namespace at one moment.
#[derive(Clone, Copy)]
pub(super) struct Facts<'a> {
    pub now: Instant,
    /// The same as a time of day, in milliseconds.
    pub wall_time: i64,
    pub purging: &'a Purging,
    /// How far the log is indexed, or was when the oldest running merge started.
    pub merges_know_of: Position,
    pub tail: &'a VecDeque<TailEntry>,
    /// Oldest first. Whether each is overdue is for the schedule to say.
    pub segments: &'a [(ObjectId, Shape)],
    pub receipts: &'a [ReceiptsInfo],
    /// How many entries each running fold has. Together they are the start of the tail.
    pub running_folds: &'a [usize],
    pub running_merges: usize,
    pub is_checkpointing: bool,
    pub is_finishing_purge: bool,
    pub indexers: &'a [Incarnation],
    pub backlog_limit_bytes: u64,
    /// The most memory that one job of a merge may take.
    pub merge_limit_bytes: u64,
    /// The namespace is about to be released, so its tail should not wait for a better time.
    pub is_retiring: bool,
}

/// A job to start. Its ranges are of the facts' tail and segments.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum NewJob {
    Fold {
        entries: Range<usize>,
        keep_tombstones: bool,
    },
    Merge {
        run: Range<usize>,
        keep_tombstones: bool,
    },
    Checkpoint,
    /// The last step of a purge that was asked for: seeing all garbage deleted.
    FinishPurge,
}

/// What is due.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Plan {
    /// Folds are in log order.
    pub jobs: Vec<NewJob>,
    pub expired_receipts: Vec<ObjectId>,
    /// The request to purge is indexed, so the head should now list the segments to rewrite.
    pub indexed_request: Option<PurgeRequest>,
    /// When something else falls due, if nothing happens before.
    pub alarm: Option<Instant>,
}

impl Plan {
    /// Whether `time` has come. If not, the alarm is set for no later than then.
    fn is_due(&mut self, time: Instant, now: Instant) -> bool {
        if time > now {
            self.alarm = Some(self.alarm.map_or(time, |alarm| alarm.min(time)));
        }
        time <= now
    }
}

/// What one owner remembers between plans.
pub(super) struct Schedule {
    settings: Settings,
    epoch: Epoch,
    clock: AgeClock,
    /// When the receipts of earlier owners may go at the latest.
    inherited_expiry: Instant,
    last_write: Instant,
    /// When the backlog last showed a surge.
    surged_at: Option<Instant>,
    surge_bytes: u64,
    /// When that was chosen, and the time that searches had taken by then.
    searched: (Instant, Duration),
    retry_from: Instant,
    backoff: Backoff,
    /// Since the last success.
    failures: u32,
    timeout_factor: u32,
    /// By [`JobKind`].
    losses: [Losses; 2],
    /// The most memory that the indexers have had for a job.
    largest_limit_bytes: u64,
    /// Small tails that began after this time are folded late.
    late_after: Option<Instant>,
    /// Where in the tail a running fold begins that follows one which has failed.
    gap_end: Option<usize>,
}

impl Schedule {
    pub fn new(
        settings: Settings,
        epoch: Epoch,
        clock: AgeClock,
        inherited_expiry: Instant,
        now: Instant,
        random: u64,
    ) -> Self {
        Self {
            settings,
            epoch,
            clock,
            inherited_expiry,
            last_write: now,
            surged_at: None,
            surge_bytes: policy::surge_bytes(Duration::ZERO, Duration::ZERO),
            searched: (now, Duration::ZERO),
            retry_from: Instant::default(),
            backoff: RETRY_BACKOFF,
            failures: 0,
            timeout_factor: 1,
            losses: [random, random >> 32].map(Losses::new),
            largest_limit_bytes: 0,
            late_after: None,
            gap_end: None,
        }
    }

    /// The caller is taken to start every job of the plan.
    pub fn plan(&mut self, facts: &Facts) -> Plan {
        let mut plan = Plan::default();
        self.last_write = facts.tail.back().map_or(self.last_write, |entry| entry.committed_at);
        if facts.tail.iter().map(|entry| entry.backlog_bytes).sum::<u64>() >= self.surge_bytes {
            self.surged_at = Some(facts.now);
        }
        if !facts.indexers.is_empty() && facts.merge_limit_bytes > self.largest_limit_bytes {
            self.largest_limit_bytes = facts.merge_limit_bytes;
            self.losses.iter_mut().for_each(Losses::clear);
        }
        let shapes = self.mark_overdue(facts, &mut plan);
        let has_data = !facts.tail.is_empty() || !shapes.is_empty();
        if has_data && plan.is_due(self.retry_from, facts.now) {
            self.unless_aside(JobKind::Fold, facts, &mut plan, |schedule, plan| {
                schedule.plan_folds(facts, &shapes, plan);
            });
            self.unless_aside(JobKind::Merge, facts, &mut plan, |schedule, plan| {
                schedule.plan_merges(facts, shapes.clone(), plan);
            });
            self.plan_checkpoint(facts, &shapes, &mut plan);
        }
        self.plan_request(facts, &shapes, &mut plan);
        for info in facts.receipts {
            if plan.is_due(self.expiry(info), facts.now) {
                plan.expired_receipts.push(info.object);
            }
        }
        plan
    }

    /// When expired receipts get a swap of the head for themselves. While a namespace is being written they expire as
    /// often as folds end, which would double its swaps. So unless a purge may be waiting for them, they go with a fold.
    pub fn drop_by(&self, expired: &ReceiptsInfo, is_retiring: bool) -> Instant {
        if is_retiring || !expired.holds_no_ids {
            return self.expiry(expired);
        }
        (self.last_write + QUIET_AFTER).min(self.expiry(expired) + MAX_WAIT_OF_EXPIRED)
    }

    /// Takes in all the time that searches have taken so far.
    pub fn note_search_time(&mut self, total: Duration, now: Instant) {
        let (since, earlier) = self.searched;
        if now >= since + SEARCH_TIME_SPAN {
            self.surge_bytes = policy::surge_bytes(total.saturating_sub(earlier), now - since);
            self.searched = (now, total);
        }
    }

    /// Has later plans put off the small folds and merges of what was written after `time`, or with `None` nothing.
    pub fn fold_late_after(&mut self, time: Option<Instant>) {
        self.late_after = time;
    }

    /// Has later plans fold the tail only up to `end`, and do so at once.
    pub fn fill_gap_until(&mut self, end: Option<usize>) {
        self.gap_end = end;
    }

    /// Whether a failure has put off further jobs.
    pub fn is_paused(&self, now: Instant) -> bool {
        now < self.retry_from
    }

    /// Multiplies the time limit of the next job.
    pub fn timeout_factor(&self) -> u32 {
        self.timeout_factor
    }

    pub fn note_timeout(&mut self) {
        self.timeout_factor = (self.timeout_factor * 2).min(MAX_TIMEOUT_FACTOR);
    }

    pub fn note_failure(&mut self, now: Instant, jitter: impl FnOnce(Duration) -> Duration) {
        self.failures = self.failures.saturating_add(1);
        self.retry_from = now + jitter(self.backoff.next_pause());
    }

    pub fn note_success(&mut self) {
        self.backoff = RETRY_BACKOFF;
        self.failures = 0;
    }

    /// Whether the next failure deserves a warning. While there is no indexer, every namespace
    /// fails every few seconds, so warnings grow ever rarer.
    pub fn should_warn(&self) -> bool {
        self.failures.saturating_add(1).is_power_of_two()
    }

    /// Says for how long jobs of this kind are now set aside, if they are.
    pub fn note_lost(&mut self, kind: JobKind, now: Instant) -> Option<Duration> {
        self.losses[kind as usize].note_lost(now)
    }

    pub fn note_built(&mut self, kind: JobKind) {
        self.losses[kind as usize].clear();
    }

    /// Has `add_jobs` plan the jobs of one `kind`, unless those are set aside.
    fn unless_aside(
        &mut self,
        kind: JobKind,
        facts: &Facts,
        plan: &mut Plan,
        add_jobs: impl FnOnce(&Self, &mut Plan),
    ) {
        let (planned, Facts { now, indexers, .. }) = (plan.jobs.len(), *facts);
        if plan.is_due(self.losses[kind as usize].watch(indexers, now), now) {
            add_jobs(self, plan);
        }
        if plan.jobs.len() > planned {
            self.losses[kind as usize].note_sent(indexers);
        }
    }

    fn mark_overdue(&self, facts: &Facts, plan: &mut Plan) -> Vec<Shape> {
        let Facts { now, wall_time, purging, .. } = *facts;
        let deadlines = purging.deadlines(self.settings.purge_within, wall_time);
        let time_of =
            |due: i64| now + Duration::from_millis(due.saturating_sub(wall_time).max(0) as u64);
        let mut older_rows_due = i64::MAX;
        let mark = |&(object, mut shape): &(ObjectId, Shape)| {
            // Older rows that are due as soon go first, or their tombstones would be rewritten twice.
            let for_tombstones = deadlines.of_tombstones(object);
            if let Some(due) =
                for_tombstones.filter(|due| shape.tombstones > 0 && *due < older_rows_due)
            {
                shape.overdue = plan.is_due(time_of(due), now);
            }
            if shape.hidden > 0 {
                let due = deadlines.of_rows(object);
                shape.overdue |= plan.is_due(time_of(due), now);
                older_rows_due = older_rows_due.min(due);
            }
            shape.overdue |= shape.needs_text_index;
            shape
        };
        facts.segments.iter().map(mark).collect()
    }

    /// Takes a request to purge to its next step.
    fn plan_request(&self, facts: &Facts, shapes: &[Shape], plan: &mut Plan) {
        match &facts.purging.request {
            // A merge that started earlier would bring rows that it did not know to be deleted.
            Some(request @ PurgeRequest::Index(end)) if facts.merges_know_of >= *end => {
                plan.indexed_request = Some(request.clone());
            }
            Some(PurgeRequest::Rewrite(asked)) => {
                let has_asked_tombstones = |(segment, shape): &(ObjectId, Shape)| {
                    let dates = &facts.purging.tombstones_since;
                    shape.tombstones > 0 && dates.contains(&(*segment, AT_ONCE))
                };
                let is_rewritten = facts.segments.iter().all(|(it, _)| !asked.contains(it))
                    && facts.receipts.iter().all(|info| !asked.contains(&info.object))
                    && !facts.segments.iter().any(has_asked_tombstones)
                    && !policy::has_needless_tombstones(shapes)
                    // Such a segment may hold the values of an attribute that was dropped.
                    && shapes.iter().all(|shape| !shape.needs_text_index);
                if is_rewritten
                    && !facts.is_finishing_purge
                    && plan.is_due(self.retry_from, facts.now)
                {
                    plan.jobs.push(NewJob::FinishPurge);
                }
            }
            Some(PurgeRequest::Index(_)) | None => {}
        }
    }

    fn plan_folds(&self, facts: &Facts, shapes: &[Shape], plan: &mut Plan) {
        let Facts { now, tail, backlog_limit_bytes, .. } = *facts;
        let mut start: usize = facts.running_folds.iter().sum();
        let last = self.gap_end.unwrap_or(tail.len());
        for earlier_folds in facts.running_folds.len()..policy::max_folds(backlog_limit_bytes) {
            let Some(first) = tail.get(start).filter(|_| start < last) else { return };
            let bytes = tail.range(start..).map(|entry| entry.backlog_bytes).sum();
            let is_full = bytes >= policy::full_fold_bytes(backlog_limit_bytes);
            let may_fold = policy::may_fold(shapes, facts.merge_limit_bytes)
                || is_full && policy::may_fold_in_full(shapes, facts.merge_limit_bytes);
            if !may_fold {
                return;
            }
            let unfolded = Unfolded { bytes, oldest: first.committed_at, newest: self.last_write };
            // An earlier owner's entries may have waited already.
            let is_late = first.position.epoch == self.epoch
                && self.late_after.is_some_and(|time| time < first.committed_at);
            let due = if is_late {
                let purge_within = facts.purging.within(self.settings.purge_within);
                policy::late_fold_due(
                    unfolded,
                    tail.len() - start,
                    backlog_limit_bytes,
                    purge_within,
                )
            } else {
                policy::fold_due(unfolded, backlog_limit_bytes)
            };
            let holds_up_purge = matches!(facts.purging.request, Some(PurgeRequest::Index(end)) if first.position < end);
            let is_awaited = facts.is_retiring || holds_up_purge || self.gap_end.is_some();
            if !is_awaited && !plan.is_due(due, now) {
                return;
            }
            let mut taken_bytes = 0;
            let taken = tail.range(start..last).take_while(|entry| {
                let is_full = taken_bytes > policy::full_fold_bytes(backlog_limit_bytes);
                taken_bytes += entry.backlog_bytes;
                let fits = taken_bytes <= policy::largest_fold_bytes(facts.merge_limit_bytes);
                entry.position == first.position || (!is_full && fits && !entry.may_add_vector)
            });
            let end = start + taken.count();
            // The segments of folds still in work are older too, and not among the shapes.
            let follows_fold = earlier_folds > 0;
            let keep_tombstones = policy::needs_tombstones(shapes) || follows_fold;
            plan.jobs.push(NewJob::Fold { entries: start..end, keep_tombstones });
            start = end;
        }
    }

    fn plan_merges(&self, facts: &Facts, mut shapes: Vec<Shape>, plan: &mut Plan) {
        let is_quiet = plan.is_due(self.last_write + QUIET_AFTER, facts.now);
        let writes = match self.surged_at {
            // Its last folds should be merged along with the others.
            Some(_) if is_quiet && facts.tail.is_empty() => Writes::Stopped,
            Some(time) if !plan.is_due(time + QUIET_AFTER, facts.now) => Writes::Surging,
            _ if is_quiet => Writes::Stopped,
            _ => Writes::Steady,
        };
        let mut merges = facts.running_merges;
        let may_wait = self.late_after.is_some_and(|time| time < self.last_write)
            && !facts.is_retiring
            && facts.purging.request.is_none();
        // Each round marks a segment as taken, so there are no more rounds than segments.
        while merges <= MAX_MERGES {
            let Some(run) = policy::choose_merge(&shapes, writes, facts.merge_limit_bytes) else {
                return;
            };
            let is_late =
                may_wait && policy::can_merge_late(&shapes[..run.start], &shapes[run.clone()]);
            shapes[run.clone()].iter_mut().for_each(|shape| shape.merging = true);
            if is_late
                || merges == MAX_MERGES && !shapes[run.clone()].iter().any(|shape| shape.overdue)
            {
                continue;
            }
            merges += 1;
            let keep_tombstones = policy::needs_tombstones(&shapes[..run.start]);
            plan.jobs.push(NewJob::Merge { run, keep_tombstones });
        }
    }

    fn plan_checkpoint(&self, facts: &Facts, shapes: &[Shape], plan: &mut Plan) {
        // One that is taken while segments are still being replaced is soon out of date.
        let is_settled = facts.tail.is_empty() && facts.running_merges == 0 && plan.jobs.is_empty();
        let is_quiet = is_settled && facts.now >= self.last_write + QUIET_AFTER;
        let is_needed =
            policy::needs_checkpoint(shapes, is_quiet, self.settings.checkpoint_lookups);
        plan.jobs.extend((is_needed && !facts.is_checkpointing).then_some(NewJob::Checkpoint));
    }

    fn expiry(&self, info: &ReceiptsInfo) -> Instant {
        let expiry = self.clock.time_of(info.last_issued + self.settings.idempotency_window);
        let is_inherited = Epoch::of(info.object) < self.epoch;
        if is_inherited { expiry.min(self.inherited_expiry) } else { expiry }
    }
}

#[cfg(test)]
mod tests;
