//! `#[serde(with = "packed")]` stores a field in postcard encoding, which has no names or types.
//!
//! It is for bulk, such as documents, where names would outweigh the data. The price is that the
//! types inside are frozen: to say more, add a field beside the packed one.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

/// Writes `value` as one string of bytes.
pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(&postcard::to_stdvec(value).map_err(ser::Error::custom)?)
}

/// Reads what [`serialize`] wrote, without copying the string first.
pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    postcard::from_bytes(<&[u8]>::deserialize(deserializer)?).map_err(de::Error::custom)
}
