//! Where a query's time went.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Something that a query spends time on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Waiting for the proof that its snapshot has every acknowledged write.
    Freshness,
    /// Waiting for a thread.
    Queue,
    /// Running on one.
    Cpu,
    /// Waiting for the cache disk.
    Disk,
    /// Waiting for the bucket, or for its namespace to be opened from there.
    Bucket,
}

/// What users call the stages, in their order.
const NAMES: [&str; 5] = ["freshness_wait_ms", "queue_ms", "cpu_ms", "disk_ms", "bucket_ms"];

/// The microseconds of each [`Stage`], and how often the query was begun again. The fields have no
/// names, since those would travel with every reply between nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stages([u32; NAMES.len()], u32);

impl Stages {
    /// Counts `time` towards `stage`.
    pub fn add(&mut self, stage: Stage, time: Duration) {
        let total = &mut self.0[stage as usize];
        *total = total.saturating_add(u32::try_from(time.as_micros()).unwrap_or(u32::MAX));
    }

    /// Adds those of another part of the same query.
    pub fn include(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(it, more)| *it = it.saturating_add(more));
        self.1 += other.1;
    }

    /// Notes that the query was begun again.
    pub fn restart(&mut self) {
        self.1 += 1;
    }

    /// How often it was.
    pub fn restarts(&self) -> u32 {
        self.1
    }

    /// The microseconds of each stage, and then the restarts.
    pub fn to_numbers(self) -> [u32; NAMES.len() + 1] {
        std::array::from_fn(|index| *self.0.get(index).unwrap_or(&self.1))
    }

    /// The inverse of [`Self::to_numbers`].
    pub fn from_numbers([stages @ .., restarts]: [u32; NAMES.len() + 1]) -> Self {
        Self(stages, restarts)
    }

    /// Each stage's name and time.
    pub fn milliseconds(&self) -> impl Iterator<Item = (&'static str, f64)> {
        NAMES.into_iter().zip(self.0.map(|it| f64::from(it) / 1e3))
    }
}
