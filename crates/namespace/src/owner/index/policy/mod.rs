//! When to fold and what to merge, as plain functions of sizes and times.
//!
//! The aims, in order: a short tail, few segments, little rewriting, and little space held by rows
//! that were deleted or overwritten.
//!
//! A merge that needs more memory than a job may have is [split](freshet_search::Split), and builds a
//! *family* of segments. A family costs a query about what one segment would, so it is merged as one.

use std::ops::Range;
use std::time::Duration;

use freshet_host::Instant;
use freshet_model::Schema;
use freshet_search::{Segment, SegmentInfo, Snapshot, share_count};

/// A busy namespace is folded this often, which keeps its tail to a second or two of writes.
const FOLD_INTERVAL: Duration = Duration::from_secs(1);

/// Scanning less than this costs a query too little to be worth a fold every second.
const WORTHWHILE_FOLD_BYTES: u64 = 1 << 20;

/// A fold of this size starts at once, so that a surge is indexed by several jobs side by side.
/// Its segment goes up in one request, where twice as much would take four round trips.
const URGENT_FOLD_BYTES: u64 = 16 << 20;

/// A large backlog is divided among this many folds, which are then larger too, up to a size.
const FOLDS_PER_BACKLOG: u64 = 16;
const MAX_FULL_FOLD_BYTES: u64 = 128 << 20;
/// So many folds may run at once, however small the backlog.
const MIN_FOLDS: usize = 6;

/// A backlog of this size shows that writes come faster than one fold at a time could take them.
const SURGE_BYTES: u64 = 96 << 20;
/// Few segments are worth their merges only to searches. So where those take under one part in this many
/// of a core, as in an import, a few megabytes a second count as a surge.
const SELDOM_SEARCHED_DIVISOR: u32 = 20;
const SELDOM_SEARCHED_SURGE_BYTES: u64 = 8 << 20;
/// In a surge, a row is rewritten only when that makes its segment this many times as large.
const SURGE_GROWTH: u64 = 8;

/// A small tail is folded when writes pause for this long, or else at the age that follows.
const PAUSE_BEFORE_FOLD: Duration = Duration::from_secs(2);
const OLDEST_UNFOLDED: Duration = Duration::from_secs(10);

/// On a node that has [spent its budget](crate::fold_budget), a small tail also waits until it has so
/// many entries, which a takeover reads in two round trips, or else until it is this old.
const LATE_FOLD_ENTRIES: usize = 64;
const OLDEST_LATE: Duration = Duration::from_secs(120);
/// Hidden rows are dated when a fold is published, so waiting takes only this part of the time to purge.
const LATE_PURGE_DIVISOR: u32 = 32;

/// After this long without a write, segments are merged more eagerly.
pub(super) const QUIET_AFTER: Duration = Duration::from_secs(5);

/// Bounds the time of a split merge, and the room that its outputs take before its inputs are freed.
const MAX_FAMILY_SEGMENTS: usize = 16;

/// Up to this many shares, a split merge is as eager as any other once writes have stopped.
const MAX_EAGER_SHARES: usize = 4;

/// A family is merged by itself once one in this many of its segments would hold its rows.
const SHRUNKEN_FAMILY_DIVISOR: usize = 3;

/// Rewriting less than this costs only its requests, so smaller segments all count as this size.
const NEGLIGIBLE_BYTES: u64 = 256 << 10;

/// With this many segments awaiting a merge, only full folds start. One that is being merged counts for half.
const MAX_UNMERGED_SEGMENTS: usize = 32;
/// With this many, those stop too, and the backlog then pushes back. Every query and every write visits each
/// segment, so there must be a limit. This one is a minute or two of 10,000 rows a second, at 4 KB a row.
const MAX_UNMERGED_FULL_SEGMENTS: usize = 160;

/// Segments are rewritten once one part in this many is hidden.
const WASTE_PARTS: u64 = 3;

/// While it is being written, a namespace gets a checkpoint only for this many times the usual
/// look-ups, and for one in this many of its rows. That keeps checkpoints small beside the writes.
const BUSY_CHECKPOINT_FACTOR: u64 = 20;
const BUSY_CHECKPOINT_ROWS_DIVISOR: u64 = 4;

/// The part of the tail that no fold has been started for.
#[derive(Clone, Copy, Debug)]
pub(super) struct Unfolded {
    pub bytes: u64,
    pub oldest: Instant,
    pub newest: Instant,
}

/// The most bytes that one fold takes, unless a single entry is larger.
pub(super) fn full_fold_bytes(backlog_limit_bytes: u64) -> u64 {
    let share = backlog_limit_bytes / FOLDS_PER_BACKLOG;
    share.clamp(URGENT_FOLD_BYTES, MAX_FULL_FOLD_BYTES).min(backlog_limit_bytes / 4)
}

