//! Writes a row table a block at a time. It holds one block of rows, and four bytes for each other.

use zerocopy::IntoBytes;

use super::{END_BYTES, PAGE_ROWS, ROW_ALIGNMENT, RowLayout};
use crate::{Block, BlockWriter};

/// Large, since single rows are read without their blocks, and each block costs an entry in the
/// directory and in the cache.
const BLOCK_BYTES: usize = 256 << 10;

/// Writes the blocks of a row table, and later its pages.
pub struct RowWriter {
    layout: RowLayout,
    /// The end of every row written, after a zero for the row before the first.
    ends: Vec<u32>,
    /// The vectors and attributes of the rows that wait for a block, and the size of each row.
    waiting: Vec<u8>,
    waiting_sizes: Vec<usize>,
    payload: Vec<u8>,
}

impl RowWriter {
    /// A table that starts at the writer's offset. Nothing else may be written until
    /// [`Self::flush`] has ended its last block.
    pub fn new(vector_bytes: u32, writer: &BlockWriter) -> Self {
        let (first_rows, offsets) = (vec![0], vec![writer.offset()]);
        Self {
            layout: RowLayout { vector_bytes, first_rows, offsets, ends_offset: 0 },
            ends: vec![0],
            waiting: Vec::new(),
            waiting_sizes: Vec::new(),
            payload: Vec::new(),
        }
    }

    /// Appends a row.
    pub fn push(&mut self, vector: &[u8], attributes: &[u8], writer: &mut BlockWriter) {
        assert_eq!(vector.len(), self.layout.vector_bytes as usize);
        self.waiting.extend_from_slice(vector);
        self.waiting.extend_from_slice(attributes);
        self.waiting_sizes.push(vector.len() + attributes.len());
        if self.waiting.len() >= BLOCK_BYTES {
            self.flush(writer);
        }
    }

    /// Ends the block in progress, if there is one.
    pub fn flush(&mut self, writer: &mut BlockWriter) {
        let Self { layout, ends, waiting, waiting_sizes, payload } = self;
        if waiting_sizes.is_empty() {
            return;
        }
        assert_eq!(layout.offsets.last(), Some(&writer.offset()), "blocks of rows lie end to end");
        let (first_end, header_bytes) = (ends.len(), waiting_sizes.len() * END_BYTES);
        payload.clear();
        payload.resize(header_bytes, 0);
        let mut rest = &waiting[..];
        for size in waiting_sizes.drain(..) {
            let row = rest.split_off(..size).expect("the sizes add up");
            let (vector, attributes) = row.split_at(layout.vector_bytes as usize);
            payload.resize(payload.len().next_multiple_of(ROW_ALIGNMENT), 0);
            if !vector.is_empty() {
                Block::store(writer.record_key(payload.len()), vector, payload);
            }
            Block::store(writer.record_key(payload.len()), attributes, payload);
            ends.push(u32::try_from(payload.len()).expect("blocks are far below 4 GiB"));
        }
        waiting.clear();
        payload[..header_bytes].copy_from_slice(ends[first_end..].as_bytes());
        writer.push(payload);
        layout.first_rows.push(ends.len() as u32 - 1);
        layout.offsets.push(writer.offset());
    }

    /// Writes the pages that locate the rows, which need not be next to the blocks.
    pub fn finish(mut self, writer: &mut BlockWriter) -> RowLayout {
        assert!(self.waiting_sizes.is_empty(), "the last block has been flushed");
        self.layout.ends_offset = writer.offset();
        let rows = self.ends.len() - 1;
        for first in (0..rows).step_by(PAGE_ROWS as usize) {
            writer.push(self.ends[first..=rows.min(first + PAGE_ROWS as usize)].as_bytes());
        }
        self.layout
    }
}
