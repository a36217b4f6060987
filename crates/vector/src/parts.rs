//! What a search is given.

use crate::{Candidates, Index, TailVectors};

/// What a search covers. It must be the same in every round.
pub struct Parts<'a> {
    /// The segments, each with its candidates.
    pub segments: &'a [(&'a Index, &'a dyn Candidates)],
    /// The tail.
    pub tail: &'a Chunks<'a>,
}

/// A tail's chunks, each with its candidates.
pub type Chunks<'a> = [(&'a TailVectors, &'a dyn Candidates)];
