//! The exact scan of a segment's full vectors, a window at a time so that it may exceed memory.

use freshet_format::{ReadError, Reader};

use crate::Part;
use crate::best::Best;
use crate::candidates::{Candidates, list_range};
use crate::index::Index;
use freshet_format::Round;

/// One round asks for at most about this many bytes.
const WINDOW_BYTES: usize = 64 << 20;
/// The filter is evaluated on this many rows at a time.
const STEP_ROWS: u32 = 4096;

/// The progress of a scan.
#[derive(Default)]
pub struct ExactScan {
    /// The first row that has not been tested against the filter.
    next_row: u32,
    /// Candidates before that, whose blocks were missing.
    waiting: Vec<u32>,
}

impl ExactScan {
    /// Offers `best` every candidate, each once however many rounds it takes.
    pub fn run(
        &mut self,
        part: Part,
        (index, candidates): (&Index, &dyn Candidates),
        best: &mut Best,
        reader: &Reader,
    ) -> Result<(), ReadError> {
        let end = index.directory.rows();
        let mut rows = std::mem::take(&mut self.waiting);
        let resumed = !rows.is_empty();
        let mut missing_bytes = self.offer(part, index, &rows, best, reader)?;
        if resumed && missing_bytes == 0 && self.next_row < end {
            reader.unpin_all();
        }
        while self.next_row < end && missing_bytes < WINDOW_BYTES {
            let step = self.next_row..end.min(self.next_row.saturating_add(STEP_ROWS));
            rows.clear();
            list_range(candidates, step.clone(), &mut rows)?;
            missing_bytes += self.offer(part, index, &rows, best, reader)?;
            self.next_row = step.end;
        }
        if self.waiting.is_empty() { Ok(()) } else { Err(ReadError::Missing) }
    }

    /// Offers those of `rows` that are in memory. Returns the size of the blocks that are not.
    fn offer(
        &mut self,
        part: Part,
        index: &Index,
        rows: &[u32],
        best: &mut Best,
        reader: &Reader,
    ) -> Result<usize, ReadError> {
        let mut missing_bytes = 0;
        let mut widened = Vec::new();
        for run in index.vectors.runs(rows) {
            let Some(block) =
                Round::default().attempt(index.block(&index.vectors, run[0], reader))?
            else {
                missing_bytes += index.vectors.block_of(run[0])?.payload_bytes as usize;
                self.waiting.extend_from_slice(run);
                continue;
            };
            for &row in run {
                let vector = index.floats(&block[index.vectors.bytes_of(row)], &mut widened);
                best.offer(part, row, vector)?;
            }
        }
        Ok(missing_bytes)
    }
}
