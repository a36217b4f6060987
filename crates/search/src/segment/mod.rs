//! Segments: immutable objects that hold documents, their indexes and tombstones.
//!
//! A segment is a run of blocks that ends with its directory. Rows are numbered in the order of
//! their first vectors' clusters. Opening checks the directory so thoroughly that no later use of it
//! can go out of bounds; what blocks hold is checked as it is used. `crates/search/README.md` has the layout.

mod build;
mod fold;
mod front;
mod lagging;
mod live;
mod lookups;
mod merge;
mod opening;
mod row_sizes;
mod split;

use std::ops::Range;
use std::sync::Arc;

use freshet_format::envelope::{self, Stored};
use freshet_format::{
    BlockRef, Damaged, Kinds, ObjectId, ReadError, Reader, RowLayout, RowTable, Unknown,
};
use freshet_model::text::Analysis;
use freshet_model::{AttributeId, Field, Schema, VectorId};
use freshet_vector::Index;
use serde::{Deserialize, Serialize};

pub use self::fold::{fold, fold_within};
pub use self::front::Front;
pub(crate) use self::live::LiveSegment;
pub use self::lookups::IdLookups;
pub(crate) use self::lookups::Lookup;
pub use self::merge::{TextSource, check, merge, merge_with};
pub use self::opening::{Purpose, ranges_to_open};
use self::row_sizes::RowSizes;
pub use self::split::{Share, Split, share_count};
use crate::blocks::{Blocks, ensure};
use crate::dictionary::Dictionary;
use crate::index::column::{Bitmaps, Column};
use crate::index::text::{OutdatedText, TextView, searchable};
use crate::index::{self, Indexes, Kind};

/// What the head records of a segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentInfo {
    /// The object's name in its namespace, which gives its key and decides when it is collected.
    pub object: ObjectId,
    /// The id of its bytes, which checksums cover and by which its blocks are read and cached.
    /// A copy of those bytes, in any namespace or bucket, has a new name and the same id.
    pub contents: ObjectId,
    /// The object's size.
    pub bytes: u64,
    /// Documents, hidden ones included.
    pub rows: u32,
    /// Deleted ids that it hides in older segments.
    pub tombstones: u32,
    /// Where the row part ends and the detail part starts, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub detail_offset: Option<u64>,
    /// Where the index part starts, which comes last.
    pub index_offset: u64,
    /// Where its codes end, if they are worth caching apart from the rest of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub codes_end: Option<u64>,
    /// The object's last block, which says where the others are.
    pub directory: BlockRef,
    /// What is worth reading when it is opened.
    pub front: Front,
    /// Equal among the adjacent segments that one split merge built, each for a region of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub family: Option<u64>,
    /// The namespace that has the object, if it is only borrowed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lender: Option<freshet_model::Name>,
    /// The commit stamp of the change that brought it into its namespace whole, such as a copy. That is the
    /// `$written_at` of every row, whatever the row holds. A merge stores it in the rows. It needs `format-8`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub written_at: Option<i64>,
    /// What a newer version added, to be written back as it was.
    #[serde(flatten)]
    pub unknown: Unknown,
}

impl SegmentInfo {
    /// The blocks that hold full vectors and attributes, of which a query reads a few records.
    pub fn row_part(&self) -> Range<u64> {
        0..self.detail_offset.unwrap_or(u64::MAX).min(self.index_offset)
    }

    /// The blocks that make a search of long vectors cheaper, and that it can do without. A segment that has no
    /// [code part](Self::code_part) may have an earlier version's there, which nothing reads.
    pub fn detail_part(&self) -> Range<u64> {
        let start = if self.codes_end.is_some() { self.row_part().end } else { self.index_offset };
        start..self.index_offset
    }

    /// The start of the index part, which every search by vector scans. It may be empty.
    pub fn code_part(&self) -> Range<u64> {
        self.index_offset..self.codes_end.unwrap_or(0).min(self.bytes).max(self.index_offset)
    }

    /// The blocks that queries search: centroids, codes, ids, filter indexes and the directory.
    pub fn index_part(&self) -> Range<u64> {
        self.index_offset..self.bytes
    }
}

