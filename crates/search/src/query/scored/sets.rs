//! A filter's matches as one bitmap for each part of a snapshot.

use freshet_format::ReadError;

use crate::Snapshot;
use crate::filter::SegmentFilter;
use crate::predicate::Prepared;

/// The live rows that pass a filter in each part. Segments count first, and then chunks.
pub(super) struct Sets {
    in_segments: Vec<Vec<u64>>,
    /// The chunks' sets end to end, where each starts, and where the last ends.
    in_tail: Vec<u64>,
    starts: Vec<usize>,
}

impl Sets {
    pub fn new(
        snapshot: &Snapshot,
        filter: Option<&Prepared>,
        selections: &[SegmentFilter],
    ) -> Result<Self, ReadError> {
        let mut sets = Self { in_segments: Vec::new(), in_tail: Vec::new(), starts: vec![0] };
        for (selection, live) in selections.iter().zip(snapshot.live_segments()) {
            sets.in_segments.push(selection.matches(live)?.to_bitmap());
        }
        for (_, set) in snapshot.select_in_tail(filter)?.by_chunk(snapshot.tail()) {
            sets.in_tail.extend_from_slice(set);
            sets.starts.push(sets.in_tail.len());
        }
        Ok(sets)
    }

    pub fn of(&self, part: usize) -> &[u64] {
        match part.checked_sub(self.in_segments.len()) {
            Some(chunk) => &self.in_tail[self.starts[chunk]..self.starts[chunk + 1]],
            None => &self.in_segments[part],
        }
    }
}
