//! The kernels for AVX-512 with VNNI, whose `dpbusd` multiplies and adds 64 pairs of bytes.

use std::arch::x86_64::*;

use super::batch::{Batch, Line, Offsets, PANEL_ROWS, STEP_ROWS, prefetch_row};
use super::layout::{Factors, LANE_BYTES, LINE_BYTES, Weights};

/// # Safety
/// `weights` must have a value for each dimension of the batch's shape, which has `FIELDS`, and
/// `scores` an element for each row. The batch must have room for the scales of whole steps.
#[target_feature(enable = "avx512f,avx512bw,avx512vl,avx512vnni")]
pub unsafe fn score<const FIELDS: usize>(
    batch: &mut Batch<'_>,
    weights: Weights<'_>,
    scores: &mut [f32],
) {
    // SAFETY: the caller vouches for the sizes.
    unsafe {
        // A constant size unrolls the loops and keeps the weights in registers. Longer codes have
        // more weights than there are registers, and unrolled they spill their sums.
        match batch.shape.code_bytes() {
            bytes if bytes == 128 / FIELDS => {
                score_sized::<FIELDS>(batch, 128 / FIELDS, weights, scores)
            }
            bytes => score_sized::<FIELDS>(batch, bytes, weights, scores),
        }
    }
}

/// # Safety
/// As [`score`], and `code_bytes` must be the shape's.
#[inline(always)]
unsafe fn score_sized<const FIELDS: usize>(
    batch: &mut Batch<'_>,
    code_bytes: usize,
    weights: Weights<'_>,
    scores: &mut [f32],
) {
    let (rows, ahead) = (scores.len(), batch.rows_ahead());
    let Some(&last) = batch.starts.last() else { return };
    // Repeating the last row spares the loop any test for the end, also when it looks ahead.
    batch.starts.resize(rows + ahead + STEP_ROWS, last);
    let (all_starts, scales) = (batch.starts.as_ptr(), batch.scales.as_mut_ptr());
    // SAFETY: each start is that of a whole row, and the mask keeps stores within `scores`.
    unsafe {
        let offset = _mm512_set1_epi32(batch.shape.width.top() * weights.sum);
        let (gain, weights) = (_mm512_set1_ps(weights.gain), weights.values.as_ptr());
        for first in (0..rows).step_by(STEP_ROWS) {
            let starts: &[*const u8; STEP_ROWS] = &*all_starts.add(first).cast();
            let later: &[*const u8; STEP_ROWS] = &*all_starts.add(first + ahead).cast();
            let dots = add_within_lanes([
                quarter_sums::<FIELDS, 0>(weights, starts, later, code_bytes),
                quarter_sums::<FIELDS, 1>(weights, starts, later, code_bytes),
                quarter_sums::<FIELDS, 2>(weights, starts, later, code_bytes),
                quarter_sums::<FIELDS, 3>(weights, starts, later, code_bytes),
            ]);
            let dots = _mm512_cvtepi32_ps(_mm512_sub_epi32(_mm512_add_epi32(dots, dots), offset));
            let (bias, scale) = factors(starts, code_bytes);
            let score = _mm512_sub_ps(bias, _mm512_mul_ps(scale, _mm512_mul_ps(gain, dots)));
            let (mask, out) = (first_lanes(rows - first), scores.as_mut_ptr().add(first));
            let sum = _mm512_add_ps(_mm512_maskz_loadu_ps(mask, out), score);
            _mm512_mask_storeu_ps(out, mask, sum);
            _mm512_storeu_ps(scales.add(first), scale);
        }
    }
    batch.starts.truncate(rows);
}

#[inline(always)]
fn first_lanes(count: usize) -> __mmask16 {
    ((1u32 << count.min(16)) - 1) as u16
}

