//! Reads a text index the same way whether it is in a chunk or a segment.

use std::borrow::Cow;
use std::ops::Range;

use freshet_format::{Damaged, ReadError, Round};
use freshet_host::planted;

use super::invert::Inverted;
use super::lengths::{Lengths, Totals};
use super::list::{Cursor, List};
use super::live::count_hidden;
use super::stored::StoredText;
use crate::Hidden;
use crate::blocks::{Blocks, ensure};
use crate::dictionary::Finder;
use crate::key::{Cut, Key, Side};

/// A list is fetched beside its page of the dictionary if all that page's lists take no more than
/// this. That saves a cold query a round for its rarer words.
const MAX_READ_AHEAD_BYTES: usize = 256 << 10;

/// One attribute's text index.
#[derive(Clone, Copy)]
pub(crate) enum TextView<'a> {
    Memory(&'a Inverted),
    Stored(&'a StoredText, Blocks<'a>),
}

/// What one segment or chunk holds of a query's terms.
#[derive(Default)]
pub(crate) struct Terms {
    /// Those of its live rows.
    pub totals: Totals,
    pub lengths: Lengths,
    /// For each term, its list and how many of the rows in that are live.
    pub lists: Vec<(List, u32)>,
}

impl<'a> TextView<'a> {
    pub(super) fn rows(self) -> u32 {
        match self {
            Self::Memory(index) => index.rows,
            Self::Stored(index, _) => index.rows(),
        }
    }

