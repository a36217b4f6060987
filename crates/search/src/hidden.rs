//! The rows of a segment or chunk that newer writes have replaced or deleted.
//!
//! The bitmap is paged and copied on write, so a commit copies only the pages it touches and
//! older snapshots keep their own view.

use std::ops::Range;
use std::sync::Arc;

use freshet_format::ObjectId;
use serde::{Deserialize, Serialize};

use crate::bitmap;

/// A kibibyte: small enough to copy for one row, and 122 pages for a million rows.
const PAGE_WORDS: usize = 128;
const PAGE_ROWS: u32 = PAGE_WORDS as u32 * 64;
/// A pass over the pages loads them this far ahead.
const PAGES_AHEAD: usize = 3;

type Page = [u64; PAGE_WORDS];

/// The rows of one segment that newer writes have replaced or deleted. Cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(try_from = "Vec<Vec<u64>>", into = "Vec<Vec<u64>>")]
pub struct Hidden {
    pages: Arc<Vec<Option<Arc<Page>>>>,
    count: u32,
}

/// The hidden rows of each of one snapshot's segments, by the name of its object. Among these
/// segments, no ids need to be compared again.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checkpoint(pub(crate) Vec<(ObjectId, Hidden)>);

impl Checkpoint {
    /// The same for copies of its segments. Those for which `rename` gives no name are left out.
    pub fn renamed(self, rename: impl Fn(ObjectId) -> Option<ObjectId>) -> Self {
        let renamed = |(object, hidden)| Some((rename(object)?, hidden));
        Self(self.0.into_iter().filter_map(renamed).collect())
    }

    /// What it says of the segment named `object`, unless that does not fit its `rows`.
    pub(crate) fn get(&self, object: ObjectId, rows: u32) -> Option<&Hidden> {
        let (_, hidden) = self.0.iter().find(|(covered, _)| *covered == object)?;
        hidden.fits(rows).then_some(hidden)
    }
}

impl Hidden {
    /// How many rows are hidden.
    pub fn count(&self) -> u32 {
        self.count
    }

    pub(crate) fn contains(&self, row: u32) -> bool {
        self.page((row / PAGE_ROWS) as usize)
            .is_some_and(|page| bitmap::contains(page, row % PAGE_ROWS))
    }

    /// The hidden rows, ascending.
    pub(crate) fn rows(&self) -> impl Iterator<Item = u32> {
        let pages =
            self.pages.iter().zip(0..).filter_map(|(page, at)| Some((page.as_deref()?, at)));
        pages.flat_map(|(page, at)| bitmap::ones(page).map(move |row| at * PAGE_ROWS + row))
    }

    /// The rows that this hides and `other` does not, ascending. Shared pages are not looked into.
    pub(crate) fn beyond(&self, other: &Self) -> Vec<u32> {
        let mut rows = Vec::new();
        for (index, page) in self.pages.iter().enumerate() {
            let Some(page) = page.as_deref() else { continue };
            let other = other.page(index).unwrap_or(&[0; PAGE_WORDS]);
            if !std::ptr::eq(page, other) {
                let mut only_here = *page;
                bitmap::subtract(&mut only_here, other);
                rows.extend(bitmap::ones(&only_here).map(|row| index as u32 * PAGE_ROWS + row));
            }
        }
        rows
    }

    pub(crate) fn hide(&mut self, row: u32) {
        if !self.contains(row) {
            bitmap::set(self.page_mut(row), row % PAGE_ROWS);
            self.count += 1;
        }
    }

    /// Hides `row` if it is live, and the reverse.
    pub(crate) fn flip(&mut self, row: u32) {
        self.count = if self.contains(row) { self.count - 1 } else { self.count + 1 };
        bitmap::flip_each(self.page_mut(row), &[row % PAGE_ROWS]);
    }

    /// Whether all that it hides are among `rows` rows.
    pub(crate) fn fits(&self, rows: u32) -> bool {
        rows - self.live_among(0..rows) == self.count
    }

