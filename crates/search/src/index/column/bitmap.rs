//! A set of a segment's rows, stored as plain words in pages.

use freshet_format::{Block, BlockRef, BlockWriter, Damaged, ReadError};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zerocopy::IntoBytes;

use crate::bitmap::words_for;
use crate::blocks::{Blocks, check_pages};

/// A million rows, so that a filter looks up one block for each bitmap that it reads.
const PAGE_WORDS: usize = 16 << 10;

/// Where a bitmap lies.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StoredBitmap {
    pub pages: Vec<BlockRef>,
}

impl StoredBitmap {
    pub fn write(words: &[u64], writer: &mut BlockWriter) -> Self {
        Self { pages: words.chunks(PAGE_WORDS).map(|page| writer.push(page.as_bytes())).collect() }
    }

    pub fn check(&self, rows: u32) -> Result<(), Damaged> {
        check_pages(&self.pages, words_for(rows), PAGE_WORDS, size_of::<u64>())
    }

    pub fn load(&self, blocks: Blocks<'_>) -> Result<LoadedBitmap, ReadError> {
        match self.pages[..] {
            [only] => Ok(LoadedBitmap([blocks.get(only)?].into())),
            _ => Ok(LoadedBitmap(blocks.get_all(&self.pages)?.into())),
        }
    }
}

/// A checked bitmap, in memory.
pub(crate) struct LoadedBitmap(SmallVec<[Block; 1]>);

impl LoadedBitmap {
    /// Overwrites `words` with this set's words from `first_word` on.
    #[inline]
    pub fn copy_to(&self, first_word: usize, words: &mut [u64]) {
        self.apply(first_word, words, <[u64]>::copy_from_slice);
    }

    /// Flips this set's rows in `words`, the words from `first_word` on.
    #[inline]
    pub fn flip_in(&self, first_word: usize, words: &mut [u64]) {
        self.apply(first_word, words, crate::bitmap::flip_all);
    }

    #[inline]
    fn apply(&self, first_word: usize, words: &mut [u64], change: impl Fn(&mut [u64], &[u64])) {
        let mut done = 0;
        while done < words.len() {
            let (index, skip) =
                ((first_word + done) / PAGE_WORDS, (first_word + done) % PAGE_WORDS);
            let page = self.0[index].array().expect("its size was checked");
            let length = (PAGE_WORDS - skip).min(words.len() - done);
            change(&mut words[done..][..length], &page[skip..][..length]);
            done += length;
        }
    }
}
