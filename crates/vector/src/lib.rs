//! Nearest-neighbour search over segments and the tail. It knows rows only by number.
//!
//! A segment's rows lie in clusters. A search ranks the centroids, scores the matching rows of the
//! nearest clusters by their compressed codes until the others are unlikely to hold better ones,
//! and reads the full vectors of a shortlist. The tail is then scanned exactly. Whatever the path,
//! a search returns as many rows as were asked for or as match, each with its true distance.

mod all_vectors;
mod best;
mod build;
mod candidates;
mod codes;
mod exact;
mod frame;
mod frontier;
mod index;
mod kernels;
mod kmeans;
mod nearest;
mod points;
mod probe;
mod ranking;
mod rerank;
mod rotation;
mod scorer;
mod shortlist;
mod strip;
mod tail;
mod target;
#[cfg(test)]
mod tests;

pub use all_vectors::AllVectors;
pub use build::IndexBuilder;
pub use candidates::Candidates;
pub use index::{Directory, Index, VectorEncoder, stored_bytes};
pub use kernels::floats::dot;
pub use nearest::Nearest;
pub use tail::TailVectors;

/// Beyond the API's limit, and low enough that no integer dot product overflows.
const MAX_DIMENSIONS: usize = 16_384;

/// What a search covers. It must be the same in every round.
pub struct Parts<'a> {
    /// The segments, each with its candidates.
    pub segments: &'a [(&'a Index, &'a dyn Candidates)],
    /// The tail.
    pub tail: &'a Chunks<'a>,
}

/// A tail's chunks, each with its candidates.
pub type Chunks<'a> = [(&'a TailVectors, &'a dyn Candidates)];

/// A place in [`Parts`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    /// An index into [`Parts::segments`].
    Segment(u32),
    /// An index into [`Parts::tail`].
    Chunk(u32),
}

/// A row that a search found.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Neighbor {
    /// Where.
    pub part: Part,
    /// Its row there.
    pub row: u32,
    /// Its true distance: finite, though perhaps beyond the range of `f32`. Equal vectors have
    /// equal distances, in whichever part they lie.
    pub distance: f64,
}
