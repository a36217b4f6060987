//! Loads the full vectors of scattered rows.
//!
//! A row is at the end of a chain of loads from memory. Each link is a short loop over several rows, so
//! that the processor waits for all of them at once.

use freshet_format::{ReadError, Reader, Record, Round, RowRecord};

use crate::index::Index;
use crate::kernels::{prefetch, prefetch_start};

/// How many rows are loaded together.
pub const BATCH_ROWS: usize = 16;

/// The record of vectors of each of up to [`BATCH_ROWS`] `rows`. `None` has been noted as missing.
pub fn load_vectors<'r>(
    rows: &[Option<(&Index, u32)>],
    reader: &'r Reader,
) -> Result<[Option<Record<'r>>; BATCH_ROWS], ReadError> {
    let rows = || rows.iter().enumerate().filter_map(|(place, row)| Some((place, (*row)?)));
    for (_, (index, row)) in rows() {
        index.rows.layout_bytes(row).into_iter().for_each(prefetch_start);
    }
    let (mut found, mut records) = ([const { None }; BATCH_ROWS], [const { None }; BATCH_ROWS]);
    for (place, (index, row)) in rows() {
        found[place] = Some(index.rows.find(row, reader)?);
    }
    found.iter().flatten().for_each(|row| prefetch_start(row.extent_bytes()));
    for ((place, (index, _)), found) in rows().zip(found.iter_mut().filter_map(Option::take)) {
        records[place] =
            Round::default().attempt(index.rows.read(found, RowRecord::Vector, reader))?;
    }
    records.iter().flatten().for_each(|record| prefetch_start(record));
    for (place, (index, _)) in rows() {
        records[place]
            .iter()
            .for_each(|record| prefetch(&record[index.directory.place_in_record()]));
    }
    Ok(records)
}
