//! A chunk's text index.
//!
//! A query looks each of its terms up in every chunk, and a tail may have hundreds. A binary search
//! among a chunk's terms would miss the processor's cache at nearly every step, so they are hashed too.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use freshet_format::Damaged;
use hashbrown::HashTable;

use super::invert::Inverted;
use super::list::List;
use super::writer::InvertedTerms;
use crate::key::Key;

pub(crate) struct TailText {
    pub(super) index: Inverted,
    pub(super) hashed: HashedTerms,
}

pub(super) struct HashedTerms {
    /// Each token's place in the index. It is never iterated, so its order cannot matter.
    places: HashTable<u32>,
    hasher: RandomState,
}

impl TailText {
    pub(super) fn new(index: Inverted) -> Self {
        let (terms, hasher) = (index.tokens.terms.view(), RandomState::default());
        let hash = |place: &u32| match terms.get(*place as usize) {
            Ok(Key::Bytes(term)) => hasher.hash_one(term),
            _ => unreachable!("it is the place of a term"),
        };
        let mut places = HashTable::with_capacity(terms.len());
        for place in 0..terms.len() as u32 {
            places.insert_unique(hash(&place), place, hash);
        }
        Self { index, hashed: HashedTerms { places, hasher } }
    }

    /// About the memory that it takes.
    pub(super) fn resident_bytes(&self) -> u64 {
        let lengths = self.index.rows as usize * size_of::<u16>();
        let beside = size_of::<Self>() + self.hashed.places.allocation_size() + lengths;
        self.index.bytes() + beside as u64
    }
}

impl HashedTerms {
    /// The list of `term` among the `tokens` that were hashed, in an index of so many `rows`.
    pub fn list(&self, tokens: &InvertedTerms, term: &[u8], rows: u32) -> Result<List, Damaged> {
        let InvertedTerms { terms, starts, lists, .. } = tokens;
        let is_term = |place: &u32| terms.view().get(*place as usize) == Ok(Key::Bytes(term));
        match self.places.find(self.hasher.hash_one(term), is_term) {
            Some(place) => List::read(lists, &mut (starts[*place as usize] as usize), rows),
            None => Ok(List::default()),
        }
    }
}
