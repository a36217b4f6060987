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
    /// For each bundle, its two bounds, and then its part of each plane.
    bundles: Vec<u16>,
}

impl SieveBuilder {
    pub fn with_capacity(space: SignSpace, rows: usize) -> Self {
        let bundles = Vec::with_capacity(rows.div_ceil(BUNDLE_ROWS) * (2 + space.planes));
        Self { space, squares: Vec::with_capacity(rows), bundles }
    }

    /// Appends the row `centroid + residual`.
    pub fn push(&mut self, residual: &[f32], centroid: &[f32]) {
        let (place, planes) = (self.squares.len() % BUNDLE_ROWS, self.space.planes);
        if place == 0 {
            self.bundles.extend([u16::MAX, 0]);
            self.bundles.resize(self.bundles.len() + planes, 0);
        }
        let (lengths, start) = (Lengths::of_row(residual, centroid), self.bundles.len() - planes);
        self.squares.push(lengths.square);
        // Each is rounded so that it still holds.
        let ([ratio, inverse_square], bounds) =
            (lengths.bounds().map(f32::to_bits), &mut self.bundles[start - 2..]);
        bounds[0] = bounds[0].min((ratio >> 16) as u16);
        bounds[1] = bounds[1].max(inverse_square.div_ceil(1 << 16) as u16);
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
        let squares = starts
            .windows(2)
            .map(|it| self.squares[it[0] as usize..it[1] as usize].iter().copied());
        let tiles = self.bundles.chunks(TILE_LINES * LINE_BUNDLES * (2 + self.space.planes));
        SieveLayout {
            tiles: tiles.map(|bundles| writer.push(self.transpose(bundles).as_bytes())).collect(),
            centroid_squares: centroids.iter().map(|it| floats::dot(it, it)).collect(),
            greatest_squares: squares.map(|it| it.fold(0.0, f32::max)).collect(),
            centroid_margins: Vec::new(),
        }
    }

    /// The tile of some `bundles`.
    fn transpose(&self, bundles: &[u16]) -> Vec<u16> {
        let bundles = bundles.chunks_exact(2 + self.space.planes);
        let lines = bundles.len().div_ceil(LINE_BUNDLES);
        let mut tile = vec![0; (2 * lines + self.space.planes * stride(lines)) * LINE_BUNDLES];
        let (bounds, planes) = tile.split_at_mut(2 * lines * LINE_BUNDLES);
        for (number, bundle) in bundles.enumerate() {
            let place = number + number / LINE_BUNDLES * LINE_BUNDLES;
            (bounds[place], bounds[place + LINE_BUNDLES]) = (bundle[0], bundle[1]);
            let planes = planes.chunks_exact_mut(stride(lines) * LINE_BUNDLES);
            planes.zip(&bundle[2..]).for_each(|(plane, &signs)| plane[number] = signs);
        }
        tile
    }
}
