//! A value stored whole: `magic (4) | version (2) | postcard body | padding | CRC-32 (4)`.
//!
//! Decoding arbitrary bytes gives the value or an error, in time and memory linear in the input.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Damaged;

const HEADER_BYTES: usize = 6;
const CHECKSUM_BYTES: usize = 4;

/// A type that is stored in the bucket or sent to peers.
pub trait Stored: Serialize + DeserializeOwned {
    /// Tells this kind of object from every other.
    const MAGIC: [u8; 4];
    /// Raised with every change to the type's layout.
    const VERSION: u16;
}

/// The stored form of `value`.
pub fn encode<T: Stored>(value: &T) -> Bytes {
    encode_padded(value, |_| 0)
}

/// As [`encode`], with `padding(size)` more bytes. An object's size shows in a listing, so
/// padding lets a listing tell something about the object without reading it.
pub fn encode_padded<T: Stored>(value: &T, padding: impl FnOnce(usize) -> usize) -> Bytes {
    let header = [&T::MAGIC[..], &T::VERSION.to_le_bytes()].concat();
    let mut bytes = postcard::to_extend(value, header).expect("stored types serialise");
    bytes.resize(bytes.len() + padding(bytes.len() + CHECKSUM_BYTES), 0);
    let checksum = crc32fast::hash(&bytes);
    bytes.extend_from_slice(&checksum.to_le_bytes());
    bytes.into()
}

/// The value that `bytes` hold.
pub fn decode<T: Stored>(bytes: &[u8]) -> Result<T, Damaged> {
    let (checked, checksum) = bytes
        .split_last_chunk::<CHECKSUM_BYTES>()
        .filter(|(checked, _)| checked.len() >= HEADER_BYTES)
        .ok_or_else(|| Damaged::new("truncated object"))?;
    if crc32fast::hash(checked) != u32::from_le_bytes(*checksum) {
        return Err(Damaged::new("checksum mismatch"));
    }
    if checked[..4] != T::MAGIC {
        return Err(Damaged::new("wrong kind of object"));
    }
    let version = u16::from_le_bytes([checked[4], checked[5]]);
    if version != T::VERSION {
        return Err(Damaged(format!("format version {version}, expected {}", T::VERSION)));
    }
    postcard::from_bytes(&checked[HEADER_BYTES..]).map_err(Damaged::new)
}
