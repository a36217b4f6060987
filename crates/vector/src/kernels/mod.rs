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
mod bisection;
mod bits;
pub mod floats;
mod layout;
#[cfg(target_arch = "aarch64")]
mod neon;
pub mod order;
mod panel;
pub mod runs;
mod score;
mod select;
pub mod sift;
pub mod simd;
#[cfg(test)]
mod tests;

pub use batch::{Batch, Gaps, Offsets};
pub use layout::{
    CodeLayout, CodeRows, Factors, MAX_DIMENSIONS, Weights, Width, prefetch, prefetch_shared,
    prefetch_start,
};
pub use panel::Panel;
pub use select::{list_bits, list_counted_bits, select};
#[cfg(test)]
pub use simd::for_each_instruction_set;
pub(crate) use simd::vectorised;