/// Partial dot products for one quarter of `starts`. It begins to load that quarter of `later`.
///
/// # Safety
/// As [`wide_sums`] or [`lane_sums`].
#[inline(always)]
unsafe fn quarter_sums<const FIELDS: usize, const QUARTER: usize>(
    weights: *const i8,
    starts: &[*const u8; STEP_ROWS],
    later: &[*const u8; STEP_ROWS],
    code_bytes: usize,
) -> __m512i {
    let row_bytes = code_bytes + size_of::<Factors>();
    for &start in &later.as_chunks::<4>().0[QUARTER] {
        prefetch_row(start, row_bytes);
    }
    let four = starts.as_chunks().0[QUARTER];
    // SAFETY: the caller vouches for the sizes.
    unsafe {
        if code_bytes.is_multiple_of(LINE_BYTES) {
            wide_sums::<FIELDS>(weights, four, code_bytes)
        } else {
            lane_sums::<FIELDS>(weights, four, code_bytes)
        }
    }
}

/// The biases and the scales of 16 rows.
///
/// # Safety
/// Each start must be that of a whole row.
#[inline(always)]
unsafe fn factors(starts: &[*const u8; STEP_ROWS], code_bytes: usize) -> (__m512, __m512) {
    let mut pairs = [0u64; STEP_ROWS];
    // SAFETY: a row's factors follow its code.
    unsafe {
        for (pair, start) in pairs.iter_mut().zip(starts) {
            *pair = start.add(code_bytes).cast::<u64>().read_unaligned();
        }
        let [low, high]: [__m512; 2] = zerocopy::transmute!(pairs);
        let even = _mm512_add_epi32(lane_numbers(), lane_numbers());
        let odd = _mm512_add_epi32(even, _mm512_set1_epi32(1));
        (_mm512_permutex2var_ps(low, even, high), _mm512_permutex2var_ps(low, odd, high))
    }
}

/// Four partial dot products for each of four codes, in a 128-bit lane each. It gives each code a
/// register of its own.
///
/// # Safety
/// The codes must have `code_bytes`, a multiple of [`LINE_BYTES`], with `FIELDS` weights a byte.
#[inline(always)]
unsafe fn wide_sums<const FIELDS: usize>(
    weights: *const i8,
    codes: [*const u8; 4],
    code_bytes: usize,
) -> __m512i {
    let bits = 8 / FIELDS;
    // SAFETY: each load ends within its code, or within that field's weights.
    unsafe {
        let mut sums = [[_mm512_setzero_si512(); 2]; 4];
        for line in 0..code_bytes / LINE_BYTES {
            let at = line * LINE_BYTES;
            for (sums, code) in sums.iter_mut().zip(codes) {
                let bytes = _mm512_loadu_si512(code.add(at).cast());
                for field in 0..FIELDS {
                    let weights = _mm512_loadu_si512(weights.add(field * code_bytes + at).cast());
                    // Odd fields stay one field up until the end, which halves the shifts.
                    let pair =
                        _mm512_srl_epi16(bytes, _mm_cvtsi32_si128((field / 2 * 2 * bits) as i32));
                    let values = _mm512_and_si512(pair, field_mask(bits, field % 2));
                    sums[field % 2] = _mm512_dpbusd_epi32(sums[field % 2], values, weights);
                }
            }
        }
        let lower = |odd| _mm512_sra_epi32(odd, _mm_cvtsi32_si128(bits as i32));
        let both = |code: usize| _mm512_add_epi32(sums[code][0], lower(sums[code][1]));
        let fold = |left, right| {
            let even = _mm512_shuffle_i32x4::<0b10_00_10_00>(left, right);
            _mm512_add_epi32(even, _mm512_shuffle_i32x4::<0b11_01_11_01>(left, right))
        };
        fold(fold(both(0), both(1)), fold(both(2), both(3)))
    }
}

