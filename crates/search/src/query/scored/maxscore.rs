//! Finds the best rows of one segment or chunk by block-max MAXSCORE.
//!
//! Rows are taken a window at a time. In each, the leaves with the lowest bounds, which together
//! could not lift a row into the answer, are *optional*. Only rows that have one of the other leaves
//! are candidates, and an optional list is decoded only where a candidate may still need it.
//!
//! If the formula has no such bounds, or while a row without any leaf could still belong, every row
//! is scored.

use freshet_format::Damaged;
use freshet_governor::spend;
use freshet_model::Worth;
use freshet_vector::Part;

use super::best::Best;
use super::formula::Formula;
use super::leaf::{Candidate, Leaf, WINDOW_ROWS, WINDOW_WORDS, Walker, Window};
use crate::bitmap;
use crate::query::rows::Place;

/// Looking a row up in a list costs about as much as walking past this many postings.
const POSTINGS_PER_LOOKUP: u64 = 4;
/// Roughly what one leaf adds to the scoring of a row, or to the bounding of a window.
const SCORED_LEAF_NANOS: u64 = 5;

/// Working memory. One serves all the parts of a search, since it is large.
pub(super) struct Scratch {
    window: Window,
    /// The rows that have an essential leaf, and the sum of those. Both are zero between windows.
    touched: [u64; WINDOW_WORDS],
    sums: Vec<f64>,
    /// The rows that still have a chance, ascending.
    candidates: Vec<Candidate>,
    /// The leaves that any row has, the least first. Each has its bound together with all lesser ones.
    leaves: Vec<(f64, usize)>,
}

impl Scratch {
    pub fn new() -> Self {
        Self {
            window: Window { rows: 0..0, allowed: [0; WINDOW_WORDS] },
            touched: [0; WINDOW_WORDS],
            sums: Vec::new(),
            candidates: Vec::new(),
            leaves: Vec::new(),
        }
    }

    /// Makes candidates of the allowed rows in which one leaf is worth more than `needed`.
    fn list_one(&mut self, leaf: &mut Walker, needed: f64) -> Result<(), Damaged> {
        leaf.visit(&self.window, needed, |found| {
            let first = self.candidates.len();
            self.candidates.extend_from_slice(found);
            keep_above(&mut self.candidates, first, needed);
        })
    }

    fn add(&mut self, leaf: &mut Walker) -> Result<(), Damaged> {
        self.sums.resize(self.sums.len().max(self.window.rows.len()), 0.0);
        leaf.visit(&self.window, 0.0, |found| {
            for &(row, worth) in found {
                self.sums[(row % WINDOW_ROWS) as usize] += worth;
                bitmap::set(&mut self.touched, row % WINDOW_ROWS);
            }
        })
    }

    /// Makes candidates of the rows in which the leaves that were added are worth more than `needed`.
    fn list_sums(&mut self, needed: f64) {
        bitmap::ones(&std::mem::replace(&mut self.touched, [0; WINDOW_WORDS])).for_each(|offset| {
            let sum = std::mem::take(&mut self.sums[offset as usize]);
            self.candidates.push((self.window.rows.start + offset, sum));
        });
        keep_above(&mut self.candidates, 0, needed);
    }

    fn list_allowed(&mut self) {
        let rows = bitmap::ones(&self.window.allowed).map(|offset| self.window.rows.start + offset);
        rows.for_each(|row| self.candidates.push((row, 0.0)));
    }

    fn bound_of_least(&self, count: usize) -> f64 {
        count.checked_sub(1).map_or(0.0, |last| self.leaves[last].0)
    }
}

/// Of the `candidates` from `first` on, keeps those whose sums exceed `needed`, without a branch.
#[inline]
fn keep_above(candidates: &mut Vec<Candidate>, first: usize, needed: f64) {
    let mut kept = first;
    for index in first..candidates.len() {
        let candidate = candidates[index];
        candidates[kept] = candidate;
        kept += usize::from(candidate.1 > needed);
    }
    candidates.truncate(kept);
}

/// The search of one part.
pub(super) struct MaxScore<'a> {
    formula: &'a Formula,
    part: Part,
    leaves: &'a [Leaf<'a>],
    /// One of each for every leaf: to bound rows with, and to score exactly the few that remain.
    bounding: Vec<Walker<'a>>,
    scoring: Vec<Walker<'a>>,
    values: Vec<f64>,
    worths: Vec<Worth>,
}

