//! Loads the full vectors of scattered rows.
//!
//! A row is at the end of a chain of loads from memory. Each link is a short loop over several rows, so
//! that the processor waits for all of them at once.

use freshet_format::{ReadError, Reader, Record, Round, RowRecord};

use crate::index::Index;
use crate::kernels::{prefetch, prefetch_start};
use crate::lookups::prefetch_lookups;

/// How many rows are loaded together.
pub const BATCH_ROWS: usize = 16;

/// Vectors are asked for this far ahead of the one that is measured. Asked for all at once, long ones
/// come three times slower.
const BYTES_AHEAD: usize = 6000;

/// The records of vectors of some rows.
pub struct Loaded<'a, 'r> {
    rows: &'a [Option<(&'a Index, u32)>],
    records: [Option<Record<'r>>; BATCH_ROWS],
    /// So many of the first have been asked for from memory.
    prefetched: usize,
}

impl Loaded<'_, '_> {
    /// The record of the row at `place`, which should ascend from call to call. `None` has been noted as missing.
    #[inline]
    pub fn get(&mut self, place: usize) -> Option<&[u8]> {
        let ((index, _), record) = (self.rows[place]?, self.records[place].as_ref()?);
        let ahead = BYTES_AHEAD / index.directory.place_in_record().len();
        while self.prefetched < self.rows.len().min(place + 1 + ahead.max(1)) {
            if let Some(((index, _), later)) =
                self.rows[self.prefetched].zip(self.records[self.prefetched].as_ref())
            {
                prefetch(&later[index.directory.place_in_record()]);
            }
            self.prefetched += 1;
        }
        Some(record)
    }
}

/// Finds up to [`BATCH_ROWS`] `rows`.
pub fn load_vectors<'a, 'r>(
    rows: &'a [Option<(&'a Index, u32)>],
    reader: &'r Reader,
) -> Result<Loaded<'a, 'r>, ReadError> {
    let listed = || rows.iter().enumerate().filter_map(|(place, row)| Some((place, (*row)?)));
    for (_, (index, row)) in listed() {
        index.rows.layout_bytes(row).into_iter().for_each(prefetch_start);
    }
    for (_, (index, row)) in listed() {
        prefetch_lookups(reader, index.object, index.rows.block_of(row));
    }
    let (mut found, mut records) = ([const { None }; BATCH_ROWS], [const { None }; BATCH_ROWS]);
    for (place, (index, row)) in listed() {
        let row = found[place].insert(index.rows.find(row, reader)?);
        index.rows.visit_location(row, reader, prefetch_start);
    }
    found.iter().flatten().for_each(|row| prefetch_start(row.extent_bytes()));
    for ((place, (index, _)), found) in listed().zip(found.iter_mut().filter_map(Option::take)) {
        records[place] =
            Round::default().attempt(index.rows.read(found, RowRecord::Vector, reader))?;
    }
    records.iter().flatten().for_each(|record| prefetch_start(record));
    Ok(Loaded { rows, records, prefetched: 0 })
}
