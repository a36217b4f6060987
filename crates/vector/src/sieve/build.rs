//! Builds a sieve from the residuals that a segment's codes are made of, so that no row is rotated again.

use freshet_format::BlockWriter;
use zerocopy::IntoBytes;

use super::SignSpace;
use super::tile::{Lengths, SieveLayout, TILE_LINES, stride};
use crate::kernels::floats;
use crate::kernels::sift::{BUNDLE_ROWS, LINE_BUNDLES};
use crate::recycled::Recycled;

/// The sieve of some consecutive rows, bundle by bundle.
pub struct SieveBuilder {
    space: SignSpace,
    /// Each row's squared length.
    squares: Vec<f32>,
    /// For each bundle, the upper half of its ratio's bits, and then its part of each plane.
    bundles: Vec<u16>,
}

impl SieveBuilder {
    pub fn with_capacity(space: SignSpace, rows: usize) -> Self {
        let bundles = Vec::with_capacity(rows.div_ceil(BUNDLE_ROWS) * (1 + space.planes));
        Self { space, squares: Vec::with_capacity(rows), bundles }
    }

    /// Appends the row `centroid + residual`.
    pub fn push(&mut self, residual: &[f32], centroid: &[f32]) {
        let (place, planes) = (self.squares.len() % BUNDLE_ROWS, self.space.planes);
        if place == 0 {
            self.bundles.push(u16::MAX);
            self.bundles.resize(self.bundles.len() + planes, 0);
        }
        let (Lengths { square, ratio }, start) =
            (Lengths::of_row(residual, centroid), self.bundles.len() - planes);
        self.squares.push(square);
        self.bundles[start - 1] =
            self.bundles[start - 1].min((ratio.min(f32::MAX).to_bits() >> 16) as u16);
        let mut room = Recycled::default();
        floats::mark_negative(
            self.space.coordinates(residual, &mut room),
            1 << place,
            &mut self.bundles[start..],
        );
    }

    /// Appends the rows of another.
    pub fn append(&mut self, later: &Self) {
        assert!(
            self.squares.len().is_multiple_of(BUNDLE_ROWS),
            "only the last bundle may lack rows"
        );
        self.squares.extend(&later.squares);
        self.bundles.extend(&later.bundles);
    }

    /// Writes its tiles. Its clusters have these `centroids` and `starts`.
    pub fn write(
        self,
        centroids: &[Vec<f32>],
        starts: &[u32],
        writer: &mut BlockWriter,
    ) -> SieveLayout {
        let squares = || {
            starts.windows(2).map(|it| self.squares[it[0] as usize..it[1] as usize].iter().copied())
        };
        let tiles = self.bundles.chunks(TILE_LINES * LINE_BUNDLES * (1 + self.space.planes));
        SieveLayout {
            tiles: tiles.map(|bundles| writer.push(self.transpose(bundles).as_bytes())).collect(),
            centroid_squares: centroids.iter().map(|it| floats::dot(it, it)).collect(),
            least_squares: squares().map(|it| it.fold(f32::INFINITY, f32::min)).collect(),
            greatest_squares: squares().map(|it| it.fold(0.0, f32::max)).collect(),
            centroid_margins: Vec::new(),
        }
    }

    /// The tile of some `bundles`.
    fn transpose(&self, bundles: &[u16]) -> Vec<u16> {
        let bundles = bundles.chunks_exact(1 + self.space.planes);
        let lines = bundles.len().div_ceil(LINE_BUNDLES);
        let mut tile = vec![0; (lines + self.space.planes * stride(lines)) * LINE_BUNDLES];
        let (ratios, planes) = tile.split_at_mut(lines * LINE_BUNDLES);
        for (number, bundle) in bundles.enumerate() {
            ratios[number] = bundle[0];
            let planes = planes.chunks_exact_mut(stride(lines) * LINE_BUNDLES);
            planes.zip(&bundle[1..]).for_each(|(plane, &signs)| plane[number] = signs);
        }
        tile
    }
}
