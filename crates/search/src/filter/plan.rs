//! A filter compiled for one segment. It holds all the data it needs, so evaluating cannot fail.
//!
//! Evaluation *refines* a mask of some of the segment's words: it clears the rows that do not
//! match. So stored bitmaps are read only where a search looks.

use crate::bitmap;
use crate::segment::bitmap::LoadedBitmap;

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
        stored: Vec<LoadedBitmap>,
    },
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

    /// A short ascending list that holds every match, and the plans that a match also passes.
    pub(super) fn shortlist(&self) -> Option<(&[u32], &[Plan])> {
        match &self.rule {
            Rule::Constant(false) => Some((&[], &[])),
            Rule::Listed(rows) => Some((rows, &[])),
            Rule::And(parts) => match &parts[0].rule {
                Rule::Listed(rows) => Some((rows, &parts[1..])),
                _ => None,
            },
            _ => None,
        }
    }

    pub(super) fn contains(&self, row: u32) -> bool {
        let mut mask = [1 << (row % 64)];
        self.refine::<1>(row as usize / 64, &mut mask);
        mask[0] != 0
    }

    /// Clears the rows that do not match from `mask`: at most `WORDS` words, from `first_word` on.
    pub(super) fn refine<const WORDS: usize>(&self, first_word: usize, mask: &mut [u64]) {
        let mut room = [0; WORDS];
        let other = &mut room[..mask.len()];
        match &self.rule {
            Rule::Constant(true) => {}
            Rule::Constant(false) => mask.fill(0),
            Rule::Listed(rows) => {
                let first_row = first_word as u32 * 64;
                rows[rows.partition_point(|row| *row < first_row)..]
                    .iter()
                    .map(|row| row - first_row)
                    .take_while(|row| (*row as usize) < mask.len() * 64)
                    .for_each(|row| bitmap::set(other, row));
                bitmap::intersect(mask, other);
            }
            Rule::Parity { marked, stored } => {
                stored.iter().for_each(|set| set.flip_in(first_word, other));
                bitmap::flip_all(other, marked.get(first_word..).unwrap_or_default());
                bitmap::intersect(mask, other);
            }
            Rule::And(parts) => parts.iter().for_each(|it| it.refine::<WORDS>(first_word, mask)),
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
        self.refine::<WORDS>(first_word, matched);
        bitmap::subtract(mask, matched);
    }
}