/// As [`wide_sums`], but the codes share a register, which wastes nothing on short ones. Fields
/// are masked where they lie, and their sums are shifted down once at the end.
///
/// # Safety
/// The codes must have `code_bytes`, a multiple of [`LANE_BYTES`], with `FIELDS` weights a byte.
#[inline(always)]
unsafe fn lane_sums<const FIELDS: usize>(
    weights: *const i8,
    codes: [*const u8; 4],
    code_bytes: usize,
) -> __m512i {
    let bits = 8 / FIELDS;
    // SAFETY: each load ends within its code, or within that field's weights.
    unsafe {
        let mut sums = [_mm512_setzero_si512(); FIELDS];
        for lane in 0..code_bytes / LANE_BYTES {
            let at = lane * LANE_BYTES;
            let load = |code: *const u8| _mm_loadu_si128(code.add(at).cast());
            let bytes = _mm512_castsi128_si512(load(codes[0]));
            let bytes = _mm512_inserti32x4::<1>(bytes, load(codes[1]));
            let bytes = _mm512_inserti32x4::<2>(bytes, load(codes[2]));
            let bytes = _mm512_inserti32x4::<3>(bytes, load(codes[3]));
            for (field, sum) in sums.iter_mut().enumerate() {
                let weights = _mm_loadu_si128(weights.add(field * code_bytes + at).cast());
                let values = _mm512_and_si512(bytes, field_mask(bits, field));
                *sum = _mm512_dpbusd_epi32(*sum, values, _mm512_broadcast_i32x4(weights));
            }
        }
        let mut total = sums[0];
        for (field, &sum) in sums.iter().enumerate().skip(1) {
            let shift = _mm_cvtsi32_si128((field * bits) as i32);
            total = _mm512_add_epi32(total, _mm512_sra_epi32(sum, shift));
        }
        total
    }
}

/// The sum of each 128-bit lane of each register, in that order.
///
/// # Safety
/// The processor must have AVX-512.
#[inline(always)]
unsafe fn add_within_lanes([a, b, c, d]: [__m512i; 4]) -> __m512i {
    // SAFETY: no memory is touched.
    unsafe {
        let ab = _mm512_add_epi32(_mm512_unpacklo_epi32(a, b), _mm512_unpackhi_epi32(a, b));
        let cd = _mm512_add_epi32(_mm512_unpacklo_epi32(c, d), _mm512_unpackhi_epi32(c, d));
        let all = _mm512_add_epi32(_mm512_unpacklo_epi64(ab, cd), _mm512_unpackhi_epi64(ab, cd));
        let order = _mm512_setr_epi32(0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15);
        _mm512_permutexvar_epi32(order, all)
    }
}

#[inline(always)]
fn field_mask(bits: usize, field: usize) -> __m512i {
    zerocopy::transmute!([u8::MAX >> (8 - bits) << (field * bits); 64])
}

#[inline(always)]
fn lane_numbers() -> __m512i {
    zerocopy::transmute!([0i32, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15])
}

