//! Turns one attribute's texts into an index in memory.
//!
//! A chunk searches that form directly, and a segment writes it out in pages, so both hold the same
//! bytes and one reader serves both.
//!
//! A term takes some 200 bytes in a hash table, which is five times its place in the finished index.
//! So the table is bounded. When it is full it becomes a compact sorted *run*, and the runs are merged
//! at the end. Beside that table, inverting takes at most about four times the index that it makes.
//!
//! That index is under the size of prose, but eight times a text in which no word repeats, and nobody
//! knows which beforehand. So an inverter is given its room, and gives up rather than take more.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use freshet_format::Damaged;
use freshet_model::request::limits::MAX_GIVEN_TOKEN_BYTES;
use freshet_model::text::{Analysis, Place, Role, Spans, Token};
use smallvec::SmallVec;

use super::lengths::{Lengths, Totals};
use super::list::take_piece;
use super::positions::pack;
use super::table::{Run, TermTable};
use super::writer::{IndexWriter, InvertedTerms, SPANS_TAG, STEM_MARK, UNSTEMMED_TAG, term_bytes};

/// The most terms in the hash table. Few texts of a million paragraphs have more.
pub(super) const MAX_TABLE_TERMS: usize = if cfg!(test) { 100 } else { 200_000 };

/// Likewise for long terms.
const MAX_TABLE_TEXT_BYTES: usize = 16 << 20;

/// One for each lexicon.
const TERMS_PER_TOKEN: usize = 3;

/// A finished index is held twice while it is copied into a segment.
pub(super) const COPIES: u64 = 2;

/// The index of one attribute's texts.
pub(crate) struct Inverted {
    pub analysis: Analysis,
    pub totals: Totals,
    pub rows: u32,
    pub lengths: Lengths,
    /// Whether some tokens do not count towards their rows' lengths.
    pub has_readings: bool,
    pub tokens: InvertedTerms,
    /// The other [lexicons](super::lexicon), unless they are empty.
    pub spans: Option<Box<InvertedTerms>>,
    pub unstemmed: Option<Box<InvertedTerms>>,
}

impl Inverted {
    /// The size of its terms, lists and positions.
    pub fn bytes(&self) -> u64 {
        let bytes =
            |it: &InvertedTerms| term_bytes(&it.terms) + it.lists.len() + it.positions.len();
        let others = self.spans.iter().chain(&self.unstemmed);
        (bytes(&self.tokens) + others.map(|it| size_of_val(&**it) + bytes(it)).sum::<usize>())
            as u64
    }
}

/// Collects rows in ascending order.
pub(super) struct Inverter {
    analysis: Analysis,
    lengths: Vec<u32>,
    /// Oldest first. The table has what came after them.
    runs: Vec<Run>,
    /// What the runs leave of its room. `None` once they have outgrown it.
    room_bytes: Option<u64>,
    table: TermTable,
    has_readings: bool,
}

impl Inverter {
    pub fn new(analysis: Analysis, rows: u32, room_bytes: u64) -> Self {
        Self {
            analysis,
            lengths: vec![0; rows as usize],
            runs: Vec::new(),
            room_bytes: Some(room_bytes),
            table: TermTable::default(),
            has_readings: false,
        }
    }

