//! A filter compiled for one segment. It holds all the data it needs, so evaluating cannot fail.
//!
//! Evaluation *refines* a mask of some of the segment's words: it clears the rows that do not
//! match. So stored bitmaps are read only where a search looks.

use std::cell::LazyCell;

use smallvec::SmallVec;

use crate::index::column::LoadedBitmap;
use crate::{Hidden, bitmap};

/// Working masks are on the stack: small ones for a few rows, which must start quickly, and larger
/// ones for a pass over many rows.
const FEW_WORDS: usize = 16;
const BATCH_WORDS: usize = 256;
const _: () = assert!(FEW_WORDS <= BATCH_WORDS);

pub(crate) struct Plan {
    pub(super) rule: Rule,
    /// The share of rows that match: exact for one test, and assuming independence beyond that.
    pub(super) share: f64,
}

pub(super) enum Rule {
    Constant(bool),
    /// Ascending rows.
    Listed(Vec<u32>),
    /// The rows that are in an odd number of these sets. `marked` is empty or has every word.
    Parity {
        marked: Vec<u64>,
        stored: SmallVec<[LoadedBitmap; 2]>,
    },
    /// A rule that is worked out when it is first used. A search never looks into most of a large
    /// namespace's segments, and should not pay for their postings. It will take so many bytes.
    Deferred(LazyCell<Box<Plan>, Box<dyn FnOnce() -> Box<Plan> + Send>>, u64),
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

    pub(super) fn deferred(
        share: f64,
        bytes: u64,
        rule: impl FnOnce() -> Rule + Send + 'static,
    ) -> Self {
        let plan = move || Box::new(Self { rule: rule(), share });
        Self { rule: Rule::Deferred(LazyCell::new(Box::new(plan)), bytes), share }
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
            Rule::Listed(rows) => size_of_val(&rows[..]) as u64,
            Rule::Parity { marked, .. } => size_of_val(&marked[..]) as u64,
            Rule::Deferred(_, bytes) => *bytes,
            Rule::And(parts) | Rule::Or(parts) => parts.iter().map(Self::own_bytes).sum(),
            Rule::Not(inner) => inner.own_bytes(),
        }
    }

    /// A short ascending list that holds every match, and the plans that a match also passes.
    pub(super) fn shortlist(&self) -> Option<(&[u32], &[Plan])> {
        match &self.rule {
            Rule::Constant(false) => Some((&[], &[])),
            Rule::Listed(rows) => Some((rows, &[])),
            Rule::Deferred(plan, _) => plan.shortlist(),
            Rule::And(parts) => match parts[0].shortlist()? {
                (rows, []) => Some((rows, &parts[1..])),
                _ => None,
            },
            _ => None,
        }
    }

    pub(super) fn marked(words: Vec<u64>, rows: u32) -> Self {
        let share = f64::from(bitmap::count(&words)) / f64::from(rows);
        Self {
            rule: Rule::Parity { marked: words, stored: SmallVec::new() },
            share: share.min(1.0),
        }
    }

    /// The same set of the segment's `rows` rows, as one bitmap.
    pub(super) fn flatten(self, rows: u32) -> Self {
        let mut words = Hidden::default().live(rows);
        self.refine(0, &mut words);
        Self::marked(words, rows)
    }

    /// Clears the rows that do not match from `mask`, the words from `first_word` on.
    pub(super) fn refine(&self, first_word: usize, mask: &mut [u64]) {
        if mask.len() <= FEW_WORDS {
            self.keep::<FEW_WORDS>(first_word, mask);
        } else if !self.is_constant(true) {
            let batches = mask.chunks_mut(BATCH_WORDS).zip((first_word..).step_by(BATCH_WORDS));
            batches.for_each(|(batch, first)| self.keep::<BATCH_WORDS>(first, batch));
        }
    }

    pub(super) fn contains(&self, row: u32) -> bool {
        let mut mask = [1 << (row % 64)];
        self.keep::<1>(row as usize / 64, &mut mask);
        mask[0] != 0
    }

    /// As [`Self::refine`], for at most `WORDS` words.
    fn keep<const WORDS: usize>(&self, first_word: usize, mask: &mut [u64]) {
        // A rule takes a few nanoseconds for each word.
        freshet_governor::spend(4 * mask.len() as u64);
        let mut room = [0; WORDS];
        let other = &mut room[..mask.len()];
        match &self.rule {
            Rule::Constant(true) => {}
            Rule::Constant(false) => mask.fill(0),
            Rule::Listed(rows) => {
                set_listed(rows, first_word, other);
                bitmap::intersect(mask, other);
            }
            Rule::Parity { marked, stored } => {
                stored.iter().for_each(|set| set.flip_in(first_word, other));
                bitmap::flip_all(other, marked.get(first_word..).unwrap_or_default());
                bitmap::intersect(mask, other);
            }
            Rule::Deferred(plan, _) => plan.keep::<WORDS>(first_word, mask),
            Rule::And(parts) => parts.iter().for_each(|it| it.keep::<WORDS>(first_word, mask)),
            Rule::Or(parts) => {
                other.copy_from_slice(mask);
                parts.iter().for_each(|part| part.remove::<WORDS>(first_word, other));
                bitmap::subtract(mask, other);
            }
            Rule::Not(inner) => inner.remove::<WORDS>(first_word, mask),
        }
    }

    /// Clears the rows that do match.
    fn remove<const WORDS: usize>(&self, first_word: usize, mask: &mut [u64]) {
        let mut room = [0; WORDS];
        let matched = &mut room[..mask.len()];
        matched.copy_from_slice(mask);
        self.keep::<WORDS>(first_word, matched);
        bitmap::subtract(mask, matched);
    }
}

/// Sets those of the ascending `rows` that are in `mask`, the words from `first_word` on.
fn set_listed(rows: &[u32], first_word: usize, mask: &mut [u64]) {
    let (first_row, length) = (first_word as u32 * 64, mask.len() * 64);
    rows[rows.partition_point(|row| *row < first_row)..]
        .iter()
        .map(|row| row - first_row)
        .take_while(|row| (*row as usize) < length)
        .for_each(|row| bitmap::set(mask, row));
}
