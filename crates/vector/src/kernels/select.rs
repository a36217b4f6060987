//! Kernels that turn a set of bits, or a test of scores, into a list of positions.

use super::bits::{count_bits, list_by_bytes, list_by_fours};
use super::floats::LANES;
use super::simd::Simd;
#[cfg(target_arch = "x86_64")]
use super::{avx2, avx512};

/// Appends `first` plus the position of each bit that is set in `words`.
pub fn list_bits(words: &[u64], first: u32, rows: &mut Vec<u32>) {
    list_bits_on(Simd::fastest(), words, first, rows);
}

/// The same, for a caller that knows their `count`.
pub fn list_counted_bits(words: &[u64], count: usize, first: u32, rows: &mut Vec<u32>) {
    list(Simd::fastest(), words, count, first, rows);
}

pub(super) fn list_bits_on(simd: Simd, words: &[u64], first: u32, rows: &mut Vec<u32>) {
    list(simd, words, count_bits(words), first, rows);
}

fn list(simd: Simd, words: &[u64], count: usize, first: u32, rows: &mut Vec<u32>) {
    let start = rows.len();
    rows.resize(start + count + LANES, 0);
    match simd {
        // SAFETY: the processor has AVX-512 with VBMI2, and with it POPCNT.
        #[cfg(target_arch = "x86_64")]
        Simd::Avx512 if std::is_x86_feature_detected!("avx512vbmi2") => unsafe {
            let is_sparse = count < 5 * words.len();
            let list = if is_sparse { avx512::list_sparse_bits } else { avx512::list_bits };
            list(words, first, &mut rows[start..]);
        },
        // SAFETY: the processor has AVX2, and with it POPCNT and BMI1.
        #[cfg(target_arch = "x86_64")]
        Simd::Avx2 | Simd::Avx512 if count < 4 * words.len() => unsafe {
            avx2::list_sparse_bits(words, first, &mut rows[start..]);
        },
        _ if count > 2 * words.len() => list_by_bytes(words, first, &mut rows[start..]),
        _ => list_by_fours(words, first, &mut rows[start..]),
    }
    rows.truncate(start + count);
}

/// Sets `places` to the indexes of the `scores` that are above `low` and at most `high`.
pub fn select(scores: &[f32], (low, high): (f32, f32), places: &mut Vec<u32>) {
    select_on(Simd::fastest(), scores, (low, high), places);
}

pub(super) fn select_on(
    simd: Simd,
    scores: &[f32],
    (low, high): (f32, f32),
    places: &mut Vec<u32>,
) {
    places.clear();
    // As much as the widest kernel needs, so that every processor allocates alike.
    places.reserve(scores.len().next_multiple_of(16));
    match simd {
        // SAFETY: the processor has AVX-512, and with it POPCNT.
        #[cfg(target_arch = "x86_64")]
        Simd::Avx512 => unsafe { avx512::select(scores, (low, high), places) },
        // SAFETY: the processor has AVX2.
        #[cfg(target_arch = "x86_64")]
        Simd::Avx2 => unsafe { avx2::select(scores, (low, high), places) },
        _ => {
            let within = |score: &f32| (low < *score) & (*score <= high);
            for (scores, first) in scores.chunks(16).zip((0..).step_by(16)) {
                if scores.iter().fold(false, |any, score| any | within(score)) {
                    places
                        .extend((first..).zip(scores).filter(|(_, s)| within(s)).map(|(at, _)| at));
                }
            }
        }
    }
}
