//! A fixed pseudo-random rotation. It spreads every vector evenly over the dimensions, so that
//! codes of a few bits are as good on data with dominant or unused dimensions as on any other.
//!
//! It is part of the stored format: changing it changes the meaning of every code.

use std::sync::LazyLock;

use crate::kernels::MAX_DIMENSIONS;
use crate::kernels::floats;

static SIGNS: LazyLock<Vec<f32>> = LazyLock::new(|| {
    let mut state = 0x9E37_79B9_7F4A_7C15_u64;
    let sign = |_| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        if state >> 63 == 0 { 1.0 } else { -1.0 }
    };
    (0..4 * MAX_DIMENSIONS).map(sign).collect()
});

/// Rotates `point`, whose length is a multiple of [`floats::LANES`].
pub fn rotate(point: &mut [f32]) {
    // The transform needs a power of two, so it covers the start and then the end, which overlap.
    // Each is done twice: after one pass an axis has equal coordinates, which round all one way.
    let span = 1 << point.len().ilog2();
    let scale = 1.0 / (span as f32).sqrt();
    let end = point.len() - span;
    let starts: &[usize] = if end == 0 { &[0, 0] } else { &[0, end, 0, end] };
    for (&start, signs) in starts.iter().zip(SIGNS.chunks(MAX_DIMENSIONS)) {
        floats::hadamard(&mut point[start..start + span], signs, scale);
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
            rotate(&mut point);
            assert!((floats::dot(&point, &point) - 1.0).abs() < 1e-5);
            assert!(floats::largest(&point) < 5.0 / (dimensions as f32).sqrt());
        }
    }
}
