//! Where one attribute's text index lies in a segment, and the reading of any range of it.
//!
//! Lists, positions and lengths are each one stream of bytes, cut into pages of equal size. So many
//! short lists share a block, and a long one is fetched in one round.

use std::ops::Range;

use freshet_format::{BlockRef, BlockWriter, Damaged, ReadError};
use serde::{Deserialize, Serialize};

use super::invert::Inverted;
use super::lengths::{Lengths, PAGE_BYTES, Totals};
use super::live::Remembered;
use crate::blocks::{Blocks, check_pages, ensure};
use crate::dictionary::Dictionary;

/// What a merge holds for each distinct term, and for each byte of the finished index.
const MERGE_BYTES_PER_TERM: u64 = 200;
const MERGE_BYTES_PER_BYTE: u64 = 5;

#[derive(Serialize, Deserialize)]
pub(super) struct Stream {
    pub bytes: u64,
    pub pages: Vec<BlockRef>,
}

impl Stream {
    fn write(bytes: &[u8], writer: &mut BlockWriter) -> Self {
        let pages = bytes.chunks(PAGE_BYTES).map(|page| writer.push(page));
        Self { bytes: bytes.len() as u64, pages: pages.collect() }
    }

    /// The pages that hold any of `range`.
    pub fn pages_over(&self, range: &Range<u64>) -> Result<&[BlockRef], Damaged> {
        ensure(range.start <= range.end && range.end <= self.bytes, "range outside its stream")?;
        let pages = range.start as usize / PAGE_BYTES..(range.end as usize).div_ceil(PAGE_BYTES);
        Ok(if range.is_empty() { &[] } else { &self.pages[pages] })
    }

    pub fn read(&self, range: Range<u64>, blocks: Blocks<'_>) -> Result<Vec<u8>, ReadError> {
        let pages = blocks.get_all(self.pages_over(&range)?)?;
        let (size, mut skip) =
            ((range.end - range.start) as usize, range.start as usize % PAGE_BYTES);
        let mut bytes = Vec::with_capacity(size);
        for page in &pages {
            let rest = page.get(std::mem::take(&mut skip)..).unwrap_or_default();
            bytes.extend_from_slice(&rest[..rest.len().min(size - bytes.len())]);
        }
        Ok(bytes)
    }
}

/// The stored form of an [`Inverted`].
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredText {
    /// The name of the analysis that made its terms.
    pub(super) analysis: String,
    pub(super) totals: Totals,
    /// Its "postings" are the bytes of `lists`.
    pub(super) dictionary: Dictionary,
    lengths: Stream,
    has_wide_lengths: bool,
    pub(super) lists: Stream,
    pub(super) positions: Stream,
    #[serde(skip)]
    pub(super) remembered: Remembered,
}

impl StoredText {
    pub(super) fn write(index: &Inverted, writer: &mut BlockWriter) -> Result<Self, Damaged> {
        Ok(Self {
            analysis: index.analysis.name(),
            totals: index.totals,
            dictionary: Dictionary::write_keys(index.terms.view(), &index.starts, writer)?,
            lengths: Stream {
                bytes: index.lengths.pages.iter().map(|page| page.len() as u64).sum(),
                pages: index.lengths.pages.iter().map(|page| writer.push(page)).collect(),
            },
            has_wide_lengths: index.lengths.are_wide,
            lists: Stream::write(&index.lists, writer),
            positions: Stream::write(&index.positions, writer),
            remembered: Remembered::default(),
        })
    }

    pub(super) fn rows(&self) -> u32 {
        (self.lengths.bytes / Lengths::width(self.has_wide_lengths) as u64) as u32
    }

    pub(super) fn lengths(&self, blocks: Blocks<'_>) -> Result<Lengths, ReadError> {
        let pages = blocks.get_all(&self.lengths.pages)?.into();
        Ok(Lengths { pages, are_wide: self.has_wide_lengths })
    }

    pub(super) fn check(&self, rows: u32) -> Result<(), Damaged> {
        self.dictionary.check()?;
        for Stream { bytes, pages } in self.streams() {
            check_pages(pages, *bytes as usize, PAGE_BYTES, 1)?;
        }
        let is_valid = self.lists.bytes == u64::from(self.dictionary.end().posting)
            && self.lengths.bytes == u64::from(rows) * Lengths::width(self.has_wide_lengths) as u64
            && self.totals.documents <= u64::from(rows);
        ensure(is_valid, "text index does not add up")
    }

    /// All its blocks, which lie end to end.
    pub(super) fn blocks(&self) -> impl Iterator<Item = BlockRef> {
        let pages = self.streams().into_iter().flat_map(|stream| &stream.pages);
        self.dictionary.pages.iter().chain(pages).copied()
    }

    pub(super) fn merge_bytes(&self) -> u64 {
        let stored: u64 = self.blocks().map(|block| u64::from(block.payload_bytes)).sum();
        u64::from(self.dictionary.end().ordinal) * MERGE_BYTES_PER_TERM
            + stored * MERGE_BYTES_PER_BYTE
    }

    fn streams(&self) -> [&Stream; 3] {
        [&self.lengths, &self.lists, &self.positions]
    }
}
