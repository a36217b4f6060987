//! Measures the true distances of a shortlist's rows, best estimate first.
//!
//! No row is left out for want of room. Thousands of copies make a shortlist of thousands, whose
//! missing blocks are then asked for a window at a time.

use std::collections::BTreeSet;

use freshet_format::{ReadError, Reader};

use crate::best::Best;
use crate::index::Index;
use crate::shortlist::{Cutoff, Entry};
use crate::{Part, kernels};
use freshet_format::Round;

/// How many full vectors are loaded from memory together.
const BATCH_ROWS: usize = 8;
/// One round asks for at most about this many blocks, and this many more for each row of the answer.
const MAX_WINDOW_BLOCKS: usize = 2048;
const MAX_BLOCKS_PER_ROW: usize = 8;

/// The progress of re-ranking.
pub struct Rerank {
    entries: Vec<Entry>,
    /// The first entry that has not been tried.
    next: usize,
    /// Entries before that, whose blocks were missing.
    waiting: Vec<Entry>,
    /// Those blocks, by segment and number.
    missing: BTreeSet<(u32, usize)>,
}

impl Rerank {
    pub fn new(entries: Vec<Entry>) -> Self {
        Self { entries, next: 0, waiting: Vec::new(), missing: BTreeSet::new() }
    }

    /// The entries whose blocks the last run asked for.
    pub fn waiting(&self) -> &[Entry] {
        &self.waiting
    }

    /// Offers `best` every entry that may be in the answer, each once however many rounds it takes.
    pub fn run<'a>(
        &mut self,
        index_of: impl Fn(u32) -> &'a Index + Copy,
        best: &mut Best,
        reader: &Reader,
    ) -> Result<(), ReadError> {
        self.missing.clear();
        let resumed = std::mem::take(&mut self.waiting);
        self.offer(&resumed, usize::MAX, index_of, best, reader)?;
        let mut rest = std::mem::take(&mut self.entries);
        if !resumed.is_empty() && self.waiting.is_empty() {
            let cutoff = Cutoff::of_measured(best);
            rest.drain(..std::mem::take(&mut self.next));
            rest.retain(|entry| cutoff.admits(entry));
            if !rest.is_empty() {
                reader.unpin_all();
            }
        }
        let window = MAX_WINDOW_BLOCKS + MAX_BLOCKS_PER_ROW * best.count;
        self.next += self.offer(&rest[self.next..], window, index_of, best, reader)?;
        self.entries = rest;
        if self.waiting.is_empty() { Ok(()) } else { Err(ReadError::Missing) }
    }

    /// Offers those of `entries` that are in memory, until `window` blocks are missing. Returns how
    /// many it tried.
    fn offer<'a>(
        &mut self,
        entries: &[Entry],
        window: usize,
        index_of: impl Fn(u32) -> &'a Index,
        best: &mut Best,
        reader: &Reader,
    ) -> Result<usize, ReadError> {
        let (mut loaded, mut widened, mut tried) = (Vec::new(), Vec::new(), 0);
        for batch in entries.chunks(BATCH_ROWS) {
            if self.missing.len() >= window {
                break;
            }
            tried += batch.len();
            let cutoff = Cutoff::of_measured(best);
            for entry in batch.iter().filter(|entry| cutoff.admits(entry)) {
                let index = index_of(entry.segment);
                let block = index.block(&index.vectors, entry.row, reader);
                if let Some(block) = Round::default().attempt(block)? {
                    kernels::prefetch(&block[index.vectors.bytes_of(entry.row)]);
                    loaded.push((entry, index, block));
                } else {
                    self.missing.insert((entry.segment, index.vectors.block_number(entry.row)));
                    self.waiting.push(*entry);
                }
            }
            for (entry, index, block) in loaded.drain(..) {
                let vector = index.floats(&block[index.vectors.bytes_of(entry.row)], &mut widened);
                best.offer(Part::Segment(entry.segment), entry.row, vector)?;
            }
        }
        Ok(tried)
    }
}
