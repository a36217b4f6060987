//! Compressed vectors, and how far a distance estimated from them can be from the truth.
//!
//! A residual `r` (a point less its cluster's centroid `c`) is coded as small odd integers `v`,
//! with the scale that makes the error `r - scale * v` orthogonal to `r`. For a query `p` the
//! estimate
//!
//! `|p - c|^2  +  (|r|^2 + 2 c . scale v)  -  2 p . scale v`
//!
//! is then off by `2 (p - c - r) . (r - scale v)`: at most twice the error's length times the
//! *true* distance, so the nearest rows have the best estimates. The middle term is the row's bias.

use zerocopy::IntoBytes;

use crate::frame::Frame;
use crate::kernels::{Batch, CodeLayout, CodeRows, Factors, Weights, Width, floats};
use crate::recycled::Recycled;
use crate::rotation::Rotation;

/// A vector shorter than this is coded as zero, since its squares would underflow.
pub const NEGLIGIBLE_LENGTH: f32 = 1e-15;
/// The relative error of an estimate's `f32` arithmetic, with room to spare.
pub const ROUNDING: f32 = 4e-6;

/// The step with which signed bytes span `point`.
pub fn byte_step(point: &[f32]) -> f32 {
    floats::largest(point).max(NEGLIGIBLE_LENGTH) / 127.0
}

/// A query rounded to signed bytes. Estimates are of distances from the rounded query.
#[derive(Clone, Default)]
pub struct RoundedQuery {
    values: Recycled<i8>,
    sum: i32,
    step: f32,
    /// The rounded query's squared length.
    pub squared_length: f32,
    /// How far rounding moved it.
    pub error: f32,
}

impl RoundedQuery {
    pub fn new(point: &[f32]) -> Self {
        let mut query = Self::default();
        query.set(point);
        query
    }

    /// As [`Self::new`], reusing the allocation.
    pub fn set(&mut self, point: &[f32]) {
        self.values.resize(point.len(), 0);
        self.step = byte_step(point);
        let (sum, squares, error) = floats::round_to_bytes(point, self.step, &mut self.values);
        self.sum = sum;
        self.squared_length = self.step * self.step * squares as f32;
        self.error = error.sqrt();
    }

    /// Becomes the rotated point of `vector`, whose [normalizer](crate::frame::normalizer) is `scale`.
    /// It is worked out in `point`, which has the codes' dimensions.
    pub fn set_vector(
        &mut self,
        (frame, rotation): (&Frame, Rotation),
        vector: &[f32],
        scale: f64,
        point: &mut [f32],
    ) {
        frame.place_scaled(vector, scale, point);
        rotation.apply(point);
        self.set(point);
    }

    /// Sets `distances` to its squared distances from those of `centroids` that `numbers` lists.
    pub fn measure(&self, centroids: CodeRows<'_>, numbers: &[u32], distances: &mut [f32]) {
        crate::RowCounts::add(|counts| &mut counts.centroids, numbers.len());
        let mut batch = Batch::new(centroids.shape);
        batch.push(centroids, numbers);
        distances.fill(self.squared_length);
        batch.score(self.weights(), distances);
        // Rounding can make a distance negative, and only damage can make it infinite or NaN.
        for distance in distances {
            *distance =
                if *distance < f32::MAX { distance.max(f32::MIN_POSITIVE) } else { f32::MAX };
        }
    }

    /// Sets `point` to the rounded query.
    pub fn decode(&self, point: &mut Vec<f32>) {
        point.clear();
        point.resize(self.values.len(), 0.0);
        floats::add_scaled_bytes(point, &self.values, self.step);
    }

    /// Weights under which a row scores its estimate, less `|p - c|^2`.
    pub fn weights(&self) -> Weights<'_> {
        Weights { values: &self.values, sum: self.sum, gain: 2.0 * self.step }
    }
}

/// Coded rows as they are built.
pub struct Codes {
    shape: CodeLayout,
    bytes: Vec<u8>,
    /// The integers of the last row's code.
    odd: Vec<f32>,
    /// The greatest length of a row's error, in units of its scale.
    pub worst_error: f32,
    /// The sum of those lengths.
    pub total_error: f32,
}

impl Codes {
    pub fn with_capacity(shape: CodeLayout, rows: usize) -> Self {
        let bytes = Vec::with_capacity(rows * shape.row_bytes());
        let odd = vec![0.0; shape.dimensions()];
        Self { shape, bytes, odd, worst_error: 0.0, total_error: 0.0 }
    }

    /// Appends a row. `bias` is given its squared length, its scale and the integers of its code.
    pub fn push(&mut self, residual: &[f32], bias: impl FnOnce(f32, f32, &[f32]) -> f32) {
        let squared_length = floats::dot(residual, residual);
        let is_coded = squared_length >= NEGLIGIBLE_LENGTH * NEGLIGIBLE_LENGTH;
        let unit = is_coded.then(|| unit(self.shape.width, residual, squared_length));
        let (width, code_bytes) = (self.shape.width, self.shape.code_bytes());
        let start = self.bytes.len();
        self.bytes.resize(start + code_bytes, 0);
        let scale = unit.map_or(0.0, |unit| {
            let (top, code) = (width.top() as f32, &mut self.bytes[start..]);
            let fields = residual.chunks(code_bytes).zip(self.odd.chunks_mut(code_bytes));
            for ((values, odd), shift) in fields.zip((0..).step_by(width as usize)) {
                floats::round_to_field(values, unit, top, shift, odd, code);
            }
            let scale = squared_length / floats::dot(residual, &self.odd);
            let error = floats::squared_error(residual, &self.odd, scale).sqrt() / scale;
            self.worst_error = self.worst_error.max(error);
            self.total_error += error;
            scale
        });
        let factors = Factors { bias: bias(squared_length, scale, &self.odd), scale };
        self.bytes.extend_from_slice(factors.as_bytes());
    }

    /// Leaves out the rows that are not `kept`. Any beyond its end are kept.
    pub fn keep(&mut self, kept: &[bool]) {
        let rows = self.bytes.chunks(self.shape.row_bytes()).enumerate();
        let rows = rows.filter(|(number, _)| kept.get(*number) != Some(&false));
        self.bytes = rows.flat_map(|(_, row)| row).copied().collect();
    }

    pub fn count(&self) -> usize {
        self.bytes.len() / self.shape.row_bytes()
    }

    pub fn rows(&self) -> CodeRows<'_> {
        CodeRows { shape: self.shape, first_row: 0, bytes: &self.bytes }
    }
}

/// Half the spacing of the levels. Bytes span the whole range; narrower fields use the spacing that
/// is best for normally distributed values (Max, 1960), which rotation provides.
fn unit(width: Width, residual: &[f32], squared_length: f32) -> f32 {
    let deviation = (squared_length / residual.len() as f32).sqrt();
    match width {
        Width::One => 0.798 * deviation,
        Width::Two => 0.498 * deviation,
        Width::Four => 0.168 * deviation,
        Width::Eight => floats::largest(residual) / 255.0,
    }
}
