//! The [gaps](super) of clusters, with room for all that has been rounded.

use super::SieveLayout;
use crate::codes::{NEGLIGIBLE_LENGTH, ROUNDING, RoundedQuery};

/// What gaps need to know of a query.
#[derive(Clone, Copy)]
pub struct Gaps {
    error: f32,
    length: f32,
    squared_length: f32,
}

impl Gaps {
    pub fn new(&RoundedQuery { error, squared_length, .. }: &RoundedQuery) -> Self {
        Self { error, length: squared_length.sqrt(), squared_length }
    }

    /// A row within `radius` of the query is within this distance of the rounded query.
    pub fn widened(self, radius: f32) -> f32 {
        radius + self.error + NEGLIGIBLE_LENGTH
    }

    /// A centroid's `distance`, less all that rounding can have added.
    pub fn lowered(self, distance: f32) -> f32 {
        distance * (1.0 - 4.0 * ROUNDING) - 4.0 * ROUNDING * self.squared_length
    }

    /// The gap of a `cluster` at `distance`, for an answer within `radius`. It never rises with the radius.
    pub fn of(self, layout: &SieveLayout, cluster: usize, distance: f32, radius: f32) -> f32 {
        let square =
            layout.centroid_squares[cluster] + 2.0 * self.length * layout.centroid_margins[cluster];
        let radius = self.widened(radius);
        self.lowered(distance) - square - radius * radius
    }
}
