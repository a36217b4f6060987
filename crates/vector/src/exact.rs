//! The exact scan of segments' full vectors, a window at a time so that they may exceed memory.
//!
//! A window runs on from one segment into the next. So the rounds that a scan takes depend on its
//! bytes, and not on how many segments hold them.

use freshet_format::{Damaged, ReadError, Reader, Round, RowRecord, Tier};
use freshet_governor::{hold, release};

use crate::Part;
use crate::candidates::{Candidates, list_if_cheap, list_range};
use crate::index::Index;
use crate::loading::{BATCH_ROWS, load_vectors};
use crate::recycled::Recycled;
use crate::top_k::TopK;

/// One round asks for at most about this many bytes.
const MAX_WINDOW_BYTES: u64 = 64 << 20;
/// The filter is evaluated on this many rows at a time.
const STEP_ROWS: u32 = 4096;
/// No more rows than this wait at once, however little they seem to lack.
const MAX_WAITING_ROWS: usize = 1 << 20;

/// The progress of a scan.
#[derive(Default)]
pub struct ExactScan {
    /// The first row that has not been tested against the filter, and its segment.
    next_segment: usize,
    next_row: u32,
    /// Candidates before that whose vectors were missing, in runs, each with its segment.
    waiting: Vec<(usize, Vec<u32>)>,
}

impl ExactScan {
    /// Offers `best` every candidate of the `segments` that are `to_scan`, each once however many
    /// rounds it takes.
    pub fn run(
        &mut self,
        segments: &[(&Index, &dyn Candidates)],
        to_scan: impl Fn(&Index) -> bool,
        best: &mut TopK,
        reader: &Reader,
    ) -> Result<(), ReadError> {
        let waited_rows = self.waiting_rows();
        for (segment, rows) in std::mem::take(&mut self.waiting) {
            // A few blocks that say where rows are may have come first. Only now does their cost show.
            if self.is_window_full(reader) {
                self.waiting.push((segment, rows));
                continue;
            }
            release(size_of_val(&rows[..]) as u64);
            self.offer(segment, segments[segment].0, &rows, best, reader)?;
        }
        let is_window_over = self.waiting_rows() < waited_rows
            && (self.waiting.is_empty()
                || reader.pinned_bytes() > reader.window(MAX_WINDOW_BYTES) / 4);
        if is_window_over && (self.next_segment < segments.len() || !self.waiting.is_empty()) {
            reader.unpin_all();
        }
        let mut rows = Recycled::<u32>::default();
        while let Some(&(index, candidates)) = segments.get(self.next_segment) {
            let end = index.directory.rows();
            if self.next_row == end || !to_scan(index) || candidates.estimate() == 0 {
                self.next_segment += 1;
                self.next_row = 0;
                continue;
            }
            if self.is_window_full(reader) || self.waiting_rows() >= MAX_WAITING_ROWS {
                break;
            }
            let mut step = self.next_row..end.min(self.next_row.saturating_add(STEP_ROWS));
            rows.clear();
            let is_thin = step.start == 0 && candidates.estimate() <= STEP_ROWS;
            if is_thin && list_if_cheap(candidates, end, &mut rows)? {
                step.end = end;
            } else {
                list_range(candidates, step.clone(), &mut rows)?;
            }
            self.offer(self.next_segment, index, &rows, best, reader)?;
            self.next_row = step.end;
        }
        if self.waiting.is_empty() { Ok(()) } else { Err(ReadError::Missing) }
    }

    fn waiting_rows(&self) -> usize {
        self.waiting.iter().map(|(_, rows)| rows.len()).sum()
    }

    fn is_window_full(&self, reader: &Reader) -> bool {
        !self.waiting.is_empty() && reader.missing_cost() >= reader.window(MAX_WINDOW_BYTES)
    }

    /// Offers those of `rows` that are in memory. The others wait.
    fn offer(
        &mut self,
        segment: usize,
        index: &Index,
        rows: &[u32],
        best: &mut TopK,
        reader: &Reader,
    ) -> Result<(), ReadError> {
        let (mut widened, mut missing) = (Vec::new(), Vec::new());
        let window_bytes = reader.window(MAX_WINDOW_BYTES);
        let mut offer = |row, record: &[u8]| {
            best.offer(Part::Segment(segment as u32), row, index.floats(record, &mut widened))
        };
        let measured = visit_scattered(index, rows, reader, &mut offer)?;
        for run in index.rows.runs(&rows[measured..]) {
            // One step of long vectors can be larger than the whole window.
            if !missing.is_empty() && reader.missing_cost() >= window_bytes {
                missing.extend_from_slice(run);
                continue;
            }
            let visited = index.rows.visit_run(run, RowRecord::Vector, reader, &mut offer);
            if Round::default().attempt(visited)?.is_none() {
                missing.extend_from_slice(run);
            }
        }
        if !missing.is_empty() {
            // Hundreds of queries may be waiting with such lists.
            hold(size_of_val(&missing[..]) as u64);
            self.waiting.push((segment, missing));
        }
        Ok(())
    }
}

/// Visits the vectors of the first of ascending `rows`, and says how many: all, if they are in memory and too far apart
/// for the processor to load them ahead by itself.
pub fn visit_scattered(
    index: &Index,
    rows: &[u32],
    reader: &Reader,
    mut visit: impl FnMut(u32, &[u8]) -> Result<(), Damaged>,
) -> Result<usize, ReadError> {
    let [first, .., last] = *rows else { return Ok(0) };
    if 4 * rows.len() > 3 * (last - first) as usize || index.rows.tier(reader) != Tier::Memory {
        return Ok(0);
    }
    let mut measured = 0;
    for batch in rows.chunks(BATCH_ROWS) {
        let located: [_; BATCH_ROWS] =
            std::array::from_fn(|place| Some((index, *batch.get(place)?)));
        let mut records = load_vectors(&located[..batch.len()], reader)?;
        for (place, &row) in batch.iter().enumerate() {
            let Some(record) = records.get(place) else { return Ok(measured) };
            visit(row, record)?;
            measured += 1;
        }
    }
    Ok(measured)
}
