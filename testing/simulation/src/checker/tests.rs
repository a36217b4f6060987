use std::time::Duration;

use super::*;
use crate::history::{EarlySight, Numbered};
use crate::reference::Answer;
use crate::reference::{Batch, Query, Row};
use crate::world::Dice;

/// A namespace, and what its deletion took.
type WithDeleted = (State, State);

/// Nothing is undeleted if it `is_too_late`.
fn apply(operation: &Operation, (state, deleted): &mut WithDeleted, is_too_late: bool) -> Answer {
    match operation {
        Operation::Undelete if deleted.is_some() && !is_too_late => {
            *state = deleted.take();
            return Answer::Yes;
        }
        Operation::Delete if state.is_some() => deleted.clone_from(state),
        _ => {}
    }
    let answer = operation.apply(state);
    deleted.take_if(|_| state.is_some() || *operation == Operation::Purge);
    answer
}

/// Tries every order, with no shortcut.
fn is_linearizable(left: &[&Event], state: &WithDeleted) -> bool {
    let can_be_next = |index: usize| {
        let (event, mut state, mut rest) = (left[index], state.clone(), left.to_vec());
        rest.remove(index);
        let is_too_late = matches!(event.ended, Some((_, Answer::Absent)));
        let answer = apply(&event.operation, &mut state, is_too_late);
        rest.retain(|other| !event.is_resend_of(other));
        rest.iter().flat_map(|other| &other.ended).all(|(ended, _)| *ended > event.began)
            && event.ended.as_ref().is_none_or(|(_, given)| *given == answer)
            && is_linearizable(&rest, &state)
    };
    left.iter().all(|event| event.ended.is_none()) || (0..left.len()).any(can_be_next)
}

/// Answers come from one order, and times are drawn loosely around it, so they may contradict it.
fn random_history(dice: &Dice) -> Vec<Event> {
    let mut state = None;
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
        let began = (1 + stamp + dice.within(0..=4)) * 100 + stamp;
        let ended = moment(began + dice.within(0..=3) * 100 + 50);
        let is_known = operation.is_read() || dice.chance(0.7);
        Event::new(operation, moment(began), is_known.then_some((ended, answer)))
    };
    (0..8).map(event).collect()
}

/// As `random_history`, but some writes had up to two earlier attempts, which were abandoned. Each
/// takes effect anywhere in the order or nowhere, so also where it must not: after its resend.
fn random_history_with_resends(dice: &Dice) -> Vec<Event> {
    let mut events = random_history(dice);
    events.truncate(7);
    for request in 0..2 {
        let index = dice.within(0..=events.len() as u64 - 1) as usize;
        if events[index].operation.is_read() || events[index].numbered.is_some() {
            continue;
        }
        let (resend, last) = (events[index].clone(), dice.within(1..=2));
        events[index].numbered = Some(Numbered { request, retry_count: last });
        for retry_count in 0..last {
            let began = resend.began.sequence - (last - retry_count) * 10;
            let numbered = Some(Numbered { request, retry_count });
            let attempt = Event { numbered, ..unknown(resend.operation.clone(), began) };
            events.insert(dice.within(0..=events.len() as u64) as usize, attempt);
        }
    }
    let mut state = None;
    for Event { operation, ended, .. } in &mut events {
        match ended {
            Some((_, answer)) => *answer = operation.apply(&mut state),
            None if dice.chance(0.7) => _ = operation.apply(&mut state),
            None => {}
        }
    }
    events
}

/// As `random_history`, but some operations give way to deletions, their undoing, and purges.
fn random_history_with_undoing(dice: &Dice) -> Vec<Event> {
    use Operation::{Delete, Purge, Undelete};
    let (mut events, mut state) = (random_history(dice), (None, None));
    for (place, Event { operation, ended, .. }) in events.iter_mut().enumerate() {
        if place == 0 {
            *operation = Operation::Write(Batch { stamp: 9, upserts: vec![0], ..Batch::default() });
        } else if dice.chance(0.5) {
            *operation = dice.pick(&[Delete, Delete, Undelete, Undelete, Undelete, Purge]);
        }
        let answer = apply(operation, &mut state, dice.chance(0.1));
        *ended = ended.take().map(|(moment, _)| (moment, answer));
    }
    events
}

fn moment(sequence: u64) -> Moment {
    Moment { time: Duration::ZERO, sequence }
}

fn event(operation: Operation, began: u64, ended: u64, answer: Answer) -> Event {
    Event::new(operation, moment(began), Some((moment(ended), answer)))
}

fn unknown(operation: Operation, began: u64) -> Event {
    Event::new(operation, moment(began), None)
}

fn create(began: u64) -> Event {
    event(Operation::Copy(String::new(), Default::default()), began, began + 1, Answer::Yes)
}

