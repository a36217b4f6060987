//! `#[serde(with = "packed")]` stores a field in postcard encoding, which has no names or types.
//!
//! It is for bulk, such as documents, where names would outweigh the data. The price is that the
//! types inside are frozen: to say more, add a field beside the packed one.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

/// Writes `value` as one string of bytes.
pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
    let bytes = postcard::to_stdvec(value).map_err(ser::Error::custom)?;
    // MessagePack would cut the length to 32 bits without a word, and nothing could read the result.
    u32::try_from(bytes.len()).map_err(|_| ser::Error::custom("a packed field is over 4 GiB"))?;
    serializer.serialize_bytes(&bytes)
}

/// Reads what [`serialize`] wrote, without copying the string first.
pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    postcard::from_bytes(<&[u8]>::deserialize(deserializer)?).map_err(de::Error::custom)
}
