//! Reads a text index the same way whether it is in a chunk or a segment: lists for ranking, and the
//! rows that pass a token filter.

use std::borrow::Cow;
use std::ops::Range;

use freshet_format::{Damaged, ReadError, Round};
use freshet_model::text::{Position, Proximity, TokenRule, TokenTest};

use super::invert::{Inverted, Totals};
use super::list::{List, Posting, take};
use super::stored::{PAGE_LENGTHS, StoredText};
use crate::blocks::{Blocks, LastPage, ensure};
use crate::dictionary::Finder;
use crate::key::{Cut, Key, Side};
use crate::{Hidden, bitmap};

/// A list is fetched beside its page of the dictionary if all that page's lists take no more than
/// this. That saves a cold query a round for its rarer words.
const MAX_READ_AHEAD_BYTES: usize = 256 << 10;

/// One attribute's text index.
#[derive(Clone, Copy)]
pub(crate) enum TextView<'a> {
    Memory(&'a Inverted),
    Stored(&'a StoredText, Blocks<'a>),
}

impl<'a> TextView<'a> {
    fn rows(self) -> u32 {
        match self {
            Self::Memory(index) => index.lengths.len() as u32,
            Self::Stored(index, _) => (index.lengths.bytes / size_of::<u32>() as u64) as u32,
        }
    }

    /// The list of each of `terms`. All that is missing is noted at once.
    pub fn lists<'t>(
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

    fn positions(self, list: &List) -> Result<Cow<'a, [u8]>, ReadError> {
        let Range { start, end } = list.positions;
        match self {
            Self::Memory(index) => Ok(index.positions[start as usize..end as usize].into()),
            Self::Stored(index, blocks) => index.positions.read(start..end, blocks).map(Cow::Owned),
        }
    }

    /// The totals of the rows that are not `hidden`. It reads the lengths of only those that are.
    pub fn live_totals(self, hidden: &Hidden) -> Result<Totals, ReadError> {
        let (mut round, mut last, mut gone) =
            (Round::default(), LastPage::default(), Totals::default());
        for row in hidden.rows().take_while(|row| *row < self.rows()).map(|row| row as usize) {
            match self {
                Self::Memory(index) => gone.add(index.lengths[row]),
                Self::Stored(index, blocks) => {
                    let page = last.get(index.lengths.pages[row / PAGE_LENGTHS], blocks);
                    let Some(page) = round.attempt(page)? else { continue };
                    let length = page.array::<u32>()?.get(row % PAGE_LENGTHS);
                    gone.add(*length.ok_or_else(|| Damaged::new("page of lengths too short"))?);
                }
            }
        }
        let all = match self {
            Self::Memory(index) => index.totals,
            Self::Stored(index, _) => index.totals,
        };
        round.finish().map(|()| Totals {
            documents: all.documents.saturating_sub(gone.documents),
            length: all.length.saturating_sub(gone.length),
        })
    }

    /// The set of rows, hidden or not, that pass `test`.
    pub fn matching(self, test: &TokenTest) -> Result<Vec<u64>, ReadError> {
        // No byte of UTF-8 is 0xff, so this lies above every term that has the prefix.
        let between = |first: &[u8]| self.lists_between(first, &[first, &[0xff]].concat());
        let prefixed = test.prefix.as_ref().map(|prefix| between(prefix.as_bytes())).transpose();
        let (lists, prefixed) = (self.lists(test.terms.iter())?, prefixed?);

        let no_rows = || vec![0; bitmap::words_for(self.rows())];
        let mark = |list: &List, set: &mut [u64]| list.for_each(|it| bitmap::set(set, it.row));
        let mut matched = no_rows();
        let mut stored = prefixed.as_deref().unwrap_or_default();
        while !stored.is_empty() {
            mark(&List::take(&mut stored, self.rows())?, &mut matched)?;
        }
        if test.rule == TokenRule::Any {
            lists.iter().try_for_each(|list| mark(list, &mut matched))?;
            return Ok(matched);
        }
        if prefixed.is_none() {
            matched.fill(u64::MAX);
        }
        for list in &lists {
            let mut holding = no_rows();
            mark(list, &mut holding)?;
            bitmap::intersect(&mut matched, &holding);
        }
        match &test.rule {
            TokenRule::Near(proximity) if !bitmap::is_empty(&matched) => {
                self.near(proximity, &lists, &matched)
            }
            _ => Ok(matched),
        }
    }

    /// Those of the `candidates`, which are in all `lists`, whose positions suit `proximity`.
    fn near(
        self,
        proximity: &Proximity,
        lists: &[List],
        candidates: &[u64],
    ) -> Result<Vec<u64>, ReadError> {
        let (mut round, mut stored) = (Round::default(), Vec::new());
        for list in lists {
            stored.extend(round.attempt(self.positions(list))?);
        }
        round.finish()?;
        let mut readers =
            Vec::from_iter(lists.iter().zip(&stored).map(|(list, it)| Positions::new(list, it)));
        let (mut positions, mut matched) =
            (vec![Vec::new(); lists.len()], vec![0; candidates.len()]);
        for row in bitmap::ones(candidates) {
            for (reader, positions) in readers.iter_mut().zip(&mut positions) {
                reader.read(row, positions)?;
            }
            if proximity.holds(&positions) {
                bitmap::set(&mut matched, row);
            }
        }
        Ok(matched)
    }

    /// Decodes all of it, and checks that its parts agree.
    pub(super) fn check(index: &StoredText, blocks: Blocks<'_>) -> Result<(), ReadError> {
        let view = TextView::Stored(index, blocks);
        let stored_lengths = index.lengths.read(0..index.lengths.bytes, blocks)?;
        let lengths = stored_lengths.as_chunks().0.iter().map(|it| u32::from_le_bytes(*it));
        let (lengths, mut totals) = (Vec::from_iter(lengths), Totals::default());
        lengths.iter().for_each(|length| totals.add(*length));
        let mut is_valid = totals == index.totals && lengths.len() == view.rows() as usize;
        let mut tokens = vec![0u64; view.rows() as usize];
        for (number, block) in blocks.get_all(&index.dictionary.pages)?.iter().enumerate() {
            let page = index.dictionary.page(number, block)?;
            for place in 0..page.keys.len() {
                let Key::Bytes(term) = page.keys.get(place)? else { continue };
                let list = List::take(&mut &*view.lists_between(term, term)?, view.rows())?;
                let mut count = 0;
                list.for_each(|posting| {
                    is_valid &= lengths.get(posting.row as usize) == Some(&posting.length);
                    tokens[posting.row as usize] += u64::from(posting.frequency);
                    count += u64::from(posting.frequency);
                })?;
                let positions = view.positions(&list)?;
                is_valid &=
                    positions.iter().filter(|byte| ends_number(byte)).count() as u64 == count;
            }
        }
        let agrees = |(tokens, length): (&u64, &u32)| (*tokens).max(1) == u64::from(*length).max(1);
        Ok(ensure(is_valid && tokens.iter().zip(&lengths).all(agrees), "text index disagrees")?)
    }
}