/// A finished segment, ready to be stored.
pub struct Built {
    /// For the head.
    pub info: SegmentInfo,
    /// The object.
    pub bytes: Vec<u8>,
}

/// Where everything in a segment lies.
#[derive(Serialize, Deserialize)]
struct Directory {
    rows: u32,
    logical_bytes: u64,
    /// Earlier builds stored only that total.
    #[serde(default)]
    row_sizes: Option<RowSizes>,
    /// Taken out when the segment is opened.
    table: RowLayout,
    ids: Column,
    tombstones: Dictionary,
    /// The attributes that some row holds, ascending. All others are null throughout.
    attributes: Vec<AttributeId>,
    /// How many attributes its schema had, if any was derived. Its rows lack only those that came later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    known_attributes: Option<usize>,
    /// Taken out when the segment is opened.
    indexes: Kinds<index::Layout>,
}

impl Stored for Directory {
    const MAGIC: [u8; 4] = *b"FSEG";
}

impl Directory {
    fn check(&self, info: &SegmentInfo) -> Result<(), Damaged> {
        self.tombstones.check()?;
        self.ids.check(self.rows)?;
        self.row_sizes.iter().try_for_each(|sizes| sizes.check(self.rows))?;
        let is_valid = self.rows == info.rows
            && self.tombstones.end().ordinal == info.tombstones
            && self.ids.dictionary.end().ordinal == self.rows
            && self.ids.present == self.rows
            && matches!(self.ids.shape, Bitmaps::Scalar { .. })
            && self.attributes.is_sorted_by(|left, right| left < right);
        ensure(is_valid, "directory does not describe this segment")
    }
}

/// How a segment can answer questions about one field.
pub(crate) enum Access<'a> {
    /// No row holds it.
    Null,
    Column(&'a Column),
    /// It was not filterable when the segment was built, or its strings are too alike, so only the row table has it.
    /// Or the segment lags behind the schema.
    Rows,
}

/// An open segment: its directory, of which only the sizes of the rows take a byte or two for each.
pub struct Segment {
    info: SegmentInfo,
    directory: Directory,
    table: Arc<RowTable>,
    indexes: Indexes,
}

impl Segment {
    /// Reads and checks the directory.
    pub fn open(info: &SegmentInfo, reader: &Reader) -> Result<Arc<Self>, ReadError> {
        ensure(info.directory.range().end == info.bytes, "directory is not the last block")?;
        let mut directory: Directory =
            envelope::decode(&reader.get(info.contents, info.directory)?)?;
        directory.check(info)?;
        // Rows take room, so a count that passes this cannot cause a huge allocation.
        ensure(u64::from(info.rows) * 8 <= info.bytes, "more rows than the object can hold")?;
        let layout = std::mem::take(&mut directory.table);
        let table = Arc::new(RowTable::open(info.contents, info.rows, layout)?);
        let indexes = Indexes::open(std::mem::take(&mut directory.indexes), info.contents, &table)?;
        let segment = Self { info: info.clone(), directory, table, indexes };
        let mut blocks = segment.blocks();
        blocks.sort_unstable();
        let apart = blocks.is_sorted_by(|left, right| left.range().end <= right.offset);
        ensure(apart && blocks.last() == Some(&info.directory), "blocks overlap or overrun")?;
        Ok(Arc::new(segment))
    }

    /// What the head records of it.
    pub fn info(&self) -> &SegmentInfo {
        &self.info
    }

    /// Every block, those that queries need most first.
    pub fn blocks(&self) -> Vec<BlockRef> {
        let directory = &self.directory;
        let mut blocks = vec![self.info.directory];
        blocks.extend(self.indexes.blocks());
        blocks.extend(directory.ids.blocks());
        blocks.extend(&directory.tombstones.pages);
        blocks.extend(self.table.pages().chain(self.table.blocks()));
        blocks
    }

    pub(crate) fn rows(&self) -> u32 {
        self.info.rows
    }

    pub(crate) fn logical_bytes(&self) -> u64 {
        self.directory.logical_bytes
    }

