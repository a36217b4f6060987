//! The blocks of one object that are in memory, by offset.
//!
//! Unlike a cache it never changes, so reading from it takes no lock and touches no reference count.
//! A search looks up about a hundred blocks, whose entries are rarely in the processor's cache. So this
//! is a hash table with its keys in place: a look-up waits for memory once, at an address that can be
//! [asked for](BlockMap::slot) beforehand. The standard table would wait twice, and a sorted list more often.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;

use crate::Block;

/// At least half of the slots stay empty, so that runs of full ones are short, and end.
const SLOTS_PER_BLOCK: usize = 2;

type Slot = Option<(u64, Block)>;

/// Some blocks of one object.
#[derive(Clone, Default)]
pub struct BlockMap {
    slots: Box<[Slot]>,
    /// Random, since a client's data decides the offsets.
    hasher: RandomState,
}

impl BlockMap {
    /// The block that starts at `offset`.
    #[inline]
    pub fn get(&self, offset: u64) -> Option<&Block> {
        self.slots.get(self.place_of(offset))?.as_ref().map(|(_, block)| block)
    }

    /// The memory that [getting](Self::get) that block reads first. This does not read it.
    #[inline]
    pub fn slot(&self, offset: u64) -> Option<&impl Sized> {
        self.slots.get(self.first_place_of(offset))
    }

    /// Each block with its offset, in no order.
    pub fn iter(&self) -> impl Iterator<Item = &(u64, Block)> {
        self.slots.iter().flatten()
    }

    /// Whether it has no block.
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    #[inline]
    fn first_place_of(&self, offset: u64) -> usize {
        ((u128::from(self.hasher.hash_one(offset)) * self.slots.len() as u128) >> 64) as usize
    }

    /// The slot that has `offset`, or else the empty one in which it belongs.
    #[inline]
    fn place_of(&self, offset: u64) -> usize {
        let mut place = self.first_place_of(offset);
        while matches!(self.slots.get(place), Some(Some((other, _))) if *other != offset) {
            place = if place + 1 == self.slots.len() { 0 } else { place + 1 };
        }
        place
    }
}

impl FromIterator<(u64, Block)> for BlockMap {
    /// Of blocks that have one offset, it keeps the first.
    fn from_iter<I: IntoIterator<Item = (u64, Block)>>(blocks: I) -> Self {
        let blocks = Vec::from_iter(blocks);
        let slots = vec![None; SLOTS_PER_BLOCK * blocks.len()].into();
        let mut map = Self { slots, hasher: RandomState::default() };
        for entry in blocks {
            let place = map.place_of(entry.0);
            map.slots[place].get_or_insert(entry);
        }
        map
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_finds_exactly_the_offsets_that_it_was_given_however_they_are_spread() {
        let uneven = (0..300).map(|it| it * it).chain(100_000..100_200).rev().collect();
        for offsets in [vec![], vec![0], vec![7, 7], vec![3, u64::MAX], vec![u64::MAX], uneven] {
            let block = |offset: &u64| (*offset, Block::copy_of(&offset.to_le_bytes()));
            let map = BlockMap::from_iter(offsets.iter().map(block));
            for offset in (0..101_000).chain([u64::MAX - 1, u64::MAX]) {
                let expected = offsets.contains(&offset).then(|| offset.to_le_bytes().to_vec());
                assert_eq!(map.get(offset).map(|block| block.to_vec()), expected);
            }
        }
    }
}
