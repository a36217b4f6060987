//! A small number for every row, stored bit-sliced so that 256 rows are compared at once.
//!
//! Each group of 256 rows holds one 256-bit slice for each bit of the number, highest bit first.
//! A comparison stops once no row of the group is undecided, which takes about ten slices however
//! wide the number is. With one bit, this is a plain bitmap.

use std::ops::RangeInclusive;

use freshet_format::{Block, BlockRef, BlockWriter, Damaged, ReadError};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use super::{Blocks, ensure};
use crate::bitmap::{self, EMPTY_GROUP, GROUP_ROWS, GROUP_WORDS, Group};

/// 131,072 rows: a filter on a million rows looks up eight blocks.
const PAGE_GROUPS: usize = 512;

/// Where the slices lie.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Slices {
    bits: u32,
    pub pages: Vec<BlockRef>,
}

impl Slices {
    /// Stores `(row, number)` pairs, with numbers from 1 to `greatest`. Other rows get zero.
    pub fn write(
        rows: u32,
        greatest: u32,
        numbers: impl Iterator<Item = (u32, u32)>,
        writer: &mut BlockWriter,
    ) -> Self {
        let bits = greatest.ilog2() as usize + 1;
        let mut slices = vec![EMPTY_GROUP; bitmap::groups_for(rows) * bits];
        for (row, number) in numbers {
            let (group, place) = (row as usize / GROUP_ROWS, row as usize % GROUP_ROWS);
            for (bit, slice) in slices[group * bits..][..bits].iter_mut().rev().enumerate() {
                slice[place / 64] |= u64::from(number >> bit & 1) << (place % 64);
            }
        }
        let pages = slices.chunks(PAGE_GROUPS * bits).map(|page| writer.push(page.as_bytes()));
        Self { bits: bits as u32, pages: pages.collect() }
    }

    pub fn check(&self, rows: u32) -> Result<(), Damaged> {
        ensure((1..=u32::BITS).contains(&self.bits), "slices of an impossible width")?;
        let group_bytes = self.bits as usize * size_of::<Group>();
        super::check_pages(&self.pages, bitmap::groups_for(rows), PAGE_GROUPS, group_bytes)
    }

    pub fn load(&self, blocks: Blocks<'_>) -> Result<LoadedSlices, ReadError> {
        Ok(LoadedSlices { bits: self.bits, pages: blocks.get_all(&self.pages)? })
    }
}

/// Checked slices, in memory.
#[derive(Clone)]
pub(crate) struct LoadedSlices {
    bits: u32,
    pages: Vec<Block>,
}

impl LoadedSlices {
    /// Keeps in `masks`, the groups from `first_group` on, the rows whose number is in `numbers`.
    pub fn refine(&self, numbers: &RangeInclusive<u32>, first_group: usize, masks: &mut [Group]) {
        let all_ones = u32::MAX >> (u32::BITS - self.bits);
        let (low, high) = (*numbers.start(), all_ones.min(*numbers.end()));
        let bits = self.bits as usize;
        let mut done = 0;
        while done < masks.len() {
            let group = first_group + done;
            let page: &[Group] = self.pages[group / PAGE_GROUPS].array().expect("size was checked");
            let groups = page[group % PAGE_GROUPS * bits..].chunks_exact(bits);
            for (mask, slices) in masks[done..].iter_mut().zip(groups) {
                if bitmap::is_empty(mask) {
                    continue;
                }
                *mask = if low == high {
                    equal(*mask, slices, low)
                } else {
                    // A number is at most `high` when its complement is at least `high`'s.
                    let not_below = at_least(*mask, slices, low, 0);
                    at_least(not_below, slices, !high & all_ones, u64::MAX)
                };
            }
            done += PAGE_GROUPS - group % PAGE_GROUPS;
        }
    }
}

/// Testing for the end costs as much as a slice, so it is done once in this many.
const SLICES_PER_TEST: usize = 4;

/// All ones if the bit of `number` that the slice at `index` of `bits` stands for is set.
#[inline]
fn spread(number: u32, bits: usize, index: usize) -> u64 {
    u64::from(number >> (bits - 1 - index) & 1).wrapping_neg()
}

#[inline]
fn equal(mut mask: Group, slices: &[Group], number: u32) -> Group {
    for (index, slice) in slices.iter().enumerate() {
        let wanted = spread(number, slices.len(), index);
        for word in 0..GROUP_WORDS {
            mask[word] &= !(slice[word] ^ wanted);
        }
        if index % SLICES_PER_TEST == SLICES_PER_TEST - 1 && bitmap::is_empty(&mask) {
            break;
        }
    }
    mask
}

/// The rows of `mask` whose number, with its bits flipped by `flip`, is at least `bound`.
#[inline]
fn at_least(mask: Group, slices: &[Group], bound: u32, flip: u64) -> Group {
    // No row can fall below the bound on its trailing zeros.
    let deciding = slices.len().saturating_sub(bound.trailing_zeros() as usize);
    let (mut above, mut tied) = (EMPTY_GROUP, mask);
    for (index, slice) in slices[..deciding].iter().enumerate() {
        let wanted = spread(bound, slices.len(), index);
        for word in 0..GROUP_WORDS {
            let differs = tied[word] & (slice[word] ^ flip ^ wanted);
            above[word] |= differs & !wanted;
            tied[word] ^= differs;
        }
        if index % SLICES_PER_TEST == SLICES_PER_TEST - 1 && bitmap::is_empty(&tied) {
            break;
        }
    }
    std::array::from_fn(|word| above[word] | tied[word])
}
