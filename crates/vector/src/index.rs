//! A segment's vector index as it is stored: three strips, of centroids, codes and full vectors.
//!
//! Rows are in cluster order. Opening checks everything that later indexing relies on, and the
//! reader checks each block's size, so no contents can cause a read out of bounds.

use std::borrow::Cow;
use std::ops::Range;

use freshet_format::{Block, BlockRef, Damaged, ObjectId, ReadError, Reader};
use freshet_model::{Precision, Vector};
use half::f16;
use half::slice::HalfFloatSliceExt;
use serde::{Deserialize, Serialize};
use zerocopy::FromBytes;

use crate::MAX_DIMENSIONS;
use crate::frame::Frame;
use crate::kernels::{Shape, Width};
use crate::strip::Strip;

/// Large, because a query looks up each block that it touches, and scans much of it.
const CODE_BLOCK_BYTES: usize = 320 << 10;
/// Small, because a query needs a row or two from each.
pub const VECTOR_BLOCK_BYTES: usize = 48 << 10;

/// Vectors this short are no larger than their codes, and their codes' errors are far from normally
/// distributed. This few of them are scanned, which keeps a small search exact.
const SHORT_DIMENSIONS: usize = 16;
const FEW_SHORT_ROWS: u32 = 1024;

/// Where a segment's vector blocks lie, and how to read them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Directory {
    pub(crate) frame: Frame,
    pub(crate) precision: Precision,
    pub(crate) width: Width,
    /// Whether the vectors are too large or too small for codes to tell them apart.
    pub(crate) beyond_codes: bool,
    /// The typical length of a code's error, in units of its scale.
    pub(crate) code_error: f32,
    /// For each cluster, the distances from its centroid within which a quarter of its rows lie,
    /// and all of them. The very nearest row would say more about chance than about the cluster.
    pub(crate) inner_radii: Vec<f32>,
    pub(crate) outer_radii: Vec<f32>,
    /// The first row of each cluster, and then the number of rows.
    pub(crate) starts: Vec<u32>,
    pub(crate) centroids_offset: u64,
    pub(crate) codes_offset: u64,
    pub(crate) vectors_offset: u64,
}

impl Directory {
    pub(crate) fn code_shape(&self) -> Shape {
        Shape::new(self.width, self.frame.center.len())
    }

    /// The dimensions that a code's error is spread over. Padding adds none: rotating a short
    /// vector repeats its values, and so their rounding errors.
    pub(crate) fn error_dimensions(&self) -> usize {
        self.code_shape().dimensions().min(self.frame.center.len().next_power_of_two())
    }

    /// Whether even an approximate search should read the full vectors and leave the codes.
    pub(crate) fn is_better_scanned(&self) -> bool {
        self.beyond_codes
            || self.frame.center.len() <= SHORT_DIMENSIONS && self.rows() <= FEW_SHORT_ROWS
    }

    pub(crate) fn centroid_shape(&self) -> Shape {
        Shape::new(Width::Eight, self.code_shape().dimensions())
    }

    pub(crate) fn rows(&self) -> u32 {
        self.starts.last().copied().unwrap_or(0)
    }

    pub(crate) fn clusters(&self) -> u32 {
        self.starts.len() as u32 - 1
    }

    pub(crate) fn centroids(&self) -> Strip {
        let row_bytes = self.centroid_shape().row_bytes();
        Strip::new(self.centroids_offset, self.clusters(), row_bytes, CODE_BLOCK_BYTES)
    }

    pub(crate) fn codes(&self) -> Strip {
        let row_bytes = self.code_shape().row_bytes();
        Strip::new(self.codes_offset, self.rows(), row_bytes, CODE_BLOCK_BYTES)
    }

    pub(crate) fn vectors(&self) -> Strip {
        let element_bytes = match self.precision {
            Precision::F32 => size_of::<f32>(),
            Precision::F16 => size_of::<f16>(),
        };
        let row_bytes = self.frame.center.len() * element_bytes;
        Strip::new(self.vectors_offset, self.rows(), row_bytes, VECTOR_BLOCK_BYTES)
    }
}

/// A segment's vector index.
pub struct Index {
    pub(crate) object: ObjectId,
    pub(crate) directory: Directory,
    pub(crate) centroids: Strip,
    pub(crate) codes: Strip,
    pub(crate) vectors: Strip,
}

impl Index {
    /// Checks the directory of a segment with `rows` rows. Reads no block.
    pub fn open(object: ObjectId, rows: u32, directory: Directory) -> Result<Self, Damaged> {
        let Directory { frame, starts, code_error, inner_radii, outer_radii, .. } = &directory;
        let sound = (1..=MAX_DIMENSIONS).contains(&frame.center.len())
            && frame.center.iter().all(|value| value.is_finite())
            && (0.0..f32::INFINITY).contains(code_error)
            && starts.first() == Some(&0)
            && starts.last() == Some(&rows)
            && starts.is_sorted_by(|left, right| left < right)
            && [inner_radii, outer_radii].iter().all(|radii| {
                radii.len() == starts.len() - 1 && radii.iter().all(|radius| *radius >= 0.0)
            });
        if !sound {
            return Err(Damaged::new("inconsistent vector directory"));
        }
        let (centroids, codes) = (directory.centroids(), directory.codes());
        Ok(Self { object, centroids, codes, vectors: directory.vectors(), directory })
    }

    /// Every block but the full vectors, those that queries need most first.
    pub fn code_blocks(&self) -> Vec<BlockRef> {
        self.centroids.blocks().chain(self.codes.blocks()).collect()
    }

    /// The blocks of full vectors.
    pub fn vector_blocks(&self) -> Vec<BlockRef> {
        self.vectors.blocks().collect()
    }

    /// One row's vector, as it was written.
    pub fn vector(&self, row: u32, reader: &Reader) -> Result<Vector, ReadError> {
        let block = self.block(&self.vectors, row, reader)?;
        Ok(Vector(self.floats(&block[self.vectors.bytes_of(row)], &mut Vec::new()).into()))
    }

    pub(crate) fn dimensions(&self) -> usize {
        self.directory.frame.center.len()
    }

    pub(crate) fn rows_of(&self, cluster: u32) -> Range<u32> {
        self.directory.starts[cluster as usize]..self.directory.starts[cluster as usize + 1]
    }

    /// The block of `strip` that holds `row`.
    pub(crate) fn block<'r>(
        &self,
        strip: &Strip,
        row: u32,
        reader: &'r Reader,
    ) -> Result<Cow<'r, Block>, ReadError> {
        reader.borrow(self.object, strip.block_of(row)?)
    }

    /// Views whole rows from a block of full vectors, through `widened` if they are stored narrow.
    pub(crate) fn floats<'a>(&self, bytes: &'a [u8], widened: &'a mut Vec<f32>) -> &'a [f32] {
        const ALIGNED: &str = "blocks are aligned, and hold whole elements";
        match self.directory.precision {
            Precision::F32 => <[f32]>::ref_from_bytes(bytes).expect(ALIGNED),
            Precision::F16 => {
                let halves = <[f16]>::ref_from_bytes(bytes).expect(ALIGNED);
                widened.resize(halves.len(), 0.0);
                halves.convert_to_f32_slice(widened);
                widened
            }
        }
    }
}
