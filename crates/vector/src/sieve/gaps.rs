//! The [gaps](super) of clusters, with room for all that has been rounded.

use crate::codes::{NEGLIGIBLE_LENGTH, ROUNDING, RoundedQuery};
use crate::kernels::sift::{BUNDLE_ROWS, STEPS};
use crate::kernels::vectorised;

/// Covers the rounding of a cluster's radius, and of the query's error.
const RADIUS_ROUNDING: f32 = 1e-3;
/// [`spread_over_bundles`] writes so many gaps at a time, which is enough for most clusters.
pub const SPREAD_BUNDLES: usize = 32;

/// What gaps need to know of a query.
#[derive(Clone, Copy)]
pub struct Gaps {
    error: f32,
    squared_length: f32,
    /// The steps in a cosine of `1 / (2 |q|)`.
    pub unit: f32,
}

impl Gaps {
    pub fn new(&RoundedQuery { error, squared_length, .. }: &RoundedQuery) -> Self {
        let length = squared_length.sqrt();
        let unit = if length > NEGLIGIBLE_LENGTH { STEPS as f32 / 2.0 / length } else { 0.0 };
        Self { error, squared_length, unit }
    }

    /// A row within `radius` of the query is within this distance of the rounded query.
    #[inline(always)]
    fn widened(self, radius: f32) -> f32 {
        radius + self.error + NEGLIGIBLE_LENGTH
    }

    /// A centroid's `distance`, less all that rounding can have added.
    #[inline(always)]
    fn lowered(self, distance: f32) -> f32 {
        distance * (1.0 - 4.0 * ROUNDING) - 4.0 * ROUNDING * self.squared_length
    }

    /// The gap of a cluster at `distance` with these [squares](super::SieveLayout::by_cluster), for an answer
    /// within `radius`. A positive one comes divided by the greatest square. It never rises with the radius.
    #[inline(always)]
    pub fn of(self, [centroid, greatest]: [f32; 2], distance: f32, radius: f32) -> f32 {
        let radius = self.widened(radius);
        let gap = self.lowered(distance) - centroid - radius * radius;
        let gap = if gap > 0.0 { (gap / greatest).min(f32::MAX) } else { gap };
        // A cluster that is left out must not lower the gap of a bundle that it shares.
        if distance.is_finite() { gap } else { f32::MAX }
    }

    /// Whether the triangle inequality rules out all of such a cluster, which has this `outer_radius`. So it does if the
    /// distance is NaN, but not if it is infinite.
    #[inline(always)]
    pub fn is_far(self, outer_radius: f32, distance: f32, radius: f32) -> bool {
        let reach = (self.widened(radius) + outer_radius) * (1.0 + RADIUS_ROUNDING);
        (self.lowered(distance) >= reach * reach) & (distance < f32::INFINITY) | distance.is_nan()
    }
}

vectorised! {
    /// Whether any cluster [is far](Gaps::is_far).
    pub fn is_any_far(gaps: Gaps, outer_radii: &[f32], distances: &[f32], radius: f32) -> bool {
        outer_radii.iter().zip(distances).fold(false, |any, (&outer_radius, &distance)| {
            any | gaps.is_far(outer_radius, distance, radius)
        })
    }

    /// Sets `out` to the [gap](Gaps::of) of each cluster.
    pub fn gaps_of(gaps: Gaps, squares: [&[f32]; 2], distances: &[f32], radius: f32, out: &mut [f32]) {
        let count = out.len();
        let (centroids, greatest) = (&squares[0][..count], &squares[1][..count]);
        let distances = &distances[..count];
        for at in 0..count {
            out[at] = gaps.of([centroids[at], greatest[at]], distances[at], radius);
        }
    }

    /// Gives each of `bundles` the least of the `gaps` of the clusters that have its rows. The clusters have
    /// these `ends`. It may write [`SPREAD_BUNDLES`] beyond the last.
    pub fn spread_over_bundles(gaps: &[f32], ends: &[u32], bundles: &mut [f32]) {
        // The least gap so far in the bundle in which the next cluster starts.
        let (mut first, mut shared) = (0, f32::INFINITY);
        for (&gap, &end) in gaps.iter().zip(ends) {
            let (last, mut start) = (end as usize / BUNDLE_ROWS, first);
            loop {
                bundles[start..start + SPREAD_BUNDLES].copy_from_slice(&[gap; SPREAD_BUNDLES]);
                start += SPREAD_BUNDLES;
                if start > last {
                    break;
                }
            }
            shared = if shared < gap { shared } else { gap };
            bundles[first] = shared;
            shared = if last == first { shared } else { gap };
            shared = if (end as usize).is_multiple_of(BUNDLE_ROWS) { f32::INFINITY } else { shared };
            first = last;
        }
    }
}
