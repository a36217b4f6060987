//! The exact scan of a segment's full vectors, a window at a time so that it may exceed memory.

use freshet_format::{ReadError, Reader, Round, RowRecord};

use crate::Part;
use crate::candidates::{Candidates, list_range};
use crate::index::Index;
use crate::top_k::TopK;

/// One round asks for at most about this many bytes.
const MAX_WINDOW_BYTES: u64 = 64 << 20;
/// The filter is evaluated on this many rows at a time.
const STEP_ROWS: u32 = 4096;

/// The progress of a scan.
#[derive(Default)]
pub struct ExactScan {
    /// The first row that has not been tested against the filter.
    next_row: u32,
    /// Candidates before that, whose vectors were missing.
    waiting: Vec<u32>,
}

impl ExactScan {
    /// Offers `best` every candidate, each once however many rounds it takes.
    pub fn run(
        &mut self,
        part: Part,
        (index, candidates): (&Index, &dyn Candidates),
        best: &mut TopK,
        reader: &Reader,
    ) -> Result<(), ReadError> {
        let end = index.directory.rows();
        let mut rows = std::mem::take(&mut self.waiting);
        let resumed = !rows.is_empty();
        self.offer(part, index, &rows, best, reader)?;
        if resumed && self.waiting.is_empty() && self.next_row < end {
            reader.unpin_all();
        }
        while self.next_row < end
            && (self.waiting.is_empty() || reader.missing_cost() < MAX_WINDOW_BYTES)
        {
            let step = self.next_row..end.min(self.next_row.saturating_add(STEP_ROWS));
            rows.clear();
            list_range(candidates, step.clone(), &mut rows)?;
            self.offer(part, index, &rows, best, reader)?;
            self.next_row = step.end;
        }
        if self.waiting.is_empty() { Ok(()) } else { Err(ReadError::Missing) }
    }

    /// Offers those of `rows` that are in memory. The others wait.
    fn offer(
        &mut self,
        part: Part,
        index: &Index,
        rows: &[u32],
        best: &mut TopK,
        reader: &Reader,
    ) -> Result<(), ReadError> {
        let mut widened = Vec::new();
        for run in index.rows.runs(rows) {
            let visited = index.rows.visit_run(run, RowRecord::Vector, reader, |row, record| {
                best.offer(part, row, index.floats(record, &mut widened))
            });
            if Round::default().attempt(visited)?.is_none() {
                self.waiting.extend_from_slice(run);
            }
        }
        Ok(())
    }
}
