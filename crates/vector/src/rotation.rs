//! A fixed pseudo-random rotation. It spreads every vector evenly over the dimensions, so that
//! codes of a few bits are as good on data with dominant or unused dimensions as on any other.
//!
//! It is part of the stored format, and gives every code its meaning. So a segment says which it has.

use std::f32::consts::FRAC_1_SQRT_2;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use crate::kernels::MAX_DIMENSIONS;
use crate::kernels::floats;

const MAX_PASSES: usize = 6;

static SIGNS: LazyLock<Vec<f32>> = LazyLock::new(|| {
    let mut state = 0x9E37_79B9_7F4A_7C15_u64;
    let sign = |_| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        if state >> 63 == 0 { 1.0 } else { -1.0 }
    };
    (0..MAX_PASSES * MAX_DIMENSIONS).map(sign).collect()
});

/// The transform needs a power of two, so it covers the start and then the end of any other length.
/// These differ in how the two ends are mixed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rotation {
    /// Only through the coordinates that both ends have. Segments that do not say have this one.
    #[default]
    Overlapping,
    /// After each pass, the two halves are also turned into each other. It has two more passes.
    Mixing,
}

impl Rotation {
    /// Rotates `point`, whose length is a multiple of [`floats::LANES`].
    pub fn apply(self, point: &mut [f32]) {
        // Each end is done at least twice: after one pass an axis has equal coordinates, which round all one way.
        let span = 1 << point.len().ilog2();
        let scale = 1.0 / (span as f32).sqrt();
        let end = point.len() - span;
        let passes = match (self, end) {
            (Self::Overlapping, 0) => 2,
            (Self::Overlapping, _) | (Self::Mixing, 0) => 4,
            (Self::Mixing, _) => MAX_PASSES,
        };
        for (pass, signs) in SIGNS.chunks(MAX_DIMENSIONS).take(passes).enumerate() {
            let start = pass % 2 * end;
            floats::hadamard(&mut point[start..start + span], signs, scale);
            if end > 0 && self == Self::Mixing {
                mix_halves(point);
            }
        }
    }

    /// Whether it spreads a vector of so many `dimensions` evenly enough for codes' errors to be as
    /// a search expects. The ends must overlap by half, unless they are mixed.
    pub fn spreads(self, dimensions: usize) -> bool {
        self == Self::Mixing || 2 * dimensions <= 3 << dimensions.ilog2()
    }
}

fn mix_halves(point: &mut [f32]) {
    let (front, back) = point.split_at_mut(point.len() / 2);
    for (left, right) in front.iter_mut().zip(back) {
        (*left, *right) = (FRAC_1_SQRT_2 * (*left + *right), FRAC_1_SQRT_2 * (*left - *right));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_single_dimension_is_spread_out_and_keeps_its_length() {
        for (dimensions, axis) in [(128, 0), (768, 3), (768, 767), (10_752, 9_000)] {
            let mut point = vec![0.0; dimensions];
            point[axis] = 1.0;
            Rotation::Mixing.apply(&mut point);
            assert!((floats::dot(&point, &point) - 1.0).abs() < 1e-5);
            assert!(floats::largest(&point) < 5.0 / (dimensions as f32).sqrt());
        }
    }

    #[test]
    fn either_end_of_a_vector_reaches_both_ends_evenly_at_every_length() {
        for dimensions in (512..=MAX_DIMENSIONS).step_by(128) {
            for part in [0..128, dimensions - 128..dimensions] {
                let mut point = vec![0.0; dimensions];
                point[part].fill(1.0);
                Rotation::Mixing.apply(&mut point);
                for end in [&point[..256], &point[dimensions - 256..]] {
                    let share = floats::dot(end, end) / 128.0 * dimensions as f32 / 256.0;
                    assert!((0.6..1.5).contains(&share), "{share} at {dimensions} dimensions");
                }
            }
        }
    }
}
