//! One read of a file, and the only way to turn its bytes into blocks. No I/O.

use std::ops::Range;
use std::sync::Arc;

use freshet_format::{Block, BlockKey, BlockRef, Damaged, ObjectId};
use smallvec::SmallVec;

use crate::part::FileName;
use crate::runs::span;

/// Some bytes of a file.
#[derive(Clone, Debug)]
pub struct Read {
    /// The file.
    pub file: Arc<FileName>,
    /// Counted from the start of the file.
    pub range: Range<u64>,
    /// The blocks or records that the bytes should hold. None if the bytes are wanted as they are.
    run: SmallVec<[BlockRef; 2]>,
}

/// What a [`Read`] brought. A disk cannot make one up, and so cannot pass off wrong bytes.
pub struct Accepted(Contents);

/// The blocks of one read, which is nearly always of one record.
pub(crate) type Run = SmallVec<[(BlockKey, Block); 1]>;

enum Contents {
    Verified(Run),
    Unverified(Vec<u8>),
}

impl Read {
    /// A read of bytes that the caller will verify.
    pub fn of_bytes(file: Arc<FileName>, range: Range<u64>) -> Self {
        Self { file, range, run: SmallVec::new() }
    }

    /// A read of a run of blocks or records, which lie within the file.
    pub(crate) fn of_run(file: Arc<FileName>, run: &[BlockRef]) -> Self {
        let Range { start, end } = span(run);
        Self { range: start - file.start..end - file.start, file, run: run.into() }
    }

    /// Checks the bytes that were read, and copies out what was wanted. A disk calls this on its own
    /// thread, which spares the async threads the work and lets it use one buffer for all its reads.
    pub fn accept(&self, bytes: &[u8]) -> Option<Accepted> {
        match self.run.is_empty() {
            true => Some(Accepted(Contents::Unverified(bytes.to_vec()))),
            false => Some(Accepted(Contents::Verified(
                verify(self.file.segment, &self.run, bytes).ok()?,
            ))),
        }
    }
}

impl Accepted {
    /// The bytes of a [`Read::of_bytes`].
    pub fn into_bytes(self) -> Option<Vec<u8>> {
        match self.0 {
            Contents::Unverified(bytes) => Some(bytes),
            Contents::Verified(_) => None,
        }
    }

    pub(crate) fn into_blocks(self) -> Option<Run> {
        match self.0 {
            Contents::Verified(blocks) => Some(blocks),
            Contents::Unverified(_) => None,
        }
    }
}

/// The blocks of a run, checked in `body`, which holds the run's span.
pub(crate) fn verify(segment: ObjectId, run: &[BlockRef], body: &[u8]) -> Result<Run, Damaged> {
    let mut blocks = Run::with_capacity(run.len());
    for block in run {
        let (key, Range { start, end }) = (block.key(segment), block.range());
        let stored = body.get((start - run[0].offset) as usize..(end - run[0].offset) as usize);
        let stored = stored.ok_or_else(|| Damaged::new("truncated block"))?;
        blocks.push((key, Block::copy_of(Block::verify(key, stored)?)));
    }
    Ok(blocks)
}
