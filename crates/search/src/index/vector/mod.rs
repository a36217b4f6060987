//! Vector indexes, one for each vector attribute. [`freshet_vector`] does the clustering and searching.
//!
//! A search is fast because it reads each cluster's codes as one run, so an index keeps them in the
//! order of its clusters. Two vectors of a document cluster differently, and a segment has only one
//! numbering of rows. So the first vector decides that numbering, and each further index stores a
//! mapping between its own order and the rows. A namespace with one vector has none, and pays nothing.
//!
//! All of a row's full vectors lie together in the row table, so a merge that takes a run of rows
//! reads nothing else, and one read serves both re-ranking and the reply.
//!
//! A row that lacks a nullable vector is indexed with a stand-in, and a filter keeps it out of searches.
//! A segment or chunk in which no row has the vector need have no index for it.

mod build;
mod tail;

use std::sync::Arc;

use freshet_format::{BlockRef, Damaged, ObjectId, ReadError, Reader, Round, RowTable};
use freshet_model::{Document, Schema, VectorAttribute, VectorId};
use freshet_vector::{AllVectors, Directory, Index, check_placement};

use self::build::VectorsBuilder;
use self::tail::TailVectorIndexes;
use super::kind::{Kind, NewRows, Source};
use crate::blocks::ensure;
use crate::validate;

/// A builder's lists for each row: its vector's address, its position, its radius and its mapping.
/// Those of the first vector are counted with the rows.
const MERGE_BYTES_PER_FURTHER_VECTOR: usize = 32;

/// A segment's vector indexes, by [`VectorId`].
pub(crate) struct VectorIndexes(Vec<Index>);

impl VectorIndexes {
    pub fn get(&self, attribute: VectorId) -> Result<&Index, Damaged> {
        self.0.get(usize::from(attribute.0)).ok_or_else(|| Damaged::new("segment lacks a vector"))
    }

    /// About the memory that a merge takes for each row, for the vectors that have no index here.
    pub fn merge_bytes_lacking(&self, schema: &Schema) -> u64 {
        // The stand-ins are written in full, and as codes that are held twice.
        let bytes = |it: &VectorAttribute| {
            5 * u64::from(it.dimensions) + MERGE_BYTES_PER_FURTHER_VECTOR as u64
        };
        schema.vectors.iter().skip(self.0.len()).map(bytes).sum()
    }

    /// Whether an earlier version's codes leave any of them to be searched exactly.
    pub fn are_outdated(&self) -> bool {
        self.0.iter().any(Index::is_outdated)
    }

    /// The index whose clusters the segment's rows follow.
    pub fn first(&self) -> Option<&Index> {
        self.0.first()
    }
}

impl Kind for VectorIndexes {
    type Layout = Vec<Directory>;
    /// A merge clusters the full vectors afresh.
    type Input = Vec<AllVectors>;
    type Builder<'a> = VectorsBuilder<'a>;
    type Tail = TailVectorIndexes;

    fn builder<'a>(
        rows: NewRows<'a>,
        sources: &[Source<'a, Self::Input>],
    ) -> Result<VectorsBuilder<'a>, Damaged> {
        VectorsBuilder::new(rows, sources)
    }

    fn open(
        layout: Self::Layout,
        object: ObjectId,
        table: &Arc<RowTable>,
    ) -> Result<Self, Damaged> {
        let open = |directory| Index::open(object, table.clone(), directory);
        layout.into_iter().map(open).collect::<Result<_, _>>().map(Self)
    }

    fn blocks(&self) -> Vec<BlockRef> {
        self.0.iter().flat_map(Index::blocks).collect()
    }

    fn load(
        &self,
        schema: &Schema,
        rows: &[u32],
        reader: &Reader,
    ) -> Result<Self::Input, ReadError> {
        let lacking = schema.vectors.get(self.0.len()..);
        let is_whole =
            lacking.is_some_and(|lacking| lacking.iter().all(|it| it.presence.is_some()));
        ensure(is_whole, "segment has the wrong number of vectors")?;
        let (mut round, mut loaded) = (Round::default(), Vec::new());
        for (index, attribute) in self.0.iter().zip(&schema.vectors) {
            let Some(vectors) = round.attempt(index.all_vectors(rows, reader))? else { continue };
            let fits = |vector: &[f32]| validate::vector_fits(attribute, vector);
            ensure(vectors.iter().all(fits), "vector does not fit the schema")?;
            loaded.push(vectors);
        }
        round.finish().map(|()| loaded)
    }

    fn merge_bytes(&self, rows: u32) -> u64 {
        let further = self.0.len().saturating_sub(1) * MERGE_BYTES_PER_FURTHER_VECTOR;
        u64::from(rows) * (further + self.0.iter().map(Index::widened_bytes).sum::<usize>()) as u64
    }

    fn check(&self, reader: &Reader) -> Result<(), ReadError> {
        self.0.iter().try_for_each(|index| check_placement(index, reader))
    }

    fn tail(schema: &Schema, documents: &[Document]) -> Result<TailVectorIndexes, Damaged> {
        TailVectorIndexes::new(schema, documents)
    }
}
