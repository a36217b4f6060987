//! Scores a [`Batch`] with the kernel for its width of code and for this processor.

use super::batch::{Batch, STEP_ROWS};
use super::layout::{Weights, Width};
use super::simd::Simd;

impl Batch<'_> {
    /// Adds each row's score to its element of `scores`.
    pub fn score(&mut self, weights: Weights<'_>, scores: &mut [f32]) {
        crate::RowCounts::add(|counts| &mut counts.scored, scores.len());
        self.score_on(Simd::fastest(), weights, scores);
    }

    pub(super) fn score_on(&mut self, simd: Simd, weights: Weights<'_>, scores: &mut [f32]) {
        // The kernels' loads and stores rely on these.
        assert_eq!(weights.values.len(), self.shape.dimensions());
        assert_eq!(self.starts.len(), scores.len());
        self.prefetch();
        let padded = scores.len().next_multiple_of(STEP_ROWS).max(self.scales.len());
        self.scales.resize(padded, 0.0);
        match self.shape.width {
            Width::One => self.score_fields::<8>(simd, weights, scores),
            Width::Two => self.score_fields::<4>(simd, weights, scores),
            Width::Four => self.score_fields::<2>(simd, weights, scores),
            Width::Eight => self.score_fields::<1>(simd, weights, scores),
        }
    }

    fn score_fields<const FIELDS: usize>(
        &mut self,
        simd: Simd,
        weights: Weights<'_>,
        scores: &mut [f32],
    ) {
        match simd {
            Simd::Portable => self.score_fours(self.shape.code_bytes(), weights, scores, |codes| {
                codes.map(|code| portable_dot::<FIELDS>(weights.values, code))
            }),
            // SAFETY: the processor has dot products, and `score_on` checked the lengths.
            #[cfg(target_arch = "aarch64")]
            Simd::Neon => unsafe { super::neon::score::<FIELDS>(self, weights, scores) },
            // SAFETY: the processor has AVX2, and `score_on` checked the lengths.
            #[cfg(target_arch = "x86_64")]
            Simd::Avx2 => unsafe { super::avx2::score::<FIELDS>(self, weights, scores) },
            // SAFETY: the processor has AVX-512 with VNNI, and `score_on` checked the lengths.
            #[cfg(target_arch = "x86_64")]
            Simd::Avx512 => unsafe { super::avx512::score::<FIELDS>(self, weights, scores) },
        }
    }
}

#[inline(always)]
fn portable_dot<const FIELDS: usize>(weights: &[i8], code: &[u8]) -> i32 {
    let bits = 8 / FIELDS;
    let mut sum = 0i32;
    for field in 0..FIELDS {
        for (&byte, &weight) in code.iter().zip(&weights[field * code.len()..]) {
            let value = (byte >> (field * bits)) & (u8::MAX >> (8 - bits));
            sum = sum.wrapping_add(i32::from(value) * i32::from(weight));
        }
    }
    sum
}
