//! Decides how far a search goes.
//!
//! - The segments' measured [budgets](super::budget) give a *floor* of matching rows. A filter that
//!   thins the rows out lowers it: fewer rows are then spread over more clusters.
//! - A filter that removes the query's own neighbourhood raises the floor, because the nearest of
//!   what is left are scattered, and centroids say little about them.
//! - Queries may be unlike the rows on which the budgets were measured. So the floor also rises to
//!   take in all the centroids that are nearly as close as the closest, and beyond the floor the
//!   search goes on while near rows keep turning up.

use super::index::Directory;
use super::ranking::Ranking;

/// The share of their budgets that segments other than the hardest add to the floor.
const OTHER_BUDGETS: f32 = 0.4;
/// The floor falls as this power of the share of rows that match.
const THINNING: f32 = 0.55;
/// The neighbourhood is judged on the nearest clusters that should hold this many matches.
const NEIGHBORHOOD_MATCHES: f32 = 32.0;
/// The floor rises this many times when the neighbourhood has been filtered out.
const REMOTE_FACTOR: f32 = 8.0;
/// Close centroids raise it at most this many times.
const MAX_CROWDING: f32 = 4.0;
/// At least this many of the nearest rows are watched, since ten would be too noisy a signal.
const MIN_WATCHED: usize = 40;
/// The search ends when at most this share of them came from its second half.
const LATE_SHARE: f32 = 0.15;
/// With fewer clusters than this the share is lower: they prove less, and going on costs little.
const TELLING_CLUSTERS: f32 = 80.0;
/// Up to this many times the floor, a search waits for blocks. It is what a cold one asks for.
const PATIENCE: f32 = 2.0;

/// What a search has to choose from.
#[derive(Default)]
struct Scope {
    largest_budget: usize,
    total_budget: usize,
    /// The reach and the rows of the segment with the largest budget.
    reach: f32,
    largest_rows: u32,
    rows: usize,
    /// An estimate.
    matches: usize,
    clusters: usize,
}

/// The progress of a search.
pub struct Effort {
    count: usize,
    scope: Scope,
    /// The rows of the clusters visited; of those that held a match; and the matches.
    visited: usize,
    occupied: usize,
    matched: usize,
    /// Once the neighbourhood has been seen, what it multiplies the floor by.
    remoteness: Option<f32>,
    /// What an unusual number of close centroids multiplies it by.
    crowding: f32,
    /// The matches before each band.
    bands: Vec<usize>,
    watched: usize,
    /// The nearest rows: an estimate's bits above the number of its band.
    nearest: Vec<u64>,
    limit: f32,
}

impl Effort {
    /// For a search for the nearest `count` rows.
    pub fn new(count: usize) -> Self {
        let watched = count.max(MIN_WATCHED);
        let (bands, nearest) = (Vec::new(), Vec::with_capacity(4 * watched));
        let (visited, occupied, matched, limit) = (0, 0, 0, f32::INFINITY);
        Self {
            count,
            scope: Scope::default(),
            visited,
            occupied,
            matched,
            remoteness: None,
            crowding: 1.0,
            bands,
            watched,
            nearest,
            limit,
        }
    }

    /// Adds a segment with about so many `matches` to those whose clusters are ranked.
    pub fn include(&mut self, directory: &Directory, matches: u32) {
        let (scope, budget) = (&mut self.scope, directory.budget.rows(self.count));
        if budget > scope.largest_budget {
            (scope.largest_budget, scope.reach) = (budget, directory.budget.reach);
            scope.largest_rows = directory.rows();
        }
        scope.total_budget += budget;
        scope.rows += directory.rows() as usize;
        scope.matches += matches as usize;
        scope.clusters += directory.clusters() as usize;
    }

