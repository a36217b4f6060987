use freshet_format::Unknown;

use super::table::PLACES;
use super::*;
use crate::RosterVersion;

const fn process(token: u64) -> Incarnation {
    Incarnation { admitted: RosterVersion(token), token }
}

const NODE: Incarnation = process(1);
const SPONSORS: [Incarnation; 3] = [process(2), process(3), process(4)];

fn mark(namespace: usize, slot: u64) -> Mark {
    Mark { namespace: Name::new(&format!("n{namespace}")).unwrap(), end: (1, slot) }
}

fn owner() -> Marks {
    Marks { me: Some(NODE), ..Marks::default() }
}

/// Gives how many notes the call carried.
fn call(owner: &mut Marks, sponsor: Incarnation, held: &mut Marks) -> usize {
    let (notes, serial) = owner.news_for(NODE, sponsor);
    let count = notes.len();
    held.hold(NODE, notes);
    owner.on_told(NODE, sponsor, serial);
    count
}

fn raise_all(marks: &mut Marks) {
    let due = Vec::from_iter(marks.due().map(|(node, note)| (node, note.clone())));
    due.iter().for_each(|(node, note)| marks.on_raised(*node, note));
}

#[test]
fn a_roll_call_carries_only_what_its_sponsor_lacks() {
    let (mut owner, mut held) = (owner(), Marks::default());
    for slot in 1..=3 {
        owner.put(NODE, mark(0, slot));
    }
    owner.put(NODE, mark(1, 1));
    assert_eq!([0; 2].map(|_| call(&mut owner, SPONSORS[0], &mut held)), [2, 0]);
    owner.settle(&mark(0, 2));
    owner.settle(&mark(1, 1));
    assert_eq!(call(&mut owner, SPONSORS[0], &mut held), 1);
    let ends = [0, 1].map(|it| held.unsettled_end(NODE, &mark(it, 0).namespace));
    assert_eq!(ends, [Some((1, 3)), None]);
    assert_eq!(held.last_end(NODE, &mark(1, 0).namespace), Some((1, 1)));
}

#[test]
fn a_call_that_comes_late_takes_no_mark_back() {
    let (mut owner, mut held) = (owner(), Marks::default());
    owner.put(NODE, mark(0, 1));
    owner.settle(&mark(0, 1));
    let (late, _) = owner.news_for(NODE, SPONSORS[0]);
    owner.put(NODE, mark(0, 2));
    call(&mut owner, SPONSORS[0], &mut held);
    held.hold(NODE, late);
    assert_eq!(held.unsettled_end(NODE, &mark(0, 0).namespace), Some((1, 2)));
}

#[test]
fn only_a_settled_mark_gives_up_its_place_and_no_sponsor_holds_more() {
    let (mut owner, mut held) = (owner(), Marks::default());
    assert!((0..PLACES).all(|it| owner.put(NODE, mark(it, 1)).is_some()));
    call(&mut owner, SPONSORS[0], &mut held);
    assert_eq!(owner.put(NODE, mark(PLACES, 1)), None);
    for next in PLACES..3 * PLACES {
        owner.settle(&mark(next - 1, 1));
        assert!(owner.put(NODE, mark(next, 1)).is_some());
    }
    assert_eq!(call(&mut owner, SPONSORS[0], &mut held), 1);
    assert_eq!(held.hand_over(NODE).len(), PLACES);
    assert_eq!(held.unsettled_end(NODE, &mark(0, 0).namespace), Some((1, 1)));
}

#[test]
fn a_word_reaches_the_roster_only_once_the_floors_have_the_marks_that_came_with_it() {
    let (mut owner, mut held, mut claimant) = (owner(), Marks::default(), Marks::default());
    owner.put(NODE, mark(0, 1));
    call(&mut owner, SPONSORS[0], &mut held);
    claimant.take_over(NODE, held.hand_over(NODE));
    let changes = [Change::Strike { node: NODE, sponsor: SPONSORS[0] }, Change::Ended(SPONSORS[0])];
    for marks in [&mut held, &mut claimant] {
        assert!(!changes.iter().any(|it| marks.allows(it)));
        raise_all(marks);
        assert!(changes.iter().all(|it| marks.allows(it)));
    }
}

#[test]
fn other_sponsors_are_named_only_once_they_or_the_floors_have_what_writes_rest_on() {
    let (sponsors, unknown) = (vec![SPONSORS[1], SPONSORS[2], process(5)], Unknown::NONE);
    let change =
        Change::Sponsor(Sponsorship { node: NODE, revision: 2, quorum: 2, sponsors, unknown });
    let remedies: [fn(&mut Marks); 2] =
        [|it| it.settle(&mark(0, 1)), |it| _ = call(it, process(5), &mut Marks::default())];
    for remedy in remedies {
        let mut owner = owner();
        let serial = owner.put(NODE, mark(0, 1)).unwrap();
        for sponsor in &SPONSORS[..2] {
            assert!(!owner.rely_on((NODE, serial), SPONSORS.into_iter(), 2));
            call(&mut owner, *sponsor, &mut Marks::default());
        }
        assert!(owner.rely_on((NODE, serial), SPONSORS.into_iter(), 2));
        assert!(!owner.allows(&change) && owner.take_nominees().is_some());
        remedy(&mut owner);
        assert!(owner.allows(&change));
    }
}
