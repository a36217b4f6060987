//! A value stored whole: `magic (4) | version (2) | header | value | padding | CRC-32 (4)`.
//!
//! The header and the value are in the [`encoding`] that lets types change, so the version is raised
//! only if that encoding itself is replaced. The magic, the version and the checksum never move:
//! they are how any build tells an object from another version apart from a damaged one.

use std::cmp::Ordering;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::encoding::{self, lossless};
use crate::{Damaged, DecodeError, Feature, Unsupported};

/// The earliest builds wrote the versions below this one.
const VERSION: u16 = 4;
const PREFIX_BYTES: usize = 6;
const CHECKSUM_BYTES: usize = 4;

/// A type that is stored in the bucket or sent to peers.
pub trait Stored: Serialize + DeserializeOwned {
    /// Tells this kind of object from every other.
    const MAGIC: [u8; 4];
    /// Whether readers write it back. If so, it is refused unless all its fields can be kept.
    const IS_REWRITTEN: bool = false;
    /// The features of this kind of object that this build can read.
    const FEATURES: &[Feature] = &[];

    /// Those of [`Self::FEATURES`] without which this value would be misread.
    fn required_features(&self) -> Vec<Feature> {
        Vec::new()
    }
}

/// The stored form of `value`.
pub fn encode<T: Stored>(value: &T) -> Bytes {
    encode_padded(value, |_| 0)
}

/// The checksum that a stored form ends in. This does not test it.
pub fn checksum(bytes: &[u8]) -> Option<u32> {
    bytes.last_chunk::<CHECKSUM_BYTES>().copied().map(u32::from_le_bytes)
}

/// Tests the checksum of a stored form that is too large to hold.
#[derive(Default)]
pub struct PiecewiseCheck(crc32fast::Hasher);

impl PiecewiseCheck {
    /// The CRC-32 of any bytes that end in their own.
    const RESIDUE: u32 = 0x2144_df1c;

    /// Takes the next bytes.
    pub fn add(&mut self, piece: &[u8]) {
        self.0.update(piece);
    }

    /// Whether all the bytes together end in their checksum.
    pub fn holds(self) -> bool {
        self.0.finalize() == Self::RESIDUE
    }
}

/// As [`encode`], with `padding(size)` more bytes. An object's size shows in a listing, so
/// padding lets a listing tell something about the object without reading it.
pub fn encode_padded<T: Stored>(value: &T, padding: impl FnOnce(usize) -> usize) -> Bytes {
    let required = value.required_features();
    assert!(required.iter().all(|it| T::FEATURES.contains(it)), "a build reads what it writes");
    let mut bytes = [&T::MAGIC[..], &VERSION.to_le_bytes()].concat();
    encoding::write(value, &required, &mut bytes);
    bytes.resize(bytes.len() + padding(bytes.len() + CHECKSUM_BYTES), 0);
    let checksum = crc32fast::hash(&bytes);
    bytes.extend_from_slice(&checksum.to_le_bytes());
    bytes.into()
}

/// The value that `bytes` hold.
pub fn decode<T: Stored>(bytes: &[u8]) -> Result<T, DecodeError> {
    #[derive(Deserialize)]
    #[serde(transparent, bound = "T: DeserializeOwned")]
    struct Lossless<T>(#[serde(deserialize_with = "lossless")] T);

    let encoded = unwrap(bytes, T::MAGIC)?;
    if T::IS_REWRITTEN {
        encoding::read(encoded, T::FEATURES).map(|Lossless(value)| value)
    } else {
        encoding::read(encoded, T::FEATURES)
    }
}

/// The checksum comes first, so that a flipped bit in the version is damage and not an upgrade.
fn unwrap(bytes: &[u8], magic: [u8; 4]) -> Result<&[u8], DecodeError> {
    let (checked, checksum) = bytes
        .split_last_chunk::<CHECKSUM_BYTES>()
        .filter(|(checked, _)| checked.len() >= PREFIX_BYTES)
        .ok_or_else(|| Damaged::new("truncated object"))?;
    if crc32fast::hash(checked) != u32::from_le_bytes(*checksum) {
        return Err(Damaged::new("checksum mismatch").into());
    }
    if checked[..4] != magic {
        return Err(Damaged::new("wrong kind of object").into());
    }
    let version = u16::from_le_bytes([checked[4], checked[5]]);
    match version.cmp(&VERSION) {
        Ordering::Less => Err(Unsupported::Older.into()),
        Ordering::Equal => Ok(&checked[PREFIX_BYTES..]),
        Ordering::Greater => Err(Unsupported::newer(format!("its format is {version}")).into()),
    }
}
