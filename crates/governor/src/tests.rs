use std::cell::Cell;
use std::time::Duration;

use super::*;

const MIB: u64 = 1 << 20;
const MILLISECOND: u64 = 1_000_000;

/// Takes reservations of `bytes` until one is refused.
fn fill(governor: &Governor, tenant: u64, bytes: u64) -> Vec<Reservation> {
    let take = || {
        let reservation = governor.reserve(Pool::Backlogs, Tenant(tenant));
        reservation.grow(bytes).ok().map(|()| reservation)
    };
    std::iter::from_fn(take).collect()
}

#[test]
fn however_many_keys_are_greedy_the_next_finds_room() {
    let governor = Governor::new(0, 1024 * MIB);
    let greedy = [1, 2, 3].map(|tenant| fill(&governor, tenant, 2 * MIB));
    assert_eq!(greedy.each_ref().map(|taken| 2 * taken.len()), [768, 192, 48]);
    assert!(!fill(&governor, 4, 2 * MIB).is_empty());
    drop(greedy);
    assert_eq!(governor.held_bytes(Pool::Backlogs), 0);
}

#[test]
fn a_key_whose_large_reservations_are_refused_still_gets_small_ones() {
    let governor = Governor::new(0, 64 * MIB);
    let _large = fill(&governor, 1, 2 * MIB);
    assert_eq!(fill(&governor, 1, MIB).len(), 12);
}

#[test]
fn what_could_never_fit_is_told_apart_from_what_does_not_fit_now() {
    let governor = Governor::new(0, 64 * MIB);
    let _others = fill(&governor, 1, 2 * MIB);
    let reservation = governor.reserve(Pool::Backlogs, Tenant(2));
    assert_eq!(reservation.grow(48 * MIB), Err(Refusal::NotNow));
    assert_eq!(reservation.grow(49 * MIB), Err(Refusal::Never { limit_bytes: 48 * MIB }));
}

#[test]
fn a_process_that_is_short_of_memory_serves_only_small_requests() {
    let governor = Governor::new(1024 * MIB, 0);
    governor.set_short(true);
    let reservation = governor.reserve(Pool::Requests, Tenant(1));
    assert_eq!([MIB, MIB].map(|more| reservation.grow(more)), [Ok(()), Err(Refusal::NotNow)]);
}

#[test]
fn work_is_charged_what_it_holds_and_is_stopped_before_it_holds_too_much() {
    let governor = Governor::new(64 * MIB, 0);
    let reservation = governor.reserve(Pool::Requests, Tenant(1));
    assert_eq!(reservation.cover(|| (0..10).for_each(|_| hold(100))), Ok(()));
    assert_eq!((reservation.bytes(), governor.held_bytes(Pool::Requests)), (1000, 0));

    let mut held_mib = 0;
    let greedy = reservation.cover(|| {
        while held_mib < 100 {
            hold(MIB);
            held_mib += 1;
        }
    });
    assert_eq!((greedy, held_mib), (Err(Refusal::Never { limit_bytes: 48 * MIB }), 47));
    drop(reservation);
    assert_eq!(governor.held_bytes(Pool::Requests), 0);
}

#[test]
fn an_interruption_ends_at_the_supervisor_that_asked_for_it() {
    let steps = Cell::new(0);
    let work = || {
        while steps.replace(steps.get() + 1) < 100 {
            spend(MILLISECOND);
        }
    };
    let inner = || catch_panic(|| supervise(|| false, work)).is_ok();
    assert_eq!((supervise(|| steps.get() == 5, inner), steps.get()), (None, 5));
    assert_eq!(supervise(|| false, || supervise(|| true, work)), Some(None));
    assert!(catch_panic(|| supervise(|| false, || panic!("a bug"))).is_err());
}

#[test]
fn a_bounded_attempt_obeys_its_own_terms_and_no_others() {
    let attempt = |nanos, bytes| {
        let work = || {
            spend(nanos);
            hold(bytes);
        };
        supervise(|| true, || within(Duration::from_millis(2), MIB, work).is_some())
    };
    assert_eq!(attempt(MILLISECOND, MIB), Some(true));
    assert_eq!([attempt(3 * MILLISECOND, 0), attempt(0, MIB + 1)], [Some(false); 2]);
}

#[test]
fn while_memory_is_tight_only_keys_with_small_backlogs_can_add_to_them() {
    let governor = Governor::new(0, 1024 * MIB);
    let greedy = governor.reserve(Pool::Backlogs, Tenant(1));
    greedy.grow(200 * MIB).unwrap();
    governor.set_tight(true);
    assert_eq!(greedy.grow(1), Err(Refusal::NotNow));
    assert_eq!(fill(&governor, 2, 2 * MIB).len(), 65);
}

