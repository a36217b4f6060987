//! The rows of a text index that pass a token filter.
//!
//! Lists are intersected from the shortest up, so a common word is decoded only where the rarer ones
//! have left candidates. Positions are decoded only for the rows that have all the words.

use std::borrow::Cow;

use freshet_format::{Damaged, ReadError, Round};
use freshet_model::text::{Phrase, Position, Proximity, TokenRule, TokenTest};

use super::list::{Cursor, List, take};
use super::view::TextView;
use crate::bitmap;

/// The set of rows, hidden or not, that pass `test`.
pub(crate) fn matching(index: TextView<'_>, test: &TokenTest) -> Result<Vec<u64>, ReadError> {
    let mut round = Round::default();
    let whole = round.attempt(index.lists(test.terms.iter()))?.unwrap_or_default();
    let mut prefixed = Vec::new();
    for prefix in &test.prefixes {
        prefixed.extend(round.attempt(index.lists_with_prefix(prefix))?);
    }
    round.finish()?;
    // A term is one list, or for a prefix any number.
    let terms = Vec::from_iter(whole.chunks(1).chain(prefixed.iter().map(Vec::as_slice)));
    let everything = vec![u64::MAX; bitmap::words_for(index.rows())];
    let proximity = match &test.rule {
        TokenRule::Any => return Ok(holding_any(terms.iter().copied().flatten(), &everything)?),
        TokenRule::All => return Ok(holding_all(terms, everything)?),
        TokenRule::Near(proximity) => proximity,
    };
    let candidates = holding_operands(proximity, &terms, everything)?;
    if bitmap::is_empty(&candidates) {
        return Ok(candidates);
    }
    near(index, proximity, &terms, &candidates)
}

/// Those of the `candidates` that are in any of the `lists`.
fn holding_any<'a>(
    lists: impl IntoIterator<Item = &'a List>,
    candidates: &[u64],
) -> Result<Vec<u64>, Damaged> {
    let mut holding = vec![0; candidates.len()];
    for list in lists {
        let mut cursor = Cursor::new(list);
        for (index, group) in list.groups.iter().enumerate() {
            let words = group.rows.start as usize / 64..bitmap::words_for(group.rows.end);
            if candidates[words].iter().any(|word| *word != 0) {
                bitmap::set_each(&mut holding, cursor.decode(index)?.0);
            }
        }
    }
    bitmap::intersect(&mut holding, candidates);
    Ok(holding)
}

/// Those of the `candidates` that hold all of the `terms`.
fn holding_all(mut terms: Vec<&[List]>, candidates: Vec<u64>) -> Result<Vec<u64>, Damaged> {
    terms.sort_by_key(|lists| lists.iter().map(|list| u64::from(list.count)).sum::<u64>());
    // A phrase may repeat a word.
    terms.dedup_by(|next, kept| std::ptr::eq(*next, *kept));
    terms.into_iter().try_fold(candidates, |candidates, lists| holding_any(lists, &candidates))
}

/// Those of the `candidates` that hold, for each operand, all the terms of one of its phrases.
fn holding_operands(
    proximity: &Proximity,
    terms: &[&[List]],
    candidates: Vec<u64>,
) -> Result<Vec<u64>, Damaged> {
    let terms_of = |Phrase(tokens): &Phrase| Vec::from_iter(tokens.iter().map(|it| terms[it.0]));
    let plain = proximity.operands.iter().filter(|phrases| phrases.len() == 1);
    let mut candidates = holding_all(plain.flatten().flat_map(terms_of).collect(), candidates)?;
    for phrases in proximity.operands.iter().filter(|phrases| phrases.len() > 1) {
        let mut lacking = candidates.clone();
        for phrase in phrases {
            let holding = holding_all(terms_of(phrase), lacking.clone())?;
            bitmap::subtract(&mut lacking, &holding);
        }
        bitmap::subtract(&mut candidates, &lacking);
    }
    Ok(candidates)
}

