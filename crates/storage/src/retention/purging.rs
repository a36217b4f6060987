//! What a head says about purging: since when each segment has held deleted or overwritten rows.
//!
//! Purging a row means rewriting its segment, so it waits in order to serve many rows at once. The
//! dates are in the head so that the wait neither ends nor starts again when the owner changes.
//!
//! They are times of day, since the wait must go on while nobody owns the namespace. No answer depends
//! on them. A date that lies in the future is brought back to the present, so however wrong a clock
//! is, it can at most double the wait. That is why the wait is half of the time that is promised.
//!
//! A deleted row's id is also in a tombstone, in a newer segment, which can go only after the row has.
//! So a segment that is rewritten passes its date on to the newer ones that have tombstones.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_format::ObjectId;
use serde::{Deserialize, Serialize};

use crate::position::Position;

/// Times are in milliseconds since 1970.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Purging {
    /// The namespace's own limit on the time to purge, if it was given one.
    pub within: Option<Duration>,
    /// The segments that have hidden rows, each with the time when an owner first saw one.
    pub hidden_since: Vec<(ObjectId, i64)>,
    /// The segments whose tombstones may have outlived their rows, each with the date of those rows.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tombstones_since: Vec<(ObjectId, i64)>,
    /// A purge that was asked for, until it is done.
    pub request: Option<PurgeRequest>,
    /// The store's time of day when the last was asked for. Only `format-7` has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub asked_at: Option<i64>,
}

/// How far a request to purge at once has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PurgeRequest {
    /// The log ended here when it was made. That much must first be indexed.
    Index(Position),
    /// These segments must be rewritten, and then those whose tombstones are dated [`AT_ONCE`]. These
    /// objects of receipts must expire. Then all garbage must be deleted.
    Rewrite(Vec<ObjectId>),
}

/// A time that has passed by every clock.
pub const AT_ONCE: i64 = 0;

/// Tombstones wait longer than rows by one part in this many, so that one rewriting of them serves the
/// purges of many older segments.
const TOMBSTONE_DELAY_PARTS: i64 = 4;

/// How long hidden rows wait to be rewritten, if they are to be gone `within` this time.
pub fn wait_ms(within: Duration) -> i64 {
    i64::try_from((within / 2).as_millis()).unwrap_or(i64::MAX)
}

/// The date `since`, brought forward by as much as tombstones are delayed under this `wait_ms`.
pub fn date_without_delay(since: i64, wait_ms: i64) -> i64 {
    since.saturating_sub(wait_ms / TOMBSTONE_DELAY_PARTS).max(AT_ONCE)
}

/// When rows that have been hidden `since` then are due, under this `wait_ms`.
fn rows_due(since: i64, wait_ms: i64, now: i64) -> i64 {
    now.min(since).saturating_add(wait_ms)
}

/// The same for tombstones. They have waited already, so a date in the future does not make them wait again.
fn tombstones_due(since: i64, wait_ms: i64, now: i64) -> i64 {
    let due = since.saturating_add(wait_ms).saturating_add(wait_ms / TOMBSTONE_DELAY_PARTS);
    if since == AT_ONCE || since > now { AT_ONCE } else { due }
}

/// Each segment's first date in a list, as `change` leaves it.
fn by_segment(dates: &[(ObjectId, i64)], change: impl Fn(i64) -> i64) -> BTreeMap<ObjectId, i64> {
    dates.iter().rev().map(|&(segment, since)| (segment, change(since))).collect()
}

/// When each segment should be rewritten, for a caller that asks about them all. There may be thousands.
pub struct Deadlines {
    rows: BTreeMap<ObjectId, i64>,
    undated_rows: i64,
    tombstones: BTreeMap<ObjectId, i64>,
}

impl Deadlines {
    /// As [`Purging::due`].
    pub fn of_rows(&self, segment: ObjectId) -> i64 {
        self.rows.get(&segment).copied().unwrap_or(self.undated_rows)
    }

    /// As [`Purging::tombstones_due`].
    pub fn of_tombstones(&self, segment: ObjectId) -> Option<i64> {
        self.tombstones.get(&segment).copied()
    }
}

impl Purging {
    /// Whether it says nothing.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// The time to purge within, under the operator's `ceiling`.
    pub fn within(&self, ceiling: Duration) -> Duration {
        self.within.map_or(ceiling, |own| own.min(ceiling))
    }

    /// Since when `segment` has had hidden rows. `None` if no owner has recorded that yet.
    pub fn since(&self, segment: ObjectId, now: i64) -> Option<i64> {
        let (_, since) = self.hidden_since.iter().find(|(dated, _)| *dated == segment)?;
        Some(now.min(*since))
    }

    /// When `segment`, which has hidden rows, should be rewritten.
    pub fn due(&self, segment: ObjectId, ceiling: Duration, now: i64) -> i64 {
        if self.is_asked_for(segment) {
            return AT_ONCE;
        }
        rows_due(self.since(segment, now).unwrap_or(now), wait_ms(self.within(ceiling)), now)
    }

