//! Merges text indexes without reading their texts, into the very bytes that inverting those would give.
//!
//! Rows are ordered by their vectors, so a merge shuffles them. Each term's postings are therefore
//! gathered from all inputs, renumbered and sorted. A posting's positions say nothing of its row, and are
//! copied as they are. A term whose rows are all gone leaves nothing behind.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use freshet_format::Damaged;
use freshet_model::text::Analysis;

use super::cursor::Cursor;
use super::entry::{read_occurrences, write_entry};
use super::invert::{COPIES, Inverted};
use super::lengths::{Lengths, Totals};
use super::list::{List, Posting, take_piece};
use super::positions::skip_numbers;
use super::reusable::{OldIndex, OldLexicon};
use super::writer::LexiconWriter;
use crate::bitmap;
use crate::blocks::ensure;
use crate::index::Origin;

/// The new number of a row or an occurrence that is not kept.
const DROPPED: u32 = u32::MAX;
/// A list that has one in this many of all rows is put in order faster by a bitmap than by sorting.
const DENSE_ONE_IN: usize = 512;

/// The index of the rows with these `origins` and `row_numbers`. `None` if it does not fit its room.
pub(super) fn merge(
    analysis: Analysis,
    inputs: &[&OldIndex<'_>],
    (origins, row_numbers): (&[Origin], &[u32]),
    room_bytes: u64,
) -> Result<Option<Inverted>, Damaged> {
    let mut new_rows =
        Vec::from_iter(inputs.iter().map(|it| vec![DROPPED; it.stored.rows() as usize]));
    let mut lengths = vec![0; origins.len()];
    for (origin, &row) in origins.iter().zip(row_numbers) {
        if let Ok(input) = inputs.binary_search_by_key(&origin.source, |it| it.source) {
            let old_row = inputs[input].live[origin.place as usize];
            new_rows[input][old_row as usize] = row;
            lengths[row as usize] = inputs[input].lengths.get(old_row);
        }
    }
    let entries = inputs.iter().map(|it| it.unstemmed.lists.get(0..it.unstemmed.lists.len()));
    let entries = entries.collect::<Result<Vec<_>, _>>()?;
    let mut words = Words::read(inputs, entries.iter().map(|it| &**it))?;
    let may_have_readings = inputs.iter().any(|it| it.stored.has_readings);
    let mut token_counts = vec![0u32; if may_have_readings { lengths.len() } else { 0 }];

    let mut merger = Merger { new_rows: &new_rows, lengths: &lengths, term: Term::default() };
    let tokens = merger.lexicon(inputs.iter().map(|it| &it.tokens), |token, term| {
        for moved in term.postings.iter().filter(|_| may_have_readings) {
            let count = &mut token_counts[moved.row as usize];
            *count = count.saturating_add(moved.frequency);
        }
        words.renumber(token, term)
    })?;
    let spans = merger.lexicon(inputs.iter().map(|it| &it.spans), |_, _| Ok(()))?;
    let index = Inverted {
        analysis,
        totals: Totals::of(lengths.iter().copied()),
        rows: lengths.len() as u32,
        lengths: Lengths::new(&lengths),
        has_readings: token_counts.iter().zip(&lengths).any(|(count, length)| count > length),
        tokens: tokens.finish(),
        spans: spans.finish_unless_empty(),
        unstemmed: words.write()?.finish_unless_empty(),
    };
    Ok((COPIES * index.bytes() <= room_bytes).then_some(index))
}

struct Merger<'a> {
    /// For each input, the new number of each of its rows.
    new_rows: &'a [Vec<u32>],
    lengths: &'a [u32],
    term: Term,
}

