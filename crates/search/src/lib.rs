//! Answers queries over a namespace's documents, and builds the indexes for that. It does no I/O.
//!
//! Most documents are in [`Segment`]s: immutable, indexed objects in the bucket. The latest writes
//! are only in the log, and are held in memory as the *tail*, one [`Chunk`] for each log entry. A
//! [`Snapshot`] is the two together, and a [`Search`] answers one query from one snapshot. Indexers
//! [`fold`] log entries into a segment, and [`merge`] segments into fewer.
//!
//! A segment may be far larger than memory, yet a query whose data is in memory should not pay for
//! asynchronous code. So everything here is synchronous and reads through a
//! [`Reader`](freshet_format::Reader). If blocks are not at hand, it notes all that it can tell it
//! will need, and stops with [`Missing`](freshet_format::ReadError::Missing). The caller fetches
//! them together and calls again. Each such *round* may be a trip to the bucket, so rounds are kept few.
//!
//! Start at `snapshot`, then `index` for the kinds of index, and `query` for how they are used.

mod bitmap;
mod blocks;
mod corpus;
mod delta;
mod dictionary;
mod doubt;
mod filter;
mod hidden;
mod index;
mod key;
mod postings;
mod predicate;
mod query;
mod readiness;
mod row;
mod scan;
mod segment;
mod snapshot;
mod survey;
mod tail;
mod validate;

use std::ops::Range;

pub use freshet_vector::{Bound, Rotation};

pub use delta::Delta;
pub use doubt::{Doubt, Widened};
use freshet_format::Round;
pub use hidden::{Checkpoint, Hidden};
pub use index::text::{text_bytes, text_room_bytes};
pub use query::partial::{
    Counting, Hit, Merged, PartSearch, Partial, Proximity, Seat, Shortlist, Statistics,
};
pub use query::{Profiler, Search, TestedRows};
pub use readiness::check_text_is_indexed;
pub use segment::{
    Built, Front, IdLookups, Purpose, Segment, SegmentInfo, Share, Split, TextSource, check, fold,
    fold_within, merge, merge_with, ranges_to_open, share_count,
};
pub use snapshot::Snapshot;
pub use tail::Chunk;

/// Sorts `ranges`, and joins those that overlap or touch.
fn coalesce<T: Ord>(ranges: &mut Vec<Range<T>>) {
    let joined = coalesce_in_place(ranges);
    ranges.truncate(joined);
}

/// The same, with the result at the front of `ranges`. Gives its length.
fn coalesce_in_place<T: Ord>(ranges: &mut [Range<T>]) -> usize {
    ranges.sort_by(|left, right| left.start.cmp(&right.start));
    let mut joined = 0;
    for index in 0..ranges.len() {
        let (before, rest) = ranges.split_at_mut(index);
        match before[..joined].last_mut() {
            Some(last) if rest[0].start <= last.end => {
                if rest[0].end > last.end {
                    std::mem::swap(&mut rest[0].end, &mut last.end);
                }
            }
            _ => {
                ranges.swap(joined, index);
                joined += 1;
            }
        }
    }
    joined
}

/// The share of `bytes` that `live_rows` out of `rows` take, if all rows are alike.
fn prorate(bytes: u64, live_rows: u32, rows: u32) -> u64 {
    (u128::from(bytes) * u128::from(live_rows) / u128::from(rows.max(1))) as u64
}
