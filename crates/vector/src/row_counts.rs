//! How many rows each thread has scored and re-ranked: a measure of work that needs no clock.

use std::cell::Cell;

thread_local! {
    static COUNTS: Cell<RowCounts> = const { Cell::new(RowCounts { scored: 0, reranked: 0 }) };
}

/// Running totals of the rows that searches have looked at.
#[derive(Clone, Copy, Debug, Default)]
pub struct RowCounts {
    /// Rows whose distance was estimated from their codes.
    pub scored: u64,
    /// Rows whose distance was measured from their full vectors.
    pub reranked: u64,
}

impl RowCounts {
    /// The totals since the calling thread started.
    pub fn of_this_thread() -> Self {
        COUNTS.get()
    }

    /// What has been added since the totals were `earlier`.
    pub fn since(self, earlier: Self) -> Self {
        Self { scored: self.scored - earlier.scored, reranked: self.reranked - earlier.reranked }
    }

    pub(crate) fn add_scored(rows: usize) {
        COUNTS.with(|counts| {
            counts.update(|before| Self { scored: before.scored + rows as u64, ..before });
        });
    }

    pub(crate) fn add_reranked(rows: usize) {
        COUNTS.with(|counts| {
            counts.update(|before| Self { reranked: before.reranked + rows as u64, ..before });
        });
    }
}
