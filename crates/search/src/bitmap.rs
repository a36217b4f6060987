//! Sets of rows as plain words: row `r` is bit `r % 64` of word `r / 64`.
//!
//! They are not compressed, so that a search can test just the rows of one cluster, in a cached block
//! where it lies. `examples/bitmaps.rs` measures that against `roaring`.

pub(crate) fn words_for(rows: u32) -> usize {
    rows.div_ceil(64) as usize
}

pub(crate) fn bytes_for(rows: u32) -> u64 {
    (words_for(rows) * size_of::<u64>()) as u64
}

/// The set of `members`, among `rows` rows.
pub(crate) fn of(rows: u32, members: &[u32]) -> Vec<u64> {
    let mut words = vec![0; words_for(rows)];
    set_each(&mut words, members);
    words
}

#[inline]
pub(crate) fn set_each(words: &mut [u64], rows: &[u32]) {
    change_each(words, rows, |word, bit| word | bit);
}

#[inline]
pub(crate) fn flip_each(words: &mut [u64], rows: &[u32]) {
    change_each(words, rows, |word, bit| word ^ bit);
}

/// Rows beyond the words are ignored, so stored rows need no pass of their own to check them.
#[inline]
fn change_each(words: &mut [u64], rows: &[u32], change: impl Fn(u64, u64) -> u64) {
    for row in rows {
        if let Some(word) = words.get_mut(*row as usize / 64) {
            *word = change(*word, 1 << (row % 64));
        }
    }
}

#[inline]
pub(crate) fn flip_all(words: &mut [u64], other: &[u64]) {
    words.iter_mut().zip(other).for_each(|(word, other)| *word ^= other);
}

#[inline]
pub(crate) fn set(words: &mut [u64], row: u32) {
    words[row as usize / 64] |= 1 << (row % 64);
}

#[inline]
pub(crate) fn contains(words: &[u64], row: u32) -> bool {
    words.get(row as usize / 64).is_some_and(|word| word >> (row % 64) & 1 == 1)
}

pub(crate) fn count(words: &[u64]) -> u32 {
    words.iter().map(|word| word.count_ones()).sum()
}

#[inline]
pub(crate) fn is_empty(words: &[u64]) -> bool {
    words.iter().fold(0, |any, word| any | word) == 0
}

/// The rows in the set, ascending.
pub(crate) fn ones(words: &[u64]) -> impl Iterator<Item = u32> {
    words.iter().zip(0u32..).flat_map(|(&word, index)| {
        let mut rest = word;
        std::iter::from_fn(move || {
            let bit = (rest != 0).then(|| rest.trailing_zeros())?;
            rest &= rest - 1;
            Some(index * 64 + bit)
        })
    })
}

#[inline]
pub(crate) fn intersect(words: &mut [u64], other: &[u64]) {
    words.iter_mut().zip(other).for_each(|(word, other)| *word &= other);
}

#[inline]
pub(crate) fn subtract(words: &mut [u64], other: &[u64]) {
    words.iter_mut().zip(other).for_each(|(word, other)| *word &= !other);
}

pub(crate) fn invert(words: &mut [u64]) {
    words.iter_mut().for_each(|word| *word = !*word);
}

/// Adds the members of `other`.
pub(crate) fn unite(words: &mut [u64], other: &[u64]) {
    words.iter_mut().zip(other).for_each(|(word, other)| *word |= other);
}
