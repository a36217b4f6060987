//! Fields that a newer build wrote, in objects that this one writes back.
//!
//! Dropping one would silently undo what the newer build did. So it is kept, or the object is refused.

use std::collections::BTreeMap;

use rmpv::Value;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::write_bare;

/// The fields of a struct that this build does not know. Declare it last, with `#[serde(flatten)]`,
/// and carry it from the struct that was read to the one that is written.
#[derive(Clone, Debug, Default)]
pub struct Unknown(BTreeMap<String, Value>);

impl Unknown {
    /// What a value has that this build made.
    pub const NONE: Self = Self(BTreeMap::new());

    fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        write_bare(self, &mut bytes);
        bytes
    }
}

/// By their bytes, so that a value equals itself even if it holds a NaN.
impl PartialEq for Unknown {
    fn eq(&self, other: &Self) -> bool {
        self.0.len() == other.0.len() && (self.0.is_empty() || self.to_bytes() == other.to_bytes())
    }
}

impl Eq for Unknown {}

impl Serialize for Unknown {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Unknown {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::deserialize(deserializer).map(Self)
    }
}

/// `#[serde(deserialize_with = "lossless")]` refuses a value if, at any depth, it has a field that
/// would be skipped because its struct has no [`Unknown`].
pub fn lossless<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    let mut skipped = None;
    let value = serde_ignored::deserialize(deserializer, |path| {
        skipped.get_or_insert_with(|| path.to_string());
    })?;
    match skipped {
        Some(path) => Err(de::Error::custom(format!("unknown field `{path}`"))),
        None => Ok(value),
    }
}