impl Merger<'_> {
    /// Merges one lexicon of each input. `visit` sees each term that is kept.
    fn lexicon<'l>(
        &mut self,
        lexicons: impl Iterator<Item = &'l OldLexicon<'l>>,
        mut visit: impl FnMut(&[u8], &Term) -> Result<(), Damaged>,
    ) -> Result<LexiconWriter, Damaged> {
        let (mut unread, mut next) = (Vec::new(), BinaryHeap::new());
        for (input, lexicon) in lexicons.enumerate() {
            let mut terms = lexicon.terms()?.into_iter();
            next.extend(terms.next().map(|text| Reverse((text, input))));
            unread.push((lexicon, terms, 0));
        }
        let mut writer = LexiconWriter::default();
        while let Some(Reverse((text, input))) = next.pop() {
            let ((lexicon, terms, offset), new_rows) = (&mut unread[input], &self.new_rows[input]);
            let list = List::read(&lexicon.lists, offset, new_rows.len() as u32)?;
            self.term.add(input, &list, lexicon, new_rows)?;
            next.extend(terms.next().map(|text| Reverse((text, input))));
            if next.peek().is_none_or(|Reverse((other, _))| *other != text) {
                if !self.term.postings.is_empty() {
                    self.term.sort(self.lengths.len());
                    visit(text, &self.term)?;
                    self.term.write(text, self.lengths, &mut writer)?;
                }
                self.term.clear();
            }
        }
        Ok(writer)
    }
}

/// A posting that is kept.
#[derive(Clone, Copy)]
struct Moved {
    row: u32,
    frequency: u32,
    /// Where it starts among the [`Term`]'s positions, and among its occurrences.
    first_byte: u32,
    first_occurrence: u32,
    position_bytes: u32,
}

/// What all inputs have of one term. The buffers serve one term after another.
#[derive(Default)]
struct Term {
    postings: Vec<Moved>,
    /// Those of its old lists, end to end.
    positions: Vec<u8>,
    /// Each input that has it, with the numbers that its occurrences have in that order.
    occurrences: Vec<(usize, Range<u32>)>,
    unsorted: Vec<Moved>,
    written: Vec<Posting>,
}

impl Term {
    fn occurrence_count(&self) -> u32 {
        self.occurrences.last().map_or(0, |(_, numbers)| numbers.end)
    }

    fn add(
        &mut self,
        input: usize,
        list: &List,
        lexicon: &OldLexicon<'_>,
        new_rows: &[u32],
    ) -> Result<(), Damaged> {
        let (start, first) = (self.positions.len(), self.occurrence_count());
        let stored = list.positions.start as usize..list.positions.end as usize;
        lexicon.positions.append_to(stored, &mut self.positions)?;
        let end = u32::try_from(self.positions.len()).map_err(Damaged::new)?;
        let (mut rest, mut occurrence) = (&self.positions[start..], first);
        let mut cursor = Cursor::new(list);
        for group in 0..list.groups().len() {
            let (rows, frequencies) = cursor.decode(group)?;
            for (&old_row, &frequency) in rows.iter().zip(frequencies) {
                let (row, unread) = (new_rows[old_row as usize], rest.len() as u32);
                ensure((1..=unread).contains(&frequency), "a posting lacks its positions")?;
                rest = skip_numbers(rest, frequency as usize);
                if row != DROPPED {
                    self.postings.push(Moved {
                        row,
                        frequency,
                        first_byte: end - unread,
                        first_occurrence: occurrence,
                        position_bytes: unread - rest.len() as u32,
                    });
                }
                occurrence += frequency;
            }
        }
        self.occurrences.push((input, first..occurrence));
        Ok(())
    }

    /// Puts the postings in order, in an index of so many `rows`. No two have the same.
    fn sort(&mut self, rows: usize) {
        if self.postings.len() * DENSE_ONE_IN < rows || self.postings.len() == 1 {
            return self.postings.sort_unstable_by_key(|it| it.row);
        }
        let mut held = vec![0; bitmap::words_for(rows as u32)];
        self.postings.iter().for_each(|it| bitmap::set(&mut held, it.row));
        let count =
            |sum: &mut u32, word: &u64| Some(std::mem::replace(sum, *sum + word.count_ones()));
        let held_before = Vec::from_iter(held.iter().scan(0, count));
        self.postings.clone_into(&mut self.unsorted);
        for moved in &self.unsorted {
            let (word, bit) = ((moved.row / u64::BITS) as usize, moved.row % u64::BITS);
            let rank = held_before[word] + (held[word] & !(u64::MAX << bit)).count_ones();
            self.postings[rank as usize] = *moved;
        }
    }

