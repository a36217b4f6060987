//! Lets an index have an order of its own, when its segment's rows follow another vector's clusters.
//!
//! Such an index keeps its codes by *position*, while filters, hidden rows and full vectors go by
//! row. A search therefore sees its candidates [reordered](Reordered), and turns each position on
//! its shortlist back into a row before it reads the full vector. Both directions are stored, in
//! pages that are read as they are needed.

use std::cell::OnceCell;
use std::ops::Range;

use freshet_format::{BlockRef, BlockWriter, Damaged, ObjectId, ReadError, Reader, Round};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use crate::candidates::{Candidates, list_range};

const PAGE_ENTRIES: usize = 16 << 10;
const PAGE_WORDS: usize = PAGE_ENTRIES / 64;
// A word of a set of positions never spans two pages.
const _: () = assert!(PAGE_ENTRIES.is_multiple_of(64));

/// If fewer than one row in this many match, finding each one's position costs less than testing
/// every position.
const SPARSE_ONE_IN: u32 = 32;

/// The inverse of `permutation`, which has each number below its length once.
pub fn invert(permutation: &[u32]) -> Vec<u32> {
    let mut inverse = vec![u32::MAX; permutation.len()];
    for (&value, place) in permutation.iter().zip(0..) {
        inverse[value as usize] = place;
    }
    assert!(!inverse.contains(&u32::MAX), "an order of rows has each of them once");
    inverse
}

/// Where a mapping lies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MappingPages {
    /// The row at each position.
    rows: Vec<BlockRef>,
    /// The position of each row.
    positions: Vec<BlockRef>,
}

impl MappingPages {
    /// Writes the mapping that has `rows[p]` at position `p`.
    pub fn write(rows: &[u32], writer: &mut BlockWriter) -> Self {
        let mut write = |entries: &[u32]| {
            entries.chunks(PAGE_ENTRIES).map(|page| writer.push(page.as_bytes())).collect()
        };
        Self { rows: write(rows), positions: write(&invert(rows)) }
    }

    /// Whether each direction has exactly `row_count` entries, with all but the last page full.
    pub fn fit(&self, row_count: u32) -> bool {
        let entries = row_count as usize;
        let sizes =
            (0..entries).step_by(PAGE_ENTRIES).map(|first| PAGE_ENTRIES.min(entries - first));
        let sizes = sizes.map(|entries| entries * size_of::<u32>());
        [&self.rows, &self.positions]
            .iter()
            .all(|pages| pages.iter().map(|page| page.payload_bytes as usize).eq(sizes.clone()))
    }

    pub fn blocks(&self) -> impl Iterator<Item = BlockRef> {
        self.rows.iter().chain(&self.positions).copied()
    }
}

/// A mapping as a reader has it. Its pages [fit](MappingPages::fit) `row_count`.
#[derive(Clone, Copy)]
pub struct Mapping<'a> {
    pub pages: &'a MappingPages,
    pub row_count: u32,
    pub object: ObjectId,
    pub reader: &'a Reader,
}

