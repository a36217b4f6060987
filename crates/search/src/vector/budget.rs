//! How many matching rows a search must score, measured on each segment as it is built.
//!
//! No constant would do: real text needs a few percent of a segment, and noise most of it.

use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use serde::{Deserialize, Serialize};

use super::kmeans::Cluster;
use super::points::{Points, distances, whole_batch};

/// How many of the segment's own rows stand in for queries.
const QUERIES: usize = 96;

/// The numbers of neighbours for which the budget is measured.
const COUNTS: [usize; 2] = [10, 100];
/// For each, the share of them that the budget finds. A search goes a little beyond its budget.
const COVERAGE: [f64; 2] = [0.935, 0.95];
/// The budget is at least this, which costs little.
const MIN_ROWS: f64 = 1000.0;
/// The budget grows at least as this power of the count. Runs of near-duplicates measure less.
const MIN_GROWTH: f64 = 0.2;
/// Scoring takes the rows in this many parts, which may run in parallel.
const TASKS: usize = 16;
/// The share of the stand-ins for which the budget falls short of the reach.
const SHORT_OF_REACH: f64 = 0.2;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Budget {
    /// The rows to score for each of [`COUNTS`].
    rows: [u32; 2],
    /// The budget usually takes in every centroid up to this many times as far as the nearest. A
    /// query with more centroids that close lies among the clusters rather than in one.
    pub reach: f32,
}

impl Budget {
    pub fn measure(points: &Points, clusters: &[Cluster], seed: u64) -> Self {
        if points.rows as f64 <= MIN_ROWS {
            return Self { rows: [points.rows as u32; 2], reach: 1.0 };
        }
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let sample = rand::seq::index::sample(&mut random, points.rows, QUERIES);
        let sample: Vec<u32> = sample.iter().map(|row| row as u32).collect();
        let centroids = points.encode(clusters.iter().map(|cluster| &cluster.centroid));
        let walk = |&row: &u32| Walk::new(clusters, distances(&points.mean(&[row]), &centroids));
        let walks: Vec<Walk> = sample.iter().map(walk).collect();
        let neighbors = neighbors(points, clusters, &sample);
        let rows = [0, 1].map(|which| {
            let depths = walks.iter().zip(&neighbors).flat_map(|(walk, neighbors)| {
                neighbors.iter().take(COUNTS[which]).map(|&cluster| walk.depths[cluster as usize])
            });
            quantile(depths.collect(), COVERAGE[which])
        });
        let reaches = walks.iter().map(|walk| walk.reach(rows[0].max(MIN_ROWS as u32)).to_bits());
        Self { rows, reach: f32::from_bits(quantile(reaches.collect(), SHORT_OF_REACH)) }
    }

    /// The matching rows to score in order to find the nearest `count`.
    pub fn rows(self, count: usize) -> usize {
        let [few, many] = self.rows.map(|rows| f64::from(rows).max(MIN_ROWS));
        let growth = (many / few).log10().clamp(MIN_GROWTH, 1.0);
        let ratio = (count as f64 / COUNTS[0] as f64).max(1.0);
        (few * ratio.powf(growth)) as usize + 4 * count
    }
}

fn quantile(mut values: Vec<u32>, share: f64) -> u32 {
    let index = (values.len() as f64 * share) as usize;
    *values.select_nth_unstable(index).1
}

/// One query's way through the clusters, nearest centroid first.
struct Walk {
    distances: Vec<f32>,
    /// How many rows have been scored by the end of each cluster.
    depths: Vec<u32>,
}

impl Walk {
    fn new(clusters: &[Cluster], distances: Vec<f32>) -> Self {
        let mut order: Vec<usize> = (0..clusters.len()).collect();
        order.sort_by(|&a, &b| distances[a].total_cmp(&distances[b]));
        let mut depths = vec![0; clusters.len()];
        let mut depth = 0;
        for cluster in order {
            depth += clusters[cluster].rows.len() as u32;
            depths[cluster] = depth;
        }
        Self { distances, depths }
    }

    /// How many times as far as the nearest centroid it has come after `rows`.
    fn reach(&self, rows: u32) -> f32 {
        let passed = self.distances.iter().zip(&self.depths).filter(|(_, depth)| **depth <= rows);
        let (near, far) =
            passed.fold((f32::MAX, 0.0f32), |(near, far), (&at, _)| (near.min(at), far.max(at)));
        (far / near.max(f32::MIN_POSITIVE)).clamp(1.0, f32::MAX)
    }
}

/// For each of `sample`, the clusters of the other rows that are nearest to it, nearest first.
fn neighbors(points: &Points, clusters: &[Cluster], sample: &[u32]) -> Vec<Vec<u32>> {
    let queries = points.encode(sample.iter().map(|&row| points.mean(&[row])));

    let keep_nearest = |found: &mut Vec<(f32, u32)>| {
        found.sort_by(|left, right| left.0.total_cmp(&right.0));
        found.truncate(COUNTS[1]);
    };
    let found = points.map((0..TASKS).collect(), |task| {
        let mut found = vec![Vec::new(); sample.len()];
        let mut limits = [f32::INFINITY; QUERIES];
        let queries = whole_batch(&queries);
        for (index, cluster) in clusters.iter().enumerate().skip(task).step_by(TASKS) {
            for (&row, weights) in cluster.rows.iter().zip(points.each(&cluster.rows)) {
                let mut scores = [points.squared_length(row); QUERIES];
                queries.score(weights, &mut scores);
                for (query, distance) in scores.into_iter().enumerate() {
                    if distance < limits[query] && row != sample[query] {
                        found[query].push((distance, index as u32));
                        if found[query].len() == 2 * COUNTS[1] {
                            keep_nearest(&mut found[query]);
                            limits[query] = found[query][COUNTS[1] - 1].0;
                        }
                    }
                }
            }
        }
        found
    });
    let merged = (0..sample.len()).map(|query| {
        let mut merged = found.iter().flat_map(|task| &task[query]).copied().collect();
        keep_nearest(&mut merged);
        merged.into_iter().map(|(_, cluster)| cluster).collect()
    });
    merged.collect()
}
