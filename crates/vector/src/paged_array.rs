//! Rows of one size in consecutive blocks, so that a row's place is a matter of arithmetic and a
//! directory does not grow with its segment.
//!
//! The blocks of an array may be cut into *pieces*: records of a few rows, which can be read alone.

use std::ops::Range;

use freshet_format::{Block, BlockRef, BlockWriter, Damaged, HEADER_BYTES, RecordRef};

use crate::kernels::{CodeLayout, CodeRows, Gaps};

/// What a read of the disk costs, and each piece that it brings, beside a piece that comes with its whole block.
const READ_COST: f32 = 3.0;
const PIECE_COST: f32 = 1.5;
/// A search takes a block of more rows in several steps, between which it may let go of it.
const MAX_WHOLE_SHIFT: u32 = 12;

/// The shape of an array.
#[derive(Clone, Copy, Debug)]
pub struct PagedArray {
    /// Where the first block starts.
    pub offset: u64,
    rows: u32,
    row_bytes: u32,
    /// Each block but the last has two to this power of rows.
    shift: u32,
    /// The same for pieces, if it has them.
    piece_shift: Option<u32>,
}

/// Some rows of an array that can be read without the rest of their block.
pub struct Piece {
    /// Its place among the pieces of its block.
    pub number: usize,
    pub rows: Range<u32>,
    pub place: RecordRef,
}

impl PagedArray {
    /// Blocks hold as many rows as fit in `block_bytes`, rounded down to a power of two.
    pub fn new(offset: u64, rows: u32, row_bytes: usize, block_bytes: usize) -> Self {
        let shift = (block_bytes / row_bytes).max(1).ilog2();
        Self { offset, rows, row_bytes: row_bytes as u32, shift, piece_shift: None }
    }

    /// The array with its blocks cut into pieces, by the same rule.
    pub fn in_pieces(self, piece_bytes: usize) -> Self {
        let piece_shift = (piece_bytes / self.row_bytes as usize).max(1).ilog2().min(self.shift);
        Self { piece_shift: Some(piece_shift), ..self }
    }

    /// Where the rows of one of its blocks are interrupted by the header of a piece.
    pub fn gaps(&self) -> Gaps {
        self.piece_shift.map_or(Gaps::NONE, |shift| Gaps { shift, bytes: HEADER_BYTES as u32 })
    }

    /// Writes the next block, given its rows end to end.
    pub fn write_block(&self, rows: &[u8], writer: &mut BlockWriter) {
        let Some(piece_shift) = self.piece_shift else {
            writer.push(rows);
            return;
        };
        let mut payload = Vec::with_capacity(self.block_bytes(1 << self.shift) as usize);
        for piece in rows.chunks((self.row_bytes as usize) << piece_shift) {
            Block::store(writer.record_key(payload.len()), piece, &mut payload);
        }
        writer.push(&payload);
    }

    /// The size of the payload of a block of so many rows.
    fn block_bytes(&self, rows: u32) -> u32 {
        let gaps = self.gaps();
        rows * self.row_bytes + rows.div_ceil(1 << gaps.shift) * gaps.bytes
    }

    /// How many pieces a full block has.
    pub fn pieces_in_block(&self) -> usize {
        1 << (self.shift - self.piece_shift.expect("the array has pieces"))
    }

    /// Whether reading their block costs less than reading the pieces of these ascending `rows`.
    pub fn is_cheaper_whole(&self, rows: &[u32]) -> bool {
        let shift = self.gaps().shift;
        let count =
            |step| rows.chunk_by(|left, right| (right >> shift) - (left >> shift) <= step).count();
        let (pieces, reads) = (count(0) as f32, count(1) as f32);
        self.shift <= MAX_WHOLE_SHIFT
            && reads * READ_COST + pieces * PIECE_COST >= self.pieces_in_block() as f32
    }

    /// The piece that holds `row`.
    pub fn piece_of(&self, row: u32) -> Result<Piece, Damaged> {
        let shift = self.piece_shift.expect("the array has pieces");
        let (block, block_rows) = (self.block_of(row)?, self.rows_around(row));
        let first_row = row >> shift << shift;
        let rows = (block_rows.end - first_row).min(1 << shift);
        let start = self.block_bytes(first_row - block_rows.start) as usize + HEADER_BYTES;
        let place = RecordRef::within(block, start..start + (rows * self.row_bytes) as usize)?;
        let number = ((first_row - block_rows.start) >> shift) as usize;
        Ok(Piece { number, rows: first_row..first_row + rows, place })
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

    /// Views the `block` that holds `row`, as codes of this `shape`.
    pub fn view<'b>(&self, shape: CodeLayout, row: u32, block: &'b Block) -> CodeRows<'b> {
        CodeRows { shape, first_row: self.rows_around(row).start, bytes: block }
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
            BlockRef { offset: 0, payload_bytes: self.block_bytes(1 << self.shift) }.range().end;
        Ok(BlockRef {
            offset: self.offset.saturating_add(u64::from(row >> self.shift) * stride),
            payload_bytes: self.block_bytes(self.rows_around(row).len() as u32),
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