impl<'a> MaxScore<'a> {
    pub fn new(formula: &'a Formula, part: Part, leaves: &'a [Leaf<'a>]) -> Self {
        let bounding = leaves.iter().copied().map(Walker::new).collect();
        Self {
            formula,
            part,
            leaves,
            bounding,
            scoring: Vec::new(),
            values: Vec::new(),
            worths: Vec::new(),
        }
    }

    /// Offers to `best` each row of the set `allowed` that could belong there.
    pub fn run(
        &mut self,
        allowed: &[u64],
        scratch: &mut Scratch,
        best: &mut Best,
    ) -> Result<(), Damaged> {
        let starts = (0..).step_by(WINDOW_ROWS as usize);
        for (words, start) in allowed.chunks(WINDOW_WORDS).zip(starts) {
            if !self.formula.is_bounded || best.could_take(0.0) {
                bitmap::ones(words).try_for_each(|offset| self.offer(start + offset, best))?;
            } else if !bitmap::is_empty(words) {
                scratch.window.rows = start..start + words.len() as u32 * 64;
                scratch.window.allowed[..words.len()].copy_from_slice(words);
                scratch.window.allowed[words.len()..].fill(0);
                self.search_window(allowed.len() as u64 * 64, scratch, best)?;
            }
        }
        Ok(())
    }

    fn search_window(
        &mut self,
        part_rows: u64,
        scratch: &mut Scratch,
        best: &mut Best,
    ) -> Result<(), Damaged> {
        spend(self.leaves.len() as u64 * SCORED_LEAF_NANOS);
        let Scratch { leaves, window, .. } = scratch;
        let bounds = self.bounding.iter_mut().map(|walker| walker.bound(&window.rows)).zip(0..);
        leaves.clear();
        leaves.extend(bounds.filter(|(bound, _)| *bound > 0.0));
        leaves.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
        (1..leaves.len()).for_each(|index| leaves[index].0 += leaves[index - 1].0);
        let optional = leaves.partition_point(|(bound, _)| !best.could_take(*bound));
        if optional == leaves.len() {
            return Ok(());
        }
        let unsummed = self.find_candidates(optional, part_rows, scratch, best)?;
        // The greatest leaves come first, since they rule out most.
        for lesser in (0..unsummed).rev() {
            self.bounding[scratch.leaves[lesser].1]
                .add_to(&scratch.window, &mut scratch.candidates)?;
            let needed = best.needs_beside(scratch.bound_of_least(lesser));
            keep_above(&mut scratch.candidates, 0, needed);
        }
        for &(row, sum) in &scratch.candidates {
            // The threshold rises as rows are offered.
            if best.could_take(sum) {
                self.offer(row, best)?;
            }
        }
        Ok(())
    }

    /// Lists the rows that have an essential leaf, which are those after the `optional` ones. Says
    /// how many of the least leaves their sums still lack.
    fn find_candidates(
        &mut self,
        optional: usize,
        part_rows: u64,
        scratch: &mut Scratch,
        best: &Best,
    ) -> Result<usize, Damaged> {
        scratch.candidates.clear();
        let essential = optional..scratch.leaves.len();
        let postings = |&(_, leaf): &(f64, usize)| match self.leaves[leaf] {
            Leaf::Term(list, ..) => u64::from(list.count),
            _ => part_rows,
        };
        let postings: u64 = scratch.leaves[essential.clone()].iter().map(postings).sum();
        let lookups = u64::from(bitmap::count(&scratch.window.allowed)) * essential.len() as u64;
        // Under a narrow filter it is quicker to look up the few rows that pass.
        if lookups * POSTINGS_PER_LOOKUP < postings * scratch.window.rows.len() as u64 / part_rows {
            scratch.list_allowed();
            return Ok(essential.end);
        }
        let needed = best.needs_beside(scratch.bound_of_least(optional));
        if let [(_, only)] = scratch.leaves[essential.clone()] {
            scratch.list_one(&mut self.bounding[only], needed)?;
        } else {
            for place in essential {
                scratch.add(&mut self.bounding[scratch.leaves[place].1])?;
            }
            scratch.list_sums(needed);
        }
        Ok(optional)
    }

    fn offer(&mut self, row: u32, best: &mut Best) -> Result<(), Damaged> {
        // Most chunks of the tail never get this far.
        if self.scoring.is_empty() {
            self.scoring.extend(self.leaves.iter().copied().map(Walker::new));
            self.values.resize(self.leaves.len(), 0.0);
        }
        spend(self.leaves.len() as u64 * SCORED_LEAF_NANOS);
        self.worths.clear();
        for (value, walker) in self.values.iter_mut().zip(&mut self.scoring) {
            match walker {
                Walker::Function(function, worths) => self.worths.push(worths.get(function, row)),
                _ => *value = walker.value(row)?,
            }
        }
        best.offer(
            self.formula.evaluate(&self.values, &self.worths),
            Place { part: self.part, row },
        );
        Ok(())
    }
}
