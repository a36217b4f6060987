//! Lines as two AVX2 registers.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::line::{Bits, Bounds, ByBundle, LAST_STEP, LINE_BUNDLES, Line, OnLines, STEPS};

#[target_feature(enable = "avx2,popcnt,bmi1")]
pub fn run<W: OnLines>(work: W) -> W::Output {
    work.run::<Halves>()
}

/// Only the function above and that for AVX-512 name it, so it is used only where there is AVX2.
#[derive(Clone, Copy)]
pub(super) struct Halves([__m256i; 2]);

impl Line for Halves {
    #[inline(always)]
    fn load(bits: &Bits) -> Self {
        Self(transmute!(*bits))
    }

    #[inline(always)]
    fn store(self, bits: &mut Bits) {
        *bits = transmute!(self.0);
    }

    #[inline(always)]
    fn splat(word: u32) -> Self {
        // SAFETY: the processor has AVX2.
        Self([unsafe { _mm256_set1_epi32(word.cast_signed()) }; 2])
    }

    #[inline(always)]
    fn xor(self, Self([low, high]): Self) -> Self {
        // SAFETY: the processor has AVX2.
        unsafe { Self([_mm256_xor_si256(self.0[0], low), _mm256_xor_si256(self.0[1], high)]) }
    }

    #[inline(always)]
    fn and(self, Self([low, high]): Self) -> Self {
        // SAFETY: the processor has AVX2.
        unsafe { Self([_mm256_and_si256(self.0[0], low), _mm256_and_si256(self.0[1], high)]) }
    }

    #[inline(always)]
    fn or(self, Self([low, high]): Self) -> Self {
        // SAFETY: the processor has AVX2.
        unsafe { Self([_mm256_or_si256(self.0[0], low), _mm256_or_si256(self.0[1], high)]) }
    }

    #[inline(always)]
    fn lacking(bytes: &ByBundle, bit: usize) -> Self {
        let [low, high]: [__m128i; 2] = transmute!(*bytes);
        // SAFETY: the processor has AVX2.
        unsafe {
            let widened = Self([_mm256_cvtepu8_epi16(low), _mm256_cvtepu8_epi16(high)]);
            let (Self([low, high]), zero) =
                (widened.and(Self::splat(0x1_0001 << bit)), _mm256_setzero_si256());
            Self([_mm256_cmpeq_epi16(low, zero), _mm256_cmpeq_epi16(high, zero)])
        }
    }

    #[inline(always)]
    fn steps(bounds: &Bounds, gaps: &[f32; LINE_BUNDLES], unit: f32) -> ByBundle {
        let [ratios, inverse_squares]: [[__m128i; 4]; 2] = transmute!(*bounds);
        let gaps: [__m256; 4] = transmute!(*gaps);
        // SAFETY: the processor has AVX2.
        unsafe {
            let mut steps = [_mm256_setzero_si256(); 4];
            for (at, steps) in steps.iter_mut().enumerate() {
                *steps = eight_steps(ratios[at], inverse_squares[at], gaps[at], unit);
            }
            let [a, b, c, d] = steps;
            // Packing works within each half of a register.
            let packed = _mm256_packus_epi16(_mm256_packus_epi32(a, b), _mm256_packus_epi32(c, d));
            transmute!(_mm256_permutevar8x32_epi32(
                packed,
                _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7)
            ))
        }
    }

    #[inline(always)]
    fn sum_occupied(self, steps: &ByBundle) -> (u32, u32) {
        // SAFETY: the processor has AVX2.
        unsafe {
            let zero = _mm256_setzero_si256();
            let bundles =
                _mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packs_epi16(self.0[0], self.0[1]));
            let empty = _mm256_cmpeq_epi8(bundles, zero);
            let [a, b, c, d]: [u64; 4] =
                transmute!(_mm256_sad_epu8(_mm256_andnot_si256(empty, transmute!(*steps)), zero));
            (_mm256_movemask_epi8(empty).count_zeros(), (a + b + c + d) as u32)
        }
    }

    #[inline(always)]
    fn look_up(table: &[u8; STEPS], steps: &ByBundle) -> ByBundle {
        let (parts, steps): ([__m128i; 4], __m256i) = (transmute!(*table), transmute!(*steps));
        // SAFETY: the processor has AVX2.
        unsafe {
            let mut found = [steps; 4];
            for (part, found) in found.iter_mut().enumerate() {
                *found = _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(parts[part]), steps);
            }
            // A blend goes by the top bit of each byte.
            let ([a, b, c, d], fifth, sixth) =
                (found, _mm256_slli_epi16::<3>(steps), _mm256_slli_epi16::<2>(steps));
            transmute!(_mm256_blendv_epi8(
                _mm256_blendv_epi8(a, b, fifth),
                _mm256_blendv_epi8(c, d, fifth),
                sixth
            ))
        }
    }
}

/// As `step_for` in the plain kernel. `min` and `max` give their second operand if either is NaN.
///
/// # Safety
/// The processor must have AVX2.
#[inline(always)]
unsafe fn eight_steps(
    ratios: __m128i,
    inverse_squares: __m128i,
    gaps: __m256,
    unit: f32,
) -> __m256i {
    // SAFETY: no memory is touched.
    unsafe {
        let ratios = _mm256_castsi256_ps(_mm256_slli_epi32::<16>(_mm256_cvtepu16_epi32(ratios)));
        let inverse_squares =
            _mm256_castsi256_ps(_mm256_slli_epi32::<16>(_mm256_cvtepu16_epi32(inverse_squares)));
        let (zero, one) = (_mm256_setzero_ps(), _mm256_set1_ps(1.0));
        let factors =
            _mm256_blendv_ps(one, inverse_squares, _mm256_cmp_ps::<_CMP_LT_OQ>(gaps, zero));
        let bounds = _mm256_mul_ps(ratios, _mm256_add_ps(one, _mm256_mul_ps(gaps, factors)));
        let needed = _mm256_max_ps(_mm256_mul_ps(_mm256_set1_ps(unit), bounds), zero);
        let raised = _mm256_add_ps(
            _mm256_min_ps(needed, _mm256_set1_ps(LAST_STEP.into())),
            _mm256_set1_ps(256.0),
        );
        _mm256_sub_epi32(_mm256_cvttps_epi32(raised), _mm256_set1_epi32(256))
    }
}
