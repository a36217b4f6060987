//! Loops over many short *runs* of an array, such as the candidates of each cluster in a batch.
//!
//! A loop for each run would mispredict where it ends. These go a whole register at a time, so a
//! short run takes one step, and they may touch up to a register's worth beyond the last run.

use std::ops::Range;

use super::floats::LANES;
use super::simd::{Simd, vectorised};

vectorised! {
    /// Sets each run of `numbers` to those of the words of a bitmap that its element of `rows` spans.
    pub fn number_words(numbers: &mut [u32], ends: &[u32], rows: &[Range<u32>]) {
        let mut start = 0;
        for (&end, rows) in ends.iter().zip(rows) {
            let mut first = rows.start / 64;
            loop {
                let next: [u32; LANES] = std::array::from_fn(|lane| first + lane as u32);
                numbers[start..][..LANES].copy_from_slice(&next);
                (start, first) = (start + LANES, first + LANES as u32);
                if start >= end as usize {
                    break;
                }
            }
            start = end as usize;
        }
    }

    /// Sets `any` to whether a bit is set in each run of the bits of `words`, of which none is empty.
    /// `before` is room for a number for each word.
    pub fn any_bits(words: &[u64], ends: &[u32], before: &mut [u32], any: &mut [bool]) {
        let mut total = 0;
        for (word, before) in words.iter().zip(&mut *before) {
            *before = total;
            total += word.count_ones();
        }
        let mut counted = 0;
        for (&end, any) in ends.iter().zip(any) {
            let last = (end - 1) as usize / 64;
            let count = before[last] + (words[last] << (end.wrapping_neg() % 64)).count_ones();
            *any = count > counted;
            counted = count;
        }
    }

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
