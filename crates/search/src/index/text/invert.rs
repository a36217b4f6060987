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

use foldhash::HashMap;
use freshet_format::Damaged;
use freshet_model::request::limits::MAX_GIVEN_TOKEN_BYTES;
use freshet_model::text::{Analysis, Place, Position, Role, Spans, Token};
use smallvec::SmallVec;

use super::extent::{Extent, StreamWriter};
use super::lengths::{Lengths, Totals};
use super::list::{List, Posting, put, take};
use super::positions::pack;
use crate::key::{Key, KeyList, Keys};

/// The most terms in the hash table. Few texts of a million paragraphs have more.
pub(super) const MAX_TABLE_TERMS: usize = if cfg!(test) { 100 } else { 200_000 };

/// A finished index is held twice while it is copied into a segment.
pub(super) const COPIES: u64 = 2;

/// In the table, a term of another lexicon than the tokens' starts with one of these. No byte of UTF-8 is
/// either, so those terms sort last.
const SPANS_TAG: u8 = 0xfe;
const UNSTEMMED_TAG: u8 = 0xff;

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

/// One lexicon.
pub(crate) struct InvertedTerms {
    /// Ascending.
    pub terms: KeyList,
    /// Where each term's list starts in `lists`, and where the last ends.
    pub starts: Vec<u32>,
    pub lists: Extent,
    /// For each posting of each term, the distance of each position from the one before.
    pub positions: Extent,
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

/// With their places, and those of their lists.
fn term_bytes(terms: &KeyList) -> usize {
    match terms.view() {
        Keys::Bytes { ends, bytes } => 2 * size_of_val(ends) + bytes.len(),
        Keys::Numbers(_) => 0,
    }
}

/// Where one term has been seen so far. It is compact, because a merge holds one for every term.
#[derive(Default)]
struct Sightings {
    /// For each, how many rows it lies after the one before, and then its distance in that row.
    bytes: Vec<u8>,
    last: (u32, Position),
}

/// The sightings in some consecutive tokens. For each term in ascending order, it has the term and
/// then its [`Sightings::bytes`], each after its length.
type Run = Vec<u8>;

/// Collects rows in ascending order.
pub(super) struct Inverter {
    analysis: Analysis,
    lengths: Vec<u32>,
    /// Oldest first. The table has what came after them.
    runs: Vec<Run>,
    /// What the runs leave of its room. `None` once they have outgrown it.
    room_bytes: Option<u64>,
    table: HashMap<Box<[u8]>, Sightings>,
    has_readings: bool,
}

impl Sightings {
    fn add(&mut self, row: u32, position: Position) {
        let (last_row, last_position) = std::mem::replace(&mut self.last, (row, position));
        put(row - last_row, &mut self.bytes);
        put(if row == last_row { position - last_position } else { position }, &mut self.bytes);
    }
}

impl Inverter {
    pub fn new(analysis: Analysis, rows: u32, room_bytes: u64) -> Self {
        Self {
            analysis,
            lengths: vec![0; rows as usize],
            runs: Vec::new(),
            room_bytes: Some(room_bytes),
            table: HashMap::default(),
            has_readings: false,
        }
    }

    pub fn add<'a>(&mut self, row: u32, elements: impl IntoIterator<Item = &'a str>) {
        if self.room_bytes.is_none() {
            return;
        }
        let (analysis, mut length, mut tagged) = (self.analysis, 0, SmallVec::<[u8; 64]>::new());
        analysis.spell_tokens(elements, |Token { text, position, spans, role }| {
            let mut add_tagged = |this: &mut Self, tag, position| {
                tagged.clear();
                tagged.push(tag);
                tagged.extend_from_slice(text.as_bytes());
                this.add_term(&tagged, row, position);
            };
            match role {
                Role::Word => length += 1,
                Role::Reading => self.has_readings = true,
                Role::Unstemmed => return add_tagged(self, UNSTEMMED_TAG, position),
            }
            if spans != Spans::ONE {
                add_tagged(self, SPANS_TAG, pack(Place { start: position, spans }));
            }
            // No query asks for a longer one, and every prefix that one can ask for is kept.
            let is_cut = text.len() > MAX_GIVEN_TOKEN_BYTES && analysis.is_pre_tokenized();
            let end = if is_cut {
                text.ceil_char_boundary(MAX_GIVEN_TOKEN_BYTES + 1)
            } else {
                text.len()
            };
            self.add_term(&text.as_bytes()[..end], row, position);
        });
        self.lengths[row as usize] = length.max(1);
    }

    #[inline]
    fn add_term(&mut self, term: &[u8], row: u32, position: Position) {
        if let Some(sightings) = self.table.get_mut(term) {
            return sightings.add(row, position);
        }
        if self.table.len() == MAX_TABLE_TERMS {
            self.end_run();
        }
        if self.room_bytes.is_some() {
            self.table.entry(term.into()).or_default().add(row, position);
        }
    }

