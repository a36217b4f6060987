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
//! A segment or chunk in which no row has the vector need have no index for it, and a new one has none
//! for a vector that is dropped.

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
pub(crate) struct VectorIndexes(Vec<Option<Index>>);

impl VectorIndexes {
    pub fn get(&self, attribute: VectorId) -> Result<&Index, Damaged> {
        let index = self.0.get(usize::from(attribute.0)).and_then(Option::as_ref);
        index.ok_or_else(|| Damaged::new("segment lacks a vector"))
    }

    pub fn has(&self, attribute: VectorId) -> bool {
        self.0.get(usize::from(attribute.0)).is_some_and(Option::is_some)
    }

    fn iter(&self) -> impl Iterator<Item = &Index> {
        self.0.iter().flatten()
    }

    /// Whether one is of a vector that `schema` has dropped.
    pub fn has_dropped(&self, schema: &Schema) -> bool {
        self.0.iter().zip(&schema.vectors).any(|(index, vector)| index.is_some() && vector.dropped)
    }

    /// The vectors of `schema` that have no index here.
    fn lacking<'a>(&self, schema: &'a Schema) -> impl Iterator<Item = &'a VectorAttribute> {
        schema.live_vectors().filter(|(id, _)| !self.has(*id)).map(|(_, vector)| vector)
    }

    /// About the memory that a merge takes for each row, for the vectors that have no index here.
    pub fn merge_bytes_lacking(&self, schema: &Schema) -> u64 {
        // The stand-ins are written in full, and as codes that are held twice.
        let bytes = |it: &VectorAttribute| {
            5 * u64::from(it.dimensions) + MERGE_BYTES_PER_FURTHER_VECTOR as u64
        };
        self.lacking(schema).map(bytes).sum()
    }

    /// Whether an earlier version's codes leave any of them to be searched exactly.
    pub fn are_outdated(&self) -> bool {
        self.iter().any(Index::is_outdated)
    }

    /// The index whose clusters the segment's rows follow.
    pub fn first(&self) -> Option<&Index> {
        self.iter().next()
    }
}

impl Kind for VectorIndexes {
    type Layout = Vec<Option<Directory>>;
    /// A merge clusters the full vectors afresh.
    type Input = Vec<Option<AllVectors>>;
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
        layout.into_iter().map(|it| it.map(open).transpose()).collect::<Result<_, _>>().map(Self)
    }

    fn blocks(&self) -> Vec<BlockRef> {
        self.iter().flat_map(Index::blocks).collect()
    }

    fn load(
        &self,
        schema: &Schema,
        rows: &[u32],
        reader: &Reader,
    ) -> Result<Self::Input, ReadError> {
        let is_whole = self.0.len() <= schema.vectors.len()
            && self.lacking(schema).all(|it| it.presence.is_some());
        ensure(is_whole, "segment has the wrong number of vectors")?;
        let (mut round, mut loaded) = (Round::default(), Vec::new());
        for (index, attribute) in self.0.iter().zip(&schema.vectors) {
            let Some(index) = index.as_ref().filter(|_| !attribute.dropped) else {
                loaded.push(None);
                continue;
            };
            let Some(vectors) = round.attempt(index.all_vectors(rows, reader))? else { continue };
            let fits = |vector: &[f32]| validate::vector_fits(attribute, vector);
            ensure(vectors.iter().all(fits), "vector does not fit the schema")?;
            loaded.push(Some(vectors));
        }
        round.finish().map(|()| loaded)
    }

    fn merge_bytes(&self, rows: u32) -> u64 {
        let further = self.iter().skip(1).count() * MERGE_BYTES_PER_FURTHER_VECTOR;
        u64::from(rows) * (further + self.iter().map(Index::widened_bytes).sum::<usize>()) as u64
    }

    fn check(&self, reader: &Reader) -> Result<(), ReadError> {
        self.iter().try_for_each(|index| check_placement(index, reader))
    }

    fn tail(schema: &Schema, documents: &[Document]) -> Result<TailVectorIndexes, Damaged> {
        TailVectorIndexes::new(schema, documents)
    }
}
