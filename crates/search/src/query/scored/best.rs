//! The best rows so far, and the score that a row needs to join them.
//!
//! No row is dropped that scores as well as the answer's last, so ties can be broken by id.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use freshet_model::Worth;

use crate::query::rows::Place;

/// Covers the rounding by which a sum may differ when it is added up in another order.
const ROUNDING_SLACK: f64 = 1.0 + 1e-9;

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
        if self.rows.len() == self.rows.capacity() {
            self.rows.retain(|(score, _)| score.to_f64() >= self.threshold);
            self.rows.reserve(self.rows.len());
        }
        self.rows.push((worth, place));
        self.scores.push(Reverse(score.to_bits()));
        if self.scores.len() > self.count {
            self.scores.pop();
        }
        if let Some(Reverse(last)) = self.scores.peek().filter(|_| self.scores.len() == self.count)
        {
            self.threshold = f64::from_bits(*last);
            self.hopeless = below(self.threshold);
        }
    }

    /// The best `count` and all that tie with the last, best first and then in order of place.
    pub fn finish(mut self) -> Vec<(Worth, Place)> {
        self.rows.retain(|(score, _)| score.to_f64() >= self.threshold);
        self.rows.sort_unstable_by(|left, right| {
            right.0.partial_cmp(&left.0).expect("no score is NaN").then(left.1.cmp(&right.1))
        });
        // The threshold is a float, so rows that differ beyond it have all been kept.
        if let Some(&(last, _)) = self.rows.get(self.count.saturating_sub(1)) {
            self.rows.retain(|(score, _)| *score >= last);
        }
        self.rows
    }
}

/// It leaves room for a score, or each part of one, that is rounded up to 32 bits.
fn below(threshold: f64) -> f64 {
    f64::from((threshold as f32).next_down().next_down()) / ROUNDING_SLACK
}
