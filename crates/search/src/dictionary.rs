//! A sorted dictionary in pages: from a key to its ordinal and to the place of its postings.
//!
//! The directory keeps one *fence* for each page, so a look-up reads one block. A page of `n` keys is
//! `numbers (8 each) | starts` or `ends (4 each) | starts | bytes`. The `n + 1` starts of postings
//! (4 each) are left out when every key has exactly one posting, as ids do.

use std::ops::Range;

use freshet_format::{Block, BlockRef, BlockWriter, Damaged, ReadError};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use crate::blocks::{Blocks, LastPage, ensure, prefetch_if_short, take_array};
use crate::key::{Cut, Key, KeyList, Keys, Side};
use crate::postings::Postings;

pub(crate) const PAGE_KEYS: usize = 1024;
/// Ends a page of long strings early.
const PAGE_BYTES: usize = 64 << 10;
/// That is a 128th of a page of strings.
const MAX_MEAN_FENCE_BYTES: u64 = 512;
/// The greatest key is cut to this length in the directory.
const MAX_UPPER_BOUND_BYTES: usize = 64;

/// A place between two keys: how many keys, and how many postings, lie below it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Position {
    pub ordinal: u32,
    pub posting: u32,
}

/// The keys between two positions.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Span {
    pub start: Position,
    pub end: Position,
}

impl Span {
    pub fn ordinals(self) -> Range<u32> {
        self.start.ordinal..self.end.ordinal
    }

    pub fn postings(self) -> Range<u32> {
        self.start.posting..self.end.posting
    }
}

/// Where a dictionary's pages lie.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Dictionary {
    /// For each page, a key above all earlier pages and not above its own first; then one key
    /// that no key exceeds. Empty if there are no pages.
    fences: KeyList,
    /// Where each page starts, and where the last ends.
    #[serde(with = "freshet_format::packed")]
    starts: Vec<Position>,
    pub pages: Vec<BlockRef>,
}

impl Dictionary {
    pub fn write(postings: &Postings, writer: &mut BlockWriter) -> Result<Self, Damaged> {
        Self::write_keys(postings.keys.view(), &postings.starts, writer)
    }

    /// `starts` has where each key's postings start, and where the last end.
    pub fn write_keys(
        keys: Keys<'_>,
        starts: &[u32],
        writer: &mut BlockWriter,
    ) -> Result<Self, Damaged> {
        let unique = starts[keys.len()] as usize == keys.len();
        let mut dictionary = Self {
            fences: KeyList::default(),
            starts: vec![Position::default()],
            pages: Vec::new(),
        };
        let mut first = 0;
        while first < keys.len() {
            let (mut page, mut end, mut page_bytes) = (KeyList::default(), first, 0);
            while end < keys.len() && end - first < PAGE_KEYS && page_bytes < PAGE_BYTES {
                let key = keys.get(end)?;
                page_bytes += if let Key::Bytes(bytes) = key { bytes.len() } else { 0 };
                page.push(key);
                end += 1;
            }
            let stored_starts = if unique { &[] } else { starts[first..=end].as_bytes() };
            let payload = match page.view() {
                Keys::Numbers(numbers) => [numbers.as_bytes(), stored_starts].concat(),
                Keys::Bytes { ends, bytes } => [ends.as_bytes(), stored_starts, bytes].concat(),
            };
            let previous = first.checked_sub(1).map(|index| keys.get(index)).transpose()?;
            dictionary.fences.push(fence(previous, keys.get(first)?));
            dictionary.starts.push(Position { ordinal: end as u32, posting: starts[end] });
            dictionary.pages.push(writer.push(&payload));
            first = end;
        }
        match keys.len().checked_sub(1).map(|last| keys.get(last)).transpose()? {
            // No byte of UTF-8 is 0xff.
            Some(Key::Bytes(bytes)) if bytes.len() > MAX_UPPER_BOUND_BYTES => {
                dictionary
                    .fences
                    .push(Key::Bytes(&[&bytes[..MAX_UPPER_BOUND_BYTES], &[0xff]].concat()));
            }
            Some(greatest) => dictionary.fences.push(greatest),
            None => {}
        }
        Ok(dictionary)
    }

