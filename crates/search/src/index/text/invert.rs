//! Turns one attribute's texts into an index in memory.
//!
//! A chunk searches that form directly, and a segment writes it out in pages, so both hold the same
//! bytes and one reader serves both.

use foldhash::HashMap;
use freshet_format::Damaged;
use freshet_model::text::{Analysis, Position};

use super::list::{List, Posting, put, take};
use crate::key::{Key, KeyList};

/// How many rows have the attribute, and the sum of their lengths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct Totals {
    pub documents: u64,
    pub length: u64,
}

impl Totals {
    /// Counts one row, of which a `length` of 0 says that it lacks the attribute.
    pub fn add(&mut self, length: u32) {
        self.documents += u64::from(length > 0);
        self.length += u64::from(length);
    }
}

/// The index of one attribute's texts.
pub(crate) struct Inverted {
    pub analysis: Analysis,
    pub totals: Totals,
    /// Each row's count of tokens, but at least 1; or 0 if it lacks the attribute.
    pub lengths: Vec<u32>,
    /// Ascending.
    pub terms: KeyList,
    /// Where each term's list starts in `lists`, and where the last ends.
    pub starts: Vec<u32>,
    pub lists: Vec<u8>,
    /// For each posting of each term, the distance of each position from the one before.
    pub positions: Vec<u8>,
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
                let (skipped, distance): (u32, Position) = take(&mut bytes)?;
                row += skipped;
                match postings.last_mut() {
                    Some(Posting { frequency, .. }) if skipped == 0 => *frequency += 1,
                    _ => {
                        postings.push(Posting { row, frequency: 1, length: lengths[row as usize] })
                    }
                }
                put(distance, &mut positions);
            }
            List::write(&postings, start..positions.len() as u64, &mut lists);
            terms.push(Key::Bytes(term.as_bytes()));
            starts.push(u32::try_from(lists.len()).map_err(Damaged::new)?);
        }
        let mut totals = Totals::default();
        lengths.iter().for_each(|length| totals.add(*length));
        Ok(Inverted { analysis, totals, lengths, terms, starts, lists, positions })
    }
}
