//! When each segment of a snapshot is due to be [purged](freshet_storage::retention::purging).

use std::time::Duration;

use freshet_format::ObjectId;
use freshet_search::Snapshot;
use freshet_storage::retention::purging::{AT_ONCE, PurgeRequest, Purging};

/// The segments that hold deleted rows, or ids that they may not need, each with its time of day.
pub(crate) fn purge_times(
    snapshot: &Snapshot,
    purging: &Purging,
    ceiling: Duration,
    now: i64,
) -> Vec<(ObjectId, i64)> {
    let (mut times, mut is_any_row_hidden) = (Vec::new(), false);
    let deadlines = purging.deadlines(ceiling, now);
    for (segment, hidden) in snapshot.segments() {
        let object = segment.info().object;
        let for_tombstones = match (segment.info().tombstones, is_any_row_hidden) {
            (0, _) => None,
            (_, false) => Some(AT_ONCE),
            (_, true) => deadlines.of_tombstones(object),
        };
        let for_rows = (hidden > 0).then(|| deadlines.of_rows(object));
        times.extend(for_rows.into_iter().chain(for_tombstones).min().map(|due| (object, due)));
        is_any_row_hidden |= hidden > 0;
    }
    times
}

/// Whether a segment holds rows or ids that were deleted before this time of day.
pub(crate) fn has_deleted_before(snapshot: &Snapshot, purging: &Purging, time: i64) -> bool {
    let is_older = |dates: &[(ObjectId, i64)], segment| {
        dates.iter().any(|&(dated, since)| dated == segment && since < time)
    };
    let mut segments = snapshot.segments().map(|(segment, hidden)| (segment.info(), hidden));
    segments.any(|(info, hidden)| {
        hidden > 0 && is_older(&purging.hidden_since, info.object)
            || info.tombstones > 0 && is_older(&purging.tombstones_since, info.object)
    })
}

/// Whether no segment or entry has anything left that a purge on request is to remove.
pub(crate) fn is_rewritten(snapshot: &Snapshot, purging: &Purging) -> bool {
    match purging.request {
        None => true,
        Some(PurgeRequest::Index(_)) => false,
        Some(PurgeRequest::Rewrite(_)) => {
            let times = purge_times(snapshot, purging, Duration::MAX, i64::MAX);
            times.iter().all(|(_, due)| *due != AT_ONCE)
                && !snapshot.segments().any(|(it, _)| it.holds_dropped_values(snapshot.schema()))
        }
    }
}