    /// Takes note of how the centroids lie, once every segment is included.
    pub fn survey(&mut self, ranking: &Ranking) {
        let Scope { rows, clusters, reach, largest_budget, .. } = self.scope;
        let close_rows = ranking.count_within(reach) as f32 * rows as f32 / clusters as f32;
        let usual = largest_budget as f32 * rows as f32 / self.scope.largest_rows as f32;
        self.crowding = (close_rows / usual).clamp(1.0, MAX_CROWDING);
    }

    /// Counts a cluster of so many `rows`, of which so many `matched`.
    pub fn count(&mut self, rows: usize, matched: usize) {
        self.visited += rows;
        self.occupied += if matched > 0 { rows } else { 0 };
        self.matched += matched;
    }

    /// Estimates above this need not be noted. None need be before clusters are ranked.
    pub fn limit(&mut self) -> f32 {
        if self.scope.rows == 0 {
            return f32::NEG_INFINITY;
        }
        if self.nearest.len() >= 2 * self.watched {
            self.prune();
        }
        self.limit
    }

    /// Notes the estimate of a row in the current band.
    pub fn note(&mut self, estimate: f32) {
        let bits = estimate.max(f32::MIN_POSITIVE).to_bits();
        self.nearest.push(u64::from(bits) << 32 | self.bands.len() as u64);
        self.nearest.truncate(self.nearest.len() - usize::from(estimate >= self.limit));
    }

    fn prune(&mut self) {
        if self.nearest.len() > self.watched {
            let last = *self.nearest.select_nth_unstable(self.watched - 1).1;
            self.nearest.truncate(self.watched);
            self.limit = f32::from_bits((last >> 32) as u32);
        }
    }

    /// Whether the search so far would be enough for one that had to wait for its blocks.
    pub fn suffices(&self) -> bool {
        self.matched as f32 >= PATIENCE * self.floor()
    }

    /// How many clusters to visit after the `taken` so far, if any. Without `estimates`, because
    /// blocks are missing, it goes as far as a search would wait for.
    pub fn next_band(&mut self, taken: usize, estimates: bool) -> Option<usize> {
        let Scope { rows, matches, clusters, .. } = self.scope;
        let expected = self.visited as f32 * matches as f32 / rows as f32;
        if self.remoteness.is_none() && expected >= NEIGHBORHOOD_MATCHES {
            let lack = (0.75 - self.matched as f32 / expected).clamp(0.0, 0.5);
            self.remoteness = Some(REMOTE_FACTOR.powf(2.0 * lack));
        }
        let done = if estimates {
            self.matched as f32 >= self.floor() && self.has_dried_up(taken)
        } else {
            self.suffices()
        };
        if done {
            return None;
        }
        self.bands.push(self.matched);
        if taken == 0 {
            return Some((2 * NEIGHBORHOOD_MATCHES as usize * clusters / matches).max(2));
        }
        // Large steps to half the floor, then small ones, so that the search ends close to it.
        let to_half = 0.5 * self.floor() / self.matched.max(1) as f32 - 1.0;
        Some((taken as f32 * to_half.clamp(0.26, 3.0)).ceil() as usize)
    }

    fn floor(&self) -> f32 {
        let share = (self.matched + 1) as f32 / (self.occupied + 1) as f32;
        // Each segment's budget is for finding the whole answer in it, so their sum is too much.
        let Scope { largest_budget, total_budget, .. } = self.scope;
        let budget = largest_budget as f32 + OTHER_BUDGETS * (total_budget - largest_budget) as f32;
        let rows =
            budget * share.powf(THINNING) * self.remoteness.unwrap_or(1.0).max(self.crowding);
        rows.max(4.0 * self.watched as f32)
    }

    fn has_dried_up(&mut self, clusters: usize) -> bool {
        self.prune();
        let early_bands =
            self.bands.partition_point(|&before| before * 20 <= self.matched * 11) - 1;
        let late = self.nearest.iter().filter(|&&key| key as u32 as usize > early_bands);
        let confidence = (clusters as f32 / TELLING_CLUSTERS).min(1.0);
        late.count() as f32 <= confidence * LATE_SHARE * self.watched as f32
    }
}
