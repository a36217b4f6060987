//! A segment's vector index as it is stored: arrays of centroids and of codes, and perhaps a
//! [sieve](crate::sieve). The full vectors are in the segment's row table.
//!
//! Codes are in cluster order, and so are the segment's rows, unless there is a
//! [mapping](crate::mapping). Then what this crate calls the row of a code is only its position.
//!
//! Opening checks everything that later indexing relies on, and the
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
use zerocopy::FromBytes;

use crate::frame::Frame;
use crate::groups::Groups;
use crate::kernels::MAX_DIMENSIONS;
use crate::kernels::{CodeLayout, Width, floats};
use crate::mapping::{Mapping, MappingPages};
use crate::paged_array::PagedArray;
use crate::rotation::Rotation;
use crate::sieve::{SieveLayout, SignSpace, TILE_ROWS};

/// Codes up to this size go in the front, which saves a cold query a round trip.
const MAX_FRONT_CODE_BYTES: u64 = 4 << 20;
/// Large, because a query looks up each block that it touches, and scans much of it.
const CODE_BLOCK_BYTES: usize = 320 << 10;
/// About the least that a disk reads, since a selective filter leaves a row or two in a cluster.
const CODE_PIECE_BYTES: usize = 4 << 10;
const CORRECTION_PIECE_BYTES: usize = 1 << 10;
const _: () = assert!(CODE_PIECE_BYTES <= CODE_BLOCK_BYTES);

/// Vectors this short are no larger than their codes, and their codes' errors are far from normally
/// distributed. This few of them are scanned, which keeps a small search exact.
const SHORT_DIMENSIONS: usize = 16;
const FEW_SHORT_ROWS: u32 = 1024;

/// Where a segment's vector blocks lie, and how to read them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Directory {
    pub(crate) frame: Frame,
    #[serde(default)]
    pub(crate) rotation: Rotation,
    pub(crate) precision: Precision,
    pub(crate) width: Width,
    /// Whether the vectors are too large or too small for codes to tell them apart.
    pub(crate) beyond_codes: bool,
    /// The typical length of a code's error, in units of its scale.
    pub(crate) code_error: f32,
    /// The greatest such length. A segment that lacks it was built before rows had
    /// [homes](crate::home).
    #[serde(default)]
    pub(crate) worst_code_error: Option<f32>,
    /// For each cluster, the distances from its centroid within which a quarter of its rows lie,
    /// and all of them. No search needs the first, which is part of the format.
    pub(crate) inner_radii: Vec<f32>,
    pub(crate) outer_radii: Vec<f32>,
    /// The first row of each cluster, and then the number of rows.
    pub(crate) starts: Vec<u32>,
    #[serde(default)]
    pub(crate) groups: Groups,
    pub(crate) centroids_offset: u64,
    pub(crate) codes_offset: u64,
    /// Where an earlier build's [unused arrays](Self::unused_blocks) start, if it has them.
    #[serde(default)]
    pub(crate) signs_offset: Option<u64>,
    #[serde(default)]
    pub(crate) corrections_offset: Option<u64>,
    /// The dimensions that have signs, if they are fewer than those of the codes.
    #[serde(default)]
    pub(crate) sign_dimensions: Option<u16>,
    /// The width of the centroids' codes, which is a byte if it does not say.
    #[serde(default)]
    pub(crate) centroid_width: Option<Width>,
    /// Where this attribute's full vector starts, in the record that has all of a row's vectors.
    #[serde(default)]
    pub(crate) record_offset: u32,
    /// `None` if the segment's rows are in the order of these clusters.
    #[serde(default)]
    pub(crate) mapping: Option<MappingPages>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) sieve: Option<SieveLayout>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) refinements: Option<RefinementLayout>,
}

/// What a directory says of a segment's [refinements](crate::refinement).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RefinementLayout {
    pub offset: u64,
    /// The typical and the greatest length of a refined code's error, in units of its scale.
    pub error: f32,
    pub worst_error: f32,
}

