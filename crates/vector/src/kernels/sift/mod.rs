//! Counts, for many rows at once, how many of their signs differ from the query's.
//!
//! The counts are *bit-sliced*: one line of memory has the lowest bit of 512 rows' counts, the next
//! line their second bit, and so on. Adding is then a few logical operations on whole lines.
//!
//! The logic is written once, over a [`Line`]. [`Bits`] is the plain one, which defines the results.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod line;
mod plain;
mod planes;

pub use self::line::*;
pub use self::planes::{Octet, Planes};
use super::simd::Simd;

/// Does `work` with the fastest instruction set.
pub fn dispatch<W: OnLines>(work: W) -> W::Output {
    match Simd::fastest() {
        // SAFETY: the processor has AVX2.
        #[cfg(target_arch = "x86_64")]
        Simd::Avx2 => unsafe { avx2::run(work) },
        // SAFETY: the processor has AVX-512.
        #[cfg(target_arch = "x86_64")]
        Simd::Avx512 => unsafe { avx512::run(work) },
        _ => work.run::<Bits>(),
    }
}
