//! True distances, and the nearest rows found so far.
//!
//! Every distance in an answer is measured here, from the full vector, in one way. So a row has the
//! same distance in the tail as in any segment, and indexing never reorders an answer.

use std::collections::BinaryHeap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshet_format::Damaged;
use freshet_governor::{hold, release};
use freshet_model::{ClusterShare, Measure, Metric, Vector};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::codes::RoundedQuery;
use crate::frame::{inverse_length, normalizer};
use crate::index::Index;
use crate::kernels::{floats, prefetch};
use crate::leeway::Leeway;
use crate::recycled::Recycled;
use crate::{Neighbor, Part};

/// Covers the rounding of a distance to `f32`, and of a cosine vector to unit length.
const ROUNDING: f64 = 1e-6;
/// Room for a usual answer is made at once. A client may ask for far more rows than there are.
const RESERVED_ROWS: usize = 128;
/// Every row of a namespace may tie. Room for more than this many is charged to the query.
const MOST_UNCHARGED_ROWS: usize = 1 << 12;

/// The nearest rows so far, with every row that ties with the last of them.
pub struct TopK {
    pub query: Vector,
    /// The query's [`normalizer`].
    pub query_scale: f64,
    pub count: usize,
    /// Nearer rows are left out. Those at this very distance are all kept, beside the `count`.
    pub start: Option<f64>,
    pub leeway: Leeway,
    /// Set if only the nearest clusters are to be searched.
    pub cluster_share: Option<ClusterShare>,
    metric: Metric,
    /// The bits of the least `count` distances, which order as the distances do.
    distances: BinaryHeap<u64>,
    /// The least of them.
    nearest: f64,
    found: Vec<Neighbor>,
    charged_bytes: u64,
    shared: Option<Arc<SharedBounds>>,
}

/// The limit and the `nearest` that all the forks of one search have reached together, as bits. Each holds
/// for the whole answer, and only spares a fork the rows that would have lost anyway.
struct SharedBounds {
    limit: AtomicU64,
    nearest: AtomicU64,
    /// The least distances among all their rows. No one fork's own would give so low a limit.
    distances: Mutex<BinaryHeap<u64>>,
}

impl SharedBounds {
    fn new(Bound { limit, nearest }: Bound) -> Arc<Self> {
        let [limit, nearest] = [limit, nearest].map(|it| AtomicU64::new(it.to_bits()));
        Arc::new(Self { limit, nearest, distances: Mutex::default() })
    }

    /// Takes in the `distance` of a row, which must not come again, for an answer of `count` rows.
    fn count_in(&self, distance: u64, count: usize) {
        self.nearest.fetch_min(distance, Relaxed);
        let mut distances = self.distances.lock();
        keep_least(&mut distances, distance, count);
        self.limit.fetch_min(limit_of(&distances, count).to_bits(), Relaxed);
    }
}

/// Adds to the least `count` `distances`.
fn keep_least(distances: &mut BinaryHeap<u64>, distance: u64, count: usize) {
    distances.push(distance);
    if distances.len() > count {
        distances.pop();
    }
}

/// The last of the least `count` `distances`, or infinity if there are fewer.
fn limit_of(distances: &BinaryHeap<u64>, count: usize) -> f64 {
    distances
        .peek()
        .filter(|_| distances.len() == count)
        .map_or(f64::INFINITY, |&it| f64::from_bits(it))
}

/// The same two numbers, as a finished search passes them to searches of other rows for the same answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bound {
    limit: f64,
    nearest: f64,
}

impl Bound {
    /// What holds for an answer that has the rows of both searches to choose from.
    #[must_use]
    pub fn least(self, other: Self) -> Self {
        Self { limit: self.limit.min(other.limit), nearest: self.nearest.min(other.nearest) }
    }
}

impl TopK {
    /// `count` must be at least 1.
    pub fn new(metric: Metric, query: Vector, count: usize, leeway: Leeway) -> Self {
        assert!(count > 0, "an answer has room for a row");
        let query_scale = normalizer(metric, &query.0);
        let distances = BinaryHeap::with_capacity(count.min(RESERVED_ROWS));
        let (found, charged_bytes) = (Vec::new(), 0);
        Self {
            query,
            query_scale,
            count,
            start: None,
            leeway,
            cluster_share: None,
            metric,
            distances,
            nearest: f64::INFINITY,
            found,
            charged_bytes,
            shared: None,
        }
    }

    /// Measures a row's true distance, and keeps the row if that is near enough.
    pub fn offer(&mut self, part: Part, row: u32, vector: &[f32]) -> Result<(), Damaged> {
        crate::RowCounts::add(|counts| &mut counts.reranked, 1);
        let distance = self.distance(vector);
        if !distance.is_finite() {
            return Err(Damaged::new("stored vector is not finite"));
        }
        if distance > self.limit() || Some(distance) < self.start {
            return Ok(());
        }
        if Some(distance) != self.start {
            self.nearest = self.nearest.min(distance);
            keep_least(&mut self.distances, distance.to_bits(), self.count);
            self.shared.iter().for_each(|shared| shared.count_in(distance.to_bits(), self.count));
        }
        if self.found.len() == self.found.capacity() {
            self.prune();
            // The tail is bounded, and may be scanned for several queries at once.
            if self.found.len() > MOST_UNCHARGED_ROWS && matches!(part, Part::Segment(_)) {
                let bytes = 2 * size_of_val(&self.found[..]) as u64;
                hold(bytes.saturating_sub(self.charged_bytes));
                self.charged_bytes = self.charged_bytes.max(bytes);
            }
            self.found.reserve(self.found.len().max(32));
        }
        self.found.push(Neighbor { part, row, distance });
        Ok(())
    }

