//! Finds the nearest of a few centroids for each of many rows, which is most of a build's work.
//!
//! On x86 the centroids are interleaved, so that each lane of a register sums one dot product
//! and no time goes on adding lanes together.

use super::batch::{Line, Offsets, PANEL_ROWS, STEP_ROWS};
use super::simd::Simd;
use super::{Batch, CodeRows, Weights, Width};

pub struct Panel<'a> {
    simd: Simd,
    codes: CodeRows<'a>,
    options: Vec<u32>,
    /// For each 16 centroids, each four bytes of their rows in turn. The last centroid fills gaps.
    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code, reason = "only x86 reads it"))]
    interleaved: Vec<Line>,
}

impl<'a> Panel<'a> {
    /// How many rows [`Self::nearest`] takes.
    pub const ROWS: usize = PANEL_ROWS;

    /// Those of `centroids` that `options` lists: at least one.
    pub fn new(centroids: CodeRows<'a>, options: &[u32]) -> Self {
        Self::new_on(Simd::fastest(), centroids, options)
    }

    pub(super) fn new_on(simd: Simd, codes: CodeRows<'a>, options: &[u32]) -> Self {
        assert!(!options.is_empty());
        let interleaved = match codes.shape.width {
            _ if !cfg!(target_arch = "x86_64") => Vec::new(),
            Width::Eight => interleave(options.len(), |place| codes.row(options[place])),
            _ => {
                let rows = Vec::from_iter(options.iter().map(|row| in_whole_bytes(codes, *row)));
                interleave(rows.len(), |place| &rows[place])
            }
        };
        Self { simd, codes, options: options.to_vec(), interleaved }
    }

    /// For each of `rows`, the place of the first option with the least score. No weight may be -128.
    pub fn nearest(&self, rows: &[Weights<'_>; Panel::ROWS]) -> [usize; Panel::ROWS] {
        let none = Offsets { added: [0.0; Panel::ROWS], least: f32::NEG_INFINITY };
        self.measure_nearest(rows, &none).map(|(place, _)| place)
    }

    /// The same by distance, and with that. It has the very bits that [`Batch::score`] would give.
    pub fn measure_nearest(
        &self,
        rows: &[Weights<'_>; Panel::ROWS],
        offsets: &Offsets,
    ) -> [(usize, f32); Panel::ROWS] {
        let dimensions = self.codes.shape.dimensions();
        assert!(rows.iter().all(|row| row.values.len() == dimensions));
        match self.simd {
            // SAFETY: the processor has AVX-512 with VNNI, and the lengths were just checked.
            #[cfg(target_arch = "x86_64")]
            Simd::Avx512 => unsafe {
                super::avx512::nearest(&self.interleaved, dimensions, rows, offsets)
            },
            // SAFETY: the processor has AVX2, and the lengths were just checked.
            #[cfg(target_arch = "x86_64")]
            Simd::Avx2 => unsafe {
                super::avx2::nearest(&self.interleaved, dimensions, rows, offsets)
            },
            _ => {
                let (mut batch, mut scores) = (Batch::new(self.codes.shape), Vec::new());
                batch.push(self.codes, &self.options);
                std::array::from_fn(|index| {
                    scores.clear();
                    scores.resize(self.options.len(), offsets.added[index]);
                    batch.score_on(self.simd, rows[index], &mut scores);
                    let least = scores.iter().copied().fold(f32::INFINITY, f32::min);
                    let least = least.max(offsets.least);
                    (scores.iter().position(|&score| score <= least).unwrap_or(0), least)
                })
            }
        }
    }
}

fn interleave<'r>(count: usize, row: impl Fn(usize) -> &'r [u8]) -> Vec<Line> {
    let words = row(0).len() / 4;
    let mut lines = Vec::with_capacity(count.div_ceil(STEP_ROWS) * words);
    for first in (0..count).step_by(STEP_ROWS) {
        let rows: [_; STEP_ROWS] =
            std::array::from_fn(|lane| &row((count - 1).min(first + lane)).as_chunks().0[..words]);
        lines.extend((0..words).map(|word| Line(std::array::from_fn(|lane| rows[lane][word]))));
    }
    lines
}

/// The `row` with a byte for each field, which stands for the same odd number.
fn in_whole_bytes(codes: CodeRows<'_>, row: u32) -> Vec<u8> {
    let (width, (code, factors)) =
        (codes.shape.width, codes.row(row).split_at(codes.shape.code_bytes()));
    let top = width.top() as u8;
    let field = |shift| code.iter().map(move |byte| (byte >> shift & top) + (u8::MAX - top) / 2);
    (0..8).step_by(width as usize).flat_map(field).chain(factors.iter().copied()).collect()
}
