//! Finds the best rows of one segment or chunk by block-max MAXSCORE.
//!
//! Rows are taken a window at a time. In each, the leaves with the lowest bounds, which together
//! could not lift a row into the answer, are *optional*. Only rows that have one of the other leaves
//! are candidates, and an optional list is decoded only where a candidate may still need it.
//!
//! No row is dropped that scores as well as the answer's last, so ties can be broken by id.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use freshet_format::Damaged;
use freshet_vector::Part;

use super::formula::{Formula, TermScorer};
use crate::bitmap;
use crate::index::text::{Cursor, List, Posting};
use crate::query::rows::Place;

const WINDOW_WORDS: usize = 32;
const WINDOW_ROWS: u32 = WINDOW_WORDS as u32 * 64;
/// Covers the rounding by which a sum may differ when it is added up in another order.
const ROUNDING_SLACK: f64 = 1.0 + 1e-9;

/// The best rows so far, of all parts.
pub(super) struct Best {
    count: usize,
    /// The bits of the best `count` scores, which order as the scores do.
    scores: BinaryHeap<Reverse<u32>>,
    /// A row must score this much to be kept.
    threshold: f32,
    rows: Vec<(f32, Place)>,
}

impl Best {
    pub fn new(count: usize) -> Self {
        let least_positive = f32::from_bits(1);
        Self { count, scores: BinaryHeap::new(), threshold: least_positive, rows: Vec::new() }
    }

    fn could_take(&self, bound: f64) -> bool {
        (bound * ROUNDING_SLACK) as f32 >= self.threshold
    }

    fn offer(&mut self, score: f64, place: Place) {
        let score = (score as f32).min(f32::MAX);
        if score < self.threshold {
            return;
        }
        if self.rows.len() == self.rows.capacity() {
            self.rows.retain(|(score, _)| *score >= self.threshold);
            self.rows.reserve(self.rows.len());
        }
        self.rows.push((score, place));
        self.scores.push(Reverse(score.to_bits()));
        if self.scores.len() > self.count {
            self.scores.pop();
        }
        if let Some(Reverse(last)) = self.scores.peek().filter(|_| self.scores.len() == self.count)
        {
            self.threshold = f32::from_bits(*last);
        }
    }

    /// The best `count` and all that tie with the last, best first and then in order of place.
    pub fn finish(mut self) -> Vec<(f32, Place)> {
        self.rows.retain(|(score, _)| *score >= self.threshold);
        self.rows.sort_unstable_by_key(|(score, place)| (Reverse(score.to_bits()), *place));
        self.rows
    }
}

/// What one leaf of a formula is worth in each row of one part.
#[derive(Clone, Copy)]
pub(super) enum Leaf<'a> {
    Term(&'a List, TermScorer),
    /// A set of rows, and the weight of each.
    Filter(&'a [u64], f64),
}

/// Walks forward through a leaf.
enum Walker<'a> {
    Term(Cursor<'a>, TermScorer),
    Filter(&'a [u64], f64),
}

impl<'a> Walker<'a> {
    fn new(leaf: Leaf<'a>) -> Self {
        match leaf {
            Leaf::Term(list, scorer) => Self::Term(Cursor::new(list), scorer),
            Leaf::Filter(set, weight) => Self::Filter(set, weight),
        }
    }

    /// No row among `rows` is worth more.
    fn bound(&mut self, rows: &Range<u32>) -> f64 {
        match self {
            Self::Term(cursor, scorer) => cursor
                .groups(rows)
                .map(|group| scorer.score(group.max_frequency, group.min_length))
                .fold(0.0, f64::max),
            Self::Filter(set, _) if bitmap::is_empty(words_of(set, rows)) => 0.0,
            Self::Filter(_, weight) => *weight,
        }
    }

    /// Calls `visit` with each of `rows` that has the leaf, and its worth.
    fn visit(&mut self, rows: Range<u32>, mut visit: impl FnMut(u32, f64)) -> Result<(), Damaged> {
        match self {
            Self::Term(cursor, scorer) => {
                let score = |it: Posting| visit(it.row, scorer.score(it.frequency, it.length));
                cursor.visit(rows, score)?;
            }
            Self::Filter(set, weight) => {
                rows.filter(|row| bitmap::contains(set, *row)).for_each(|row| visit(row, *weight));
            }
        }
        Ok(())
    }

    fn value(&mut self, row: u32) -> Result<f64, Damaged> {
        let mut value = 0.0;
        self.visit(row..row + 1, |_, found| value = found).map(|()| value)
    }
}

fn words_of<'a>(set: &'a [u64], rows: &Range<u32>) -> &'a [u64] {
    &set[rows.start as usize / 64..bitmap::words_for(rows.end)]
}

