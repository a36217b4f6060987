//! One field's values turned inside out: for each distinct key, the rows that hold it.
//!
//! A tail chunk searches this form directly; a segment writes it out in pages.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;

use crate::key::{Key, KeyList};

/// Distinct keys in ascending order. A key's place in that order is its *ordinal*.
pub(crate) struct Postings {
    pub keys: KeyList,
    /// Where each ordinal's rows start in `rows`, and at the end how many there are.
    pub starts: Vec<u32>,
    pub rows: Vec<u32>,
}

impl Postings {
    /// Inverts `(key, row)` pairs that are in order of key.
    pub fn of_sorted<'a>(pairs: impl IntoIterator<Item = (Key<'a>, u32)>) -> Self {
        let pairs = pairs.into_iter();
        let (mut keys, mut starts, mut previous) = (KeyList::default(), Vec::new(), None);
        let mut rows = Vec::with_capacity(pairs.size_hint().0);
        for (key, row) in pairs {
            if previous.replace(key) != Some(key) {
                keys.push(key);
                starts.push(rows.len() as u32);
            }
            rows.push(row);
        }
        starts.push(rows.len() as u32);
        Self { keys, starts, rows }
    }
}

/// Takes one field's keys row by row, in order of id, which each key's rows then keep.
///
/// Most strings are one of a few, and lie all over memory. So each gets a number as it is read, and only
/// the distinct ones are sorted.
#[derive(Default)]
pub(crate) struct PostingsBuilder<'a> {
    /// A key that is a number, or else a place in `strings`. Each with its row.
    pairs: Vec<(u64, u32)>,
    strings: Vec<&'a [u8]>,
    /// It is never iterated, so its order cannot matter.
    places: HashTable<u32>,
    hasher: RandomState,
}

impl<'a> PostingsBuilder<'a> {
    /// Adds the one key of a `row`.
    #[inline]
    pub fn push(&mut self, key: Key<'a>, row: u32) {
        let number = match key {
            Key::Number(number) => number,
            Key::Bytes(string) => self.place_of(string).into(),
        };
        self.pairs.push((number, row));
    }

    /// Adds the keys of a `row`, which may repeat.
    pub fn push_all<E>(
        &mut self,
        keys: impl IntoIterator<Item = Result<Key<'a>, E>>,
        row: u32,
    ) -> Result<(), E> {
        let start = self.pairs.len();
        for key in keys {
            self.push(key?, row);
        }
        // A merge is forecast by each row's distinct values, so repeats must not pile up.
        self.pairs[start..].sort_unstable();
        let mut end = self.pairs.len().min(start + 1);
        for place in start + 1..self.pairs.len() {
            if self.pairs[place] != self.pairs[end - 1] {
                self.pairs[end] = self.pairs[place];
                end += 1;
            }
        }
        self.pairs.truncate(end);
        Ok(())
    }

    fn place_of(&mut self, string: &'a [u8]) -> u32 {
        let Self { strings, places, hasher, .. } = self;
        let is_same = |place: &u32| strings[*place as usize] == string;
        let hash = |place: &u32| hasher.hash_one(strings[*place as usize]);
        let entry = places.entry(hasher.hash_one(string), is_same, hash);
        let place = *entry.or_insert(strings.len() as u32).get();
        if place as usize == strings.len() {
            strings.push(string);
        }
        place
    }

    pub fn finish(self) -> Postings {
        let Self { mut pairs, strings, places, .. } = self;
        drop(places);
        if strings.is_empty() {
            pairs.sort_by_key(|(number, _)| *number);
            return Postings::of_sorted(pairs.into_iter().map(|(it, row)| (Key::Number(it), row)));
        }
        let mut order = Vec::from_iter(0..strings.len() as u32);
        order.sort_unstable_by_key(|place| strings[*place as usize]);
        // First how many rows each string has, and then where its next one goes.
        let mut next = vec![0; strings.len()];
        pairs.iter().for_each(|(place, _)| next[*place as usize] += 1);
        let (mut keys, mut starts, mut end) = (KeyList::default(), vec![0], 0);
        for place in order {
            keys.push(Key::Bytes(strings[place as usize]));
            let start = end;
            end += std::mem::replace(&mut next[place as usize], start);
            starts.push(end);
        }
        let mut rows = vec![0; pairs.len()];
        for (place, row) in pairs {
            rows[next[place as usize] as usize] = row;
            next[place as usize] += 1;
        }
        Postings { keys, starts, rows }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_ascend_and_each_keeps_its_rows_once_in_the_order_that_they_came() {
        let numbers = [3, 1, 2].map(Key::Number);
        let strings = ["c", "", "b"].map(|it| Key::Bytes(it.as_bytes()));
        for [last, first, middle] in [numbers, strings] {
            let mut builder = PostingsBuilder::default();
            builder.push(last, 9);
            builder.push_all([last, first, last, first].map(Ok::<_, ()>), 4).unwrap();
            builder.push_all([Ok::<_, ()>(middle); 0], 5).unwrap();
            builder.push(middle, 7);
            builder.push(first, 2);
            let Postings { keys, starts, rows } = builder.finish();
            assert_eq!([0, 1, 2].map(|it| keys.view().get(it).unwrap()), [first, middle, last]);
            assert_eq!((starts, rows), (vec![0, 2, 3, 5], vec![4, 2, 7, 9, 4]));
        }
    }
}
