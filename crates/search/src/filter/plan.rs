//! A filter compiled for one segment. It holds all the data it needs, so evaluating cannot fail.
//!
//! Evaluation writes any range of the segment's words, with one pass over them for each set.

use super::indexed::IndexedRows;
use crate::{Hidden, bitmap};

/// The parts of a combination are joined through a buffer on the stack, of this size.
const BATCH_WORDS: usize = 256;
/// A rule takes a few nanoseconds for each word.
const NANOS_PER_WORD: u64 = 4;

pub(crate) struct Plan {
    pub(super) rule: Rule,
    /// The share of rows that match: exact for one test, and assuming independence beyond that.
    pub(super) share: f64,
}

pub(super) enum Rule {
    Constant(bool),
    Indexed(Box<IndexedRows>),
    /// Every word of the set.
    Marked(Vec<u64>),
    /// Most selective first.
    And(Vec<Plan>),
    /// Least selective first.
    Or(Vec<Plan>),
    Not(Box<Plan>),
}

impl Plan {
    pub(super) const fn constant(value: bool) -> Self {
        Self { rule: Rule::Constant(value), share: if value { 1.0 } else { 0.0 } }
    }

    pub(super) fn not(self) -> Self {
        match self.rule {
            Rule::Constant(value) => Self::constant(!value),
            Rule::Not(inner) => *inner,
            _ => Self { share: 1.0 - self.share, rule: Rule::Not(Box::new(self)) },
        }
    }

    pub(super) fn all(mut parts: Vec<Self>) -> Self {
        Self::settle(&mut parts, false).unwrap_or_else(|| {
            parts.sort_by(|left, right| left.share.total_cmp(&right.share));
            Self { share: parts.iter().map(|part| part.share).product(), rule: Rule::And(parts) }
        })
    }

    pub(super) fn any(mut parts: Vec<Self>) -> Self {
        Self::settle(&mut parts, true).unwrap_or_else(|| {
            parts.sort_by(|left, right| right.share.total_cmp(&left.share));
            let none: f64 = parts.iter().map(|part| 1.0 - part.share).product();
            Self { share: 1.0 - none, rule: Rule::Or(parts) }
        })
    }

    /// Drops the constants from a combination that one `deciding` constant settles, and gives
    /// the whole of it if fewer than two parts are left.
    fn settle(parts: &mut Vec<Self>, deciding: bool) -> Option<Self> {
        if parts.iter().any(|part| part.is_constant(deciding)) {
            return Some(Self::constant(deciding));
        }
        parts.retain(|part| !part.is_constant(!deciding));
        (parts.len() < 2).then(|| parts.pop().unwrap_or(Self::constant(!deciding)))
    }

    pub(super) fn is_constant(&self, value: bool) -> bool {
        matches!(self.rule, Rule::Constant(constant) if constant == value)
    }

    /// The memory of its sets of rows, but for those that it shares with the cache.
    pub(super) fn own_bytes(&self) -> u64 {
        match &self.rule {
            Rule::Constant(_) => 0,
            Rule::Indexed(rows) => rows.own_bytes(),
            Rule::Marked(words) => size_of_val(&words[..]) as u64,
            Rule::And(parts) | Rule::Or(parts) => parts.iter().map(Self::own_bytes).sum(),
            Rule::Not(inner) => inner.own_bytes(),
        }
    }

    /// A short ascending list that holds every match, and the plans that a match also passes.
    pub(super) fn shortlist(&self) -> Option<(&[u32], &[Plan])> {
        match &self.rule {
            Rule::Constant(false) => Some((&[], &[])),
            Rule::Indexed(rows) => Some((rows.listed()?, &[])),
            Rule::And(parts) => match parts[0].shortlist()? {
                (rows, []) => Some((rows, &parts[1..])),
                _ => None,
            },
            _ => None,
        }
    }

    pub(super) fn marked(words: Vec<u64>, rows: u32) -> Self {
        let share = f64::from(bitmap::count(&words)) / f64::from(rows);
        Self { rule: Rule::Marked(words), share: share.min(1.0) }
    }

    /// The same set of the segment's `rows` rows, as one bitmap.
    pub(super) fn flatten(self, rows: u32) -> Self {
        let mut words = vec![0; bitmap::words_for(rows)];
        self.write(0, &mut words);
        Hidden::default().keep_live(rows, 0, &mut words);
        Self::marked(words, rows)
    }

    /// Overwrites `words`, those from `first_word` on, with the matches.
    /// Bits beyond the segment's last row may be set.
    pub(super) fn write(&self, first_word: usize, words: &mut [u64]) {
        freshet_governor::spend(NANOS_PER_WORD * words.len() as u64);
        match &self.rule {
            Rule::Constant(value) => words.fill(if *value { u64::MAX } else { 0 }),
            Rule::Indexed(rows) => rows.write(first_word, words),
            Rule::Marked(marked) => words.copy_from_slice(&marked[first_word..][..words.len()]),
            Rule::Not(inner) => {
                inner.write(first_word, words);
                bitmap::invert(words);
            }
            Rule::And(parts) => write_joined(parts, bitmap::intersect, first_word, words),
            Rule::Or(parts) => write_joined(parts, bitmap::unite, first_word, words),
        }
    }

    pub(super) fn contains(&self, row: u32) -> bool {
        freshet_governor::spend(NANOS_PER_WORD);
        match &self.rule {
            Rule::Constant(value) => *value,
            Rule::Indexed(rows) => {
                let mut word = [0];
                rows.write(row as usize / 64, &mut word);
                bitmap::contains(&word, row % 64)
            }
            Rule::Marked(words) => bitmap::contains(words, row),
            Rule::And(parts) => parts.iter().all(|part| part.contains(row)),
            Rule::Or(parts) => parts.iter().any(|part| part.contains(row)),
            Rule::Not(inner) => !inner.contains(row),
        }
    }
}

/// As [`Plan::write`], for the sets of `parts` put together by `join`.
fn write_joined(
    parts: &[Plan],
    join: fn(&mut [u64], &[u64]),
    first_word: usize,
    words: &mut [u64],
) {
    // Only the first to be written is spared making a bitmap of its own.
    let first = parts.iter().max_by_key(|part| part.own_bytes()).expect("there are several");
    first.write(first_word, words);
    let mut room = [0; BATCH_WORDS];
    for (batch, first_word) in
        words.chunks_mut(BATCH_WORDS).zip((first_word..).step_by(BATCH_WORDS))
    {
        for part in parts.iter().filter(|part| !std::ptr::eq(*part, first)) {
            part.write(first_word, &mut room[..batch.len()]);
            join(batch, &room);
        }
    }
}
