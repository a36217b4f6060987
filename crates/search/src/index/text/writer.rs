//! Turns an [inverter's](super::invert) sightings into lexicons, one term after another in ascending order.

use freshet_format::Damaged;
use freshet_model::text::Position;

use super::entry::write_entry;
use super::extent::{Extent, StreamWriter};
use super::list::{List, Posting, put, take};
use crate::key::{Key, KeyList, Keys};

/// A term of another lexicon than the tokens' comes with one of these before it. No byte of UTF-8 is
/// either, so those terms come last.
pub(super) const SPANS_TAG: u8 = 0xfe;
pub(super) const UNSTEMMED_TAG: u8 = 0xff;
/// It parts an unstemmed word from its stem in their term. Folding can give one word several stems.
pub(super) const STEM_MARK: u8 = 0xfe;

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

/// With their places, and those of their lists.
pub(super) fn term_bytes(terms: &KeyList) -> usize {
    match terms.view() {
        Keys::Bytes { ends, bytes } => 2 * size_of_val(ends) + bytes.len(),
        Keys::Numbers(_) => 0,
    }
}

#[derive(Default)]
pub(super) struct IndexWriter<'a> {
    lengths: &'a [u32],
    tokens: LexiconWriter,
    spans: LexiconWriter,
    unstemmed: LexiconWriter,
    /// Those of the current term, how many sightings they have, and its last position.
    postings: Vec<Posting>,
    sightings: u32,
    last_position: Position,
    /// Those of the current unstemmed word.
    occurrences: Vec<u32>,
    /// By a token's place and a run, ascending, how often earlier runs have it, unless never.
    earlier_counts: Vec<((u32, u32), u32)>,
}

#[derive(Default)]
pub(super) struct LexiconWriter {
    terms: KeyList,
    /// Where each term's list ends.
    ends: Vec<u32>,
    lists: StreamWriter,
    positions: StreamWriter,
    /// Where the current term's positions start.
    start: usize,
}

impl<'a> IndexWriter<'a> {
    pub fn new(lengths: &'a [u32]) -> Self {
        Self { lengths, ..Self::default() }
    }

    /// Takes the `sightings` that one `run` has of the current `term`.
    pub fn add(&mut self, term: &[u8], run: usize, sightings: &[u8]) -> Result<(), Damaged> {
        let lexicon = match term {
            [UNSTEMMED_TAG, ..] => return self.add_unstemmed(stem_of(term), run as u32, sightings),
            [SPANS_TAG, ..] => &mut self.spans,
            _ => {
                let key = (self.tokens.ends.len() as u32, run as u32);
                self.earlier_counts.extend((self.sightings > 0).then_some((key, self.sightings)));
                &mut self.tokens
            }
        };
        for_each_sighting(sightings, |row, position| {
            // The first may be in the same row as the last of the run before.
            if self.postings.last().is_none_or(|last| last.row != row) {
                let length = self.lengths[row as usize];
                self.postings.push(Posting { row, frequency: 0, length, position_bytes: 0 });
                self.last_position = 0;
            }
            let before = lexicon.positions.len();
            let distance = position - std::mem::replace(&mut self.last_position, position);
            put(distance, &mut lexicon.positions.rest);
            let posting = self.postings.last_mut().expect("one has been pushed");
            posting.frequency += 1;
            posting.position_bytes += (lexicon.positions.len() - before) as u32;
            self.sightings += 1;
        })
    }

    /// The "positions" of these `sightings` count the occurrences of `stem` in their `run`.
    fn add_unstemmed(&mut self, stem: &[u8], run: u32, sightings: &[u8]) -> Result<(), Damaged> {
        let place = self.tokens.terms.view().find(Key::Bytes(stem))?.expect("tokens come first");
        let found = self.earlier_counts.binary_search_by_key(&(place as u32, run), |it| it.0);
        let earlier = found.map_or(0, |index| self.earlier_counts[index].1);
        for_each_sighting(sightings, |_, number| self.occurrences.push(earlier + number as u32))
    }

