//! The rows of a text index that pass a token filter.
//!
//! Lists are intersected from the shortest up, so a common word is decoded only where the rarer ones
//! have left candidates. Positions are decoded only for the rows that have all the words.

use std::borrow::Borrow;

use freshet_format::{Damaged, ReadError, Round};
use freshet_governor::{Scratch, spend};
use freshet_model::text::{Phrase, Position, Proximity, TokenRule, TokenTest};

use super::cursor::Cursor;
use super::extent::Extent;
use super::list::List;
use super::positions::ListPositions;
use super::view::TextView;
use crate::bitmap;

/// Roughly what it takes to decode a position, and to sort one among those of other lists.
const POSITION_NANOS: u64 = 3;
const GATHERED_NANOS: u64 = 40;
/// A rare term's group may span a whole segment. Beyond this many words of rows, it is decoded sooner
/// than they are searched for a candidate.
const MOST_TESTED_WORDS: usize = 1024;

/// The set of rows, hidden or not, that pass `test`.
pub(crate) fn matching(index: TextView<'_>, test: &TokenTest) -> Result<Vec<u64>, ReadError> {
    let Some(index) = (if test.is_of_marks() { index.marks() } else { Some(index) }) else {
        return Ok(vec![0; bitmap::words_for(index.rows())]);
    };
    let mut round = Round::default();
    let analysis = &test.analysis;
    let whole = round.attempt(index.lists(analysis, test.terms.iter()))?.unwrap_or_default();
    let mut memory = Scratch::of(whole.iter().map(List::resident_bytes).sum());
    let mut prefixed = Vec::new();
    for prefix in &test.prefixes {
        let mut spellings = Vec::new();
        for spelling in analysis.spellings(prefix) {
            spellings.extend(round.attempt(index.lists_with_prefix(&spelling))?);
        }
        prefixed.push(spellings.into_iter().flatten());
    }
    round.finish()?;
    // A term has a list for each of its spellings.
    let mut rest = &whole[..];
    let terms = test.terms.iter().filter_map(|it| rest.split_off(..analysis.spelling_count(it)));
    let everything = vec![u64::MAX; bitmap::words_for(index.rows())];
    let proximity = match &test.rule {
        TokenRule::Any => {
            let lists = whole.into_iter().map(Ok).chain(prefixed.into_iter().flatten());
            return Ok(holding_any(lists, &everything)?);
        }
        TokenRule::All => {
            let candidates = holding_all(terms.collect(), everything)?;
            let narrow = |candidates: Vec<u64>, lists| holding_any(lists, &candidates);
            return Ok(prefixed.into_iter().try_fold(candidates, narrow)?);
        }
        TokenRule::Near(proximity) => proximity,
    };
    // They are moved as their vector doubles.
    let mut charge = |list: &List| memory.grow(list.resident_bytes() + size_of::<List>() as u64);
    let mut kept = Vec::new();
    for lists in prefixed {
        kept.push(lists.map(|list| list.inspect(&mut charge)).collect::<Result<Vec<_>, _>>()?);
    }
    let terms = Vec::from_iter(terms.chain(kept.iter().map(Vec::as_slice)));
    if let [phrases] = &proximity.operands[..]
        && let [phrase] = &phrases[..]
        && kept.is_empty()
        && whole.len() == terms.len()
    {
        return holding_phrase(index, phrase, &whole);
    }
    let candidates = holding_operands(proximity, &terms, everything)?;
    if bitmap::is_empty(&candidates) {
        return Ok(candidates);
    }
    near(index, proximity, &terms, &candidates)
}

/// The rows that hold `phrase`, whose terms have these `lists`. It is by far the commonest test of
/// positions, so it has a way of its own, which gives up on a row at the first word that does not fit.
fn holding_phrase(
    index: TextView<'_>,
    Phrase(tokens): &Phrase,
    lists: &[List],
) -> Result<Vec<u64>, ReadError> {
    let mut matched = vec![0; bitmap::words_for(index.rows())];
    if lists.iter().any(|list| list.count == 0) {
        return Ok(matched);
    }
    let stored = index.all_positions(lists.iter())?;
    let reader = |&(term, offset): &(usize, Position)| {
        (ListPositions::new(&lists[term], &stored[term]), offset)
    };
    let mut tokens = tokens.clone();
    tokens.sort_by_key(|(term, _)| lists[*term].count);
    let mut words = Vec::from_iter(tokens.iter().map(reader));
    let ((rarest, offset), others) = words.split_first_mut().expect("a phrase has a token");
    let (mut rows, mut starts) = (Vec::new(), Vec::new());
    for group in 0..rarest.cursor.list().groups().len() {
        rarest.cursor.rows(group)?.clone_into(&mut rows);
        for (posting, &row) in rows.iter().enumerate() {
            // A word's list costs less to look into than its positions do, so the next is asked first.
            if let Some((next, _)) = others.first_mut()
                && next.cursor.seek(row)?.is_none()
            {
                continue;
            }
            starts.clear();
            rarest.visit((group, posting), |at| starts.extend(at.checked_sub(*offset)))?;
            spend((starts.len() * (others.len() + 1)) as u64 * POSITION_NANOS);
            if narrow_starts(&mut starts, others, row)? {
                bitmap::set(&mut matched, row);
            }
        }
    }
    Ok(matched)
}

