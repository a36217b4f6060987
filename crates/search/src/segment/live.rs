//! A segment as one snapshot sees it: with the rows that newer writes replaced or deleted hidden.

use std::sync::Arc;

use super::Segment;
use crate::Hidden;

/// A segment, and which of its rows newer writes hide.
#[derive(Clone)]
pub(crate) struct LiveSegment {
    pub segment: Arc<Segment>,
    pub hidden: Hidden,
}

impl LiveSegment {
    pub fn new(segment: Arc<Segment>) -> Self {
        Self { segment, hidden: Hidden::default() }
    }

    pub fn live_rows(&self) -> u32 {
        self.segment.rows() - self.hidden.count()
    }
}
