//! A segment's vector index as it is stored: two strips, of centroids and of codes. The full
//! vectors are in the segment's row table.
//!
//! Rows are in cluster order. Opening checks everything that later indexing relies on, and the
//! reader checks each block's size, so no contents can cause a read out of bounds.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use freshet_format::{
    Block, BlockRef, Damaged, ObjectId, ReadError, Reader, RowRecord, RowTable, Tier,
};
use freshet_model::{Precision, Vector};
use half::f16;
use half::slice::HalfFloatSliceExt;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, IntoBytes};

use crate::frame::Frame;
use crate::groups::{GroupRadii, Groups};
use crate::kernels::MAX_DIMENSIONS;
use crate::kernels::{Shape, Width};
use crate::strip::Strip;

/// Large, because a query looks up each block that it touches, and scans much of it.
const CODE_BLOCK_BYTES: usize = 320 << 10;
/// About the least that a disk reads, since a selective filter leaves a row or two in a cluster.
const CODE_PIECE_BYTES: usize = 4 << 10;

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
    #[serde(default)]
    pub(crate) groups: Groups,
    pub(crate) centroids_offset: u64,
    pub(crate) codes_offset: u64,
}

impl Directory {
    /// The blocks of codes, which lie end to end and but for the last have one size.
    pub fn code_blocks(&self) -> Vec<BlockRef> {
        self.codes().blocks().collect()
    }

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
        let rows = self.clusters() + self.groups.count();
        Strip::new(self.centroids_offset, rows, row_bytes, CODE_BLOCK_BYTES)
    }

    pub(crate) fn codes(&self) -> Strip {
        let row_bytes = self.code_shape().row_bytes();
        Strip::new(self.codes_offset, self.rows(), row_bytes, CODE_BLOCK_BYTES)
            .in_pieces(CODE_PIECE_BYTES)
    }
}

/// The size of a full vector in a row table.
pub fn stored_bytes(precision: Precision, dimensions: usize) -> usize {
    dimensions
        * match precision {
            Precision::F32 => size_of::<f32>(),
            Precision::F16 => size_of::<f16>(),
        }
}

/// Gives full vectors the form that they have in a row table.
pub struct VectorEncoder {
    precision: Precision,
    halves: Vec<f16>,
}

impl VectorEncoder {
    /// For vectors that are stored at `precision`.
    pub fn new(precision: Precision) -> Self {
        Self { precision, halves: Vec::new() }
    }

    /// The stored form of `vector`.
    pub fn encode<'a>(&'a mut self, vector: &'a [f32]) -> &'a [u8] {
        match self.precision {
            Precision::F32 => vector.as_bytes(),
            Precision::F16 => {
                self.halves.resize(vector.len(), f16::ZERO);
                self.halves.convert_from_f32_slice(vector);
                self.halves.as_bytes()
            }
        }
    }
}

/// A segment's vector index.
pub struct Index {
    pub(crate) object: ObjectId,
    pub(crate) directory: Directory,
    pub(crate) group_radii: GroupRadii,
    pub(crate) centroids: Strip,
    pub(crate) codes: Strip,
    pub(crate) rows: Arc<RowTable>,
}

impl Index {
    /// Checks the directory of a segment whose full vectors are in `rows`. Reads no block.
    pub fn open(
        object: ObjectId,
        rows: Arc<RowTable>,
        directory: Directory,
    ) -> Result<Self, Damaged> {
        let Directory { frame, starts, code_error, inner_radii, outer_radii, .. } = &directory;
        let sound = (1..=MAX_DIMENSIONS).contains(&frame.center.len())
            && frame.center.iter().all(|value| value.is_finite())
            && (0.0..f32::INFINITY).contains(code_error)
            && starts.first() == Some(&0)
            && starts.last() == Some(&rows.rows())
            && rows.vector_bytes() == stored_bytes(directory.precision, frame.center.len())
            && starts.is_sorted_by(|left, right| left < right)
            && directory.groups.is_sound(starts.len() - 1)
            && [inner_radii, outer_radii].iter().all(|radii| {
                radii.len() == starts.len() - 1 && radii.iter().all(|radius| *radius >= 0.0)
            });
        if !sound {
            return Err(Damaged::new("inconsistent vector directory"));
        }
        let (centroids, codes) = (directory.centroids(), directory.codes());
        let group_radii = directory.groups.radii(inner_radii, outer_radii);
        Ok(Self { object, group_radii, centroids, codes, rows, directory })
    }

    /// Its blocks, those that queries need most first.
    pub fn code_blocks(&self) -> Vec<BlockRef> {
        self.centroids.blocks().chain(self.codes.blocks()).collect()
    }

    /// Where its codes are to be had.
    pub fn code_tier(&self, reader: &Reader) -> Tier {
        reader.tier(self.object, self.codes.offset)
    }

    /// One row's vector, as it was written.
    pub fn vector(&self, row: u32, reader: &Reader) -> Result<Vector, ReadError> {
        let record = self.rows.get(row, RowRecord::Vector, reader)?;
        Ok(Vector(self.floats(&record, &mut Vec::new()).into()))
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

    /// Views a full vector's record, through `widened` if it is stored narrow.
    pub(crate) fn floats<'a>(&self, bytes: &'a [u8], widened: &'a mut Vec<f32>) -> &'a [f32] {
        const ALIGNED: &str = "records are aligned, and hold whole elements";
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
