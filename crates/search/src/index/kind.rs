//! What every kind of index provides, so that folding, merging, opening and checking a segment, and
//! preparing the tail, are each written once for all kinds.
//!
//! An index has three forms. A [`Builder`] writes it into a new segment. A [`Kind`] reads it there.
//! Its [`Kind::Tail`] form covers one log entry in memory, until a segment does.
//!
//! All indexes of a segment know a row by the same number, so that filters, hidden rows and
//! rankings can share their sets of rows. How an index answers queries is its own affair.

use std::ops::Range;
use std::sync::Arc;

use freshet_format::{BlockRef, BlockWriter, Damaged, ObjectId, ReadError, Reader, RowTable};
use freshet_model::{AttributeId, Document, Schema};
use freshet_vector::Rotation;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::row::{Cells, StoredRow};

/// One segment's indexes of one kind. There may be none.
pub(crate) trait Kind: Sized {
    /// What the segment's directory says of them. The default is for a segment that was written
    /// before this kind existed.
    type Layout: Default + Serialize + DeserializeOwned;
    /// What a merge reads of them, so that it need not work it out from the rows again.
    type Input;
    type Builder<'a>: Builder<Layout = Self::Layout>;
    /// The same indexes over one log entry.
    type Tail;

    /// Starts the indexes that the schema asks for, over `rows` that come from `sources`.
    fn builder<'a>(
        rows: NewRows<'a>,
        sources: &[Source<'a, Self::Input>],
    ) -> Result<Self::Builder<'a>, Damaged>;

    /// Checks `layout` so thoroughly that no later use of it can go out of bounds. Reads no block.
    fn open(layout: Self::Layout, object: ObjectId, table: &Arc<RowTable>)
    -> Result<Self, Damaged>;

    /// Every block that they own, those that queries need most first.
    fn blocks(&self) -> Vec<BlockRef>;

    /// Reads and checks what a merge takes from them for the ascending `rows`, and little else: a
    /// large merge is split into jobs that each take a small part of every segment.
    fn load(
        &self,
        schema: &Schema,
        rows: &[u32],
        reader: &Reader,
    ) -> Result<Self::Input, ReadError>;

    /// About the most memory that merging all of their segment's `rows` takes for this kind, beside
    /// the blocks that are read and written. It decides into how many jobs a merge is split.
    fn merge_bytes(&self, rows: u32) -> u64;

    /// Checks what queries read and [`Self::load`] does not. `reader` holds every block.
    fn check(&self, _reader: &Reader) -> Result<(), ReadError> {
        Ok(())
    }

    /// Indexes one log entry's `documents`, which fit the schema and are numbered in this order.
    fn tail(schema: &Schema, documents: &[Document]) -> Result<Self::Tail, Damaged>;
}

/// Writes one kind's indexes into a new segment, in the order of these methods. The *front* is the
/// part of a segment that a node fetches as it opens it, before it knows what a query will read.
pub(crate) trait Builder {
    type Layout;

    /// Writes what nearly every query needs. It is always in the front, so it must be small.
    fn write_front(&mut self, _writer: &mut BlockWriter) {}

    /// Writes the rest, and adds to `prefetches` the parts of it that would help in the front.
    /// `row_numbers` has the number that each of the [`NewRows`] got.
    fn finish(
        self,
        row_numbers: &[u32],
        writer: &mut BlockWriter,
        prefetches: &mut Vec<Prefetch>,
    ) -> Result<Self::Layout, Damaged>;
}

/// The rows of a new segment in ascending order of id, before they are numbered.
#[derive(Clone, Copy)]
pub(crate) struct NewRows<'a> {
    /// Says which indexes to build, and with which options.
    pub schema: &'a Schema,
    /// Each row's id and attributes, which have been checked against the schema.
    pub stored: &'a [StoredRow<'a>],
    /// The attributes that some row holds, ascending.
    pub populated: &'a [AttributeId],
    /// Where each row was. With the new numbers, this lets a builder renumber an old index.
    pub origins: &'a [Origin],
    /// For any random choice, so that the same job writes the same bytes.
    pub seed: u64,
    /// That of every vector index.
    pub rotation: Rotation,
    /// Text indexes that would take more memory than this between them are left to a later merge.
    pub text_room_bytes: u64,
}

impl<'a> NewRows<'a> {
    /// The cells of each row, in the order of their `row_numbers`.
    pub fn numbered_cells(&self, row_numbers: &[u32]) -> Result<Vec<Cells<'a>>, Damaged> {
        let places = freshet_vector::invert(row_numbers);
        places.iter().map(|place| Ok(self.stored[*place as usize].split()?.1)).collect()
    }
}

/// Where a row of a new segment comes from.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    /// A place in the list of [`Source`]s.
    pub source: u32,
    /// The row's place among the source's documents, or among the rows that were loaded.
    pub place: u32,
}

/// One of the things that a new segment is made from.
pub(crate) enum Source<'a, Input> {
    /// A log entry's documents, which fit the schema.
    Log(&'a [Document]),
    /// What was [loaded](Kind::load) from a segment.
    Segment(&'a Input),
}

/// Whole blocks that an index would like a cold open to fetch, if there is room in the front.
pub(crate) struct Prefetch {
    pub benefit: Benefit,
    pub range: Range<u64>,
}

/// What a cold query gains from a [`Prefetch`], the greatest gain first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Benefit {
    /// Every search of some index starts with these blocks.
    StartsSearch,
    /// Without these blocks, it cannot tell which others to ask for.
    SavesRound,
    /// They could be fetched beside others that it needs anyway.
    SavesRequest,
    /// Blocks of one size that a query reads many of. They are outside the front's budget, and are
    /// fetched only if the whole namespace has few. A segment can have one such prefetch.
    Bulk { block_bytes: u32 },
}

/// The range of `blocks`, which lie end to end.
pub(crate) fn cover(blocks: impl Iterator<Item = BlockRef>) -> Range<u64> {
    blocks.map(BlockRef::range).reduce(|first, last| first.start..last.end).unwrap_or(0..0)
}
