//! Decides whether one namespace's history is linearizable.
//!
//! It walks the history in time order, keeping every *possibility*: a state, and the begun
//! operations that have not taken effect in it. An operation is placed only when an ending forces
//! that (Lowe's just-in-time linearization), which loses no ordering. Two shortcuts keep the set
//! small and lose none either: a read is placed as soon as it fits, since it changes nothing; and a
//! possibility is dropped if another differs only in still having more unknown writes in hand.
//!
//! Unknown writes multiply the orders, so they are left out until an answer cannot be explained.
//! The walk then goes back over a stretch that doubles until it is, or covers the whole history.
//! Rows name the write that made them, which rules out most orders early: see [`Sightings`].

mod sightings;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use self::sightings::Sightings;
use crate::history::{Event, Moment};
use crate::reference::{Answer, Operation, State};

/// After trying this many in all, the history counts as failed: no verdict is never a pass.
const MAX_POSSIBILITIES: usize = 3_000_000;

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Possibility {
    state: State,
    /// What the last deletion took, until the name is used again or purged.
    deleted: State,
    /// Operations that have begun, and must take effect by their deadlines.
    owed: BTreeSet<usize>,
    /// Writes of unknown outcome that have begun, and may yet take effect.
    optional: BTreeSet<usize>,
    /// A listing has shown a creation or deletion that queries have yet to see. The head is saved
    /// by then, so that must be the next change, and must come.
    is_foretold: bool,
}

/// `Err` describes the first answer that no order of the operations explains.
pub(crate) fn check(events: &[Event]) -> Result<(), String> {
    let (sightings, mut timeline) = (Sightings::of(events), Vec::new());
    for (index, event) in events.iter().enumerate() {
        timeline.push((event.began, false, index));
        timeline.extend(sightings.deadline(events, index).map(|deadline| (deadline, true, index)));
    }
    timeline.sort();
    // The possibilities before each step so far, and the steps that may use unknown writes.
    let (mut trail, mut thorough) = (vec![vec![Possibility::default()]], 0..0);
    let mut budget = MAX_POSSIBILITIES;
    while let Some(&(now, is_ending, index)) = timeline.get(trail.len() - 1) {
        let step = trail.len() - 1;
        let mut next = trail[step].clone();
        if is_ending {
            let is_thorough = thorough.contains(&step);
            next = Step { events, sightings: &sightings, now, is_thorough }.force(
                next,
                index,
                &mut budget,
            )?;
        } else {
            let is_owed = sightings.deadline(events, index).is_some();
            next.iter_mut().for_each(|possibility| possibility.begin(events, index, is_owed));
        }
        next.retain(|possibility| !possibility.is_foretold || trail.len() < timeline.len());
        if !next.is_empty() {
            trail.push(next);
            continue;
        }
        thorough = match thorough.contains(&step) {
            false => step..step + 1,
            true if thorough.start == 0 => return Err(explain(events, &trail[step][0], index)),
            true => thorough.start.saturating_sub(thorough.len())..thorough.end,
        };
        trail.truncate(thorough.start + 1);
    }
    Ok(())
}

struct Step<'a> {
    events: &'a [Event],
    sightings: &'a Sightings,
    now: Moment,
    /// Whether to try the unknown writes that nobody saw.
    is_thorough: bool,
}

impl Step<'_> {
    /// Every way to go on from `possibilities` until operation `due` has just taken effect.
    fn force(
        &self,
        possibilities: Vec<Possibility>,
        due: usize,
        budget: &mut usize,
    ) -> Result<Vec<Possibility>, String> {
        let events = self.events;
        if possibilities.iter().all(|possibility| !possibility.owed.contains(&due)) {
            return Ok(possibilities);
        }
        // Those with the most unknown writes in hand come first, so the dominated are never expanded.
        let mut open: BinaryHeap<_> =
            possibilities.into_iter().map(|it| (it.optional.len(), it)).collect();
        let (mut seen, mut survivors) = (BTreeMap::<_, Vec<BTreeSet<usize>>>::new(), Vec::new());
        while let Some((_, possibility)) = open.pop() {
            let Possibility { state, deleted, owed, optional, is_foretold } = possibility.clone();
            let rivals = seen.entry((owed, state, deleted, is_foretold)).or_default();
            if rivals.iter().any(|rival| rival.is_superset(&optional)) {
                continue;
            }
            rivals.push(optional);
            if !possibility.owed.contains(&due) {
                survivors.push(possibility);
                continue;
            }
            let is_tried = |index: &usize| self.is_thorough || possibility.owed.contains(index);
            let writes = possibility.writes(events).filter(is_tried);
            let mut steps: Vec<_> = writes.filter_map(|it| possibility.after(events, it)).collect();
            if steps.iter().any(|step| step.state.is_some() != possibility.state.is_some()) {
                steps.extend(possibility.foretelling(events));
            }
            if !self.sightings.may_undelete {
                steps.iter_mut().for_each(|next| next.deleted = None);
            }
            steps.retain(|next| !self.loses_a_row(&possibility, next));
            let no_verdict = || format!("no verdict: too many orders to try at {}", events[due]);
            *budget = budget.checked_sub(steps.len()).ok_or_else(no_verdict)?;
            open.extend(steps.into_iter().map(|step| (step.optional.len(), step)));
        }
        Ok(survivors)
    }

    /// Whether going from `before` to `after` replaces a row that a read has yet to see.
    fn loses_a_row(&self, before: &Possibility, after: &Possibility) -> bool {
        let kept = after.state.as_ref().or(after.deleted.as_ref());
        let is_kept = |id, row| kept.is_some_and(|it| it.rows.get(id) == Some(row));
        let rows =
            before.state.iter().chain(&before.deleted).flat_map(|contents| contents.rows.iter());
        let mut readers = rows
            .filter(|(id, row)| !is_kept(*id, *row))
            .flat_map(|(&id, &row)| self.sightings.readers(id, row));
        readers.any(|reader| self.events[*reader].began > self.now || after.owed.contains(reader))
    }
}

