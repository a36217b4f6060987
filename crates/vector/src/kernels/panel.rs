//! Finds the nearest of a few centroids for each of many rows, which is most of a build's work.
//!
//! On x86 the centroids are interleaved, so that each lane of a register sums one dot product
//! and no time goes on adding lanes together.

use super::batch::{Line, PANEL_ROWS, STEP_ROWS};
use super::simd::Simd;
use super::{Batch, CodeRows, Weights, Width};

pub struct Panel<'a> {
    simd: Simd,
    centroids: Batch<'a>,
    /// For each 16 centroids, each four bytes of their rows in turn. The last centroid fills gaps.
    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code, reason = "only x86 reads it"))]
    interleaved: Vec<Line>,
    scores: Vec<f32>,
}

impl<'a> Panel<'a> {
    /// How many rows [`Self::nearest`] takes.
    pub const ROWS: usize = PANEL_ROWS;

    /// Those of `centroids`, which are coded in whole bytes, that `options` lists: at least one.
    pub fn new(centroids: CodeRows<'a>, options: &[u32]) -> Self {
        Self::new_on(Simd::fastest(), centroids, options)
    }

    pub(super) fn new_on(simd: Simd, codes: CodeRows<'a>, options: &[u32]) -> Self {
        assert!(codes.shape.width == Width::Eight && !options.is_empty());
        let mut centroids = Batch::new(codes.shape);
        centroids.push(codes, options);
        let words = codes.shape.row_bytes() / 4;
        let mut interleaved = Vec::with_capacity(options.len().div_ceil(STEP_ROWS) * words);
        for first in (0..options.len()).step_by(STEP_ROWS) {
            let row =
                |lane| codes.row(options[(options.len() - 1).min(first + lane)]).as_chunks().0;
            let rows: [_; STEP_ROWS] = std::array::from_fn(|lane| &row(lane)[..words]);
            interleaved
                .extend((0..words).map(|word| Line(std::array::from_fn(|lane| rows[lane][word]))));
        }
        Self { simd, centroids, interleaved, scores: vec![0.0; options.len()] }
    }

    /// For each of `rows`, the place of the first option with the least score. No weight may be -128.
    pub fn nearest(&mut self, rows: &[Weights<'_>; Panel::ROWS]) -> [usize; Panel::ROWS] {
        let dimensions = self.centroids.shape.dimensions();
        assert!(rows.iter().all(|row| row.values.len() == dimensions));
        match self.simd {
            // SAFETY: the processor has AVX-512 with VNNI, and the lengths were just checked.
            #[cfg(target_arch = "x86_64")]
            Simd::Avx512 => unsafe { super::avx512::nearest(&self.interleaved, dimensions, rows) },
            // SAFETY: the processor has AVX2, and the lengths were just checked.
            #[cfg(target_arch = "x86_64")]
            Simd::Avx2 => unsafe { super::avx2::nearest(&self.interleaved, dimensions, rows) },
            _ => rows.map(|weights| {
                self.scores.fill(0.0);
                self.centroids.score_on(self.simd, weights, &mut self.scores);
                let least = self.scores.iter().copied().fold(f32::INFINITY, f32::min);
                self.scores.iter().position(|&score| score == least).unwrap_or(0)
            }),
        }
    }
}
