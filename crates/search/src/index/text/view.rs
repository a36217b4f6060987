//! Reads a text index the same way whether it is in a chunk or a segment.

use std::ops::Range;

use freshet_format::{Damaged, ReadError, Round};
use freshet_governor::{Scratch, hold, spend};
use freshet_host::planted;
use freshet_model::Bm25;
use freshet_model::text::Analysis;

use super::cursor::Cursor;
use super::extent::Extent;
use super::lengths::{Lengths, Totals};
use super::list::{Ceiling, List, Posting};
use super::live::count_hidden;
use super::stored::StoredText;
use super::tail::TailText;
use crate::Hidden;
use crate::blocks::{Blocks, ensure};
use crate::dictionary::Finder;
use crate::key::{Cut, Key, Side};

/// A list is fetched beside its page of the dictionary if all that page's lists take no more than
/// this. That saves a cold query a round for its rarer words.
const MAX_READ_AHEAD_BYTES: usize = 256 << 10;
/// Roughly what it takes to read the start of a list.
const LIST_NANOS: u64 = 100;
/// Roughly what it takes to move a posting into the list of all its term's spellings.
const UNITING_NANOS: u64 = 20;

/// One attribute's text index.
#[derive(Clone, Copy)]
pub(crate) enum TextView<'a> {
    Memory(&'a TailText),
    Stored(&'a StoredText, Blocks<'a>),
}

/// What one segment or chunk holds of a query's terms.
#[derive(Default)]
pub(crate) struct Terms {
    /// Those of its live rows.
    pub totals: Totals,
    pub lengths: Lengths,
    /// One for each term. Their counts include hidden rows.
    pub lists: Vec<List>,
    /// How many hidden rows each has. It is empty if none is hidden.
    pub hidden_counts: Vec<u32>,
}

impl Terms {
    /// How many live rows hold the term at that place.
    pub fn live_count(&self, term: usize) -> u32 {
        self.lists[term].count.saturating_sub(self.hidden_counts.get(term).copied().unwrap_or(0))
    }
}

