//! Where one attribute's text index lies in a segment, and the reading of any range of it.
//!
//! Lists, positions and lengths are each one stream of bytes, cut into pages of equal size. So many
//! short lists share a block, and a long one is fetched in one round.

use std::ops::Range;
use std::sync::OnceLock;

use freshet_format::{Block, BlockRef, BlockWriter, Damaged, ReadError};
use freshet_model::text::{Analysis, is_earlier_name};
use serde::{Deserialize, Serialize};

use super::extent::{Extent, PAGE_BYTES};
use super::invert::{Inverted, MAX_TABLE_TERMS};
use super::lengths::{Lengths, Totals};
use super::live::Remembered;
use super::unchanged::UnchangedRows;
use super::writer::InvertedTerms;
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

/// The stored form of a lexicon other than the tokens'.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredLexicon {
    dictionary: Dictionary,
    lists: Stream,
    positions: Stream,
}

/// Any stored lexicon.
#[derive(Clone, Copy)]
pub(super) struct StoredParts<'a> {
    /// Its "postings" are the bytes of `lists`.
    pub dictionary: &'a Dictionary,
    pub lists: &'a Stream,
    pub positions: &'a Stream,
}

impl StoredLexicon {
    pub fn parts(&self) -> StoredParts<'_> {
        let Self { dictionary, lists, positions } = self;
        StoredParts { dictionary, lists, positions }
    }
}

/// How an index stands to the analysis that a query needs.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Version {
    Current,
    /// It lacks the latest [revision](Analysis::REVISION), so nearly all rows have the same tokens.
    Unrevised,
    /// Likewise, and it has no unstemmed words.
    OnlyStems,
    /// An earlier build made it with the same options, so most rows have the same tokens.
    Earlier,
}

/// The stored form of an [`Inverted`].
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredText {
    /// The name of the analysis that made its terms.
    analysis: String,
    #[serde(default)]
    revision: u32,
    /// The analysis of that name, once a query has had it. Naming one takes a microsecond.
    #[serde(skip)]
    recognised: OnceLock<(Analysis, Version)>,
    pub(super) totals: Totals,
    /// This, with `lists` and `positions`, is the tokens' lexicon.
    dictionary: Dictionary,
    lengths: Stream,
    has_wide_lengths: bool,
    lists: Stream,
    positions: Stream,
    /// Whether some tokens do not count towards their rows' lengths.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_readings: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) spans: Option<Box<StoredLexicon>>,
    /// Whether it has every word that stemming has cut. There may be none.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    keeps_unstemmed: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) unstemmed: Option<Box<StoredLexicon>>,
    #[serde(skip)]
    pub(super) remembered: Remembered,
    #[serde(skip)]
    pub(super) unchanged: UnchangedRows,
}

impl StoredText {
    pub(super) fn write(index: &Inverted, writer: &mut BlockWriter) -> Result<Self, Damaged> {
        // The dictionaries lie together, so that one read fetches them all.
        let mut dictionary_of =
            |it: &InvertedTerms| Dictionary::write_keys(it.terms.view(), &it.starts, writer);
        let dictionary = dictionary_of(&index.tokens)?;
        let [spans, unstemmed] = [&index.spans, &index.unstemmed].map(|it| {
            it.as_deref().map(|it| Ok::<_, Damaged>((dictionary_of(it)?, it))).transpose()
        });
        let streams =
            [&index.lengths.pages[..], index.tokens.lists.pages(), index.tokens.positions.pages()];
        let [lengths, lists, positions] = streams.map(|pages| Stream::write(pages, writer));
        let [spans, unstemmed] = [spans?, unstemmed?].map(|other| {
            let (dictionary, InvertedTerms { lists, positions, .. }) = other?;
            let [lists, positions] = [lists, positions].map(|it| Stream::write(it.pages(), writer));
            Some(Box::new(StoredLexicon { dictionary, lists, positions }))
        });
        Ok(Self {
            analysis: index.analysis.name(),
            revision: Analysis::REVISION,
            recognised: OnceLock::new(),
            totals: index.totals,
            dictionary,
            lengths,
            has_wide_lengths: index.lengths.are_wide,
            lists,
            positions,
            has_readings: index.has_readings,
            spans,
            keeps_unstemmed: index.analysis.stems(),
            unstemmed,
            remembered: Remembered::default(),
            unchanged: UnchangedRows::default(),
        })
    }

