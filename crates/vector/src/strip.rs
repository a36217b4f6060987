//! Rows of one size in consecutive blocks, so that a row's place is a matter of arithmetic and a
//! directory does not grow with its segment.

use std::ops::Range;

use freshet_format::{BlockRef, Damaged};

/// The shape of a strip.
#[derive(Clone, Copy, Debug)]
pub struct Strip {
    /// Where the first block starts.
    pub offset: u64,
    rows: u32,
    row_bytes: u32,
    /// Each block but the last has two to this power of rows.
    shift: u32,
}

impl Strip {
    /// Blocks hold as many rows as fit in `block_bytes`, rounded down to a power of two.
    pub fn new(offset: u64, rows: u32, row_bytes: usize, block_bytes: usize) -> Self {
        let shift = (block_bytes / row_bytes).max(1).ilog2();
        Self { offset, rows, row_bytes: row_bytes as u32, shift }
    }

    /// The size of all the rows together.
    pub fn payload_bytes(&self) -> u64 {
        u64::from(self.rows) * u64::from(self.row_bytes)
    }

    /// The rows that share a block with `row`, which must exist.
    pub fn rows_around(&self, row: u32) -> Range<u32> {
        let start = row >> self.shift << self.shift;
        start..start.saturating_add(1 << self.shift).min(self.rows)
    }

    pub fn block_count(&self) -> usize {
        self.rows.div_ceil(1 << self.shift) as usize
    }

    /// The place among the blocks of the one that holds `row`.
    pub fn block_number(&self, row: u32) -> usize {
        (row >> self.shift) as usize
    }

    /// The block that holds `row`.
    pub fn block_of(&self, row: u32) -> Result<BlockRef, Damaged> {
        if row >= self.rows {
            return Err(Damaged::new("row beyond the end of its segment"));
        }
        let stride =
            BlockRef { offset: 0, payload_bytes: self.row_bytes << self.shift }.range().end;
        Ok(BlockRef {
            offset: self.offset.saturating_add(u64::from(row >> self.shift) * stride),
            payload_bytes: self.rows_around(row).len() as u32 * self.row_bytes,
        })
    }

    /// The rows of each block.
    pub fn ranges(&self) -> impl Iterator<Item = Range<u32>> {
        (0..self.rows).step_by(1 << self.shift).map(|row| self.rows_around(row))
    }

    /// Every block.
    pub fn blocks(&self) -> impl Iterator<Item = BlockRef> {
        self.ranges().filter_map(|rows| self.block_of(rows.start).ok())
    }

    /// Cuts ascending `rows` into the runs that share a block.
    pub fn runs<'a>(&self, mut rows: &'a [u32]) -> impl Iterator<Item = &'a [u32]> {
        std::iter::from_fn(move || {
            let block = rows.first()? >> self.shift;
            let inside = |row: &u32| row >> self.shift <= block;
            // Galloping: a run is usually far shorter than all the rows.
            let mut reach = 8;
            while rows.get(reach).is_some_and(inside) {
                reach *= 4;
            }
            let length = rows[..reach.min(rows.len())].partition_point(inside);
            rows.split_off(..length)
        })
    }
}
