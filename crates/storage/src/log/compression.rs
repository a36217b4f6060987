//! Compressed log entries: the feature `compressed-log`.
//!
//! Text shrinks and vectors do not, so only an entry with a fair share of attributes is tried.

use bytes::Bytes;
use freshet_format::Damaged;
use freshet_model::Changes;
use serde::{Deserialize, Serialize};

/// A smaller PUT takes no less time, and costs no less.
const MIN_BYTES: usize = 4 << 10;
/// LZ4 can do no better, so a greater claim is damage, and is refused before memory is taken.
const MAX_RATIO: usize = 255;

/// The stored form of an entry, as one LZ4 block.
#[derive(Serialize, Deserialize)]
pub(super) struct Compressed {
    plain_bytes: usize,
    lz4: Bytes,
}

impl Compressed {
    /// `None` unless it saves an eighth of `plain`, which is the stored form of an entry with `changes`.
    pub fn new(plain: &[u8], changes: &Changes) -> Option<Self> {
        let vectors = changes.upserts.iter().flat_map(|document| document.vectors.iter());
        Self::beside_vectors(plain, vectors.map(|(_, vector)| size_of_val(&*vector.0)).sum())
    }

    /// The same, given how much of it is vectors.
    pub fn beside_vectors(plain: &[u8], vector_bytes: usize) -> Option<Self> {
        if plain.len() < MIN_BYTES || vector_bytes > plain.len() / 4 * 3 {
            return None;
        }
        let lz4 = lz4_flex::block::compress(plain);
        let is_worthwhile = lz4.len() <= plain.len() / 8 * 7;
        is_worthwhile.then(|| Self { plain_bytes: plain.len(), lz4: lz4.into() })
    }

    /// What it expands to, unless it is damaged.
    pub fn plain_bytes(&self) -> usize {
        self.plain_bytes.min(self.lz4.len().saturating_mul(MAX_RATIO))
    }

    pub fn expand(&self) -> Result<Vec<u8>, Damaged> {
        if self.plain_bytes > self.lz4.len().saturating_mul(MAX_RATIO) {
            return Err(Damaged::new("a compressed entry claims an impossible size"));
        }
        lz4_flex::block::decompress(&self.lz4, self.plain_bytes).map_err(Damaged::new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_most_compressible_entry_expands_but_a_false_size_takes_no_memory() {
        let plain = vec![0; 8 << 20];
        let compressed = Compressed::new(&plain, &Changes::default()).unwrap();
        assert!(compressed.expand().unwrap() == plain);
        assert!(Compressed { plain_bytes: 1 << 60, ..compressed }.expand().is_err());
    }
}
