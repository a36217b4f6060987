//! One log entry's vectors, coded so that a scan can skip most of them. Rows keep their order.

use freshet_format::Damaged;
use freshet_model::{Document, Schema, Vector, VectorAttribute, VectorId};
use freshet_vector::TailVectors;
use smallvec::SmallVec;

/// By [`VectorId`]. A query visits every chunk, so a single vector is kept one pointer closer.
pub(crate) struct TailVectorIndexes(SmallVec<[Option<TailVectors>; 1]>);

impl TailVectorIndexes {
    pub fn new(schema: &Schema, documents: &[Document]) -> Result<Self, Damaged> {
        let index = |(id, attribute): (_, &VectorAttribute)| {
            if attribute.dropped
                || attribute.presence.is_some()
                    && documents.iter().all(|it| it.vectors.get(id).is_none())
            {
                return Ok(None);
            }
            let zeros =
                attribute.presence.map(|_| Vector(vec![0.0; attribute.dimensions as usize].into()));
            let vectors =
                documents.iter().filter_map(|it| it.vectors.get(id).or(zeros.as_ref()).cloned());
            TailVectors::new(attribute, vectors.collect()).map(Some)
        };
        VectorId::all().zip(&schema.vectors).map(index).collect::<Result<_, _>>().map(Self)
    }

    /// `None` if the attribute is dropped, or is nullable and none of the entry's rows has it.
    pub fn get(&self, attribute: VectorId) -> Option<&TailVectors> {
        self.0.get(usize::from(attribute.0))?.as_ref()
    }
}