/// The search of one part.
pub(super) struct MaxScore<'a> {
    formula: &'a Formula,
    part: Part,
    /// One of each for every leaf: to bound rows with, and to score exactly the few that remain.
    bounding: Vec<Walker<'a>>,
    scoring: Vec<Walker<'a>>,
    values: Vec<f64>,
    /// The sum of the leaves so far, for each row of the window.
    sums: Vec<f64>,
}

impl<'a> MaxScore<'a> {
    pub fn new(formula: &'a Formula, part: Part, leaves: &[Leaf<'a>]) -> Self {
        let walkers = || leaves.iter().copied().map(Walker::new).collect();
        let (values, sums) = (vec![0.0; leaves.len()], Vec::new());
        Self { formula, part, bounding: walkers(), scoring: walkers(), values, sums }
    }

    /// Offers to `best` each row of the set `allowed` that could belong there.
    pub fn run(&mut self, allowed: &[u64], best: &mut Best) -> Result<(), Damaged> {
        for (words, start) in allowed.chunks(WINDOW_WORDS).zip((0..).step_by(WINDOW_ROWS as usize))
        {
            if !bitmap::is_empty(words) {
                self.search_window(start..start + words.len() as u32 * 64, words, best)?;
            }
        }
        Ok(())
    }

    fn search_window(
        &mut self,
        rows: Range<u32>,
        allowed: &[u64],
        best: &mut Best,
    ) -> Result<(), Damaged> {
        let bounds = self.bounding.iter_mut().map(|walker| walker.bound(&rows)).zip(0..);
        let mut leaves: Vec<(f64, usize)> = bounds.filter(|(bound, _)| *bound > 0.0).collect();
        leaves.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
        // Each bound becomes that of its leaf and all lesser ones together.
        (1..leaves.len()).for_each(|index| leaves[index].0 += leaves[index - 1].0);
        let (optional, essential) =
            leaves.split_at(leaves.partition_point(|(bound, _)| !best.could_take(*bound)));
        if essential.is_empty() {
            return Ok(());
        }

        let mut candidates = [0; WINDOW_WORDS];
        self.sums.clear();
        self.sums.resize(rows.len(), 0.0);
        for (_, leaf) in essential {
            self.bounding[*leaf].visit(rows.clone(), |row, value| {
                self.sums[(row - rows.start) as usize] += value;
                bitmap::set(&mut candidates, row - rows.start);
            })?;
        }
        bitmap::intersect(&mut candidates, allowed);
        bitmap::ones(&candidates).try_for_each(|offset| {
            self.consider(rows.start + offset, self.sums[offset as usize], optional, best)
        })
    }

    /// Adds the `optional` leaves to a candidate's `sum`, greatest first, while it has a chance.
    fn consider(
        &mut self,
        row: u32,
        mut sum: f64,
        optional: &[(f64, usize)],
        best: &mut Best,
    ) -> Result<(), Damaged> {
        for (rest, leaf) in optional.iter().rev() {
            if !best.could_take(sum + rest) {
                return Ok(());
            }
            sum += self.bounding[*leaf].value(row)?;
        }
        if best.could_take(sum) {
            for (value, walker) in self.values.iter_mut().zip(&mut self.scoring) {
                *value = walker.value(row)?;
            }
            best.offer(self.formula.evaluate(&self.values), Place { part: self.part, row });
        }
        Ok(())
    }
}
