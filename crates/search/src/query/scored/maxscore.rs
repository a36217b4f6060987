//! Finds the best rows of one segment or chunk by block-max MAXSCORE.
//!
//! Rows are taken a window at a time. In each, the leaves with the lowest bounds, which together
//! could not lift a row into the answer, are *optional*. Only rows that have one of the other leaves
//! are candidates, and an optional list is decoded only where a candidate may still need it.
//!
//! If the formula has no such bounds, or while a row without any leaf could still belong, every row
//! is scored.
//!
//! No row is dropped that scores as well as the answer's last, so ties can be broken by id.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use freshet_format::Damaged;
use freshet_vector::Part;

use super::formula::{Formula, TermScorer};
use crate::bitmap;
use crate::index::text::{Cursor, Lengths, List, RUN_ROWS};
use crate::query::rows::Place;

const WINDOW_WORDS: usize = 64;
const WINDOW_ROWS: u32 = WINDOW_WORDS as u32 * 64;
const _: () = assert!(RUN_ROWS.is_multiple_of(WINDOW_ROWS), "a window's lengths lie in one page");
/// Covers the rounding by which a sum may differ when it is added up in another order.
const ROUNDING_SLACK: f64 = 1.0 + 1e-9;

/// The best rows so far, of all parts.
pub(super) struct Best {
    count: usize,
    /// The bits of the best `count` scores, which order as the scores do.
    scores: BinaryHeap<Reverse<u32>>,
    /// A row must score this much to be kept.
    threshold: f32,
    /// A row whose bound is no more than this cannot, however its score is rounded.
    hopeless: f64,
    rows: Vec<(f32, Place)>,
}

impl Best {
    pub fn new(count: usize, takes_zeros: bool) -> Self {
        let threshold = if takes_zeros { 0.0 } else { f32::from_bits(1) };
        Self {
            count,
            scores: BinaryHeap::new(),
            threshold,
            hopeless: below(threshold),
            rows: Vec::new(),
        }
    }

    fn could_take(&self, bound: f64) -> bool {
        bound > self.hopeless
    }

    fn offer(&mut self, score: f32, place: Place) {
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
            self.hopeless = below(self.threshold);
        }
    }

    /// The best `count` and all that tie with the last, best first and then in order of place.
    pub fn finish(mut self) -> Vec<(f32, Place)> {
        self.rows.retain(|(score, _)| *score >= self.threshold);
        self.rows.sort_unstable_by_key(|(score, place)| (Reverse(score.to_bits()), *place));
        self.rows
    }
}

fn below(threshold: f32) -> f64 {
    f64::from(threshold.next_down()) / ROUNDING_SLACK
}

