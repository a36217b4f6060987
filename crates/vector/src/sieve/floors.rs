//! The sieve's part in a row's [standing](crate::standing).
//!
//! How deeply a row is tested depends on the radius that the search has come to, and on the rows beside it.
//! So its floor is the least radius from which on it passes at every depth.

use freshet_format::{Damaged, ObjectId, Reader};

use super::{Gaps, SieveLayout, Sifter, TILE_ROWS, Tile};
use crate::kernels::CodeLayout;
use crate::kernels::sift::{BUNDLE_ROWS, LINE_ROWS};

/// What a search keeps of one segment, to judge a row as a search for any number of rows might.
pub struct SieveFloors {
    pub sifter: Sifter,
    pub gaps: Gaps,
    /// That of each cluster's centroid, or infinity if no search sifts its rows.
    pub distances: Vec<f32>,
}

/// Where a segment's sieve is.
pub struct StoredSieve<'a> {
    pub object: ObjectId,
    pub layout: &'a SieveLayout,
    pub shape: CodeLayout,
    /// The first row of each cluster, and then the number of rows.
    pub starts: &'a [u32],
}

impl SieveFloors {
    /// The floor of a `row` that lies at `radius`. It is 0 if it is no greater than that, or if the row's tile
    /// is not in memory.
    pub fn of(
        &self,
        StoredSieve { object, layout, shape, starts }: StoredSieve<'_>,
        row: u32,
        radius: f32,
        reader: &Reader,
    ) -> Result<f32, Damaged> {
        let cluster = starts.partition_point(|&start| start <= row) - 1;
        let (distance, number) = (self.distances[cluster], row / TILE_ROWS);
        if distance.is_infinite() {
            return Ok(0.0);
        }
        let Some(block) = reader.find(object, layout.tiles[number as usize])? else {
            return Ok(0.0);
        };
        let rows = TILE_ROWS.min(starts[starts.len() - 1] - number * TILE_ROWS) as usize;
        let tile = Tile::new(&block, rows.div_ceil(LINE_ROWS), shape)?;
        let row = (row % TILE_ROWS) as usize;
        let bounds = tile.bounds_of(row / LINE_ROWS)(row % LINE_ROWS / BUNDLE_ROWS);
        let counts = self.sifter.counts_of(tile, row);
        let fails = |radius: f32| {
            self.sifter.may_fail(&counts, bounds, self.gaps.of(layout, cluster, distance, radius))
        };
        if !fails(radius) {
            return Ok(0.0);
        }
        // Bisection uses the sieve's own arithmetic, so the two cannot round differently.
        let (mut failing, mut passing) = (radius.to_bits(), f32::MAX.to_bits());
        while failing + 1 < passing {
            let middle = failing.midpoint(passing);
            *(if fails(f32::from_bits(middle)) { &mut failing } else { &mut passing }) = middle;
        }
        Ok(f32::from_bits(passing))
    }
}