    /// Whether a row with this `vector` is sure not to be in the answer.
    pub fn rules_out(&self, vector: &[f32]) -> bool {
        let distance = self.distance(vector);
        distance.is_finite() && distance > self.limit()
    }

    /// An empty one for the same query, which shares its bounds with this.
    pub fn fork(&mut self) -> Self {
        let bound = self.bound();
        let shared = Some(self.shared.get_or_insert_with(|| SharedBounds::new(bound)).clone());
        Self {
            start: self.start,
            cluster_share: self.cluster_share,
            shared,
            ..Self::new(self.metric, self.query.clone(), self.count, self.leeway)
        }
    }

    /// What holds for any answer that has these rows to choose from.
    pub fn bound(&self) -> Bound {
        Bound { limit: self.limit(), nearest: self.nearest }
    }

    /// Makes it, before any row is offered, a fork of the search that has ended with `bound`.
    pub fn keep_within(&mut self, bound: Bound) {
        (self.nearest, self.shared) = (bound.nearest, Some(SharedBounds::new(bound)));
    }

    /// Whether other searches may have bounded it.
    pub fn is_shared(&self) -> bool {
        self.shared.is_some()
    }

    /// Takes in a fork's rows, as if they had been offered here.
    pub fn absorb(&mut self, mut fork: Self) {
        fork.prune();
        self.nearest = self.nearest.min(fork.nearest);
        fork.distances.drain().for_each(|it| keep_least(&mut self.distances, it, self.count));
        self.found.append(&mut fork.found);
        self.charged_bytes += fork.charged_bytes;
    }

    /// The lesser of its `own` bound and the shared one.
    fn tightened(&self, own: f64, bound: fn(&SharedBounds) -> &AtomicU64) -> f64 {
        self.shared.as_ref().map_or(own, |it| own.min(f64::from_bits(bound(it).load(Relaxed))))
    }

    /// Rounded to `f32` where it fits, so that rows that a reply shows as equal count as ties.
    fn distance(&self, vector: &[f32]) -> f64 {
        let distance = match self.metric {
            Metric::EuclideanSquared => floats::wide_squared_distance(&self.query.0, vector),
            Metric::Cosine => {
                let (dot, square) = floats::wide_dot_and_square(&self.query.0, vector);
                let distance = 1.0 - dot * (self.query_scale * inverse_length(square));
                let is_equal = distance < ROUNDING && *self.query.0 == *vector;
                if is_equal { 0.0 } else { distance.clamp(0.0, 2.0) }
            }
        };
        Measure::of_distance(distance).to_f64()
    }

    /// The query as the codes of an `index` are scored against it.
    pub fn query_in(&self, Index { directory, .. }: &Index) -> RoundedQuery {
        prefetch(&directory.frame.center[..]);
        let (mut query, mut point) = (RoundedQuery::default(), Recycled::<f32>::default());
        point.resize(directory.code_shape().dimensions(), 0.0);
        let space = (&directory.frame, directory.rotation);
        query.set_vector(space, &self.query.0, self.query_scale, &mut point);
        query
    }

    /// How many more rows a full answer needs.
    pub fn lacking(&self) -> usize {
        self.count - self.distances.len()
    }

    /// No row further than this can be in the answer.
    fn limit(&self) -> f64 {
        self.tightened(limit_of(&self.distances, self.count), |shared| &shared.limit)
    }

    /// No row whose point is further than this from the query's can be in the answer.
    pub fn radius(&self) -> f32 {
        self.radius_of(self.limit())
    }

    /// As [`Self::radius`], for an answer of one row.
    pub fn nearest_radius(&self) -> f32 {
        self.radius_of(self.tightened(self.nearest, |shared| &shared.nearest))
    }

    /// No row whose point is nearer than this to the query's can be in the answer.
    pub fn inner_radius(&self) -> Option<f32> {
        // `radius_of` rounds up, and this must round down.
        let rounding = 2.0 * ROUNDING as f32;
        self.start.map(|start| (self.radius_of(start) * (1.0 - rounding) - rounding).max(0.0))
    }

    fn radius_of(&self, distance: f64) -> f32 {
        let radius = match self.metric {
            Metric::EuclideanSquared => distance.sqrt(),
            Metric::Cosine => (2.0 * distance).sqrt() + ROUNDING,
        };
        (radius * (1.0 + ROUNDING)) as f32
    }

    fn prune(&mut self) {
        let limit = self.limit();
        self.found.retain(|found| found.distance <= limit);
    }

    /// The answer, nearest first.
    pub fn take(&mut self) -> Vec<Neighbor> {
        self.prune();
        release(std::mem::take(&mut self.charged_bytes));
        let mut answer = std::mem::take(&mut self.found);
        answer.sort_unstable_by_key(|found| (found.distance.to_bits(), found.part, found.row));
        answer
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forks_have_the_radius_of_all_their_rows_together() {
        let mut first = TopK::new(Metric::EuclideanSquared, Vector([0.0].into()), 3, Leeway::Usual);
        let mut second = first.fork();
        for (row, place) in [(0, 1.0), (1, 8.0), (2, 9.0)] {
            first.offer(Part::Segment(0), row, &[place]).unwrap();
        }
        for (row, place) in [(0, 2.0), (1, 3.0)] {
            second.offer(Part::Segment(1), row, &[place]).unwrap();
        }
        assert_eq!((first.limit(), second.limit()), (9.0, 9.0));
        first.absorb(second);
        assert_eq!(Vec::from_iter(first.take().iter().map(|it| it.distance)), [1.0, 4.0, 9.0]);
    }
}