    /// `None` if other options than those of `analysis` made its terms.
    pub(super) fn version_of(&self, analysis: &Analysis) -> Option<Version> {
        if let Some((known, version)) = self.recognised.get() {
            return (known == analysis).then_some(*version);
        }
        let version = match self.analysis == analysis.name() {
            true if analysis.stems() && !self.keeps_unstemmed => Version::OnlyStems,
            true if self.revision < Analysis::REVISION && !analysis.is_pre_tokenized() => {
                Version::Unrevised
            }
            true => Version::Current,
            false if is_earlier_name(analysis, &self.analysis) => Version::Earlier,
            false => return None,
        };
        let (known, version) = self.recognised.get_or_init(|| (*analysis, version));
        (known == analysis).then_some(*version)
    }

    pub(super) fn tokens(&self) -> StoredParts<'_> {
        let Self { dictionary, lists, positions, .. } = self;
        StoredParts { dictionary, lists, positions }
    }

    /// The tokens' first.
    pub(super) fn lexicons(&self) -> impl Iterator<Item = StoredParts<'_>> {
        let others = self.spans.iter().chain(&self.unstemmed).map(|it| it.parts());
        std::iter::once(self.tokens()).chain(others)
    }

    pub(super) fn rows(&self) -> u32 {
        (self.lengths.bytes / Lengths::width(self.has_wide_lengths) as u64) as u32
    }

    pub(super) fn lengths(&self, blocks: Blocks<'_>) -> Result<Lengths, ReadError> {
        let pages = blocks.get_all(&self.lengths.pages)?.into();
        Ok(Lengths { pages, are_wide: self.has_wide_lengths })
    }

    pub(super) fn check(&self, rows: u32) -> Result<(), Damaged> {
        for StoredParts { dictionary, lists, .. } in self.lexicons() {
            dictionary.check()?;
            ensure(
                lists.bytes == u64::from(dictionary.end().posting),
                "text index does not add up",
            )?;
        }
        for Stream { bytes, pages } in self.streams() {
            check_pages(pages, *bytes as usize, PAGE_BYTES, 1)?;
        }
        let is_valid = self.lengths.bytes
            == u64::from(rows) * Lengths::width(self.has_wide_lengths) as u64
            && self.totals.documents <= u64::from(rows);
        ensure(is_valid, "text index does not add up")
    }

    /// All its blocks, which lie end to end.
    pub(super) fn blocks(&self) -> impl Iterator<Item = BlockRef> {
        self.dictionary_pages().chain(self.streams().flat_map(|stream| &stream.pages).copied())
    }

    pub(super) fn dictionary_pages(&self) -> impl Iterator<Item = BlockRef> {
        self.lexicons().flat_map(|it| &it.dictionary.pages).copied()
    }

    pub(super) fn stored_bytes(&self) -> u64 {
        self.blocks().map(|block| u64::from(block.payload_bytes)).sum()
    }

    pub(super) fn merge_bytes(&self) -> u64 {
        let terms: u64 = self.lexicons().map(|it| u64::from(it.dictionary.end().ordinal)).sum();
        terms.min(MAX_TABLE_TERMS as u64) * MERGE_BYTES_PER_TERM
            + self.stored_bytes() * MERGE_BYTES_PER_BYTE
    }

    fn streams(&self) -> impl Iterator<Item = &Stream> {
        std::iter::once(&self.lengths)
            .chain(self.lexicons().flat_map(|it| [it.lists, it.positions]))
    }
}