/// Enough to have all of a full backlog in work, but for what is being committed or published.
pub(super) fn max_folds(backlog_limit_bytes: u64) -> usize {
    let folds = backlog_limit_bytes / full_fold_bytes(backlog_limit_bytes).max(1);
    (folds.min(2 * FOLDS_PER_BACKLOG) as usize).saturating_sub(2).max(MIN_FOLDS)
}

/// How hard a namespace is being written. The harder, the more a merge must gain.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Writes {
    Stopped,
    Steady,
    /// Merges would hold the writes up, and what they built would be merged again within seconds.
    Surging,
}

/// The backlog that shows a surge, in a namespace that lately took so much `searching` in this `span`.
pub(super) fn surge_bytes(searching: Duration, span: Duration) -> u64 {
    let is_seldom = searching < span / SELDOM_SEARCHED_DIVISOR;
    if is_seldom { SELDOM_SEARCHED_SURGE_BYTES } else { SURGE_BYTES }
}

/// An entry that would take a fold past this size gets one of its own. With its text indexes, the
/// fold then takes no more memory than one job of a merge may.
pub(super) fn largest_fold_bytes(merge_limit_bytes: u64) -> u64 {
    (merge_limit_bytes / 8).max(URGENT_FOLD_BYTES)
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

/// Whether a fold of so many bytes costs more in requests than it saves the queries.
pub(super) fn is_small_fold(bytes: u64) -> bool {
    bytes < WORTHWHILE_FOLD_BYTES
}

/// Until when the fold of a `tail` with so many `entries` can be put off to save requests.
pub(super) fn late_fold_due(
    tail: Unfolded,
    entries: usize,
    backlog_limit_bytes: u64,
    purge_within: Duration,
) -> Instant {
    let can_wait = is_small_fold(tail.bytes)
        && tail.bytes < full_fold_bytes(backlog_limit_bytes)
        && entries < LATE_FOLD_ENTRIES;
    let wait = OLDEST_LATE.min(purge_within / LATE_PURGE_DIVISOR);
    let due = fold_due(tail, backlog_limit_bytes);
    if can_wait { due.max(tail.oldest + wait) } else { due }
}

/// What the policy knows of a segment.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Shape {
    pub bytes: u64,
    pub rows: u32,
    pub hidden: u32,
    pub tombstones: u32,
    /// The memory that it adds to a merge, and the part of that which is for its tombstones.
    pub merge_bytes: u64,
    pub tombstone_bytes: u64,
    pub family: Option<u64>,
    /// The head's checkpoint has its hidden rows.
    pub checkpointed: bool,
    /// A running merge has it as an input.
    pub merging: bool,
    /// It lacks a text index that the schema asks for, so keyword searches must read its rows.
    pub needs_text_index: bool,
    /// It is time for its hidden rows to leave the bucket, or for it to get that index.
    pub overdue: bool,
}

impl Shape {
    /// An outdated text index counts as lacking.
    pub fn of(segment: &Segment, hidden: u32, schema: &Schema) -> Self {
        let &SegmentInfo { bytes, rows, tombstones, family, .. } = segment.info();
        let (merge_bytes, tombstone_bytes) =
            (segment.merge_bytes(schema, hidden), segment.merge_bytes_for_tombstones());
        Self {
            bytes,
            rows,
            hidden,
            tombstones,
            merge_bytes,
            tombstone_bytes,
            family,
            needs_text_index: segment.needs_text_index(schema)
                || segment.has_outdated_text_index(schema),
            ..Self::default()
        }
    }

    fn hidden_bytes(&self) -> u64 {
        (u128::from(self.bytes) * u128::from(self.hidden) / u128::from(self.rows.max(1))) as u64
    }

    fn live_bytes(&self) -> u64 {
        self.bytes.saturating_sub(self.hidden_bytes()).max(NEGLIGIBLE_BYTES)
    }
}

fn total(shapes: &[Shape], bytes: fn(&Shape) -> u64) -> u64 {
    shapes.iter().map(bytes).sum()
}

/// `limit_bytes`, here and below, is the most memory that one job of a merge may take.
pub(super) fn may_fold(segments: &[Shape], limit_bytes: u64) -> bool {
    !is_crowded(segments, limit_bytes)
        || choose_merge(segments, Writes::Steady, limit_bytes).is_none()
            && segments.iter().all(|shape| !shape.merging)
}

