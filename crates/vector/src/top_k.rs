//! True distances, and the nearest rows found so far.
//!
//! Every distance in an answer is measured here, from the full vector, in one way. So a row has the
//! same distance in the tail as in any segment, and indexing never reorders an answer.

use std::collections::BinaryHeap;

use freshet_format::Damaged;
use freshet_governor::{hold, release};
use freshet_model::{Measure, Metric, Vector};

use crate::frame::{inverse_length, normalizer};
use crate::kernels::floats;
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
    metric: Metric,
    /// The bits of the least `count` distances, which order as the distances do.
    least: BinaryHeap<u64>,
    nearest: f64,
    found: Vec<Neighbor>,
    charged_bytes: u64,
}

impl TopK {
    /// `count` must be at least 1.
    pub fn new(metric: Metric, query: Vector, count: usize) -> Self {
        assert!(count > 0, "an answer has room for a row");
        let query_scale = normalizer(metric, &query.0);
        let least = BinaryHeap::with_capacity(count.min(RESERVED_ROWS));
        let (found, charged_bytes) = (Vec::new(), 0);
        Self {
            query,
            query_scale,
            count,
            start: None,
            metric,
            least,
            nearest: f64::INFINITY,
            found,
            charged_bytes,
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
            if self.least.len() == self.count {
                self.least.pop();
            }
            self.least.push(distance.to_bits());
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

    /// Rounded to `f32` where it fits, so that rows that a reply shows as equal count as ties.
    fn distance(&self, vector: &[f32]) -> f64 {
        let distance = match self.metric {
            Metric::EuclideanSquared => floats::wide_squared_distance(&self.query.0, vector),
            Metric::Cosine => {
                let (dot, square) = floats::wide_dot_and_square(&self.query.0, vector);
                (1.0 - dot * (self.query_scale * inverse_length(square))).clamp(0.0, 2.0)
            }
        };
        Measure::of_distance(distance).to_f64()
    }

    /// How many more rows a full answer needs.
    pub fn lacking(&self) -> usize {
        self.count - self.least.len()
    }

    /// No row further than this can be in the answer.
    fn limit(&self) -> f64 {
        match self.least.peek() {
            Some(&bits) if self.least.len() == self.count => f64::from_bits(bits),
            _ => f64::INFINITY,
        }
    }

    /// No row whose point is further than this from the query's can be in the answer.
    pub fn radius(&self) -> f32 {
        self.radius_of(self.limit())
    }

    /// As [`Self::radius`], for an answer of one row.
    pub fn nearest_radius(&self) -> f32 {
        self.radius_of(self.nearest)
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
        self.found.retain(|neighbor| neighbor.distance <= limit);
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
