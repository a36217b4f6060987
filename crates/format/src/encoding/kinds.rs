//! Lists whose readers can do without the items that they do not understand.

use std::ops::Deref;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::{read_bare, write_bare};
use crate::DecodeError;

/// A list of enums, such as a segment's indexes, from which reading drops the unknown variants.
/// They are lost, so it does not belong in an object that is written back.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Kinds<T>(pub Vec<T>);

impl<T> Default for Kinds<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Deref for Kinds<T> {
    type Target = [T];
    fn deref(&self) -> &[T] {
        &self.0
    }
}

impl<T> FromIterator<T> for Kinds<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        Self(items.into_iter().collect())
    }
}

/// Each item is a string of bytes of its own, so that giving up on one does not lose the next.
impl<T: Serialize> Serialize for Kinds<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(|item| {
            let mut bytes = Vec::new();
            write_bare(item, &mut bytes);
            Bytes::from(bytes)
        }))
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Kinds<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut known = Vec::new();
        for bytes in Vec::<&[u8]>::deserialize(deserializer)? {
            match read_bare(bytes) {
                Ok(item) => known.push(item),
                Err(DecodeError::Unsupported(_)) => {}
                Err(DecodeError::Damaged(damaged)) => return Err(de::Error::custom(damaged.0)),
            }
        }
        Ok(Self(known))
    }
}
