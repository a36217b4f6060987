//! Listing bits and selecting scores.

use std::arch::x86_64::*;

use crate::kernels::bits::{PLACES, list_by_fours};

/// See [`crate::kernels::list_bits`]. It visits only the bytes that have a bit. `rows` has room for them all, and 8 more.
#[target_feature(enable = "avx2,popcnt,bmi1")]
pub fn list_sparse_bits(words: &[u64], mut first: u32, rows: &mut [u32]) {
    let ((lines, rest), mut length) = (words.as_chunks::<8>(), 0);
    for line in lines {
        let ([low, high], bytes): ([__m256i; 2], &[u8; 64]) =
            (zerocopy::transmute!(*line), zerocopy::transmute_ref!(line));
        let empty = |half| {
            u64::from(_mm256_movemask_epi8(_mm256_cmpeq_epi8(half, _mm256_setzero_si256())) as u32)
        };
        let mut occupied = !(empty(low) | empty(high) << 32);
        while occupied != 0 {
            let place = occupied.trailing_zeros();
            let byte = bytes[place as usize];
            let places = _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(i64::from_le_bytes(
                PLACES[usize::from(byte)],
            )));
            let eight: [u32; 8] = zerocopy::transmute!(_mm256_add_epi32(
                places,
                _mm256_set1_epi32(first.wrapping_add(8 * place) as i32)
            ));
            rows[length..length + 8].copy_from_slice(&eight);
            length += byte.count_ones() as usize;
            occupied &= occupied - 1;
        }
        first = first.wrapping_add(8 * 64);
    }
    list_by_fours(rest, first, &mut rows[length..]);
}

/// See [`crate::kernels::select()`].
#[target_feature(enable = "avx2")]
pub fn select(scores: &[f32], (low, high): (f32, f32), places: &mut Vec<u32>) {
    for (scores, first) in scores.chunks(64).zip((0..).step_by(64)) {
        let (eights, rest) = scores.as_chunks::<8>();
        let is_within = |score: f32| (low < score) & (score <= high);
        let mut word = rest.iter().rev().fold(0, |word, &it| word << 1 | u64::from(is_within(it)));
        for &eight in eights.iter().rev() {
            let eight: __m256 = zerocopy::transmute!(eight);
            let above = _mm256_cmp_ps::<_CMP_GT_OQ>(eight, _mm256_set1_ps(low));
            let below = _mm256_cmp_ps::<_CMP_LE_OQ>(eight, _mm256_set1_ps(high));
            word = word << 8 | _mm256_movemask_ps(_mm256_and_ps(above, below)) as u64;
        }
        while word != 0 {
            places.push(first + word.trailing_zeros());
            word &= word - 1;
        }
    }
}