    fn end_run(&mut self) {
        let run = to_run(&mut self.table);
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
        let mut writers =
            [(); 3].map(|()| ListWriter { lengths: &lengths, ..ListWriter::default() });
        // Each term's runs come oldest first, so its rows ascend.
        while let Some(Reverse((tagged, run))) = next.pop() {
            let (writer, term) = match tagged {
                [SPANS_TAG, term @ ..] => (&mut writers[1], term),
                [UNSTEMMED_TAG, term @ ..] => (&mut writers[2], term),
                token => (&mut writers[0], token),
            };
            writer.add(take_piece(&mut unread[run])?.unwrap_or_default())?;
            next.extend(take_piece(&mut unread[run])?.map(|term| Reverse((term, run))));
            if next.peek().is_none_or(|Reverse((other, _))| *other != tagged) {
                writer.end_list(term)?;
                if COPIES * writers.iter().map(ListWriter::bytes).sum::<u64>() > room_bytes {
                    return Ok(None);
                }
            }
        }
        let [tokens, others @ ..] = writers;
        let [spans, unstemmed] = others.map(|it| (!it.ends.is_empty()).then(|| it.finish().into()));
        Ok(Some(Inverted {
            analysis,
            totals: Totals::of(lengths.iter().copied()),
            rows: lengths.len() as u32,
            lengths: Lengths::new(&lengths),
            has_readings,
            tokens: tokens.finish(),
            spans,
            unstemmed,
        }))
    }
}

/// Empties the table.
fn to_run(table: &mut HashMap<Box<[u8]>, Sightings>) -> Run {
    let mut sorted = Vec::from_iter(table.drain());
    sorted.sort_unstable_by(|left, right| left.0.cmp(&right.0));
    let size = |(term, sightings): &(Box<[u8]>, Sightings)| term.len() + sightings.bytes.len() + 4;
    let mut run = Vec::with_capacity(sorted.iter().map(size).sum());
    for (term, sightings) in sorted {
        for piece in [&*term, &sightings.bytes] {
            put(piece.len() as u64, &mut run);
            run.extend_from_slice(piece);
        }
    }
    run
}

/// Takes a term or its sightings off the front of what is left of a run, unless nothing is.
fn take_piece<'a>(rest: &mut &'a [u8]) -> Result<Option<&'a [u8]>, Damaged> {
    if rest.is_empty() {
        return Ok(None);
    }
    let length: usize = take(rest)?;
    Ok(rest.split_off(..length))
}

/// Turns one term's sightings after another into a lexicon.
#[derive(Default)]
struct ListWriter<'a> {
    lengths: &'a [u32],
    terms: KeyList,
    /// Where each term's list ends.
    ends: Vec<u32>,
    lists: StreamWriter,
    positions: StreamWriter,
    /// Those of the current term, where its positions start, and its last position.
    postings: Vec<Posting>,
    start: usize,
    last_position: Position,
}

impl ListWriter<'_> {
    /// The first of the `sightings` may be in the same row as the last of the run before.
    fn add(&mut self, mut sightings: &[u8]) -> Result<(), Damaged> {
        let (mut row, mut position): (u32, Position) = (0, 0);
        while !sightings.is_empty() {
            let (skipped, distance): (u32, Position) =
                (take(&mut sightings)?, take(&mut sightings)?);
            row += skipped;
            position = if skipped == 0 { position + distance } else { distance };
            if self.postings.last().is_none_or(|last| last.row != row) {
                let length = self.lengths[row as usize];
                self.postings.push(Posting { row, frequency: 0, length, position_bytes: 0 });
                self.last_position = 0;
            }
            let before = self.positions.len();
            put(
                position - std::mem::replace(&mut self.last_position, position),
                &mut self.positions.rest,
            );
            let posting = self.postings.last_mut().expect("one has been pushed");
            posting.frequency += 1;
            posting.position_bytes += (self.positions.len() - before) as u32;
        }
        Ok(())
    }

    fn end_list(&mut self, term: &[u8]) -> Result<(), Damaged> {
        List::write(&self.postings, self.start as u64, &mut self.lists.rest);
        self.postings.clear();
        self.start = self.positions.len();
        self.lists.flush();
        self.positions.flush();
        self.terms.push(Key::Bytes(term));
        self.ends.push(u32::try_from(self.lists.len()).map_err(Damaged::new)?);
        Ok(())
    }

    fn bytes(&self) -> u64 {
        (term_bytes(&self.terms) + self.lists.len() + self.positions.len()) as u64
    }

    fn finish(self) -> InvertedTerms {
        let Self { terms, ends: mut starts, lists, positions, .. } = self;
        starts.insert(0, 0);
        InvertedTerms { terms, starts, lists: lists.finish(), positions: positions.finish() }
    }
}

#[cfg(test)]
mod tests {
    use freshet_model::text::TextOptions;

    use super::super::positions::ListPositions;
    use super::*;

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
