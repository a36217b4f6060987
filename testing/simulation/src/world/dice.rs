//! Seeded chance, in the shapes that faults and workloads need.

use std::ops::RangeInclusive;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

/// A stream of random choices that its seed determines.
pub struct Dice(Mutex<Xoshiro256PlusPlus>);

impl Dice {
    /// The stream of `seed`.
    pub fn new(seed: u64) -> Self {
        Self(Mutex::new(SeedableRng::seed_from_u64(seed)))
    }

    /// Any 64 bits.
    pub fn bits(&self) -> u64 {
        self.0.lock().random()
    }

    /// A number in the range.
    pub fn within(&self, range: RangeInclusive<u64>) -> u64 {
        self.0.lock().random_range(range)
    }

    /// True with the given probability.
    pub fn chance(&self, probability: f64) -> bool {
        probability > 0.0 && self.0.lock().random_bool(probability)
    }

    /// A duration in the range of milliseconds.
    pub fn millis(&self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_millis(self.within(range))
    }

    /// A duration of up to `longest`, in which each order of magnitude is equally likely.
    pub fn span(&self, longest: Duration) -> Duration {
        let exponent: f64 = self.0.lock().random();
        Duration::from_millis((longest.as_millis() as f64).powf(exponent) as u64)
    }

    /// One of `choices`, which must not be empty.
    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.within(0..=choices.len() as u64 - 1) as usize].clone()
    }
}
