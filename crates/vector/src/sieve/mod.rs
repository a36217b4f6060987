//! The *sieve* rules out most of a segment's rows from a few of their signs, before their codes are read.
//!
//! For a query `q`, a centroid `c`, and a row `c + r` whose squared length is `n`,
//!
//! `squared distance = |q - c|^2 - |c|^2 + n - 2 |q| |r| cos(q, r)`
//!
//! Call `|q - c|^2 - |c|^2`, less the answer's squared radius, the cluster's *gap*. A row can be in the
//! answer only if its cosine is at least `(n + gap) / (2 |q| |r|)`. How many signs of two vectors differ
//! after a random rotation depends on their cosine alone. So a row with too many fails, and the chance
//! of failing wrongly comes from the segment's own [rotation](crate::rotation), whatever the data.
//!
//! That needs `r` to be fixed before the rotation is drawn. So it is measured from the centroid itself,
//! and not from the centroid's code, whose errors follow the rotated coordinates.
//!
//! Signs are stored by coordinate, as a column store would. A search reads only the coordinates in which
//! its query is largest. Of 128, the largest 32 tell about as much as 90 that were fixed beforehand.
//!
//! A sieve only saves time, so it is used if it is in memory, and never fetched.

mod floors;
mod gaps;
mod limits;
mod sifter;
#[cfg(test)]
mod tests;
mod tile;

pub use floors::{SieveFloors, StoredSieve};
pub use gaps::Gaps;
pub use limits::centroid_margin;
pub use sifter::{Sifter, is_worth_sifting};
pub use tile::{Bounds, SieveLayout, TILE_ROWS, Tile, TileBuilder};