impl Directory {
    /// The blocks of codes, which lie end to end and but for the last have one size.
    pub fn code_blocks(&self) -> Vec<BlockRef> {
        self.codes().blocks().collect()
    }

    /// Whether those are too large for the segment's front.
    pub fn has_bulk(&self) -> bool {
        self.codes().payload_bytes() > MAX_FRONT_CODE_BYTES
    }

    pub(crate) fn code_shape(&self) -> CodeLayout {
        CodeLayout::new(self.width, self.frame.center.len())
    }

    /// How far an error of unit length moves an estimate for each unit of distance, at so many
    /// `deviations`. It is spread over the dimensions, to which padding adds none: rotating a short
    /// vector repeats its values, and so their rounding errors.
    pub(crate) fn reach(&self, deviations: f32) -> f32 {
        let unpadded = self.frame.center.len().next_power_of_two();
        2.0 * deviations / (self.code_shape().dimensions().min(unpadded) as f32).sqrt()
    }

    /// Whether even an approximate search should read the full vectors and leave the codes.
    pub(crate) fn is_better_scanned(&self) -> bool {
        self.beyond_codes
            || !self.is_well_rotated()
            || self.frame.center.len() <= SHORT_DIMENSIONS && self.rows() <= FEW_SHORT_ROWS
    }

    fn is_well_rotated(&self) -> bool {
        self.rotation.spreads(self.code_shape().dimensions())
    }

    /// Where its full vector lies in each row's record of vectors.
    pub(crate) fn place_in_record(&self) -> Range<usize> {
        let element_bytes = match self.precision {
            Precision::F32 => size_of::<f32>(),
            Precision::F16 | Precision::I8 => size_of::<f16>(),
        };
        let start = self.record_offset as usize;
        start..start + self.frame.center.len() * element_bytes
    }

    pub(crate) fn centroid_shape(&self) -> CodeLayout {
        CodeLayout::new(self.centroid_width.unwrap_or(Width::Eight), self.code_shape().dimensions())
    }

    pub(crate) fn rows(&self) -> u32 {
        self.starts.last().copied().unwrap_or(0)
    }

    pub(crate) fn clusters(&self) -> u32 {
        self.starts.len() as u32 - 1
    }

    pub(crate) fn cluster_of(&self, row: u32) -> usize {
        self.starts.partition_point(|&start| start <= row) - 1
    }

    /// The clusters that have any of these `rows`, of which there is at least one.
    pub(crate) fn clusters_among(&self, rows: Range<u32>) -> Range<usize> {
        self.cluster_of(rows.start)..self.starts.partition_point(|&start| start < rows.end)
    }

    pub(crate) fn rows_of_tile(&self, tile: u32) -> Range<u32> {
        tile * TILE_ROWS..self.rows().min((tile + 1).saturating_mul(TILE_ROWS))
    }

    /// Sets `residual` to the rotated point of `vector`, less its `centroid`. It returns what is
    /// [added](Frame::place) to its distances.
    pub(crate) fn residual(
        &self,
        vector: &[f32],
        centroid: &[f32],
        residual: &mut Vec<f32>,
    ) -> f32 {
        residual.resize(centroid.len(), 0.0);
        let extra_distance = self.frame.place(vector, residual);
        self.rotation.apply(residual);
        floats::add_scaled(residual, centroid, -1.0);
        extra_distance
    }

    pub(crate) fn centroids(&self) -> PagedArray {
        let row_bytes = self.centroid_shape().row_bytes();
        let rows = self.clusters() + self.groups.count();
        PagedArray::new(self.centroids_offset, rows, row_bytes, CODE_BLOCK_BYTES)
    }

