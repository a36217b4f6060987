//! One log entry's vectors, coded so that a scan can skip most of them. Rows keep their order.

use freshet_format::Damaged;
use freshet_host::planted;
use freshet_model::{Document, Schema, VectorId};
use freshet_vector::TailVectors;
use smallvec::SmallVec;

/// By [`VectorId`]. A query visits every chunk, so a single vector is kept one pointer closer.
pub(crate) struct TailVectorIndexes(SmallVec<[TailVectors; 1]>);

impl TailVectorIndexes {
    pub fn new(schema: &Schema, documents: &[Document]) -> Result<Self, Damaged> {
        let index = |(id, attribute)| {
            let vectors = documents.iter().filter_map(|document| document.vectors.get(id).cloned());
            if planted("second-vector-misplaced") && id != VectorId::FIRST {
                return TailVectors::new(attribute, vectors.rev().collect());
            }
            TailVectors::new(attribute, vectors.collect())
        };
        VectorId::all().zip(&schema.vectors).map(index).collect::<Result<_, _>>().map(Self)
    }

    pub fn get(&self, attribute: VectorId) -> Result<&TailVectors, Damaged> {
        self.0.get(usize::from(attribute.0)).ok_or_else(|| Damaged::new("log entry lacks a vector"))
    }
}
