//! The [sieve](crate::sieve)'s part in a row's [standing](crate::standing).
//!
//! How deeply a row is tested depends on the radius that the search has come to, and on the rows beside it.
//! So its floor is the least radius from which on it passes at every depth, whatever rows share its bundle.
//!
//! That is worked out from its full vector and its centroid's code, by the very steps that built its
//! tile. So it is the same whether or not the tile is in memory.

use freshet_format::{ReadError, Reader};

use crate::index::Index;
use crate::kernels::sift::step_for;
use crate::recycled::Recycled;
use crate::sieve::{Gaps, Lengths, Sifter};

/// What a search keeps of one segment, to judge a row as a search for any number of rows might.
pub struct SieveFloors {
    pub sifter: Sifter,
    pub gaps: Gaps,
    /// That of each cluster's centroid. It is not finite if no search sifts its rows.
    pub distances: Vec<f32>,
}

impl SieveFloors {
    /// The floor of a `row` of `index`, whose `vector` lies at `radius`. It is 0 if it is no greater than that.
    pub fn of(
        &self,
        index: &Index,
        (row, vector): (u32, &[f32]),
        radius: f32,
        reader: &Reader,
    ) -> Result<f32, ReadError> {
        let cluster = index.directory.cluster_of(row);
        let distance = self.distances[cluster];
        let Some((layout, _)) = index.sieve().filter(|_| distance.is_finite()) else {
            return Ok(0.0);
        };
        let (mut centroid, mut residual) = (Recycled::default(), Recycled::default());
        index.decode_centroid(cluster as u32, &mut centroid, reader)?;
        index.directory.residual(vector, &centroid, &mut residual);
        let (bounds, counts) =
            (Lengths::of_row(&residual, &centroid).bounds(), self.sifter.counts_of(&residual));
        let squares = layout.by_cluster().map(|squares| squares[cluster]);
        let fails = |radius: f32| {
            self.sifter.may_fail(
                &counts,
                step_for(bounds, self.gaps.of(squares, distance, radius), self.gaps.unit),
            )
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
