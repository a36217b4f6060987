//! The logical size of each row of a segment, so that hiding a row takes exactly its bytes off bills and quotas.
//!
//! They are in the directory, since a commit or an opening that hides a row must not wait for another read. Each is
//! stored as its excess over the least, in as few bits as the greatest needs. So rows of one size take no room.

use freshet_format::{Damaged, packed};
use serde::{Deserialize, Serialize};

use crate::blocks::ensure;

#[derive(Serialize, Deserialize)]
pub(super) struct RowSizes {
    least: u32,
    bits: u8,
    /// In the order of the rows, lowest bit first.
    #[serde(with = "packed")]
    excesses: Vec<u8>,
}

impl RowSizes {
    /// The row that has each of `row_numbers` has the size beside it.
    pub fn new(sizes: &[u32], row_numbers: &[u32]) -> Self {
        let least = sizes.iter().copied().min().unwrap_or(0);
        let greatest_excess = sizes.iter().max().map_or(0, |size| size - least);
        let bits = (u32::BITS - greatest_excess.leading_zeros()) as u8;
        let mut excesses = vec![0; (sizes.len() * usize::from(bits)).div_ceil(8)];
        for (size, row) in sizes.iter().zip(row_numbers) {
            let start = *row as usize * usize::from(bits);
            let shifted = (u64::from(size - least) << (start % 8)).to_le_bytes();
            excesses[start / 8..].iter_mut().zip(shifted).for_each(|(byte, new)| *byte |= new);
        }
        Self { least, bits, excesses }
    }

    pub fn check(&self, rows: u32) -> Result<(), Damaged> {
        let bytes = (rows as usize * usize::from(self.bits)).div_ceil(8);
        ensure(self.bits <= 32 && self.excesses.len() == bytes, "the sizes do not fit the rows")
    }

    /// 0 above the least for a row that does not exist.
    pub fn get(&self, row: u32) -> u64 {
        let (start, mut word) = (row as usize * usize::from(self.bits), [0; 8]);
        let stored = self.excesses.get(start / 8..).unwrap_or_default();
        word.iter_mut().zip(stored).for_each(|(byte, stored)| *byte = *stored);
        let excess = u64::from_le_bytes(word) >> (start % 8) & ((1 << self.bits) - 1);
        u64::from(self.least) + excess
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_size_is_kept_exactly_at_every_width() {
        for bits in 0..=32 {
            let greatest = (1u64 << bits) - 1;
            let sizes = Vec::from_iter((0..19).map(|it| (greatest * it / 18).max(1) as u32));
            let row_numbers = Vec::from_iter((0..19).map(|it| it * 7 % 19));
            let stored = RowSizes::new(&sizes, &row_numbers);
            assert!(stored.check(19).is_ok() && (bits < 2 || stored.check(30).is_err()));
            for (size, row) in sizes.iter().zip(row_numbers) {
                assert_eq!(stored.get(row), u64::from(*size), "{bits}");
            }
        }
    }
}