    pub fn add<'a>(&mut self, row: u32, elements: impl IntoIterator<Item = &'a str>) {
        if self.room_bytes.is_none() {
            return;
        }
        let (analysis, mut length, mut term) = (self.analysis, 0, SmallVec::<[u8; 96]>::new());
        let mut readings = 0;
        analysis.spell_tokens(elements, |Token { text, unstemmed, position, spans, role }| {
            length += u32::from(role == Role::Word);
            readings += u32::from(role == Role::Reading);
            // A word counts its stem's occurrences within a run, so one token's terms stay together.
            if self.table.len() + TERMS_PER_TOKEN > MAX_TABLE_TERMS
                || self.table.text_bytes() > MAX_TABLE_TEXT_BYTES
            {
                self.end_run();
            }
            if self.room_bytes.is_none() {
                return;
            }
            // No query asks for a longer one, and every prefix that one can ask for is kept.
            let is_cut = text.len() > MAX_GIVEN_TOKEN_BYTES && analysis.is_pre_tokenized();
            let end = if is_cut {
                text.ceil_char_boundary(MAX_GIVEN_TOKEN_BYTES + 1)
            } else {
                text.len()
            };
            let token = &text.as_bytes()[..end];
            let occurrence = self.table.add(token, row, position);
            let mut add_joined = |parts: &[&[u8]], row, position| {
                term.clear();
                parts.iter().for_each(|part| term.extend_from_slice(part));
                self.table.add(&term, row, position);
            };
            if spans != Spans::ONE {
                add_joined(&[&[SPANS_TAG], token], row, pack(Place { start: position, spans }));
            }
            if let Some(word) = unstemmed {
                add_joined(
                    &[&[UNSTEMMED_TAG], word.as_bytes(), &[STEM_MARK], token],
                    0,
                    occurrence.into(),
                );
            }
        });
        self.lengths[row as usize] = length.max(1);
        self.has_readings |= length + readings > length.max(1);
    }

    fn end_run(&mut self) {
        let run = self.table.take_run();
        self.room_bytes = self.room_bytes.and_then(|room| room.checked_sub(run.len() as u64));
        self.runs.push(run);
    }

    /// `None` if the runs and the [`COPIES`] of the index do not fit its room.
    pub fn finish(mut self) -> Result<Option<Inverted>, Damaged> {
        self.end_run();
        let Self { analysis, lengths, runs, table, room_bytes, has_readings } = self;
        let Some(room_bytes) = room_bytes else { return Ok(None) };
        drop(table);
        let mut unread = Vec::from_iter(runs.iter().map(Vec::as_slice));
        let mut next = BinaryHeap::new();
        for (run, rest) in unread.iter_mut().enumerate() {
            next.extend(take_piece(rest)?.map(|term| Reverse((term, run))));
        }
        let mut writer = IndexWriter::new(&lengths);
        // Each term's runs come oldest first, so its rows ascend.
        while let Some(Reverse((term, run))) = next.pop() {
            writer.add(term, run, take_piece(&mut unread[run])?.unwrap_or_default())?;
            next.extend(take_piece(&mut unread[run])?.map(|term| Reverse((term, run))));
            if next.peek().is_none_or(|Reverse((other, _))| *other != term) {
                writer.end_term(term)?;
                if COPIES * writer.bytes() > room_bytes {
                    return Ok(None);
                }
            }
        }
        let (tokens, [spans, unstemmed]) = writer.finish();
        Ok(Some(Inverted {
            analysis,
            totals: Totals::of(lengths.iter().copied()),
            rows: lengths.len() as u32,
            lengths: Lengths::new(&lengths),
            has_readings,
            tokens,
            spans,
            unstemmed,
        }))
    }
}

#[cfg(test)]
mod tests {
    use freshet_model::text::{Position, TextOptions};

    use super::super::list::List;
    use super::super::positions::ListPositions;
    use super::*;
    use crate::key::Key;

    #[test]
    fn a_text_with_more_terms_than_the_table_holds_keeps_every_position() {
        let word = |row: usize, at: usize| {
            if at.is_multiple_of(7) { 0 } else { (row * 31 + at * 13) % 450 }
        };
        let mut inverter =
            Inverter::new(TextOptions::parse("true", None).unwrap().analysis(), 9, u64::MAX);
        for row in 0..9 {
            let words = Vec::from_iter((0..300).map(|at| format!("w{}", word(row, at))));
            inverter.add(row as u32, [words.join(" ").as_str()]);
            assert!(inverter.table.len() <= MAX_TABLE_TERMS);
        }
        assert!(inverter.runs.len() > 9, "runs end within rows");
        let index = inverter.finish().unwrap().unwrap().tokens;
        for number in 0..450 {
            let term =
                index.terms.view().find(Key::Bytes(format!("w{number}").as_bytes())).unwrap();
            let read =
                |term: usize| List::read(&index.lists, &mut (index.starts[term] as usize), 9);
            let list = term.map(|term| read(term).unwrap()).unwrap_or_default();
            let stored = list.positions.start as usize..list.positions.end as usize;
            let stored = index.positions.part(stored).unwrap();
            let mut reader = ListPositions::new(&list, &stored);
            for row in 0..9 {
                let mut found = Vec::new();
                reader.read(row as u32, &mut found).unwrap();
                let expected =
                    (0..300).filter(|at| word(row, *at) == number).map(|at| at as Position);
                assert_eq!(found, Vec::from_iter(expected));
            }
        }
    }
}
