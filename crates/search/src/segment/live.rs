//! A segment as one snapshot sees it: with the rows that newer writes replaced or deleted hidden.

use std::sync::Arc;

use super::Segment;
use crate::Hidden;

/// A segment, and which of its rows newer writes hide.
#[derive(Clone)]
pub(crate) struct LiveSegment {
    pub segment: Arc<Segment>,
    pub hidden: Hidden,
    /// The logical size of those rows.
    hidden_bytes: u64,
}

impl LiveSegment {
    pub fn new(segment: Arc<Segment>) -> Self {
        Self::hiding(segment, Hidden::default())
    }

    pub fn hiding(segment: Arc<Segment>, hidden: Hidden) -> Self {
        let hidden_bytes = hidden.rows().map(|row| segment.logical_bytes_of(row)).sum();
        Self { segment, hidden, hidden_bytes }
    }

    pub fn hide(&mut self, row: u32) {
        if !self.hidden.contains(row) {
            self.flip(row);
        }
    }

    /// Hides `row` if it is live, and the reverse.
    pub fn flip(&mut self, row: u32) {
        let bytes = self.segment.logical_bytes_of(row);
        match self.hidden.contains(row) {
            true => self.hidden_bytes -= bytes,
            false => self.hidden_bytes += bytes,
        }
        self.hidden.flip(row);
    }

    pub fn live_rows(&self) -> u32 {
        self.segment.rows() - self.hidden.count()
    }

    /// That of its live rows.
    pub fn logical_bytes(&self) -> u64 {
        match self.live_rows() {
            // A mean is rounded down, and would leave a rest.
            0 => 0,
            _ => self.segment.logical_bytes().saturating_sub(self.hidden_bytes),
        }
    }
}
