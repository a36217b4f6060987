//! What lies at some paths in a stored `json` value.
//!
//! The text is read once for all of them, and nothing is kept but what is found. A tree of it could take ninety times
//! its size, in every thread that indexes a row, and most of those run under no meter.

use std::fmt;

use freshet_governor::{Scratch, spend};
use serde::de::{DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};
use smallvec::SmallVec;

use super::Literal;
use crate::{Attribute, Scalar, Value};

/// Roughly the time that it takes to read a byte, and to consider one path at an object or an array.
const BYTE_NANOS: u64 = 4;
const PATH_NANOS: u64 = 5;
/// What the allocator and the counts of references add to a string.
const STRING_BYTES: u64 = 24;

/// The value of each of the `paths` in `text`.
pub(super) fn values_at<'a>(
    text: &str,
    paths: impl Iterator<Item = &'a Attribute>,
) -> Vec<Option<Value>> {
    spend(text.len() as u64 * BYTE_NANOS);
    let seek = |(place, path): (usize, &'a Attribute)| Sought {
        place,
        path,
        keys: path.as_path().map_or("", |(_, keys)| keys),
        found: None,
    };
    let mut all = Vec::from_iter(paths.enumerate().map(seek));
    all.sort_unstable_by(|left, right| left.keys.split('.').cmp(right.keys.split('.')));
    let memory = &mut Scratch::default();
    let walk = Walk { sought: &mut all, offset: 0, is_in_array: false, memory };
    let is_read = walk.deserialize(&mut serde_json::Deserializer::from_str(text)).is_ok();
    all.sort_unstable_by_key(|it| it.place);
    all.into_iter().map(|it| it.into_value().filter(|_| is_read)).collect()
}

/// Roughly the memory that one element of a derived value takes.
pub(super) fn element_bytes(element: &Scalar) -> u64 {
    size_of::<Scalar>() as u64 + element.as_text().map_or(0, |it| STRING_BYTES + it.len() as u64)
}

/// One path, and what has been found there so far.
struct Sought<'a> {
    /// Among those that were asked for.
    place: usize,
    path: &'a Attribute,
    /// With dots between them.
    keys: &'a str,
    /// `None` until it meets a value that fits, or an array if it is of an array type.
    found: Option<Vec<Scalar>>,
}

impl Sought<'_> {
    /// The key that begins at `offset`. `None` if the path has ended.
    fn key_at(&self, offset: usize) -> Option<&str> {
        self.keys.get(offset..)?.split('.').next()
    }

    /// Forgets all but so many `elements`.
    fn rewind(&mut self, elements: Option<usize>) {
        match (&mut self.found, elements) {
            (Some(found), Some(elements)) => found.truncate(elements),
            _ => self.found = None,
        }
    }

    fn into_value(self) -> Option<Value> {
        let mut found = self.found?;
        if self.path.array {
            Some(Value::Array(found.into()))
        } else {
            found.pop().map(Value::Scalar)
        }
    }
}

/// Reads one value, for the paths that lead to it or through it.
struct Walk<'w, 'a> {
    /// In order of their keys. They share the first `offset` bytes, so those that end here come first.
    sought: &'w mut [Sought<'a>],
    offset: usize,
    /// Only a path of an array type goes into arrays.
    is_in_array: bool,
    memory: &'w mut Scratch,
}

impl Walk<'_, '_> {
    fn meet<E>(self, literal: impl Fn() -> Literal) -> Result<(), E> {
        let ending = self.sought.iter_mut().take_while(|it| it.keys.len() < self.offset);
        for sought in ending.filter(|it| it.path.array || !self.is_in_array) {
            if let Some(element) = literal().to_scalar(sought.path.element) {
                // The list doubles as it grows.
                self.memory.grow(element_bytes(&element) + size_of::<Scalar>() as u64);
                sought.found.get_or_insert_default().push(element);
            }
        }
        Ok(())
    }
}

impl<'de> DeserializeSeed<'de> for Walk<'_, '_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        match self.sought {
            [] => deserializer.deserialize_ignored_any(IgnoredAny).map(drop),
            _ => deserializer.deserialize_any(self),
        }
    }
}

impl<'de> Visitor<'de> for Walk<'_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("any value")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_bool<E>(self, value: bool) -> Result<(), E> {
        self.meet(|| Literal::Bool(value))
    }

    fn visit_i64<E>(self, number: i64) -> Result<(), E> {
        self.meet(|| number.try_into().map_or(Literal::Negative(number), Literal::Unsigned))
    }

    fn visit_u64<E>(self, number: u64) -> Result<(), E> {
        self.meet(|| Literal::Unsigned(number))
    }

    fn visit_f64<E>(self, number: f64) -> Result<(), E> {
        // The parser gives `-0` as a float.
        let is_minus_zero = number == 0.0 && number.is_sign_negative();
        self.meet(|| if is_minus_zero { Literal::Negative(0) } else { Literal::Float(number) })
    }

    fn visit_str<E>(self, text: &str) -> Result<(), E> {
        self.meet(|| Literal::String(text.into()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        let Self { sought, offset, memory, .. } = self;
        let ending = sought.iter_mut().take_while(|it| it.keys.len() < offset);
        for sought in ending.filter(|it| it.path.array) {
            sought.found.get_or_insert_default();
        }
        while elements
            .next_element_seed(Walk { sought, offset, is_in_array: true, memory })?
            .is_some()
        {}
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<(), A::Error> {
        let Self { sought, offset, is_in_array, memory } = self;
        spend(sought.len() as u64 * PATH_NANOS);
        let before: SmallVec<[_; 8]> =
            sought.iter().map(|it| it.found.as_ref().map(Vec::len)).collect();
        while let Some((range, length)) = members.next_key_seed(Key { sought, offset })? {
            let sought = &mut sought[range.clone()];
            // Of two members with one key, the last counts.
            sought.iter_mut().zip(&before[range]).for_each(|(it, elements)| it.rewind(*elements));
            members.next_value_seed(Walk {
                sought,
                offset: offset + length + 1,
                is_in_array,
                memory,
            })?;
        }
        Ok(())
    }
}

/// Reads an object's key. Gives the places of the paths that go on with it, and its length.
struct Key<'w, 'a> {
    sought: &'w [Sought<'a>],
    offset: usize,
}

impl<'de> DeserializeSeed<'de> for Key<'_, '_> {
    type Value = (std::ops::Range<usize>, usize);

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Self::Value, D::Error> {
        deserializer.deserialize_str(self)
    }
}

impl Visitor<'_> for Key<'_, '_> {
    type Value = (std::ops::Range<usize>, usize);

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a key")
    }

    fn visit_str<E>(self, key: &str) -> Result<Self::Value, E> {
        let start = self.sought.partition_point(|it| it.key_at(self.offset) < Some(key));
        let same = self.sought[start..].iter().take_while(|it| it.key_at(self.offset) == Some(key));
        Ok((start..start + same.count(), key.len()))
    }
}

#[cfg(test)]
mod tests;
