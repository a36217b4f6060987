//! All of a segment's full vectors at once, for a merge, with no copy unless they are stored narrow.

use freshet_format::{Block, ReadError, Reader};
use freshet_model::Precision;

use crate::index::Index;

/// Holds every row's vector.
pub struct AllVectors {
    dimensions: usize,
    /// The vectors are in one of these two.
    blocks: Vec<Block>,
    widened: Vec<f32>,
}

impl AllVectors {
    /// Each row's vector, in order.
    pub fn iter(&self) -> impl Iterator<Item = &[f32]> {
        let blocks = self.blocks.iter().map(|block| block.array().expect("holds whole vectors"));
        blocks.chain([&self.widened[..]]).flat_map(|floats| floats.chunks_exact(self.dimensions))
    }
}

impl Index {
    /// Every row's vector.
    pub fn all_vectors(&self, reader: &Reader) -> Result<AllVectors, ReadError> {
        // All are asked for before the first error, so that all the missing ones are noted.
        let blocks: Vec<_> = self.vectors.blocks().map(|it| reader.get(self.object, it)).collect();
        let mut blocks = blocks.into_iter().collect::<Result<Vec<_>, _>>()?;
        let (dimensions, mut widened, mut scratch) = (self.dimensions(), Vec::new(), Vec::new());
        if self.directory.precision != Precision::F32 {
            widened.reserve_exact(self.directory.rows() as usize * dimensions);
            blocks
                .drain(..)
                .for_each(|it| widened.extend_from_slice(self.floats(&it, &mut scratch)));
        }
        Ok(AllVectors { dimensions, blocks, widened })
    }
}
