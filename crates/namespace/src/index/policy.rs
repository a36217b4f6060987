//! When to fold and what to merge, as plain functions of sizes and times.
//!
//! The aims, in order: a short tail, few segments, little rewriting, and little space held by rows
//! that were deleted or overwritten.

use std::ops::Range;
use std::time::Duration;

use freshet_host::Instant;
use freshet_search::{SegmentInfo, Snapshot};

/// A busy namespace is folded this often, which keeps its tail to a second or two of writes.
const FOLD_INTERVAL: Duration = Duration::from_secs(1);

/// Scanning less than this costs a query too little to be worth a fold every second.
const WORTHWHILE_FOLD_BYTES: u64 = 1 << 20;

/// A fold of this size starts at once, so that a surge is indexed by several jobs side by side.
const URGENT_FOLD_BYTES: u64 = 32 << 20;

/// A small tail is folded when writes pause for this long, or else at the age that follows.
const PAUSE_BEFORE_FOLD: Duration = Duration::from_secs(2);
const OLDEST_UNFOLDED: Duration = Duration::from_secs(10);

/// After this long without a write, segments are merged more eagerly.
pub(super) const QUIET_AFTER: Duration = Duration::from_secs(5);

/// Bounds the memory and time of one merge.
const MAX_SEGMENT_BYTES: u64 = 2 << 30;

/// A merge also needs memory for each row, however short, so it takes at most about 8 million.
const LEAST_ROW_BYTES: u64 = 256;

/// Rewriting less than this costs only its requests, so smaller segments all count as this size.
const NEGLIGIBLE_BYTES: u64 = 256 << 10;

/// With this many segments awaiting a merge, folding stops, and the backlog then pushes back.
const MAX_UNMERGED_SEGMENTS: usize = 32;

/// Segments are rewritten once one part in this many is hidden.
const WASTE_PARTS: u64 = 5;

/// The part of the tail that no fold has been started for.
#[derive(Clone, Copy, Debug)]
pub(super) struct Unfolded {
    pub bytes: u64,
    pub oldest: Instant,
    pub newest: Instant,
}

/// The most bytes that one fold takes, unless a single entry is larger.
pub(super) fn full_fold_bytes(backlog_limit_bytes: u64) -> u64 {
    URGENT_FOLD_BYTES.min(backlog_limit_bytes / 4)
}

/// When the next fold should start, unless more is written first.
pub(super) fn fold_due(tail: Unfolded, backlog_limit_bytes: u64) -> Instant {
    if tail.bytes >= full_fold_bytes(backlog_limit_bytes) {
        tail.oldest
    } else if tail.bytes >= WORTHWHILE_FOLD_BYTES {
        tail.oldest + FOLD_INTERVAL
    } else {
        (tail.newest + PAUSE_BEFORE_FOLD).min(tail.oldest + OLDEST_UNFOLDED)
    }
}

/// What the policy knows of a segment.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Shape {
    pub bytes: u64,
    pub rows: u32,
    pub hidden: u32,
    pub tombstones: u32,
    /// A running merge has it as an input.
    pub merging: bool,
    /// Its deleted rows are due to leave the bucket.
    pub overdue: bool,
}

impl Shape {
    pub fn of(&SegmentInfo { bytes, rows, tombstones, .. }: &SegmentInfo, hidden: u32) -> Self {
        Self { bytes, rows, hidden, tombstones, ..Self::default() }
    }

    fn hidden_bytes(&self) -> u64 {
        (u128::from(self.bytes) * u128::from(self.hidden) / u128::from(self.rows.max(1))) as u64
    }

    fn live_bytes(&self) -> u64 {
        self.bytes.saturating_sub(self.hidden_bytes()).max(NEGLIGIBLE_BYTES)
    }

    /// What it counts for against [`MAX_SEGMENT_BYTES`].
    fn bulk(&self) -> u64 {
        let entries = u64::from(self.rows.saturating_sub(self.hidden)) + u64::from(self.tombstones);
        self.live_bytes().max(entries * LEAST_ROW_BYTES)
    }
}

