//! The best rows so far, and the score that a row needs to join them.
//!
//! No row is dropped that scores as well as the answer's last, so ties can be broken by id. Every row of a
//! namespace may tie, so such rows are kept as bare numbers, and charged to the query.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshet_governor::Scratch;
use freshet_model::Worth;
use freshet_vector::Part;

use crate::query::rows::Place;

/// Covers the rounding by which a sum may differ when it is added up in another order.
const ROUNDING_SLACK: f64 = 1.0 + 1e-9;
/// The rows are thinned out once there are this many more than twice those that are wanted.
const SPARE_ROWS: usize = 256;
/// A row's number, in a list that doubles as it grows.
pub(super) const TIED_ROW_BYTES: u64 = 2 * size_of::<u32>() as u64;

/// The best rows so far, of all parts.
pub(super) struct Best {
    count: usize,
    /// The bits of the best `count` scores, which order as the scores do.
    scores: BinaryHeap<Reverse<u64>>,
    /// A row must score this much to be kept.
    threshold: f64,
    /// A row whose bound is no more than this cannot, however its score is rounded.
    hopeless: f64,
    rows: Vec<(Worth, Place)>,
    /// Those that scored as the last of the best `count`, when the rows were last thinned out.
    tied: Option<Tied>,
    tied_memory: Scratch,
    /// The bits of the highest threshold that any thread has reached, if several search at once.
    shared: Option<Arc<AtomicU64>>,
}

/// Rows that have one score.
pub(super) struct Tied {
    pub score: Worth,
    pub rows: BTreeMap<Part, Vec<u32>>,
}

impl Tied {
    fn push(&mut self, place: Place, memory: &mut Scratch) {
        memory.grow(TIED_ROW_BYTES);
        self.rows.entry(place.part).or_default().push(place.row);
    }
}

impl Best {
    pub fn new(count: usize, takes_zeros: bool) -> Self {
        let threshold = if takes_zeros { 0.0 } else { f64::from_bits(1) };
        Self {
            count,
            scores: BinaryHeap::new(),
            threshold,
            hopeless: below(threshold),
            rows: Vec::new(),
            tied: None,
            tied_memory: Scratch::default(),
            shared: None,
        }
    }

    /// Makes it one of several for the same answer, which all raise the `shared` threshold and obey it.
    pub fn sharing(mut self, shared: Arc<AtomicU64>) -> Self {
        self.shared = Some(shared);
        self.raise_threshold(0);
        self
    }

    fn raise_threshold(&mut self, bits: u64) {
        let own = bits.max(self.threshold.to_bits());
        let shared = self.shared.as_ref().map_or(0, |it| it.fetch_max(own, Relaxed));
        self.threshold = f64::from_bits(own.max(shared));
        self.hopeless = below(self.threshold);
    }

    /// Takes in the [result](Self::finish) of another.
    pub fn absorb(&mut self, (rows, tied): (Vec<(Worth, Place)>, Option<Tied>)) {
        rows.into_iter().for_each(|(worth, place)| self.offer(worth, place));
        let Some(Tied { score, rows }) = tied else { return };
        for (part, rows) in rows {
            rows.into_iter().for_each(|row| self.offer(score, Place { part, row }));
        }
    }

    #[inline]
    pub fn could_take(&self, bound: f64) -> bool {
        bound > self.hopeless
    }

    /// A leaf must be worth more than this to a row whose other leaves are worth at most `rest`.
    pub fn needs_beside(&self, rest: f64) -> f64 {
        self.hopeless - rest * ROUNDING_SLACK
    }

    pub fn offer(&mut self, worth: Worth, place: Place) {
        let score = worth.to_f64();
        if score < self.threshold {
            return;
        }
        if self.rows.len() >= 2 * self.count + SPARE_ROWS {
            self.thin_out();
        }
        match &mut self.tied {
            Some(tied) if worth == tied.score => return tied.push(place, &mut self.tied_memory),
            // The threshold is a float, and so lets through rows that differ beyond it.
            Some(tied) if worth < tied.score => return,
            _ => self.rows.push((worth, place)),
        }
        self.scores.push(Reverse(score.to_bits()));
        if self.scores.len() > self.count {
            self.scores.pop();
        }
        let last = self.scores.peek().filter(|_| self.scores.len() == self.count);
        self.raise_threshold(last.map_or(0, |Reverse(bits)| *bits));
    }

    /// Leaves only the rows that are better than the last of the best `count`, and moves its equals to `tied`.
    fn thin_out(&mut self) {
        self.rows.retain(|(score, _)| score.to_f64() >= self.threshold);
        self.rows.sort_unstable_by(|left, right| {
            right.0.partial_cmp(&left.0).expect("no score is NaN").then(left.1.cmp(&right.1))
        });
        // With fewer rows than that, those that were tied are still needed.
        let Some(&(last, _)) = self.rows.get(self.count.saturating_sub(1)) else { return };
        self.tied_memory = Scratch::default();
        let tied = self.tied.insert(Tied { score: last, rows: BTreeMap::new() });
        let better = self.rows.partition_point(|(score, _)| *score > last);
        for (_, place) in self.rows.drain(better..).take_while(|(score, _)| *score == last) {
            tied.push(place, &mut self.tied_memory);
        }
    }

    /// The rows that are certain of a place, best first and then in order of place, and those that tie
    /// for the rest, in ascending order.
    pub fn finish(mut self) -> (Vec<(Worth, Place)>, Option<Tied>) {
        self.thin_out();
        self.tied.iter_mut().flat_map(|it| it.rows.values_mut()).for_each(|it| it.sort_unstable());
        (self.rows, self.tied)
    }
}

/// It leaves room for a score, or each part of one, that is rounded up to 32 bits.
fn below(threshold: f64) -> f64 {
    let bound = f64::from((threshold as f32).next_down().next_down()) / ROUNDING_SLACK;
    // No rounding makes anything of zero. While a row without any leaf has a chance, every row is scored.
    if threshold > 0.0 { bound.max(0.0) } else { bound }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_without_any_term_are_hopeless_from_the_start_unless_zeros_are_wanted() {
        assert_eq!([false, true].map(|zeros| Best::new(10, zeros).could_take(0.0)), [false, true]);
        assert!(Best::new(10, false).could_take(f64::from_bits(1)));
    }
}
