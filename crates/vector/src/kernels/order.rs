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

vectorised! {
    /// How many keys are at most `limit`.
    pub fn count_within(keys: &[f32], limit: f32) -> usize {
        keys.iter().map(|&key| u32::from(key <= limit)).sum::<u32>() as usize
    }
}
