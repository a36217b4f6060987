//! The row store: every row's id and attributes, in row order, in small blocks.
//!
//! A block is `end of each row (4 each) | rows`, so one row is found without decoding the others.

use std::ops::Range;

use freshet_format::{Block, BlockRef, BlockWriter, Damaged};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use super::row::StoredRow;
use super::{ensure, take_array};
use crate::key::piece;

/// A top-10 answer reads ten of these; much smaller and the directory would grow instead.
const BLOCK_BYTES: usize = 16 << 10;

/// Where a segment's rows lie.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RowStore {
    /// Each block's first row, and at the end how many rows there are.
    starts: Vec<u32>,
    pub blocks: Vec<BlockRef>,
}

impl RowStore {
    pub fn write<'a>(rows: impl Iterator<Item = StoredRow<'a>>, writer: &mut BlockWriter) -> Self {
        let mut store = Self { starts: vec![0], blocks: Vec::new() };
        let (mut ends, mut bytes) = (Vec::<u32>::new(), Vec::new());
        let mut rows = rows.zip(1..).peekable();
        while let Some((row, written)) = rows.next() {
            bytes.extend_from_slice(row.0);
            ends.push(bytes.len() as u32);
            if bytes.len() >= BLOCK_BYTES || rows.peek().is_none() {
                store.blocks.push(writer.push(&[ends.as_bytes(), &bytes].concat()));
                store.starts.push(written);
                ends.clear();
                bytes.clear();
            }
        }
        store
    }

    pub fn check(&self, rows: u32) -> Result<(), Damaged> {
        let sound = self.starts.len() == self.blocks.len() + 1
            && self.starts.is_sorted_by(|left, right| left < right)
            && (self.starts[0], self.starts[self.blocks.len()]) == (0, rows);
        ensure(sound, "row store does not cover the rows")
    }

    /// The index of the block that holds `row`, which exists.
    pub fn block_of(&self, row: u32) -> usize {
        self.starts.partition_point(|start| *start <= row) - 1
    }

    pub fn rows_of(&self, index: usize) -> Range<u32> {
        self.starts[index]..self.starts[index + 1]
    }

    /// `row` out of `block`, the block at `index`.
    pub fn row<'a>(
        &self,
        index: usize,
        block: &'a Block,
        row: u32,
    ) -> Result<StoredRow<'a>, Damaged> {
        let rows = self.rows_of(index);
        let (ends, bytes) = take_array(block, rows.len())?;
        let stored = piece(ends, bytes, (row - rows.start) as usize);
        stored.map(StoredRow).ok_or_else(|| Damaged::new("row out of bounds"))
    }
}
