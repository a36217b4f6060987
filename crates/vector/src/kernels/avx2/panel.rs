//! Finding the nearest centroid.

use std::arch::x86_64::*;

use zerocopy::transmute;

use crate::kernels::batch::{Line, Offsets, PANEL_ROWS};
use crate::kernels::layout::Weights;

/// See [`crate::kernels::Panel::measure_nearest`]. It takes eight centroids at a time.
///
/// `maddubs` would saturate on whole bytes. So each is taken less 128, and gives its sign to the weight.
///
/// # Safety
/// Each of `rows` must have `dimensions` values, a multiple of four.
#[target_feature(enable = "avx2")]
pub unsafe fn nearest(
    panel: &[Line],
    dimensions: usize,
    rows: &[Weights<'_>; PANEL_ROWS],
    offsets: &Offsets,
) -> [(usize, f32); PANEL_ROWS] {
    let mut least = [_mm256_set1_ps(f32::INFINITY); PANEL_ROWS];
    let mut places = [_mm256_setzero_si256(); PANEL_ROWS];
    let mut here = _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7);
    for lines in panel.chunks_exact(dimensions / 4 + 2) {
        let [codes @ .., bias, scale] = lines else { continue };
        for half in 0..2 {
            let load = |line: &Line| -> __m256i { transmute!(line.0.as_chunks::<8>().0[half]) };
            let mut sums = [_mm256_setzero_si256(); PANEL_ROWS];
            for (word, line) in codes.iter().enumerate() {
                let centred = _mm256_xor_si256(load(line), _mm256_set1_epi8(i8::MIN));
                let sizes = _mm256_abs_epi8(centred);
                for (index, sum) in sums.iter_mut().enumerate() {
                    // SAFETY: there is a line for each four of a row's values.
                    let weights = unsafe {
                        rows[index].values.as_ptr().cast::<i32>().add(word).read_unaligned()
                    };
                    let pairs = _mm256_maddubs_epi16(
                        sizes,
                        _mm256_sign_epi8(_mm256_set1_epi32(weights), centred),
                    );
                    *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)));
                }
            }
            let (bias, scale) = (_mm256_castsi256_ps(load(bias)), _mm256_castsi256_ps(load(scale)));
            for (index, row) in rows.iter().enumerate() {
                let twice = _mm256_add_epi32(sums[index], sums[index]);
                let dots = _mm256_cvtepi32_ps(_mm256_add_epi32(twice, _mm256_set1_epi32(row.sum)));
                let gained = _mm256_mul_ps(_mm256_set1_ps(row.gain), dots);
                let score = _mm256_sub_ps(bias, _mm256_mul_ps(scale, gained));
                let score = _mm256_add_ps(_mm256_set1_ps(offsets.added[index]), score);
                let score = _mm256_max_ps(score, _mm256_set1_ps(offsets.least));
                let better = _mm256_castps_si256(_mm256_cmp_ps::<_CMP_LT_OQ>(score, least[index]));
                least[index] = _mm256_min_ps(score, least[index]);
                places[index] = _mm256_blendv_epi8(places[index], here, better);
            }
            here = _mm256_add_epi32(here, _mm256_set1_epi32(8));
        }
    }
    std::array::from_fn(|index| {
        let (least, places): ([f32; 8], [u32; 8]) =
            (transmute!(least[index]), transmute!(places[index]));
        let overall = least.into_iter().fold(f32::INFINITY, f32::min);
        let place = |lane: usize| if least[lane] == overall { places[lane] } else { u32::MAX };
        ((0..8).map(place).fold(u32::MAX, u32::min) as usize, overall)
    })
}
