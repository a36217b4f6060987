//! One field's values turned inside out: for each distinct key, the rows that hold it.
//!
//! A tail chunk searches this form directly; a segment writes it out in pages.

use crate::key::{Key, KeyList};

/// Distinct keys in ascending order. A key's place in that order is its *ordinal*.
pub(crate) struct Postings {
    pub keys: KeyList,
    /// Where each ordinal's rows start in `rows`, and at the end how many there are.
    pub starts: Vec<u32>,
    pub rows: Vec<u32>,
}

impl Postings {
    /// Inverts `(key, row)` pairs given in order of id, which each key's rows then keep.
    pub fn new(mut pairs: Vec<(Key<'_>, u32)>) -> Self {
        pairs.sort_by_key(|(key, _)| *key);
        Self::of_sorted(pairs)
    }

    /// The same for pairs that have had a stable sort by key.
    pub fn of_sorted(mut pairs: Vec<(Key<'_>, u32)>) -> Self {
        // An array may repeat an element.
        pairs.dedup();
        let mut keys = KeyList::default();
        let mut starts = vec![0];
        let mut end = 0;
        for equal in pairs.chunk_by(|left, right| left.0 == right.0) {
            keys.push(equal[0].0);
            end += equal.len() as u32;
            starts.push(end);
        }
        Self { keys, starts, rows: pairs.iter().map(|(_, row)| *row).collect() }
    }
}