#[test]
fn a_listing_may_be_ahead_of_queries_but_never_behind_an_acknowledgment() {
    let with_listing = |began, answer| {
        check(&[
            create(10),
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
fn a_write_that_never_takes_effect_excuses_no_listing() {
    let ending_with = |answer| {
        check(&[
            create(10),
            unknown(Operation::Delete, 20),
            event(Operation::Listed, 30, 35, Answer::Absent),
            event(Operation::Exists, 40, 45, Answer::Yes),
            event(Operation::Exists, 50, 55, answer),
        ])
    };
    assert!(ending_with(Answer::Absent).is_ok() && ending_with(Answer::Yes).is_err());
}

#[test]
fn an_attempt_may_not_follow_its_retry_even_if_that_found_no_namespace() {
    let remove = Operation::Write(Batch { delete_where: Some(0), ..Batch::default() });
    let upsert = Operation::Write(Batch { upserts: vec![1], ..Batch::default() });
    let numbered = |retry_count, event| Event {
        numbered: Some(Numbered { request: 1, retry_count }),
        ..event
    };
    let created_at = |began| {
        check(&[
            create(began),
            numbered(0, unknown(remove.clone(), 20)),
            numbered(1, event(remove.clone(), 21, 25, Answer::Affected(Default::default()))),
            event(upsert.clone(), 40, 45, Answer::Affected([[1].into(), [].into(), [].into()])),
            event(Operation::Read(Query::All), 50, 55, Answer::Rows(vec![])),
        ])
    };
    assert!(created_at(30).is_err() && created_at(10).is_err());
}

#[test]
fn an_abandoned_attempt_may_take_effect_before_its_resend_but_not_after() {
    let upsert = Operation::Write(Batch { stamp: 1, upserts: vec![1], ..Batch::default() });
    let remove = Operation::Write(Batch { deletes: vec![1], ..Batch::default() });
    let numbered = |retry_count, event| Event {
        numbered: Some(Numbered { request: 1, retry_count }),
        ..event
    };
    let with_resend_at = |began| {
        let upserted = Answer::Affected([[1].into(), [].into(), [].into()]);
        let row =
            Answer::Rows(vec![(1, Row { born: 1, stamp: 1, score: 0, shape: Default::default() })]);
        check(&[
            create(1),
            numbered(0, unknown(upsert.clone(), 10)),
            numbered(1, event(upsert.clone(), began, began + 5, upserted)),
            event(remove.clone(), 30, 35, Answer::Affected(Default::default())),
            event(Operation::Read(Query::All), 40, 45, row),
        ])
    };
    assert!(with_resend_at(50).is_ok() && with_resend_at(20).is_err());
}

#[test]
fn the_verdict_is_that_of_trying_every_order() {
    compare_verdicts(random_history);
}

#[test]
fn the_verdict_on_attempts_resent_without_a_key_is_that_of_trying_every_order() {
    compare_verdicts(random_history_with_resends);
}

#[test]
fn the_verdict_on_undone_or_purged_deletions_is_that_of_trying_every_order() {
    compare_verdicts(random_history_with_undoing);
}

#[test]
fn only_an_undelete_that_may_have_worked_excuses_a_namespace_that_is_back() {
    let is_excused = |between: &[Event]| {
        let before = [create(1), event(Operation::Delete, 10, 15, Answer::Yes)];
        let after = [event(Operation::Exists, 50, 55, Answer::Yes)];
        check(&[&before, between, &after].concat()).is_ok()
    };
    let undelete = |began, answer| event(Operation::Undelete, began, began + 5, answer);
    assert!(is_excused(&[undelete(30, Answer::Yes)]));
    assert!(is_excused(&[unknown(Operation::Undelete, 30)]));
    assert!(!is_excused(&[undelete(30, Answer::Absent)]));
    assert!(!is_excused(&[undelete(60, Answer::Yes)]));
    let purge = event(Operation::Purge, 20, 25, Answer::Yes);
    assert!(!is_excused(&[purge, undelete(30, Answer::Yes)]));
}

fn compare_verdicts(draw_history: fn(&Dice) -> Vec<Event>) {
    let (dice, mut verdicts) = (Dice::new(0), [0, 0]);
    for _ in 0..5_000 {
        let events = draw_history(&dice);
        let expected = is_linearizable(&events.iter().collect::<Vec<_>>(), &(None, None));
        assert_eq!(check(&events).is_ok(), expected, "{events:#?}");
        verdicts[usize::from(expected)] += 1;
    }
    assert!(verdicts.iter().all(|&count| count > 500), "{verdicts:?}");
}

#[test]
fn a_write_of_unknown_outcome_lets_no_backup_show_a_deletion_that_was_sent_after_it() {
    let with_deletion = |deletion| {
        let mut events = vec![create(10), unknown(Operation::SetReadOnly(true), 20), deletion];
        let (began, ended) = (moment(30), moment(40));
        let sight = EarlySight { namespace: String::new(), began, ended, rows: Answer::Absent };
        events.push(sight.as_read(&events));
        events.push(event(Operation::Exists, 42, 43, Answer::Yes));
        check(&events)
    };
    for (sent, may_show) in [(35, true), (50, false)] {
        let answered = event(Operation::Delete, sent, 60, Answer::Yes);
        assert_eq!(with_deletion(answered).is_ok(), may_show);
        assert_eq!(with_deletion(unknown(Operation::Delete, sent)).is_ok(), may_show);
    }
}
