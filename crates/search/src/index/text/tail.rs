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
use crate::key::{Key, Keys};

pub(crate) struct TailText {
    pub(super) index: Inverted,
    /// Each term's place in the index. It is never iterated, so its order cannot matter.
    places: HashTable<u32>,
    hasher: RandomState,
    pub(super) marks: Option<Box<TailText>>,
}

impl TailText {
    pub(super) fn new(mut index: Inverted) -> Self {
        let marks = index.marks.take().map(|marks| Self::new(*marks).into());
        let (terms, hasher) = (index.terms.view(), RandomState::default());
        let hash = |place: &u32| match terms.get(*place as usize) {
            Ok(Key::Bytes(term)) => hasher.hash_one(term),
            _ => unreachable!("it is the place of a term"),
        };
        let mut places = HashTable::with_capacity(terms.len());
        for place in 0..terms.len() as u32 {
            places.insert_unique(hash(&place), place, hash);
        }
        Self { index, places, hasher, marks }
    }

    /// About the memory that it takes.
    pub(super) fn resident_bytes(&self) -> u64 {
        let Inverted { terms, starts, lists, positions, rows, .. } = &self.index;
        let term_bytes = match terms.view() {
            Keys::Bytes { ends, bytes } => size_of_val(ends) + bytes.len(),
            Keys::Numbers(_) => 0,
        };
        let tables = size_of_val(&starts[..]) + self.places.allocation_size();
        let lengths = *rows as usize * size_of::<u16>();
        (size_of::<Self>() + term_bytes + tables + lists.len() + positions.len() + lengths) as u64
            + self.marks.as_ref().map_or(0, |marks| marks.resident_bytes())
    }

    pub(super) fn list(&self, term: &[u8]) -> Result<List, Damaged> {
        let Inverted { terms, starts, lists, rows, .. } = &self.index;
        let is_term = |place: &u32| terms.view().get(*place as usize) == Ok(Key::Bytes(term));
        match self.places.find(self.hasher.hash_one(term), is_term) {
            Some(place) => List::read(lists, &mut (starts[*place as usize] as usize), *rows),
            None => Ok(List::default()),
        }
    }
}
