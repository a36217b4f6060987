//! The hash table in which an [inverter](super::invert) collects each term's sightings.
//!
//! Every token is looked up here. So a short term is recognised by its entry alone, and a rare one
//! takes no allocation of its own.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use freshet_model::text::Position;
use hashbrown::HashTable;
use smallvec::SmallVec;

use super::list::{for_each_byte, put_piece};

/// The sightings in some consecutive tokens. For each term in ascending order, it has the term and
/// then its sightings, each after its length.
pub(super) type Run = Vec<u8>;

/// A term's first and last bytes. With its length, they are all of a term that is no larger than they are.
type Ends = [u64; 2];

struct Entry {
    ends: Ends,
    /// Where it is in the table's `texts`.
    start: u32,
    length: u32,
    /// For each, how many rows it lies after the one before, and then its distance in that row.
    sightings: SmallVec<[u8; 16]>,
    count: u32,
    last_row: u32,
    last_position: Position,
}

#[derive(Default)]
pub(super) struct TermTable {
    /// Places in `entries`. It is never iterated, so its order cannot matter.
    places: HashTable<u32>,
    hasher: RandomState,
    /// In order of first sighting, so the common ones lie together.
    entries: Vec<Entry>,
    texts: Vec<u8>,
}

impl Entry {
    fn text<'a>(&self, texts: &'a [u8]) -> &'a [u8] {
        &texts[self.start as usize..][..self.length as usize]
    }
}

impl TermTable {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// The size of its terms.
    pub fn text_bytes(&self) -> usize {
        self.texts.len()
    }

    /// Says how often it had `term` before.
    #[inline]
    pub fn add(&mut self, term: &[u8], row: u32, position: Position) -> u32 {
        let ends = ends_of(term);
        let hash = hash_of(&self.hasher, term, ends);
        let is_term = |place: &u32| {
            let entry = &self.entries[*place as usize];
            (entry.ends, entry.length as usize) == (ends, term.len())
                && (term.len() <= size_of::<Ends>() || entry.text(&self.texts) == term)
        };
        let found = self.places.find(hash, is_term).copied();
        let place = found.unwrap_or_else(|| self.insert(term, hash));
        let entry = &mut self.entries[place as usize];
        let skipped = row - std::mem::replace(&mut entry.last_row, row);
        let last_position = std::mem::replace(&mut entry.last_position, position);
        for number in [skipped.into(), position - if skipped == 0 { last_position } else { 0 }] {
            for_each_byte(number, |byte| entry.sightings.push(byte));
        }
        entry.count += 1;
        entry.count - 1
    }

    #[inline(never)]
    fn insert(&mut self, term: &[u8], hash: u64) -> u32 {
        let Self { places, hasher, entries, texts } = self;
        let place = entries.len() as u32;
        entries.push(Entry {
            ends: ends_of(term),
            start: texts.len() as u32,
            length: term.len() as u32,
            sightings: SmallVec::new(),
            count: 0,
            last_row: 0,
            last_position: 0,
        });
        texts.extend_from_slice(term);
        places.insert_unique(hash, place, |place| {
            let entry = &entries[*place as usize];
            hash_of(hasher, entry.text(texts), entry.ends)
        });
        place
    }

    /// Empties the table.
    pub fn take_run(&mut self) -> Run {
        let Self { places, entries, texts, .. } = self;
        let mut sorted = Vec::from_iter(entries.iter().map(|it| (first_bytes(it.text(texts)), it)));
        sorted.sort_unstable_by(|(left_start, left), (right_start, right)| {
            left_start.cmp(right_start).then_with(|| left.text(texts).cmp(right.text(texts)))
        });
        let sightings: usize = entries.iter().map(|it| it.sightings.len() + 4).sum();
        let mut run = Vec::with_capacity(texts.len() + sightings);
        for (_, entry) in sorted {
            put_piece(entry.text(texts), &mut run);
            put_piece(&entry.sightings, &mut run);
        }
        places.clear();
        entries.clear();
        texts.clear();
        run
    }
}

#[inline]
fn ends_of(term: &[u8]) -> Ends {
    if let Some(ends) = term.first_chunk().zip(term.last_chunk()) {
        [*ends.0, *ends.1].map(u64::from_le_bytes)
    } else if let Some(ends) = term.first_chunk().zip(term.last_chunk()) {
        [*ends.0, *ends.1].map(|end| u32::from_le_bytes(end).into())
    } else if let Some((&first, &last)) = term.first().zip(term.last()) {
        [u16::from_le_bytes([first, term[term.len() / 2]]).into(), last.into()]
    } else {
        Ends::default()
    }
}

#[inline]
fn hash_of(hasher: &RandomState, term: &[u8], [first, last]: Ends) -> u64 {
    if term.len() <= size_of::<Ends>() {
        hasher.hash_one((first, last))
    } else {
        hasher.hash_one(term)
    }
}

/// A number that never falls as terms ascend.
fn first_bytes(term: &[u8]) -> u64 {
    let mut bytes = [0; size_of::<u64>()];
    bytes.iter_mut().zip(term).for_each(|(to, from)| *to = *from);
    u64::from_be_bytes(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn terms_that_differ_in_their_length_or_in_any_one_byte_are_told_apart() {
        let with_change = |length, at| Vec::from_iter((0..length).map(|it| u8::from(it == at)));
        let terms = (0..40).flat_map(|length| (0..=length).map(move |at| with_change(length, at)));
        let mut table = TermTable::default();
        for row in 0..2 {
            assert!(terms.clone().all(|term| table.add(&term, row, 0) == row));
        }
    }
}
