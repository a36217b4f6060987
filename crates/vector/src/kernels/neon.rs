//! Scoring with NEON's dot products, whose `sdot` multiplies and adds 16 pairs of signed bytes.

use std::arch::aarch64::*;
use std::arch::asm;

use super::batch::Batch;
use super::layout::{LANE_BYTES, Weights};

/// # Safety
/// `weights` must have a value for each dimension of the batch's shape, which has `FIELDS`.
#[target_feature(enable = "dotprod")]
pub unsafe fn score<const FIELDS: usize>(
    batch: &mut Batch<'_>,
    weights: Weights<'_>,
    scores: &mut [f32],
) {
    let (code_bytes, bits) = (batch.shape.code_bytes(), 8 / FIELDS);
    // A whole byte is signed only once 128 is taken from it, which is made up for at the end.
    let taken = if FIELDS == 1 { 128 } else { 0 };
    batch.score_fours(code_bytes, weights, scores, |codes| {
        let mut sums = [vdupq_n_s32(0); 4];
        for at in (0..code_bytes).step_by(LANE_BYTES) {
            for field in 0..FIELDS {
                // SAFETY: the load ends within that field's weights.
                let weights =
                    unsafe { vld1q_s8(weights.values.as_ptr().add(field * code_bytes + at)) };
                for (sum, code) in sums.iter_mut().zip(codes) {
                    // SAFETY: the load ends within the code.
                    let bytes = unsafe { vld1q_u8(code.as_ptr().add(at)) };
                    let shifted = vshlq_u8(bytes, vdupq_n_s8(-((field * bits) as i8)));
                    let values = vandq_u8(shifted, vdupq_n_u8(u8::MAX >> (8 - bits)));
                    let values = vreinterpretq_s8_u8(vsubq_u8(values, vdupq_n_u8(taken)));
                    *sum = add_dots(*sum, values, weights);
                }
            }
        }
        let dots = vpaddq_s32(vpaddq_s32(sums[0], sums[1]), vpaddq_s32(sums[2], sums[3]));
        let dots = vaddq_s32(dots, vdupq_n_s32(i32::from(taken) * weights.sum));
        // SAFETY: the register is four integers.
        unsafe { std::mem::transmute::<int32x4_t, [i32; 4]>(dots) }
    });
}

/// `vdotq_s32`, which stable Rust lacks.
#[inline]
#[target_feature(enable = "dotprod")]
fn add_dots(mut sums: int32x4_t, left: int8x16_t, right: int8x16_t) -> int32x4_t {
    // SAFETY: it touches only these registers.
    unsafe {
        asm!(
            "sdot {0:v}.4s, {1:v}.16b, {2:v}.16b",
            inout(vreg) sums,
            in(vreg) left,
            in(vreg) right,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    sums
}
