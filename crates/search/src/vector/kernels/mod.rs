//! The inner loops, each compiled for several instruction sets and chosen at run time.
//!
//! Every instruction set gives the same bits: integer sums are exact, and floats are summed in a
//! fixed order without fused operations. So a build does not depend on the machine that ran it.
#![allow(unsafe_code, reason = "SIMD kernels")]

pub mod floats;
#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod x86;

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// A row's code is a whole number of these many bytes.
pub const LANE_BYTES: usize = 16;
const LINE_BYTES: usize = 64;
/// How far ahead of a scan its codes are requested from memory.
const PREFETCH_BYTES: usize = 2048;

/// An instruction set that this processor has. Only [`Simd::available`] makes one.
#[derive(Clone, Copy, Debug)]
enum Simd {
    /// Plain loops that the compiler vectorises for the target's baseline: NEON or SSE2.
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

impl Simd {
    /// The fastest first.
    fn available() -> Vec<Self> {
        let mut found = Vec::new();
        #[cfg(target_arch = "x86_64")]
        {
            use std::is_x86_feature_detected as has;
            if has!("avx512f") && has!("avx512bw") && has!("avx512vl") && has!("avx512vnni") {
                found.push(Self::Avx512);
            }
            if has!("avx2") {
                found.push(Self::Avx2);
            }
        }
        found.push(Self::Portable);
        found
    }

    fn fastest() -> Self {
        static FASTEST: LazyLock<Simd> = LazyLock::new(|| Simd::available()[0]);
        *FASTEST
    }
}

/// The bits that a code spends on each dimension.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Width {
    One = 1,
    Two = 2,
    Four = 4,
    Eight = 8,
}

impl Width {
    /// The dimensions in each byte. Field `f` of byte `b` holds dimension `f * code_bytes + b`,
    /// so that one mask exposes a run of consecutive dimensions.
    pub fn fields(self) -> usize {
        8 / self as usize
    }

    /// The largest value of a field. The value `u` stands for the odd number `2u - top`.
    pub fn top(self) -> i32 {
        (1 << self as i32) - 1
    }
}

/// What turns a row's integer dot product into a distance.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Factors {
    /// The part of the distance that does not depend on the query.
    pub bias: f32,
    /// The length of one unit of the code.
    pub scale: f32,
}

/// Consecutive rows' codes and factors.
#[derive(Clone, Copy)]
pub struct CodeRows<'a> {
    pub width: Width,
    /// The size of each row's code: a multiple of [`LANE_BYTES`].
    pub code_bytes: usize,
    /// The number of the first row.
    pub first_row: u32,
    pub codes: &'a [u8],
    pub factors: &'a [Factors],
}

/// The query's side of [`CodeRows::score`].
#[derive(Clone, Copy)]
pub struct Weights<'a> {
    /// One for each dimension of the codes.
    pub values: &'a [i8],
    /// The sum of `values`.
    pub sum: i32,
    pub gain: f32,
    pub margin: f32,
}

