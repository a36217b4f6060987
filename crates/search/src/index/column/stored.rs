//! A column: the index of one field, which serves filters, orderings, sums and look-ups by id.
//!
//! Its dictionary turns an interval of keys into an interval of postings, and so into an exact
//! count. Few rows are read from the postings; for many, bitmaps stand in for most of them. Within
//! one key, postings are in order of id.
//!
//! A *posting* is the number of a row that holds a key. A *step* is a stored bitmap of all rows below
//! some key, so the rows of a wide interval are the difference of two steps, with a few corrections.

use std::ops::Range;

use freshet_format::{Block, BlockRef, BlockWriter, Damaged, ReadError};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zerocopy::IntoBytes;

use super::bitmap::StoredBitmap;
use crate::blocks::{Blocks, LastPage, check_pages, ensure, prefetch_if_short};
use crate::dictionary::Dictionary;
use crate::key::Key;
use crate::postings::Postings;
use crate::{Round, bitmap};

const PAGE_POSTINGS: usize = 16 << 10;

/// A scalar column has a step about every this share of the rows: four bytes a row, which leaves
/// a range about 1.5% of the rows to read from postings.
const STEPS: u32 = 32;
/// An element of more than one row in this many gets a bitmap, at most twice its postings' size.
const FREQUENT_ONE_IN: u32 = 64;
/// Fewer postings than this are read in the time that it takes to look a bitmap up.
const MIN_POSTINGS_FOR_BITMAP: u32 = 256;

/// Where a column lies.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Column {
    /// Rows in which the field is not null.
    pub present: u32,
    pub dictionary: Dictionary,
    postings: Vec<BlockRef>,
    pub shape: Bitmaps,
}

/// What a column has beside its postings.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Bitmaps {
    /// Ascending. The rows of any interval are two steps' bitmaps, corrected by a few postings.
    Scalar { steps: Vec<Step> },
    /// The rows that are not null, and the frequent elements in ascending order.
    Array { present: StoredBitmap, frequent: Vec<Frequent> },
}

/// The rows of all postings before `posting`, which lies between two keys.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Step {
    pub posting: u32,
    pub rows: StoredBitmap,
}

/// An element that many rows' arrays hold.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Frequent {
    pub postings: Range<u32>,
    pub rows: StoredBitmap,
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
        let shape = match arrays {
            Some(arrays) => Bitmaps::Array {
                present: StoredBitmap::write(&bitmap::of(rows, arrays), writer),
                frequent: write_frequent(rows, postings, writer),
            },
            None => Bitmaps::Scalar { steps: write_steps(rows, postings, writer) },
        };
        Ok(Self { present, dictionary, postings: pages, shape })
    }

    pub fn check(&self, rows: u32) -> Result<(), Damaged> {
        self.dictionary.check()?;
        let end = self.dictionary.end();
        check_pages(&self.postings, end.posting as usize, PAGE_POSTINGS, size_of::<u32>())?;
        self.bitmaps().try_for_each(|bitmap| bitmap.check(rows))?;
        let is_valid = match &self.shape {
            Bitmaps::Scalar { steps } => {
                let places = steps.iter().map(|step| step.posting);
                self.present == end.posting && places.chain([end.posting]).is_sorted()
            }
            Bitmaps::Array { frequent, .. } => {
                let places = frequent.iter().flat_map(|it| [it.postings.start, it.postings.end]);
                places.chain([end.posting]).is_sorted()
            }
        };
        ensure(is_valid && self.present <= rows, "column does not add up")
    }

    fn bitmaps(&self) -> impl Iterator<Item = &StoredBitmap> {
        let (steps, present, frequent) = match &self.shape {
            Bitmaps::Scalar { steps } => (&steps[..], None, &[][..]),
            Bitmaps::Array { present, frequent } => (&[][..], Some(present), &frequent[..]),
        };
        let steps = steps.iter().map(|step| &step.rows);
        steps.chain(present).chain(frequent.iter().map(|element| &element.rows))
    }

    /// Starts to load its lists, which a test would otherwise wait for one after another.
    pub fn prefetch(&self) {
        self.dictionary.prefetch();
        prefetch_if_short(&self.postings);
        match &self.shape {
            Bitmaps::Scalar { steps } => prefetch_if_short(steps),
            Bitmaps::Array { frequent, .. } => prefetch_if_short(frequent),
        }
    }

    /// The dictionary and the postings, which lie together and are all that look-ups need.
    pub fn lookup_blocks(&self) -> impl Iterator<Item = BlockRef> {
        self.dictionary.pages.iter().chain(&self.postings).copied()
    }

    /// All its blocks, which lie end to end.
    pub fn blocks(&self) -> impl Iterator<Item = BlockRef> {
        self.lookup_blocks().chain(self.bitmaps().flat_map(|bitmap| bitmap.pages.iter().copied()))
    }

    /// The page in which `postings` start, unless there are none.
    pub fn first_page_of(&self, postings: &Range<u32>) -> Option<BlockRef> {
        self.postings.get(postings.clone().next()? as usize / PAGE_POSTINGS).copied()
    }

    pub fn want_postings(&self, postings: Range<u32>, blocks: Blocks<'_>) {
        if !postings.is_empty() {
            let end = (postings.end as usize).div_ceil(PAGE_POSTINGS).min(self.postings.len());
            let pages = self.postings.get(postings.start as usize / PAGE_POSTINGS..end);
            blocks.want(pages.unwrap_or_default().iter().copied());
        }
    }

    /// The postings of `spans`, which lie within the column. All that are missing are noted.
    pub fn load_postings(
        &self,
        spans: &[Range<u32>],
        blocks: Blocks<'_>,
    ) -> Result<LoadedPostings, ReadError> {
        let mut round = Round::default();
        let mut last = LastPage::default();
        let mut runs = SmallVec::new();
        for span in spans {
            let (mut start, end) = (span.start as usize, span.end as usize);
            while start < end {
                let (page, skip) = (start / PAGE_POSTINGS, start % PAGE_POSTINGS);
                let length = (PAGE_POSTINGS - skip).min(end - start);
                let block = round.attempt(last.get(self.postings[page], blocks).cloned())?;
                runs.extend(block.map(|block| (block, skip..skip + length)));
                start += length;
            }
        }
        round.finish().map(|()| LoadedPostings(runs))
    }

    pub fn postings<'a>(&'a self, rows: u32, blocks: Blocks<'a>) -> PostingsReader<'a> {
        PostingsReader { pages: &self.postings, rows, blocks, last: LastPage::default() }
    }

    /// Calls `found` with the index and the row of each of the ascending `ids` that this column of
    /// ids holds. It goes on past missing blocks, so that all are noted.
    pub fn find_ids(
        &self,
        ids: &[Key<'_>],
        blocks: Blocks<'_>,
        mut found: impl FnMut(usize, u32),
    ) -> Result<(), ReadError> {
        let mut postings = self.postings(self.present, blocks);
        let mut round = Round::default();
        let mut next = 0;
        while let Some((index, sought)) = self.dictionary.next_page_for(ids, next)? {
            next = sought.end;
            let span = self.dictionary.span_of(index..index + 1);
            let Some(block) = round.attempt(blocks.get(self.dictionary.pages[index]))? else {
                self.want_postings(span.postings(), blocks);
                continue;
            };
            let keys = self.dictionary.page(index, &block)?.keys;
            for index in sought {
                let Some(place) = keys.find(ids[index])? else { continue };
                let posting = span.start.posting + place as u32;
                if let Some(rows) = round.attempt(postings.next_run(posting..posting + 1))? {
                    found(index, rows[0]);
                }
            }
        }
        round.finish()
    }
}

