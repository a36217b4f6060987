//! Snapshots, segments, the tail and query execution, with no I/O.
//!
//! Whatever takes a [`Reader`] may stop with [`ReadError::Missing`], and is then called again.
#![allow(unused_variables)]

pub mod vector;

use std::ops::Range;
use std::sync::Arc;

use freshet_format::{BlockRef, ObjectId, ReadError, Reader};
use freshet_model::{Answer, Changes, Document, Filter, Id, Query, Schema, Size, Vector};
use serde::{Deserialize, Serialize};

/// What the head records of a segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentInfo {
    /// The object's unique id.
    pub object: ObjectId,
    /// The object's size.
    pub bytes: u64,
    /// Documents, hidden ones included.
    pub rows: u32,
    /// Deleted ids that it hides in older segments.
    pub tombstones: u32,
    /// Whole-block ranges that a cold open fetches at once: the directory, and what opening and
    /// the first step of a typical query need (ids, centroids, filter indexes, small codes).
    pub front: Vec<Range<u64>>,
}

/// A finished segment, ready to be stored.
pub struct Built {
    /// For the head.
    pub info: SegmentInfo,
    /// The object.
    pub bytes: Vec<u8>,
}

/// Folds consecutive entries' changes, oldest first, into a segment; `None` if nothing is left.
/// Deterministic, given `object`.
pub fn fold(
    object: ObjectId,
    schema: &Schema,
    changes: Vec<Changes>,
    keep_tombstones: bool,
) -> Option<Built> {
    todo!()
}

/// The rows of one segment that newer writes have replaced or deleted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hidden {}

/// Merges adjacent segments, leaving out their hidden rows; `None` if nothing is left.
/// `reader` holds every block of the inputs.
pub fn merge(
    object: ObjectId,
    schema: &Schema,
    inputs: &[(SegmentInfo, Hidden)],
    keep_tombstones: bool,
    reader: &Reader,
) -> Result<Option<Built>, ReadError> {
    todo!()
}

/// An open segment: its directory, and nothing that grows with its rows beyond that.
pub struct Segment {}

impl Segment {
    /// Reads and checks the directory.
    pub fn open(info: &SegmentInfo, reader: &Reader) -> Result<Arc<Self>, ReadError> {
        todo!()
    }
    /// What the head records of it.
    pub fn info(&self) -> &SegmentInfo {
        todo!()
    }
    /// Every block, those that queries need most first.
    pub fn blocks(&self) -> Vec<BlockRef> {
        todo!()
    }
}

/// One entry's changes, prepared for scanning. Built once, while the entry's PUT is in flight.
#[derive(Clone)]
pub struct Chunk {}

impl Chunk {
    /// Encodes `changes`, or finds that they do not fit `schema`.
    pub fn new(schema: &Schema, changes: Changes) -> Result<Self, freshet_format::Damaged> {
        todo!()
    }
}

/// Segments and exactly the log they lack, as one immutable value. Cheap to clone.
#[derive(Clone)]
pub struct Snapshot {}

impl Snapshot {
    /// Segments, oldest first, with an empty tail. Works out which rows newer segments hide.
    pub fn open(
        schema: Arc<Schema>,
        segments: Vec<Arc<Segment>>,
        reader: &Reader,
    ) -> Result<Self, ReadError> {
        todo!()
    }
    /// With more entries in the tail (one chunk each, oldest first), under the schema after them.
    pub fn append(
        &self,
        schema: Arc<Schema>,
        chunks: &[Chunk],
        reader: &Reader,
    ) -> Result<Self, ReadError> {
        todo!()
    }
    /// With the tail's oldest `entries` replaced by the segment folded from them.
    pub fn publish_fold(
        &self,
        entries: usize,
        segment: Option<Arc<Segment>>,
        reader: &Reader,
    ) -> Result<Self, ReadError> {
        todo!()
    }
    /// With the segments at `inputs` replaced by the one merged from them, perhaps long ago.
    pub fn publish_merge(
        &self,
        inputs: Range<usize>,
        segment: Option<Arc<Segment>>,
        reader: &Reader,
    ) -> Result<Self, ReadError> {
        todo!()
    }
    /// The schema.
    pub fn schema(&self) -> &Arc<Schema> {
        todo!()
    }
    /// Each segment, oldest first, with how many of its rows are hidden.
    pub fn segments(&self) -> impl Iterator<Item = (&Arc<Segment>, u32)> {
        std::iter::empty()
    }
    /// The rows of the segment at `index` that newer segments or the tail hide.
    pub fn hidden(&self, index: usize) -> Hidden {
        todo!()
    }
    /// How much it holds. Constant time, or nearly.
    pub fn size(&self) -> Size {
        todo!()
    }
    /// The whole live document of each id.
    pub fn documents(
        &self,
        ids: &[Id],
        reader: &Reader,
    ) -> Result<Vec<Option<Document>>, ReadError> {
        todo!()
    }
    /// The ids of up to `limit` live documents that match.
    pub fn matching_ids(
        &self,
        filter: &Filter,
        limit: usize,
        reader: &Reader,
    ) -> Result<Vec<Id>, ReadError> {
        todo!()
    }
    /// The vectors of up to `count` live documents, chosen by `seed`.
    pub fn sample_vectors(
        &self,
        count: usize,
        seed: u64,
        reader: &Reader,
    ) -> Result<Vec<Vector>, ReadError> {
        todo!()
    }
}

/// One query in progress. It keeps its place between rounds, so a long scan pins few blocks.
pub struct Search {}

impl Search {
    /// Plans `query`.
    pub fn new(snapshot: Snapshot, query: Query) -> Self {
        todo!()
    }
    /// A rough forecast of the CPU time that it takes when warm, to choose a thread by.
    pub fn cost(&self) -> std::time::Duration {
        todo!()
    }
    /// Goes on as far as the blocks in memory allow.
    pub fn run(&mut self, reader: &Reader) -> Result<Answer, ReadError> {
        todo!()
    }
}