    pub fn check(&self) -> Result<(), Damaged> {
        let pages = self.pages.len();
        let ascending = |left: &Position, right: &Position| {
            left.ordinal < right.ordinal
                && left.posting < right.posting
                && right.ordinal - left.ordinal
                    <= (right.posting - left.posting).min(PAGE_KEYS as u32)
        };
        let is_valid = self.starts.len() == pages + 1
            && self.starts[0] == Position::default()
            && self.starts.is_sorted_by(ascending)
            && self.fences.view().len() == pages + usize::from(pages > 0);
        ensure(is_valid, "dictionary pages out of order")
    }

    /// Starts to load what every look-up reads first.
    pub fn prefetch(&self) {
        self.fences.view().arrays().into_iter().for_each(prefetch_if_short);
        prefetch_if_short(&self.starts);
        prefetch_if_short(&self.pages);
    }

    /// The pages in which the first and the last of the ends of `intervals` are sought.
    pub fn outer_pages_of(&self, intervals: &[Range<Cut>]) -> impl Iterator<Item = usize> {
        let page_of = |cut: &Cut| match cut {
            Cut::At(..) if self.pages.len() == 1 => Some(0),
            Cut::At(key, _) => self.locate(key.as_key()).ok()?.next(),
            Cut::Bottom | Cut::Top => None,
        };
        let first = intervals.first().and_then(|it| page_of(&it.start));
        let last = intervals.last().and_then(|it| page_of(&it.end));
        first.into_iter().chain(last.filter(|_| last != first))
    }

    /// Starts to load what a look-up reads first of `block`, the page at `index`.
    pub fn prefetch_page(&self, index: usize, block: &Block) {
        prefetch_if_short(block);
        self.page(index, block).iter().for_each(|page| page.keys.prefetch());
    }

    /// Above every key.
    pub fn end(&self) -> Position {
        self.starts[self.pages.len()]
    }

    pub fn whole(&self) -> Span {
        self.span_of(0..self.pages.len())
    }

    /// What the pages in `pages` hold.
    pub fn span_of(&self, pages: Range<usize>) -> Span {
        Span { start: self.starts[pages.start], end: self.starts[pages.end] }
    }

    /// The index of the page that holds `ordinal`, which exists.
    pub fn page_of(&self, ordinal: u32) -> usize {
        self.starts.partition_point(|start| start.ordinal <= ordinal) - 1
    }

    /// The pages whose postings overlap `postings`.
    pub fn pages_over(&self, postings: Range<u32>) -> &[BlockRef] {
        let first = self.starts[1..].partition_point(|end| end.posting <= postings.start);
        let end = self.starts[..self.pages.len()].partition_point(|at| at.posting < postings.end);
        self.pages.get(first..end).unwrap_or_default()
    }

    /// Two keys between which all of its own lie, if it has any.
    pub fn extent(&self) -> Result<Option<[Key<'_>; 2]>, Damaged> {
        let (fences, pages) = (self.fences.view(), self.pages.len());
        Ok(if pages == 0 { None } else { Some([fences.get(0)?, fences.get(pages)?]) })
    }

    /// The one page in which `key` could be; an empty range if it is below or above all.
    fn locate(&self, key: Key<'_>) -> Result<Range<usize>, Damaged> {
        let (fences, pages) = (self.fences.view(), self.pages.len());
        if pages == 0 || key > fences.get(pages)? {
            return Ok(pages..pages);
        }
        let below = fences.rank(key, Side::After)?.min(pages);
        Ok(below.saturating_sub(1)..below)
    }

    /// The first page that could hold any of the ascending `keys` from `next` on, and which.
    pub fn next_page_for(
        &self,
        keys: &[Key<'_>],
        mut next: usize,
    ) -> Result<Option<(usize, Range<usize>)>, Damaged> {
        while let Some(key) = keys.get(next) {
            let pages = self.locate(*key)?;
            next += 1;
            if !pages.is_empty() {
                let fence = self.fences.view().get(pages.end)?;
                let more = keys[next..].iter().take_while(|key| **key < fence).count();
                return Ok(Some((pages.start, next - 1..next + more)));
            }
        }
        Ok(None)
    }

    /// Positions between which `cut` lies, known without reading a block.
    pub fn bracket(&self, cut: &Cut) -> Result<Span, Damaged> {
        Ok(self.span_of(match cut {
            Cut::Bottom => 0..0,
            Cut::At(key, _) => self.locate(key.as_key())?,
            Cut::Top => self.pages.len()..self.pages.len(),
        }))
    }

    /// `block`, the page at `index`, ready to be searched.
    pub fn page<'a>(&self, index: usize, block: &'a Block) -> Result<Page<'a>, Damaged> {
        let span = self.span_of(index..index + 1);
        let count = span.ordinals().len();
        let stored_starts = if self.end().ordinal == self.end().posting { 0 } else { count + 1 };
        if let Keys::Numbers(_) = self.fences.view() {
            let (numbers, rest) = take_array(block, count)?;
            let (starts, _) = take_array(rest, stored_starts)?;
            Ok(Page { keys: Keys::Numbers(numbers), starts, span })
        } else {
            let (ends, rest) = take_array(block, count)?;
            let (starts, bytes) = take_array(rest, stored_starts)?;
            Ok(Page { keys: Keys::Bytes { ends, bytes }, starts, span })
        }
    }
}

