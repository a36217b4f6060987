//! Notices from the answers alone that the queries have changed, long before audits would.
//!
//! In a large namespace only one query in hundreds is audited. But every answer shows how far away its
//! last row is, and a new kind of query, such as rare words after whole questions, usually lies at
//! another distance. This says nothing of recall. It only says that old audits may no longer apply.
//!
//! Concurrent queries may overwrite each other's updates, which an average can afford.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

/// What is normal is learned from about this many queries, and trusted from this many.
const NORM_MEMORY: f32 = 1024.0;
const MIN_NORM_QUERIES: f32 = 64.0;
/// A distance counts as no more than this many standard deviations from normal.
const MAX_DEVIATIONS: f32 = 2.5;
/// The drift is the mean deviation of about this many queries.
const DRIFT_MEMORY: f32 = 64.0;
/// Independent queries hardly ever reach this: it is five of that mean's standard errors.
const ALARMING_DRIFT: f32 = 0.45;

/// A number that threads share without a lock.
#[derive(Default)]
pub(super) struct AtomicF32(AtomicU32);

impl AtomicF32 {
    pub fn get(&self) -> f32 {
        f32::from_bits(self.0.load(Relaxed))
    }

    pub fn set(&self, value: f32) {
        self.0.store(value.to_bits(), Relaxed);
    }

    /// Moves a running mean of so many values towards a new one, and gives the result.
    fn average_in(&self, value: f32, count: f32) -> f32 {
        let old = self.get();
        let new = old + (value - old) / count;
        self.set(new);
        new
    }
}

/// The distances that are normal for one attribute's queries, and how far recent ones are from that.
#[derive(Default)]
pub(super) struct Drift {
    queries: AtomicF32,
    mean: AtomicF32,
    variance: AtomicF32,
    drift: AtomicF32,
}

impl Drift {
    /// Takes in the distance of an answer's last row, and says whether the queries have changed.
    pub fn add(&self, distance: f32) -> bool {
        // A logarithm suits distances of every scale, and cannot overflow when it is squared.
        let value = distance.clamp(1e-6, f32::MAX).ln();
        let (queries, difference) = (self.queries.get() + 1.0, value - self.mean.get());
        let deviations = difference / self.variance.get().max(1e-6).sqrt();
        self.queries.set(queries.min(NORM_MEMORY));
        let mean = self.mean.average_in(value, queries);
        self.variance.average_in(difference * (value - mean), queries);
        if queries <= MIN_NORM_QUERIES {
            return false;
        }
        let deviations = deviations.clamp(-MAX_DEVIATIONS, MAX_DEVIATIONS);
        self.drift.average_in(deviations, DRIFT_MEMORY).abs() > ALARMING_DRIFT
    }

    /// Learns anew what is normal.
    pub fn forget(&self) {
        self.queries.set(0.0);
        self.drift.set(0.0);
    }
}
