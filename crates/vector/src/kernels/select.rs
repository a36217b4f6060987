//! Kernels that turn a set of bits, or a test of scores, into a list of positions.

#[cfg(target_arch = "x86_64")]
use super::avx512;
use super::simd::Simd;

/// Appends `first` plus the position of each bit that is set in `words`.
pub fn list_bits(words: &[u64], first: u32, rows: &mut Vec<u32>) {
    list_bits_on(Simd::fastest(), words, (first..).step_by(64), rows, |_, _| {});
}

/// The same for the words of a bitmap that have these `numbers`. It sets `before` to the length that
/// `rows` had before each word, and after the last.
pub fn list_scattered_bits(
    words: &[u64],
    numbers: &[u32],
    before: &mut [u32],
    rows: &mut Vec<u32>,
) {
    let firsts = numbers.iter().map(|number| number * 64);
    list_bits_on(Simd::fastest(), words, firsts, rows, |place, start| before[place] = start);
    before[words.len()] = rows.len() as u32;
}

pub(super) fn list_bits_on(
    simd: Simd,
    words: &[u64],
    firsts: impl Iterator<Item = u32>,
    rows: &mut Vec<u32>,
    mut note_start: impl FnMut(usize, u32),
) {
    match simd {
        // SAFETY: the processor has AVX-512, and with it POPCNT and BMI1.
        #[cfg(target_arch = "x86_64")]
        Simd::Avx512 => unsafe { avx512::list_bits(words, firsts, rows, note_start) },
        _ => {
            // As much room as the wide kernel makes, so that both allocate alike.
            rows.reserve(words.iter().map(|word| word.count_ones() as usize).sum::<usize>() + 16);
            for (place, (mut word, first)) in words.iter().copied().zip(firsts).enumerate() {
                note_start(place, rows.len() as u32);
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

pub(super) fn select_on(
    simd: Simd,
    scores: &[f32],
    (low, high): (f32, f32),
    places: &mut Vec<u32>,
) {
    places.clear();
    // As much as the widest kernel needs, so that every processor allocates alike.
    places.reserve(scores.len().next_multiple_of(16));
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
