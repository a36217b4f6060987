//! Reading vectors. A [`Vector`] that leaves this module is finite, not empty and not too long,
//! and each element is the `f32` nearest to the decimal that the client wrote.

use std::sync::Arc;

use base64::Engine;
use freshet_governor::hold;
use half::f16;
use half::slice::HalfFloatSliceExt;
use zerocopy::IntoBytes;

use super::limits::{MAX_DIMENSIONS, MAX_NUMBER_CHARS};
use crate::{Error, Precision, Vector, VectorAttribute, refuse};

/// From here up, a number rounds to infinity as an `f16`.
const F16_OVERFLOW: f32 = 65_520.0;

pub(super) fn count_numbers(text: &str) -> usize {
    // Summing in bytes, a short run at a time, is what lets the compiler use wide registers.
    let commas = |run: &[u8]| run.iter().map(|byte| u8::from(*byte == b',')).sum::<u8>();
    1 + text.as_bytes().chunks(128).map(|run| usize::from(commas(run))).sum::<usize>()
}

/// Reads the text between the brackets of a well-formed JSON array, for the attribute `name`.
pub fn vector_from_numbers(name: &str, text: &str) -> Result<Vector, Error> {
    let dimensions = if text.trim_ascii().is_empty() { 0 } else { count_numbers(text) };
    check_dimensions(name, dimensions)?;
    let mut rest = text.as_bytes();
    let elements = (0..dimensions).map(|_| {
        let start = rest.trim_ascii_start();
        let (number, length) = fast_float2::parse_partial(start).unwrap_or((f32::NAN, 0));
        rest = start[length..].trim_ascii_start().get(1..).unwrap_or_default();
        if length <= MAX_NUMBER_CHARS { number } else { f32::NAN }
    });
    finite(name, elements.collect())
}

/// Reads standard base64 of little-endian `f32`s, for the attribute `name`.
pub fn vector_from_base64(name: &str, text: &str) -> Result<Vector, Error> {
    let bytes = text.trim_end_matches('=').len() * 3 / 4;
    let dimensions = bytes.div_ceil(size_of::<f32>());
    check_dimensions(name, dimensions)?;
    let mut elements: Arc<[f32]> = std::iter::repeat_n(0.0, dimensions).collect();
    match base64_engine().decode_slice(text, Arc::make_mut(&mut elements).as_mut_bytes()) {
        Ok(length) if length == size_of_val(&*elements) => finite(name, elements),
        Ok(length) => refuse!("vector `{name}` has {length} bytes, which is not a multiple of 4"),
        Err(error) => refuse!("vector `{name}` is not valid base64: {error}"),
    }
}

/// The quickest for the standard alphabet.
#[cfg(target_arch = "x86_64")]
pub fn base64_engine() -> &'static impl Engine {
    use base64::engine::{Simd, general_purpose::PAD};
    static ENGINE: std::sync::OnceLock<Simd> = std::sync::OnceLock::new();
    ENGINE.get_or_init(|| Simd::standard(PAD))
}

/// The quickest for the standard alphabet.
#[cfg(not(target_arch = "x86_64"))]
pub fn base64_engine() -> &'static impl Engine {
    &base64::engine::general_purpose::STANDARD
}

pub(super) fn check_dimensions(name: &str, dimensions: usize) -> Result<(), Error> {
    if !(1..=MAX_DIMENSIONS).contains(&dimensions) {
        refuse!("vector `{name}` must have 1 to {MAX_DIMENSIONS} dimensions, not {dimensions}");
    }
    Ok(())
}

fn finite(name: &str, elements: Arc<[f32]>) -> Result<Vector, Error> {
    if !all_below(&elements, f32::INFINITY) {
        refuse!("vector `{name}` must hold only finite numbers within the range of f32");
    }
    Ok(Vector(elements))
}

/// False for NaN. It does not stop early, so that it compiles to vector instructions.
fn all_below(elements: &[f32], limit: f32) -> bool {
    elements.iter().fold(true, |all, element| all & (element.abs() < limit))
}

impl VectorAttribute {
    /// Checks that `vector` has this attribute's length and is within its range.
    pub(super) fn check(&self, vector: &Vector) -> Result<(), Error> {
        let Self { name, dimensions, .. } = self;
        let length = vector.0.len();
        if length != *dimensions as usize {
            refuse!("vector `{name}` must have {dimensions} dimensions, but has {length}");
        }
        if self.precision == Precision::F16 && !all_below(&vector.0, F16_OVERFLOW) {
            refuse!("vector `{name}` holds a number beyond the range of f16");
        }
        let is_i8 = |element: &f32| f32::from(*element as i8) == *element;
        if self.precision == Precision::I8 && !vector.0.iter().all(is_i8) {
            refuse!("vector `{name}` must hold only whole numbers from -128 to 127");
        }
        Ok(())
    }

    /// `vector` as this attribute stores it.
    pub(super) fn stored(&self, vector: &Vector) -> Result<Vector, Error> {
        self.check(vector)?;
        let mut stored = vector.clone();
        if self.precision == Precision::F16 {
            hold(size_of_val(&*vector.0) as u64);
            let mut halves = vec![f16::ZERO; vector.0.len()];
            halves.convert_from_f32_slice(&vector.0);
            halves.convert_to_f32_slice(Arc::make_mut(&mut stored.0));
        }
        Ok(stored)
    }
}