#[test]
fn a_load_gives_way_only_if_waiting_can_bring_it_memory() {
    let governor = Governor::new(1 << 30, 1 << 30);
    let mut loads = [(); 3].map(|()| governor.begin_load());
    assert!(!loads.iter_mut().any(|load| load.gives_way()));
    governor.set_tight(true);
    assert_eq!(loads.each_mut().map(|load| load.gives_way()), [true, true, false]);
    let mut later = governor.begin_load();
    assert!(!later.gives_way());
    governor.set_short(true);
    assert!(later.gives_way());
    let backlog = governor.reserve(Pool::Backlogs, Tenant::NOBODY);
    backlog.force(1 << 29);
    assert!(loads[2].gives_way());
    drop((loads, backlog));
    assert!(!governor.begin_load().gives_way());
}

#[test]
fn a_key_that_overfills_the_pool_of_receipts_shuts_no_modest_key_out() {
    let governor = Governor::new(1 << 30, 128 << 20);
    let [greedy, modest] = [1, 2].map(|key| governor.reserve(Pool::Receipts, Tenant(key)));
    modest.force(1_000);
    greedy.force(65 << 20);
    assert!(greedy.check(0).is_err());
    assert!(modest.check(0).is_ok());
    modest.force(2 << 20);
    assert!(modest.check(0).is_err());
}

#[test]
fn a_key_that_overfills_the_pool_of_backlogs_shuts_no_modest_key_out() {
    let governor = Governor::new(0, 256 * MIB);
    let greedy = governor.reserve(Pool::Backlogs, Tenant(1));
    greedy.force(400 * MIB);
    assert!(greedy.check(1).is_err());
    assert_eq!(fill(&governor, 2, MIB).len(), 4);
    governor.set_short(true);
    assert!(fill(&governor, 2, MIB).is_empty());
}

#[test]
fn many_modest_keys_take_the_backlogs_only_a_little_past_their_pool() {
    for (greedy_bytes, most_bytes) in [(0, 256 * MIB), (400 * MIB, (400 + 64) * MIB)] {
        let governor = Governor::new(0, 256 * MIB);
        let greedy = governor.reserve(Pool::Backlogs, Tenant(1));
        greedy.force(greedy_bytes);
        let _modest = Vec::from_iter((2..300).map(|key| {
            let memory = governor.reserve(Pool::Backlogs, Tenant(key));
            (memory.grow(2 * MIB), memory)
        }));
        assert!(governor.held_bytes(Pool::Backlogs) <= most_bytes);
    }
}

/// A new owner must keep every receipt, however many it inherits.
#[test]
fn receipts_that_one_key_inherits_leave_another_room_for_a_thirtieth_of_the_pool() {
    let governor = Governor::new(1 << 30, 128 << 20);
    let [heir, other] = [1, 2].map(|key| governor.reserve(Pool::Receipts, Tenant(key)));
    other.force(2 << 20);
    assert!(other.check(0).is_ok());
    heir.inherit(65 << 20);
    assert!(other.check(0).is_ok());
}

#[test]
fn keys_gain_no_endless_room_by_having_their_receipts_inherited_again_and_again() {
    for (keys, most_pools) in [(1, 1), (8, 3)] {
        let governor = Governor::new(1 << 30, 128 << 20);
        let heirs =
            Vec::from_iter((1..=keys).map(|it| governor.reserve(Pool::Receipts, Tenant(it))));
        for heir in heirs.iter().cycle().take(40) {
            while heir.grow(1 << 20).is_ok() {}
            let bytes = heir.bytes();
            heir.shrink(bytes);
            heir.inherit(bytes);
        }
        let held_bytes: u64 = heirs.iter().map(Reservation::bytes).sum();
        // Each key may also have a 64th of the pool, whatever the others hold.
        assert!(held_bytes <= (most_pools * 64 + keys) << 20, "{keys} keys hold {held_bytes}");
    }
}

#[test]
fn inherited_receipts_count_for_everybody_while_memory_is_tight_and_leave_no_room_behind() {
    let governor = Governor::new(1 << 30, 128 << 20);
    let [heir, other] = [1, 2].map(|key| governor.reserve(Pool::Receipts, Tenant(key)));
    heir.inherit(65 << 20);
    assert!(other.grow(40 << 20).is_ok() && other.check(9 << 20).is_err());
    assert!(heir.check(0).is_err());
    governor.set_tight(true);
    assert!(other.check(0).is_err());
    governor.set_tight(false);
    heir.force(20 << 20);
    heir.shrink(65 << 20);
    assert!(other.check(0).is_err(), "what is left was not inherited");
    drop(heir);
    assert!(other.check(0).is_ok());
}

#[test]
fn a_backlog_is_not_found_too_large_for_memory_that_requests_hold() {
    let governor = Governor::new(8 << 20, 8 << 20);
    let gauge = Gauge { resident_bytes: || Some(900), crowded_limit_bytes: 800, limit_bytes: 1000 };
    governor.set_gauge(gauge);
    let lack = || governor.begin_step(StepCost { likely_bytes: 200, most_bytes: 200 }).err();
    let requests = governor.reserve(Pool::Requests, Tenant(1));
    requests.grow(2 << 20).unwrap();
    assert_eq!(lack(), Some(Lack::OtherBacklogs));
    drop(requests);
    assert_eq!(lack(), Some(Lack::Memory));
}
