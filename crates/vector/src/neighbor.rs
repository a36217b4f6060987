//! What a search returns.

use serde::{Deserialize, Serialize};

/// A place in [`Parts`](crate::Parts).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    /// An index into the segments.
    Segment(u32),
    /// An index into the tail's chunks.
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
    /// The distance by which it is chosen: the true one, or a greater one if its code erred by more
    /// than the search allows for. It is the same at every depth of search, so pages are cut by it.
    pub standing: f64,
    /// Set if it owes that standing to the first row of its search.
    pub fallback: Option<Fallback>,
}

/// The standing that a row has if another search for the same answer finds a nearer first row.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fallback {
    /// It applies if the first row is nearer than this.
    pub(crate) floor_beside_first: f64,
    pub(crate) standing: f64,
}

impl Neighbor {
    /// A key that orders rows as searches choose them: by standing, and then by distance.
    pub fn rank(&self) -> (u64, u64) {
        (self.standing.to_bits(), self.distance.to_bits())
    }
}