/// Those of the `candidates` whose positions suit `proximity`.
fn near(
    index: TextView<'_>,
    proximity: &Proximity,
    terms: &[&[List]],
    candidates: &[u64],
) -> Result<Vec<u64>, ReadError> {
    let mut round = Round::default();
    let mut readers = Vec::new();
    for lists in terms {
        readers.extend(round.attempt(TermPositions::new(index, lists, candidates))?);
    }
    round.finish()?;
    let mut positions = vec![Vec::new(); terms.len()];
    let mut matched = vec![0; candidates.len()];
    for row in bitmap::ones(candidates) {
        for (reader, positions) in readers.iter_mut().zip(&mut positions) {
            positions.clear();
            reader.read(row, positions)?;
        }
        if proximity.holds(&positions) {
            bitmap::set(&mut matched, row);
        }
    }
    Ok(matched)
}

/// Where the candidates hold one term.
enum TermPositions<'a> {
    OfList(Box<ListPositions<'a>>),
    /// A prefix may have thousands of lists, too many to ask about each row. This has all their rows
    /// and positions, last first.
    Gathered(Vec<(u32, Position)>),
}

impl<'a> TermPositions<'a> {
    fn new(index: TextView<'a>, lists: &'a [List], candidates: &[u64]) -> Result<Self, ReadError> {
        if let [list] = lists {
            return Ok(Self::OfList(Box::new(ListPositions::new(index, list)?)));
        }
        let mut round = Round::default();
        let (mut gathered, mut rows, mut positions) = (Vec::new(), Vec::new(), Vec::new());
        for list in lists {
            list.for_each(|row, _| rows.extend(bitmap::contains(candidates, row).then_some(row)))?;
            if !rows.is_empty()
                && let Some(mut reader) = round.attempt(ListPositions::new(index, list))?
            {
                for &row in &rows {
                    reader.read(row, &mut positions)?;
                    gathered.extend(positions.drain(..).map(|position| (row, position)));
                }
            }
            rows.clear();
        }
        round.finish()?;
        gathered.sort_unstable_by(|left, right| right.cmp(left));
        Ok(Self::Gathered(gathered))
    }

    /// Appends the positions of `row`, which is the next candidate.
    fn read(&mut self, row: u32, positions: &mut Vec<Position>) -> Result<(), Damaged> {
        match self {
            Self::OfList(reader) => reader.read(row, positions)?,
            Self::Gathered(rest) => {
                while let Some((_, position)) = rest.pop_if(|(other, _)| *other == row) {
                    positions.push(position);
                }
            }
        }
        Ok(())
    }
}

/// Walks forward through one list's positions.
struct ListPositions<'a> {
    list: &'a List,
    cursor: Cursor<'a>,
    bytes: Cow<'a, [u8]>,
    /// The group that is being read, its first unread posting, and where that one's positions start.
    group: usize,
    posting: usize,
    offset: usize,
}

impl<'a> ListPositions<'a> {
    fn new(index: TextView<'a>, list: &'a List) -> Result<Self, ReadError> {
        let bytes = index.positions(list)?;
        Ok(Self { list, cursor: Cursor::new(list), bytes, group: 0, posting: 0, offset: 0 })
    }

    /// Appends the positions of `row`, if it is in the list. It must be after any read before.
    fn read(&mut self, row: u32, positions: &mut Vec<Position>) -> Result<(), Damaged> {
        let Some((group, posting)) = self.cursor.seek(row)? else { return Ok(()) };
        if group != self.group {
            self.group = group;
            self.posting = 0;
            self.offset = self.list.groups[group].positions_offset as usize;
        }
        let (_, frequencies) = self.cursor.decode(group)?;
        let passed = frequencies[self.posting..posting].iter().copied().map(u64::from).sum();
        let mut bytes = skip_numbers(self.bytes.get(self.offset..).unwrap_or_default(), passed);
        let mut position: Position = 0;
        for _ in 0..frequencies[posting] {
            position = position.saturating_add(take(&mut bytes)?);
            positions.push(position);
        }
        self.posting = posting + 1;
        self.offset = self.bytes.len() - bytes.len();
        Ok(())
    }
}

/// What follows the first `count` numbers of `bytes`.
fn skip_numbers(mut bytes: &[u8], mut count: u64) -> &[u8] {
    // Each number takes at least a byte, so this never goes too far, and its loop vectorises.
    while count > 0
        && let Some(skipped) = bytes.split_off(..count as usize)
    {
        count -= skipped.iter().filter(|byte| **byte < 0x80).count() as u64;
    }
    bytes
}
