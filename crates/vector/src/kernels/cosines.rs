//! The loops over every cluster of a segment with which a search judges whether to go on.
#![allow(clippy::manual_clamp, reason = "`max` and `min` also get rid of NaN")]

use super::simd::{Simd, vectorised};

/// Lengths are raised to this before they divide.
const MIN_LENGTH: f32 = 1e-18;
/// A cosine is kept within this, so that only a penalty makes it infinite.
const MAX_COSINE: f32 = 1e6;

/// For each cluster, where its rows can lie: between two radii around its centroid.
#[derive(Clone, Copy)]
pub struct Shells<'a> {
    /// The squared distance from the query to the centroid.
    pub distances: &'a [f32],
    pub inner_radii: &'a [f32],
    pub outer_radii: &'a [f32],
}

/// How directly a row of a shell must point from its centroid at the query, as a cosine, for its
/// squared distance to be `limit`. Above 1, no row can be that near.
#[inline(always)]
pub fn needed(distance: f32, inner: f32, outer: f32, limit: f32) -> f32 {
    // By the law of cosines. The radius that needs the least is that of the tangent.
    let gap = distance - limit;
    let radius = gap.max(0.0).sqrt().max(inner).min(outer).max(MIN_LENGTH);
    let cosine = (gap + radius * radius) / (2.0 * radius * distance.sqrt().max(MIN_LENGTH));
    cosine.max(-MAX_COSINE).min(MAX_COSINE)
}

vectorised! {
    /// Sets `cosines` to what each shell [needs](needed), plus its penalty.
    pub fn all_needed(shells: Shells<'_>, penalties: &[f32], limit: f32, cosines: &mut [f32]) {
        let radii = shells.inner_radii.iter().zip(shells.outer_radii);
        let inputs = shells.distances.iter().zip(radii).zip(penalties);
        for (cosine, ((&distance, (&inner, &outer)), penalty)) in cosines.iter_mut().zip(inputs) {
            *cosine = needed(distance, inner, outer, limit) + penalty;
        }
    }
}
