//! When each segment of a snapshot is due to be [purged](freshet_storage::retention::purging).

use std::time::Duration;

use freshet_format::ObjectId;
use freshet_search::Snapshot;
use freshet_storage::retention::purging::{AT_ONCE, Purging};

/// The segments that hold deleted rows, or ids that they may not need, each with its time of day.
pub(crate) fn purge_times(
    snapshot: &Snapshot,
    purging: &Purging,
    ceiling: Duration,
    now: i64,
) -> Vec<(ObjectId, i64)> {
    let (mut times, mut is_any_row_hidden) = (Vec::new(), false);
    for (segment, hidden) in snapshot.segments() {
        let object = segment.info().object;
        let for_tombstones = match (segment.info().tombstones, is_any_row_hidden) {
            (0, _) => None,
            (_, false) => Some(AT_ONCE),
            (_, true) => purging.tombstones_due(object, ceiling, now),
        };
        let for_rows = (hidden > 0).then(|| purging.due(object, ceiling, now));
        times.extend(for_rows.into_iter().chain(for_tombstones).min().map(|due| (object, due)));
        is_any_row_hidden |= hidden > 0;
    }
    times
}