    /// All that scoring `terms` takes, when these rows are `hidden`.
    pub fn terms<'t>(
        self,
        terms: impl Iterator<Item = &'t String>,
        hidden: &Hidden,
    ) -> Result<Terms, ReadError> {
        if planted("scores-count-hidden-rows") && hidden.count() > 0 {
            return self.terms(terms, &Hidden::default());
        }
        let (lengths, all, remembered) = match self {
            Self::Memory(index) => (Ok(index.lengths.clone()), index.totals, None),
            Self::Stored(index, blocks) => {
                (index.lengths(blocks), index.totals, Some(&index.remembered))
            }
        };
        // The lists are tried before the lengths' error, so that both come in one round.
        let lists = self.lists(terms)?;
        let lengths = lengths?;
        let (gone, hidden_counts) = count_hidden(remembered, hidden, &lengths, &lists)?;
        let with_live_count = |(list, hidden): (List, u32)| {
            let live = list.count.saturating_sub(hidden);
            (list, live)
        };
        let lists = lists.into_iter().zip(hidden_counts).map(with_live_count).collect();
        Ok(Terms { totals: all.minus(gone), lengths, lists })
    }

    /// The lists of all the terms that start with `prefix`.
    pub(super) fn lists_with_prefix(self, prefix: &str) -> Result<Vec<List>, ReadError> {
        // No byte of UTF-8 is 0xff, so this lies above every such term.
        let stored =
            self.lists_between(prefix.as_bytes(), &[prefix.as_bytes(), &[0xff]].concat())?;
        let mut rest = &stored[..];
        let mut lists = Vec::new();
        while !rest.is_empty() {
            lists.push(List::take(&mut rest, self.rows())?);
        }
        Ok(lists)
    }

    /// The list of each of `terms`. All that is missing is noted at once.
    pub(super) fn lists<'t>(
        self,
        terms: impl Iterator<Item = &'t String>,
    ) -> Result<Vec<List>, ReadError> {
        let (mut round, mut lists) = (Round::default(), Vec::new());
        for term in terms {
            let bytes = self.lists_between(term.as_bytes(), term.as_bytes());
            match round.attempt(bytes)?.as_deref() {
                None | Some([]) => lists.push(List::default()),
                Some(mut bytes) => lists.push(List::take(&mut bytes, self.rows())?),
            }
        }
        round.finish().map(|()| lists)
    }

    /// The stored lists of the terms from `first` to `last`, end to end.
    fn lists_between(self, first: &[u8], last: &[u8]) -> Result<Cow<'a, [u8]>, ReadError> {
        let (index, blocks) = match self {
            Self::Stored(index, blocks) => (index, blocks),
            Self::Memory(index) => {
                let terms = index.terms.view();
                let start = index.starts[terms.rank(Key::Bytes(first), Side::Before)?];
                let end = index.starts[terms.rank(Key::Bytes(last), Side::After)?];
                return Ok(index.lists[start as usize..end as usize].into());
            }
        };
        let cut = |term, side| Cut::At(Key::Bytes(term).to_owned(), side);
        let terms = cut(first, Side::Before)..cut(last, Side::After);
        let widen = |bytes: Range<u32>| u64::from(bytes.start)..u64::from(bytes.end);
        let found = Finder::new(&index.dictionary, blocks).span(&terms);
        if matches!(found, Err(ReadError::Missing)) {
            let around = index.dictionary.bracket(&terms.start)?.postings();
            if around.len() <= MAX_READ_AHEAD_BYTES {
                blocks.want(index.lists.pages_over(&widen(around))?.iter().copied());
            }
        }
        index.lists.read(widen(found?.postings()), blocks).map(Cow::Owned)
    }

    pub(super) fn positions(self, list: &List) -> Result<Cow<'a, [u8]>, ReadError> {
        let Range { start, end } = list.positions;
        match self {
            Self::Memory(index) => Ok(index.positions[start as usize..end as usize].into()),
            Self::Stored(index, blocks) => index.positions.read(start..end, blocks).map(Cow::Owned),
        }
    }

    /// Decodes all of it, and checks that its parts agree.
    pub(super) fn check(index: &StoredText, blocks: Blocks<'_>) -> Result<(), ReadError> {
        let view = TextView::Stored(index, blocks);
        let stored_lengths = index.lengths(blocks)?;
        let lengths = Vec::from_iter((0..view.rows()).map(|row| stored_lengths.get(row)));
        let mut is_valid = Totals::of(lengths.iter().copied()) == index.totals;
        let mut tokens = vec![0u64; lengths.len()];
        for (number, block) in blocks.get_all(&index.dictionary.pages)?.iter().enumerate() {
            let page = index.dictionary.page(number, block)?;
            for place in 0..page.keys.len() {
                let Key::Bytes(term) = page.keys.get(place)? else { continue };
                let list = List::take(&mut &*view.lists_between(term, term)?, view.rows())?;
                is_valid &= check_list(&list, &view.positions(&list)?, &lengths, &mut tokens)?;
            }
        }
        let agrees = |(tokens, length): (&u64, &u32)| (*tokens).max(1) == u64::from(*length).max(1);
        Ok(ensure(is_valid && tokens.iter().zip(&lengths).all(agrees), "text index disagrees")?)
    }
}

/// Whether each group's header is true of it. It adds each row's frequency to its `tokens`.
fn check_list(
    list: &List,
    positions: &[u8],
    lengths: &[u32],
    tokens: &mut [u64],
) -> Result<bool, Damaged> {
    let mut cursor = Cursor::new(list);
    let mut is_valid = true;
    for (index, group) in list.groups.iter().enumerate() {
        let (rows, frequencies) = cursor.decode(index)?;
        for (&row, &frequency) in rows.iter().zip(frequencies) {
            let spacing = f64::from(lengths[row as usize]) / f64::from(frequency);
            is_valid &=
                group.best_cases().any(|best| f64::from(frequency) <= best.0 && spacing >= best.1);
            tokens[row as usize] += u64::from(frequency);
        }
        let next = list.groups.get(index + 1);
        let end = next.map_or(positions.len(), |next| next.positions_offset as usize);
        let bytes = positions.get(group.positions_offset as usize..end).unwrap_or_default();
        let numbers = bytes.iter().filter(|byte| **byte < 0x80).count() as u64;
        is_valid &= numbers == frequencies.iter().copied().map(u64::from).sum::<u64>();
    }
    Ok(is_valid)
}