    /// In a segment of an earlier build, every row is taken to be of the mean size.
    fn logical_bytes_of(&self, row: u32) -> u64 {
        let mean = || self.logical_bytes() / u64::from(self.rows().max(1));
        self.directory.row_sizes.as_ref().map_or_else(mean, |sizes| sizes.get(row))
    }

    pub(crate) fn table(&self) -> &RowTable {
        &self.table
    }

    pub(crate) fn ids(&self) -> &Column {
        &self.directory.ids
    }

    pub(crate) fn tombstones(&self) -> &Dictionary {
        &self.directory.tombstones
    }

    pub(crate) fn indexes(&self) -> &Indexes {
        &self.indexes
    }

    pub(crate) fn access(&self, field: Field, schema: &Schema) -> Access<'_> {
        let Field::Attribute(attribute) = field else { return Access::Column(self.ids()) };
        match self.indexes.columns.get(attribute) {
            _ if self.shared_stamp(field).is_some() => Access::Rows,
            Some(column) => Access::Column(column),
            None if self.holds(attribute) => Access::Rows,
            None if self.lagging_source(attribute, schema).is_some() => Access::Rows,
            None => Access::Null,
        }
    }

    /// Whether any row has `attribute`.
    pub(crate) fn holds(&self, attribute: AttributeId) -> bool {
        self.directory.attributes.binary_search(&attribute).is_ok()
    }

    /// The index of a vector attribute, unless that is nullable and no row has it.
    pub(crate) fn vector_index(
        &self,
        schema: &Schema,
        id: VectorId,
    ) -> Result<Option<&Index>, Damaged> {
        match schema.vector(id).and_then(|it| it.presence) {
            Some(presence) if !self.holds(presence) => Ok(None),
            _ => self.indexes.vectors.get(id).map(Some),
        }
    }

    pub(crate) fn text_index<'a>(
        &'a self,
        attribute: AttributeId,
        analysis: &Analysis,
        reader: &'a Reader,
    ) -> Option<TextView<'a>> {
        let index = self.indexes.texts.get(attribute, analysis)?;
        Some(TextView::Stored(index, self.through(reader)))
    }

    /// The index that an earlier build made in the place of [`Self::text_index`].
    pub(crate) fn outdated_text_index(
        &self,
        attribute: AttributeId,
        analysis: &Analysis,
    ) -> Option<OutdatedText<'_>> {
        self.indexes.texts.outdated(attribute, analysis)
    }

    /// Whether a search of `attribute` under `analysis` may have to read rows.
    pub(crate) fn lacks_text_index(&self, attribute: AttributeId, analysis: &Analysis) -> bool {
        self.holds(attribute) && self.indexes.texts.get(attribute, analysis).is_none()
    }

    /// Whether a merge must bring it up to `schema`: it lacks a text index that is asked for, holds
    /// values of a dropped attribute, lags behind the schema, or has vector codes that searches cannot use.
    pub fn needs_text_index(&self, schema: &Schema) -> bool {
        self.holds_dropped_values(schema)
            || !self.lacking(schema).is_empty()
            || self.indexes.vectors.are_outdated()
            || searchable(schema)
                .any(|(attribute, analysis)| self.has_no_text_index(attribute, &analysis))
    }

    /// Whether it has text in `attribute`, and not even an outdated index of `analysis`.
    pub(crate) fn has_no_text_index(&self, attribute: AttributeId, analysis: &Analysis) -> bool {
        self.lacks_text_index(attribute, analysis)
            && self.outdated_text_index(attribute, analysis).is_none()
    }

    /// Whether an earlier build made one of the text indexes that `schema` asks for.
    pub fn has_outdated_text_index(&self, schema: &Schema) -> bool {
        searchable(schema).any(|(id, analysis)| self.outdated_text_index(id, &analysis).is_some())
    }

    /// Whether it holds values of an attribute or a vector that `schema` has dropped.
    pub fn holds_dropped_values(&self, schema: &Schema) -> bool {
        self.directory.attributes.iter().any(|attribute| schema.is_dropped(*attribute))
            || self.indexes.vectors.has_dropped(schema)
    }

    pub(crate) fn through<'a>(&self, reader: &'a Reader) -> Blocks<'a> {
        Blocks { object: self.info.contents, reader }
    }
}