    fn write(
        &mut self,
        text: &[u8],
        lengths: &[u32],
        writer: &mut LexiconWriter,
    ) -> Result<(), Damaged> {
        self.written.extend(self.postings.iter().map(|moved| {
            let Moved { row, frequency, first_byte, position_bytes, .. } = *moved;
            writer.copy_positions(&self.positions[first_byte as usize..], position_bytes as usize);
            Posting { row, frequency, length: lengths[row as usize], position_bytes }
        }));
        writer.end_list(text, &self.written)
    }

    fn clear(&mut self) {
        self.postings.clear();
        self.positions.clear();
        self.occurrences.clear();
        self.written.clear();
    }
}

/// One input's entry for an [unstemmed word](super::unstemmed).
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct OldWord<'a> {
    stem: &'a [u8],
    term: &'a [u8],
    input: usize,
    occurrences: &'a [u8],
}

/// Unstemmed words count the occurrences of their stems, so each is renumbered as its stem is merged.
struct Words<'a> {
    /// Ascending. Those before `done` have had their turn.
    old: Vec<OldWord<'a>>,
    done: usize,
    /// Each term that is kept, with the place of its entry in `entries`.
    kept: Vec<(&'a [u8], Range<usize>)>,
    entries: Vec<u8>,
}

impl<'a> Words<'a> {
    /// `entries` has those of each input, end to end.
    fn read(
        inputs: &[&'a OldIndex<'_>],
        entries: impl Iterator<Item = &'a [u8]>,
    ) -> Result<Self, Damaged> {
        let mut old = Vec::new();
        for (input, mut rest) in entries.enumerate() {
            let terms = inputs[input].unstemmed.terms()?;
            old.reserve_exact(terms.len());
            for term in terms {
                let stem = take_piece(&mut rest)?.unwrap_or_default();
                let occurrences = take_piece(&mut rest)?.unwrap_or_default();
                old.push(OldWord { stem, term, input, occurrences });
            }
        }
        old.sort_unstable();
        Ok(Self { old, done: 0, kept: Vec::new(), entries: Vec::new() })
    }

    /// Call it for tokens in ascending order, each with its sorted postings.
    fn renumber(&mut self, token: &[u8], merged: &Term) -> Result<(), Damaged> {
        let start =
            self.done + self.old[self.done..].iter().take_while(|it| it.stem < token).count();
        self.done = start + self.old[start..].iter().take_while(|it| it.stem == token).count();
        if start == self.done {
            return Ok(());
        }
        let mut new_numbers = vec![DROPPED; merged.occurrence_count() as usize];
        let old_numbers = merged
            .postings
            .iter()
            .flat_map(|it| it.first_occurrence..it.first_occurrence + it.frequency);
        old_numbers.zip(0..).for_each(|(old, new)| new_numbers[old as usize] = new);
        for copies in self.old[start..self.done].chunk_by(|left, right| left.term == right.term) {
            let mut numbers = Vec::new();
            for word in copies {
                let found = merged.occurrences.binary_search_by_key(&word.input, |it| it.0);
                let found = found.map_err(|_| Damaged::new("a word without its stem"))?;
                let Range { start, end } = merged.occurrences[found].1;
                let (own, mut set) = (
                    &new_numbers[start as usize..end as usize],
                    vec![0; bitmap::words_for(end - start)],
                );
                read_occurrences(word.occurrences, &mut set)?;
                let renumbered =
                    bitmap::ones(&set).filter_map(|old| own.get(old as usize).copied());
                numbers.extend(renumbered.filter(|new| *new != DROPPED));
            }
            if !numbers.is_empty() {
                numbers.sort_unstable();
                let start = self.entries.len();
                write_entry(token, &numbers, &mut self.entries);
                self.kept.push((copies[0].term, start..self.entries.len()));
            }
        }
        Ok(())
    }

    fn write(self) -> Result<LexiconWriter, Damaged> {
        let Self { old, mut kept, entries, .. } = self;
        drop(old);
        kept.sort_unstable_by_key(|(term, _)| *term);
        let mut writer = LexiconWriter::default();
        kept.into_iter().try_for_each(|(term, entry)| writer.end_entry(term, &entries[entry]))?;
        Ok(writer)
    }
}
