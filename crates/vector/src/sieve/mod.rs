//! The *sieve* rules out most of a segment's rows from a few of their signs, before their codes are read.
//!
//! For a query `q`, a centroid `c`, and a row `c + r` whose squared length is `n`,
//!
//! `squared distance = |q - c|^2 - |c|^2 + n - 2 |q| |r| cos(q, r)`
//!
//! Call `|q - c|^2 - |c|^2`, less the answer's squared radius, the cluster's *gap*. A row can be in the
//! answer only if its cosine is at least `(n + gap) / (2 |q| |r|)`. That is its *ratio*, `n / |r|`, times
//! `(1 + gap / n) / (2 |q|)`.
//!
//! How many signs of two vectors differ
//! after a random rotation depends on their cosine alone. So a row with too many fails, and the chance
//! of failing wrongly comes from the segment's own [rotation](crate::rotation), whatever the data.
//!
//! That needs `r` to be independent of the rotation. But `c` is the centroid as it is coded, whose errors
//! follow the coordinates of the codes. So signs are taken after a [second](crate::rotation::SecondRotation) rotation.
//!
//! Signs are stored by coordinate, as a column store would. A search reads only the coordinates in which
//! its query is largest. Short vectors are rotated into more dimensions, to give it larger ones to choose.
//!
//! A sieve only saves time, so it is used if it is in memory, and never fetched.

mod build;
mod gaps;
mod limits;
mod schedule;
mod sifter;
mod space;
#[cfg(test)]
mod tests;
mod tile;

pub use build::SieveBuilder;
pub use gaps::{Gaps, SPREAD_BUNDLES, gaps_of, is_any_far, spread_over_bundles};
pub use schedule::Schedule;
pub use sifter::{Sifter, has_dense_line};
pub use space::SignSpace;
pub use tile::{Lengths, SieveLayout, TILE_ROWS, Tile};
