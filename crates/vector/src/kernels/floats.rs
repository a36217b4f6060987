//! Loops over floats, written so that the compiler vectorises them.

use std::ops::Add;

use super::simd::{Simd, vectorised};

/// Sums are kept in this many independent lanes, whatever the width of the registers.
pub const LANES: usize = 16;
/// Adding this leaves a small number's nearest integer in the low bits. A cast would saturate,
/// which does not vectorise.
pub(super) const ROUNDER: f32 = 12_582_912.0;

/// The sum of `term` over the pairs.
#[inline(always)]
fn sum<A: Copy, B: Copy, T: Copy + Default + Add<Output = T>>(
    left: &[A],
    right: &[B],
    term: impl Fn(A, B) -> T,
) -> T {
    let (left, left_rest) = left.as_chunks::<LANES>();
    let (right, right_rest) = right.as_chunks::<LANES>();
    let mut lanes = [T::default(); LANES];
    for (left, right) in left.iter().zip(right) {
        for lane in 0..LANES {
            lanes[lane] = lanes[lane] + term(left[lane], right[lane]);
        }
    }
    left_rest.iter().zip(right_rest).fold(add_lanes(lanes), |sum, (&a, &b)| sum + term(a, b))
}

#[inline(always)]
fn add_lanes<T: Copy + Add<Output = T>>(lanes: [T; LANES]) -> T {
    // Without this barrier the compiler narrows the caller's loop to suit the additions below.
    let lanes = std::hint::black_box(lanes);
    let eight: [T; 8] = std::array::from_fn(|lane| lanes[lane] + lanes[lane + 8]);
    let four: [T; 4] = std::array::from_fn(|lane| eight[lane] + eight[lane + 4]);
    (four[0] + four[2]) + (four[1] + four[3])
}

#[inline(always)]
fn butterflies<const STRIDE: usize>(lanes: [f32; LANES]) -> [f32; LANES] {
    let mut out = [0.0; LANES];
    for lane in 0..LANES {
        let sign = if lane & STRIDE == 0 { 1.0 } else { -1.0 };
        out[lane] = lanes[lane ^ STRIDE] + sign * lanes[lane];
    }
    out
}

/// Negates the `values` whose bits are set, in the `word` for each 64 of them. Then it applies [`hadamard`].
pub fn signed_hadamard(values: &mut [f32], word: impl Fn(usize) -> u64) {
    match Simd::fastest() {
        // SAFETY: the processor has AVX2.
        #[cfg(target_arch = "x86_64")]
        Simd::Avx2 | Simd::Avx512 if values.len() >= 64 => unsafe {
            super::avx2::signed_hadamard(values, word)
        },
        _ => {
            values
                .chunks_mut(64)
                .enumerate()
                .for_each(|(number, it)| negate_some(it, word(number)));
            hadamard(values);
        }
    }
}

