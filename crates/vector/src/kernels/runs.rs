//! Loops over many short *runs* of an array, such as the candidates of each cluster in a batch.
//!
//! A loop for each run would mispredict where it ends. These go a whole register at a time, so a
//! short run takes one step, and they may touch up to a register's worth beyond the last run.

use super::floats::LANES;
use super::simd::{Simd, vectorised};

vectorised! {
    /// Sets each run of `values` to its element of `fills`. The runs end at the ascending `ends`.
    pub fn fill(values: &mut [f32], ends: &[u32], fills: &[f32]) {
        let mut start = 0;
        for (&end, &fill) in ends.iter().zip(fills) {
            loop {
                values[start..][..LANES].copy_from_slice(&[fill; LANES]);
                start += LANES;
                if start >= end as usize {
                    break;
                }
            }
            start = end as usize;
        }
    }
}

/// Sets `least` to the least value of each run, or to infinity if it is empty.
pub fn least(values: &[f32], ends: &[u32], least: &mut [f32]) {
    match Simd::fastest() {
        // SAFETY: the processor has AVX-512.
        #[cfg(target_arch = "x86_64")]
        Simd::Avx512 => unsafe { super::avx512::least_of_runs(values, ends, least) },
        _ => {
            let lesser = |least: f32, value: &f32| if *value < least { *value } else { least };
            let mut start = 0;
            for (&end, least) in ends.iter().zip(least) {
                *least = values[start..end as usize].iter().fold(f32::INFINITY, lesser);
                start = end as usize;
            }
        }
    }
}
