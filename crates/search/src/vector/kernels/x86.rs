//! Integer dot products of four codes at a time, for x86-64.

use std::arch::x86_64::*;

use super::{CodeRows, LANE_BYTES, LINE_BYTES, Weights};

/// # Safety
/// The code size must be a multiple of [`LANE_BYTES`], with `FIELDS` weights for each byte.
#[target_feature(enable = "avx512f,avx512bw,avx512vl,avx512vnni")]
pub unsafe fn score_avx512<const FIELDS: usize>(
    codes: &CodeRows<'_>,
    weights: Weights<'_>,
    rows: &[u32],
    scores: &mut [f32],
) {
    let values = weights.values;
    // SAFETY: the caller vouches for the sizes, and `wide_dots` gets only whole cache lines.
    unsafe {
        match codes.code_bytes {
            // A constant size unrolls the loops and keeps the weights in registers.
            LINE_BYTES => CodeRows { code_bytes: LINE_BYTES, ..*codes }.score_with(
                weights,
                rows,
                scores,
                |four| wide_dots::<FIELDS>(values, four),
            ),
            128 => {
                CodeRows { code_bytes: 128, ..*codes }
                    .score_with(weights, rows, scores, |four| wide_dots::<FIELDS>(values, four))
            }
            bytes if bytes.is_multiple_of(LINE_BYTES) => {
                codes.score_with(weights, rows, scores, |four| wide_dots::<FIELDS>(values, four));
            }
            _ => codes.score_with(weights, rows, scores, |four| lane_dots::<FIELDS>(values, four)),
        }
    }
}

/// A register for each code.
///
/// # Safety
/// As [`score_avx512`], and the code size must be a multiple of [`LINE_BYTES`].
#[inline(always)]
unsafe fn wide_dots<const FIELDS: usize>(weights: &[i8], codes: [&[u8]; 4]) -> [i32; 4] {
    let code_bytes = codes[0].len();
    // SAFETY: each load ends within its code, or within that field's weights.
    unsafe {
        let mut sums = [_mm512_setzero_si512(); 4];
        for line in 0..code_bytes / LINE_BYTES {
            let at = line * LINE_BYTES;
            for (sum, code) in sums.iter_mut().zip(codes) {
                let bytes = _mm512_loadu_si512(code.as_ptr().add(at).cast());
                for field in 0..FIELDS {
                    let weights = weights.as_ptr().add(field * code_bytes + at);
                    let weights = _mm512_loadu_si512(weights.cast());
                    *sum = _mm512_dpbusd_epi32(*sum, field_of::<FIELDS>(bytes, field), weights);
                }
            }
        }
        let [a, b, c, d] = sums;
        let ab = _mm512_add_epi32(_mm512_unpacklo_epi32(a, b), _mm512_unpackhi_epi32(a, b));
        let cd = _mm512_add_epi32(_mm512_unpacklo_epi32(c, d), _mm512_unpackhi_epi32(c, d));
        let all = _mm512_add_epi32(_mm512_unpacklo_epi64(ab, cd), _mm512_unpackhi_epi64(ab, cd));
        let half = _mm512_extracti64x4_epi64::<1>(all);
        add_halves(_mm256_add_epi32(_mm512_castsi512_si256(all), half))
    }
}

/// A quarter of one register for each code, which wastes nothing on short codes.
///
/// # Safety
/// As [`score_avx512`].
#[inline(always)]
unsafe fn lane_dots<const FIELDS: usize>(weights: &[i8], codes: [&[u8]; 4]) -> [i32; 4] {
    let code_bytes = codes[0].len();
    // SAFETY: each load ends within its code, or within that field's weights.
    unsafe {
        let mut sums = [_mm512_setzero_si512(); 2];
        for lane in 0..code_bytes / LANE_BYTES {
            let at = lane * LANE_BYTES;
            let load = |code: &[u8]| _mm_loadu_si128(code.as_ptr().add(at).cast());
            let bytes = _mm512_castsi128_si512(load(codes[0]));
            let bytes = _mm512_inserti32x4::<1>(bytes, load(codes[1]));
            let bytes = _mm512_inserti32x4::<2>(bytes, load(codes[2]));
            let bytes = _mm512_inserti32x4::<3>(bytes, load(codes[3]));
            for field in 0..FIELDS {
                let weights = weights.as_ptr().add(field * code_bytes + at);
                let weights = _mm512_broadcast_i32x4(_mm_loadu_si128(weights.cast()));
                let sum = &mut sums[field % 2];
                *sum = _mm512_dpbusd_epi32(*sum, field_of::<FIELDS>(bytes, field), weights);
            }
        }
        let sum = _mm512_add_epi32(sums[0], sums[1]);
        let sum = _mm512_add_epi32(sum, _mm512_shuffle_epi32::<0b01_00_11_10>(sum));
        let sum = _mm512_add_epi32(sum, _mm512_shuffle_epi32::<0b10_11_00_01>(sum));
        let firsts = _mm512_permutexvar_epi32(_mm512_set4_epi32(12, 8, 4, 0), sum);
        zerocopy::transmute!(_mm512_castsi512_si128(firsts))
    }
}

