//! Loops over many short *runs* of an array, such as the candidates of each cluster in a batch.
//!
//! A loop for each run would mispredict where it ends. These go a whole register at a time, so a
//! short run takes one step, and they may touch up to a register's worth beyond the last run.

use std::ops::Range;

use super::floats::LANES;
use super::simd::vectorised;

vectorised! {
    /// Replaces each of `ends`, which are places among the bits of `words` and not 0, by how many bits
    /// are set before it. `before` is room for a number for each word, and the total.
    pub fn rank_bits(words: &[u64], ends: &mut [u32], before: &mut [u32]) {
        let mut total = 0;
        for (word, before) in words.iter().zip(&mut *before) {
            *before = total;
            total += word.count_ones();
        }
        before[words.len()] = total;
        for end in ends {
            let last = (*end - 1) as usize / 64;
            *end = before[last] + (words[last] << (end.wrapping_neg() % 64)).count_ones();
        }
    }

    /// Sets `values` to one `part` of an array in which each run is its element of `fills`. The runs end
    /// at the ascending `ends`, none of which is before the part.
    pub fn fill(values: &mut [f32], part: Range<u32>, ends: &[u32], fills: &[f32]) {
        let mut start = 0;
        for (&end, &fill) in ends.iter().zip(fills) {
            let stop = (end.min(part.end) - part.start) as usize;
            loop {
                values[start..][..LANES].copy_from_slice(&[fill; LANES]);
                start += LANES;
                if start >= stop {
                    break;
                }
            }
            if end >= part.end {
                return;
            }
            start = stop;
        }
    }
}