pub(super) fn may_fold(segments: &[Shape]) -> bool {
    let unmerged = segments.iter().filter(|shape| shape.bulk() < MAX_SEGMENT_BYTES / 4);
    unmerged.count() < MAX_UNMERGED_SEGMENTS
        || choose_merge(segments, false).is_none() && segments.iter().all(|shape| !shape.merging)
}

/// Whether no merge would be worth doing, even once writes have stopped.
pub(crate) fn is_merged(snapshot: &Snapshot) -> bool {
    let shapes = snapshot.segments().map(|(segment, hidden)| Shape::of(segment.info(), hidden));
    choose_merge(&shapes.collect::<Vec<_>>(), true).is_none()
}

/// A tombstone is needed only while an older segment holds a row that it might be hiding.
pub(super) fn needs_tombstones(older: &[Shape]) -> bool {
    older.iter().any(|shape| shape.hidden > 0)
}

/// The adjacent segments to merge next: the oldest that is worth rewriting, with those after it.
pub(super) fn choose_merge(segments: &[Shape], is_quiet: bool) -> Option<Range<usize>> {
    let runs = (0..segments.len()).map(|start| start..start + run_length(&segments[start..]));
    runs.into_iter()
        .find(|run| is_worth_merging(&segments[..run.start], &segments[run.clone()], is_quiet))
}

fn run_length(segments: &[Shape]) -> usize {
    let mut bytes = 0;
    let fits = |(index, shape): &(usize, &Shape)| {
        bytes += shape.bulk();
        !shape.merging && (*index == 0 || bytes <= MAX_SEGMENT_BYTES)
    };
    segments.iter().enumerate().take_while(fits).count()
}

fn is_worth_merging(older: &[Shape], run: &[Shape], is_quiet: bool) -> bool {
    let Some((first, newer)) = run.split_first() else { return false };
    let can_purge = first.hidden > 0 || (first.tombstones > 0 && !needs_tombstones(older));
    let total = |bytes: fn(&Shape) -> u64| run.iter().map(bytes).sum::<u64>();
    let wasted_bytes = total(Shape::hidden_bytes);
    let is_wasteful = first.hidden > 0
        && wasted_bytes * WASTE_PARTS > total(|shape| shape.bytes)
        && (is_quiet || wasted_bytes > NEGLIGIBLE_BYTES);
    // A row is rewritten only when that at least doubles its segment, so about log(size) times.
    // Once writes stop, a last, dearer merge pays for itself in every later query.
    let newer_bytes: u64 = newer.iter().map(Shape::live_bytes).sum();
    let (least_newer, ratio) = if is_quiet { (1, 4) } else { (2, 1) };
    let is_outgrown = newer.len() >= least_newer && first.live_bytes() <= ratio * newer_bytes;
    (first.overdue && can_purge) || is_wasteful || is_outgrown
}

#[cfg(test)]
mod tests {
    use super::*;

    fn megabytes(size: u64) -> Shape {
        Shape { bytes: size << 20, rows: 1000, ..Shape::default() }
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
    fn a_small_change_does_not_rewrite_a_large_segment() {
        let segments = [Shape { hidden: 3, ..megabytes(500) }, megabytes(1)];
        assert_eq!(choose_merge(&segments, true), None);
    }

    #[test]
    fn hidden_rows_are_rewritten_away_when_many_or_overdue() {
        let many = [Shape { hidden: 300, ..megabytes(500) }, megabytes(1)];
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
    fn tombstones_that_may_still_hide_a_row_are_not_purged() {
        let hiding = Shape { hidden: 1, ..megabytes(2040) };
        let tombstones = Shape { tombstones: 1, overdue: true, ..megabytes(100) };
        assert_eq!(choose_merge(&[hiding, tombstones], false), None);
        assert_eq!(choose_merge(&[megabytes(2040), tombstones], false), Some(1..2));
    }

    #[test]
    fn a_merge_of_short_rows_is_bounded_by_their_number() {
        let short_rows = Shape { rows: 2_500_000, ..megabytes(50) };
        assert_eq!(choose_merge(&[short_rows; 10], false), Some(0..3));
    }

    #[test]
    fn folding_stops_while_merges_lag() {
        assert!(may_fold(&[megabytes(5); MAX_UNMERGED_SEGMENTS - 1]));
        assert!(!may_fold(&[megabytes(5); MAX_UNMERGED_SEGMENTS]));
    }
}
