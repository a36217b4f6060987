//! The blocks of one object that are in memory, by offset.
//!
//! Unlike a cache it never changes, so reading from it takes no lock and touches no reference count.
//! A search looks up about a hundred blocks, mostly runs of neighbours. So entries are kept in order,
//! where neighbours share lines of memory. In a hash table each would be two waits for memory.

use crate::Block;

/// Some blocks of one object.
#[derive(Clone, Default)]
pub struct BlockMap {
    /// Ascending by offset.
    blocks: Box<[(u64, Block)]>,
    /// For each multiple of `1 << shift`, how many of them start below it.
    ranks: Box<[u32]>,
    shift: u32,
}

impl BlockMap {
    /// The block that starts at `offset`.
    #[inline]
    pub fn get(&self, offset: u64) -> Option<&Block> {
        let cell = usize::try_from(offset >> self.shift).ok()?;
        let &[start, end] = self.ranks.get(cell..)?.first_chunk()?;
        let near = &self.blocks[start as usize..end as usize];
        near.binary_search_by_key(&offset, |it| it.0).ok().map(|place| &near[place].1)
    }

    /// Each block with its offset, in order.
    pub fn iter(&self) -> impl Iterator<Item = &(u64, Block)> {
        self.blocks.iter()
    }

    /// Whether it has no block.
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }
}

impl FromIterator<(u64, Block)> for BlockMap {
    fn from_iter<I: IntoIterator<Item = (u64, Block)>>(blocks: I) -> Self {
        let mut blocks = Vec::from_iter(blocks);
        blocks.sort_by_key(|(offset, _)| *offset);
        blocks.dedup_by_key(|(offset, _)| *offset);
        let Some(&(last, _)) = blocks.last() else { return Self::default() };
        // That makes one or two cells for each block.
        let shift = (last / blocks.len() as u64).max(1).ilog2();
        let mut ranks = Vec::with_capacity((last >> shift) as usize + 2);
        for ((offset, _), rank) in blocks.iter().zip(0..) {
            ranks.resize((offset >> shift) as usize + 1, rank);
        }
        ranks.push(blocks.len() as u32);
        Self { blocks: blocks.into(), ranks: ranks.into(), shift }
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
