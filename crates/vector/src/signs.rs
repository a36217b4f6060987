//! A cheap first pass over clusters in which many rows match.
//!
//! Scoring takes as long as reading the codes from memory does. So beside codes of two bits a
//! dimension, a segment keeps each row's *signs*: a [code](crate::codes) of one bit, with factors of
//! half the size. Their estimates are twice as uncertain, which still rules out nearly every row.
//! Only the others have their codes scored.
//!
//! Signs only save time. A search that does not find them in memory scores every code instead, so
//! they are never read for a query from the disk or the bucket.

use std::f32::consts::FRAC_2_PI;

use crate::codes::NEGLIGIBLE_LENGTH;
use crate::kernels::{floats, sieve};

/// The error that is allowed for in signs, in units of their scale. It is half of the typical error of
/// normally distributed values, which rotation provides. That loses no recall, since the cutoff with
/// which they are compared is cautious already, and is lowest only when the search ends.
pub fn allowed_error(dimensions: usize) -> f32 {
    (dimensions as f32 * (1.0 - FRAC_2_PI)).sqrt() / 2.0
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
        sieve::take_signs(residual, &mut self.signs, &mut self.bits);
        let squared_length = floats::dot(residual, residual);
        let mut scale = 0.0;
        if squared_length >= NEGLIGIBLE_LENGTH * NEGLIGIBLE_LENGTH {
            // The bias cancels most of what the scale adds, so it must be for the rounded scale.
            scale = sieve::round_factor(squared_length / floats::dot(residual, &self.signs));
        }
        let offset = 2.0 * scale * floats::dot(centroid, &self.signs);
        let bias = squared_length + extra_distance + offset;
        sieve::store(&mut self.bytes, self.rows, &self.bits, (bias, scale));
        self.rows += 1;
    }
}
