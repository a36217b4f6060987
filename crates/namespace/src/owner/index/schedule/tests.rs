//! Which jobs are started, and when.

use freshet_storage::age::Age;

use super::*;

const MAX_FOLDS: usize = 14;
const EPOCH: Epoch = Epoch(5);
static NO_PURGING: Purging = Purging {
    within: None,
    hidden_since: Vec::new(),
    tombstones_since: Vec::new(),
    request: None,
    asked_at: None,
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
        other_fields: Default::default(),
        position: EPOCH.start().advance(slot as u64),
        backlog_bytes: size << 20,
        text_bytes: 0,
        upserts: 1,
        may_add_vector: false,
        vectors: None,
        committed_at: at(0),
        written_at: 0,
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
        let purging = &Purging { within: within.map(Duration::from_secs), ..Purging::default() };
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
fn while_writes_keep_coming_a_modest_tail_grows_for_some_seconds() {
    let is_folded = |mebibytes, second| {
        let mut tail = tail(&[mebibytes, 0]);
        tail[1].committed_at = at(second);
        !schedule().plan(&facts(second, &tail)).jobs.is_empty()
    };
    assert_eq!(
        [(2, 3), (2, 4), (4, 1)].map(|(size, age)| is_folded(size, age)),
        [false, true, true]
    );
}

#[test]
fn a_few_small_segments_are_merged_late_unless_they_are_to_be_released_or_purged() {
    let small = Shape { bytes: 100 << 10, rows: 10, ..Shape::default() };
    let is_merged = |shapes: &[Shape], late_after: Option<u64>, is_retiring| {
        let (mut schedule, mut written) = (schedule(), tail(&[0]));
        written[0].committed_at = at(10);
        schedule.plan(&facts(10, &written));
        schedule.fold_late_after(late_after.map(at));
        let segments = &Vec::from_iter((0..).map(ObjectId).zip(shapes.iter().copied()));
        let purging = &Purging { hidden_since: vec![(ObjectId(1), 0)], ..Purging::default() };
        let tail = tail(&[]);
        let facts = Facts { segments, purging, is_retiring, ..facts(50_000, &tail) };
        schedule.plan(&facts).jobs.iter().any(|job| matches!(job, NewJob::Merge { .. }))
    };
    assert!(!is_merged(&[small; 3], Some(0), false));
    assert!(is_merged(&[small; 4], Some(0), false));
    assert!(is_merged(&[small; 2], None, false) && is_merged(&[small; 2], Some(11), false));
    assert!(is_merged(&[small; 2], Some(0), true));
    assert!(is_merged(&[small, Shape { hidden: 1, ..small }], Some(0), false));
    assert!(is_merged(&[Shape { bytes: 2 << 20, ..small }; 2], Some(0), false));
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
fn a_modest_load_puts_merges_off_only_while_the_namespace_is_seldom_searched() {
    let shape = Shape { bytes: 20 << 20, rows: 10, ..Shape::default() };
    let segments = &[1, 2, 3].map(|id| (ObjectId(id), shape));
    for (searching_ms, mebibytes, is_merged) in [(10, 10, false), (500, 10, true), (10, 2, true)] {
        let mut schedule = schedule();
        schedule.note_search_time(Duration::from_millis(searching_ms), at(2));
        let jobs = schedule.plan(&Facts { segments, ..facts(2, &tail(&[mebibytes])) }).jobs;
        assert_eq!(jobs.iter().any(|job| matches!(job, NewJob::Merge { .. })), is_merged);
    }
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
    let mut lose = |second| schedule.note_lost(JobKind::Merge, at(second)).map(|it| it.as_secs());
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
    let purging = &Purging { hidden_since: vec![(segments[0].0, 10_000)], ..Purging::default() };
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
    let (segments, tail, mut schedule) = (&[(EPOCH.object_id(0), shape)], tail(&[]), schedule());
    schedule.plan(&facts(0, &tail));
    let due = schedule.plan(&Facts { segments, ..facts(60, &tail) });
    assert_eq!(due.jobs, [NewJob::Merge { run: 0..1, keep_tombstones: false }]);
}

#[test]
fn receipts_last_one_window_unless_this_node_has_seen_them_for_that_long_before() {
    let info = |epoch| ReceiptsInfo {
        holds_no_ids: true,
        skipped: Duration::ZERO,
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
