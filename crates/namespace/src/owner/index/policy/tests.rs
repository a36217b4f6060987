use super::*;

/// Enough to merge 2 GiB.
const LIMIT_BYTES: u64 = 4 << 30;

fn choose_merge(segments: &[Shape], is_quiet: bool) -> Option<Range<usize>> {
    super::choose_merge(
        segments,
        if is_quiet { Writes::Stopped } else { Writes::Steady },
        LIMIT_BYTES,
    )
}

fn family(number: u64, sizes: &[u64]) -> Vec<Shape> {
    sizes.iter().map(|&size| Shape { family: Some(number), ..megabytes(size) }).collect()
}

fn megabytes(size: u64) -> Shape {
    Shape { bytes: size << 20, merge_bytes: size << 21, rows: 1000, ..Shape::default() }
}

#[test]
fn steady_ingestion_keeps_segments_few_and_rewriting_logarithmic() {
    let (mut segments, mut rewritten, mut most) = (Vec::new(), 0, 0);
    for _ in 0..400 {
        segments.push(megabytes(5));
        while let Some(run) = choose_merge(&segments, false) {
            let size = segments[run.clone()].iter().map(|shape| shape.bytes >> 20).sum();
            segments.splice(run, [megabytes(size)]);
            rewritten += size;
        }
        most = most.max(segments.len());
    }
    assert!(most <= 400usize.ilog2() as usize + 1, "{most} segments");
    assert!(rewritten <= 6 * 2000, "{rewritten} MiB rewritten for 2,000 written");
}

#[test]
fn a_surge_rewrites_each_row_about_twice_and_never_stops_folding_for_want_of_a_merge() {
    for limit_bytes in [256 << 20, 1 << 30, LIMIT_BYTES] {
        let (mut segments, mut rewritten) = (Vec::new(), 0);
        for number in 0..300 {
            segments.push(megabytes(36 + number % 9));
            while let Some(run) = super::choose_merge(&segments, Writes::Surging, limit_bytes) {
                let size = total(&segments[run.clone()], |shape| shape.bytes >> 20);
                let count = share_count(size << 21, limit_bytes);
                segments.splice(run, family(number, &vec![size / count as u64; count]));
                rewritten += size;
            }
            assert!(may_fold(&segments, limit_bytes));
        }
        assert!(rewritten <= 24_000, "{rewritten} MiB rewritten for 12,000 written");
    }
}

#[test]
fn a_larger_backlog_has_more_and_larger_folds() {
    let folds =
        |mebibytes: u64| (max_folds(mebibytes << 20), full_fold_bytes(mebibytes << 20) >> 20);
    assert_eq!([64, 256, 1024, 1 << 20].map(folds), [(6, 16), (14, 16), (14, 64), (30, 128)]);
}

#[test]
fn a_small_change_does_not_rewrite_a_large_segment() {
    let segments = [Shape { hidden: 3, ..megabytes(500) }, megabytes(1)];
    assert_eq!(choose_merge(&segments, true), None);
}

#[test]
fn hidden_rows_are_rewritten_away_when_many_or_overdue() {
    let many = [Shape { hidden: 400, ..megabytes(500) }, megabytes(1)];
    let overdue = [Shape { hidden: 1, overdue: true, ..megabytes(500) }, megabytes(1)];
    assert_eq!(choose_merge(&many, false), Some(0..2));
    assert_eq!(choose_merge(&overdue, false), Some(0..2));
}

#[test]
fn small_merges_go_on_behind_a_running_one() {
    let running = Shape { merging: true, ..megabytes(500) };
    let segments = [running, running, megabytes(5), megabytes(5), megabytes(5)];
    assert_eq!(choose_merge(&segments, false), Some(2..5));
}

#[test]
fn once_writes_stop_a_merge_waits_for_a_running_one_that_it_would_be_merged_with() {
    let running = |size| Shape { merging: true, ..megabytes(size) };
    let [large, small] = [megabytes(150), megabytes(20)];
    assert_eq!(choose_merge(&[large, large, running(20), running(20), small, small], true), None);
    assert_eq!(choose_merge(&[running(2040), small, small], true), Some(1..3));
    let overdue = Shape { hidden: 1, overdue: true, ..small };
    assert_eq!(choose_merge(&[running(20), overdue, small], true), Some(1..3));
}