fn ends_number(byte: &u8) -> bool {
    *byte < 0x80
}

/// Walks forward through one term's positions.
struct Positions<'a> {
    list: &'a List,
    next_group: usize,
    /// The current group's postings whose positions are still in `bytes`, last first.
    unread: Vec<Posting>,
    bytes: &'a [u8],
}

impl<'a> Positions<'a> {
    fn new(list: &'a List, bytes: &'a [u8]) -> Self {
        Self { list, next_group: 0, unread: Vec::new(), bytes }
    }

    /// Replaces `positions` with those of `row`, which is in the list and after any read before.
    fn read(&mut self, row: u32, positions: &mut Vec<Position>) -> Result<(), Damaged> {
        let mut skipped = 0;
        let frequency = loop {
            match self.unread.pop() {
                Some(posting) if posting.row == row => break posting.frequency,
                Some(posting) => skipped += u64::from(posting.frequency),
                None => {
                    self.list.decode(self.next_group, &mut self.unread)?;
                    self.unread.reverse();
                    self.next_group += 1;
                }
            }
        };
        while skipped > 0
            && let Some(byte) = self.bytes.split_off_first()
        {
            skipped -= u64::from(ends_number(byte));
        }
        positions.clear();
        for _ in 0..frequency {
            let distance: Position = take(&mut self.bytes)?;
            positions.push(distance.saturating_add(positions.last().copied().unwrap_or(0)));
        }
        Ok(())
    }
}
