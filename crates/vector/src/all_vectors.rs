//! All of a segment's full vectors at once, for a merge, with no copy unless they are stored narrow.

use std::sync::Arc;

use freshet_format::{Block, ReadError, Reader, RowRecord, RowTable};
use freshet_model::Precision;
use zerocopy::FromBytes;

use crate::index::Index;

/// Holds every row's vector.
pub struct AllVectors {
    dimensions: usize,
    rows: Arc<RowTable>,
    /// The vectors are in one of these two.
    blocks: Vec<Block>,
    widened: Vec<f32>,
}

impl AllVectors {
    /// Each row's vector, in order.
    pub fn iter(&self) -> impl Iterator<Item = &[f32]> {
        let blocks = self.blocks.iter().enumerate();
        let stored = blocks.flat_map(|(at, block)| self.rows.records(at, block, RowRecord::Vector));
        let floats = stored.map(|bytes| <[f32]>::ref_from_bytes(bytes.ok()?).ok());
        floats
            .map(|floats| floats.expect("every row was located when it was loaded"))
            .chain(self.widened.chunks_exact(self.dimensions))
    }
}

impl Index {
    /// Every row's vector.
    pub fn all_vectors(&self, reader: &Reader) -> Result<AllVectors, ReadError> {
        // All are asked for before the first error, so that all the missing ones are noted.
        let blocks: Vec<_> = self.rows.blocks().map(|it| reader.get(self.object, it)).collect();
        let mut blocks = blocks.into_iter().collect::<Result<Vec<_>, _>>()?;
        let (dimensions, mut widened, mut scratch) = (self.dimensions(), Vec::new(), Vec::new());
        let is_narrow = self.directory.precision != Precision::F32;
        if is_narrow {
            widened.reserve_exact(self.directory.rows() as usize * dimensions);
        }
        for (number, block) in blocks.iter().enumerate() {
            for bytes in self.rows.records(number, block, RowRecord::Vector) {
                let bytes = bytes?;
                if is_narrow {
                    widened.extend_from_slice(self.floats(bytes, &mut scratch));
                }
            }
        }
        if is_narrow {
            blocks.clear();
        }
        Ok(AllVectors { dimensions, rows: self.rows.clone(), blocks, widened })
    }
}
