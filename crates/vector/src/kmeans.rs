//! Groups points into clusters of about one size, in time nearly linear in their number.
//!
//! Rows are split top-down by small k-means runs, which leaves similar clusters next to each other.
//! Rows stranded on the wrong side of an early split then move to a neighbouring cluster.

use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;

use crate::codes::Codes;
use crate::kernels::Panel;
use crate::points::{Points, TASK_ROWS, distances};
use crate::ranking::least;

/// The most parts into which one k-means run splits its rows.
const MAX_BRANCHES: usize = 64;
/// A run trains on this many rows for each centroid.
const SAMPLE_PER_CENTROID: usize = 40;
const TRAINING_PASSES: usize = 4;
/// Rows that this many splits have not separated are cut up as they come.
const MAX_DEPTH: usize = 16;
/// About how many clusters a row may move to in one pass of refinement. Six times as many spare
/// searches under 1% of their reads (journal/vector-stage.md).
const NEIGHBORS: usize = 128;
/// Moving each row to its [home](crate::home) afterwards is in effect one more pass.
const REFINING_PASSES: usize = 2;
/// No cluster ends up with more than this many times the target size.
const MAX_IMBALANCE: usize = 3;

pub struct Cluster {
    pub centroid: Vec<f32>,
    /// Never empty.
    pub rows: Vec<u32>,
}

/// Clusters of about `target` rows, which hold every point once.
pub fn cluster(points: &Points, target: usize, seed: u64) -> Vec<Cluster> {
    let splitter = Splitter { points, target, seed };
    let mut clusters = splitter.split((0..points.rows as u32).collect(), 0);
    for _ in 0..REFINING_PASSES {
        let refined = points.map(refine(points, &clusters), |rows| {
            if rows.len() > MAX_IMBALANCE * target {
                splitter.split(rows, 0)
            } else {
                splitter.leaf(rows)
            }
        });
        clusters = refined.into_iter().flatten().collect();
    }
    clusters
}

struct Splitter<'a> {
    points: &'a Points,
    target: usize,
    seed: u64,
}

impl Splitter<'_> {
    fn leaf(&self, rows: Vec<u32>) -> Vec<Cluster> {
        if rows.is_empty() {
            return Vec::new();
        }
        vec![Cluster { centroid: self.points.mean(&rows), rows }]
    }

    fn split(&self, rows: Vec<u32>, depth: usize) -> Vec<Cluster> {
        if rows.len() <= 2 * self.target {
            return self.leaf(rows);
        }
        let wanted = rows.len().div_ceil(self.target);
        let branches = if wanted <= MAX_BRANCHES / 2 { wanted } else { wanted.isqrt() };
        let centroids = self.train(&rows, branches.min(MAX_BRANCHES), depth);
        let parts = assign(self.points, &rows, &centroids);
        if depth == MAX_DEPTH || parts.len() == 1 {
            return rows.chunks(self.target).flat_map(|rows| self.leaf(rows.to_vec())).collect();
        }
        self.points.map(parts, |rows| self.split(rows, depth + 1)).into_iter().flatten().collect()
    }

    fn train(&self, rows: &[u32], count: usize, depth: usize) -> Codes {
        let place = u64::from(rows[0]) << 8 | depth as u64;
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.seed ^ place);
        let mut sample: Vec<u32> =
            rows.sample(&mut random, count * SAMPLE_PER_CENTROID).copied().collect();
        let mut parts: Vec<Vec<u32>> = sample[..count].iter().map(|&row| vec![row]).collect();
        sample.sort_unstable();
        let centroids = |parts: &[Vec<u32>]| {
            self.points.encode(parts.iter().map(|rows| self.points.mean(rows)))
        };
        for _ in 0..TRAINING_PASSES {
            parts = assign(self.points, &sample, &centroids(&parts));
        }
        centroids(&parts)
    }
}

/// `rows` grouped by their nearest centroid, without the empty groups.
fn assign(points: &Points, rows: &[u32], centroids: &Codes) -> Vec<Vec<u32>> {
    let all: Vec<u32> = (0..centroids.count() as u32).collect();
    let tasks = rows.chunks(TASK_ROWS).collect();
    let choices = points.map(tasks, |rows| choose(points, rows, centroids, &all));
    let mut parts = vec![Vec::new(); all.len()];
    for (&row, choice) in rows.iter().zip(choices.into_iter().flatten()) {
        parts[choice as usize].push(row);
    }
    parts.retain(|rows| !rows.is_empty());
    parts
}

/// For each of `rows`, the nearest centroid among `options`; the earliest, if several are.
fn choose(points: &Points, rows: &[u32], centroids: &Codes, options: &[u32]) -> Vec<u32> {
    let panel = Panel::new(centroids.rows(), options);
    let mut choices = Vec::with_capacity(rows.len() + Panel::ROWS);
    let mut each = points.each(rows);
    while let Some(first) = each.next() {
        let mut group = [first; Panel::ROWS];
        group[1..].iter_mut().zip(&mut each).for_each(|(slot, weights)| *slot = weights);
        choices.extend(panel.nearest(&group).map(|place| options[place]));
    }
    choices.truncate(rows.len());
    choices
}

/// Each cluster's rows after every row has moved to the nearest centroid in its neighbourhood.
fn refine(points: &Points, clusters: &[Cluster]) -> Vec<Vec<u32>> {
    let centroids = points.encode(clusters.iter().map(|cluster| &cluster.centroid));
    let choices = points.map(clusters.iter().zip(0..).collect(), |(cluster, own)| {
        let mut options = Vec::new();
        least(&distances(&cluster.centroid, &centroids), NEIGHBORS, &mut options);
        // Its own centroid comes first, so that duplicates stay spread over their clusters.
        options.retain(|&option| option != own);
        options.insert(0, own);
        choose(points, &cluster.rows, &centroids, &options)
    });
    let mut moved = vec![Vec::new(); clusters.len()];
    for (cluster, choices) in clusters.iter().zip(choices) {
        cluster.rows.iter().zip(choices).for_each(|(&row, to)| moved[to as usize].push(row));
    }
    moved
}