    /// Those of all segments.
    pub fn deadlines(&self, ceiling: Duration, now: i64) -> Deadlines {
        let wait = wait_ms(self.within(ceiling));
        let mut rows = by_segment(&self.hidden_since, |since| rows_due(since, wait, now));
        if let Some(PurgeRequest::Rewrite(asked)) = &self.request {
            rows.extend(asked.iter().map(|&segment| (segment, AT_ONCE)));
        }
        let tombstones =
            by_segment(&self.tombstones_since, |since| tombstones_due(since, wait, now));
        Deadlines { rows, undated_rows: rows_due(now, wait, now), tombstones }
    }

    /// The date that `segment`, which has hidden rows, passes on when it is rewritten.
    pub fn date_to_pass_on(&self, segment: ObjectId, now: i64) -> i64 {
        if self.is_asked_for(segment) { AT_ONCE } else { self.since(segment, now).unwrap_or(now) }
    }

    /// Notes that tombstones of `segment` may be for rows of that date which are gone.
    pub fn date_tombstones(&mut self, segment: ObjectId, since: i64) {
        match self.tombstones_since.iter_mut().find(|(dated, _)| *dated == segment) {
            Some((_, earlier)) => *earlier = since.min(*earlier),
            None => self.tombstones_since.push((segment, since)),
        }
    }

    /// When `segment` should be rewritten for its tombstones, if it should.
    pub fn tombstones_due(&self, segment: ObjectId, ceiling: Duration, now: i64) -> Option<i64> {
        let &(_, since) = self.tombstones_since.iter().find(|(dated, _)| *dated == segment)?;
        Some(tombstones_due(since, wait_ms(self.within(ceiling)), now))
    }

    /// With all that was deleted before this time due at once.
    pub fn hastened(mut self, before: i64) -> Self {
        let dated = self.hidden_since.iter_mut().chain(&mut self.tombstones_since);
        dated.filter(|(_, since)| *since < before).for_each(|(_, since)| *since = AT_ONCE);
        self
    }

    /// Makes all that it says of the segment `from` apply to its copy.
    pub fn rename(&mut self, from: ObjectId, to: ObjectId) {
        let dated = self.hidden_since.iter_mut().chain(&mut self.tombstones_since);
        let asked = match &mut self.request {
            Some(PurgeRequest::Rewrite(asked)) => &mut asked[..],
            _ => &mut [],
        };
        let segments = dated.map(|(segment, _)| segment).chain(asked);
        segments.filter(|segment| **segment == from).for_each(|segment| *segment = to);
    }

    fn is_asked_for(&self, segment: ObjectId) -> bool {
        matches!(&self.request, Some(PurgeRequest::Rewrite(asked)) if asked.contains(&segment))
    }

    /// What `hidden_since` should be, if just these segments have hidden rows.
    pub fn dates_of(&self, segments: &[ObjectId], now: i64) -> Vec<(ObjectId, i64)> {
        let dates = by_segment(&self.hidden_since, |since| now.min(since));
        segments
            .iter()
            .map(|&segment| (segment, dates.get(&segment).copied().unwrap_or(now)))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEGMENT: ObjectId = ObjectId(1);
    const CEILING: Duration = Duration::from_secs(100);

    #[test]
    fn a_date_is_kept_unless_it_lies_in_the_future() {
        let dated = Purging { hidden_since: vec![(SEGMENT, 5_000)], ..Purging::default() };
        let both = [SEGMENT, ObjectId(2)];
        assert_eq!(dated.dates_of(&both, 9_000), [(SEGMENT, 5_000), (ObjectId(2), 9_000)]);
        assert_eq!(dated.dates_of(&[SEGMENT], 1_000), [(SEGMENT, 1_000)]);
        assert_eq!(dated.due(SEGMENT, CEILING, 9_000), 55_000);
        assert_eq!(dated.due(SEGMENT, CEILING, 1_000), 51_000);
    }

    #[test]
    fn the_deadlines_of_all_segments_are_those_of_each() {
        let dates =
            [(1, 5_000), (2, AT_ONCE), (3, 20_000), (1, 7_000)].map(|(id, at)| (ObjectId(id), at));
        for request in [None, Some(PurgeRequest::Rewrite(vec![ObjectId(3), ObjectId(4)]))] {
            let (hidden_since, tombstones_since) = (dates.into(), dates[1..].into());
            let purging = Purging { hidden_since, tombstones_since, request, ..Purging::default() };
            let deadlines = purging.deadlines(CEILING, 9_000);
            for segment in (0..5).map(ObjectId) {
                assert_eq!(deadlines.of_rows(segment), purging.due(segment, CEILING, 9_000));
                assert_eq!(
                    deadlines.of_tombstones(segment),
                    purging.tombstones_due(segment, CEILING, 9_000)
                );
            }
        }
    }

    #[test]
    fn a_namespace_can_shorten_the_wait_but_not_lengthen_it() {
        let within = |it| Purging { within: Some(Duration::from_secs(it)), ..Purging::default() };
        assert_eq!(within(10).due(SEGMENT, CEILING, 0), 5_000);
        assert_eq!(within(1_000).due(SEGMENT, CEILING, 0), 50_000);
    }
}
