//! A histogram from which percentiles are estimated.
//!
//! Numbers share a bucket if they agree in their sign, their exponent and their first few bits. So its size
//! depends on the range of the numbers, not on how many they are, and it is the same in whatever order
//! they come. An estimate therefore does not change when rows are indexed.

use std::collections::BTreeMap;

use freshet_governor::hold;
use serde::{Deserialize, Serialize};

/// The numbers in one bucket differ by less than one part in 2^7.
const BUCKET_BITS: u32 = 7;
const DROPPED_BITS: u32 = f64::MANTISSA_DIGITS - 1 - BUCKET_BITS;
/// A tree's nodes may be half empty.
const BUCKET_BYTES: u64 = 2 * size_of::<(i64, Bucket)>() as u64;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Histogram(BTreeMap<i64, Bucket>);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Bucket {
    count: u64,
    least: f64,
    greatest: f64,
}

impl Histogram {
    pub fn add(&mut self, number: f64) {
        let magnitude = (number.abs().to_bits().div_ceil(1 << DROPPED_BITS)).cast_signed();
        let place = if number < 0.0 { -magnitude } else { magnitude };
        self.merge(place, Bucket { count: 1, least: number, greatest: number });
    }

    pub fn absorb(&mut self, other: &Self) {
        other.0.iter().for_each(|(place, bucket)| self.merge(*place, *bucket));
    }

    fn merge(&mut self, place: i64, more: Bucket) {
        let bucket = self.0.entry(place).or_insert_with(|| {
            hold(BUCKET_BYTES);
            Bucket { count: 0, ..more }
        });
        bucket.count += more.count;
        bucket.least = bucket.least.min(more.least);
        bucket.greatest = bucket.greatest.max(more.greatest);
    }

    pub fn charged_bytes(&self) -> u64 {
        self.0.len() as u64 * BUCKET_BYTES
    }

    /// An estimate of the least number that a `quantile` of them do not exceed.
    pub fn percentile(&self, quantile: f64) -> Option<f64> {
        let total: u64 = self.0.values().map(|bucket| bucket.count).sum();
        // Shares are compared, since a product can round past a whole number, as 0.55 x 100 does.
        let nearest = (quantile * total as f64).round();
        let rank = nearest as u64 + u64::from(nearest / (total as f64) < quantile);
        let mut before = rank.saturating_sub(1);
        for &Bucket { count, least, greatest } in self.0.values() {
            if before < count {
                // The difference is exact, since the two are so close. So both ends are too.
                let share = before as f64 / (count - 1).max(1) as f64;
                return Some(least + share * (greatest - least));
            }
            before -= count;
        }
        None
    }
}