    pub fn end_term(&mut self, term: &[u8]) -> Result<(), Damaged> {
        let (lexicon, term) = match term {
            [UNSTEMMED_TAG, term @ ..] => {
                write_entry(stem_of(term), &self.occurrences, &mut self.unstemmed.lists.rest);
                self.occurrences.clear();
                return self.unstemmed.end_term(term);
            }
            [SPANS_TAG, term @ ..] => (&mut self.spans, term),
            token => (&mut self.tokens, token),
        };
        lexicon.end_list(term, &self.postings)?;
        self.postings.clear();
        self.sightings = 0;
        Ok(())
    }

    /// The size of all that it holds.
    pub fn bytes(&self) -> u64 {
        let lexicons = [&self.tokens, &self.spans, &self.unstemmed];
        let sizes = lexicons.map(|it| term_bytes(&it.terms) + it.lists.len() + it.positions.len());
        (sizes.iter().sum::<usize>() + size_of_val(&*self.earlier_counts)) as u64
    }

    /// The tokens, and then the spans and the unstemmed words unless there are none.
    pub fn finish(self) -> (InvertedTerms, [Option<Box<InvertedTerms>>; 2]) {
        (self.tokens.finish(), [self.spans, self.unstemmed].map(LexiconWriter::finish_unless_empty))
    }
}

impl LexiconWriter {
    /// Adds the first so many `bytes` of `stored` to the current term's positions.
    #[inline]
    pub fn copy_positions(&mut self, stored: &[u8], bytes: usize) {
        let out = &mut self.positions.rest;
        let end = out.len() + bytes;
        // Most postings have a byte or two, and to copy a fixed number needs no call.
        match stored.first_chunk::<16>() {
            Some(chunk) if bytes <= chunk.len() => out.extend_from_slice(chunk),
            _ => out.extend_from_slice(&stored[..bytes]),
        }
        out.truncate(end);
    }

    /// Ends a `term` whose positions have been added.
    pub fn end_list(&mut self, term: &[u8], postings: &[Posting]) -> Result<(), Damaged> {
        List::write(postings, self.start as u64, &mut self.lists.rest);
        self.end_term(term)
    }

    /// Adds an unstemmed word's `term`, with its stored `entry`.
    pub fn end_entry(&mut self, term: &[u8], entry: &[u8]) -> Result<(), Damaged> {
        self.lists.rest.extend_from_slice(entry);
        self.end_term(term)
    }

    fn end_term(&mut self, term: &[u8]) -> Result<(), Damaged> {
        self.start = self.positions.len();
        self.lists.flush();
        self.positions.flush();
        self.terms.push(Key::Bytes(term));
        self.ends.push(u32::try_from(self.lists.len()).map_err(Damaged::new)?);
        Ok(())
    }

    pub fn finish_unless_empty(self) -> Option<Box<InvertedTerms>> {
        (!self.ends.is_empty()).then(|| self.finish().into())
    }

    pub fn finish(self) -> InvertedTerms {
        let Self { terms, ends: mut starts, lists, positions, .. } = self;
        starts.insert(0, 0);
        InvertedTerms { terms, starts, lists: lists.finish(), positions: positions.finish() }
    }
}

fn stem_of(term: &[u8]) -> &[u8] {
    term.rsplit(|byte| *byte == STEM_MARK).next().unwrap_or(term)
}

fn for_each_sighting(
    mut sightings: &[u8],
    mut visit: impl FnMut(u32, Position),
) -> Result<(), Damaged> {
    let (mut row, mut position): (u32, Position) = (0, 0);
    while !sightings.is_empty() {
        let (skipped, distance): (u32, Position) = (take(&mut sightings)?, take(&mut sightings)?);
        row += skipped;
        position = if skipped == 0 { position + distance } else { distance };
        visit(row, position);
    }
    Ok(())
}
