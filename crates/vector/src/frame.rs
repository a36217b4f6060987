//! Turns vectors into the *points* that are coded: centred, bounded and padded with zeros.
//!
//! Under either metric, nearness becomes the squared distance between points. Cosine vectors are
//! scaled to unit length, which gives twice their cosine distance. Clamping can only bring two
//! points closer, so a lower bound on the points' distance is one on the vectors' distance too.

use freshet_model::Metric;
use serde::{Deserialize, Serialize};

use crate::kernels::{MAX_DIMENSIONS, floats};

/// No coordinate of a point exceeds this, so that sums of squares stay finite in `f32`.
pub const MAX_COORDINATE: f32 = 1e15;
const _: () = {
    let greatest_difference = 2.0 * MAX_COORDINATE;
    assert!((greatest_difference * greatest_difference * MAX_DIMENSIONS as f32).is_finite());
};
/// How many vectors the centre is estimated from.
const CENTER_SAMPLE: usize = 128;
/// A vector this many times as long as the median is left out of the centre.
const OUTLIER_RATIO: f64 = 8.0;

/// The origin of one segment's or chunk's points.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Frame {
    pub metric: Metric,
    pub center: Vec<f32>,
}

impl Frame {
    /// A frame centred among `vectors`. Without it near-duplicates would all have the same code.
    pub fn around<V: AsRef<[f32]>>(metric: Metric, dimensions: usize, vectors: &[V]) -> Self {
        let sample = vectors.iter().step_by(vectors.len().div_ceil(CENTER_SAMPLE).max(1));
        let mut sample: Vec<(f64, f64, &[f32])> = sample
            .map(|vector| {
                let vector = vector.as_ref();
                let scale = normalizer(metric, vector);
                (scale * floats::wide_dot(vector, vector).sqrt(), scale, vector)
            })
            .collect();
        sample.sort_by(|left, right| left.0.total_cmp(&right.0));
        let median = sample.get(sample.len() / 2).map_or(0.0, |(length, ..)| *length);
        sample.retain(|(length, ..)| *length <= OUTLIER_RATIO * median);

        let origin = vec![0.0; dimensions];
        let (mut center, mut scaled) = (origin.clone(), origin.clone());
        for &(_, scale, vector) in &sample {
            floats::center_into(vector, scale, &origin, f32::MAX / 2.0, &mut scaled);
            floats::add_scaled(&mut center, &scaled, 1.0 / sample.len() as f32);
        }
        Self { metric, center }
    }

    /// Writes the point of `vector` to `point`, and returns what to add to its distances: a zero
    /// vector is at cosine distance 1 from everything, which is further than the origin is.
    pub fn place(&self, vector: &[f32], point: &mut [f32]) -> f32 {
        let scale = normalizer(self.metric, vector);
        self.place_scaled(vector, scale, point);
        if scale == 0.0 { 1.0 } else { 0.0 }
    }

    /// Whether every row whose point seems within `distance` of the `query`'s really is. A cursor passes
    /// over such rows, as having been on earlier pages.
    pub fn keeps_distances(&self, query: &[f32], distance: f64) -> bool {
        match self.metric {
            // The point of a zero query is the origin, which is nearer to each row than the query is.
            Metric::Cosine => normalizer(self.metric, query) != 0.0,
            Metric::EuclideanSquared => {
                let reach = f64::from(floats::largest(query) + floats::largest(&self.center));
                reach + distance.sqrt() < f64::from(MAX_COORDINATE) / 2.0
            }
        }
    }

    /// As [`Self::place`], given the vector's [`normalizer`].
    pub fn place_scaled(&self, vector: &[f32], scale: f64, point: &mut [f32]) {
        floats::center_into(vector, scale, &self.center, MAX_COORDINATE, point);
        point[self.center.len()..].fill(0.0);
    }
}

/// What `vector` is multiplied by before it is centred: 0 for a zero vector under cosine.
pub fn normalizer(metric: Metric, vector: &[f32]) -> f64 {
    match metric {
        Metric::EuclideanSquared => 1.0,
        Metric::Cosine => inverse_length(floats::wide_dot(vector, vector)),
    }
}

/// What scales a vector of `squared_length` to unit length, or 0 for a zero vector.
pub fn inverse_length(squared_length: f64) -> f64 {
    if squared_length == 0.0 { 0.0 } else { 1.0 / squared_length.sqrt() }
}