vectorised! {
    /// The dot product.
    pub fn dot(left: &[f32], right: &[f32]) -> f32 {
        sum(left, right, |a, b| a * b)
    }

    /// The dot product, which neither overflows nor underflows.
    pub fn wide_dot(left: &[f32], right: &[f32]) -> f64 {
        sum(left, right, |a, b| f64::from(a) * f64::from(b))
    }

    /// The [`wide_dot`] of `left` with `right`, and of `right` with itself, in one pass.
    pub fn wide_dot_and_square(left: &[f32], right: &[f32]) -> (f64, f64) {
        let (left, left_rest) = left.as_chunks::<LANES>();
        let (right, right_rest) = right.as_chunks::<LANES>();
        let (mut dots, mut squares) = ([0.0; LANES], [0.0; LANES]);
        for (left, right) in left.iter().zip(right) {
            for lane in 0..LANES {
                dots[lane] += f64::from(left[lane]) * f64::from(right[lane]);
            }
            for lane in 0..LANES {
                squares[lane] += f64::from(right[lane]) * f64::from(right[lane]);
            }
        }
        let rest = left_rest.iter().zip(right_rest).map(|(&a, &b)| (f64::from(a), f64::from(b)));
        let sums = (add_lanes(dots), add_lanes(squares));
        rest.fold(sums, |(dot, square), (a, b)| (dot + a * b, square + b * b))
    }

    /// The sum of squared differences, which neither overflows nor underflows.
    pub fn wide_squared_distance(left: &[f32], right: &[f32]) -> f64 {
        sum(left, right, |a, b| (f64::from(a) - f64::from(b)) * (f64::from(a) - f64::from(b)))
    }

    /// The sum of squared differences between `left` and `scale * right`.
    pub fn squared_error(left: &[f32], right: &[f32], scale: f32) -> f32 {
        sum(left, right, |a, b| (a - scale * b) * (a - scale * b))
    }

    /// The largest absolute value.
    pub fn largest(values: &[f32]) -> f32 {
        f32::from_bits(values.iter().fold(0, |most, value| most.max(value.abs().to_bits())))
    }

    /// `out = scale * values - center`, clamped to `limit` on either side.
    pub fn center_into(values: &[f32], scale: f64, center: &[f32], limit: f32, out: &mut [f32]) {
        for ((out, &value), &center) in out.iter_mut().zip(values).zip(center) {
            let centered = (scale * f64::from(value)) as f32 - center;
            let centered = if centered < limit { centered } else { limit };
            *out = if centered > -limit { centered } else { -limit };
        }
    }

    /// `values *= factor`.
    pub fn scale(values: &mut [f32], factor: f32) {
        values.iter_mut().for_each(|value| *value *= factor);
    }

    /// `sums += scale * values`.
    pub fn add_scaled(sums: &mut [f32], values: &[f32], scale: f32) {
        sums.iter_mut().zip(values).for_each(|(sum, &value)| *sum += scale * value);
    }

    /// `sums += scale * values`.
    pub fn add_scaled_bytes(sums: &mut [f32], values: &[i8], scale: f32) {
        sums.iter_mut().zip(values).for_each(|(sum, &value)| *sum += scale * f32::from(value));
    }

    /// Rounds `values / step`, which must lie within 127 of zero. Returns the results' sum, the
    /// sum of their squares, and the squared distance from `values` to `step` times the results.
    pub fn round_to_bytes(values: &[f32], step: f32, out: &mut [i8]) -> (i32, i32, f32) {
        let inverse = 1.0 / step;
        let (mut total, mut squares) = (0i32, 0i32);
        for (out, &value) in out.iter_mut().zip(values) {
            *out = (value * inverse + ROUNDER).to_bits() as i8;
            total = total.wrapping_add(i32::from(*out));
            squares = squares.wrapping_add(i32::from(*out) * i32::from(*out));
        }
        let error = |value: f32, byte: i8| value - step * f32::from(byte);
        (total, squares, sum(values, out, |value, byte| error(value, byte) * error(value, byte)))
    }

    /// Rounds `values / unit` to odd numbers within `top` of zero, which go to `odd`. Their ranks,
    /// from 0 to `top`, are added to `code`, `shift` bits up.
    pub fn round_to_field(
        values: &[f32],
        unit: f32,
        top: f32,
        shift: u32,
        odd: &mut [f32],
        code: &mut [u8],
    ) {
        let inverse = 0.5 / unit;
        for ((&value, odd), code) in values.iter().zip(odd).zip(code) {
            let rank = value * inverse + 0.5 * top;
            let rank = if rank < top { rank } else { top };
            let rank = if rank > 0.0 { rank } else { 0.0 } + ROUNDER;
            *odd = 2.0 * (rank - ROUNDER) - top;
            *code |= (rank.to_bits() << (shift & 7)) as u8;
        }
    }

    /// Sets `bit` in the `marks` of the negative `values`.
    pub fn mark_negative(values: &[f32], bit: u16, marks: &mut [u16]) {
        marks.iter_mut().zip(values).for_each(|(mark, &value)| *mark |= if value < 0.0 { bit } else { 0 });
    }

    /// Negates the values whose bits are set in `word`. Their number is a multiple of [`LANES`].
    pub fn negate_some(values: &mut [f32], word: u64) {
        for (place, chunk) in values.as_chunks_mut::<LANES>().0.iter_mut().enumerate() {
            let bits = (word >> (place % 4 * LANES)) as u32;
            let mut lanes = *std::hint::black_box(&*chunk);
            for (lane, value) in lanes.iter_mut().enumerate() {
                *value = if bits & 1 << lane == 0 { *value } else { -*value };
            }
            *chunk = lanes;
        }
    }

    /// Applies the Walsh-Hadamard transform, scaled so that it keeps lengths.
    /// The length must be a power of two, and at least [`LANES`].
    pub fn hadamard(values: &mut [f32]) {
        let scale = 1.0 / (values.len() as f32).sqrt();
        let chunks = values.as_chunks_mut::<LANES>().0;
        for chunk in chunks.iter_mut() {
            let mut lanes = *std::hint::black_box(&*chunk);
            lanes.iter_mut().for_each(|lane| *lane *= scale);
            *chunk = butterflies::<8>(butterflies::<4>(butterflies::<2>(butterflies::<1>(lanes))));
        }
        let mut stride = 1;
        while stride < chunks.len() {
            for pair in chunks.chunks_exact_mut(2 * stride) {
                let (low, high) = pair.split_at_mut(stride);
                for (low, high) in low.iter_mut().zip(high) {
                    let (a, b) = (*std::hint::black_box(&*low), *high);
                    for lane in 0..LANES {
                        (low[lane], high[lane]) = (a[lane] + b[lane], a[lane] - b[lane]);
                    }
                }
            }
            stride *= 2;
        }
    }
}
