//! Describing some of a snapshot's segments to another node, with exactly the rows that are hidden in them.
//!
//! A hundred million rows have megabytes of such bitmaps, and a commit changes a few hundred bits. So
//! the description is a difference from a *base*: any earlier snapshot that both nodes still have.

use std::sync::Arc;

use freshet_format::Damaged;
use freshet_model::Schema;
use serde::{Deserialize, Serialize};

use crate::blocks::ensure;
use crate::segment::LiveSegment;
use crate::{Hidden, Segment, SegmentInfo, Snapshot};

/// A listed row takes about as many bits as this many rows of a bitmap.
const BITS_PER_LISTED_ROW: u32 = 40;
/// A bitmap's smallest page is larger than a list of this many.
const ALWAYS_LISTED_ROWS: u32 = 32;

/// What turns a base into another snapshot that has no tail.
#[derive(Serialize, Deserialize)]
pub struct Delta {
    /// `None` if it is the base's.
    schema: Option<Arc<Schema>>,
    segments: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
enum Entry {
    /// The base's segment at this place, with the rows that are hidden in just one of the two.
    Kept(usize, Vec<u32>),
    New(Box<SegmentInfo>, Hidden),
}

impl Delta {
    /// The base may be older or newer than the `target`, or unrelated to it.
    pub fn between(base: Option<&Snapshot>, target: &Snapshot) -> Self {
        assert!(target.chunks().next().is_none(), "a tail is searched only where it is");
        let known = base.map_or(&[][..], Snapshot::live_segments);
        let entry = |LiveSegment { segment, hidden, .. }: &LiveSegment| {
            let most_listed = ALWAYS_LISTED_ROWS.max(segment.rows() / BITS_PER_LISTED_ROW);
            let is_near = |it: &LiveSegment| {
                Arc::ptr_eq(&it.segment, segment)
                    && it.hidden.count().abs_diff(hidden.count()) <= most_listed
            };
            let Some(place) = known.iter().position(is_near) else {
                return Entry::New(Box::new(segment.info().clone()), hidden.clone());
            };
            let before = &known[place].hidden;
            Entry::Kept(place, [hidden.beyond(before), before.beyond(hidden)].concat())
        };
        let has_schema = base.is_some_and(|base| Arc::ptr_eq(base.schema(), target.schema()));
        Self {
            schema: (!has_schema).then(|| target.schema().clone()),
            segments: target.live_segments().iter().map(entry).collect(),
        }
    }

    /// Whether two snapshots share their schema, segments and hidden rows in memory, and so are equal.
    pub fn is_none_between(one: &Snapshot, other: &Snapshot) -> bool {
        let (ours, theirs) = (one.live_segments(), other.live_segments());
        let is_shared = |(ours, theirs): (&LiveSegment, &LiveSegment)| {
            Arc::ptr_eq(&ours.segment, &theirs.segment)
                && ours.hidden.is_shared_with(&theirs.hidden)
        };
        Arc::ptr_eq(one.schema(), other.schema())
            && ours.len() == theirs.len()
            && ours.iter().zip(theirs).all(is_shared)
    }

    /// The segments that it does not take from the base.
    pub fn new_segments(&self) -> impl Iterator<Item = &SegmentInfo> {
        self.segments.iter().filter_map(|entry| match entry {
            Entry::New(info, _) => Some(&**info),
            Entry::Kept(..) => None,
        })
    }

    /// The target, given the same `base`, and the [new segments](Self::new_segments) among those `opened`.
    pub fn apply(
        self,
        base: Option<&Snapshot>,
        opened: &[Arc<Segment>],
    ) -> Result<Snapshot, Damaged> {
        let lacking = || Damaged::new("a delta refers to what is not there");
        let mut segments = Vec::with_capacity(self.segments.len());
        for entry in self.segments {
            segments.push(match entry {
                Entry::Kept(place, rows) => {
                    let kept = base.and_then(|base| base.live_segments().get(place));
                    let mut live = kept.ok_or_else(lacking)?.clone();
                    ensure(rows.iter().all(|row| *row < live.segment.rows()), "no such row")?;
                    rows.into_iter().for_each(|row| live.flip(row));
                    live
                }
                Entry::New(info, hidden) => {
                    let segment = opened.iter().find(|it| *it.info() == *info);
                    ensure(hidden.fits(info.rows), "no such row")?;
                    LiveSegment::hiding(segment.ok_or_else(lacking)?.clone(), hidden)
                }
            });
        }
        let schema = self.schema.or_else(|| Some(base?.schema().clone()));
        Ok(Snapshot::of_segments(schema.ok_or_else(lacking)?, segments))
    }
}
