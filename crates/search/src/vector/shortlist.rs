//! The rows whose estimates are good enough for their full vectors to be read.
//!
//! A code's error points in a random direction, so an estimate is off by a normally distributed
//! amount whose deviation is known. A row stays while it is within a few deviations of the answer.

use freshet_format::{ReadError, Reader};

use super::best::Best;
use super::index::Index;
use super::{Part, kernels};
use crate::Round;

/// How many full vectors are loaded from memory together.
const BATCH_ROWS: usize = 8;

/// The share of its doubt by which an estimate is raised before it may push other rows out.
const CAUTION: f32 = 0.5;

/// The relative error of an estimate's `f32` arithmetic, with room to spare.
pub const ROUNDING: f32 = 4e-6;

/// A row with its estimated distance.
#[derive(Clone, Copy)]
pub struct Entry {
    pub segment: u32,
    pub row: u32,
    pub estimate: f32,
    /// How far the estimate may be off, for each unit of the true distance.
    pub doubt: f32,
    /// How far it may be off besides, through rounding.
    pub slack: f32,
}

impl Entry {
    fn within(&self, radius: f32) -> bool {
        radius.is_infinite() | (self.estimate - self.slack <= radius * (radius + self.doubt))
    }
}

/// Collects entries as clusters are probed.
pub struct Shortlist {
    count: usize,
    /// The most entries that are kept, however many cannot be told apart.
    capacity: usize,
    /// The bits of the least `count` cautious estimates, which order as the estimates do.
    least: Vec<u32>,
    radius: f32,
    entries: Vec<Entry>,
}

impl Shortlist {
    pub fn new(count: usize, capacity: usize) -> Self {
        let (least, entries) = (Vec::with_capacity(128), Vec::with_capacity(256));
        Self { count, capacity, least, radius: f32::INFINITY, entries }
    }

    /// The square root of the `count`th least cautious estimate.
    pub fn radius(&self) -> f32 {
        self.radius
    }

    /// Takes a batch of entries. Whether each stays is unpredictable, so no branch depends on it.
    pub fn extend(&mut self, entries: impl Iterator<Item = Entry>) {
        let start = self.entries.len();
        self.entries.extend(entries);
        keep_within(&mut self.entries, start, self.radius);
        self.least.extend(self.entries[start..].iter().map(|entry| {
            let estimate = entry.estimate.max(f32::MIN_POSITIVE);
            (estimate + entry.slack + CAUTION * entry.doubt * estimate.sqrt()).to_bits()
        }));
        if self.entries.len() > start && self.least.len() >= self.count {
            let last = *self.least.select_nth_unstable(self.count - 1).1;
            self.least.truncate(self.count);
            self.radius = f32::from_bits(last).sqrt() * (1.0 + ROUNDING);
        }
        if self.entries.len() >= 2 * self.capacity {
            self.prune();
        }
    }

    fn prune(&mut self) {
        keep_within(&mut self.entries, 0, self.radius);
        self.entries.sort_unstable_by_key(|entry| entry.estimate.max(f32::MIN_POSITIVE).to_bits());
        self.entries.truncate(self.capacity);
    }

    /// The entries, best first.
    pub fn finish(mut self) -> Vec<Entry> {
        self.prune();
        self.entries
    }
}

/// Drops those of `entries` from `start` on that are not within `radius`.
fn keep_within(entries: &mut Vec<Entry>, start: usize, radius: f32) {
    let mut kept = start;
    for place in start..entries.len() {
        let entry = entries[place];
        entries[kept] = entry;
        kept += usize::from(entry.within(radius));
    }
    entries.truncate(kept);
}

/// Offers `best` the entries that may still be in the answer. Those whose blocks are missing stay.
pub fn rerank<'a>(
    entries: &mut Vec<Entry>,
    index_of: impl Fn(u32) -> &'a Index,
    best: &mut Best,
    reader: &Reader,
) -> Result<(), ReadError> {
    let mut waiting = Vec::new();
    let mut loaded = Vec::with_capacity(BATCH_ROWS);
    let mut widened = Vec::new();
    let mut round = Round::default();
    for batch in entries.chunks(BATCH_ROWS) {
        let radius = best.radius();
        for entry in batch.iter().filter(|entry| entry.within(radius)) {
            let index = index_of(entry.segment);
            match round.attempt(index.block(&index.vectors, entry.row, reader))? {
                Some(block) => {
                    kernels::prefetch(&block[index.vectors.bytes_of(entry.row)]);
                    loaded.push((entry, index, block));
                }
                None => waiting.push(*entry),
            }
        }
        for (entry, index, block) in loaded.drain(..) {
            let vector = index.floats(&block[index.vectors.bytes_of(entry.row)], &mut widened);
            best.offer(Part::Segment(entry.segment), entry.row, vector)?;
        }
    }
    *entries = waiting;
    round.finish()
}