    /// Whether one is an unchanged clone of the other.
    pub(crate) fn is_shared_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.pages, &other.pages)
    }

    fn page_mut(&mut self, row: u32) -> &mut [u64] {
        let index = (row / PAGE_ROWS) as usize;
        let pages = Arc::make_mut(&mut self.pages);
        if pages.len() <= index {
            pages.resize(index + 1, None);
        }
        let page = pages[index].get_or_insert_with(|| Arc::new([0; PAGE_WORDS]));
        Arc::make_mut(page).as_mut_slice()
    }

    /// Starts to load the first page, as far as so many `rows` reach. Finding it takes two waits for memory, which
    /// overlap if this is called for several parts in a row.
    #[inline]
    pub(crate) fn prefetch(&self, rows: u32) {
        if self.count > 0
            && let Some(page) = self.page(0)
        {
            freshet_vector::prefetch(&page[..bitmap::words_for(rows).min(PAGE_WORDS)]);
        }
    }

    /// Overwrites `words` with the live ones among `rows` rows, from `first_word` on.
    pub(crate) fn fill_live(&self, rows: u32, first_word: usize, words: &mut [u64]) {
        words.fill(u64::MAX);
        self.keep_live(rows, first_word, words);
    }

    /// Clears from `words`, those from `first_word` on, all but the live ones among `rows` rows.
    pub(crate) fn keep_live(&self, rows: u32, first_word: usize, words: &mut [u64]) {
        let whole_words = rows as usize / 64;
        for index in whole_words.max(first_word)..first_word + words.len() {
            let existing = if index == whole_words { (1 << (rows % 64)) - 1 } else { 0 };
            words[index - first_word] &= existing;
        }
        let mut done = 0;
        while self.count > 0 && done < words.len() {
            let (index, skip) =
                ((first_word + done) / PAGE_WORDS, (first_word + done) % PAGE_WORDS);
            // Each page lies somewhere else, so the processor cannot foresee the next.
            if done + PAGES_AHEAD * PAGE_WORDS < words.len() {
                self.page(index + PAGES_AHEAD).into_iter().for_each(freshet_vector::prefetch);
            }
            if let Some(page) = self.page(index) {
                bitmap::subtract(&mut words[done..], &page[skip..]);
            }
            done += PAGE_WORDS - skip;
        }
    }

    /// The live ones among `rows` rows.
    pub(crate) fn live(&self, rows: u32) -> Vec<u64> {
        let mut words = vec![0; bitmap::words_for(rows)];
        self.fill_live(rows, 0, &mut words);
        words
    }

    /// How many of `rows` are live.
    pub(crate) fn live_among(&self, rows: Range<u32>) -> u32 {
        let mut words = vec![0; bitmap::words_for(rows.end) - rows.start as usize / 64];
        self.fill_live(rows.end, rows.start as usize / 64, &mut words);
        words.iter_mut().take(1).for_each(|word| *word &= u64::MAX << (rows.start % 64));
        bitmap::count(&words)
    }

    /// These, and all others among `rows` rows that lie outside the ranges that are `kept`.
    pub(crate) fn and_outside(&self, kept: impl Iterator<Item = Range<u32>>, rows: u32) -> Self {
        let mut words = Self::default().live(rows);
        let live = kept.flatten().filter(|&row| !self.contains(row));
        live.for_each(|row| bitmap::flip_each(&mut words, &[row]));
        words.resize(words.len().next_multiple_of(PAGE_WORDS), 0);
        let pages = words.as_chunks().0.iter().map(|page| Some(Arc::new(*page)));
        Self { pages: Arc::new(pages.collect()), count: bitmap::count(&words) }
    }

    fn page(&self, index: usize) -> Option<&Page> {
        self.pages.get(index)?.as_deref()
    }
}

impl From<Hidden> for Vec<Vec<u64>> {
    fn from(hidden: Hidden) -> Self {
        hidden.pages.iter().map(|page| page.as_deref().map_or(Vec::new(), Vec::from)).collect()
    }
}

impl TryFrom<Vec<Vec<u64>>> for Hidden {
    type Error = &'static str;

    fn try_from(stored: Vec<Vec<u64>>) -> Result<Self, Self::Error> {
        let mut count = 0u32;
        let mut pages = Vec::new();
        for words in stored {
            count = count.checked_add(bitmap::count(&words)).ok_or("too many hidden rows")?;
            let page = (!words.is_empty()).then(|| Page::try_from(words)).transpose();
            pages.push(page.map_err(|_| "page of hidden rows of the wrong size")?.map(Arc::new));
        }
        Ok(Self { pages: Arc::new(pages), count })
    }
}
