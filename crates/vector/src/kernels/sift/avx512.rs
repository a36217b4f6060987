//! Lines as one AVX-512 register. What is worked out for each bundle is as with AVX2.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::avx2::Halves;
use super::line::{Bits, Bounds, ByBundle, LINE_BUNDLES, Line, OnLines, STEPS};

#[target_feature(enable = "avx512f,avx512bw,avx512vl,popcnt,bmi1")]
pub fn run<W: OnLines>(work: W) -> W::Output {
    work.run::<Whole>()
}

/// Only the function above names it, so it is used only where there is AVX-512.
#[derive(Clone, Copy)]
struct Whole(__m512i);

impl Line for Whole {
    #[inline(always)]
    fn load(bits: &Bits) -> Self {
        Self(transmute!(*bits))
    }

    #[inline(always)]
    fn store(self, bits: &mut Bits) {
        *bits = transmute!(self.0);
    }

    #[inline(always)]
    fn splat(word: u32) -> Self {
        // SAFETY: the processor has AVX-512.
        Self(unsafe { _mm512_set1_epi32(word.cast_signed()) })
    }

    #[inline(always)]
    fn xor(self, other: Self) -> Self {
        // SAFETY: the processor has AVX-512.
        Self(unsafe { _mm512_xor_si512(self.0, other.0) })
    }

    #[inline(always)]
    fn and(self, other: Self) -> Self {
        // SAFETY: the processor has AVX-512.
        Self(unsafe { _mm512_and_si512(self.0, other.0) })
    }

    #[inline(always)]
    fn or(self, other: Self) -> Self {
        // SAFETY: the processor has AVX-512.
        Self(unsafe { _mm512_or_si512(self.0, other.0) })
    }

    #[inline(always)]
    fn lacking(bytes: &ByBundle, bit: usize) -> Self {
        // SAFETY: the processor has AVX-512.
        Self(unsafe {
            _mm512_movm_epi16(_mm256_testn_epi8_mask(
                transmute!(*bytes),
                _mm256_set1_epi8(1 << bit),
            ))
        })
    }

    #[inline(always)]
    fn steps(bounds: &Bounds, gaps: &[f32; LINE_BUNDLES], unit: f32) -> ByBundle {
        Halves::steps(bounds, gaps, unit)
    }

    #[inline(always)]
    fn sum_occupied(self, steps: &ByBundle) -> (u32, u32) {
        Halves::load(&transmute!(self.0)).sum_occupied(steps)
    }

    #[inline(always)]
    fn look_up(table: &[u8; STEPS], steps: &ByBundle) -> ByBundle {
        Halves::look_up(table, steps)
    }
}