/// # Safety
/// The processor must have AVX-512.
#[inline(always)]
unsafe fn field_of<const FIELDS: usize>(bytes: __m512i, field: usize) -> __m512i {
    let bits = 8 / FIELDS;
    // SAFETY: no memory is touched.
    unsafe {
        let shifted = _mm512_srl_epi16(bytes, _mm_cvtsi32_si128((field * bits) as i32));
        _mm512_and_si512(shifted, _mm512_set1_epi8((u8::MAX >> (8 - bits)) as i8))
    }
}

/// # Safety
/// As [`score_avx512`].
#[target_feature(enable = "avx2")]
pub unsafe fn score_avx2<const FIELDS: usize>(
    codes: &CodeRows<'_>,
    weights: Weights<'_>,
    rows: &[u32],
    scores: &mut [f32],
) {
    let code_bytes = codes.code_bytes;
    codes.score_with(weights, rows, scores, |[a, b, c, d]| {
        let mut sums = [_mm256_setzero_si256(); 2];
        for lane in 0..code_bytes / LANE_BYTES {
            let at = lane * LANE_BYTES;
            for (sum, (low, high)) in sums.iter_mut().zip([(a, c), (b, d)]) {
                // SAFETY: each load ends within its code, or within that field's weights.
                let products = unsafe {
                    let (low, high) = (low.as_ptr().add(at), high.as_ptr().add(at));
                    let bytes = _mm256_loadu2_m128i(high.cast(), low.cast());
                    products::<FIELDS>(bytes, weights.values.as_ptr().add(at), code_bytes)
                };
                *sum = _mm256_add_epi32(*sum, products);
            }
        }
        let pairs = _mm256_hadd_epi32(sums[0], sums[1]);
        let (low, high) = (_mm256_castsi256_si128(pairs), _mm256_extracti128_si256::<1>(pairs));
        zerocopy::transmute!(_mm_hadd_epi32(low, high))
    });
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

/// # Safety
/// The processor must have AVX2.
#[inline(always)]
unsafe fn add_halves(sums: __m256i) -> [i32; 4] {
    // SAFETY: no memory is touched.
    let sums =
        unsafe { _mm_add_epi32(_mm256_castsi256_si128(sums), _mm256_extracti128_si256::<1>(sums)) };
    zerocopy::transmute!(sums)
}

/// Appends `first` plus the position of each bit that is set in `words`.
#[target_feature(enable = "avx512f,popcnt")]
pub fn list_bits(words: &[u64], first: u32, rows: &mut Vec<u32>) {
    const LANES: usize = 16;
    let count: usize = words.iter().map(|word| word.count_ones() as usize).sum();
    rows.reserve(count + LANES);
    let lanes = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
    let mut length = rows.len();
    for (index, &word) in words.iter().enumerate().filter(|(_, word)| **word != 0) {
        for bit in (0..64).step_by(LANES) {
            let mask = (word >> bit) as u16;
            let start = _mm512_set1_epi32(first.wrapping_add((index * 64 + bit) as u32) as i32);
            let packed = _mm512_maskz_compress_epi32(mask, _mm512_add_epi32(start, lanes));
            // SAFETY: there is room for every set bit and for one whole register more.
            unsafe { _mm512_storeu_si512(rows.as_mut_ptr().add(length).cast(), packed) };
            length += mask.count_ones() as usize;
        }
    }
    // SAFETY: the stores above initialised each element up to here.
    unsafe { rows.set_len(length) };
}
