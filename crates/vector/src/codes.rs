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

use zerocopy::{FromBytes, IntoBytes};

use crate::frame::Frame;
use crate::kernels::{Batch, CodeLayout, CodeRows, Factors, Weights, Width, floats};
use crate::recycled::Recycled;
use crate::rotation::Rotation;

/// A vector shorter than this is coded as zero, since its squares would underflow.
pub const NEGLIGIBLE_LENGTH: f32 = 1e-15;
/// No centroid is measured as nearer than this.
pub const LEAST_DISTANCE: f32 = f32::MIN_POSITIVE;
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
            *distance = if *distance < f32::MAX { distance.max(LEAST_DISTANCE) } else { f32::MAX };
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
        self.push_fields(
            is_coded.then(|| (residual, unit(self.shape.width, residual, squared_length))),
        );
        let scale = if is_coded { self.fit(residual, squared_length) } else { 0.0 };
        let factors = Factors { bias: bias(squared_length, scale, &self.odd), scale };
        self.bytes.extend_from_slice(factors.as_bytes());
    }

    /// Appends the row `centroid + residual`, whose distances have an `extra_distance` added, and appends its
    /// refinement to any `refinements`. It returns the residual's length.
    pub fn push_row(
        &mut self,
        residual: &[f32],
        centroid: &[f32],
        extra_distance: f32,
        refinements: Option<&mut Self>,
    ) -> f32 {
        let mut square = 0.0;
        let bias = |square: f32, scale: f32, odd: &[f32]| {
            square + extra_distance + 2.0 * scale * floats::dot(centroid, odd)
        };
        self.push(residual, |squared_length, scale, odd| {
            square = squared_length;
            bias(square, scale, odd)
        });
        if let Some(finer) = refinements {
            let (code, scale) = (self.last(), finer.push_second_bits(self, residual, square));
            let bias =
                bias(square, scale, &finer.odd) - weight_of_code(code.scale, scale) * code.bias;
            finer.bytes.extend_from_slice(Factors { bias, scale }.as_bytes());
        }
        square.sqrt()
    }

    /// Appends the bits that make a code of two from the last of `signs`, and returns that code's scale.
    fn push_second_bits(&mut self, signs: &Self, residual: &[f32], squared_length: f32) -> f32 {
        assert!(signs.shape == self.shape && self.shape.width == Width::One);
        if signs.last().scale == 0.0 {
            self.push_fields(None);
            return 0.0;
        }
        let (unit, mut rest) = (unit(Width::Two, residual, squared_length), Recycled::default());
        rest.extend_from_slice(residual);
        floats::add_scaled(&mut rest, &signs.odd, -2.0 * unit);
        self.push_fields(Some((&rest, unit)));
        floats::add_scaled(&mut self.odd, &signs.odd, 2.0);
        self.fit(residual, squared_length)
    }

    /// Appends the code of some values in some unit, or else of zero.
    fn push_fields(&mut self, rounded: Option<(&[f32], f32)>) {
        let (width, code_bytes) = (self.shape.width, self.shape.code_bytes());
        let start = self.bytes.len();
        self.bytes.resize(start + code_bytes, 0);
        let Some((values, unit)) = rounded else { return };
        let (top, code) = (width.top() as f32, &mut self.bytes[start..]);
        let fields = values.chunks(code_bytes).zip(self.odd.chunks_mut(code_bytes));
        for ((values, odd), shift) in fields.zip((0..).step_by(width as usize)) {
            floats::round_to_field(values, unit, top, shift, odd, code);
        }
    }

    /// The scale at which the last row's integers stand for `residual`. It counts their error.
    fn fit(&mut self, residual: &[f32], squared_length: f32) -> f32 {
        let scale = squared_length / floats::dot(residual, &self.odd);
        let error = floats::squared_error(residual, &self.odd, scale).sqrt() / scale;
        self.worst_error = self.worst_error.max(error);
        self.total_error += error;
        scale
    }

    /// The factors of the last row.
    pub fn last(&self) -> Factors {
        Factors::read_from_suffix(&self.bytes).expect("it has a row").1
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

/// What a code's score counts for beside that of its [refinement](crate::refinement), given their scales.
/// Together they stand for `scale * (2 code + refinement)`.
pub fn weight_of_code(code_scale: f32, scale: f32) -> f32 {
    if code_scale > 0.0 { 2.0 * scale / code_scale } else { 0.0 }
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
