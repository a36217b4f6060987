//! How a sieve is stored: in *tiles*, each a block that covers [`TILE_ROWS`] consecutive rows.
//!
//! A tile starts with the least [ratio](Lengths::ratio) of each bundle of rows. Then comes a *plane* for each
//! coordinate: the bitmap of the rows that are negative there.

use freshet_format::{Block, BlockRef, Damaged};
use serde::{Deserialize, Serialize};

use crate::codes::NEGLIGIBLE_LENGTH;
use crate::kernels::floats;
use crate::kernels::sift::{BUNDLE_ROWS, Bits, LINE_BUNDLES, LINE_ROWS, MAX_OCTETS, Octet, Planes};

/// A plane then has 4 KiB. Shorter ones come from memory a quarter slower.
pub const TILE_LINES: usize = 64;
pub const TILE_ROWS: u32 = (TILE_LINES * LINE_ROWS) as u32;
/// Covers the rounding of a row's lengths.
const LENGTH_ROUNDING: f32 = 1e-4;

/// What a directory says of a segment's sieve.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SieveLayout {
    pub tiles: Vec<BlockRef>,
    /// The squared length of each cluster's centroid, as it is coded.
    pub centroid_squares: Vec<f32>,
    /// The least and the greatest [squared length](Lengths) among each cluster's rows.
    #[serde(default)]
    pub least_squares: Vec<f32>,
    #[serde(default)]
    pub greatest_squares: Vec<f32>,
    /// A sieve without a second rotation has these in place of those two. No search reads such a sieve.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub centroid_margins: Vec<f32>,
}

impl SieveLayout {
    /// Appends a cluster whose rows have these `squares`.
    pub fn push_cluster(&mut self, centroid: &[f32], squares: &[f32]) {
        self.centroid_squares.push(floats::dot(centroid, centroid));
        self.least_squares.push(squares.iter().copied().fold(f32::INFINITY, f32::min));
        self.greatest_squares.push(squares.iter().copied().fold(0.0, f32::max));
    }

    /// The arrays that have a number for each cluster.
    pub fn by_cluster(&self) -> [&[f32]; 3] {
        [&self.centroid_squares, &self.least_squares, &self.greatest_squares]
    }
}

/// A row's squared length, and its [ratio](Self::ratio). Neither is more than the true one.
#[derive(Clone, Copy)]
pub struct Lengths {
    pub square: f32,
    pub ratio: f32,
}

impl Lengths {
    /// Those of the row `centroid + residual`.
    pub fn of_row(residual: &[f32], centroid: &[f32]) -> Self {
        let square = floats::squared_error(residual, centroid, -1.0) * (1.0 - LENGTH_ROUNDING);
        let radius = floats::dot(residual, residual).sqrt() * (1.0 + LENGTH_ROUNDING);
        Self { square, ratio: Self::ratio(square, radius) }
    }

    /// A row's squared length over its distance from its centroid. A bundle is tested by the least of its
    /// rows' ratios, so a cluster's rows are stored in that order.
    pub fn ratio(square: f32, radius: f32) -> f32 {
        square / radius.max(NEGLIGIBLE_LENGTH)
    }
}

/// The lines of a plane for so many `lines` of rows. An odd number keeps the planes out of each other's
/// sets in the processor's cache.
fn stride(lines: usize) -> usize {
    lines | 1
}

/// A stored tile.
#[derive(Clone, Copy)]
pub struct Tile<'a> {
    /// For each line of rows, the upper half of the bits of each bundle's ratio.
    pub ratios: &'a [Bits],
    planes: &'a [Bits],
}

impl<'a> Tile<'a> {
    /// Views the tile of so many `lines` of rows, and so many `planes`.
    pub fn new(block: &'a Block, lines: usize, planes: usize) -> Result<Self, Damaged> {
        match block.array()?.split_at_checked(lines) {
            Some((ratios, signs)) if signs.len() == planes * stride(lines) => {
                Ok(Self { ratios, planes: signs })
            }
            _ => Err(Damaged::new("a tile of a sieve has the wrong size")),
        }
    }

    /// The planes of a query's `octets`.
    #[inline(always)]
    pub fn planes_of(self, octets: &'a [Octet; MAX_OCTETS]) -> Planes<'a> {
        Planes::new(self.planes, stride(self.ratios.len()), octets)
    }
}

/// A tile as it is built.
pub struct TileBuilder {
    block: Vec<Bits>,
    lines: usize,
    rows: usize,
    /// Those of the bundle that is not yet full.
    ratio: f32,
    signs: Vec<u16>,
}

impl TileBuilder {
    pub fn new(planes: usize, rows: usize) -> Self {
        let lines = rows.div_ceil(LINE_ROWS);
        let block = vec![Bits::default(); lines + planes * stride(lines)];
        Self { block, lines, rows: 0, ratio: f32::MAX, signs: vec![0; planes] }
    }

    /// Appends a row with this `ratio`, whose residual has these [`coordinates`](super::SignSpace::coordinates).
    pub fn push(&mut self, ratio: f32, coordinates: &[f32]) {
        self.ratio = self.ratio.min(ratio);
        floats::mark_negative(coordinates, 1 << (self.rows % BUNDLE_ROWS), &mut self.signs);
        self.rows += 1;
        if self.rows.is_multiple_of(BUNDLE_ROWS) {
            self.end_bundle();
        }
    }

    fn end_bundle(&mut self) {
        let (line, bundle) =
            ((self.rows - 1) / LINE_ROWS, (self.rows - 1) / BUNDLE_ROWS % LINE_BUNDLES);
        let (ratios, planes) = self.block.split_at_mut(self.lines);
        let ratio = std::mem::replace(&mut self.ratio, f32::MAX);
        ratios[line].bundles_mut()[bundle] = (ratio.to_bits() >> 16) as u16;
        for (plane, signs) in planes.chunks_exact_mut(stride(self.lines)).zip(&mut self.signs) {
            plane[line].bundles_mut()[bundle] = std::mem::take(signs);
        }
    }

    pub fn finish(mut self) -> Vec<Bits> {
        if !self.rows.is_multiple_of(BUNDLE_ROWS) {
            self.end_bundle();
        }
        self.block
    }
}
