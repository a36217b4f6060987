//! Where codes rule out few rows, a search measures the full vectors first, as an exact scan does.
//!
//! That is so if the query is unlike every row, or very many rows nearly tie. A row then costs three times
//! as much by way of the shortlist. Only rows that are truly too far are dropped here. The others go on to their codes.

use freshet_format::{ReadError, Round, RowRecord, Tier};
use freshet_governor::spend;

use crate::exact::visit_scattered;
use crate::target::Target;
use crate::tiles::Listed;
use crate::top_k::TopK;

/// A scan begins after a batch of at least so many rows, if over one match in so many passed both the sieve
/// and its code. On real text, many of the few that a sieve leaves in the nearest tile pass their codes too.
const MIN_JUDGED_ROWS: usize = 256;
const PASSED_ONE_IN: usize = 3;
/// It ends after this many rows, in case codes do better on the next.
const SCANNED_ROWS: usize = 1 << 16;
const DIMENSIONS_PER_NANO: usize = 4;

#[derive(Default)]
pub struct StraightScan {
    rows_left: usize,
    /// The current batch has only near rows, and so says nothing of the codes.
    has_thinned_batch: bool,
}

impl StraightScan {
    /// The codes of a batch of so many `rows` have been scored, and so many `passed`. The sieve had
    /// left those rows of about so many `matches`.
    pub fn note_batch(&mut self, matches: usize, rows: usize, passed: usize) {
        let is_fair = !std::mem::take(&mut self.has_thinned_batch) && rows >= MIN_JUDGED_ROWS;
        if is_fair {
            let is_hard = passed * PASSED_ONE_IN > rows.max(matches);
            self.rows_left = if is_hard { SCANNED_ROWS } else { 0 };
        }
    }

    /// During a scan, drops those of the `listed` rows from `start` on that cannot be in the answer.
    /// True if that has ended the scan, and so must end the batch.
    pub fn drop_far_rows(
        &mut self,
        listed: &mut Listed,
        start: usize,
        &Target { index, reader, .. }: &Target<'_>,
        best: &TopK,
    ) -> Result<bool, ReadError> {
        if self.rows_left == 0
            || index.directory.mapping.is_some()
            || index.rows.tier(reader) != Tier::Memory
        {
            return Ok(false);
        }
        let rows = listed.rows.split_off(start);
        spend((rows.len() * index.dimensions() / DIMENSIONS_PER_NANO) as u64);
        let (mut are_far, mut widened) = (Vec::with_capacity(rows.len()), Vec::new());
        let mut measure = |_, record: &[u8]| {
            are_far.push(best.rules_out(index.floats(record, &mut widened)));
            Ok(())
        };
        let scattered = visit_scattered(index, &rows, reader, &mut measure)?;
        let visit = |run| index.rows.visit_run(run, RowRecord::Vector, reader, &mut measure);
        // If rows have just left memory, all from the first of those on stay.
        Round::default().attempt(index.rows.runs(&rows[scattered..]).try_for_each(visit))?;
        for place in (0..rows.len()).filter(|&place| are_far.get(place) != Some(&true)) {
            listed.distances[listed.rows.len()] = listed.distances[start + place];
            listed.rows.push(rows[place]);
        }

        let dropped = start + rows.len() - listed.rows.len();
        crate::RowCounts::add(|counts| &mut counts.reranked, dropped);
        // Rows that tie with the answer's last all stay, and would be measured twice.
        let is_in_vain = 2 * dropped < rows.len();
        self.rows_left = if is_in_vain { 0 } else { self.rows_left.saturating_sub(rows.len()) };
        self.has_thinned_batch = true;
        Ok(self.rows_left == 0)
    }
}
