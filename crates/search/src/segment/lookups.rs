//! Looks ids up in segments, to learn which rows are hidden and which tombstones are still needed.
//!
//! A few thousand scattered ids lead to every page of a namespace's ids, which may be larger than memory.
//! The entry that has them is in the log by then, and cannot be refused. So the work keeps its place
//! between rounds, asks for one window of blocks at a time, and lets go of those that it is done with.

use std::mem::take;

use freshet_format::{Damaged, ReadError, Reader, Round};

use super::{LiveSegment, Segment};
use crate::dictionary::{Dictionary, PAGE_KEYS};
use crate::key::Key;

/// Each id may lead to a page of its own, so this many go a few megabytes beyond a window at most.
const STEP_IDS: usize = 128;
const STEPS_PER_PAGE: usize = PAGE_KEYS / STEP_IDS;

/// What to mark in one segment.
#[derive(Clone, Copy)]
pub(crate) enum Lookup<'a> {
    /// The rows that have these ascending ids.
    Listed(&'a [Key<'a>]),
    /// The rows whose ids a newer segment has in this dictionary.
    Stored(&'a Segment, &'a Dictionary),
    /// The ordinals of the tombstones whose ids this older segment holds.
    TombstonesHeldBy(&'a Segment),
}

impl<'a> Lookup<'a> {
    /// For the rows whose ids `newer` holds or deletes.
    pub fn under(newer: &'a Segment) -> [Self; 2] {
        [&newer.ids().dictionary, newer.tombstones()].map(|ids| Self::Stored(newer, ids))
    }

    /// It takes none if the ids that are sought all lie to one side of those that are held. So it is
    /// with most pairs of segments, if ids count up or begin with a time.
    fn steps(self, target: &Segment) -> Result<usize, Damaged> {
        let of_stored = |ids: &Dictionary| ids.pages.len() * STEPS_PER_PAGE;
        let (steps, sought, holder) = match self {
            Self::Listed(ids) => {
                let extent = ids.first().zip(ids.last()).map(|(first, last)| [*first, *last]);
                (ids.len().div_ceil(STEP_IDS), extent, target)
            }
            Self::Stored(_, ids) => (of_stored(ids), ids.extent()?, target),
            Self::TombstonesHeldBy(older) => {
                (of_stored(target.tombstones()), target.tombstones().extent()?, older)
            }
        };
        let extents = sought.zip(holder.ids().dictionary.extent()?);
        let may_meet =
            extents.is_some_and(|([first, last], [low, high])| first <= high && low <= last);
        Ok(if may_meet { steps } else { 0 })
    }

    fn lacks_its_ids(self, step: usize, reader: &Reader) -> bool {
        let Self::Stored(newer, ids) = self else { return false };
        matches!(reader.find(newer.info().contents, ids.pages[step / STEPS_PER_PAGE]), Ok(None))
    }

    /// A step may be taken any number of times.
    fn take_step(
        self,
        step: usize,
        target: &mut LiveSegment,
        reader: &Reader,
    ) -> Result<(), ReadError> {
        let segment = &target.segment.clone();
        let (owner, dictionary, holder) = match self {
            Self::Listed(ids) => {
                let ids = &ids[step * STEP_IDS..ids.len().min((step + 1) * STEP_IDS)];
                return segment
                    .ids()
                    .find_ids(ids, segment.through(reader), |_, it| target.hide(it));
            }
            Self::Stored(newer, ids) => (newer, ids, &**segment),
            Self::TombstonesHeldBy(older) => (&**segment, segment.tombstones(), older),
        };
        let (index, first) = (step / STEPS_PER_PAGE, step % STEPS_PER_PAGE * STEP_IDS);
        let block = owner.through(reader).get(dictionary.pages[index])?;
        let page = dictionary.page(index, &block)?;
        let ids = (first..page.keys.len().min(first + STEP_IDS)).map(|it| page.keys.get(it));
        let ids = ids.collect::<Result<Vec<_>, _>>()?;
        holder.ids().find_ids(&ids, holder.through(reader), |place, row| match self {
            Self::TombstonesHeldBy(_) => {
                target.hidden.hide(page.span.start.ordinal + (first + place) as u32);
            }
            _ => target.hide(row),
        })
    }
}

