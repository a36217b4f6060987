//! Finds where the least few of some keys end, with no branch that depends on a single key.
//!
//! A key that is NaN or positive infinity is never counted. None may be negative infinity.

#[cfg(target_arch = "x86_64")]
use super::avx512;
use super::bisection::bisect;
use super::simd::{Simd, vectorised};

/// A finite limit that exactly `count` keys are within. If equal keys rule that out it is their
/// value, and if there are too few keys it has them all.
pub fn limit_of_least(keys: &[f32], count: usize) -> f32 {
    match Simd::fastest() {
        // SAFETY: the processor has AVX-512, and with it POPCNT.
        #[cfg(target_arch = "x86_64")]
        Simd::Avx512 => unsafe { avx512::limit_of_least(keys, count) },
        _ => bisect(keys, count, |limit| count_within(keys, limit)),
    }
}

/// How many [`minima`] there are.
pub const MINIMA: usize = 64;

vectorised! {
    /// The least of every 64th key, from each of the first 64 places on. Keys beyond the last whole 64 are left out.
    pub fn minima(keys: &[f32]) -> [f32; MINIMA] {
        let mut minima = [f32::INFINITY; MINIMA];
        for keys in keys.as_chunks::<MINIMA>().0 {
            for (least, &key) in minima.iter_mut().zip(keys) {
                *least = if key < *least { key } else { *least };
            }
        }
        minima
    }

    /// The place of the first of the least `keys`. They are positive, so their bits order as they do.
    pub fn first_least(keys: &[f32]) -> Option<usize> {
        let least = keys.iter().fold(u32::MAX, |least, key| least.min(key.to_bits()));
        let place = |(place, key): (usize, &f32)| if key.to_bits() == least { place as u32 } else { u32::MAX };
        let first = keys.iter().enumerate().map(place).fold(u32::MAX, u32::min);
        (!keys.is_empty()).then_some(first as usize)
    }

    /// How many keys are at most `limit`.
    pub fn count_within(keys: &[f32], limit: f32) -> usize {
        keys.iter().map(|&key| u32::from(key <= limit)).sum::<u32>() as usize
    }
}
