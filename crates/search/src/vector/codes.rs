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

use super::kernels::{CodeRows, Factors, LANE_BYTES, Weights, Width, floats};

/// A vector shorter than this is coded as zero, since its squares would underflow.
pub const NEGLIGIBLE_LENGTH: f32 = 1e-15;

/// `dimensions`, rounded up to fill whole lanes of codes.
pub fn padded_dimensions(dimensions: usize, width: Width) -> usize {
    dimensions.next_multiple_of(LANE_BYTES * width.fields())
}

/// The step with which signed bytes span `point`.
pub fn byte_step(point: &[f32]) -> f32 {
    floats::largest(point).max(NEGLIGIBLE_LENGTH) / 127.0
}

/// A query rounded to signed bytes. Estimates are of distances from the rounded query.
#[derive(Clone, Default)]
pub struct RoundedQuery {
    values: Vec<i8>,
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

    /// Weights under which a row scores its estimate, less `|p - c|^2` and `margin * scale`.
    pub fn weights(&self, margin: f32) -> Weights<'_> {
        Weights { values: &self.values, sum: self.sum, gain: 2.0 * self.step, margin }
    }
}

/// Rows' codes as they are built.
pub struct Codes {
    width: Width,
    code_bytes: usize,
    codes: Vec<u8>,
    factors: Vec<Factors>,
    /// The integers of the last row's code.
    odd: Vec<f32>,
    /// The greatest length of a row's error, in units of its scale.
    pub worst_error: f32,
    /// The sum of those lengths.
    pub total_error: f32,
}

impl Codes {
    /// Room for `rows` codes of `dimensions`, which are already padded.
    pub fn with_capacity(width: Width, dimensions: usize, rows: usize) -> Self {
        let code_bytes = dimensions / width.fields();
        Self {
            width,
            code_bytes,
            codes: Vec::with_capacity(rows * code_bytes),
            factors: Vec::with_capacity(rows),
            odd: vec![0.0; dimensions],
            worst_error: 0.0,
            total_error: 0.0,
        }
    }

    /// Appends a row, whose bias is its squared length. Returns its factors, to be adjusted, and
    /// the integers of its code.
    pub fn push(&mut self, residual: &[f32]) -> (&mut Factors, &[f32]) {
        let squared_length = floats::dot(residual, residual);
        let start = self.codes.len();
        self.codes.resize(start + self.code_bytes, 0);
        let mut scale = 0.0;
        if squared_length >= NEGLIGIBLE_LENGTH * NEGLIGIBLE_LENGTH {
            let (unit, top) = (self.unit(residual, squared_length), self.width.top() as f32);
            let fields = residual.chunks(self.code_bytes).zip(self.odd.chunks_mut(self.code_bytes));
            for (field, (values, odd)) in fields.enumerate() {
                let shift = field as u32 * self.width as u32;
                floats::round_to_field(values, unit, top, shift, odd, &mut self.codes[start..]);
            }
            scale = squared_length / floats::dot(residual, &self.odd);
            let error = floats::squared_error(residual, &self.odd, scale).sqrt();
            self.worst_error = self.worst_error.max(error / scale);
            self.total_error += error / scale;
        }
        (self.factors.push_mut(Factors { bias: squared_length, scale }), &self.odd)
    }

    /// Half the spacing of the levels. Bytes span the whole range; narrower fields use the spacing
    /// that is best for normally distributed values (Max, 1960), which rotation provides.
    fn unit(&self, residual: &[f32], squared_length: f32) -> f32 {
        let deviation = (squared_length / residual.len() as f32).sqrt();
        match self.width {
            Width::One => 0.798 * deviation,
            Width::Two => 0.498 * deviation,
            Width::Four => 0.168 * deviation,
            Width::Eight => floats::largest(residual) / 255.0,
        }
    }

    pub fn rows(&self) -> CodeRows<'_> {
        let Self { width, code_bytes, .. } = *self;
        CodeRows { width, code_bytes, first_row: 0, codes: &self.codes, factors: &self.factors }
    }

    /// The stored form: the codes, then the factors.
    pub fn into_payload(mut self) -> Vec<u8> {
        self.codes.extend_from_slice(zerocopy::IntoBytes::as_bytes(&self.factors[..]));
        self.codes
    }
}

impl<'a> CodeRows<'a> {
    /// The bytes that each row takes in the stored form.
    pub fn stored_bytes(width: Width, dimensions: usize) -> usize {
        dimensions / width.fields() + size_of::<Factors>()
    }

    /// Views the stored form, which holds a whole number of rows.
    pub fn stored(
        width: Width,
        dimensions: usize,
        first_row: u32,
        block: &'a freshet_format::Block,
    ) -> Self {
        let code_bytes = dimensions / width.fields();
        let rows = block.len() / Self::stored_bytes(width, dimensions);
        let (codes, factors) = block.split_at(rows * code_bytes);
        let (factors, _) = zerocopy::FromBytes::ref_from_prefix_with_elems(factors, rows)
            .expect("blocks are aligned, and codes are whole lanes");
        Self { width, code_bytes, first_row, codes, factors }
    }
}