impl Mapping<'_> {
    pub fn row_at(self, position: u32) -> Result<u32, ReadError> {
        self.entry(&self.pages.rows, position)
    }

    /// Notes that the rows at `positions` are likely to be asked for.
    pub fn want_rows_at(self, positions: Range<u32>) {
        let pages = self.pages.rows.iter().take((positions.end as usize).div_ceil(PAGE_ENTRIES));
        let pages = pages.skip(positions.start as usize / PAGE_ENTRIES);
        pages.for_each(|page| self.reader.want(self.object, *page));
    }

    /// Checks that the two directions agree, which also shows that each has every row once.
    pub fn check(self) -> Result<(), ReadError> {
        for position in 0..self.row_count {
            if self.entry(&self.pages.positions, self.row_at(position)?)? != position {
                return Err(Damaged::new("a mapping's rows and positions disagree").into());
            }
        }
        Ok(())
    }

    fn entry(self, pages: &[BlockRef], place: u32) -> Result<u32, ReadError> {
        let place = self.within_segment(place)? as usize;
        let page = self.reader.borrow(self.object, pages[place / PAGE_ENTRIES])?;
        Ok(self.within_segment(page.array::<u32>()?[place % PAGE_ENTRIES])?)
    }

    fn within_segment(self, number: u32) -> Result<u32, Damaged> {
        let beyond = || Damaged::new("a mapping goes beyond its segment's rows");
        (number < self.row_count).then_some(number).ok_or_else(beyond)
    }

    fn empty_set(self) -> Vec<u64> {
        vec![0; self.row_count.div_ceil(64) as usize]
    }

    /// The set of the positions of the ascending `rows`.
    fn positions_of(self, rows: &[u32]) -> Result<Vec<u64>, ReadError> {
        let (mut round, mut positions) = (Round::default(), self.empty_set());
        let page_of = |row: &u32| *row as usize / PAGE_ENTRIES;
        for run in rows.chunk_by(|left, right| page_of(left) == page_of(right)) {
            run.iter().try_for_each(|&row| self.within_segment(row).map(drop))?;
            let page = self.reader.borrow(self.object, self.pages.positions[page_of(&run[0])]);
            let Some(page) = round.attempt(page)? else { continue };
            let entries = page.array::<u32>()?;
            for &row in run {
                let position = self.within_segment(entries[row as usize % PAGE_ENTRIES])?;
                positions[position as usize / 64] |= 1 << (position % 64);
            }
        }
        round.finish().map(|()| positions)
    }

    /// Overwrites `words`, from `first_word` on, with the positions whose rows are in the set `rows`.
    fn test_positions(
        self,
        rows: &[u64],
        mut first_word: usize,
        mut words: &mut [u64],
    ) -> Result<(), ReadError> {
        let bit = |row: u32| rows.get(row as usize / 64).map_or(0, |word| word >> (row % 64) & 1);
        let mut round = Round::default();
        while !words.is_empty() {
            let (page, skipped) =
                (self.pages.rows[first_word / PAGE_WORDS], first_word % PAGE_WORDS);
            if let Some(page) = round.attempt(self.reader.borrow(self.object, page))? {
                let entries = page.array::<u32>()?[skipped * 64..].chunks(64);
                for (word, entries) in words.iter_mut().zip(entries) {
                    *word = entries.iter().rev().fold(0, |word, &row| word << 1 | bit(row));
                }
            }
            let count = (PAGE_WORDS - skipped).min(words.len());
            (first_word, words) = (first_word + count, &mut words[count..]);
        }
        round.finish()
    }
}

/// A segment's candidates, as the positions that they have in one index.
pub struct Reordered<'a> {
    mapping: Mapping<'a>,
    rows: &'a dyn Candidates,
    /// Worked out when it is first needed.
    set: OnceCell<Result<Set, ReadError>>,
}

enum Set {
    /// Many rows. Each position is tested when it is visited.
    Rows(Vec<u64>),
    /// The positions of a few rows, or of all.
    Positions(Vec<u64>),
}

impl<'a> Reordered<'a> {
    pub fn new(mapping: Mapping<'a>, rows: &'a dyn Candidates) -> Self {
        Self { mapping, rows, set: OnceCell::new() }
    }

    fn evaluate(&self) -> Result<Set, ReadError> {
        let Self { mapping, rows: candidates, .. } = *self;
        if candidates.estimate() >= mapping.row_count / SPARSE_ONE_IN {
            let mut rows = mapping.empty_set();
            candidates.fill(0, &mut rows)?;
            let first_lacking = rows.iter().zip(0..).find(|(word, _)| **word != u64::MAX);
            let has_all = first_lacking
                .is_none_or(|(word, at)| 64 * at + word.trailing_ones() >= mapping.row_count);
            return Ok(if has_all { Set::Positions(rows) } else { Set::Rows(rows) });
        }
        let mut rows = Vec::new();
        if !candidates.list(&mut rows)? {
            list_range(candidates, 0..mapping.row_count, &mut rows)?;
        }
        mapping.positions_of(&rows).map(Set::Positions)
    }
}

impl Candidates for Reordered<'_> {
    fn estimate(&self) -> u32 {
        self.rows.estimate()
    }

    fn fill(&self, first_word: usize, words: &mut [u64]) -> Result<(), ReadError> {
        match self.set.get_or_init(|| self.evaluate()).as_ref().map_err(Clone::clone)? {
            Set::Rows(rows) => self.mapping.test_positions(rows, first_word, words),
            Set::Positions(positions) => {
                words.copy_from_slice(&positions[first_word..][..words.len()]);
                Ok(())
            }
        }
    }
}