#[test]
fn tombstones_are_purged_as_soon_as_they_can_hide_no_row() {
    let hiding = Shape { hidden: 1, ..megabytes(2040) };
    let tombstones = Shape { tombstones: 1, ..megabytes(100) };
    assert_eq!(choose_merge(&[hiding, tombstones], false), None);
    assert_eq!(choose_merge(&[megabytes(2040), tombstones], false), Some(1..2));
}

#[test]
fn a_terabyte_ends_up_in_large_families_and_is_rewritten_a_few_times() {
    const WRITTEN: u64 = 1 << 20;
    let (mut segments, mut rewritten) = (Vec::new(), 0);
    for number in 0..WRITTEN / 1024 {
        segments.push(megabytes(1024));
        while let Some(run) = choose_merge(&segments, false) {
            let size = total(&segments[run.clone()], |shape| shape.bytes >> 20);
            let count = share_count(size << 21, LIMIT_BYTES);
            assert!(count <= MAX_FAMILY_SEGMENTS);
            segments.splice(run, family(number, &vec![size / count as u64; count]));
            rewritten += size;
        }
    }
    let units = units(&segments, LIMIT_BYTES).len();
    assert!(units * MAX_FAMILY_SEGMENTS / 2 <= segments.len(), "{units} of {}", segments.len());
    assert!(rewritten <= 3 * WRITTEN, "{rewritten} MiB rewritten");
}

#[test]
fn a_member_of_a_family_is_purged_alone() {
    let mut segments = [family(1, &[1500, 100, 100, 1500]), vec![megabytes(1)]].concat();
    assert_eq!(choose_merge(&segments, true), None);
    segments[1] = Shape { hidden: 1, overdue: true, ..segments[1] };
    assert_eq!(choose_merge(&segments, true), Some(1..2));
}

#[test]
fn once_writes_stop_a_split_merge_waits_for_running_merges_and_a_purge_does_not() {
    let families = [1, 2, 3].map(|number| family(number, &[1500, 1500])).concat();
    let mut segments = [families, vec![megabytes(1500); 2]].concat();
    assert_eq!(choose_merge(&segments, true), Some(0..8));
    segments[6].merging = true;
    assert_eq!(choose_merge(&segments, false), Some(0..6));
    assert_eq!(choose_merge(&segments, true), None);
    segments[7] = Shape { hidden: 1, overdue: true, ..segments[7] };
    assert_eq!(choose_merge(&segments, true), Some(7..8));
}

#[test]
fn a_family_that_has_lost_most_of_its_rows_is_merged_by_itself() {
    assert_eq!(choose_merge(&family(1, &[400; 9]), false), Some(0..9));
    assert_eq!(choose_merge(&family(1, &[400; 3]), false), Some(0..3));
}

#[test]
fn tombstones_are_never_gathered_beyond_what_one_job_can_hold() {
    let tombstones = Shape { tombstones: 1, tombstone_bytes: 3 << 30, ..megabytes(1536) };
    let hiding = Shape { hidden: 1, ..megabytes(1536) };
    assert_eq!(choose_merge(&[vec![hiding], vec![tombstones; 8]].concat(), true), None);
}

#[test]
fn folding_stops_while_merges_lag() {
    assert!(may_fold(&[megabytes(5); MAX_UNMERGED_SEGMENTS - 1], LIMIT_BYTES));
    assert!(!may_fold(&[megabytes(5); MAX_UNMERGED_SEGMENTS], LIMIT_BYTES));
}

#[test]
fn a_checkpoint_is_due_for_the_pairs_of_segments_that_the_last_one_lacks() {
    let new = |rows| Shape { rows, ..Shape::default() };
    let old = |rows| Shape { checkpointed: true, ..new(rows) };
    let is_due = |segments: &[Shape]| [true, false].map(|it| needs_checkpoint(segments, it, 100));
    assert_eq!(is_due(&[new(1_000_000)]), [false, false]);
    assert_eq!(is_due(&[old(1_000_000), old(1_000_000), new(50)]), [false, false]);
    assert_eq!(is_due(&[old(1_000_000), old(1_000_000), new(51)]), [true, false]);
    assert_eq!(is_due(&[new(1_000_000), old(1_000_000)]), [true, true]);
}