    pub(crate) fn codes(&self) -> PagedArray {
        let row_bytes = self.code_shape().row_bytes();
        PagedArray::new(self.codes_offset, self.rows(), row_bytes, CODE_BLOCK_BYTES)
            .in_pieces(CODE_PIECE_BYTES)
    }

    /// They are laid out as the codes are, but have no pieces.
    pub(crate) fn refinements(&self) -> Option<PagedArray> {
        let (offset, row_bytes) = (self.refinements?.offset, self.code_shape().row_bytes());
        Some(PagedArray::new(offset, self.rows(), row_bytes, CODE_BLOCK_BYTES))
    }

    /// Earlier builds also wrote coarser and finer codes: *signs* and *corrections*. No search reads them.
    fn unused_blocks(&self) -> Vec<BlockRef> {
        let dimensions = self.code_shape().dimensions();
        let signs = self.signs_offset.map(|offset| {
            let row_bytes =
                self.sign_dimensions.map_or(dimensions, usize::from) / 8 + size_of::<u32>();
            PagedArray::new(offset, self.rows().div_ceil(64), 64 * row_bytes, CODE_BLOCK_BYTES)
        });
        let corrections = self.corrections_offset.map(|offset| {
            let row_bytes = CodeLayout::new(Width::Two, dimensions).row_bytes();
            PagedArray::new(offset, self.rows(), row_bytes, CODE_BLOCK_BYTES)
                .in_pieces(CORRECTION_PIECE_BYTES)
        });
        signs.iter().chain(&corrections).flat_map(PagedArray::blocks).collect()
    }
}

/// Each vector in a record starts at a multiple of this, so that it can be viewed where it lies.
pub(crate) const VECTOR_ALIGNMENT: u32 = align_of::<f32>() as u32;

/// A segment's vector index.
pub struct Index {
    pub(crate) object: ObjectId,
    pub(crate) directory: Directory,
    pub(crate) centroids: PagedArray,
    pub(crate) codes: PagedArray,
    pub(crate) rows: Arc<RowTable>,
}

impl Index {
    /// Checks the directory of a segment whose full vectors are in `rows`. Reads no block.
    pub fn open(
        object: ObjectId,
        rows: Arc<RowTable>,
        mut directory: Directory,
    ) -> Result<Self, Damaged> {
        let Directory { frame, starts, code_error, inner_radii, outer_radii, .. } = &directory;
        let dimensions = directory.code_shape().dimensions();
        let is_length = |length| (0.0..f32::INFINITY).contains(&length);
        let is_valid = (1..=MAX_DIMENSIONS).contains(&frame.center.len())
            && frame.center.iter().all(|value| value.is_finite())
            && is_length(*code_error)
            && directory.worst_code_error.is_none_or(is_length)
            && directory.refinements.is_none_or(|it| {
                directory.width == Width::One && is_length(it.error) && is_length(it.worst_error)
            })
            && directory.centroid_shape().dimensions() == dimensions
            && starts.first() == Some(&0)
            && starts.last() == Some(&rows.rows())
            && directory.record_offset.is_multiple_of(VECTOR_ALIGNMENT)
            && directory.place_in_record().end <= rows.vector_bytes()
            && directory.mapping.as_ref().is_none_or(|pages| pages.fit(rows.rows()))
            && starts.is_sorted_by(|left, right| left < right)
            && directory.sieve.as_ref().is_none_or(|it| {
                (directory.rotation.second().is_none()
                    || it.by_cluster().map(<[f32]>::len) == [starts.len() - 1; 2])
                    && it.tiles.len() == rows.rows().div_ceil(TILE_ROWS) as usize
            })
            && directory.groups.is_sound(starts.len() - 1)
            && [inner_radii, outer_radii].iter().all(|radii| {
                radii.len() == starts.len() - 1 && radii.iter().all(|radius| *radius >= 0.0)
            });
        if !is_valid {
            return Err(Damaged::new("inconsistent vector directory"));
        }
        // The stored errors are means over all rows. One that equals its centroid counts as 0 there,
        // which says nothing of the others.
        directory.code_error = code_error.max(directory.width.least_mean_error(dimensions));
        if let Some(refinements) = &mut directory.refinements {
            refinements.error = refinements.error.max(Width::Two.least_mean_error(dimensions));
        }
        let (centroids, codes) = (directory.centroids(), directory.codes());
        Ok(Self { object, centroids, codes, rows, directory })
    }

