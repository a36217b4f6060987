//! Whether a follower's query is searched while its question is on its way. No clock or I/O.
//!
//! That search is thrown away if the owner turns out to have applied more. It seldom has, unless questions
//! take nearly as long as the time between its entries. So a follower goes by its recent queries, each of
//! which shows whether a head start was or would have been of use. See `journal/beside-the-proof.md`.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

/// A query that was behind outweighs so many that were not. So at most about one search in six is wasted.
const WEIGHT_OF_BEHIND: u8 = 5;
/// One entry leaves several queries behind, which is no reason to stop.
const TOLERATED: u8 = 4 * WEIGHT_OF_BEHIND;
const MOST_REMEMBERED: u8 = 2 * TOLERATED;

/// How far the queries that were behind outweigh the others.
#[derive(Default)]
pub(super) struct HeadStarts(AtomicU8);

impl HeadStarts {
    pub fn are_of_use(&self) -> bool {
        self.0.load(Relaxed) <= TOLERATED
    }

    /// Notes whether the replica had all that a query needed when that came. Concurrent calls may lose one.
    pub fn note(&self, was_fresh: bool) {
        let weight = self.0.load(Relaxed);
        let weight = if was_fresh { weight.saturating_sub(1) } else { weight + WEIGHT_OF_BEHIND };
        self.0.store(weight.min(MOST_REMEMBERED), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 1,000 queries get a head start, if the first `behind` of every 20 are behind.
    fn given(head_starts: &HeadStarts, behind: usize) -> usize {
        let is_given = |query: &usize| {
            let is_given = head_starts.are_of_use();
            head_starts.note(query % 20 >= behind);
            is_given
        };
        (0..1_000).filter(is_given).count()
    }

    #[test]
    fn head_starts_stop_while_many_are_wasted_and_then_come_back() {
        let head_starts = &HeadStarts::default();
        assert_eq!(given(head_starts, 3), 1_000);
        assert!(given(head_starts, 8) < 10);
        assert!(given(head_starts, 0) > 970);
    }
}