/// Puts a step on both sides of each key with many rows, and evenly between the others.
fn write_steps(rows: u32, postings: &Postings, writer: &mut BlockWriter) -> Vec<Step> {
    let stride = (rows / STEPS).max(MIN_POSTINGS_FOR_BITMAP);
    let mut below = vec![0; bitmap::words_for(rows)];
    let (mut steps, mut last) = (Vec::new(), 0);
    for (ordinal, &posting) in postings.starts.iter().enumerate() {
        let next_is_wide =
            postings.starts.get(ordinal + 1).is_some_and(|end| end - posting >= stride);
        let due = posting - last >= stride || (next_is_wide && posting > last);
        // Below the end of a column without nulls is every row, which needs no bitmap.
        if due && posting < rows {
            bitmap::set_each(&mut below, &postings.rows[last as usize..posting as usize]);
            steps.push(Step { posting, rows: StoredBitmap::write(&below, writer) });
            last = posting;
        }
    }
    steps
}

fn write_frequent(rows: u32, postings: &Postings, writer: &mut BlockWriter) -> Vec<Frequent> {
    let limit = (rows / FREQUENT_ONE_IN).max(MIN_POSTINGS_FOR_BITMAP);
    let frequent = postings.starts.windows(2).filter(|ends| ends[1] - ends[0] > limit);
    let write = |ends: &[u32]| {
        let words = bitmap::of(rows, &postings.rows[ends[0] as usize..ends[1] as usize]);
        Frequent { postings: ends[0]..ends[1], rows: StoredBitmap::write(&words, writer) }
    };
    frequent.map(write).collect()
}

/// Some of a column's postings, in memory. Their rows have not been checked.
pub(crate) struct LoadedPostings(SmallVec<[(Block, Range<usize>); 2]>);

impl LoadedPostings {
    pub fn count(&self) -> usize {
        self.0.iter().map(|(_, part)| part.len()).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u32]> {
        self.0.iter().map(|(page, part)| &page.array().expect("its size was checked")[part.clone()])
    }
}

/// Reads postings, holding on to the last page.
pub(crate) struct PostingsReader<'a> {
    pages: &'a [BlockRef],
    rows: u32,
    blocks: Blocks<'a>,
    last: LastPage<'a>,
}

impl PostingsReader<'_> {
    /// The first rows of `postings`, which is not empty and lies within the column: at least one,
    /// and each below the segment's count of rows.
    #[inline]
    pub fn next_run(&mut self, postings: Range<u32>) -> Result<&[u32], ReadError> {
        let start = postings.start as usize;
        let block = self.last.get(self.pages[start / PAGE_POSTINGS], self.blocks)?;
        let rest = &block.array::<u32>()?[start % PAGE_POSTINGS..];
        let run = &rest[..rest.len().min(postings.len())];
        let beyond = run.iter().fold(false, |beyond, row| beyond | (*row >= self.rows));
        ensure(!beyond, "posting beyond the last row")?;
        Ok(run)
    }
}
