//! Nearest-neighbour search over segments and the tail. It knows rows only by number.
#![allow(unused_variables, dead_code)]

use freshet_format::{BlockRef, BlockWriter, Damaged, ObjectId, ReadError, Reader};
use freshet_model::{Vector, VectorAttribute};
use serde::{Deserialize, Serialize};

/// The rows of one segment or tail chunk that are live and match the filter, evaluated on demand.
///
/// Row `r` is bit `r % 64` of word `r / 64`.
pub trait Candidates {
    /// Roughly how many there are: 0 only if there is none. It steers the plan, not the answer.
    fn estimate(&self) -> u32;

    /// Overwrites `words` with the set's words from `first_word` on. The range lies within
    /// `rows.div_ceil(64)` words, and bits beyond the last row are ignored.
    fn fill(&self, first_word: usize, words: &mut [u64]) -> Result<(), ReadError>;

    /// Appends the whole set in ascending order and returns true, if that is cheaper than `fill`.
    fn list(&self, _rows: &mut Vec<u32>) -> Result<bool, ReadError> {
        Ok(false)
    }
}

/// Clusters vectors, then writes their index.
pub struct IndexBuilder<'a> {
    vectors: &'a [&'a [f32]],
}

impl<'a> IndexBuilder<'a> {
    /// Clusters `vectors` (there may be none), each of the attribute's length and precision.
    pub fn new(attribute: &VectorAttribute, vectors: &'a [&'a [f32]], seed: u64) -> Self {
        todo!()
    }
    /// Row `r` of the segment is `vectors[order[r]]`.
    pub fn order(&self) -> &[u32] {
        todo!()
    }
    /// Writes what every query needs.
    pub fn write_front(&mut self, writer: &mut BlockWriter) {
        todo!()
    }
    /// Writes the rest, after `write_front` but not necessarily next to it.
    pub fn write_back(self, writer: &mut BlockWriter) -> Directory {
        todo!()
    }
}

/// Where a segment's vector blocks lie.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Directory {}

/// A segment's vector index.
pub struct Index {}

impl Index {
    /// Checks the directory of a segment with `rows` rows. Reads no block.
    pub fn open(object: ObjectId, rows: u32, directory: Directory) -> Result<Self, Damaged> {
        todo!()
    }
    /// Every block but the full vectors, those that queries need most first.
    pub fn code_blocks(&self) -> Vec<BlockRef> {
        todo!()
    }
    /// The blocks of full vectors.
    pub fn vector_blocks(&self) -> Vec<BlockRef> {
        todo!()
    }
    /// One row's vector, as it was written.
    pub fn vector(&self, row: u32, reader: &Reader) -> Result<Vector, ReadError> {
        todo!()
    }
    /// Every row's vector, end to end.
    pub fn all_vectors(&self, reader: &Reader) -> Result<Vec<f32>, ReadError> {
        todo!()
    }
}

/// The vectors of one tail chunk, prepared for scanning.
pub struct TailVectors {}

impl TailVectors {
    /// Row `r` is `vectors[r]`. There may be none; one of another length is an error.
    pub fn new(attribute: &VectorAttribute, vectors: Vec<Vector>) -> Result<Self, Damaged> {
        todo!()
    }
}

/// What a search covers. It must be the same in every round.
pub struct Parts<'a> {
    /// The segments, each with its candidates.
    pub segments: &'a [(&'a Index, &'a dyn Candidates)],
    /// The tail's chunks, each with its candidates.
    pub tail: &'a [(&'a TailVectors, &'a dyn Candidates)],
}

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

/// One nearest-neighbour search in progress. It keeps its place between rounds.
pub struct Nearest {}

impl Nearest {
    /// A search for the `count` rows nearest to `query`.
    pub fn new(attribute: &VectorAttribute, query: Vector, count: usize, exact: bool) -> Self {
        todo!()
    }
    /// A rough forecast of the CPU time of a warm search over so many rows.
    pub fn cost(&self, segment_rows: u64, tail_rows: u64) -> std::time::Duration {
        todo!()
    }
    /// The nearest `count` candidates, and any that tie with the last, by ascending distance.
    ///
    /// Call it again after [`ReadError::Missing`], but not after it has succeeded.
    /// An exact search calls [`Reader::unpin_all`] as it goes.
    pub fn run(&mut self, parts: &Parts<'_>, reader: &Reader) -> Result<Vec<Neighbor>, ReadError> {
        todo!()
    }
    /// After [`ReadError::Missing`]: the `(segment, row)`s that wait only for their full vectors,
    /// among which are the answer's segment rows. Empty at earlier stages.
    pub fn shortlist(&self) -> impl Iterator<Item = (u32, u32)> {
        std::iter::empty()
    }
}
