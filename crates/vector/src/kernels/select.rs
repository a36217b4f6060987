//! Kernels that turn a set of bits, or a test of scores, into a list of positions.

use super::floats::LANES;
use super::simd::{Simd, vectorised};
#[cfg(target_arch = "x86_64")]
use super::{avx2, avx512};

/// Appends `first` plus the position of each bit that is set in `words`.
pub fn list_bits(words: &[u64], first: u32, rows: &mut Vec<u32>) {
    list_bits_on(Simd::fastest(), words, first, rows);
}

pub(super) fn list_bits_on(simd: Simd, words: &[u64], first: u32, rows: &mut Vec<u32>) {
    let (start, count) = (rows.len(), count_bits(words));
    rows.resize(start + count + LANES, 0);
    match simd {
        // SAFETY: the processor has AVX-512 with VBMI2, and with it POPCNT.
        #[cfg(target_arch = "x86_64")]
        Simd::Avx512 if std::is_x86_feature_detected!("avx512vbmi2") => unsafe {
            avx512::list_bits(words, first, &mut rows[start..]);
        },
        // SAFETY: the processor has AVX2, and with it POPCNT and BMI1.
        #[cfg(target_arch = "x86_64")]
        Simd::Avx2 | Simd::Avx512 if count < 6 * words.len() => unsafe {
            avx2::list_sparse_bits(words, first, &mut rows[start..]);
        },
        _ if count > 2 * words.len() => list_by_bytes(words, first, &mut rows[start..]),
        _ => list_by_fours(words, first, &mut rows[start..]),
    }
    rows.truncate(start + count);
}

/// The places of the bits that are set in each byte, and then zeros.
pub(super) static PLACES: [[u8; 8]; 256] = {
    let (mut places, mut byte) = ([[0; 8]; 256], 0);
    while byte < places.len() {
        let (mut rest, mut count) = (byte, 0);
        while rest != 0 {
            places[byte][count] = rest.trailing_zeros() as u8;
            (rest, count) = (rest & (rest - 1), count + 1);
        }
        byte += 1;
    }
    places
};

vectorised! {
    /// See [`list_bits`]. It has no branch, and takes the same time however many bits are set.
    pub fn list_by_bytes(words: &[u64], first: u32, rows: &mut [u32]) {
        let (mut first, mut length) = (first, 0);
        for word in words {
            for byte in word.to_le_bytes() {
                let (places, mut eight) = (&PLACES[usize::from(byte)], [first; 8]);
                for lane in 0..8 {
                    eight[lane] = eight[lane].wrapping_add(places[lane].into());
                }
                rows[length..length + 8].copy_from_slice(&eight);
                (first, length) = (first.wrapping_add(8), length + byte.count_ones() as usize);
            }
        }
    }

    /// How many bits are set.
    pub fn count_bits(words: &[u64]) -> usize {
        words.iter().fold(0usize, |count, word| count.wrapping_add(word.count_ones() as usize))
    }

    /// See [`list_bits`]. Four steps are usually enough for a word, so the branch is predictable.
    pub fn list_by_fours(words: &[u64], first: u32, rows: &mut [u32]) {
        let (mut first, mut length) = (first, 0);
        for mut word in words.iter().copied() {
            let end = length + word.count_ones() as usize;
            loop {
                for row in &mut rows[length..][..4] {
                    *row = first.wrapping_add(word.trailing_zeros());
                    word &= word.wrapping_sub(1);
                }
                length += 4;
                if word == 0 {
                    break;
                }
            }
            (first, length) = (first.wrapping_add(64), end);
        }
    }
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
