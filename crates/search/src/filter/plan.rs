//! A filter compiled for one segment. It holds all the data it needs, so evaluating cannot fail.
//!
//! Evaluation *refines* a mask: it clears the rows that do not match, and skips groups in which
//! none is left. So the later parts of an `And` are read only where the earlier ones matched.

use std::ops::RangeInclusive;

use crate::bitmap::{self, EMPTY_GROUP, GROUP_ROWS, GROUP_WORDS, Group};
use crate::segment::slices::LoadedSlices;

/// The most groups refined in one call, which bounds the masks kept on the stack.
pub(super) const BATCH_GROUPS: usize = 16;

pub(crate) struct Plan {
    pub(super) step: Step,
    /// The share of rows that match: exact for one test, and assuming independence beyond that.
    pub(super) share: f64,
}

pub(super) enum Step {
    Constant(bool),
    /// Ascending rows.
    Listed(Vec<u32>),
    /// A bitmap of whole groups.
    Marked(Vec<u64>),
    /// The rows whose number is in the range.
    Sliced(LoadedSlices, RangeInclusive<u32>),
    /// Most selective first.
    And(Vec<Plan>),
    /// Least selective first.
    Or(Vec<Plan>),
    Not(Box<Plan>),
}

impl Plan {
    pub(super) const fn constant(value: bool) -> Self {
        Self { step: Step::Constant(value), share: if value { 1.0 } else { 0.0 } }
    }

    pub(super) fn not(self) -> Self {
        match self.step {
            Step::Constant(value) => Self::constant(!value),
            Step::Not(inner) => *inner,
            _ => Self { share: 1.0 - self.share, step: Step::Not(Box::new(self)) },
        }
    }

    pub(super) fn all(mut parts: Vec<Self>) -> Self {
        Self::settle(&mut parts, false).unwrap_or_else(|| {
            parts.sort_by(|left, right| left.share.total_cmp(&right.share));
            Self { share: parts.iter().map(|part| part.share).product(), step: Step::And(parts) }
        })
    }

    pub(super) fn any(mut parts: Vec<Self>) -> Self {
        Self::settle(&mut parts, true).unwrap_or_else(|| {
            parts.sort_by(|left, right| right.share.total_cmp(&left.share));
            let none: f64 = parts.iter().map(|part| 1.0 - part.share).product();
            Self { share: 1.0 - none, step: Step::Or(parts) }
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
        matches!(self.step, Step::Constant(constant) if constant == value)
    }

    /// A short ascending list that holds every match, and the plans that a match also passes.
    pub(super) fn shortlist(&self) -> Option<(&[u32], &[Plan])> {
        match &self.step {
            Step::Constant(false) => Some((&[], &[])),
            Step::Listed(rows) => Some((rows, &[])),
            Step::And(parts) => match &parts[0].step {
                Step::Listed(rows) => Some((rows, &parts[1..])),
                _ => None,
            },
            _ => None,
        }
    }

    pub(super) fn contains(&self, row: u32) -> bool {
        let mut mask = [EMPTY_GROUP];
        bitmap::set(&mut mask[0], row % GROUP_ROWS as u32);
        self.refine(row as usize / GROUP_ROWS, &mut mask);
        !bitmap::is_empty(&mask[0])
    }

    /// Clears the rows that do not match from `masks`, at most [`BATCH_GROUPS`] groups from
    /// `first_group` on.
    pub(super) fn refine(&self, first_group: usize, masks: &mut [Group]) {
        match &self.step {
            Step::Constant(true) => {}
            Step::Constant(false) => masks.fill(EMPTY_GROUP),
            Step::Listed(rows) => keep_listed(rows, first_group, masks),
            Step::Marked(words) => {
                bitmap::intersect(masks.as_flattened_mut(), &words[first_group * GROUP_WORDS..]);
            }
            Step::Sliced(slices, numbers) => slices.refine(numbers, first_group, masks),
            Step::And(parts) => parts.iter().for_each(|part| part.refine(first_group, masks)),
            Step::Or(parts) => {
                let mut unmatched = [EMPTY_GROUP; BATCH_GROUPS];
                let unmatched = copy(masks, &mut unmatched);
                parts.iter().for_each(|part| part.remove(first_group, unmatched));
                bitmap::subtract(masks.as_flattened_mut(), unmatched.as_flattened());
            }
            Step::Not(inner) => inner.remove(first_group, masks),
        }
    }

    /// Clears the rows that do match.
    fn remove(&self, first_group: usize, masks: &mut [Group]) {
        let mut matched = [EMPTY_GROUP; BATCH_GROUPS];
        let matched = copy(masks, &mut matched);
        self.refine(first_group, matched);
        bitmap::subtract(masks.as_flattened_mut(), matched.as_flattened());
    }
}

fn copy<'a>(masks: &[Group], room: &'a mut [Group; BATCH_GROUPS]) -> &'a mut [Group] {
    let copy = &mut room[..masks.len()];
    copy.copy_from_slice(masks);
    copy
}

fn keep_listed(rows: &[u32], first_group: usize, masks: &mut [Group]) {
    let first_row = (first_group * GROUP_ROWS) as u32;
    let mut listed = [0; BATCH_GROUPS * GROUP_WORDS];
    rows[rows.partition_point(|row| *row < first_row)..]
        .iter()
        .map(|row| row - first_row)
        .take_while(|row| (*row as usize) < masks.len() * GROUP_ROWS)
        .for_each(|row| bitmap::set(&mut listed, row));
    bitmap::intersect(masks.as_flattened_mut(), &listed);
}
