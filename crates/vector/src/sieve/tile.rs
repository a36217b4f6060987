//! How a sieve is stored: in *tiles*, each a block that covers [`TILE_ROWS`] consecutive rows.
//!
//! A tile starts with the [`Bounds`] of its bundles of rows. Then comes a *plane* for each coordinate: the
//! bitmap of the rows that are negative there.

use freshet_format::{Block, BlockRef, Damaged};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use crate::codes::NEGLIGIBLE_LENGTH;
use crate::kernels::sift::{BUNDLE_ROWS, Bits, LINE_BUNDLES, LINE_ROWS};
use crate::kernels::{CodeLayout, floats, prefetch};

/// A plane then has 4 KiB. Shorter ones come from memory a quarter slower.
const TILE_LINES: usize = 64;
pub const TILE_ROWS: u32 = (TILE_LINES * LINE_ROWS) as u32;
/// Only the first so many coordinates have planes. More give a query larger ones to choose, and take memory.
pub const MAX_SIGN_PLANES: usize = 512;
/// The bounds of one line of rows take this many lines.
const BOUND_LINES: usize = 3;
/// Covers the rounding of a row's lengths.
const LENGTH_ROUNDING: f32 = 1e-4;

/// What a directory says of a segment's sieve.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SieveLayout {
    pub tiles: Vec<BlockRef>,
    /// The squared length of each cluster's centroid, as it is coded, and its [margin](super::centroid_margin).
    pub centroid_squares: Vec<f32>,
    pub centroid_margins: Vec<f32>,
}

/// How many coordinates have planes, beside codes of this `shape`.
pub fn sign_planes(shape: CodeLayout) -> usize {
    shape.dimensions().min(MAX_SIGN_PLANES)
}

/// The lines of a plane for so many `lines` of rows. An odd number keeps the planes out of each other's
/// sets in the processor's cache.
fn stride(lines: usize) -> usize {
    lines | 1
}

/// For the rows of one bundle, a lower bound on `(n + gap) / r` at any `gap` where that is positive.
/// Here `n` is a row's squared length, and `r` its distance from its centroid.
#[derive(Clone, Copy)]
pub struct Bounds {
    /// The least `n / r`.
    ratio: f32,
    /// The least `1 / r`.
    inverse_radius: f32,
    /// The greatest `1 / n`.
    inverse_square: f32,
}

impl Bounds {
    const OF_NO_ROW: Self = Self { ratio: f32::MAX, inverse_radius: f32::MAX, inverse_square: 0.0 };

    /// A bound is tightest if its rows are alike in this. So a cluster's rows are stored in its order.
    pub fn ratio(square: f32, radius: f32) -> f32 {
        square / radius.max(NEGLIGIBLE_LENGTH)
    }

    fn include(&mut self, square: f32, radius: f32) {
        let (square, radius) = (square * (1.0 - LENGTH_ROUNDING), radius * (1.0 + LENGTH_ROUNDING));
        self.ratio = self.ratio.min(Self::ratio(square, radius));
        self.inverse_radius = self.inverse_radius.min(Self::ratio(1.0, radius));
        self.inverse_square = self.inverse_square.max(1.0 / square);
    }

    /// Each is stored as the upper half of its bits, rounded so that the bound holds.
    fn pack(self) -> [u16; BOUND_LINES] {
        let rounded_up = self.inverse_square.to_bits() + u32::from(u16::MAX);
        [self.ratio.to_bits(), self.inverse_radius.to_bits(), rounded_up]
            .map(|it| (it >> 16) as u16)
    }

    /// The bound. It is NaN or negative if there is none.
    #[inline(always)]
    pub fn at(self, gap: f32) -> f32 {
        // Every field is used whatever the sign, or only AVX-512 could vectorise this.
        let (above, below) = if gap > 0.0 { (gap, 0.0) } else { (0.0, gap) };
        self.ratio * (1.0 + below * self.inverse_square) + above * self.inverse_radius
    }
}

/// A stored tile.
#[derive(Clone, Copy)]
pub struct Tile<'a> {
    bounds: &'a [[Bits; BOUND_LINES]],
    planes: &'a [Bits],
}

impl<'a> Tile<'a> {
    /// Views the tile of so many `lines` of rows, whose codes have this `shape`.
    pub fn new(block: &'a Block, lines: usize, shape: CodeLayout) -> Result<Self, Damaged> {
        match block.array()?.split_at_checked(BOUND_LINES * lines) {
            Some((bounds, planes)) if planes.len() == sign_planes(shape) * stride(lines) => {
                Ok(Self { bounds: bounds.as_chunks().0, planes })
            }
            _ => Err(Damaged::new("a tile of a sieve has the wrong size")),
        }
    }

    /// Starts to load the bounds of a `line` into the processor's cache, if there is one.
    #[inline(always)]
    pub fn prefetch_bounds(self, line: usize) {
        self.bounds.get(line).inspect(|bounds| prefetch(bounds.as_bytes()));
    }

    /// The bounds of each bundle of one `line`.
    #[inline(always)]
    pub fn bounds_of(self, line: usize) -> impl Fn(usize) -> Bounds {
        let packed = &self.bounds[line];
        move |bundle| {
            let value =
                |field: usize| f32::from_bits(u32::from(packed[field].bundles()[bundle]) << 16);
            Bounds { ratio: value(0), inverse_radius: value(1), inverse_square: value(2) }
        }
    }

    /// The planes, from one `line` of the first on.
    #[inline(always)]
    pub fn signs_of(self, line: usize) -> &'a [Bits] {
        &self.planes[line..]
    }

    /// The lines of each plane.
    pub fn stride(self) -> u16 {
        const { assert!(MAX_SIGN_PLANES * (TILE_LINES | 1) <= u16::MAX as usize) };
        stride(self.bounds.len()) as u16
    }
}

/// A tile as it is built.
pub struct TileBuilder {
    block: Vec<Bits>,
    lines: usize,
    rows: usize,
    /// Those of the bundle that is not yet full.
    bounds: Bounds,
    signs: Vec<u16>,
}

impl TileBuilder {
    pub fn new(shape: CodeLayout, rows: usize) -> Self {
        let (lines, signs) = (rows.div_ceil(LINE_ROWS), vec![0; sign_planes(shape)]);
        let block = vec![Bits::default(); BOUND_LINES * lines + signs.len() * stride(lines)];
        Self { block, lines, rows: 0, bounds: Bounds::OF_NO_ROW, signs }
    }

    /// Appends the row `centroid + residual`, and returns the length of the residual.
    pub fn push(&mut self, residual: &[f32], centroid: &[f32]) -> f32 {
        let square = floats::squared_error(residual, centroid, -1.0);
        let radius = floats::dot(residual, residual).sqrt();
        self.bounds.include(square, radius);
        floats::mark_negative(residual, 1 << (self.rows % BUNDLE_ROWS), &mut self.signs);
        self.rows += 1;
        if self.rows.is_multiple_of(BUNDLE_ROWS) {
            self.end_bundle();
        }
        radius
    }

    fn end_bundle(&mut self) {
        let (line, bundle) =
            ((self.rows - 1) / LINE_ROWS, (self.rows - 1) / BUNDLE_ROWS % LINE_BUNDLES);
        let (bounds, planes) = self.block.split_at_mut(BOUND_LINES * self.lines);
        let packed = std::mem::replace(&mut self.bounds, Bounds::OF_NO_ROW).pack();
        for (field, value) in bounds[BOUND_LINES * line..].iter_mut().zip(packed) {
            field.bundles_mut()[bundle] = value;
        }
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