impl TextView<'_> {
    pub(super) fn rows(self) -> u32 {
        match self {
            Self::Memory(TailText { index, .. }) => index.rows,
            Self::Stored(index, _) => index.rows(),
        }
    }

    /// The index of its texts' marks, unless they have none.
    pub(super) fn marks(self) -> Option<Self> {
        match self {
            Self::Memory(index) => index.marks.as_deref().map(Self::Memory),
            Self::Stored(index, blocks) => Some(Self::Stored(index.marks.as_deref()?, blocks)),
        }
    }

    /// All that scoring `query` takes, when these rows are `hidden`.
    pub fn terms(self, query: &Bm25, hidden: &Hidden) -> Result<Terms, ReadError> {
        if planted("scores-count-hidden-rows") && hidden.count() > 0 {
            return self.terms(query, &Hidden::default());
        }
        let (lengths, all, remembered) = match self {
            Self::Memory(TailText { index, .. }) => (Ok(index.lengths.clone()), index.totals, None),
            Self::Stored(index, blocks) => {
                (index.lengths(blocks), index.totals, Some(&index.remembered))
            }
        };
        // The lists are tried before the lengths' error, so that both come in one round.
        let terms = query.terms.iter().map(|(term, _)| term);
        let mut lists = self.lists(&query.analysis, terms.clone())?;
        let lengths = lengths?;
        if lists.len() > terms.len() {
            let mut rest = lists.into_iter();
            let unite = |term: &String| {
                let spellings = rest.by_ref().take(query.analysis.spelling_count(term));
                self.united(spellings.filter(|list| list.count > 0).collect(), &lengths)
            };
            lists = terms.map(unite).collect::<Result<_, _>>()?;
        }
        let (gone, hidden_counts) = count_hidden(remembered, hidden, &lengths, &lists)?;
        Ok(Terms { totals: all.minus(gone), lengths, lists, hidden_counts })
    }

    /// One list for the `lists` of a term's spellings. It has no positions if there are several.
    fn united(self, mut lists: Vec<List>, lengths: &Lengths) -> Result<List, Damaged> {
        if lists.len() < 2 {
            return Ok(lists.pop().unwrap_or_default());
        }
        let count: usize = lists.iter().map(|list| list.count as usize).sum();
        // Sorting takes as much again.
        let _memory = Scratch::of(2 * (count * size_of::<Posting>()) as u64);
        let mut postings = Vec::with_capacity(count);
        for list in &lists {
            let mut cursor = Cursor::new(list);
            for group in 0..list.groups().len() {
                let (rows, frequencies) = cursor.decode(group)?;
                spend(rows.len() as u64 * UNITING_NANOS);
                postings.extend(rows.iter().zip(frequencies).map(|(&row, &frequency)| {
                    // Only a forged list has a frequency of 0.
                    let (frequency, length) = (frequency.max(1), lengths.get(row));
                    Posting { row, frequency, length, position_bytes: 0 }
                }));
            }
        }
        // A stable sort merges runs that are in order already.
        postings.sort_by_key(|posting| posting.row);
        postings.dedup_by(|next, kept| {
            if next.row == kept.row {
                kept.frequency = kept.frequency.saturating_add(next.frequency);
            }
            next.row == kept.row
        });
        let united = List::of(&postings, self.rows())?;
        hold(united.stored_bytes());
        Ok(united)
    }

    /// The lists of all the terms that start with `prefix`. There may be millions, so they come one by one.
    pub(super) fn lists_with_prefix(
        self,
        prefix: &str,
    ) -> Result<impl Iterator<Item = Result<List, Damaged>> + use<>, ReadError> {
        // No byte of UTF-8 is 0xff, so this lies above every such term.
        let stored =
            self.lists_between(prefix.as_bytes(), &[prefix.as_bytes(), &[0xff]].concat())?;
        let (mut offset, rows) = (0, self.rows());
        Ok(std::iter::from_fn(move || {
            spend(LIST_NANOS);
            (offset < stored.len()).then(|| List::read(&stored, &mut offset, rows))
        }))
    }

    /// The list of each [spelling](Analysis::spellings) of each of `terms`. All that is missing is
    /// noted at once.
    pub(super) fn lists<'t>(
        self,
        analysis: &Analysis,
        terms: impl Iterator<Item = &'t String>,
    ) -> Result<Vec<List>, ReadError> {
        let (mut round, mut lists) = (Round::default(), Vec::with_capacity(terms.size_hint().0));
        for spelling in terms.flat_map(|term| analysis.spellings(term)) {
            spend(LIST_NANOS);
            lists.extend(round.attempt(self.list(spelling.as_bytes()))?);
        }
        round.finish().map(|()| lists)
    }

    fn list(self, term: &[u8]) -> Result<List, ReadError> {
        if let Self::Memory(tail) = self {
            return Ok(tail.list(term)?);
        }
        match self.lists_between(term, term)? {
            stored if stored.len() == 0 => Ok(List::default()),
            stored => Ok(List::read(&stored, &mut 0, self.rows())?),
        }
    }

    /// The stored lists of the terms from `first` to `last`, end to end.
    fn lists_between(self, first: &[u8], last: &[u8]) -> Result<Extent, ReadError> {
        let (index, blocks) = match self {
            Self::Stored(index, blocks) => (index, blocks),
            Self::Memory(TailText { index, .. }) => {
                let terms = index.terms.view();
                let start = index.starts[terms.rank(Key::Bytes(first), Side::Before)?];
                let end = index.starts[terms.rank(Key::Bytes(last), Side::After)?];
                return Ok(index.lists.part(start as usize..end as usize)?);
            }
        };
        let cut = |term, side| Cut::At(Key::Bytes(term).to_owned(), side);
        let terms = cut(first, Side::Before)..cut(last, Side::After);
        let widen = |bytes: Range<u32>| bytes.start as usize..bytes.end as usize;
        let found = Finder::new(&index.dictionary, blocks).span(&terms);
        if matches!(found, Err(ReadError::Missing)) {
            let around = index.dictionary.bracket(&terms.start)?.postings();
            if around.len() <= MAX_READ_AHEAD_BYTES {
                blocks.want(index.lists.pages_over(&widen(around))?.iter().copied());
            }
        }
        index.lists.read(widen(found?.postings()), blocks)
    }

    /// The positions of each of `lists`. All that is missing is noted at once.
    pub(super) fn all_positions<'l>(
        self,
        lists: impl Iterator<Item = &'l List>,
    ) -> Result<Vec<Extent>, ReadError> {
        let (mut round, mut found) = (Round::default(), Vec::new());
        for list in lists {
            found.extend(round.attempt(self.positions(list))?);
        }
        round.finish().map(|()| found)
    }

    fn positions(self, list: &List) -> Result<Extent, ReadError> {
        let range = list.positions.start as usize..list.positions.end as usize;
        match self {
            Self::Memory(TailText { index, .. }) => Ok(index.positions.part(range)?),
            Self::Stored(index, blocks) => index.positions.read(range, blocks),
        }
    }

    /// Decodes all of it, and checks that its parts agree.
    pub(super) fn check(index: &StoredText, blocks: Blocks<'_>) -> Result<(), ReadError> {
        index.marks.iter().try_for_each(|marks| Self::check(marks, blocks))?;
        let view = TextView::Stored(index, blocks);
        let stored_lengths = index.lengths(blocks)?;
        let lengths = Vec::from_iter((0..view.rows()).map(|row| stored_lengths.get(row)));
        let mut is_valid = Totals::of(lengths.iter().copied()) == index.totals;
        let mut tokens = vec![0u64; lengths.len()];
        for (number, block) in blocks.get_all(&index.dictionary.pages)?.iter().enumerate() {
            let page = index.dictionary.page(number, block)?;
            for place in 0..page.keys.len() {
                let Key::Bytes(term) = page.keys.get(place)? else { continue };
                let list = view.list(term)?;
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
    positions: &Extent,
    lengths: &[u32],
    tokens: &mut [u64],
) -> Result<bool, Damaged> {
    let mut cursor = Cursor::new(list);
    let mut is_valid = true;
    for (index, group) in list.groups().iter().enumerate() {
        let (rows, frequencies) = cursor.decode(index)?;
        for (&row, &frequency) in rows.iter().zip(frequencies) {
            let own = Ceiling::of(frequency, lengths[row as usize]);
            is_valid &= group.ceiling.with(own) == group.ceiling;
            tokens[row as usize] += u64::from(frequency);
        }
        let bytes = positions.get(list.positions_of(index))?;
        let numbers = bytes.iter().filter(|byte| **byte < 0x80).count() as u64;
        is_valid &= numbers == frequencies.iter().copied().map(u64::from).sum::<u64>();
    }
    Ok(is_valid)
}