/// What one leaf of a formula is worth in each row of one part.
#[derive(Clone, Copy)]
pub(super) enum Leaf<'a> {
    Term(&'a List, &'a Lengths, TermScorer),
    /// A set of rows, and the weight of each.
    Filter(&'a [u64], f64),
    /// Each row's worth.
    Function(&'a [f64]),
}

/// Walks forward through a leaf.
enum Walker<'a> {
    Term(Box<Cursor<'a>>, &'a Lengths, TermScorer),
    Filter(&'a [u64], f64),
    Function(&'a [f64]),
}

impl<'a> Walker<'a> {
    fn new(leaf: Leaf<'a>) -> Self {
        match leaf {
            // Most chunks of the tail lack most terms, and those need no cursor.
            Leaf::Term(list, ..) if list.count == 0 => Self::Function(&[]),
            Leaf::Term(list, lengths, scorer) => {
                Self::Term(Box::new(Cursor::new(list)), lengths, scorer)
            }
            Leaf::Filter(set, weight) => Self::Filter(set, weight),
            Leaf::Function(worths) => Self::Function(worths),
        }
    }

    /// No row among `rows` is worth more.
    fn bound(&mut self, rows: &Range<u32>) -> f64 {
        match self {
            Self::Term(cursor, _, scorer) => {
                cursor.groups(rows).map(|(_, group)| scorer.bound(group)).fold(0.0, f64::max)
            }
            Self::Filter(set, _) if bitmap::is_empty(words_of(set, rows)) => 0.0,
            Self::Filter(_, weight) => *weight,
            Self::Function(worths) => within(worths, rows).iter().copied().fold(0.0, f64::max),
        }
    }

    /// Calls `visit` with each of a window's `allowed` rows that has the leaf, and its worth. It may
    /// pass over those in which that is not `enough`.
    #[inline]
    fn visit(
        &mut self,
        rows: Range<u32>,
        allowed: &[u64],
        enough: impl Fn(f64) -> bool,
        mut visit: impl FnMut(u32, f64),
    ) -> Result<(), Damaged> {
        let is_allowed = |row: u32| bitmap::contains(allowed, row % WINDOW_ROWS);
        match self {
            Self::Term(cursor, lengths, scorer) => {
                let lengths = lengths.starting_at(rows.start);
                for (index, _) in cursor.groups(&rows).filter(|it| enough(scorer.bound(it.1))) {
                    let (listed, frequencies) = cursor.decode(index)?;
                    let first = listed.partition_point(|row| *row < rows.start);
                    let end = listed.partition_point(|row| *row < rows.end);
                    for (&row, &frequency) in listed[first..end].iter().zip(&frequencies[first..]) {
                        if is_allowed(row) {
                            visit(row, scorer.score(frequency, lengths.get(row - rows.start)));
                        }
                    }
                }
            }
            Self::Filter(set, weight) => bitmap::ones(words_of(set, &rows))
                .filter(|offset| is_allowed(*offset))
                .for_each(|offset| visit(rows.start + offset, *weight)),
            Self::Function(worths) => {
                within(worths, &rows)
                    .iter()
                    .zip(rows)
                    .filter(|it| is_allowed(it.1))
                    .for_each(|(worth, row)| visit(row, *worth));
            }
        }
        Ok(())
    }

    /// No later call may ask for an earlier row.
    #[inline]
    fn value(&mut self, row: u32) -> Result<f64, Damaged> {
        Ok(match self {
            Self::Term(cursor, lengths, scorer) => match cursor.frequency(row)? {
                0 => 0.0,
                frequency => scorer.score(frequency, lengths.get(row)),
            },
            Self::Filter(set, weight) if bitmap::contains(set, row) => *weight,
            Self::Filter(..) => 0.0,
            Self::Function(worths) => worths.get(row as usize).copied().unwrap_or(0.0),
        })
    }
}

fn words_of<'a>(set: &'a [u64], rows: &Range<u32>) -> &'a [u64] {
    &set[rows.start as usize / 64..bitmap::words_for(rows.end)]
}

fn within<'a>(worths: &'a [f64], rows: &Range<u32>) -> &'a [f64] {
    worths.get(rows.start as usize..worths.len().min(rows.end as usize)).unwrap_or_default()
}

/// The rows that are being searched. One serves all the parts of a search, since it is large.
pub(super) struct Window {
    rows: Range<u32>,
    allowed: [u64; WINDOW_WORDS],
    /// The rows that have an essential leaf, and the sum of those. Both are zero between windows.
    touched: [u64; WINDOW_WORDS],
    sums: Vec<f64>,
    /// The rows that still have a chance, each with the sum of its leaves so far.
    candidates: Vec<(u32, f64)>,
    /// The leaves that any row has, each with its bound, the lowest first.
    leaves: Vec<(f64, usize)>,
}

impl Window {
    pub fn new() -> Self {
        Self {
            rows: 0..0,
            allowed: [0; WINDOW_WORDS],
            touched: [0; WINDOW_WORDS],
            sums: Vec::new(),
            candidates: Vec::new(),
            leaves: Vec::new(),
        }
    }

    /// Makes candidates of the allowed rows in which one leaf alone is `enough`.
    fn list_one(&mut self, leaf: &mut Walker, enough: impl Fn(f64) -> bool) -> Result<(), Damaged> {
        self.candidates.clear();
        leaf.visit(self.rows.clone(), &self.allowed, &enough, |row, worth| {
            if enough(worth) {
                self.candidates.push((row, worth));
            }
        })
    }

    fn add(&mut self, leaf: &mut Walker) -> Result<(), Damaged> {
        self.sums.resize(self.sums.len().max(self.rows.len()), 0.0);
        leaf.visit(
            self.rows.clone(),
            &self.allowed,
            |_| true,
            |row, worth| {
                self.sums[(row % WINDOW_ROWS) as usize] += worth;
                bitmap::set(&mut self.touched, row % WINDOW_ROWS);
            },
        )
    }

