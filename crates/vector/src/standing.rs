//! Which rows an approximate search returns. The choice does not depend on how many rows are asked for,
//! so the pages of one ranking neither repeat nor skip a row.
//!
//! A search measures a row if its estimate could put it in the answer. A row whose estimate is far too
//! high is thus missed by a shallow search, and found by a deeper one. If that one ranked it by its
//! distance, it would land on a page that has already been served, and push another row onto the next.
//!
//! So each row has a *floor*: the least radius of an answer at which it is sure to be measured. Its
//! *standing* is its distance or its floor, whichever is greater, and a search returns the rows of least
//! standing. A row that was not measured has a floor beyond the answer, and would have lost anyway. So
//! it does not matter which further rows are measured, nor in what order.
//!
//! For nearly every row the standing is the distance. A row that the answer's first row
//! [admits](crate::shortlist) gets no floor from its code. A search of only some segments cannot know the
//! first row of all, so it gives such a row a [`Fallback`](crate::Fallback) for the merger to apply.
//!
//! The [sieve](crate::sieve) gives a floor too. No floor depends on what is in memory.

/// The least radii at which a row is sure to be measured. All are 0 if no code was asked.
#[derive(Clone, Copy, Default)]
pub struct Floors {
    /// That of the answer's last row.
    pub usual: f64,
    /// That of its first row. It is no greater.
    pub beside_first: f64,
    /// That of the last row, for the sieve to let it reach its code.
    pub sieve: f64,
}
