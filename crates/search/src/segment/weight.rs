//! The logical bytes of a segment's live rows.
//!
//! A segment records only the total of all its rows. So a hidden row is taken to be of the mean size, until it has been
//! read and *weighed*.

use freshet_format::{ReadError, Reader, RowRecord};
use freshet_model::Schema;

use super::LiveSegment;
use super::build::survey;
use crate::Round;
use crate::row::StoredRow;

/// One step reads rows from about this many bytes of blocks.
const STEP_BYTES: u64 = 8 << 20;

impl LiveSegment {
    /// Exact once every hidden row has been weighed.
    pub fn logical_bytes(&self) -> u64 {
        let (segment, weighed) = (&self.segment, self.segment.weighed.lock());
        let bytes = segment.logical_bytes().saturating_sub(weighed.bytes);
        crate::prorate(bytes, self.live_rows(), segment.rows() - weighed.rows.count())
    }

    /// What its live rows have if the hidden ones that have not been weighed are empty.
    pub fn most_logical_bytes(&self) -> u64 {
        self.segment.logical_bytes().saturating_sub(self.segment.weighed.lock().bytes)
    }

    /// Weighs some more hidden rows. False if none was left.
    pub fn weigh_more(&self, schema: &Schema, reader: &Reader) -> Result<bool, ReadError> {
        let (table, mut weighed) = (self.segment.table(), self.segment.weighed.lock().clone());
        let unweighed = self.hidden.beyond(&weighed.rows);
        let (mut round, mut records, mut block_bytes) = (Round::default(), Vec::new(), 0);
        for run in table.runs(&unweighed) {
            for &row in run {
                records.extend(round.attempt(table.get(row, RowRecord::Attributes, reader))?);
                weighed.rows.hide(row);
            }
            block_bytes += u64::from(table.block_of(run[0])?.payload_bytes);
            if block_bytes >= STEP_BYTES {
                break;
            }
        }
        round.finish()?;
        let rows = Vec::from_iter(records.iter().map(|record| StoredRow(record)));
        weighed.bytes += survey(schema, &rows, |id| self.segment.indexes().vectors.has(id))?.1;
        let mut latest = self.segment.weighed.lock();
        // Another caller may have got further meanwhile.
        if weighed.rows.count() > latest.rows.count() {
            *latest = weighed;
        }
        Ok(!unweighed.is_empty())
    }
}
