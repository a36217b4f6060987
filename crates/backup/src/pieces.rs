//! The objects in which one file is stored.

use std::ops::Range;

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