/// Whether a full fold may start, though merges lag.
pub(super) fn may_fold_in_full(segments: &[Shape], limit_bytes: u64) -> bool {
    count_unmerged(segments, limit_bytes) < MAX_UNMERGED_FULL_SEGMENTS
}

fn is_crowded(segments: &[Shape], limit_bytes: u64) -> bool {
    count_unmerged(segments, limit_bytes) >= MAX_UNMERGED_SEGMENTS
}

fn count_unmerged(segments: &[Shape], limit_bytes: u64) -> usize {
    let unmerged = segments.iter().filter(|shape| shape.merge_bytes < limit_bytes / 4);
    unmerged.map(|shape| if shape.merging { 1 } else { 2 }).sum::<usize>() / 2
}

/// Whether no merge would be worth doing, even once writes have stopped.
pub(crate) fn is_merged(snapshot: &Snapshot, limit_bytes: u64) -> bool {
    let shapes =
        snapshot.segments().map(|(segment, hidden)| Shape::of(segment, hidden, snapshot.schema()));
    let shapes = Vec::from_iter(shapes);
    shapes.iter().all(|shape| !shape.needs_text_index)
        && choose_merge(&shapes, Writes::Stopped, limit_bytes).is_none()
}

/// Whether opening the namespace would look up so many ids that it should get a new checkpoint.
pub(super) fn needs_checkpoint(segments: &[Shape], is_quiet: bool, least_lookups: u64) -> bool {
    let lookups = segments.iter().enumerate().map(|(index, newer)| {
        let older = segments[..index].iter().filter(|it| !(it.checkpointed && newer.checkpointed));
        older.count() as u64 * (u64::from(newer.rows) + u64::from(newer.tombstones))
    });
    let for_rows = total(segments, |shape| shape.rows.into()) / BUSY_CHECKPOINT_ROWS_DIVISOR;
    let while_busy = least_lookups.saturating_mul(BUSY_CHECKPOINT_FACTOR).max(for_rows);
    lookups.sum::<u64>() > if is_quiet { least_lookups } else { while_busy }
}

/// A tombstone is needed only while an older segment holds a row that it might be hiding.
pub(super) fn needs_tombstones(older: &[Shape]) -> bool {
    older.iter().any(|shape| shape.hidden > 0)
}

/// Whether some segment's tombstones are no longer needed.
pub(super) fn has_needless_tombstones(segments: &[Shape]) -> bool {
    let is_needless = |(index, shape): (usize, &Shape)| {
        shape.tombstones > 0 && !needs_tombstones(&segments[..index])
    };
    segments.iter().enumerate().any(is_needless)
}

/// The adjacent segments to merge next: the oldest that is worth rewriting, with those after it.
pub(super) fn choose_merge(
    segments: &[Shape],
    mut writes: Writes,
    limit_bytes: u64,
) -> Option<Range<usize>> {
    if writes == Writes::Surging && is_crowded(segments, limit_bytes) {
        // Merges lag, and may be all that further folds wait for.
        writes = Writes::Steady;
    }
    let units = units(segments, limit_bytes);
    (0..units.len()).find_map(|index| {
        let (first, units) = (units[index].clone(), &units[index..]);
        if let Some(run) = choose_split_merge(segments, units, writes, limit_bytes) {
            return Some(run);
        }
        // A member of a family is rewritten alone, so that it keeps to its region.
        let singles = units.iter().take_while(|unit| unit.len() == 1).count().max(1);
        let runs = first
            .map(|start| start..start + run_length(&segments[start..][..singles], limit_bytes));
        runs.into_iter().find(|run| {
            let (older, inputs) = (&segments[..run.start], &segments[run.clone()]);
            // Once writes have stopped nothing piles up, and what it built would only be merged again.
            let can_wait =
                || writes == Writes::Stopped && is_beside_merge(segments, run, limit_bytes);
            needs_rewriting(older, inputs, writes) || is_outgrown(inputs, writes) && !can_wait()
        })
    })
}

/// Each family that is too large for one job, and each other segment.
fn units(segments: &[Shape], limit_bytes: u64) -> Vec<Range<usize>> {
    let (mut units, mut start) = (Vec::new(), 0);
    for family in
        segments.chunk_by(|left, right| left.family.is_some() && left.family == right.family)
    {
        let is_large = total(family, |shape| shape.merge_bytes) > limit_bytes;
        let length = if is_large { family.len() } else { 1 };
        units.extend((start..start + family.len()).step_by(length).map(|at| at..at + length));
        start += family.len();
    }
    units
}

