//! How a sieve is stored: in *tiles*, each a block that covers [`TILE_ROWS`] consecutive rows.
//!
//! A tile starts with the [`Bounds`] of its bundles of rows. Then comes a *plane* for each
//! coordinate: the bitmap of the rows that are negative there.

use freshet_format::{Block, BlockRef, Damaged};
use serde::{Deserialize, Serialize};

use crate::codes::NEGLIGIBLE_LENGTH;
use crate::kernels::floats;
use crate::kernels::sift::{Bits, Bounds, LINE_ROWS, MAX_OCTETS, Octet, Planes};

/// A plane then has 4 KiB. Shorter ones come from memory a quarter slower.
pub const TILE_LINES: usize = 64;
pub const TILE_ROWS: u32 = (TILE_LINES * LINE_ROWS) as u32;
/// Covers the rounding of a row's lengths.
const LENGTH_ROUNDING: f32 = 1e-4;

/// What a directory says of a segment's sieve.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SieveLayout {
    pub tiles: Vec<BlockRef>,
    /// The squared length of each cluster's centroid, as it is coded.
    pub centroid_squares: Vec<f32>,
    /// The greatest [squared length](Lengths) among each cluster's rows.
    #[serde(default)]
    pub greatest_squares: Vec<f32>,
    /// A sieve without a second rotation has these in place of those. No search reads such a sieve.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub centroid_margins: Vec<f32>,
}

impl SieveLayout {
    /// The arrays that have a number for each cluster.
    pub fn by_cluster(&self) -> [&[f32]; 2] {
        [&self.centroid_squares, &self.greatest_squares]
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

    /// The [`Bounds`] that it would have alone.
    pub fn bounds(self) -> [f32; 2] {
        [self.ratio.min(f32::MAX), 1.0 / self.square]
    }

    /// A row's squared length over its distance from its centroid. A bundle is tested by the least of its
    /// rows' ratios, so a cluster's rows are stored in that order.
    pub fn ratio(square: f32, radius: f32) -> f32 {
        square / radius.max(NEGLIGIBLE_LENGTH)
    }
}

/// The lines of a plane for so many `lines` of rows. An odd number keeps the planes out of each other's
/// sets in the processor's cache.
pub fn stride(lines: usize) -> usize {
    lines | 1
}

/// A stored tile.
#[derive(Clone, Copy)]
pub struct Tile<'a> {
    pub bounds: &'a [Bounds],
    planes: &'a [Bits],
}

impl<'a> Tile<'a> {
    /// Views the tile of so many `lines` of rows, and so many `planes`.
    pub fn new(block: &'a Block, lines: usize, planes: usize) -> Result<Self, Damaged> {
        match block.array()?.split_at_checked(2 * lines) {
            Some((bounds, signs)) if signs.len() == planes * stride(lines) => {
                Ok(Self { bounds: bounds.as_chunks().0, planes: signs })
            }
            _ => Err(Damaged::new("a tile of a sieve has the wrong size")),
        }
    }

    /// The planes of a query's `octets`.
    #[inline(always)]
    pub fn planes_of(self, octets: &'a [Octet; MAX_OCTETS]) -> Planes<'a> {
        Planes::new(self.planes, stride(self.bounds.len()), octets)
    }
}
