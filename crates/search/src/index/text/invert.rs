//! Turns one attribute's texts into an index in memory.
//!
//! A chunk searches that form directly, and a segment writes it out in pages, so both hold the same
//! bytes and one reader serves both.

use foldhash::HashMap;
use freshet_format::Damaged;
use freshet_model::text::{Analysis, Position};

use super::extent::Extent;
use super::lengths::{Lengths, Totals};
use super::list::{List, Posting, put, take};
use crate::key::{Key, KeyList};

/// The index of one attribute's texts.
pub(crate) struct Inverted {
    pub analysis: Analysis,
    pub totals: Totals,
    pub rows: u32,
    pub lengths: Lengths,
    /// Ascending.
    pub terms: KeyList,
    /// Where each term's list starts in `lists`, and where the last ends.
    pub starts: Vec<u32>,
    pub lists: Extent,
    /// For each posting of each term, the distance of each position from the one before.
    pub positions: Extent,
}

/// Where one term has been seen so far. It is compact, because a merge holds one for every term.
#[derive(Default)]
struct Sightings {
    /// For each, how many rows it lies after the one before, and then its distance in that row.
    bytes: Vec<u8>,
    last: (u32, Position),
}

/// Collects rows in ascending order.
pub(super) struct Inverter {
    analysis: Analysis,
    lengths: Vec<u32>,
    terms: HashMap<Box<str>, Sightings>,
}

impl Sightings {
    fn add(&mut self, row: u32, position: Position) {
        let (last_row, last_position) = std::mem::replace(&mut self.last, (row, position));
        put(row - last_row, &mut self.bytes);
        put(if row == last_row { position - last_position } else { position }, &mut self.bytes);
    }
}

impl Inverter {
    pub fn new(analysis: Analysis, rows: u32) -> Self {
        Self { analysis, lengths: vec![0; rows as usize], terms: HashMap::default() }
    }

    pub fn add<'a>(&mut self, row: u32, elements: impl IntoIterator<Item = &'a str>) {
        let mut length = 0;
        self.analysis.tokenize(elements, |token, position| {
            length += 1;
            match self.terms.get_mut(token) {
                Some(sightings) => sightings.add(row, position),
                None => self.terms.entry(token.into()).or_default().add(row, position),
            }
        });
        self.lengths[row as usize] = length.max(1);
    }

    pub fn finish(self) -> Result<Inverted, Damaged> {
        let Self { analysis, lengths, terms } = self;
        let mut sorted = Vec::from_iter(terms);
        sorted.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        let (mut terms, mut starts) = (KeyList::default(), vec![0]);
        let (mut lists, mut positions, mut postings) = (Vec::new(), Vec::new(), Vec::new());
        for (term, sightings) in sorted {
            let (start, mut bytes, mut row) = (positions.len() as u64, &sightings.bytes[..], 0);
            postings.clear();
            while !bytes.is_empty() {
                let skipped: u32 = take(&mut bytes)?;
                let distance: Position = take(&mut bytes)?;
                row += skipped;
                if skipped > 0 || postings.is_empty() {
                    let length = lengths[row as usize];
                    postings.push(Posting { row, frequency: 0, length, position_bytes: 0 });
                }
                let before = positions.len();
                put(distance, &mut positions);
                let posting = postings.last_mut().expect("one has been pushed");
                posting.frequency += 1;
                posting.position_bytes += (positions.len() - before) as u32;
            }
            List::write(&postings, start, &mut lists);
            terms.push(Key::Bytes(term.as_bytes()));
            starts.push(u32::try_from(lists.len()).map_err(Damaged::new)?);
        }
        let rows = lengths.len() as u32;
        let totals = Totals::of(lengths.iter().copied());
        let lengths = Lengths::new(&lengths);
        let (lists, positions) = (Extent::copy_of(&lists), Extent::copy_of(&positions));
        Ok(Inverted { analysis, totals, rows, lengths, terms, starts, lists, positions })
    }
}
