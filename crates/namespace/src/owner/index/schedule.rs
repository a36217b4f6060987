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
use super::policy::{self, QUIET_AFTER, SURGE_BYTES, Shape, Unfolded, Writes};
use crate::settings::Settings;
use crate::state::TailEntry;

/// Enough for small merges to go on behind two split ones, a large one and a middling one. A
/// purge may have one more, so that it never waits for a place behind merges that could wait.
const MAX_MERGES: usize = 5;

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
            retry_from: Instant::default(),
            backoff: RETRY_BACKOFF,
            failures: 0,
            timeout_factor: 1,
            losses: [random, random >> 32].map(Losses::new),
            largest_limit_bytes: 0,
            late_after: None,
        }
    }

    /// The caller is taken to start every job of the plan.
    pub fn plan(&mut self, facts: &Facts) -> Plan {
        let mut plan = Plan::default();
        self.last_write = facts.tail.back().map_or(self.last_write, |entry| entry.committed_at);
        if facts.tail.iter().map(|entry| entry.backlog_bytes).sum::<u64>() >= SURGE_BYTES {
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

    /// Has later plans put off the folds of small tails that began after `time`, or with `None` no folds.
    pub fn fold_late_after(&mut self, time: Option<Instant>) {
        self.late_after = time;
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
        let ceiling = self.settings.purge_within;
        let time_of =
            |due: i64| now + Duration::from_millis(due.saturating_sub(wall_time).max(0) as u64);
        let mut older_rows_due = i64::MAX;
        let mark = |&(object, mut shape): &(ObjectId, Shape)| {
            // Older rows that are due as soon go first, or their tombstones would be rewritten twice.
            let for_tombstones = purging.tombstones_due(object, ceiling, wall_time);
            if let Some(due) =
                for_tombstones.filter(|due| shape.tombstones > 0 && *due < older_rows_due)
            {
                shape.overdue = plan.is_due(time_of(due), now);
            }
            if shape.hidden > 0 {
                let due = purging.due(object, ceiling, wall_time);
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
        for earlier_folds in facts.running_folds.len()..policy::max_folds(backlog_limit_bytes) {
            let Some(first) =
                tail.get(start).filter(|_| policy::may_fold(shapes, facts.merge_limit_bytes))
            else {
                return;
            };
            let bytes = tail.range(start..).map(|entry| entry.backlog_bytes).sum();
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
            if !facts.is_retiring && !holds_up_purge && !plan.is_due(due, now) {
                return;
            }
            let mut taken_bytes = 0;
            let taken = tail.range(start..).take_while(|entry| {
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
        // Each round marks a segment as taken, so there are no more rounds than segments.
        while merges <= MAX_MERGES {
            let Some(run) = policy::choose_merge(&shapes, writes, facts.merge_limit_bytes) else {
                return;
            };
            shapes[run.clone()].iter_mut().for_each(|shape| shape.merging = true);
            if merges == MAX_MERGES && !shapes[run.clone()].iter().any(|shape| shape.overdue) {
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
mod tests {
    use freshet_storage::age::Age;

    use super::*;

    const MAX_FOLDS: usize = 14;
    const EPOCH: Epoch = Epoch(5);
    static NO_PURGING: Purging = Purging {
        within: None,
        hidden_since: Vec::new(),
        tombstones_since: Vec::new(),
        request: None,
    };

    fn at(second: u64) -> Instant {
        Instant::after_boot(Duration::from_secs(second))
    }

    /// Starts at second 0. It purges within a day, and keeps inherited receipts until second 100.
    fn schedule() -> Schedule {
        Schedule::new(
            Settings::default(),
            EPOCH,
            AgeClock::resume(Age::default(), at(0)),
            at(100),
            at(0),
            0,
        )
    }

    fn tail(mebibytes: &[u64]) -> VecDeque<TailEntry> {
        let entry = |(slot, size): (usize, &u64)| TailEntry {
            old_checksum: None,
            position: EPOCH.start().advance(slot as u64),
            backlog_bytes: size << 20,
            text_bytes: 0,
            upserts: 1,
            may_add_vector: false,
            vectors: None,
            committed_at: at(0),
            receipts: [].into(),
        };
        mebibytes.iter().enumerate().map(entry).collect()
    }

    fn facts(second: u64, tail: &VecDeque<TailEntry>) -> Facts<'_> {
        Facts {
            now: at(second),
            wall_time: second as i64 * 1000,
            purging: &NO_PURGING,
            merges_know_of: EPOCH.start(),
            tail,
            segments: &[],
            receipts: &[],
            running_folds: &[],
            running_merges: 0,
            is_checkpointing: false,
            is_finishing_purge: false,
            indexers: &[],
            backlog_limit_bytes: 256 << 20,
            merge_limit_bytes: 4 << 30,
            is_retiring: false,
        }
    }

    fn with_a_deleted_row(epoch: u32) -> [(ObjectId, Shape); 1] {
        let shape = Shape { bytes: 100 << 20, rows: 1000, hidden: 1, ..Shape::default() };
        [(Epoch(epoch).object_id(0), shape)]
    }

    fn fold(entries: Range<usize>, keep_tombstones: bool) -> NewJob {
        NewJob::Fold { entries, keep_tombstones }
    }

    #[test]
    fn a_tidy_namespace_sets_no_alarm() {
        let segments = &[(ObjectId(0), Shape { bytes: 1 << 20, rows: 10, ..Shape::default() })];
        let plan = schedule().plan(&Facts { segments, ..facts(60, &tail(&[])) });
        assert_eq!(plan, Plan::default());
    }

    #[test]
    fn a_tail_is_folded_when_its_alarm_rings_or_at_once_when_retiring() {
        let tail = tail(&[1, 1]);
        let early = schedule().plan(&facts(0, &tail));
        assert_eq!((early.jobs, early.alarm), (vec![], Some(at(1))));
        assert_eq!(schedule().plan(&facts(1, &tail)).jobs, [fold(0..2, false)]);
        let retiring = Facts { is_retiring: true, ..facts(0, &tail) };
        assert_eq!(schedule().plan(&retiring).jobs, [fold(0..2, false)]);
    }

    #[test]
    fn a_small_tail_is_folded_late_unless_it_is_long_awaited_inherited_or_soon_to_be_purged() {
        let due = |tail: &VecDeque<TailEntry>, late_after: Option<u64>, within: Option<u64>| {
            let (mut schedule, mut tail) = (schedule(), tail.clone());
            tail.iter_mut().for_each(|entry| entry.committed_at = at(100));
            schedule.fold_late_after(late_after.map(at));
            let purging =
                &Purging { within: within.map(Duration::from_secs), ..Purging::default() };
            let mut alarms = Vec::new();
            let folds = |second: &u64| {
                let plan = schedule.plan(&Facts { purging, ..facts(*second, &tail) });
                alarms.extend(plan.jobs.is_empty().then_some(plan.alarm));
                !plan.jobs.is_empty()
            };
            let due = at((100..1000).find(folds).unwrap());
            // Nothing else need wake the owner in time.
            assert!(alarms.iter().all(|alarm| alarm.is_some_and(|it| it <= due)), "{alarms:?}");
            due
        };
        let mut small = tail(&[0; 63]);
        assert_eq!(due(&small, Some(99), None), at(220));
        assert_eq!([None, Some(100)].map(|time| due(&small, time, None)), [at(102); 2]);
        assert_eq!([32, 320].map(|within| due(&small, Some(0), Some(within))), [at(102), at(110)]);
        assert_eq!(due(&tail(&[0; 64]), Some(0), None), at(102));
        assert_eq!(due(&tail(&[1]), Some(0), None), at(101));
        small[0].position = Epoch(4).start();
        assert_eq!(due(&small, Some(0), None), at(102));
    }

    #[test]
    fn a_fold_ends_before_an_entry_that_may_add_a_vector() {
        let mut tail = tail(&[1; 4]);
        tail[2].may_add_vector = true;
        assert_eq!(schedule().plan(&facts(1, &tail)).jobs, [fold(0..2, false), fold(2..4, true)]);
    }

    #[test]
    fn an_entry_that_would_make_a_fold_too_large_for_the_indexers_is_folded_alone() {
        let tail = tail(&[10, 60]);
        let facts = Facts { merge_limit_bytes: 512 << 20, ..facts(1, &tail) };
        assert_eq!(schedule().plan(&facts).jobs, [fold(0..1, false), fold(1..2, true)]);
    }

    #[test]
    fn a_surge_is_split_into_consecutive_folds_of_which_the_later_keep_tombstones() {
        let tail = tail(&[10; 40]);
        let jobs = schedule().plan(&facts(0, &tail)).jobs;
        assert_eq!(jobs[..2], [fold(0..2, false), fold(2..4, true)]);
        assert_eq!(jobs.len(), MAX_FOLDS);
        let busy = Facts { running_folds: &[1; MAX_FOLDS - 1], ..facts(0, &tail) };
        assert_eq!(schedule().plan(&busy).jobs, [fold(MAX_FOLDS - 1..MAX_FOLDS + 1, true)]);
    }

    #[test]
    fn merges_are_put_off_through_a_surge_and_no_longer() {
        let shape = Shape { bytes: 20 << 20, rows: 10, ..Shape::default() };
        let (segments, mut schedule) = (&[1, 2, 3].map(|id| (ObjectId(id), shape)), schedule());
        let mut merges = |second, tail| {
            let plan = schedule.plan(&Facts { segments, ..facts(second, &tail) });
            (plan.jobs.iter().any(|job| matches!(job, NewJob::Merge { .. })), plan.alarm)
        };
        assert_eq!(merges(0, tail(&[50, 50])), (false, Some(at(5))));
        assert_eq!(merges(2, tail(&[])), (false, Some(at(5))));
        assert_eq!(merges(5, tail(&[])), (true, None));
    }

    #[test]
    fn after_a_failure_no_job_starts_until_the_pause_is_over() {
        let (mut schedule, tail) = (schedule(), tail(&[1]));
        (0..10).for_each(|_| schedule.note_failure(at(10), |pause| pause));
        let paused = schedule.plan(&facts(12, &tail));
        assert_eq!((paused.jobs, paused.alarm), (vec![], Some(at(13))));
        assert_eq!(schedule.plan(&facts(13, &tail)).jobs, [fold(0..1, false)]);
    }

    #[test]
    fn a_kind_of_job_that_keeps_being_lost_is_set_aside_for_ever_longer_and_the_other_goes_on() {
        let (mut schedule, tail) = (schedule(), tail(&[1]));
        let mut lose =
            |second| schedule.note_lost(JobKind::Merge, at(second)).map(|it| it.as_secs());
        assert_eq!([1, 2, 3, 4, 5].map(&mut lose), [None, None, None, None, Some(5)]);
        // Only a job that was tried after a pause lengthens the next.
        assert_eq!([5, 6, 10, 11].map(&mut lose), [None, None, Some(10), None]);
        assert_eq!(schedule.plan(&facts(11, &tail)).jobs, [fold(0..1, false)]);
        (0..5).for_each(|_| _ = schedule.note_lost(JobKind::Fold, at(35)));
        assert_eq!(schedule.plan(&facts(39, &tail)).jobs, []);
        assert_eq!(schedule.plan(&facts(40, &tail)).jobs, [fold(0..1, false)]);
        schedule.note_built(JobKind::Fold);
        assert_eq!(schedule.note_lost(JobKind::Fold, at(50)), None);
    }

    #[test]
    fn indexers_with_more_memory_end_a_pause() {
        let (mut schedule, tail) = (schedule(), tail(&[1]));
        let indexers = &[Incarnation { admitted: freshet_cluster::RosterVersion(1), token: 0 }];
        let with = |merge_limit_bytes| Facts { indexers, merge_limit_bytes, ..facts(1, &tail) };
        schedule.plan(&with(1 << 30));
        (0..5).for_each(|_| _ = schedule.note_lost(JobKind::Fold, at(1)));
        assert_eq!(schedule.plan(&with(1 << 30)).jobs, []);
        assert_eq!(schedule.plan(&with(2 << 30)).jobs, [fold(0..1, false)]);
    }

    #[test]
    fn deleted_rows_wait_for_half_a_day_from_their_date_whoever_owns_or_releases_them() {
        let (tail, segments) = (tail(&[]), &with_a_deleted_row(1));
        let purging =
            &Purging { hidden_since: vec![(segments[0].0, 10_000)], ..Purging::default() };
        let plan = |second| {
            schedule().plan(&Facts { segments, purging, is_retiring: true, ..facts(second, &tail) })
        };
        assert_eq!(plan(43_209), Plan { alarm: Some(at(43_210)), ..Plan::default() });
        assert_eq!(plan(43_210).jobs, [NewJob::Merge { run: 0..1, keep_tombstones: false }]);
    }

    #[test]
    fn a_purge_has_a_place_of_its_own_among_the_merges() {
        let (tail, segments) = (tail(&[]), &with_a_deleted_row(1));
        let purging = &Purging { hidden_since: vec![(segments[0].0, 0)], ..Purging::default() };
        let jobs = |running_merges| {
            let facts = Facts { segments, purging, running_merges, ..facts(50_000, &tail) };
            schedule().plan(&facts).jobs.len()
        };
        assert_eq!([MAX_MERGES, MAX_MERGES + 1].map(jobs), [1, 0]);
    }

    #[test]
    fn a_request_to_purge_waits_for_indexing_and_earlier_merges_and_then_for_rewriting() {
        let (tail, segments) = (tail(&[]), &with_a_deleted_row(1));
        let plan = |request: &PurgeRequest, segments| {
            let purging = &Purging { request: Some(request.clone()), ..Purging::default() };
            schedule().plan(&Facts { segments, purging, ..facts(10, &tail) })
        };
        let [indexed, unindexed] = [EPOCH.start(), EPOCH.start().next()].map(PurgeRequest::Index);
        assert_eq!(plan(&unindexed, segments).indexed_request, None);
        assert_eq!(plan(&indexed, segments).indexed_request, Some(indexed));
        let rewrite = PurgeRequest::Rewrite(vec![segments[0].0]);
        let merge = NewJob::Merge { run: 0..1, keep_tombstones: false };
        assert_eq!(plan(&rewrite, segments).jobs, [merge]);
        let later = &with_a_deleted_row(2);
        assert_eq!(plan(&rewrite, later).jobs, [NewJob::FinishPurge]);
    }

    #[test]
    fn a_segment_that_lacks_a_text_index_is_rewritten_at_once() {
        let shape = Shape { bytes: 1 << 20, rows: 10, needs_text_index: true, ..Shape::default() };
        let (segments, tail, mut schedule) =
            (&[(EPOCH.object_id(0), shape)], tail(&[]), schedule());
        schedule.plan(&facts(0, &tail));
        let due = schedule.plan(&Facts { segments, ..facts(60, &tail) });
        assert_eq!(due.jobs, [NewJob::Merge { run: 0..1, keep_tombstones: false }]);
    }

    #[test]
    fn receipts_last_one_window_unless_this_node_has_seen_them_for_that_long_before() {
        let info = |epoch| ReceiptsInfo {
            holds_no_ids: true,
            object: Epoch(epoch).object_id(0),
            last_issued: Age::default(),
            has_resends: false,
        };
        let (receipts, tail) = (&[info(4), info(5)], tail(&[]));
        let plan = |second| schedule().plan(&Facts { receipts, ..facts(second, &tail) });
        assert_eq!(plan(99).expired_receipts, []);
        assert_eq!(
            (plan(100).expired_receipts, plan(100).alarm),
            (vec![info(4).object], Some(at(300)))
        );
        assert_eq!(plan(300).expired_receipts.len(), 2);
    }
}
