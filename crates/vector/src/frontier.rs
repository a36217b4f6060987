//! The clusters of one segment that a search has not visited, and the risk of leaving them so.
//!
//! A cluster's rows lie in a shell around its centroid. For one of them to be near the query, it
//! must point from the centroid towards the query, and the law of cosines says how directly. That
//! *needed cosine* orders the clusters: it is fair to wide clusters and to tight ones, such as a
//! cluster of copies, whose centroid is as far away as its rows are.
//!
//! How directly rows do point at a query depends on the data, the filter and the query, so it is
//! learned as the search goes: each visited cluster shows the cosine that its nearest candidate
//! reached. The chance that another cluster reaches what it needs is read off the tail of those.
//! A cluster counts once, however many near rows it has, so copies are not mistaken for evidence.

use crate::index::Directory;
use crate::kernels::cosines::{self, Shells, Tail};
use crate::ranking::least;

/// Until it has seen this many clusters, a search rules out only those that are out of reach. The
/// first dozen or two are often all on one subject, and agree more than the rest will.
const MIN_EVIDENCE: f32 = 30.0;
/// A cluster whose squared radius is below this share of its squared distance counts for less than
/// one. From the query it looks like a single point, which says little about other clusters.
const TIGHT_SHARE: f32 = 0.1;
/// The deviation of `n` cosines is widened by this over `n`, since few may agree by chance.
const SMALL_SAMPLE_WIDENING: f32 = 7.0;
/// At `z` deviations above the mean, the chance has halved `2z + 0.3z^2` times. That is between a
/// normal tail and an exponential one, and was fitted to embeddings (journal/search-effort.md).
const HALVINGS: [f32; 2] = [2.0, 0.3];
const MIN_DEVIATION: f32 = 1e-6;

pub struct Frontier<'a> {
    directory: &'a Directory,
    /// The squared distance of each centroid from the query.
    distances: Vec<f32>,
    /// For each cluster, zero, or infinity once it has been taken.
    penalties: Vec<f32>,
    /// Clusters are taken in the order of these: at first their distances, then the needed cosines.
    keys: Vec<f32>,
    taken: usize,
    /// The cosines that visited clusters reached, and their total weight before any faded.
    reached: Moments,
    evidence: f32,
    /// The nearest estimate and the weight of each visited cluster that may be in the answer.
    sources: Vec<(f32, f32)>,
}

impl<'a> Frontier<'a> {
    /// `distances` holds the squared distance of each of the segment's centroids.
    pub fn new(directory: &'a Directory, mut distances: Vec<f32>) -> Self {
        // Rounding can make a distance negative, and only damage can make it infinite or NaN.
        for distance in &mut distances {
            *distance =
                if *distance < f32::MAX { distance.max(f32::MIN_POSITIVE) } else { f32::MAX };
        }
        Self {
            directory,
            penalties: vec![0.0; distances.len()],
            keys: distances.clone(),
            distances,
            taken: 0,
            reached: Moments::default(),
            evidence: 0.0,
            sources: Vec::new(),
        }
    }

    pub fn distance(&self, cluster: u32) -> f32 {
        self.distances[cluster as usize]
    }

    /// How many clusters have been taken.
    pub fn taken(&self) -> usize {
        self.taken
    }

    /// How many have not.
    pub fn remaining(&self) -> usize {
        self.distances.len() - self.taken
    }

    /// Sets `band` to the `count` most promising clusters that remain, in stored order.
    pub fn take(&mut self, count: usize, band: &mut Vec<u32>) {
        least(&self.keys, count, band);
        assert_eq!(band.len(), count.min(self.remaining()), "only taken clusters have no key");
        for &cluster in band.iter() {
            self.penalties[cluster as usize] = f32::INFINITY;
            self.keys[cluster as usize] = f32::INFINITY;
        }
        // The latest clusters are the most like those that remain, so the earlier ones fade.
        self.reached.fade(self.taken as f32 / (self.taken + band.len()).max(1) as f32);
        self.taken += band.len();
    }

    /// Learns from a visited cluster, whose nearest candidate has the squared distance `nearest`.
    pub fn observe(&mut self, cluster: u32, candidates: usize, nearest: f32) {
        let at = cluster as usize;
        let (inner, outer) = (self.directory.inner_radii[at], self.directory.outer_radii[at]);
        let cosine = cosines::needed(self.distances[at], inner, outer, nearest);
        // Exact copies lie off their centroid only through its rounding, and all in one direction.
        let spread = if inner < outer { outer * outer } else { 0.0 };
        let weight = (spread / (TIGHT_SHARE * self.distances[at])).min(1.0);
        // Where a filter leaves some clusters full and others nearly empty, the full ones matter.
        let rows = self.directory.starts[at + 1] - self.directory.starts[at];
        self.reached.add(cosine.clamp(-1.0, 1.0), weight * candidates as f32 / rows as f32);
        self.evidence += weight;
        self.sources.push((nearest, weight));
    }

    /// How many visited clusters have a candidate within `limit`, which must never rise.
    pub fn sources(&mut self, limit: f32) -> f32 {
        self.sources.retain(|&(nearest, _)| nearest <= limit);
        self.sources.iter().map(|(_, weight)| weight).sum()
    }

    /// How many of the remaining clusters are expected to have a candidate within the squared
    /// distance `limit`. The likeliest of them will be taken next.
    pub fn risk(&mut self, limit: f32) -> f32 {
        if limit.is_infinite() || self.remaining() == 0 {
            return self.remaining() as f32;
        }
        let shells = Shells {
            distances: &self.distances,
            inner_radii: &self.directory.inner_radii,
            outer_radii: &self.directory.outer_radii,
        };
        cosines::all_needed(shells, &self.penalties, limit, &mut self.keys);
        if self.evidence < MIN_EVIDENCE {
            return cosines::count_possible(&self.keys);
        }
        let widening = 1.0 + SMALL_SAMPLE_WIDENING / self.evidence;
        let deviation = (widening * self.reached.deviation()).max(MIN_DEVIATION);
        let tail = Tail {
            mean: self.reached.mean(),
            linear: HALVINGS[0] / deviation,
            quadratic: HALVINGS[1] / (deviation * deviation),
        };
        cosines::count_expected(&self.keys, tail)
    }
}

/// The weighted mean and deviation of some numbers.
#[derive(Default)]
struct Moments {
    weight: f64,
    sum: f64,
    squares: f64,
}

impl Moments {
    fn add(&mut self, value: f32, weight: f32) {
        let (value, weight) = (f64::from(value), f64::from(weight));
        self.weight += weight;
        self.sum += weight * value;
        self.squares += weight * value * value;
    }

    /// Multiplies the weight of every number so far by `share`.
    fn fade(&mut self, share: f32) {
        for total in [&mut self.weight, &mut self.sum, &mut self.squares] {
            *total *= f64::from(share);
        }
    }

    fn mean(&self) -> f32 {
        (self.sum / self.weight) as f32
    }

    fn deviation(&self) -> f32 {
        (self.squares / self.weight - (self.sum / self.weight).powi(2)).max(0.0).sqrt() as f32
    }
}
