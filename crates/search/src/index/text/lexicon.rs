//! A lexicon: some terms, each with its list of rows and its positions. It is read the same way in
//! memory and in a segment.
//!
//! A text index has three. One has its tokens. One has the spans of the few tokens that stand for
//! several words, which only phrases need. And one has [unstemmed words](super::unstemmed), for
//! prefixes, with entries in the place of lists.

use std::ops::Range;

use freshet_format::{Damaged, ReadError, Round};
use freshet_governor::spend;
use freshet_model::text::Analysis;

use super::extent::Extent;
use super::list::List;
use super::stored::StoredParts;
use super::tail::HashedTerms;
use super::writer::InvertedTerms;
use crate::blocks::Blocks;
use crate::dictionary::Finder;
use crate::key::{Cut, Key, Side};

/// A list is fetched beside its page of the dictionary if all that page's lists take no more than
/// this. That saves a cold query a round for its rarer words.
const MAX_READ_AHEAD_BYTES: usize = 256 << 10;
/// Roughly what it takes to read the start of a list.
const LIST_NANOS: u64 = 100;

/// No term has this byte, so it lies above every way for one to go on.
pub(super) const ABOVE_ALL: &[u8] = &[0xff];

/// An index's lexicons.
#[derive(Clone, Copy)]
pub(super) struct Lexicons<'a> {
    pub tokens: Lexicon<'a>,
    /// Its "positions" are [packed places](super::positions::pack).
    pub spans: Lexicon<'a>,
    pub unstemmed: Lexicon<'a>,
}

/// One of an index's lexicons, ready to read.
#[derive(Clone, Copy)]
pub(super) struct Lexicon<'a> {
    pub rows: u32,
    pub source: Source<'a>,
}

#[derive(Clone, Copy)]
pub(super) enum Source<'a> {
    Empty,
    Memory(&'a InvertedTerms, Option<&'a HashedTerms>),
    Stored(StoredParts<'a>, Blocks<'a>),
}

impl Lexicon<'_> {
    /// The list of each [spelling](Analysis::spellings) of each of `terms`. All that is missing is
    /// noted at once.
    pub fn lists<'t>(
        self,
        analysis: &Analysis,
        terms: impl Iterator<Item = &'t str>,
    ) -> Result<Vec<List>, ReadError> {
        let (mut round, mut lists) = (Round::default(), Vec::with_capacity(terms.size_hint().0));
        for spelling in terms.flat_map(|term| analysis.spellings(term)) {
            spend(LIST_NANOS);
            lists.extend(round.attempt(self.list(spelling.as_bytes()))?);
        }
        round.finish().map(|()| lists)
    }

    /// The lists of all the terms that start with `prefix`. There may be millions, so they come one by one.
    pub fn lists_with_prefix(
        self,
        analysis: &Analysis,
        prefix: &str,
    ) -> Result<impl Iterator<Item = Result<List, Damaged>> + use<>, ReadError> {
        let rows = self.rows;
        Ok(self.stored_with_prefix(analysis, prefix)?.into_iter().flat_map(move |stored| {
            let mut offset = 0;
            std::iter::from_fn(move || {
                spend(LIST_NANOS);
                (offset < stored.len()).then(|| List::read(&stored, &mut offset, rows))
            })
        }))
    }

    /// The same lists as they are stored, end to end, for each spelling of `prefix`.
    pub fn stored_with_prefix(
        self,
        analysis: &Analysis,
        prefix: &str,
    ) -> Result<Vec<Extent>, ReadError> {
        let (mut round, mut found) = (Round::default(), Vec::new());
        for spelling in analysis.spellings(prefix) {
            let last = [spelling.as_bytes(), ABOVE_ALL].concat();
            found.extend(round.attempt(self.lists_between(spelling.as_bytes(), &last))?);
        }
        round.finish().map(|()| found)
    }

    pub fn list(self, term: &[u8]) -> Result<List, ReadError> {
        if let Source::Memory(terms, Some(hashed)) = self.source {
            return Ok(hashed.list(terms, term, self.rows)?);
        }
        match self.lists_between(term, term)? {
            stored if stored.len() == 0 => Ok(List::default()),
            stored => Ok(List::read(&stored, &mut 0, self.rows)?),
        }
    }

    /// The stored lists of the terms from `first` to `last`, end to end.
    pub fn lists_between(self, first: &[u8], last: &[u8]) -> Result<Extent, ReadError> {
        let (index, blocks) = match self.source {
            Source::Empty => return Ok(Extent::default()),
            Source::Stored(index, blocks) => (index, blocks),
            Source::Memory(index, _) => {
                let terms = index.terms.view();
                let start = index.starts[terms.rank(Key::Bytes(first), Side::Before)?];
                let end = index.starts[terms.rank(Key::Bytes(last), Side::After)?];
                return Ok(index.lists.part(start as usize..end as usize)?);
            }
        };
        let cut = |term, side| Cut::At(Key::Bytes(term).to_owned(), side);
        let terms = cut(first, Side::Before)..cut(last, Side::After);
        let widen = |bytes: Range<u32>| bytes.start as usize..bytes.end as usize;
        let found = Finder::new(index.dictionary, blocks).span(&terms);
        if matches!(found, Err(ReadError::Missing)) {
            let around = index.dictionary.bracket(&terms.start)?.postings();
            if around.len() <= MAX_READ_AHEAD_BYTES {
                blocks.want(index.lists.pages_over(&widen(around))?.iter().copied());
            }
        }
        index.lists.read(widen(found?.postings()), blocks)
    }

    /// The size of all its positions.
    pub fn position_bytes(self) -> u64 {
        match self.source {
            Source::Empty => 0,
            Source::Memory(index, _) => index.positions.len() as u64,
            Source::Stored(index, _) => index.positions.bytes,
        }
    }

    pub fn positions(self, list: &List) -> Result<Extent, ReadError> {
        let range = list.positions.start as usize..list.positions.end as usize;
        match self.source {
            Source::Empty => Ok(Extent::default()),
            Source::Memory(index, _) => Ok(index.positions.part(range)?),
            Source::Stored(index, blocks) => index.positions.read(range, blocks),
        }
    }
}