/// How far one change of a snapshot has got with its ids. Give the same one to each of its rounds. Once
/// that change has succeeded, it can serve the next.
pub struct IdLookups {
    window_bytes: u64,
    /// After a round that lacked blocks: each segment's marks, and each look-up's first unfinished step.
    marks: Vec<LiveSegment>,
    next_steps: Vec<usize>,
}

impl IdLookups {
    /// It pins up to about twice `window_bytes`.
    pub const fn within(window_bytes: u64) -> Self {
        Self { window_bytes, marks: Vec::new(), next_steps: Vec::new() }
    }

    /// For a caller that reads no blocks, or starts afresh in every round and so must keep them all.
    pub const fn unbounded() -> Self {
        Self::within(u64::MAX)
    }

    /// Makes each of `lookups` for the one of `targets` that it numbers. Both are the same in every round.
    pub(crate) fn run<'a>(
        &mut self,
        targets: &mut [LiveSegment],
        lookups: impl Iterator<Item = (usize, Lookup<'a>)>,
        reader: &Reader,
    ) -> Result<(), ReadError> {
        let (marks, mut next_steps) = (take(&mut self.marks), take(&mut self.next_steps));
        let is_resumed = !marks.is_empty();
        for (target, marks) in targets.iter_mut().zip(marks) {
            *target = marks;
        }
        let mut room = Room { window_bytes: self.window_bytes, is_full: false, reader };
        let (mut round, mut has_advanced) = (Round::default(), false);
        for (number, (target, lookup)) in lookups.enumerate() {
            let target = &mut targets[target];
            let first = next_steps.get(number).copied().unwrap_or(0);
            let mut next = first;
            for step in first..lookup.steps(&target.segment)? {
                if !round.is_complete() && !room.is_left() {
                    break;
                }
                let is_done = round.attempt(lookup.take_step(step, target, reader))?.is_some();
                if is_done && step == next {
                    next += 1;
                } else if step == next && !is_resumed && lookup.lacks_its_ids(step, reader) {
                    room.want_ids_of(&target.segment);
                }
            }
            has_advanced |= next > first;
            if is_resumed {
                next_steps[number] = next;
            } else if !round.is_complete() {
                // All before the first that lacked a block are finished.
                next_steps.resize(number, usize::MAX);
                next_steps.push(next);
            }
        }
        if round.is_complete() {
            return Ok(());
        }
        self.next_steps = next_steps;
        self.marks = targets.to_vec();
        // Only after progress that is kept, so the work still ends.
        if is_resumed && has_advanced && reader.pinned_bytes() > self.window_bytes / 2 {
            reader.unpin_all();
        }
        round.finish()
    }
}

/// What one round may still ask for.
struct Room<'a> {
    window_bytes: u64,
    is_full: bool,
    reader: &'a Reader,
}

impl Room<'_> {
    fn is_left(&mut self) -> bool {
        if !self.is_full && self.reader.missing_cost() >= self.window_bytes {
            // Many look-ups want the same blocks. The margin keeps them from being sorted at every step.
            self.reader.forget_repeated_blocks();
            self.is_full = self.reader.missing_cost() >= self.window_bytes / 4 * 3;
        }
        !self.is_full
    }

    /// Asks for all the ids of a small `segment` before it is known which are needed, to save a round.
    fn want_ids_of(&mut self, segment: &Segment) {
        let blocks = || segment.ids().lookup_blocks();
        let bytes: u64 = blocks().map(|block| u64::from(block.payload_bytes)).sum();
        if bytes <= self.window_bytes / 2 && self.is_left() {
            segment.through(self.reader).want(blocks());
        }
    }
}
