//! The bucket loses both keys of an entry that was acknowledged ahead of its floor, so only sponsors know of it.

use super::*;

const FLOOR: &str = "floors/tenant";
const NODES: usize = 7;

/// Who is who when the entry has just been lost. The owner's swaps of the floor are held up for good.
struct Cast {
    owner: usize,
    sponsors: Vec<usize>,
}

/// Runs `fault`, after which the loss must be reported.
fn tell_of_a_lost_entry(fault: impl AsyncFn(&Rig, Cast)) {
    for seed in 0..8 {
        let adjust = |plan: &mut Plan| (plan.nodes, plan.indexers, plan.sponsors) = (NODES, 0, 3);
        let told = tell_adjusted(seed, &Objects::new(), adjust, async |rig| {
            rig.fleet.await_sponsors().await;
            rig.append(NAME, 0..1).await;
            // The nodes have stopped improving on their sponsors by then.
            sleep(ms(8_000)).await;
            let owner = rig.fleet.holders(NAME)[0];
            let (_held, floor) =
                (rig.world.hold_floor_swaps(owner, FLOOR), rig.world.storage.read(FLOOR));
            rig.append(NAME, 1..2).await;
            assert_eq!(rig.world.storage.read(FLOOR), floor);
            assert!(rig.replace(&slot(NAME, 1, 1), None).is_some());
            fault(rig, Cast { owner, sponsors: rig.world.sponsors_of(owner).unwrap().0 }).await;
            assert_eq!(rig.rows(NAME).await, Err(500));
        });
        told.unwrap_or_else(|reason| panic!("seed {seed}: {reason}"));
    }
}

fn hold_all_claims(rig: &Rig) -> Vec<impl Sized + use<>> {
    rig.fleet.addresses().map(|it| rig.world.hold_claims(it)).collect()
}

fn hold_all_floor_swaps(rig: &Rig) -> Vec<impl Sized + use<>> {
    rig.fleet.addresses().map(|it| rig.world.hold_floor_swaps(it, FLOOR)).collect()
}

#[test]
fn a_successor_reports_it_though_a_sponsor_has_died_with_the_owner() {
    for victim in 0..3 {
        tell_of_a_lost_entry(async |rig, Cast { owner, sponsors }| {
            [owner, sponsors[victim]].into_iter().for_each(|it| rig.fleet.kill(it));
        });
    }
}

/// The second claim can go only by what the first has recorded.
#[test]
fn sponsors_that_cannot_raise_the_floor_hand_their_marks_to_the_successor() {
    tell_of_a_lost_entry(async |rig, Cast { owner, .. }| {
        let _held = hold_all_floor_swaps(rig);
        rig.fleet.kill(owner);
        assert_eq!(rig.rows(NAME).await, Err(500));
        rig.fleet.replace_all().await;
        assert_eq!(rig.rows(NAME).await, Err(500));
    });
}

#[test]
fn a_claim_that_comes_long_after_the_fence_finds_the_mark_in_the_floor() {
    tell_of_a_lost_entry(async |rig, Cast { owner, .. }| {
        let _unclaimed = hold_all_claims(rig);
        rig.fleet.kill(owner);
        let is_evicted = || rig.world.storage.roster().unwrap().members.len() < NODES;
        rig.world.wait_for(ms(10_000), is_evicted).await.unwrap();
        rig.fleet.await_fences().await;
        rig.kill_all();
        rig.fleet.replace_all().await;
    });
}

#[test]
fn no_sponsor_is_struck_in_the_roster_while_the_floor_lacks_its_mark() {
    tell_of_a_lost_entry(async |rig, Cast { owner, .. }| {
        let held = (hold_all_claims(rig), hold_all_floor_swaps(rig));
        rig.fleet.kill(owner);
        // Evidence of its end has counted by then too.
        sleep(ms(10_000)).await;
        assert_eq!(rig.world.storage.roster().unwrap().unfenced().count(), 1);
        drop(held);
    });
}

#[test]
fn sponsors_raise_the_floor_before_they_stop() {
    tell_of_a_lost_entry(async |rig, Cast { owner, sponsors }| {
        join_all(sponsors.into_iter().map(|it| rig.fleet.stop(it))).await;
        assert_eq!(rig.fleet.holders(NAME), [owner]);
        rig.fleet.replace_all().await;
    });
}

#[test]
fn an_owner_tells_its_marks_to_new_sponsors_before_it_names_them() {
    tell_of_a_lost_entry(async |rig, Cast { owner, sponsors }| {
        sponsors.iter().for_each(|it| rig.fleet.kill(*it));
        let are_new =
            |named: Vec<usize>| named.len() == 3 && !named.iter().any(|it| sponsors.contains(it));
        let are_replaced = || rig.world.sponsors_of(owner).is_some_and(|it| are_new(it.0));
        rig.world.wait_for(ms(20_000), are_replaced).await.unwrap();
        rig.fleet.kill(owner);
    });
}

#[test]
#[should_panic(expected = "known bug marks_die_with_sponsors")]
fn it_is_reported_though_the_owner_and_all_its_sponsors_have_died() {
    tell_of_a_lost_entry(async |rig, _| {
        rig.kill_all();
        rig.fleet.replace_all().await;
        let rows = rig.rows(NAME).await;
        assert!(rows == Err(500), "known bug marks_die_with_sponsors: {rows:?}");
    });
}
