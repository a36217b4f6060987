//! A few bytes of a shortlisted row's code, which are enough to tell whether two rows are copies.

use std::f32::consts::{FRAC_PI_2, PI};

/// A summary of a row's residual, from which the distance between two rows can be guessed.
#[derive(Clone, Copy)]
pub struct Sketch {
    /// The signs of 64 coordinates. The share that differ between two rows estimates their angle.
    pub signs: u64,
    pub length: f32,
}

impl Sketch {
    /// The squared distance between the two rows, if they have the same centroid.
    pub fn squared_distance(self, other: Self) -> f32 {
        let angle = (self.signs ^ other.signs).count_ones() as f32 * (PI / 64.0);
        // The squared chord, `2 - 2 cos(angle)`. Beyond a right angle the rows are simply unlike.
        let square = (angle * angle).min(FRAC_PI_2 * FRAC_PI_2);
        let chord = square * (1.0 - square / 13.0);
        (self.length - other.length).powi(2) + self.length * other.length * chord
    }
}