    /// Makes candidates of the allowed rows in which the leaves that were added are `enough`.
    fn list_sums(&mut self, enough: impl Fn(f64) -> bool) {
        self.candidates.clear();
        bitmap::ones(&std::mem::replace(&mut self.touched, [0; WINDOW_WORDS])).for_each(|offset| {
            let sum = std::mem::take(&mut self.sums[offset as usize]);
            if enough(sum) {
                self.candidates.push((self.rows.start + offset, sum));
            }
        });
    }
}

/// The search of one part.
pub(super) struct MaxScore<'a> {
    formula: &'a Formula,
    part: Part,
    /// One of each for every leaf: to bound rows with, and to score exactly the few that remain.
    bounding: Vec<Walker<'a>>,
    scoring: Vec<Walker<'a>>,
    values: Vec<f64>,
}

impl<'a> MaxScore<'a> {
    pub fn new(formula: &'a Formula, part: Part, leaves: &[Leaf<'a>]) -> Self {
        let walkers = || leaves.iter().copied().map(Walker::new).collect();
        let values = vec![0.0; leaves.len()];
        Self { formula, part, bounding: walkers(), scoring: walkers(), values }
    }

    /// Offers to `best` each row of the set `allowed` that could belong there.
    pub fn run(
        &mut self,
        allowed: &[u64],
        window: &mut Window,
        best: &mut Best,
    ) -> Result<(), Damaged> {
        let starts = (0..).step_by(WINDOW_ROWS as usize);
        for (words, start) in allowed.chunks(WINDOW_WORDS).zip(starts) {
            if !self.formula.is_bounded || best.could_take(0.0) {
                bitmap::ones(words).try_for_each(|offset| self.offer(start + offset, best))?;
            } else if !bitmap::is_empty(words) {
                window.rows = start..start + words.len() as u32 * 64;
                window.allowed[..words.len()].copy_from_slice(words);
                self.search_window(window, best)?;
            }
        }
        Ok(())
    }

    fn search_window(&mut self, window: &mut Window, best: &mut Best) -> Result<(), Damaged> {
        let mut leaves = std::mem::take(&mut window.leaves);
        let bounds = self.bounding.iter_mut().map(|walker| walker.bound(&window.rows)).zip(0..);
        leaves.clear();
        leaves.extend(bounds.filter(|(bound, _)| *bound > 0.0));
        leaves.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
        // Each bound becomes that of its leaf and all lesser ones together.
        (1..leaves.len()).for_each(|index| leaves[index].0 += leaves[index - 1].0);
        let optional = leaves.partition_point(|(bound, _)| !best.could_take(*bound));
        if optional < leaves.len() {
            self.find_candidates(&leaves, optional, window, best)?;
            for &(row, sum) in &window.candidates {
                // The threshold rises as rows are offered.
                if best.could_take(sum) {
                    self.offer(row, best)?;
                }
            }
        }
        window.leaves = leaves;
        Ok(())
    }

    /// Sums the essential leaves, which follow the `optional` ones. Then it adds each of those, the
    /// greatest first, to the rows that still have a chance.
    fn find_candidates(
        &mut self,
        leaves: &[(f64, usize)],
        optional: usize,
        window: &mut Window,
        best: &Best,
    ) -> Result<(), Damaged> {
        let bound_of_least = |count: usize| count.checked_sub(1).map_or(0.0, |last| leaves[last].0);
        let optional_bound = bound_of_least(optional);
        let enough = |sum| best.could_take(sum + optional_bound);
        if let [(_, only)] = leaves[optional..] {
            window.list_one(&mut self.bounding[only], enough)?;
        } else {
            leaves[optional..].iter().try_for_each(|it| window.add(&mut self.bounding[it.1]))?;
            window.list_sums(enough);
        }
        for lesser in (0..optional).rev() {
            let walker = &mut self.bounding[leaves[lesser].1];
            for (row, sum) in &mut window.candidates {
                *sum += walker.value(*row)?;
            }
            window.candidates.retain(|(_, sum)| best.could_take(sum + bound_of_least(lesser)));
        }
        Ok(())
    }

    fn offer(&mut self, row: u32, best: &mut Best) -> Result<(), Damaged> {
        for (value, walker) in self.values.iter_mut().zip(&mut self.scoring) {
            *value = walker.value(row)?;
        }
        best.offer(self.formula.evaluate(&self.values), Place { part: self.part, row });
        Ok(())
    }
}
