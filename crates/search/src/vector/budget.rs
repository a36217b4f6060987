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
/// The share of their neighbours that the budget reaches. It is above the recall that we promise,
/// because real queries are less like the stored rows than those are like each other.
const COVERAGE: f64 = 0.95;

/// The numbers of neighbours for which the budget is measured.
const COUNTS: [usize; 2] = [10, 100];
/// The budget is at least this, which costs little and makes small segments exact.
const MIN_ROWS: f64 = 1000.0;
/// The budget grows at least as this power of the count. Runs of near-duplicates measure less.
const MIN_GROWTH: f64 = 0.2;
/// Scoring takes the rows in this many parts, which may run in parallel.
const TASKS: usize = 16;

/// The rows to score for each of [`COUNTS`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Budget([u32; 2]);

impl Budget {
    pub fn measure(points: &Points, clusters: &[Cluster], seed: u64) -> Self {
        if points.rows as f64 <= MIN_ROWS {
            return Self([points.rows as u32; 2]);
        }
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let sample = rand::seq::index::sample(&mut random, points.rows, QUERIES);
        let sample: Vec<u32> = sample.iter().map(|row| row as u32).collect();
        let centroids = points.encode(clusters.iter().map(|cluster| &cluster.centroid));

        let mut depths = [Vec::new(), Vec::new()];
        for (&row, neighbors) in sample.iter().zip(neighbors(points, clusters, &sample)) {
            let depth = depth_of_each(clusters, &distances(&points.mean(&[row]), &centroids));
            for (depths, count) in depths.iter_mut().zip(COUNTS) {
                depths.extend(neighbors.iter().take(count).map(|&cluster| depth[cluster as usize]));
            }
        }
        Self(depths.map(|mut depths| {
            let index = (depths.len() as f64 * COVERAGE) as usize;
            *depths.select_nth_unstable(index).1
        }))
    }

    /// The matching rows to score in order to find the nearest `count`.
    pub fn rows(self, count: usize) -> usize {
        let [few, many] = self.0.map(|rows| f64::from(rows).max(MIN_ROWS));
        let growth = (many / few).log10().clamp(MIN_GROWTH, 1.0);
        let ratio = (count as f64 / COUNTS[0] as f64).max(1.0);
        (few * ratio.powf(growth)) as usize + 4 * count
    }
}

/// How many rows have been scored by the end of each cluster, if they are taken by `scores`.
fn depth_of_each(clusters: &[Cluster], scores: &[f32]) -> Vec<u32> {
    let mut order: Vec<usize> = (0..clusters.len()).collect();
    order.sort_by(|&a, &b| scores[a].total_cmp(&scores[b]));
    let mut depths = vec![0; clusters.len()];
    let mut depth = 0;
    for cluster in order {
        depth += clusters[cluster].rows.len() as u32;
        depths[cluster] = depth;
    }
    depths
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
