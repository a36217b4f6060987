//! How many rows each thread has scored and re-ranked: a measure of work that needs no clock.

use std::cell::Cell;

thread_local! {
    static COUNTS: Cell<RowCounts> = const { Cell::new(RowCounts::NONE) };
}

/// Running totals of the rows that searches have looked at.
#[derive(Clone, Copy, Debug)]
pub struct RowCounts {
    /// Signs that were read from sieves.
    pub signs: u64,
    /// Rows and centroids whose distance was estimated from their codes.
    pub scored: u64,
    /// Of those, the centroids.
    pub centroids: u64,
    /// Rows whose distance was measured from their full vectors.
    pub reranked: u64,
}

impl RowCounts {
    /// No work at all.
    pub const NONE: Self = Self { signs: 0, scored: 0, centroids: 0, reranked: 0 };

    /// The totals since the calling thread started.
    pub fn of_this_thread() -> Self {
        COUNTS.get()
    }

    /// What has been added since the totals were `earlier`.
    pub fn since(self, earlier: Self) -> Self {
        Self {
            signs: self.signs - earlier.signs,
            scored: self.scored - earlier.scored,
            centroids: self.centroids - earlier.centroids,
            reranked: self.reranked - earlier.reranked,
        }
    }

    /// Adds `rows` to the `total` of this thread.
    #[inline]
    pub(crate) fn add(total: fn(&mut Self) -> &mut u64, rows: usize) {
        let mut counts = COUNTS.get();
        *total(&mut counts) += rows as u64;
        COUNTS.set(counts);
    }
}