    /// Its blocks, those that queries need most first.
    pub fn blocks(&self) -> Vec<BlockRef> {
        let mapping = self.directory.mapping.iter().flat_map(MappingPages::blocks);
        self.centroids
            .blocks()
            .chain(mapping)
            .chain(self.codes.blocks())
            .chain(self.directory.sieve.iter().flat_map(|sieve| &sieve.tiles).copied())
            .chain(self.directory.refinements().iter().flat_map(PagedArray::blocks))
            .chain(self.directory.unused_blocks())
            .collect()
    }

    /// How its order differs from that of the segment's rows, if it does.
    pub(crate) fn mapping<'a>(&'a self, reader: &'a Reader) -> Option<Mapping<'a>> {
        let pages = self.directory.mapping.as_ref()?;
        Some(Mapping { pages, row_count: self.rows.rows(), object: self.object, reader })
    }

    /// The row whose code is at `position`.
    pub(crate) fn row_at(&self, position: u32, reader: &Reader) -> Result<u32, ReadError> {
        self.mapping(reader).map_or(Ok(position), |mapping| mapping.row_at(position))
    }

    /// Notes what it takes to locate the full vectors of the codes at `positions`.
    pub(crate) fn want_locations(&self, positions: Range<u32>, reader: &Reader) {
        match self.mapping(reader) {
            Some(mapping) => mapping.want_rows_at(positions),
            None => self.rows.want_locations(positions, reader),
        }
    }

    /// Whether it has an earlier version's codes that cannot be trusted. It is searched exactly, which
    /// is slow, so it should be built again.
    pub fn is_outdated(&self) -> bool {
        !self.directory.is_well_rotated()
    }

    /// Where its codes are to be had.
    pub fn code_tier(&self, reader: &Reader) -> Tier {
        reader.tier(self.object, self.codes.offset)
    }

    /// Its sieve, if it has one that searches can use.
    pub(crate) fn sieve(&self) -> Option<(&SieveLayout, SignSpace)> {
        let Directory { sieve, rotation, .. } = &self.directory;
        Some((sieve.as_ref()?, SignSpace::new(*rotation, self.directory.code_shape())?))
    }

    /// Whether its full vectors seem to be in memory.
    pub(crate) fn has_rows_at_hand(&self, reader: &Reader) -> bool {
        self.rows.find(0, reader).is_ok_and(|row| !row.extent_bytes().is_empty())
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

    /// The block of `array` that holds `row`.
    pub(crate) fn block<'r>(
        &self,
        array: &PagedArray,
        row: u32,
        reader: &'r Reader,
    ) -> Result<Cow<'r, Block>, ReadError> {
        reader.borrow(self.object, array.block_of(row)?)
    }

    /// Views its vector in a row's record of vectors, through `widened` if it is stored narrow.
    pub(crate) fn floats<'a>(&self, record: &'a [u8], widened: &'a mut Vec<f32>) -> &'a [f32] {
        let bytes = &record[self.directory.place_in_record()];
        const ALIGNED: &str = "records are aligned, and hold whole elements";
        match self.directory.precision {
            Precision::F32 => <[f32]>::ref_from_bytes(bytes).expect(ALIGNED),
            Precision::F16 | Precision::I8 => {
                let halves = <[f16]>::ref_from_bytes(bytes).expect(ALIGNED);
                widened.resize(halves.len(), 0.0);
                halves.convert_to_f32_slice(widened);
                widened
            }
        }
    }
}
