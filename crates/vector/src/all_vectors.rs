//! The full vectors that a merge takes from a segment, with no copy unless they are stored narrow.

use std::ops::Range;

use freshet_format::{Block, ReadError, Reader, Round, RowRecord};
use freshet_model::Precision;
use zerocopy::FromBytes;

use crate::index::Index;

/// Holds the vectors of some rows.
pub struct AllVectors {
    dimensions: usize,
    /// The vectors are in one of these two. Each block comes with where its vectors lie in it.
    blocks: Vec<(Block, Vec<Range<u32>>)>,
    widened: Vec<f32>,
}

impl AllVectors {
    /// Each of those rows' vectors, in order.
    pub fn iter(&self) -> impl Iterator<Item = &[f32]> {
        let stored = self.blocks.iter().flat_map(|(block, places)| {
            places.iter().map(|place| &block[place.start as usize..place.end as usize])
        });
        stored
            .map(|bytes| <[f32]>::ref_from_bytes(bytes).expect("records are aligned"))
            .chain(self.widened.chunks_exact(self.dimensions))
    }
}

impl Index {
    /// The memory that [`Self::all_vectors`] takes for each row, beside its blocks.
    pub fn widened_bytes(&self) -> usize {
        match self.directory.precision {
            Precision::F32 => size_of::<Range<u32>>(),
            Precision::F16 | Precision::I8 => self.dimensions() * size_of::<f32>(),
        }
    }

    /// The vectors of the ascending `rows`. It reads only the blocks that hold them.
    pub fn all_vectors(&self, rows: &[u32], reader: &Reader) -> Result<AllVectors, ReadError> {
        let (mut round, mut runs) = (Round::default(), Vec::new());
        for run in self.rows.runs(rows) {
            let block = reader.get(self.object, self.rows.block_of(run[0])?);
            runs.extend(round.attempt(block)?.map(|block| (block, run)));
        }
        round.finish()?;
        let dimensions = self.dimensions();
        let (mut blocks, mut widened, mut scratch) = (Vec::new(), Vec::new(), Vec::new());
        let is_narrow = self.directory.precision != Precision::F32;
        widened.reserve_exact(if is_narrow { rows.len() * dimensions } else { 0 });
        for (block, run) in runs {
            let mut places = Vec::new();
            for &row in run {
                let place = self.rows.locate(&block, row, RowRecord::Vector)?;
                if is_narrow {
                    widened.extend_from_slice(self.floats(&block[place], &mut scratch));
                } else {
                    let own = self.directory.place_in_record();
                    places.push((place.start + own.start) as u32..(place.start + own.end) as u32);
                }
            }
            blocks.extend((!is_narrow).then_some((block, places)));
        }
        Ok(AllVectors { dimensions, blocks, widened })
    }
}