/// See [`super::Panel::measure_nearest`].
///
/// # Safety
/// Each of `rows` must have `dimensions` values, a multiple of four.
#[target_feature(enable = "avx512f,avx512bw,avx512vl,avx512vnni")]
pub unsafe fn nearest(
    panel: &[Line],
    dimensions: usize,
    rows: &[Weights<'_>; PANEL_ROWS],
    offsets: &Offsets,
) -> [(usize, f32); PANEL_ROWS] {
    let mut least = [_mm512_set1_ps(f32::INFINITY); PANEL_ROWS];
    let mut places = [_mm512_setzero_si512(); PANEL_ROWS];
    // SAFETY: a line is an aligned register's worth of bytes.
    let load = |line: &Line| unsafe { _mm512_load_si512(std::ptr::from_ref(line).cast()) };
    for (group, lines) in panel.chunks_exact(dimensions / 4 + 2).enumerate() {
        let [codes @ .., bias, scale] = lines else { continue };
        let mut sums = [_mm512_setzero_si512(); PANEL_ROWS];
        for (word, line) in codes.iter().enumerate() {
            for (sum, row) in sums.iter_mut().zip(rows) {
                // SAFETY: there is a line for each four of a row's values.
                let weights =
                    unsafe { row.values.as_ptr().cast::<i32>().add(word).read_unaligned() };
                *sum = _mm512_dpbusd_epi32(*sum, load(line), _mm512_set1_epi32(weights));
            }
        }
        let here = _mm512_add_epi32(lane_numbers(), _mm512_set1_epi32((group * STEP_ROWS) as i32));
        let (bias, scale) = (_mm512_castsi512_ps(load(bias)), _mm512_castsi512_ps(load(scale)));
        for (index, row) in rows.iter().enumerate() {
            let twice = _mm512_add_epi32(sums[index], sums[index]);
            let dots =
                _mm512_cvtepi32_ps(_mm512_sub_epi32(twice, _mm512_set1_epi32(255 * row.sum)));
            let gained = _mm512_mul_ps(_mm512_set1_ps(row.gain), dots);
            let score = _mm512_sub_ps(bias, _mm512_mul_ps(scale, gained));
            let score = _mm512_add_ps(_mm512_set1_ps(offsets.added[index]), score);
            let score = _mm512_max_ps(score, _mm512_set1_ps(offsets.least));
            let better = _mm512_cmp_ps_mask::<_CMP_LT_OQ>(score, least[index]);
            least[index] = _mm512_mask_mov_ps(least[index], better, score);
            places[index] = _mm512_mask_mov_epi32(places[index], better, here);
        }
    }
    std::array::from_fn(|index| {
        let overall = _mm512_reduce_min_ps(least[index]);
        let winners = _mm512_cmp_ps_mask::<_CMP_EQ_OQ>(least[index], _mm512_set1_ps(overall));
        (_mm512_mask_reduce_min_epu32(winners, places[index]) as usize, overall)
    })
}

/// See [`super::list_bits`]. `rows` has room for them all, and 16 more.
#[target_feature(enable = "avx512f,avx512bw,avx512vbmi2,popcnt")]
pub fn list_bits(words: &[u64], first: u32, rows: &mut [u32]) {
    let places: __m512i =
        zerocopy::transmute!(std::array::from_fn::<u8, 64, _>(|place| place as u8));
    let (mut firsts, mut length) = (_mm512_set1_epi32(first as i32), 0);
    for &word in words {
        let (mut set, end) =
            (_mm512_mask_compress_epi8(places, word, places), length + word.count_ones() as usize);
        loop {
            let sixteen =
                _mm512_add_epi32(_mm512_cvtepu8_epi32(_mm512_castsi512_si128(set)), firsts);
            let sixteen: [u32; 16] = zerocopy::transmute!(sixteen);
            rows[length..][..16].copy_from_slice(&sixteen);
            length += 16;
            if length >= end {
                break;
            }
            set = _mm512_alignr_epi32::<4>(set, set);
        }
        (firsts, length) = (_mm512_add_epi32(firsts, _mm512_set1_epi32(64)), end);
    }
}

/// The same where most bytes are zero. It first packs the others together.
#[target_feature(enable = "avx512f,avx512bw,avx512vl,avx512vbmi2,popcnt")]
pub fn list_sparse_bits(words: &[u64], first: u32, rows: &mut [u32]) {
    /// So many words are packed at a time.
    const PART_WORDS: usize = 128;
    const ROOM: usize = 8 * PART_WORDS + LINE_BYTES;
    let places: __m512i = zerocopy::transmute!(std::array::from_fn::<u8, 64, _>(|it| it as u8));
    let (mut bytes, mut starts, mut length) = ([0u8; ROOM], [0u16; ROOM], 0);
    for (part, first) in words.chunks(PART_WORDS).zip((first..).step_by(64 * PART_WORDS)) {
        let mut packed = 0;
        for (number, line) in part.chunks(8).enumerate() {
            // SAFETY: the mask keeps the load within `line`.
            let line = unsafe {
                _mm512_maskz_loadu_epi64(first_lanes(line.len()) as u8, line.as_ptr().cast())
            };
            let set = _mm512_test_epi8_mask(line, line);
            let kept: [u8; 64] = zerocopy::transmute!(_mm512_mask_compress_epi8(line, set, line));
            bytes[packed..][..64].copy_from_slice(&kept);
            let halves: [__m256i; 2] =
                zerocopy::transmute!(_mm512_mask_compress_epi8(places, set, places));
            let start = _mm512_set1_epi16((number * LINE_BYTES) as i16);
            for (half, at) in halves.into_iter().zip([packed, packed + 32]) {
                let wide: [u16; 32] =
                    zerocopy::transmute!(_mm512_add_epi16(_mm512_cvtepu8_epi16(half), start));
                starts[at..][..32].copy_from_slice(&wide);
            }
            packed += set.count_ones() as usize;
        }
        bytes[packed..][..8].fill(0);
        let eights = bytes.as_chunks::<8>().0.iter().zip(starts.as_chunks::<8>().0);
        for (&eight, &starts) in eights.take(packed.div_ceil(8)) {
            let word = u64::from_le_bytes(eight);
            let starts =
                _mm256_slli_epi32::<3>(_mm256_cvtepu16_epi32(zerocopy::transmute!(starts)));
            let starts =
                _mm512_zextsi256_si512(_mm256_add_epi32(starts, _mm256_set1_epi32(first as i32)));
            let (mut set, end) = (
                _mm512_mask_compress_epi8(places, word, places),
                length + word.count_ones() as usize,
            );
            loop {
                let bits = _mm512_cvtepu8_epi32(_mm512_castsi512_si128(set));
                let start = _mm512_permutexvar_epi32(_mm512_srli_epi32::<3>(bits), starts);
                let sixteen: [u32; 16] = zerocopy::transmute!(_mm512_add_epi32(
                    start,
                    _mm512_and_si512(bits, _mm512_set1_epi32(7))
                ));
                rows[length..][..16].copy_from_slice(&sixteen);
                length += 16;
                if length >= end {
                    break;
                }
                set = _mm512_alignr_epi32::<4>(set, set);
            }
            length = end;
        }
    }
}

/// See [`super::select()`].
#[target_feature(enable = "avx512f,popcnt")]
pub fn select(scores: &[f32], (low, high): (f32, f32), places: &mut Vec<u32>) {
    let masks = scores.chunks(16).map(|scores| {
        let present = first_lanes(scores.len());
        // SAFETY: the mask keeps the load within `scores`.
        let scores = unsafe { _mm512_maskz_loadu_ps(present, scores.as_ptr()) };
        let above = _mm512_mask_cmp_ps_mask::<_CMP_GT_OQ>(present, scores, _mm512_set1_ps(low));
        _mm512_mask_cmp_ps_mask::<_CMP_LE_OQ>(above, scores, _mm512_set1_ps(high))
    });
    places.reserve(scores.len().next_multiple_of(16));
    // SAFETY: there is room for every bit, and the places that count are written.
    unsafe {
        let count = write_ones(masks, 0, places.as_mut_ptr().add(places.len()));
        places.set_len(places.len() + count);
    }
}

/// See [`super::order::limit_of_least`].
#[target_feature(enable = "avx512f,avx512bw,avx512vl,popcnt")]
pub fn limit_of_least(keys: &[f32], count: usize) -> f32 {
    let (whole, rest) = keys.as_chunks::<16>();
    let infinity = _mm512_set1_ps(f32::INFINITY);
    // SAFETY: the mask keeps the load within `rest`.
    let rest = unsafe { _mm512_mask_loadu_ps(infinity, first_lanes(rest.len()), rest.as_ptr()) };
    super::bisection::bisect(keys, count, |limit| {
        let within = |keys| _mm512_cmp_ps_mask::<_CMP_LE_OQ>(keys, _mm512_set1_ps(limit));
        let counts = whole.iter().map(|&keys| within(zerocopy::transmute!(keys)).count_ones());
        (within(rest).count_ones() + counts.sum::<u32>()) as usize
    })
}

/// Writes `first` plus the position of each bit that is set, without a branch. Returns how many.
///
/// # Safety
/// `out` must have room for the bits of all the masks but the last, and 16 elements more.
#[inline(always)]
unsafe fn write_ones(masks: impl Iterator<Item = u16>, first: u32, out: *mut u32) -> usize {
    // SAFETY: each store starts where the positions so far end.
    unsafe {
        let mut numbers = _mm512_add_epi32(lane_numbers(), _mm512_set1_epi32(first as i32));
        let mut length = 0;
        for mask in masks {
            _mm512_storeu_si512(out.add(length).cast(), _mm512_maskz_compress_epi32(mask, numbers));
            length += mask.count_ones() as usize;
            numbers = _mm512_add_epi32(numbers, _mm512_set1_epi32(16));
        }
        length
    }
}
