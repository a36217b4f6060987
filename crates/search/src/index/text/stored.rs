//! Where one attribute's text index lies in a segment, and the reading of any range of it.
//!
//! Lists, positions and lengths are each one stream of bytes, cut into pages of equal size. So many
//! short lists share a block, and a long one is fetched in one round.

use std::ops::Range;
use std::sync::OnceLock;

use freshet_format::{Block, BlockRef, BlockWriter, Damaged, ReadError};
use freshet_model::text::Analysis;
use serde::{Deserialize, Serialize};

use super::extent::{Extent, PAGE_BYTES};
use super::invert::{Inverted, MAX_TABLE_TERMS};
use super::lengths::{Lengths, Totals};
use super::live::Remembered;
use crate::blocks::{Blocks, check_pages, ensure};
use crate::dictionary::Dictionary;

/// What a merge holds for each term in its hash table, and for each byte of the finished index.
const MERGE_BYTES_PER_TERM: u64 = 200;
const MERGE_BYTES_PER_BYTE: u64 = 4;

#[derive(Serialize, Deserialize)]
pub(super) struct Stream {
    pub bytes: u64,
    pub pages: Vec<BlockRef>,
}

impl Stream {
    fn write(pages: &[Block], writer: &mut BlockWriter) -> Self {
        let bytes = pages.iter().map(|page| page.len() as u64).sum();
        Self { bytes, pages: pages.iter().map(|page| writer.push(page)).collect() }
    }

    /// The pages that hold any of `range`.
    pub fn pages_over(&self, range: &Range<usize>) -> Result<&[BlockRef], Damaged> {
        let is_inside = range.start <= range.end && range.end as u64 <= self.bytes;
        ensure(is_inside, "range outside its stream")?;
        Ok(&self.pages[Extent::pages_over(range)])
    }

    pub fn read(&self, range: Range<usize>, blocks: Blocks<'_>) -> Result<Extent, ReadError> {
        Ok(Extent::new(blocks.get_all(self.pages_over(&range)?)?.into(), range))
    }
}

/// The stored form of an [`Inverted`].
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredText {
    /// The name of the analysis that made its terms.
    analysis: String,
    /// The analysis of that name, once a query has had it. Naming one takes a microsecond.
    #[serde(skip)]
    recognised: OnceLock<Analysis>,
    pub(super) totals: Totals,
    /// Its "postings" are the bytes of `lists`.
    pub(super) dictionary: Dictionary,
    lengths: Stream,
    has_wide_lengths: bool,
    pub(super) lists: Stream,
    pub(super) positions: Stream,
    /// An index of its own, since a build that knows no marks would count them as tokens.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) marks: Option<Box<StoredText>>,
    #[serde(skip)]
    pub(super) remembered: Remembered,
}

impl StoredText {
    pub(super) fn write(index: &Inverted, writer: &mut BlockWriter) -> Result<Self, Damaged> {
        Ok(Self {
            analysis: index.analysis.name(),
            recognised: OnceLock::new(),
            totals: index.totals,
            dictionary: Dictionary::write_keys(index.terms.view(), &index.starts, writer)?,
            lengths: Stream::write(&index.lengths.pages, writer),
            has_wide_lengths: index.lengths.are_wide,
            lists: Stream::write(index.lists.pages(), writer),
            positions: Stream::write(index.positions.pages(), writer),
            marks: index
                .marks
                .as_ref()
                .map(|it| Self::write(it, writer))
                .transpose()?
                .map(Box::new),
            remembered: Remembered::default(),
        })
    }

    /// Whether `analysis` made its terms.
    pub(super) fn is_of(&self, analysis: &Analysis) -> bool {
        if self.recognised.get().is_none() && self.analysis == analysis.name() {
            self.recognised.get_or_init(|| *analysis);
        }
        self.recognised.get() == Some(analysis)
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
        if let Some(marks) = &self.marks {
            ensure(marks.marks.is_none(), "marks of marks")?;
            marks.check(rows)?;
        }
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
        std::iter::once(self).chain(self.marks.as_deref()).flat_map(|index| {
            let pages = index.streams().into_iter().flat_map(|stream| &stream.pages);
            index.dictionary.pages.iter().chain(pages).copied()
        })
    }

    pub(super) fn stored_bytes(&self) -> u64 {
        self.blocks().map(|block| u64::from(block.payload_bytes)).sum()
    }

    pub(super) fn merge_bytes(&self) -> u64 {
        u64::from(self.dictionary.end().ordinal).min(MAX_TABLE_TERMS as u64) * MERGE_BYTES_PER_TERM
            + self.stored_bytes() * MERGE_BYTES_PER_BYTE
    }

    fn streams(&self) -> [&Stream; 3] {
        [&self.lengths, &self.lists, &self.positions]
    }
}