impl Possibility {
    fn begin(&mut self, events: &[Event], index: usize, is_owed: bool) {
        match is_owed {
            true => self.owed.insert(index),
            false => self.optional.insert(index),
        };
        self.place_reads(events, |other| other == index);
    }

    /// The writes that could take effect next. Of equal unknown ones, any is as good as the first.
    fn writes(&self, events: &[Event]) -> impl Iterator<Item = usize> {
        let is_first = move |&&index: &&usize| {
            let (event, mut earlier) = (&events[index], self.optional.range(..index));
            !earlier.any(|&other| match (event.numbered, events[other].numbered) {
                (None, None) => {
                    events[other].operation == event.operation
                        && !self.is_beyond_a_horizon(events, other)
                }
                // Attempts at different requests are not alike: different resends rule them out.
                _ => event.is_resend_of(&events[other]),
            })
        };
        let owed = self.owed.iter().filter(move |&&index| !events[index].operation.is_read());
        owed.chain(self.optional.iter().filter(is_first)).copied()
    }

    /// Whether a read that is still owed must precede write `index`.
    fn is_beyond_a_horizon(&self, events: &[Event], index: usize) -> bool {
        self.owed.iter().filter_map(|&read| events[read].horizon).any(|it| it < events[index].began)
    }

    /// The possibility in which write `index` takes effect next, if its answer allows that.
    fn after(&self, events: &[Event], index: usize) -> Option<Self> {
        let (state, deleted, answer) = self.outcome_of(&events[index]);
        match &events[index].ended {
            Some((_, given)) if *given != answer => return None,
            None if state == self.state => return None,
            _ => {}
        }
        let is_foretold = self.is_foretold && state.is_some() == self.state.is_some();
        if (is_foretold || self.is_beyond_a_horizon(events, index)) && state != self.state {
            return None;
        }
        let mut next = Self { state, deleted, is_foretold, ..self.clone() };
        next.owed.remove(&index);
        next.optional.remove(&index);
        // An abandoned attempt may take effect before its resend, but never after.
        next.optional.retain(|&other| !events[index].is_resend_of(&events[other]));
        next.place_reads(events, |_| true);
        Some(next)
    }

    /// The state after `event`, what can then be undeleted, and the answer.
    fn outcome_of(&self, Event { operation, ended, .. }: &Event) -> (State, State, Answer) {
        // Whether it may be too late depends on the time, so the workload judges that.
        let is_too_late = matches!(ended, Some((_, Answer::Absent)));
        if *operation == Operation::Undelete && self.deleted.is_some() && !is_too_late {
            return (self.deleted.clone(), None, Answer::Yes);
        }
        let mut state = self.state.clone();
        let answer = operation.apply(&mut state);
        let is_kept = state.is_none() && *operation != Operation::Purge;
        (state, self.state.clone().or(self.deleted.clone()).filter(|_| is_kept), answer)
    }

    /// The possibility in which the listings that do not fit yet are ahead of the queries.
    fn foretelling(&self, events: &[Event]) -> Option<Self> {
        let mut next = Self { is_foretold: true, ..self.clone() };
        next.owed.retain(|&index| events[index].operation != Operation::Listed);
        (next.owed.len() < self.owed.len()).then_some(next)
    }

    fn place_reads(&mut self, events: &[Event], is_candidate: impl Fn(usize) -> bool) {
        let fits = |Event { operation, ended, .. }: &Event| {
            let is_given = |(_, given): &(_, _)| operation.allows(&self.state, given);
            operation.is_read() && ended.as_ref().is_some_and(is_given)
        };
        self.owed.retain(|&index| !(is_candidate(index) && fits(&events[index])));
    }
}

fn explain(events: &[Event], example: &Possibility, due: usize) -> String {
    let expected = events[due].operation.apply(&mut example.state.clone());
    let mut text = format!("not linearizable: {}\n  one state gives {expected:?}", events[due]);
    for &index in example.owed.iter().chain(&example.optional) {
        if index != due && !events[index].operation.is_read() {
            text += &format!("\n  pending: {}", events[index]);
        }
    }
    text
}
