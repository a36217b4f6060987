//! What one leaf of a formula is worth in the rows of one part, whichever kind of leaf it is.
//!
//! The loops over postings have no branch that depends on a row. The processor could not foresee
//! one, and would then wait for each row's length in turn, where it can fetch dozens at once.

use std::ops::Range;

use freshet_format::Damaged;
use freshet_governor::spend;

use super::formula::{Function, TermScorer};
use super::worths::Worths;
use crate::bitmap;
use crate::index::text::{Cursor, GROUP_POSTINGS, Lengths, List, RUN_ROWS};

pub(super) const WINDOW_WORDS: usize = 128;
pub(super) const WINDOW_ROWS: u32 = WINDOW_WORDS as u32 * 64;
const _: () = assert!(RUN_ROWS.is_multiple_of(WINDOW_ROWS), "a window's lengths lie in one page");

#[derive(Clone, Copy)]
pub(super) enum Leaf<'a> {
    Term(&'a List, &'a Lengths, TermScorer),
    /// A set of rows, and the weight of each.
    Filter(&'a [u64], f64),
    Function(&'a Function, &'a Worths),
}

impl Leaf<'_> {
    /// No row is worth more, by what is known without a pass over the rows or a long list.
    pub fn rough_bound(&self) -> f64 {
        match *self {
            Self::Term(list, ..) if list.count == 0 => 0.0,
            Self::Term(list, _, scorer) if let [only] = list.groups() => scorer.bound(only.ceiling),
            Self::Filter(_, weight) => weight,
            Self::Term(..) | Self::Function(..) => f64::INFINITY,
        }
    }
}

/// Rows that are searched together. They start at a multiple of [`WINDOW_ROWS`].
pub(super) struct Window {
    pub rows: Range<u32>,
    /// Those of them that may be in the answer.
    pub allowed: [u64; WINDOW_WORDS],
}

impl Window {
    #[inline]
    fn allows(&self, row: u32) -> bool {
        bitmap::contains(&self.allowed, row % WINDOW_ROWS)
    }
}

/// A row, and the sum of some of its leaves.
pub(super) type Candidate = (u32, f64);

/// Walks forward through a leaf. No call may ask for a row before any that an earlier one did.
pub(super) enum Walker<'a> {
    Term(Box<Cursor<'a>>, &'a Lengths, TermScorer),
    Filter(&'a [u64], f64),
    Function(&'a Function, &'a Worths),
    /// A term that no row of the part has.
    Absent,
}

impl<'a> Walker<'a> {
    pub fn new(leaf: Leaf<'a>) -> Self {
        match leaf {
            // Most chunks of the tail lack most terms, and those need no cursor.
            Leaf::Term(list, ..) if list.count == 0 => Self::Absent,
            Leaf::Term(list, lengths, scorer) => {
                Self::Term(Box::new(Cursor::new(list)), lengths, scorer)
            }
            Leaf::Filter(set, weight) => Self::Filter(set, weight),
            Leaf::Function(function, worths) => Self::Function(function, worths),
        }
    }

    /// No row among `rows` is worth more.
    pub fn bound(&mut self, rows: &Range<u32>) -> f64 {
        match self {
            Self::Term(cursor, _, scorer) => {
                let groups = cursor.groups(rows);
                scorer.bound(cursor.list().ceiling(groups))
            }
            Self::Filter(set, _) if bitmap::is_empty(words_of(set, rows)) => 0.0,
            Self::Filter(_, weight) => *weight,
            Self::Function(function, worths) => {
                spend(rows.len() as u64);
                rows.clone().map(|row| worths.get(function, row).to_f64()).fold(0.0, f64::max)
            }
            Self::Absent => 0.0,
        }
    }

    /// Gives `visit` the allowed rows of `window` that have the leaf, in ascending order, each with
    /// its worth. It may pass over those that are worth no more than `needed`.
    #[inline]
    pub fn visit(
        &mut self,
        window: &Window,
        needed: f64,
        mut visit: impl FnMut(&[Candidate]),
    ) -> Result<(), Damaged> {
        let rows = &window.rows;
        if !matches!(self, Self::Term(..)) {
            spend(rows.len() as u64);
        }
        match self {
            Self::Term(cursor, lengths, scorer) => {
                let (lengths, groups) = (lengths.starting_at(rows.start), cursor.list().groups());
                let mut found = [(0, 0.0); GROUP_POSTINGS];
                for index in cursor.groups(rows) {
                    if scorer.bound(groups[index].ceiling) <= needed {
                        continue;
                    }
                    let (listed, frequencies) = cursor.decode(index)?;
                    let first = listed.partition_point(|row| *row < rows.start);
                    let end = listed.partition_point(|row| *row < rows.end);
                    let mut count = 0;
                    for (&row, &frequency) in listed[first..end].iter().zip(&frequencies[first..]) {
                        found[count % GROUP_POSTINGS] = (row, frequency.into());
                        count += usize::from(window.allows(row));
                    }
                    for (row, worth) in &mut found[..count] {
                        *worth = scorer.score_of(*worth, lengths.get(*row - rows.start));
                    }
                    visit(&found[..count]);
                }
            }
            Self::Filter(set, weight) => bitmap::ones(words_of(set, rows))
                .filter(|offset| window.allows(*offset))
                .for_each(|offset| visit(&[(rows.start + offset, *weight)])),
            Self::Function(function, worths) => (rows.clone().filter(|row| window.allows(*row)))
                .for_each(|row| visit(&[(row, worths.get(function, row).to_f64())])),
            Self::Absent => {}
        }
        Ok(())
    }

    /// Adds its worth to each of a window's ascending `candidates`.
    pub fn add_to(&mut self, window: &Window, candidates: &mut [Candidate]) -> Result<(), Damaged> {
        spend(candidates.len() as u64);
        let Self::Term(cursor, lengths, scorer) = self else {
            return candidates
                .iter_mut()
                .try_for_each(|it| self.value(it.0).map(|worth| it.1 += worth));
        };
        let (lengths, mut rest) = (lengths.starting_at(window.rows.start), candidates);
        while let Some(&(first, _)) = rest.first() {
            let Some(group) = cursor.groups(&(first..first + 1)).next() else { break };
            let end = cursor.list().rows_of(group).end;
            let inside;
            (inside, rest) = rest.split_at_mut(rest.iter().take_while(|it| it.0 < end).count());
            let decoded = cursor.frequencies(group)?;
            for (row, sum) in inside {
                *sum += scorer.score(decoded.of(*row), lengths.get(*row - window.rows.start));
            }
        }
        Ok(())
    }

    #[inline]
    pub fn value(&mut self, row: u32) -> Result<f64, Damaged> {
        Ok(match self {
            Self::Term(cursor, lengths, scorer) => match cursor.frequency(row)? {
                0 => 0.0,
                frequency => scorer.score(frequency, lengths.get(row)),
            },
            Self::Filter(set, weight) if bitmap::contains(set, row) => *weight,
            Self::Filter(..) => 0.0,
            Self::Function(function, worths) => worths.get(function, row).to_f64(),
            Self::Absent => 0.0,
        })
    }
}

fn words_of<'a>(set: &'a [u64], rows: &Range<u32>) -> &'a [u64] {
    &set[rows.start as usize / 64..bitmap::words_for(rows.end)]
}
