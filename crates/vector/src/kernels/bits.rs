//! Portable loops that count and list the bits that are set.

use super::simd::vectorised;

/// The places of the bits that are set in each byte, and then zeros.
pub static PLACES: [[u8; 8]; 256] = {
    let (mut places, mut byte) = ([[0; 8]; 256], 0);
    while byte < places.len() {
        let (mut rest, mut count) = (byte, 0);
        while rest != 0 {
            places[byte][count] = rest.trailing_zeros() as u8;
            (rest, count) = (rest & (rest - 1), count + 1);
        }
        byte += 1;
    }
    places
};

vectorised! {
    /// See [`super::list_bits`]. It has no branch, and takes the same time however many bits are set.
    pub fn list_by_bytes(words: &[u64], first: u32, rows: &mut [u32]) {
        let (mut first, mut length) = (first, 0);
        for word in words {
            for byte in word.to_le_bytes() {
                let (places, mut eight) = (&PLACES[usize::from(byte)], [first; 8]);
                for lane in 0..8 {
                    eight[lane] = eight[lane].wrapping_add(places[lane].into());
                }
                rows[length..length + 8].copy_from_slice(&eight);
                (first, length) = (first.wrapping_add(8), length + byte.count_ones() as usize);
            }
        }
    }

    /// How many bits are set.
    pub fn count_bits(words: &[u64]) -> usize {
        words.iter().fold(0usize, |count, word| count.wrapping_add(word.count_ones() as usize))
    }

    /// See [`super::list_bits`]. Four steps are usually enough for a word, so the branch is predictable.
    pub fn list_by_fours(words: &[u64], first: u32, rows: &mut [u32]) {
        let (mut first, mut length) = (first, 0);
        for mut word in words.iter().copied() {
            let end = length + word.count_ones() as usize;
            loop {
                for row in &mut rows[length..][..4] {
                    *row = first.wrapping_add(word.trailing_zeros());
                    word &= word.wrapping_sub(1);
                }
                length += 4;
                if word == 0 {
                    break;
                }
            }
            (first, length) = (first.wrapping_add(64), end);
        }
    }
}
