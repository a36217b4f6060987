//! One read of a file, and the only way to turn its bytes into blocks. No I/O.

use std::ops::Range;
use std::sync::Arc;

use freshet_format::{Block, BlockKey, BlockRef, Damaged, HEADER_BYTES, ObjectId};
use smallvec::SmallVec;

use crate::part::{FileName, Part};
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

/// The blocks of one read, which is nearly always of a row's two records.
pub(crate) type Run = SmallVec<[(BlockKey, Block); 2]>;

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

    /// Checks the `bytes` that were read, and moves each payload to its [aligned start](Self::aligned_start).
    fn align_verified(&self, bytes: &mut [u8]) -> Option<()> {
        let mut free_from = 0;
        for &block in &self.run {
            let stored = place_in_run(block, &self.run);
            // Only a forged segment has records that overlap, and moving one would change the other.
            (stored.start >= free_from).then_some(())?;
            Block::verify(block.key(self.file.segment), bytes.get(stored.clone())?).ok()?;
            let start = self.aligned_start(block, bytes);
            bytes.copy_within(stored.start + HEADER_BYTES..stored.end, start);
            free_from = stored.end;
        }
        Some(())
    }

    /// The last place in `bytes`, up to that of the payload of `block`, at which a vector can be viewed.
    fn aligned_start(&self, block: BlockRef, bytes: &[u8]) -> usize {
        let start = place_in_run(block, &self.run).start + HEADER_BYTES;
        start - (bytes.as_ptr().addr() + start) % align_of::<f32>()
    }
}

/// As [`Read::accept`] for each read that was made, given its place in a `buffer` that nothing else holds.
/// Rows stay where they are, since a search looks at most of them once and keeps none.
pub(crate) fn accept_in_place<'a>(
    reads: impl Iterator<Item = Option<(&'a Read, Range<usize>)>> + Clone,
    buffer: &mut Arc<[u8]>,
) -> Vec<Option<Accepted>> {
    let is_lent = |read: &Read| read.file.part == Part::Rows && !read.run.is_empty();
    let bytes = Arc::get_mut(buffer).expect("nothing else holds it");
    let mut check = |(read, place): (&Read, Range<usize>)| match is_lent(read) {
        true => read.align_verified(&mut bytes[place]).map(|()| Contents::Verified(Run::new())),
        false => read.accept(&bytes[place]).map(|Accepted(contents)| contents),
    };
    let mut accepted =
        Vec::from_iter(reads.clone().map(|it| it.and_then(&mut check).map(Accepted)));
    // The buffer can be shared only once nothing more is moved in it.
    for (read, accepted) in reads.zip(&mut accepted) {
        if let (Some((read, place)), Some(Accepted(Contents::Verified(run)))) = (read, accepted)
            && is_lent(read)
        {
            run.extend(read.run.iter().map(|block| {
                let start = place.start + read.aligned_start(*block, &buffer[place.clone()]);
                let payload = start..start + block.payload_bytes as usize;
                (block.key(read.file.segment), Block::lent(buffer, payload))
            }));
        }
    }
    accepted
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

/// Where one of a run's blocks is stored within the run's span.
fn place_in_run(block: BlockRef, run: &[BlockRef]) -> Range<usize> {
    let Range { start, end } = block.range();
    (start - run[0].offset) as usize..(end - run[0].offset) as usize
}

/// The blocks of a run, checked in `body`, which holds the run's span.
pub(crate) fn verify(segment: ObjectId, run: &[BlockRef], body: &[u8]) -> Result<Run, Damaged> {
    let mut blocks = Run::with_capacity(run.len());
    for block in run {
        let (key, stored) = (block.key(segment), body.get(place_in_run(*block, run)));
        let stored = stored.ok_or_else(|| Damaged::new("truncated block"))?;
        blocks.push((key, Block::copy_of(Block::verify(key, stored)?)));
    }
    Ok(blocks)
}
