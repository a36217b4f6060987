//! A cheap first pass over clusters in which many rows match.
//!
//! Scoring takes as long as reading the codes from memory does. So a large segment also keeps each
//! row's *signs*: a [code](crate::codes) of one bit a dimension, for no more than a few hundred of them,
//! with factors of half the size. Their estimates are twice as uncertain, which still rules out nearly
//! every row. Only the others have their codes scored.
//!
//! Signs only save time. A search that does not find them in memory scores every code instead, so
//! they are never read for a query from the disk or the bucket.

use std::f32::consts::FRAC_2_PI;

use crate::codes::NEGLIGIBLE_LENGTH;
use crate::index::Directory;
use crate::kernels::{floats, sieve};

/// The error that is allowed for in signs, in units of their scale. It is half of the typical error of
/// normally distributed values, which rotation provides. The [scorer](crate::scorer) allows twice that at least.
pub fn allowed_error(directory: &Directory) -> f32 {
    let signs = directory.sign_dimensions() as f32;
    let share = signs / directory.code_shape().dimensions() as f32;
    (signs * (1.0 - share * FRAC_2_PI)).sqrt() / 2.0
}

/// The signs of consecutive rows, as they are built.
pub struct Signs {
    /// Tiles for a whole number of words of rows.
    pub bytes: Vec<u8>,
    rows: usize,
    /// The last row's signs as numbers, and as bits.
    signs: Vec<f32>,
    bits: Vec<u8>,
}

impl Signs {
    pub fn with_capacity(dimensions: usize, rows: usize) -> Self {
        let bytes = vec![0; rows.div_ceil(64) * sieve::word_bytes(dimensions)];
        Self { bytes, rows: 0, signs: vec![0.0; dimensions], bits: vec![0; dimensions / 8] }
    }

    /// Appends the row that lies `residual` from `centroid`, and is `extra_distance` further from
    /// every query than that point.
    pub fn push(&mut self, residual: &[f32], centroid: &[f32], extra_distance: f32) {
        let (squared_length, length) = (floats::dot(residual, residual), self.signs.len());
        let (residual, centroid) = (&residual[..length], &centroid[..length]);
        sieve::take_signs(residual, &mut self.signs, &mut self.bits);
        let (total_size, mut scale) = (floats::dot(residual, &self.signs), 0.0);
        if total_size >= NEGLIGIBLE_LENGTH {
            // The bias cancels most of what the scale adds, so it must be for the rounded scale.
            scale = sieve::round_factor(squared_length / total_size);
        }
        let offset = 2.0 * scale * floats::dot(centroid, &self.signs);
        let bias = squared_length + extra_distance + offset;
        sieve::store(&mut self.bytes, self.rows, &self.bits, (bias, scale));
        self.rows += 1;
    }
}
