//! Finds where the least few of some keys end, with no branch that depends on a single key.
//!
//! A key that is NaN or positive infinity is never counted. None may be negative infinity.

#[cfg(target_arch = "x86_64")]
use super::avx512;
use super::bisection::{bisect, key_of, ordered};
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

vectorised! {
    /// How many keys are at most `limit`.
    pub fn count_within(keys: &[f32], limit: f32) -> usize {
        keys.iter().map(|&key| u32::from(key <= limit)).sum::<u32>() as usize
    }

    /// The same, and the greatest of them.
    pub fn within(keys: &[f32], limit: f32) -> (usize, f32) {
        let (count, greatest) = keys.iter().fold((0u32, ordered(f32::MIN)), |(count, greatest), &key| {
            let kept = if key <= limit { key } else { f32::MIN };
            (count + u32::from(key <= limit), greatest.max(ordered(kept)))
        });
        (count as usize, key_of(greatest))
    }
}
