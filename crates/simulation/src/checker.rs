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

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use crate::history::Event;
use crate::reference::{Operation, State};

/// After trying this many in all, the history counts as failed: no verdict is never a pass.
const MAX_POSSIBILITIES: usize = 3_000_000;

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Possibility {
    state: State,
    /// Answered operations that have begun, and must take effect before they end.
    owed: BTreeSet<usize>,
    /// Writes of unknown outcome that have begun, and may yet take effect.
    optional: BTreeSet<usize>,
}

/// `Err` describes the first answer that no order of the operations explains.
pub(crate) fn check(events: &[Event]) -> Result<(), String> {
    let mut timeline = Vec::new();
    for (index, event) in events.iter().enumerate() {
        timeline.push((event.began, false, index));
        timeline.extend(event.ended.as_ref().map(|(ended, _)| (*ended, true, index)));
    }
    timeline.sort();
    // The possibilities before each step so far, and the steps that may use unknown writes.
    let (mut trail, mut thorough) = (vec![vec![Possibility::default()]], 0..0);
    let mut budget = MAX_POSSIBILITIES;
    while let Some(&(_, is_ending, index)) = timeline.get(trail.len() - 1) {
        let step = trail.len() - 1;
        let mut next = trail[step].clone();
        match is_ending {
            true => next = force(events, next, index, thorough.contains(&step), &mut budget)?,
            false => next.iter_mut().for_each(|possibility| possibility.begin(events, index)),
        }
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

/// Every way to go on from `possibilities` until operation `due` has just taken effect.
fn force(
    events: &[Event],
    possibilities: Vec<Possibility>,
    due: usize,
    is_thorough: bool,
    budget: &mut usize,
) -> Result<Vec<Possibility>, String> {
    if possibilities.iter().all(|possibility| !possibility.owed.contains(&due)) {
        return Ok(possibilities);
    }
    // Those with the most unknown writes in hand come first, so the dominated are never expanded.
    let mut open: BinaryHeap<_> =
        possibilities.into_iter().map(|it| (it.optional.len(), it)).collect();
    let (mut seen, mut survivors) = (BTreeMap::<_, Vec<BTreeSet<usize>>>::new(), Vec::new());
    while let Some((_, possibility)) = open.pop() {
        let Possibility { state, owed, optional } = possibility.clone();
        let rivals = seen.entry((owed, state)).or_default();
        if rivals.iter().any(|rival| rival.is_superset(&optional)) {
            continue;
        }
        rivals.push(optional);
        if !possibility.owed.contains(&due) {
            survivors.push(possibility);
            continue;
        }
        let is_tried = |&index: &usize| is_thorough || events[index].ended.is_some();
        let steps = possibility
            .writes(events)
            .filter(is_tried)
            .filter_map(|index| possibility.after(events, index));
        open.extend(steps.map(|step| (step.optional.len(), step)));
        let no_verdict = || format!("no verdict: too many orders to try at {}", events[due]);
        *budget = budget.checked_sub(1).ok_or_else(no_verdict)?;
    }
    Ok(survivors)
}

impl Possibility {
    fn begin(&mut self, events: &[Event], index: usize) {
        match events[index].ended {
            Some(_) => self.owed.insert(index),
            None => self.optional.insert(index),
        };
        let is_affected =
            |other: usize| other == index || events[other].operation == Operation::Listed;
        self.place_reads(events, is_affected);
    }

    /// The writes that could take effect next. Of equal unknown ones, any is as good as the first.
    fn writes(&self, events: &[Event]) -> impl Iterator<Item = usize> {
        let is_first = move |&&index: &&usize| {
            self.optional
                .range(..index)
                .all(|&other| events[other].operation != events[index].operation)
        };
        let owed = self.owed.iter().filter(move |&&index| !events[index].operation.is_read());
        owed.chain(self.optional.iter().filter(is_first)).copied()
    }

    /// The possibility in which write `index` takes effect next, if its answer allows that.
    fn after(&self, events: &[Event], index: usize) -> Option<Self> {
        let mut state = self.state.clone();
        let answer = events[index].operation.apply(&mut state);
        match &events[index].ended {
            Some((_, given)) if *given != answer => return None,
            None if state == self.state => return None,
            _ => {}
        }
        let mut next = Self { state, owed: self.owed.clone(), optional: self.optional.clone() };
        next.owed.remove(&index);
        next.optional.remove(&index);
        next.place_reads(events, |_| true);
        Some(next)
    }

    fn place_reads(&mut self, events: &[Event], is_candidate: impl Fn(usize) -> bool) {
        let fits = |&&index: &&usize| is_candidate(index) && self.explains(events, &events[index]);
        for index in self.owed.iter().filter(fits).copied().collect::<Vec<_>>() {
            self.owed.remove(&index);
        }
    }

    /// A listing need only reflect what was acknowledged, so it may be ahead of queries by a
    /// creation or deletion that is still under way.
    fn explains(&self, events: &[Event], Event { operation, ended, .. }: &Event) -> bool {
        let Some((_, given)) = ended.as_ref().filter(|_| operation.is_read()) else { return false };
        let fits_after = |write: Option<usize>| {
            let mut state = self.state.clone();
            write.map(|index| events[index].operation.apply(&mut state));
            operation.apply(&mut state) == *given
        };
        fits_after(None)
            || *operation == Operation::Listed && self.writes(events).map(Some).any(fits_after)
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::history::Moment;
    use crate::reference::{Answer, Batch, Query};
    use crate::world::Dice;

    /// Tries every order, with no shortcut.
    fn is_linearizable(left: &[&Event], state: &State) -> bool {
        let can_be_next = |index: usize| {
            let (event, mut state, mut rest) = (left[index], state.clone(), left.to_vec());
            rest.remove(index);
            let answer = event.operation.apply(&mut state);
            rest.iter().flat_map(|other| &other.ended).all(|(ended, _)| *ended > event.began)
                && event.ended.as_ref().is_none_or(|(_, given)| *given == answer)
                && is_linearizable(&rest, &state)
        };
        left.iter().all(|event| event.ended.is_none()) || (0..left.len()).any(can_be_next)
    }

    /// Answers come from one order, and times are drawn loosely around it, so they may contradict it.
    fn random_history(dice: &Dice) -> Vec<Event> {
        let mut state = None;
        let moment = |sequence| Moment { time: Duration::ZERO, sequence };
        let event = |stamp| {
            let (ids, score) = (vec![dice.within(0..=1)], dice.within(0..=1));
            let batch =
                Batch { stamp, score, only_below: dice.pick(&[None, Some(1)]), ..Batch::default() };
            let operation = match dice.within(0..=6) {
                0 | 1 => Operation::Write(Batch { upserts: ids, ..batch }),
                2 => Operation::Write(Batch { deletes: ids, ..batch }),
                3 => Operation::Delete,
                _ => Operation::Read(Query::All),
            };
            let answer: Answer = operation.apply(&mut state);
            let began = (stamp + dice.within(0..=4)) * 100 + stamp;
            let ended = moment(began + dice.within(0..=3) * 100 + 50);
            let is_known = operation.is_read() || dice.chance(0.7);
            Event { operation, began: moment(began), ended: is_known.then_some((ended, answer)) }
        };
        (0..8).map(event).collect()
    }

    #[test]
    fn a_listing_may_be_ahead_of_queries_but_never_behind_an_acknowledgment() {
        let moment = |sequence| Moment { time: Duration::ZERO, sequence };
        let event = |operation, began, ended, answer| Event {
            operation,
            began: moment(began),
            ended: Some((moment(ended), answer)),
        };
        let copy = Operation::Copy(String::new(), Default::default());
        let with_listing = |began, answer| {
            check(&[
                event(copy.clone(), 10, 20, Answer::Yes),
                event(Operation::Delete, 30, 60, Answer::Yes),
                event(Operation::Exists, 50, 55, Answer::Yes),
                event(Operation::Listed, began, began + 1, answer),
            ])
        };
        assert_eq!(with_listing(40, Answer::Absent), Ok(()));
        assert!(with_listing(25, Answer::Absent).is_err());
        assert!(with_listing(65, Answer::Yes).is_err() && with_listing(5, Answer::Yes).is_err());
    }

    #[test]
    fn the_verdict_is_that_of_trying_every_order() {
        let (dice, mut verdicts) = (Dice::new(0), [0, 0]);
        for _ in 0..5_000 {
            let events = random_history(&dice);
            let expected = is_linearizable(&events.iter().collect::<Vec<_>>(), &None);
            assert_eq!(check(&events).is_ok(), expected, "{events:#?}");
            verdicts[usize::from(expected)] += 1;
        }
        assert!(verdicts.iter().all(|&count| count > 500), "{verdicts:?}");
    }
}
