//! Each row's count of tokens, which BM25 needs for every row that it scores.

use std::sync::Arc;

use freshet_format::Block;

use super::extent::PAGE_BYTES;

/// Every page of lengths holds a multiple of this many.
pub(crate) const RUN_ROWS: u32 = (PAGE_BYTES / size_of::<u32>()) as u32;

/// How many rows have the attribute, and the sum of their lengths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct Totals {
    pub documents: u64,
    pub length: u64,
}

impl Totals {
    /// Those of rows with these `lengths`, of which 0 says that a row lacks the attribute.
    pub fn of(lengths: impl Iterator<Item = u32>) -> Self {
        lengths.fold(Self::default(), |totals, length| Self {
            documents: totals.documents + u64::from(length > 0),
            length: totals.length + u64::from(length),
        })
    }

    pub fn plus(self, other: Self) -> Self {
        Self { documents: self.documents + other.documents, length: self.length + other.length }
    }

    /// It saturates, since a forged index may claim less than its rows hold.
    pub fn minus(self, other: Self) -> Self {
        Self {
            documents: self.documents.saturating_sub(other.documents),
            length: self.length.saturating_sub(other.length),
        }
    }
}

/// Each row's count of tokens, but at least 1; or 0 if it lacks the attribute. Cheap to clone.
#[derive(Clone, Default)]
pub(crate) struct Lengths {
    pub(super) pages: Arc<[Block]>,
    /// Whether each takes four bytes rather than two.
    pub(super) are_wide: bool,
}

impl Lengths {
    pub fn new(lengths: &[u32]) -> Self {
        let are_wide = lengths.iter().any(|length| *length > u16::MAX.into());
        let width = Self::width(are_wide);
        let bytes = lengths.iter().flat_map(|length| length.to_le_bytes().into_iter().take(width));
        let pages = Vec::from_iter(bytes).chunks(PAGE_BYTES).map(Block::copy_of).collect();
        Self { pages, are_wide }
    }

    /// What it takes beside the blocks that it shares with the cache.
    pub fn resident_bytes(&self) -> u64 {
        size_of_val(&self.pages[..]) as u64
    }

    pub(super) fn width(are_wide: bool) -> usize {
        if are_wide { size_of::<u32>() } else { size_of::<u16>() }
    }

    /// It is 0 beyond the last row.
    #[inline]
    pub fn get(&self, row: u32) -> u32 {
        self.starting_at(row).get(0)
    }

    /// Those from `row` on, which are at least all before the next multiple of [`RUN_ROWS`].
    #[inline]
    pub fn starting_at(&self, row: u32) -> Run<'_> {
        let offset = row as usize * Self::width(self.are_wide);
        let page = self.pages.get(offset / PAGE_BYTES);
        let bytes = page.and_then(|page| page.get(offset % PAGE_BYTES..)).unwrap_or_default();
        if self.are_wide {
            Run::Wide(bytes.as_chunks().0)
        } else {
            Run::Narrow(bytes.as_chunks().0)
        }
    }
}

/// The lengths of some consecutive rows.
#[derive(Clone, Copy)]
pub(crate) enum Run<'a> {
    Narrow(&'a [[u8; 2]]),
    Wide(&'a [[u8; 4]]),
}

impl Run<'_> {
    #[inline]
    pub fn get(self, index: u32) -> u32 {
        match self {
            Self::Narrow(all) => {
                all.get(index as usize).map_or(0, |it| u16::from_le_bytes(*it).into())
            }
            Self::Wide(all) => all.get(index as usize).map_or(0, |it| u32::from_le_bytes(*it)),
        }
    }
}
