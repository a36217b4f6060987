//! What a search returns.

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
}