/// Whether the fences of these ascending `keys` would be short, as they are unless long strings begin
/// alike. Fences stay in memory for as long as a segment is open, outside every budget.
pub(crate) fn has_short_fences<'a>(keys: impl Iterator<Item = Key<'a>>) -> bool {
    let (mut pages, mut fence_bytes, mut previous) = (0, 0, None);
    let (mut page_keys, mut page_bytes) = (PAGE_KEYS, 0);
    for key in keys {
        if page_keys == PAGE_KEYS || page_bytes >= PAGE_BYTES {
            (pages, page_keys, page_bytes) = (pages + 1, 0, 0);
            fence_bytes += fence(previous, key).heap_bytes();
        }
        (page_keys, previous) = (page_keys + 1, Some(key));
        page_bytes += key.heap_bytes() as usize;
    }
    fence_bytes <= pages * MAX_MEAN_FENCE_BYTES
}

/// The shortest key above `previous` and not above `key`.
fn fence<'a>(previous: Option<Key<'_>>, key: Key<'a>) -> Key<'a> {
    let Key::Bytes(bytes) = key else { return key };
    let shared = match previous {
        Some(Key::Bytes(other)) => other.iter().zip(bytes).take_while(|(a, b)| a == b).count(),
        _ => 0,
    };
    Key::Bytes(&bytes[..bytes.len().min(shared + 1)])
}

/// One page of a dictionary.
pub(crate) struct Page<'a> {
    pub keys: Keys<'a>,
    starts: &'a [u32],
    pub span: Span,
}

impl Page<'_> {
    /// The position just below the page's key at `index`, which may be one past the last.
    #[inline]
    pub fn position(&self, index: usize) -> Result<Position, Damaged> {
        let ordinal = self.span.start.ordinal + index as u32;
        let posting = self.starts.get(index).copied().unwrap_or(ordinal);
        let inside = (self.span.start.posting..=self.span.end.posting).contains(&posting);
        ensure(inside, "postings outside their page")?;
        Ok(Position { ordinal, posting })
    }
}

/// Looks keys up, holding on to the last page, so that ascending keys read each page once.
pub(crate) struct Finder<'a> {
    dictionary: &'a Dictionary,
    blocks: Blocks<'a>,
    last: LastPage<'a>,
}

impl<'a> Finder<'a> {
    pub fn new(dictionary: &'a Dictionary, blocks: Blocks<'a>) -> Self {
        Self { dictionary, blocks, last: LastPage::default() }
    }

    /// The keys between two cuts.
    pub fn span(&mut self, interval: &Range<Cut>) -> Result<Span, ReadError> {
        // Both before either's error, so that both pages are noted as missing.
        let (start, end) = (self.seek(&interval.start), self.seek(&interval.end));
        let span = Span { start: start?, end: end? };
        let is_valid =
            span.start.ordinal <= span.end.ordinal && span.start.posting <= span.end.posting;
        ensure(is_valid, "keys out of order")?;
        Ok(span)
    }

    fn seek(&mut self, cut: &Cut) -> Result<Position, ReadError> {
        let Cut::At(key, side) = cut else { return Ok(self.dictionary.bracket(cut)?.start) };
        let pages = self.dictionary.locate(key.as_key())?;
        if pages.is_empty() {
            return Ok(self.dictionary.starts[pages.start]);
        }
        let page = self.page(pages.start)?;
        Ok(page.position(page.keys.rank(key.as_key(), *side)?)?)
    }

    fn page(&mut self, index: usize) -> Result<Page<'_>, ReadError> {
        let block = self.last.get(self.dictionary.pages[index], self.blocks)?;
        Ok(self.dictionary.page(index, block)?)
    }
}