impl CodeRows<'_> {
    /// Sets `scores` to `bias - scale * (gain * dot + margin)` for each of `rows`.
    pub fn score(&self, weights: Weights<'_>, rows: &[u32], scores: &mut [f32]) {
        self.score_on(Simd::fastest(), weights, rows, scores);
    }

    /// The factors of `row`.
    #[inline(always)]
    pub fn factors(&self, row: u32) -> Factors {
        self.factors[(row - self.first_row) as usize]
    }

    /// Starts to load the first of `rows`; [`Self::score`] keeps ahead of itself from there.
    pub fn prefetch(&self, rows: &[u32]) {
        rows.iter().take(self.rows_ahead()).for_each(|&row| self.prefetch_row(row));
    }

    #[inline(always)]
    fn rows_ahead(&self) -> usize {
        (PREFETCH_BYTES / self.code_bytes).max(4)
    }

    #[inline(always)]
    fn prefetch_row(&self, row: u32) {
        let index = row.wrapping_sub(self.first_row) as usize;
        let code = self.codes.as_ptr().wrapping_add(index * self.code_bytes);
        (0..self.code_bytes)
            .step_by(LINE_BYTES)
            .for_each(|at| prefetch_line(code.wrapping_add(at)));
        prefetch_line(self.factors.as_ptr().wrapping_add(index).cast());
    }

    fn score_on(&self, simd: Simd, weights: Weights<'_>, rows: &[u32], scores: &mut [f32]) {
        // The kernels' loads rely on these.
        assert!(self.code_bytes > 0 && self.code_bytes.is_multiple_of(LANE_BYTES));
        assert_eq!(self.codes.len(), self.factors.len() * self.code_bytes);
        assert_eq!(weights.values.len(), self.code_bytes * self.width.fields());
        assert_eq!(rows.len(), scores.len());
        match self.width {
            Width::One => self.score_fields::<8>(simd, weights, rows, scores),
            Width::Two => self.score_fields::<4>(simd, weights, rows, scores),
            Width::Four => self.score_fields::<2>(simd, weights, rows, scores),
            Width::Eight => self.score_fields::<1>(simd, weights, rows, scores),
        }
    }

    fn score_fields<const FIELDS: usize>(
        &self,
        simd: Simd,
        weights: Weights<'_>,
        rows: &[u32],
        scores: &mut [f32],
    ) {
        match simd {
            Simd::Portable => self.score_with(weights, rows, scores, |codes| {
                codes.map(|code| portable_dot::<FIELDS>(weights.values, code))
            }),
            // SAFETY: the processor has AVX2, and `score_on` checked the lengths.
            #[cfg(target_arch = "x86_64")]
            Simd::Avx2 => unsafe { x86::score_avx2::<FIELDS>(self, weights, rows, scores) },
            // SAFETY: the processor has AVX-512 with VNNI, and `score_on` checked the lengths.
            #[cfg(target_arch = "x86_64")]
            Simd::Avx512 => unsafe { x86::score_avx512::<FIELDS>(self, weights, rows, scores) },
        }
    }

    /// Scores four rows at a time, given their fields' dot products with the weights.
    #[inline(always)]
    fn score_with(
        &self,
        weights: Weights<'_>,
        rows: &[u32],
        scores: &mut [f32],
        dots: impl Fn([&[u8]; 4]) -> [i32; 4],
    ) {
        let offset = self.width.top() * weights.sum;
        let ahead = self.rows_ahead();
        let mut last = [0.0; 4];
        let (whole, rest) = scores.as_chunks_mut::<4>();
        let groups = whole.iter_mut().chain((!rest.is_empty()).then_some(&mut last));
        for (group, scores) in groups.enumerate() {
            let at = group * 4;
            if let Some(&[a, b, c, d]) = rows.get(at + ahead..at + ahead + 4) {
                self.prefetch_row(a);
                self.prefetch_row(b);
                self.prefetch_row(c);
                self.prefetch_row(d);
            }
            let four = match rows[at..] {
                [a, b, c, d, ..] => [a, b, c, d],
                [a, b, c] => [a, b, c, c],
                [a, b] => [a, b, b, b],
                _ => [rows[at]; 4],
            };
            let [a, b, c, d] = four;
            let factors = [self.factors(a), self.factors(b), self.factors(c), self.factors(d)];
            let dots = dots([self.code(a), self.code(b), self.code(c), self.code(d)]);
            for lane in 0..4 {
                let dot = (2 * dots[lane] - offset) as f32;
                let Factors { bias, scale } = factors[lane];
                scores[lane] = bias - scale * (weights.gain * dot + weights.margin);
            }
        }
        rest.iter_mut().zip(last).for_each(|(score, value)| *score = value);
    }

    #[inline(always)]
    fn code(&self, row: u32) -> &[u8] {
        let start = (row - self.first_row) as usize * self.code_bytes;
        &self.codes[start..start + self.code_bytes]
    }
}

#[inline(always)]
fn portable_dot<const FIELDS: usize>(weights: &[i8], code: &[u8]) -> i32 {
    let bits = 8 / FIELDS;
    let mut sum = 0i32;
    for field in 0..FIELDS {
        for (&byte, &weight) in code.iter().zip(&weights[field * code.len()..]) {
            let value = (byte >> (field * bits)) & (u8::MAX >> (8 - bits));
            sum = sum.wrapping_add(i32::from(value) * i32::from(weight));
        }
    }
    sum
}

/// Starts to load `bytes` into the processor's cache.
pub fn prefetch(bytes: &[u8]) {
    bytes.iter().step_by(LINE_BYTES).for_each(|byte| prefetch_line(byte));
}

#[inline(always)]
fn prefetch_line(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch is a hint that cannot fault, whatever the address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Appends `first` plus the position of each bit that is set in `words`.
pub fn list_bits(words: &[u64], first: u32, rows: &mut Vec<u32>) {
    list_bits_on(Simd::fastest(), words, first, rows);
}

fn list_bits_on(simd: Simd, words: &[u64], first: u32, rows: &mut Vec<u32>) {
    match simd {
        // SAFETY: the processor has AVX-512, and with it POPCNT.
        #[cfg(target_arch = "x86_64")]
        Simd::Avx512 => unsafe { x86::list_bits(words, first, rows) },
        _ => {
            for (&word, first) in words.iter().zip((first..).step_by(64)) {
                rows.extend(super::candidates::ones(word).map(|bit| first + bit as u32));
            }
        }
    }
}
