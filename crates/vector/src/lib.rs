//! Nearest-neighbour search over segments and the tail. It knows rows only by number.
//!
//! Measuring the distance to every vector takes too long, and most are not in memory. So a segment's
//! vectors are grouped into *clusters*, each around a *centroid*, and each vector is also stored as
//! a *code*: a copy compressed to a few bits a dimension, from which its distance can be estimated.
//!
//! A search tests all the matching rows, those of the nearest clusters first. A *sieve* rules out most
//! from a few of their signs, and the codes of the rest are scored. It then reads the full vectors of a
//! *shortlist*, and measures those. The tail, which has the latest writes, is scanned exactly.
//!
//! Whatever the path, a search returns as many rows as were asked for or as match, each with its
//! true distance. Only which rows it finds in segments is approximate. [`Nearest`] is the place to start.

mod all_vectors;
mod build;
mod candidates;
mod codes;
mod errors;
mod exact;
mod frame;
mod groups;
mod home;
mod index;
mod kernels;
mod kmeans;
mod leeway;
mod loading;
mod lookups;
mod mapping;
mod nearest;
mod neighbor;
mod paged_array;
mod parts;
mod plan;
mod points;
mod probe;
mod ranking;
mod recycled;
mod refinement;
mod regions;
mod rerank;
mod rotation;
mod row_counts;
mod scorer;
mod shortlist;
mod sieve;
mod straight_scan;
mod tail;
mod target;
#[cfg(test)]
mod tests;
mod tiles;
mod top_k;

pub use all_vectors::AllVectors;
pub use build::IndexBuilder;
pub use candidates::{Candidates, NoRows};
pub use home::check_placement;
pub use index::{Directory, Index};
pub use kernels::floats::{dot, wide_dot, wide_squared_distance};
pub use kernels::{prefetch, prefetch_shared};
pub use lookups::prefetch_lookups;
pub use mapping::invert;
pub use nearest::Nearest;
pub use neighbor::{Neighbor, Part};
pub use parts::{Chunks, Parts};
pub use points::limit_build_threads;
pub use regions::{WeightedPoint, divide};
pub use rotation::Rotation;
pub use row_counts::RowCounts;
pub use tail::TailVectors;
pub use top_k::Bound;
