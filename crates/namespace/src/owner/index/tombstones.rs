//! Dating the tombstones that a merge makes needless, so that they are purged in their turn.
//!
//! A merge keeps only the tombstones whose rows older segments held when it started. One of those can
//! go in two ways: after the merge is published, or while it runs. Either way its date is passed on.

use freshet_format::ObjectId;
use freshet_search::SegmentInfo;
use freshet_storage::retention::purging::{AT_ONCE, PurgeRequest, Purging};

use crate::state::Documents;

/// What a merge keeps tombstones for, as of its start.
#[derive(Clone, Debug)]
pub(super) struct KeptFor {
    /// The older segments that had hidden rows, with their dates.
    holders: Vec<(ObjectId, i64)>,
    request: Option<PurgeRequest>,
}

impl KeptFor {
    /// For a merge whose inputs come after the `older` segments.
    pub fn new(purging: &Purging, documents: &Documents, older: &[ObjectId], now: i64) -> Self {
        Self { holders: dates(purging, documents, older, now), request: purging.request.clone() }
    }

    /// Dates the merge's `outputs`, if a segment that they keep tombstones for is no longer among the `older`.
    pub fn date_outputs(
        &self,
        purging: &mut Purging,
        older: &[SegmentInfo],
        outputs: &[SegmentInfo],
    ) {
        let is_gone = |holder: &ObjectId| older.iter().all(|info| info.object != *holder);
        let gone = self.holders.iter().filter(|(holder, _)| is_gone(holder));
        let Some(since) = gone.map(|(_, since)| *since).min() else { return };
        // A purge that was asked for meanwhile covers rows of any date.
        let is_asked_for = purging.request.is_some() && purging.request != self.request;
        date_all(purging, outputs, if is_asked_for { AT_ONCE } else { since });
    }
}

/// Dates the segments that are `newer` than a merge, if that took hidden rows out of its `inputs`.
pub(super) fn pass_dates_on(
    purging: &mut Purging,
    documents: &Documents,
    inputs: &[ObjectId],
    newer: &[SegmentInfo],
    now: i64,
) {
    let dates = dates(purging, documents, inputs, now);
    if let Some(since) = dates.into_iter().map(|(_, since)| since).min() {
        date_all(purging, newer, since);
    }
}

/// Those of `segments` that have hidden rows, with the dates that they pass on.
fn dates(
    purging: &Purging,
    documents: &Documents,
    segments: &[ObjectId],
    now: i64,
) -> Vec<(ObjectId, i64)> {
    let holders = documents.with_hidden_rows().into_iter().filter(|it| segments.contains(it));
    holders.map(|segment| (segment, purging.date_to_pass_on(segment, now))).collect()
}

fn date_all(purging: &mut Purging, segments: &[SegmentInfo], since: i64) {
    for info in segments.iter().filter(|info| info.tombstones > 0) {
        purging.date_tombstones(info.object, since);
    }
}
