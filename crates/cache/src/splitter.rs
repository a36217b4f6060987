//! Verifies a run of blocks that arrives in pieces, which may end in the middle of a block. No I/O.

use std::ops::Range;

use freshet_format::{Block, BlockKey, Damaged, HEADER_BYTES, ObjectId};

use crate::fetched::Blocks;

pub(crate) struct Splitter {
    next: BlockKey,
    end: u64,
    /// The start of the next block, whose end has yet to arrive.
    partial: Vec<u8>,
    /// The blocks so far, if they are to be kept.
    blocks: Option<Blocks>,
}

impl Splitter {
    pub(crate) fn new(object: ObjectId, range: Range<u64>, keeps_blocks: bool) -> Self {
        let next = BlockKey { object, offset: range.start };
        Self { next, end: range.end, partial: Vec::new(), blocks: keeps_blocks.then(Vec::new) }
    }

    pub(crate) fn push(&mut self, mut piece: &[u8]) -> Result<(), Damaged> {
        while !piece.is_empty() {
            let whole = Block::stored_bytes(piece).and_then(|bytes| piece.split_at_checked(bytes));
            if let Some((stored, rest)) = whole.filter(|_| self.partial.is_empty()) {
                self.accept(stored)?;
                piece = rest;
                continue;
            }
            let wanted_bytes = Block::stored_bytes(&self.partial).unwrap_or(HEADER_BYTES);
            if self.next.offset + wanted_bytes as u64 > self.end {
                return Err(Damaged::new("truncated block"));
            }
            let taken;
            (taken, piece) = piece.split_at(piece.len().min(wanted_bytes - self.partial.len()));
            self.partial.extend_from_slice(taken);
            if Block::stored_bytes(&self.partial) == Some(self.partial.len()) {
                let stored = std::mem::take(&mut self.partial);
                self.accept(&stored)?;
            }
        }
        Ok(())
    }

    /// The blocks, or none if they were not to be kept.
    pub(crate) fn finish(self) -> Result<Blocks, Damaged> {
        match self.next.offset == self.end {
            true => Ok(self.blocks.unwrap_or_default()),
            false => Err(Damaged::new("truncated block")),
        }
    }

    fn accept(&mut self, stored: &[u8]) -> Result<(), Damaged> {
        let payload = Block::verify(self.next, stored)?;
        if let Some(blocks) = &mut self.blocks {
            blocks.push((self.next, Block::copy_of(payload)));
        }
        self.next.offset += stored.len() as u64;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use freshet_format::BlockWriter;

    use super::*;

    fn split(stored: &[u8], piece_bytes: usize) -> Result<Vec<usize>, Damaged> {
        let mut splitter = Splitter::new(ObjectId(1), 0..stored.len() as u64, true);
        stored.chunks(piece_bytes).try_for_each(|piece| splitter.push(piece))?;
        Ok(splitter.finish()?.iter().map(|(_, block)| block.len()).collect())
    }

    #[test]
    fn pieces_of_any_size_give_the_same_blocks_and_hide_no_damage() {
        let (sizes, mut writer) = ([5, 0, 40, 0, 0, 1, 17], BlockWriter::new(ObjectId(1)));
        for size in sizes {
            writer.push(&vec![7; size]);
        }
        let stored = writer.finish();
        for piece_bytes in 1..=stored.len() {
            assert_eq!(split(&stored, piece_bytes).unwrap(), sizes);
            assert!(split(&stored[..stored.len() - 1], piece_bytes).is_err());
            for place in 0..stored.len() {
                let mut damaged = stored.clone();
                damaged[place] ^= 4;
                assert!(split(&damaged, piece_bytes).is_err());
            }
        }
    }
}
