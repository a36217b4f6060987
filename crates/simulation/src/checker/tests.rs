use std::time::Duration;

use super::*;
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
        let operation = match dice.within(0..=7) {
            0 | 1 => Operation::Write(Batch { upserts: ids, ..batch }),
            2 => Operation::Write(Batch { deletes: ids, ..batch }),
            3 => Operation::Delete,
            7 => Operation::Write(Batch { patches: ids, ..batch }),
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
