//! When a search has visited enough clusters.
//!
//! A cluster can hold a better row only if one of its rows points from the centroid at the query
//! directly enough, and the [frontier](crate::frontier) offers the clusters in the order of that
//! *needed cosine*. A search's *confidence* that the rest hold nothing is the sum of two things:
//!
//! - **The margin.** Each visited cluster shows the cosine that its nearest row reached. The margin
//!   is by how many deviations the next cluster would have to beat their mean.
//! - **The lull.** If good clusters are still turning up, centroids are a poor guide. The lull is the
//!   logarithm of the clusters visited over the mean time at which the best ones came.
//!
//! A cluster counts once, however many near rows it has, so copies are not mistaken for evidence.
//! This is no guarantee of recall. An [effort](crate::effort) says how much confidence is enough, and
//! is set by measuring. journal/search-effort.md compares the rule with others.

use crate::effort::Guidance;
use crate::kernels::floats;
use crate::ranking::least;

/// With fewer visited clusters than this, only those that are out of reach are ruled out.
pub const MIN_EVIDENCE: usize = 12;
/// The lull is judged by so many of the best clusters.
const BEST_CLUSTERS: usize = 16;
/// The deviation of `n` cosines is widened by this over `n`, since few may agree by chance.
const SMALL_SAMPLE_WIDENING: f32 = 7.0;
/// The least [alignments](Evidence::guidance) of queries that centroids guide well, and fairly.
const GOOD_ALIGNMENT: f32 = 0.092;
const FAIR_ALIGNMENT: f32 = 0.066;

/// What a search has seen of the visited clusters that had a candidate.
#[derive(Default)]
pub struct Evidence {
    /// For each, its least estimate and the cosine which that row reached.
    nearest: Vec<f32>,
    cosines: Vec<f32>,
    /// For each, how many had been visited by then. Those of a band are visited in stored order,
    /// so they all count as coming in its middle.
    arrivals: Vec<f32>,
    /// How many candidates they had.
    pub matches: usize,
    best: Vec<u32>,
}

impl Evidence {
    pub fn clear(&mut self) {
        self.nearest.clear();
        self.cosines.clear();
        self.arrivals.clear();
        self.matches = 0;
    }

    /// How many clusters it knows of.
    pub fn clusters(&self) -> usize {
        self.nearest.len()
    }

    /// Adds a cluster with so many `matches`.
    pub fn observe(&mut self, nearest: f32, cosine: f32, matches: u32) {
        self.nearest.push(nearest);
        self.cosines.push(cosine.clamp(-1.0, 1.0));
        self.matches += matches as usize;
    }

    /// Dates the clusters that have been added since it was last called.
    pub fn end_band(&mut self) {
        let middle = (self.arrivals.len() + 1 + self.clusters()) as f32 / 2.0;
        self.arrivals.resize(self.clusters(), middle);
    }

    /// For each of `confidences`, the greatest needed cosine of the clusters that must be visited.
    pub fn reach<const N: usize>(&mut self, confidences: [f32; N]) -> [f32; N] {
        if self.clusters() < MIN_EVIDENCE {
            return [1.0; N];
        }
        least(&self.nearest, BEST_CLUSTERS, &mut self.best);
        let arrivals: f32 = self.best.iter().map(|&at| self.arrivals[at as usize]).sum();
        let lull = ((self.clusters() * self.best.len()) as f32 / arrivals).ln();
        let (mean, deviation) = self.spread();
        confidences.map(|confidence| (mean + (confidence - lull) * deviation).min(1.0))
    }

    /// How well centroids have guided the search.
    ///
    /// Rows that vary in few directions which matter to the query reach high cosines, and their
    /// centroids say much about them. Low cosines leave room for a row, in any cluster, to do far
    /// better than all the others. The greatest of `n` normal numbers grows as the root of `2 ln n`,
    /// so dividing by that gives an *alignment* that does not depend on the filter.
    pub fn guidance(&self) -> Guidance {
        if self.clusters() < MIN_EVIDENCE {
            return Guidance::Good;
        }
        let (mean, deviation) = self.spread();
        match (mean + 3.0 * deviation) / (2.0 * (self.matches as f32).ln()).sqrt() {
            GOOD_ALIGNMENT.. => Guidance::Good,
            FAIR_ALIGNMENT.. => Guidance::Fair,
            _ => Guidance::Poor,
        }
    }

    /// The mean and the deviation of the cosines.
    fn spread(&self) -> (f32, f32) {
        // The first clusters are the least like those that remain.
        let recent = &self.cosines[self.clusters() / 3..];
        let mean = floats::total(recent) / recent.len() as f32;
        let variance = floats::dot(recent, recent) / recent.len() as f32 - mean * mean;
        let widening = 1.0 + SMALL_SAMPLE_WIDENING / self.clusters() as f32;
        (mean, widening * variance.max(0.0).sqrt())
    }
}
