//! Columns: the indexes that serve filters, orderings, sums and look-ups by id.
//!
//! A column lists one field's distinct values in order, each with the rows that hold it. An
//! attribute has one if it was filterable when its segment or chunk was made. That setting can
//! change at any time, so a query that finds no column reads the rows instead.

mod bitmap;
mod build;
mod stored;
mod tail;

use std::sync::Arc;

use freshet_format::{BlockRef, Damaged, ObjectId, ReadError, Reader, RowTable};
use freshet_model::{AttributeId, Document, Schema};
use smallvec::SmallVec;

pub(crate) use self::bitmap::{LoadedBitmap, StoredBitmap};
use self::build::ColumnsBuilder;
pub(crate) use self::stored::{Bitmaps, Column, Frequent, LoadedPostings, Step};
pub(crate) use self::tail::TailColumns;
use super::kind::{Kind, NewRows, Source};
use crate::blocks::ensure;
use crate::dictionary::Dictionary;

/// What a merge holds for each posting of the column that it is inverting.
const MERGE_BYTES_PER_POSTING: u64 = 64;

/// The columns of a segment's attributes, in ascending order of attribute.
pub(crate) struct Columns {
    /// Apart from the columns, so that finding one takes a single line of memory.
    attributes: SmallVec<[AttributeId; 24]>,
    columns: Vec<Column>,
}

impl Columns {
    pub fn get(&self, attribute: AttributeId) -> Option<&Column> {
        self.attributes.binary_search(&attribute).ok().map(|place| &self.columns[place])
    }
}

impl Kind for Columns {
    type Layout = Vec<(AttributeId, Column)>;
    /// A merge has every row in hand, and sorts their values afresh.
    type Input = ();
    type Builder<'a> = ColumnsBuilder<'a>;
    type Tail = TailColumns;

    fn builder<'a>(rows: NewRows<'a>, _: &[Source<'a, ()>]) -> Result<ColumnsBuilder<'a>, Damaged> {
        Ok(ColumnsBuilder(rows))
    }

    fn open(layout: Self::Layout, _: ObjectId, table: &Arc<RowTable>) -> Result<Self, Damaged> {
        ensure(layout.is_sorted_by(|left, right| left.0 < right.0), "columns out of order")?;
        layout.iter().try_for_each(|(_, column)| column.check(table.rows()))?;
        let (attributes, columns) = layout.into_iter().unzip();
        Ok(Self { attributes, columns })
    }

    fn blocks(&self) -> Vec<BlockRef> {
        self.columns.iter().flat_map(Column::blocks).collect()
    }

    fn load(&self, _: &Schema, _: &[u32], _: &Reader) -> Result<(), ReadError> {
        Ok(())
    }

    /// Columns are inverted one at a time, so the largest counts. That of the ids has every row.
    fn merge_bytes(&self, rows: u32) -> u64 {
        let dictionaries = || self.columns.iter().map(|column| &column.dictionary);
        let postings = dictionaries().map(|it| it.end().posting).fold(rows, u32::max);
        // A column's distinct keys are copied once more while it is written.
        let key_bytes =
            |it: &Dictionary| it.pages.iter().map(|it| u64::from(it.payload_bytes)).sum();
        u64::from(postings) * MERGE_BYTES_PER_POSTING
            + dictionaries().map(key_bytes).fold(0, u64::max)
    }

    fn tail(schema: &Schema, documents: &[Document]) -> Result<TailColumns, Damaged> {
        Ok(TailColumns::new(schema, documents))
    }
}
