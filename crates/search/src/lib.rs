//! Snapshots, segments, the tail and query execution, with no I/O.
//!
//! A [`Snapshot`] is a list of [`Segment`]s and a tail of [`Chunk`]s; a [`Search`] answers one query
//! from it. Indexers [`fold`] log entries into segments and [`merge`] segments into fewer.
//!
//! Whatever takes a [`Reader`](freshet_format::Reader) may stop with
//! [`Missing`](freshet_format::ReadError::Missing), and is then called again.

mod bitmap;
mod blocks;
mod dictionary;
mod filter;
mod hidden;
mod index;
mod key;
mod postings;
mod predicate;
mod query;
mod row;
mod scan;
mod segment;
mod snapshot;
mod tail;
mod validate;

use std::ops::Range;

use freshet_format::Round;
pub use hidden::Hidden;
pub use query::Search;
pub use segment::{
    Built, Front, Purpose, Segment, SegmentInfo, Share, Split, check, fold, merge, ranges_to_open,
    share_count,
};
pub use snapshot::Snapshot;
pub use tail::Chunk;

/// Sorts `ranges`, and joins those that overlap or touch.
fn coalesce<T: Ord>(ranges: &mut Vec<Range<T>>) {
    ranges.sort_by(|left, right| left.start.cmp(&right.start));
    ranges.dedup_by(|next, kept| {
        let joins = next.start <= kept.end;
        if joins && next.end > kept.end {
            std::mem::swap(&mut next.end, &mut kept.end);
        }
        joins
    });
}

/// The share of `bytes` that `live_rows` out of `rows` take, if all rows are alike.
fn prorate(bytes: u64, live_rows: u32, rows: u32) -> u64 {
    (u128::from(bytes) * u128::from(live_rows) / u128::from(rows.max(1))) as u64
}