/// The first of `units` with those after it, if they are worth a split merge.
fn choose_split_merge(
    segments: &[Shape],
    units: &[Range<usize>],
    writes: Writes,
    limit_bytes: u64,
) -> Option<Range<usize>> {
    let (is_quiet, is_surging) = (writes == Writes::Stopped, writes == Writes::Surging);
    // Once writes have stopped nothing piles up, so it can wait. Started now, it would hold a place
    // that a purge may need, and its output would soon be merged again with that of the others.
    if is_quiet && segments.iter().any(|shape| shape.merging) {
        return None;
    }
    let shares = |run: &[Shape]| share_count(total(run, |shape| shape.merge_bytes), limit_bytes);
    let is_possible = |run: &Range<usize>| {
        let run = &segments[run.clone()];
        run.iter().all(|shape| !shape.merging)
            && shares(run) <= MAX_FAMILY_SEGMENTS
            && total(run, |shape| shape.tombstone_bytes) <= limit_bytes / 2
    };
    let run = units.iter().map(|last| units[0].start..last.end).take_while(is_possible).last()?;
    let (first, newer) = segments[run.clone()].split_at(units[0].len());
    let (first_bytes, newer_bytes) =
        (total(first, Shape::live_bytes), total(newer, Shape::live_bytes));
    // These merges are the dearest, so they wait until they triple a family, unless it would then
    // be too large or writes have stopped. In a surge, even such a family must triple.
    let is_large = |count: usize| 4 * count > 3 * MAX_FAMILY_SEGMENTS;
    let is_outgrown = match shares(&segments[run.clone()]) {
        1 => return None,
        ..=MAX_EAGER_SHARES if is_quiet => first_bytes <= 4 * newer_bytes,
        count if is_quiet || is_large(count) && !is_surging => first_bytes <= newer_bytes,
        count if is_surging && !is_large(count) => (SURGE_GROWTH - 1) * first_bytes <= newer_bytes,
        _ => 2 * first_bytes <= newer_bytes,
    };
    let has_shrunk = SHRUNKEN_FAMILY_DIVISOR * shares(first) <= first.len();
    is_outgrown.then_some(run).or(has_shrunk.then(|| units[0].clone()))
}

/// How many of `segments` one job can merge. The first is split if it is too large by itself.
fn run_length(segments: &[Shape], limit_bytes: u64) -> usize {
    let mut bytes = 0;
    let fits = |(index, shape): &(usize, &Shape)| {
        bytes += shape.merge_bytes;
        !shape.merging && (*index == 0 || bytes <= limit_bytes)
    };
    segments.iter().enumerate().take_while(fits).count()
}

/// Whether one job could take the `run` together with an input of a running merge.
fn is_beside_merge(segments: &[Shape], run: &Range<usize>, limit_bytes: u64) -> bool {
    let room_bytes = limit_bytes.saturating_sub(total(&segments[run.clone()], |it| it.merge_bytes));
    let take = |room_bytes: &mut u64, shape: &Shape| {
        *room_bytes = room_bytes.checked_sub(shape.merge_bytes)?;
        Some(shape.merging)
    };
    let older = segments[..run.start].iter().rev().scan(room_bytes, take);
    older.chain(segments[run.end..].iter().scan(room_bytes, take)).any(|is_merging| is_merging)
}

/// Whether the `run` holds too much that should go.
fn needs_rewriting(older: &[Shape], run: &[Shape], writes: Writes) -> bool {
    let Some(first) = run.first() else { return false };
    // Tombstones have waited for the purge of the rows that they hid, and need no wait of their own.
    let has_needless_tombstones = first.tombstones > 0 && !needs_tombstones(older);
    let wasted_bytes = total(run, Shape::hidden_bytes);
    let is_wasteful = first.hidden > 0
        && wasted_bytes * WASTE_PARTS > total(run, |shape| shape.bytes)
        && (writes == Writes::Stopped || wasted_bytes > NEGLIGIBLE_BYTES);
    first.overdue || has_needless_tombstones || is_wasteful
}

fn is_outgrown(run: &[Shape], writes: Writes) -> bool {
    let Some((first, newer)) = run.split_first() else { return false };
    // A row is rewritten only when that at least doubles its segment, so about log(size) times.
    // Once writes stop, a last, dearer merge pays for itself in every later query.
    let (first_bytes, newer_bytes) = (first.live_bytes(), total(newer, Shape::live_bytes));
    match writes {
        Writes::Stopped => !newer.is_empty() && first_bytes <= 4 * newer_bytes,
        Writes::Steady => newer.len() >= 2 && first_bytes <= newer_bytes,
        Writes::Surging => {
            run.iter().all(|shape| SURGE_GROWTH * shape.live_bytes() <= first_bytes + newer_bytes)
        }
    }
}

#[cfg(test)]
mod tests;
