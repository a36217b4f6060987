//! Scoring with AVX2: a code fills whole registers if it can, and otherwise shares them with another.

use std::arch::x86_64::*;

use crate::kernels::batch::Batch;
use crate::kernels::layout::{LANE_BYTES, Weights};

const REGISTER_BYTES: usize = size_of::<__m256i>();

/// # Safety
/// `weights` must have a value for each dimension of the batch's shape, which has `FIELDS`.
#[target_feature(enable = "avx2")]
pub unsafe fn score<const FIELDS: usize>(
    batch: &mut Batch<'_>,
    weights: Weights<'_>,
    scores: &mut [f32],
) {
    // SAFETY: the caller vouches for the sizes.
    unsafe {
        // The usual codes of 128, 384 and 768 dimensions get loops of their own.
        match (FIELDS, batch.shape.code_bytes()) {
            (4, 32) => score_sized::<FIELDS, 32>(batch, weights, scores),
            (2, 64) => score_sized::<FIELDS, 64>(batch, weights, scores),
            (4 | 8, 96) => score_sized::<FIELDS, 96>(batch, weights, scores),
            _ => score_sized::<FIELDS, 0>(batch, weights, scores),
        }
    }
}

/// # Safety
/// As [`score`]. `BYTES` is the size of a code, or 0 for any size.
#[target_feature(enable = "avx2")]
unsafe fn score_sized<const FIELDS: usize, const BYTES: usize>(
    batch: &mut Batch<'_>,
    weights: Weights<'_>,
    scores: &mut [f32],
) {
    let size = batch.shape.code_bytes();
    let code_bytes = move || if BYTES == 0 { size } else { BYTES };
    batch.score_fours(code_bytes(), weights, scores, |[a, b, c, d]| {
        if FIELDS > 1 && code_bytes().is_multiple_of(REGISTER_BYTES) {
            // SAFETY: the caller vouches for the weights.
            let sum =
                |code| unsafe { wide_sums::<FIELDS>(code, weights.values.as_ptr(), code_bytes()) };
            let sums = _mm256_hadd_epi32(
                _mm256_hadd_epi32(sum(a), sum(b)),
                _mm256_hadd_epi32(sum(c), sum(d)),
            );
            let (low, high) = (_mm256_castsi256_si128(sums), _mm256_extracti128_si256::<1>(sums));
            return zerocopy::transmute!(_mm_add_epi32(low, high));
        }
        let mut sums = [_mm256_setzero_si256(); 2];
        for lane in 0..code_bytes() / LANE_BYTES {
            let at = lane * LANE_BYTES;
            for (sum, (low, high)) in sums.iter_mut().zip([(a, c), (b, d)]) {
                // SAFETY: each load ends within its code, or within that field's weights.
                let products = unsafe {
                    let (low, high) = (low.as_ptr().add(at), high.as_ptr().add(at));
                    let bytes = _mm256_loadu2_m128i(high.cast(), low.cast());
                    products::<FIELDS>(bytes, weights.values.as_ptr().add(at), code_bytes())
                };
                *sum = _mm256_add_epi32(*sum, products);
            }
        }
        let pairs = _mm256_hadd_epi32(sums[0], sums[1]);
        let (low, high) = (_mm256_castsi256_si128(pairs), _mm256_extracti128_si256::<1>(pairs));
        zerocopy::transmute!(_mm_hadd_epi32(low, high))
    });
}

/// Partial sums for a `code` of whole registers. Odd fields stay one field up until they are summed,
/// which halves the shifts. Nibbles would overflow there.
///
/// # Safety
/// The code must have `code_bytes`, and `weights` must have `FIELDS` values for each.
#[inline(always)]
unsafe fn wide_sums<const FIELDS: usize>(
    code: &[u8],
    weights: *const i8,
    code_bytes: usize,
) -> __m256i {
    let bits = 8 / FIELDS;
    let raised = if bits < 4 { bits } else { 0 };
    // SAFETY: each load ends within the code, or within that field's weights.
    unsafe {
        let mut total = _mm256_setzero_si256();
        for register in 0..code_bytes / REGISTER_BYTES {
            let at = register * REGISTER_BYTES;
            let bytes = _mm256_loadu_si256(code.as_ptr().add(at).cast());
            let mut sums = [_mm256_setzero_si256(); 2];
            for field in 0..FIELDS {
                let up = field % 2 * raised;
                let shifted =
                    _mm256_srl_epi16(bytes, _mm_cvtsi32_si128((field * bits - up) as i32));
                let values =
                    _mm256_and_si256(shifted, _mm256_set1_epi8((((1u32 << bits) - 1) << up) as i8));
                let weights = _mm256_loadu_si256(weights.add(field * code_bytes + at).cast());
                sums[field % 2] =
                    _mm256_add_epi16(sums[field % 2], _mm256_maddubs_epi16(values, weights));
            }
            let lowered = _mm256_sra_epi16(sums[1], _mm_cvtsi32_si128(raised as i32));
            let sum = _mm256_madd_epi16(_mm256_add_epi16(sums[0], lowered), _mm256_set1_epi16(1));
            total = _mm256_add_epi32(total, sum);
        }
        total
    }
}

/// Partial sums for one lane of two codes. Whole bytes go a nibble at a time, since `maddubs`
/// would saturate; sums of narrower fields stay below 2 * 2 * 15 * 128.
///
/// # Safety
/// `weights` must have a lane at each of `FIELDS` steps of `code_bytes`.
#[inline(always)]
unsafe fn products<const FIELDS: usize>(
    bytes: __m256i,
    weights: *const i8,
    code_bytes: usize,
) -> __m256i {
    // SAFETY: the caller vouches for the weights.
    unsafe {
        let bits = (8 / FIELDS).min(4);
        let mask = _mm256_set1_epi8((1 << bits) - 1);
        let mut sum = _mm256_setzero_si256();
        let mut high_nibbles = _mm256_setzero_si256();
        for part in 0..8 / bits {
            let weights = _mm_loadu_si128(weights.add(part % FIELDS * code_bytes).cast());
            let shifted = _mm256_srl_epi16(bytes, _mm_cvtsi32_si128((part * bits) as i32));
            let values = _mm256_and_si256(shifted, mask);
            let pairs = _mm256_maddubs_epi16(values, _mm256_broadcastsi128_si256(weights));
            if part < FIELDS {
                sum = _mm256_add_epi16(sum, pairs);
            } else {
                high_nibbles = _mm256_madd_epi16(pairs, _mm256_set1_epi16(16));
            }
        }
        _mm256_add_epi32(_mm256_madd_epi16(sum, _mm256_set1_epi16(1)), high_nibbles)
    }
}
