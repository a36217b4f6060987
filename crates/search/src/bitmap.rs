//! Sets of rows as plain words: row `r` is bit `r % 64` of word `r / 64`.

/// Filters are evaluated a group at a time: about one cluster, and one 256-bit register.
pub(crate) type Group = [u64; GROUP_WORDS];
pub(crate) const GROUP_WORDS: usize = 4;
pub(crate) const GROUP_ROWS: usize = GROUP_WORDS * 64;
pub(crate) const EMPTY_GROUP: Group = [0; GROUP_WORDS];

pub(crate) fn words_for(rows: u32) -> usize {
    rows.div_ceil(64) as usize
}

pub(crate) fn groups_for(rows: u32) -> usize {
    (rows as usize).div_ceil(GROUP_ROWS)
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
