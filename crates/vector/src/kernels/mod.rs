//! The inner loops, each compiled for several instruction sets and chosen at run time.
//!
//! Every instruction set gives the same bits: integer sums are exact, and floats are summed in a
//! fixed order without fused operations. So a build does not depend on the machine that ran it.
#![allow(unsafe_code, reason = "SIMD kernels")]

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod batch;
pub mod cosines;
pub mod floats;
mod panel;
#[cfg(test)]
mod tests;

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

pub use batch::Batch;
pub use panel::Panel;

/// A row's code is a whole number of these many bytes.
pub const LANE_BYTES: usize = 16;
const LINE_BYTES: usize = 64;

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
        #[cfg(test)]
        if let Some(forced) = FORCED.get() {
            return forced;
        }
        *FASTEST
    }
}

#[cfg(test)]
thread_local! {
    static FORCED: std::cell::Cell<Option<Simd>> = const { std::cell::Cell::new(None) };
}

/// Runs `test` once for each instruction set that the processor has, with all kernels using it.
#[cfg(test)]
pub fn for_each_instruction_set(mut test: impl FnMut()) {
    for simd in Simd::available() {
        FORCED.set(Some(simd));
        test();
    }
    FORCED.set(None);
}

/// Compiles each function once for each instruction set, and calls the fastest.
macro_rules! vectorised {
    ($($(#[$doc:meta])* pub fn $name:ident($($arg:ident: $type:ty),* $(,)?) $(-> $out:ty)? $body:block)*) => {$(
        $(#[$doc])*
        pub fn $name($($arg: $type),*) $(-> $out)? {
            #[inline(always)]
            fn portable($($arg: $type),*) $(-> $out)? $body
            #[cfg(target_arch = "x86_64")]
            #[target_feature(enable = "avx2")]
            fn avx2($($arg: $type),*) $(-> $out)? { portable($($arg),*) }
            #[cfg(target_arch = "x86_64")]
            #[target_feature(enable = "avx512f,avx512bw,avx512vl")]
            fn avx512($($arg: $type),*) $(-> $out)? { portable($($arg),*) }
            match Simd::fastest() {
                Simd::Portable => portable($($arg),*),
                // SAFETY: the processor has AVX2.
                #[cfg(target_arch = "x86_64")]
                Simd::Avx2 => unsafe { avx2($($arg),*) },
                // SAFETY: the processor has AVX-512.
                #[cfg(target_arch = "x86_64")]
                Simd::Avx512 => unsafe { avx512($($arg),*) },
            }
        }
    )*};
}
use vectorised;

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
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Factors {
    /// The part of the distance that does not depend on the query.
    pub bias: f32,
    /// The length of one unit of the code.
    pub scale: f32,
}

/// The layout of a coded row: its code, then its [`Factors`]. Keeping them together makes a row
/// that a filter picks out cost the fewest cache lines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    pub width: Width,
    lanes: usize,
}

impl Shape {
    /// The smallest that holds `dimensions`.
    pub fn new(width: Width, dimensions: usize) -> Self {
        Self { width, lanes: dimensions.div_ceil(LANE_BYTES * width.fields()) }
    }

    /// The dimensions that it codes, padding included.
    pub fn dimensions(self) -> usize {
        self.code_bytes() * self.width.fields()
    }

    pub fn code_bytes(self) -> usize {
        self.lanes * LANE_BYTES
    }

    pub fn row_bytes(self) -> usize {
        self.code_bytes() + size_of::<Factors>()
    }
}

/// Consecutive coded rows.
#[derive(Clone, Copy)]
pub struct CodeRows<'a> {
    pub shape: Shape,
    /// The number of the first row.
    pub first_row: u32,
    pub bytes: &'a [u8],
}

impl<'a> CodeRows<'a> {
    fn row(&self, row: u32) -> &'a [u8] {
        let row_bytes = self.shape.row_bytes();
        &self.bytes[(row - self.first_row) as usize * row_bytes..][..row_bytes]
    }
}

#[inline]
fn split_row(row: &[u8]) -> (&[u8], Factors) {
    Factors::read_from_suffix(row).expect("a row ends with its factors")
}

/// The query's side of a score, which is `bias - scale * (gain * dot + margin)`.
#[derive(Clone, Copy)]
pub struct Weights<'a> {
    /// One for each dimension of the codes.
    pub values: &'a [i8],
    /// The sum of `values`.
    pub sum: i32,
    pub gain: f32,
    pub margin: f32,
}

/// Starts to load `bytes` into the processor's cache.
#[inline(always)]
pub fn prefetch(bytes: &[u8]) {
    #[cfg(target_arch = "x86_64")]
    for line in 0..bytes.len().div_ceil(LINE_BYTES) + 1 {
        let byte =
            bytes.as_ptr().wrapping_add((line * LINE_BYTES).min(bytes.len().saturating_sub(1)));
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: a prefetch is only a hint, and SSE is part of the baseline.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(byte.cast()) };
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = (bytes, LINE_BYTES);
}

/// Appends `first` plus the position of each bit that is set in `words`.
pub fn list_bits(words: &[u64], first: u32, rows: &mut Vec<u32>) {
    list_bits_on(Simd::fastest(), words, first, rows);
}

fn list_bits_on(simd: Simd, words: &[u64], first: u32, rows: &mut Vec<u32>) {
    match simd {
        // SAFETY: the processor has AVX-512, and with it POPCNT.
        #[cfg(target_arch = "x86_64")]
        Simd::Avx512 => unsafe { avx512::list_bits(words, first, rows) },
        _ => {
            for (mut word, first) in words.iter().copied().zip((first..).step_by(64)) {
                rows.extend((0..word.count_ones()).map(|_| {
                    let bit = word.trailing_zeros();
                    word &= word - 1;
                    first + bit
                }));
            }
        }
    }
}

/// Sets `places` to the indexes of the `scores` that are above `low` and at most `high`.
pub fn select(scores: &[f32], (low, high): (f32, f32), places: &mut Vec<u32>) {
    select_on(Simd::fastest(), scores, (low, high), places);
}

fn select_on(simd: Simd, scores: &[f32], (low, high): (f32, f32), places: &mut Vec<u32>) {
    places.clear();
    match simd {
        // SAFETY: the processor has AVX-512, and with it POPCNT.
        #[cfg(target_arch = "x86_64")]
        Simd::Avx512 => unsafe { avx512::select(scores, (low, high), places) },
        _ => {
            let within = |score: &f32| (low < *score) & (*score <= high);
            for (scores, first) in scores.chunks(16).zip((0..).step_by(16)) {
                if scores.iter().fold(false, |any, score| any | within(score)) {
                    places
                        .extend((first..).zip(scores).filter(|(_, s)| within(s)).map(|(at, _)| at));
                }
            }
        }
    }
}
