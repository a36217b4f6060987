//! Nearest-neighbour search over segments and the tail. It knows rows only by number.
//!
//! A segment's rows lie in clusters. A search ranks the centroids, scores the matching rows of the
//! nearest clusters by their compressed codes until the others are unlikely to hold better ones,
//! and reads the full vectors of a shortlist. The tail is then scanned exactly. Whatever the path,
//! a search returns as many rows as were asked for or as match, each with its true distance.

mod all_vectors;
mod build;
mod candidates;
mod codes;
mod evidence;
mod exact;
mod frame;
mod frontier;
mod groups;
mod index;
mod kernels;
mod kmeans;
mod mapping;
mod nearest;
mod neighbor;
mod paged_array;
mod parts;
mod points;
mod probe;
mod ranking;
mod regions;
mod rerank;
mod rotation;
mod scorer;
mod shortlist;
mod tail;
mod target;
#[cfg(test)]
mod tests;
mod top_k;

pub use all_vectors::AllVectors;
pub use build::IndexBuilder;
pub use candidates::Candidates;
pub use index::{Directory, Index};
pub use kernels::floats::dot;
pub use mapping::invert;
pub use nearest::Nearest;
pub use neighbor::{Neighbor, Part};
pub use parts::{Chunks, Parts};
pub use regions::{Parcel, divide};
pub use tail::TailVectors;
