//! A column: the index of one field, which serves filters, orderings, sums and look-ups by id.
//!
//! Its dictionary turns an interval of keys into an interval of codes and of postings, and so into
//! an exact count. Few rows are read from the postings; many are tested in the slices, and then
//! only where a search looks. Within one key, postings are in order of id.

use std::ops::Range;

use freshet_format::{Block, BlockRef, BlockWriter, Damaged, ReadError};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use super::dictionary::{Dictionary, Finder, Position, Span};
use super::slices::Slices;
use super::{Blocks, check_pages, ensure};
use crate::key::Key;
use crate::postings::Postings;

const PAGE_POSTINGS: usize = 16 << 10;

/// Keys held by more than one row in this many are tested in slices rather than listed.
const DENSE_ONE_IN: u32 = 64;

/// The most postings that are worth listing in place of one pass over slices.
pub(crate) fn sparse_limit(rows: u32) -> u32 {
    rows / DENSE_ONE_IN
}

/// Where a column lies.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Column {
    /// Rows in which the field is not null.
    pub present: u32,
    pub dictionary: Dictionary,
    postings: Vec<BlockRef>,
    pub shape: Shape,
}

/// What a column has beside its postings.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Shape {
    /// Each row's code plus one, or zero for null. Left out if nearly all rows are null.
    Scalar { codes: Option<Slices> },
    /// A bitmap of the rows that are not null, and one for each frequent element, by code.
    Array { present: Slices, frequent: Vec<Frequent> },
}

/// An element that many rows' arrays hold.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Frequent {
    pub start: Position,
    pub end: Position,
    pub rows: Slices,
}

impl Column {
    /// Writes the column of a segment with `rows` rows. `arrays` lists the rows that hold an
    /// array, empty or not; it is `None` for a scalar field.
    pub fn write(
        rows: u32,
        postings: &Postings,
        arrays: Option<&[u32]>,
        writer: &mut BlockWriter,
    ) -> Result<Self, Damaged> {
        let dictionary = Dictionary::write(postings, writer)?;
        let pages = postings.rows.chunks(PAGE_POSTINGS).map(|page| writer.push(page.as_bytes()));
        let pages = pages.collect();
        let present = arrays.unwrap_or(&postings.rows).len() as u32;
        let rows_of = |code: usize| postings.rows_of(code..code + 1);
        let shape = if let Some(arrays) = arrays {
            let mut bitmap =
                |set: &[u32]| Slices::write(rows, 1, set.iter().map(|row| (*row, 1)), writer);
            let position = |code| Position { code: code as u32, posting: postings.starts[code] };
            let present = bitmap(arrays);
            let frequent = (0..postings.distinct())
                .filter(|code| rows_of(*code).len() > frequent_limit(rows))
                .map(|code| Frequent {
                    start: position(code),
                    end: position(code + 1),
                    rows: bitmap(rows_of(code)),
                });
            Shape::Array { present, frequent: frequent.collect() }
        } else {
            let numbers = (0..postings.distinct())
                .flat_map(|code| rows_of(code).iter().map(move |row| (*row, code as u32 + 1)));
            let write = || Slices::write(rows, postings.distinct() as u32, numbers, writer);
            Shape::Scalar { codes: (present > sparse_limit(rows)).then(write) }
        };
        Ok(Self { present, dictionary, postings: pages, shape })
    }

    pub fn check(&self, rows: u32) -> Result<(), Damaged> {
        self.dictionary.check()?;
        let end = self.dictionary.end();
        check_pages(&self.postings, end.posting as usize, PAGE_POSTINGS, size_of::<u32>())?;
        self.slices().try_for_each(|slices| slices.check(rows))?;
        let sound = match &self.shape {
            Shape::Scalar { .. } => self.present == end.posting,
            Shape::Array { frequent, .. } => {
                let positions = frequent.iter().flat_map(|element| [element.start, element.end]);
                positions.chain([end]).is_sorted_by(|left, right| {
                    left.code <= right.code && left.posting <= right.posting
                })
            }
        };
        ensure(sound && self.present <= rows, "column does not add up")
    }

    fn slices(&self) -> impl Iterator<Item = &Slices> {
        let (first, frequent) = match &self.shape {
            Shape::Scalar { codes } => (codes.as_ref(), &[][..]),
            Shape::Array { present, frequent } => (Some(present), &frequent[..]),
        };
        first.into_iter().chain(frequent.iter().map(|element| &element.rows))
    }

    /// The dictionary and the postings, which lie together and are all that look-ups need.
    pub fn lookup_blocks(&self) -> impl Iterator<Item = BlockRef> {
        self.dictionary.pages.iter().chain(&self.postings).copied()
    }

    pub fn slice_blocks(&self) -> impl Iterator<Item = BlockRef> {
        self.slices().flat_map(|slices| slices.pages.iter().copied())
    }

    pub fn want_postings(&self, postings: Range<u32>, blocks: Blocks<'_>) {
        if !postings.is_empty() {
            let end = (postings.end as usize).div_ceil(PAGE_POSTINGS).min(self.postings.len());
            let pages = self.postings.get(postings.start as usize / PAGE_POSTINGS..end);
            blocks.want(pages.unwrap_or_default().iter().copied());
        }
    }

    pub fn postings<'a>(&'a self, rows: u32, blocks: Blocks<'a>) -> PostingsReader<'a> {
        PostingsReader { pages: &self.postings, rows, blocks, last: None }
    }

    /// Calls `found` with the index and the row of each of `ids` that this column of ids holds.
    /// It goes on past missing blocks, so that all are noted.
    pub fn find_ids<'a>(
        &self,
        ids: impl Iterator<Item = Key<'a>>,
        blocks: Blocks<'_>,
        mut found: impl FnMut(usize, u32),
    ) -> Result<(), ReadError> {
        let mut finder = Finder::new(&self.dictionary, blocks);
        let mut postings = self.postings(self.present, blocks);
        let mut round = crate::Round::default();
        for (index, id) in ids.enumerate() {
            let code = finder.code_of(id, |page: Span| self.want_postings(page.postings(), blocks));
            let Some(Some(code)) = round.attempt(code)? else { continue };
            if let Some(rows) = round.attempt(postings.next_run(code..code + 1))? {
                found(index, rows[0]);
            }
        }
        round.finish()
    }
}

/// A bitmap is at least one group long, so in a tiny segment it must stand for more rows.
fn frequent_limit(rows: u32) -> usize {
    sparse_limit(rows).max(16) as usize
}

/// Reads postings, holding on to the last page.
pub(crate) struct PostingsReader<'a> {
    pages: &'a [BlockRef],
    rows: u32,
    blocks: Blocks<'a>,
    last: Option<(usize, Result<Block, ReadError>)>,
}

impl PostingsReader<'_> {
    /// The first rows of `postings`, which is not empty and lies within the column: at least one,
    /// and each below the segment's count of rows.
    #[inline]
    pub fn next_run(&mut self, postings: Range<u32>) -> Result<&[u32], ReadError> {
        let start = postings.start as usize;
        let index = start / PAGE_POSTINGS;
        self.last.take_if(|(last, _)| *last != index);
        let read = || (index, self.blocks.get(self.pages[index]));
        let block = self.last.get_or_insert_with(read).1.as_ref().map_err(Clone::clone)?;
        let rest = &block.array::<u32>()?[start % PAGE_POSTINGS..];
        let run = &rest[..rest.len().min(postings.len())];
        let beyond = run.iter().fold(false, |beyond, row| beyond | (*row >= self.rows));
        ensure(!beyond, "posting beyond the last row")?;
        Ok(run)
    }
}
