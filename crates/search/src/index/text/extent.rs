//! A range of one of a text index's streams, held as the pages that it lies in.
//!
//! A common word's list is half a megabyte for a million rows, and a query looks at little of it.
//! So nothing is copied, except for the rare piece that crosses from one page into the next.

use std::borrow::Cow;
use std::ops::Range;

use freshet_format::{Block, Damaged};
use smallvec::SmallVec;

use crate::blocks::ensure;

/// The size of every block of a stream but the last.
pub(super) const PAGE_BYTES: usize = 32 << 10;

#[derive(Clone, Default)]
pub(crate) struct Extent {
    pages: SmallVec<[Block; 1]>,
    /// Counted from the start of the first page. The pages hold all of it.
    bytes: Range<usize>,
}

/// Makes a whole stream a page at a time, so that it is never held twice.
#[derive(Default)]
pub(super) struct StreamWriter {
    pages: SmallVec<[Block; 1]>,
    /// What follows the pages. Append to it, and call [`Self::flush`] now and then.
    pub rest: Vec<u8>,
}

impl StreamWriter {
    pub fn len(&self) -> usize {
        self.pages.len() * PAGE_BYTES + self.rest.len()
    }

    pub fn flush(&mut self) {
        let (whole, _) = self.rest.as_chunks::<PAGE_BYTES>();
        self.pages.extend(whole.iter().map(|page| Block::copy_of(page)));
        self.rest.drain(..whole.len() * PAGE_BYTES);
    }

    pub fn finish(mut self) -> Extent {
        let bytes = 0..self.len();
        self.pages.extend(self.rest.chunks(PAGE_BYTES).map(Block::copy_of));
        Extent { pages: self.pages, bytes }
    }
}

impl Extent {
    /// A whole stream.
    pub fn copy_of(bytes: &[u8]) -> Self {
        Self {
            pages: bytes.chunks(PAGE_BYTES).map(Block::copy_of).collect(),
            bytes: 0..bytes.len(),
        }
    }

    /// The `bytes` of a stream, given the pages that hold any of them.
    pub(super) fn new(pages: SmallVec<[Block; 1]>, bytes: Range<usize>) -> Self {
        let start = bytes.start % PAGE_BYTES;
        Self { pages, bytes: start..start + bytes.len() }
    }

    /// Which pages of a stream hold any of its `bytes`.
    pub(super) fn pages_over(bytes: &Range<usize>) -> Range<usize> {
        if bytes.is_empty() {
            0..0
        } else {
            bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES)
        }
    }

    pub(super) fn pages(&self) -> &[Block] {
        &self.pages
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// The part of it at `range`.
    pub(super) fn part(&self, range: Range<usize>) -> Result<Self, Damaged> {
        let bytes = self.locate(range)?;
        Ok(Self::new(self.pages[Self::pages_over(&bytes)].into(), bytes))
    }

    #[inline]
    pub(super) fn get(&self, range: Range<usize>) -> Result<Cow<'_, [u8]>, Damaged> {
        let bytes = self.locate(range)?;
        if let [page] = &self.pages[Self::pages_over(&bytes)] {
            return Ok(Cow::Borrowed(&page[bytes.start % PAGE_BYTES..][..bytes.len()]));
        }
        let mut gathered = Vec::with_capacity(bytes.len());
        self.gather(bytes, &mut gathered);
        Ok(Cow::Owned(gathered))
    }

    /// Appends the part of it at `range` to `out`.
    pub(super) fn append_to(&self, range: Range<usize>, out: &mut Vec<u8>) -> Result<(), Damaged> {
        self.locate(range).map(|bytes| self.gather(bytes, out))
    }

    fn gather(&self, bytes: Range<usize>, out: &mut Vec<u8>) {
        let (mut skip, end) = (bytes.start % PAGE_BYTES, out.len() + bytes.len());
        for page in &self.pages[Self::pages_over(&bytes)] {
            let rest = &page[std::mem::take(&mut skip)..];
            out.extend_from_slice(&rest[..rest.len().min(end - out.len())]);
        }
    }

    #[inline]
    fn locate(&self, range: Range<usize>) -> Result<Range<usize>, Damaged> {
        ensure(range.start <= range.end && range.end <= self.len(), "range outside its stream")?;
        Ok(self.bytes.start + range.start..self.bytes.start + range.end)
    }
}
