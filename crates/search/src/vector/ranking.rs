//! Hands out the clusters of all segments in *bands*, each further from the query than the last.
//!
//! Sorting thousands of centroids would cost more than scoring them. A band is instead everything
//! between two distances read off a sorted sample, which one SIMD pass picks out in stored order.

use super::kernels::select;

/// At most this many distances are sampled.
const SAMPLE: usize = 192;
/// Below this many of the sampled distances, every distance is sorted: early bands are small.
const EXACT_BELOW: usize = 6;

pub struct Ranking {
    distances: Vec<f32>,
    /// Ascending distances, each with about how many clusters are at or below it.
    marks: Vec<(f32, usize)>,
    /// How many of the marks have been passed.
    passed: usize,
}

impl Ranking {
    /// Clusters are numbered by their place in `distances`.
    pub fn new(distances: Vec<f32>) -> Self {
        let stride = distances.len().div_ceil(SAMPLE).max(1);
        let sample = sorted(distances.iter().step_by(stride).copied());
        let boundary = sample.get(EXACT_BELOW).copied().unwrap_or(f32::INFINITY);
        let mut nearest = Vec::new();
        select(&distances, (f32::NEG_INFINITY, boundary), &mut nearest);
        let nearest = sorted(nearest.iter().map(|&cluster| distances[cluster as usize]));
        let further = sample.iter().skip(EXACT_BELOW + 1).copied();
        let further = further.zip((nearest.len() + stride..).step_by(stride));
        let mut marks: Vec<_> = nearest.iter().copied().zip(1..).chain(further).collect();
        marks.push((f32::INFINITY, marks.last().map_or(0, |(_, count)| count + stride)));
        Self { distances, marks, passed: 0 }
    }

    pub fn distance(&self, cluster: u32) -> f32 {
        self.distances[cluster as usize]
    }

    /// About how many clusters are at most `ratio` times as far as the nearest.
    pub fn count_within(&self, ratio: f32) -> usize {
        let limit = ratio * self.marks[0].0;
        let within = self.marks.partition_point(|(distance, _)| *distance <= limit);
        self.marks[..within].last().map_or(0, |(_, count)| *count)
    }

    /// About how many clusters have been handed out.
    pub fn taken(&self) -> usize {
        self.marks[..self.passed].last().map_or(0, |(_, count)| *count)
    }

    pub fn is_empty(&self) -> bool {
        self.passed == self.marks.len()
    }

    /// Sets `band` to about the next `count` clusters, in ascending order of number.
    pub fn take(&mut self, count: usize, band: &mut Vec<u32>) {
        let low =
            self.marks[..self.passed].last().map_or(f32::NEG_INFINITY, |(distance, _)| *distance);
        let wanted = self.taken() + count.max(1);
        self.passed =
            (self.marks.partition_point(|(_, count)| *count < wanted) + 1).min(self.marks.len());
        select(&self.distances, (low, self.marks[self.passed - 1].0), band);
    }
}

/// Ascending, with anything below zero, which is a rounding error, raised to it.
fn sorted(distances: impl Iterator<Item = f32>) -> Vec<f32> {
    let mut bits: Vec<u32> =
        distances.map(|distance| distance.max(f32::MIN_POSITIVE).to_bits()).collect();
    bits.sort_unstable();
    bits.into_iter().map(f32::from_bits).collect()
}
