//! The objects in which one file is stored.
//!
//! A file's own checksums may span several pieces. So if it has several, each ends in a checksum of its own, which
//! earlier builds did not write.

use std::ops::Range;

use bytes::Bytes;

/// The key and the size of each piece of an object, in order.
pub(crate) type Pieces = Vec<(String, u64)>;

/// Names the pieces that hold these `bytes` of their file. One checksum may cover several.
pub(crate) fn keys_of(pieces: &Pieces, bytes: Range<u64>) -> String {
    let (mut keys, mut start) = (Vec::new(), 0);
    for (key, size) in pieces {
        keys.extend((start < bytes.end && bytes.start < start + size).then_some(key.as_str()));
        start += size;
    }
    keys.join(" or ")
}

/// The size of the checksum that follows each of these `pieces`.
pub(crate) fn checksum_bytes(pieces: &Pieces) -> u64 {
    if pieces.len() > 1 { size_of::<u32>() as u64 } else { 0 }
}

/// The stored form of a piece that is one of several.
pub(crate) fn with_checksum(piece: &[u8]) -> Bytes {
    [piece, &crc32fast::hash(piece).to_le_bytes()].concat().into()
}

/// Whether what `follows` a piece in its object is its checksum, or nothing.
pub(crate) fn is_sound(piece: &[u8], follows: &[u8]) -> bool {
    follows.is_empty() || follows == crc32fast::hash(piece).to_le_bytes()
}