/// Keeps those of a phrase's ascending `starts` at which `row` has each of `words` at its offset.
/// Says whether any is left.
#[inline]
fn narrow_starts(
    starts: &mut Vec<Position>,
    words: &mut [(ListPositions<'_>, Position)],
    row: u32,
) -> Result<bool, Damaged> {
    for (word, offset) in words {
        let Some(place) = word.cursor.seek(row)? else { return Ok(false) };
        let (mut next, mut kept) = (0, 0);
        word.visit(place, |at| {
            while let Some(&start) = starts.get(next)
                && start.saturating_add(*offset) <= at
            {
                starts[kept] = start;
                kept += usize::from(start.saturating_add(*offset) == at);
                next += 1;
            }
        })?;
        starts.truncate(kept);
        if kept == 0 {
            break;
        }
    }
    Ok(!starts.is_empty())
}

/// Those of the `candidates` that are in any of the `lists`.
fn holding_any(
    lists: impl Iterator<Item = Result<impl Borrow<List>, Damaged>>,
    candidates: &[u64],
) -> Result<Vec<u64>, Damaged> {
    let mut holding = vec![0; candidates.len()];
    for list in lists {
        let list = list?;
        let list = list.borrow();
        let mut cursor = Cursor::new(list);
        for index in 0..list.groups().len() {
            let rows = list.rows_of(index);
            let words = rows.start as usize / 64..bitmap::words_for(rows.end);
            spend(words.len().min(MOST_TESTED_WORDS) as u64 / 2);
            if words.len() > MOST_TESTED_WORDS || candidates[words].iter().any(|it| *it != 0) {
                bitmap::set_each(&mut holding, cursor.rows(index)?);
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
    terms
        .into_iter()
        .try_fold(candidates, |candidates, lists| holding_any(lists.iter().map(Ok), &candidates))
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
    // A prefix may have thousands of lists, and few of them hold a candidate.
    let mut needed = Vec::new();
    for lists in terms {
        needed.push(match lists {
            [only] => vec![only],
            _ => lists_with_any(lists, candidates)?,
        });
    }
    let stored = index.all_positions(needed.iter().flatten().copied())?;
    let mut gathered = Scratch::default();
    let (mut readers, mut rest) = (Vec::new(), &stored[..]);
    for lists in &needed {
        let own;
        (own, rest) = rest.split_at(lists.len());
        readers.push(TermPositions::new(lists, own, candidates, &mut gathered)?);
    }
    let mut positions = vec![Vec::new(); terms.len()];
    let mut matched = vec![0; candidates.len()];
    for row in bitmap::ones(candidates) {
        let mut memory = Scratch::default();
        for (reader, positions) in readers.iter_mut().zip(&mut positions) {
            positions.clear();
            reader.read(row, positions)?;
            spend((positions.len() as u64 + 1) * POSITION_NANOS);
            memory.grow(size_of_val(&positions[..]) as u64);
        }
        if proximity.holds(&positions) {
            bitmap::set(&mut matched, row);
        }
    }
    Ok(matched)
}

/// Those of the `lists` that have any of the `candidates`.
fn lists_with_any<'a>(lists: &'a [List], candidates: &[u64]) -> Result<Vec<&'a List>, Damaged> {
    let mut found = Vec::new();
    for list in lists {
        let mut has_any = false;
        Cursor::new(list).for_each_group(|rows| {
            has_any = has_any || rows.iter().any(|row| bitmap::contains(candidates, *row));
        })?;
        found.extend(has_any.then_some(list));
    }
    Ok(found)
}

/// Where the candidates hold one term.
enum TermPositions<'a> {
    OfList(Box<ListPositions<'a>>),
    /// A common word may have two spellings, whose positions are too many to gather.
    OfTwo(Box<[ListPositions<'a>; 2]>),
    /// A prefix may have thousands of lists, too many to ask about each row. This has all their rows
    /// and positions, last first.
    Gathered(Vec<(u32, Position)>),
}

impl<'a> TermPositions<'a> {
    fn new(
        lists: &[&'a List],
        stored: &'a [Extent],
        candidates: &[u64],
        memory: &mut Scratch,
    ) -> Result<Self, Damaged> {
        if let ([list], [stored]) = (lists, stored) {
            return Ok(Self::OfList(Box::new(ListPositions::new(list, stored))));
        }
        if lists.len() == 2 {
            let readers = [0, 1].map(|it| ListPositions::new(lists[it], &stored[it]));
            return Ok(Self::OfTwo(Box::new(readers)));
        }
        let (mut gathered, mut rows) = (Vec::new(), Vec::new());
        for (list, stored) in lists.iter().zip(stored) {
            let mut reader = ListPositions::new(list, stored);
            for group in 0..list.groups().len() {
                reader.cursor.rows(group)?.clone_into(&mut rows);
                for (posting, &row) in rows.iter().enumerate() {
                    if bitmap::contains(candidates, row) {
                        reader.visit((group, posting), |at| {
                            spend(GATHERED_NANOS);
                            memory.grow(2 * size_of::<(u32, Position)>() as u64);
                            gathered.push((row, at));
                        })?;
                    }
                }
            }
        }
        gathered.sort_unstable_by(|left, right| right.cmp(left));
        Ok(Self::Gathered(gathered))
    }

    /// Appends the positions of `row`, which is the next candidate.
    fn read(&mut self, row: u32, positions: &mut Vec<Position>) -> Result<(), Damaged> {
        match self {
            Self::OfList(reader) => reader.read(row, positions)?,
            Self::OfTwo(readers) => {
                readers.iter_mut().try_for_each(|reader| reader.read(row, positions))?;
                positions.sort_unstable();
            }
            Self::Gathered(rest) => {
                while let Some((_, position)) = rest.pop_if(|(other, _)| *other == row) {
                    positions.push(position);
                }
            }
        }
        Ok(())
    }
}
