//! One pass of a rotation.

use std::arch::x86_64::*;

use zerocopy::transmute;

/// See [`crate::kernels::floats::signed_hadamard`]. There are at least 64 `values`, which take their first
/// six steps in registers.
#[target_feature(enable = "avx2")]
pub fn signed_hadamard(values: &mut [f32], word: impl Fn(usize) -> u64) {
    let scale = _mm256_set1_ps(1.0 / (values.len() as f32).sqrt());
    let (negated, registers) =
        (_mm256_sub_ps(_mm256_setzero_ps(), scale), values.as_chunks_mut::<8>().0);
    for (number, block) in registers.as_chunks_mut::<8>().0.iter_mut().enumerate() {
        let (mut eight, signs): ([__m256; 8], _) = (transmute!(*block), word(number));
        for (place, values) in eight.iter_mut().enumerate() {
            let half = _mm256_set1_epi32((signs >> (place / 4 * 32)) as i32);
            let shifts = _mm256_sub_epi32(
                _mm256_setr_epi32(31, 30, 29, 28, 27, 26, 25, 24),
                _mm256_set1_epi32(place as i32 % 4 * 8),
            );
            let factors = _mm256_blendv_ps(
                scale,
                negated,
                _mm256_castsi256_ps(_mm256_sllv_epi32(half, shifts)),
            );
            *values = within_register(_mm256_mul_ps(*values, factors));
        }
        let pair = |low, high| (_mm256_add_ps(low, high), _mm256_sub_ps(low, high));
        let [a, b, c, d, e, f, g, h] = eight;
        let ((a, b), (c, d), (e, f), (g, h)) = (pair(a, b), pair(c, d), pair(e, f), pair(g, h));
        let ((a, c), (b, d), (e, g), (f, h)) = (pair(a, c), pair(b, d), pair(e, g), pair(f, h));
        let ((a, e), (b, f), (c, g), (d, h)) = (pair(a, e), pair(b, f), pair(c, g), pair(d, h));
        *block = transmute!([a, b, c, d, e, f, g, h]);
    }
    let mut stride = 8;
    while stride < registers.len() {
        for pair in registers.chunks_exact_mut(2 * stride) {
            let (low, high) = pair.split_at_mut(stride);
            for (low, high) in low.iter_mut().zip(high) {
                let (a, b): (__m256, __m256) = (transmute!(*low), transmute!(*high));
                (*low, *high) = (transmute!(_mm256_add_ps(a, b)), transmute!(_mm256_sub_ps(a, b)));
            }
        }
        stride *= 2;
    }
}

/// The steps between values that are one, two and four places apart.
#[inline]
#[target_feature(enable = "avx2")]
fn within_register(values: __m256) -> __m256 {
    let step = |values, partners, signs: [f32; 8]| {
        _mm256_add_ps(partners, _mm256_xor_ps(values, transmute!(signs)))
    };
    let (p, n) = (0.0, -0.0);
    let values = step(values, _mm256_permute_ps::<0b10_11_00_01>(values), [p, n, p, n, p, n, p, n]);
    let values = step(values, _mm256_permute_ps::<0b01_00_11_10>(values), [p, p, n, n, p, p, n, n]);
    step(values, _mm256_permute2f128_ps::<1>(values, values), [p, p, p, p, n, n, n, n])
}
