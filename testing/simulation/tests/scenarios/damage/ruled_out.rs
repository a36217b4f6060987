//! Heads that the namespace's own objects show to be old, the guide's repair, and sound namespaces that
//! must not be taken for such.

use freshet_storage::head::HeadSummary;
use freshet_storage::head::claims::MAX_CLAIMS;
use freshet_storage::log::SEAL_BYTES;

use super::*;

pub(super) const HEAD: &str = "heads/tenant";
pub(super) const FLOOR: &str = "floors/tenant";

/// A second owner has logged writes that no segment has, and the head is the first owner's again.
/// Gives the objects as they were under each, and the true rows.
async fn go_back_one_owner(rig: &Rig) -> (Objects, Objects, Rows) {
    rig.write(NAME, &[1, 2, 3], &[]).await;
    rig.index(NAME).await;
    rig.kill_indexer();
    let older = rig.objects();
    rig.restart_node().await;
    rig.append(NAME, 4..7).await;
    let expected = rig.rows(NAME).await;
    rig.kill_all_and_let_requests_land().await;
    let exact = rig.objects();
    rig.replace(HEAD, Some(older[HEAD].clone()));
    (older, exact, expected)
}

/// The old head is believed, since the claim does not see that the second epoch has been begun.
async fn open_with_first_entry_hidden(rig: &Rig) {
    let entry = rig.replace(&slot(NAME, 2, 0), None);
    rig.rows(NAME).await.unwrap();
    rig.replace(&slot(NAME, 2, 0), entry);
}

/// The guide's steps for a head that rules out an object. Gives the objects that were moved out.
pub(super) async fn follow_the_guide(rig: &Rig, exact: &Objects, has_floor: bool) -> Vec<String> {
    assert!(rig.damage().await.iter().any(|it| it.contains("rules out")));
    rig.kill_all_and_let_requests_land().await;
    rig.replace(HEAD, Some(exact[HEAD].clone()));
    rig.replace(FLOOR, has_floor.then(|| exact[FLOOR].clone()));
    let moved = move_out_what_verify_names(rig).await;
    rig.restart_node().await;
    rig.fleet.start(NODE + 1);
    moved
}

pub(super) async fn move_out_what_verify_names(rig: &Rig) -> Vec<String> {
    let mut moved = Vec::new();
    for _ in 0..3 {
        let damage = rig.damage().await;
        let is_named = |key: &String| damage.iter().any(|it| it.contains(key));
        for key in rig.keys("namespaces/").into_iter().filter(is_named) {
            rig.replace(&key, None);
            moved.push(key);
        }
    }
    assert_eq!(rig.damage().await, [""; 0]);
    moved
}

/// The namespace has the `expected` rows, and goes on working through the epochs that the wrong head used.
pub(super) async fn check_repaired(rig: &Rig, expected: Rows) {
    let mut expected = expected.unwrap();
    for id in 100..104 {
        assert_eq!(rig.rows(NAME).await.as_ref(), Ok(&expected));
        rig.write(NAME, &[id], &[]).await;
        expected.as_array_mut().unwrap().push(json!({"id": id, "tenant": NAME}));
        sleep(SWEEPING_TIME).await;
        rig.restart_node().await;
    }
    assert_eq!((rig.rows(NAME).await, rig.damage().await), (Ok(expected), vec![]));
}

#[test]
fn a_later_owners_entries_rule_out_a_head_whose_floor_is_lost() {
    tell_afresh(async |rig| {
        let (_, exact, expected) = go_back_one_owner(rig).await;
        rig.replace(FLOOR, None);
        rig.restart_node().await;
        assert_eq!(rig.rows(NAME).await, Err(500));
        assert_eq!(follow_the_guide(rig, &exact, false).await, [""; 0]);
        check_repaired(rig, expected).await;
    });
}

#[test]
fn a_later_owners_entries_are_not_collected_under_a_head_that_went_back_with_its_floor() {
    for (is_released_first, is_hidden) in [(true, false), (false, false), (false, true)] {
        tell_afresh(async |rig| {
            let (older, exact, expected) = go_back_one_owner(rig).await;
            rig.replace(FLOOR, Some(older[FLOOR].clone()));
            if is_released_first {
                let _unswept = rig.world.refuse_listings(NODE);
                rig.restart_node().await;
                open_with_first_entry_hidden(rig).await;
                rig.fleet.stop(NODE).await;
            }
            // With that entry hidden from the claim, it is a listing that must stop the owner.
            let hidden = is_hidden.then(|| rig.replace(&slot(NAME, 2, 0), None));
            rig.restart_node().await;
            rig.rows(NAME).await.ok();
            hidden.into_iter().for_each(|entry| drop(rig.replace(&slot(NAME, 2, 0), entry)));
            sleep(SWEEPING_TIME).await;
            assert!((0..3).all(|place| rig.world.storage.read(&slot(NAME, 2, place)).is_some()));
            assert_eq!(rig.rows(NAME).await, Err(500));
            follow_the_guide(rig, &exact, true).await;
            check_repaired(rig, expected).await;
        });
    }
}

/// Entries and seals that stayed would damage the epochs that the true head has yet to begin.
#[test]
fn the_guides_repair_removes_all_that_was_written_on_top_of_a_wrong_head() {
    for (owners, has_floor) in [(1, true), (1, false), (3, true), (3, false)] {
        tell_afresh(async |rig| {
            rig.write(NAME, &[1, 2, 3], &[]).await;
            rig.index(NAME).await;
            let older = rig.objects();
            rig.write(NAME, &[4], &[1]).await;
            rig.index(NAME).await;
            let expected = rig.rows(NAME).await;
            rig.kill_all_and_let_requests_land().await;
            let exact = rig.objects();
            for (key, body) in older.into_iter().filter(|(key, _)| key.contains(NAME)) {
                rig.replace(&key, Some(body));
            }
            let unswept = rig.world.refuse_listings(NODE);
            for _ in 0..owners {
                rig.restart_node().await;
                rig.append(NAME, 50..55).await;
            }
            drop(unswept);
            rig.restart_node().await;
            sleep(SWEEPING_TIME).await;
            assert_eq!(rig.rows(NAME).await, Err(500));
            let moved = follow_the_guide(rig, &exact, has_floor).await;
            assert!(moved.iter().all(|key| !exact.contains_key(key)), "{moved:?}");
            check_repaired(rig, expected).await;
        });
    }
}

/// Each owner's objects land again after every later claim, as uploads that were held up would.
#[test]
fn late_objects_of_any_earlier_owner_rule_out_nothing() {
    WITHOUT_AND_WITH_UNDO.into_iter().for_each(land_objects_of_every_owner_late);
}

fn land_objects_of_every_owner_late(undo: fn(&mut Plan)) {
    tell_adjusted(0, &Objects::new(), undo, async |rig| {
        let mut all = Objects::new();
        for id in 0..MAX_CLAIMS as u64 + 4 {
            rig.write(NAME, &[id], &[]).await;
            all.extend(rig.objects());
            match id % 6 {
                0 | 3 => rig.index(NAME).await,
                1 => assert_eq!(rig.delete(NAME).await, 200),
                4 => rig.fleet.stop(NODE).await,
                _ => {}
            }
            all.extend(rig.objects());
            rig.restart_node().await;
            if id % 5 == 0 {
                rig.replace(FLOOR, None);
            }
            for (key, body) in all.iter().filter(|(key, _)| key.starts_with("namespaces/")) {
                if rig.world.storage.read(key).is_none() {
                    rig.replace(key, Some(body.clone()));
                }
            }
            assert_eq!(rig.damage().await, [""; 0]);
            sleep(ms(5_000)).await;
        }
        assert!(rig.rows(NAME).await.is_ok());
    })
    .unwrap();
}

/// Only the true head says that the namespace is read-only. Where the name is started anew, the bucket
/// holds the same as in the next test: a head, its floor, its entry, and another claim's segment.
#[test]
fn a_deletion_through_a_head_that_is_ruled_out_does_not_pass_over_a_hold() {
    for is_started_anew in [true, false] {
        tell_afresh(async |rig| {
            rig.append(NAME, 0..1).await;
            rig.index(NAME).await;
            let older = rig.objects();
            rig.append(NAME, 1..2).await;
            rig.index(NAME).await;
            assert_eq!(rig.set_read_only(NAME, true).await, 200);
            let expected = rig.rows(NAME).await;
            rig.kill_all_and_let_requests_land().await;
            // The older head must open, even if a merge has just had its segment collected.
            for (key, body) in older.iter().filter(|(key, _)| key.contains("/segments/")) {
                rig.replace(key, Some(body.clone()));
            }
            let exact = rig.objects();
            for key in [HEAD, FLOOR, "names/tenant"] {
                rig.replace(key, older.get(key).filter(|_| !is_started_anew).cloned());
            }
            let unswept = rig.world.refuse_listings(NODE);
            rig.restart_node().await;
            rig.append(NAME, 5..6).await;
            drop(unswept);
            rig.restart_node().await;
            sleep(SWEEPING_TIME).await;
            let status = rig.delete(NAME).await;
            rig.restart_node().await;
            sleep(SWEEPING_TIME).await;
            let mut segments = exact.keys().filter(|key| key.contains("/segments/"));
            let is_kept = segments.all(|key| rig.world.storage.read(key).is_some());
            assert_eq!((status, is_kept), (500, true));
            follow_the_guide(rig, &exact, true).await;
            assert_eq!(rig.rows(NAME).await, expected);
        });
    }
}

/// With no marker and no lost node, no sweep comes to help.
async fn restart_unswept(rig: &Rig) {
    rig.keys("chores/").iter().for_each(|marker| drop(rig.replace(marker, None)));
    rig.restart_node().await;
    sleep(ms(5_000)).await;
    rig.fleet.start(NODE + 1);
}

/// The true head has more than the old one, and still needs the old one's log or segment.
#[test]
fn an_owner_that_believes_an_old_head_deletes_nothing_that_the_true_head_needs() {
    for (is_indexed, is_released) in [(false, false), (false, true), (true, false), (true, true)] {
        tell_afresh(async |rig| {
            if !is_indexed {
                rig.kill_indexer();
            }
            rig.write(NAME, &[1, 2, 3], &[]).await;
            if is_indexed {
                rig.index(NAME).await;
            }
            rig.kill_all_and_let_requests_land().await;
            let older = rig.objects();
            // Two owners later, so that the wrong owner's own log meets nothing.
            for id in [None, Some(4)] {
                rig.restart_node().await;
                rig.fleet.await_fences().await;
                rig.rows(NAME).await.unwrap();
                rig.append(NAME, id.map_or(0..0, |id| id..id + 1)).await;
            }
            let expected = rig.rows(NAME).await;
            rig.kill_all_and_let_requests_land().await;
            let exact = rig.objects();
            for key in [HEAD, FLOOR] {
                rig.replace(key, Some(older[key].clone()));
            }
            // The seal of the epoch that the wrong owner begins would stop it.
            rig.replace(&slot(NAME, 2, 0), None);
            let unswept = rig.world.refuse_listings(NODE);
            restart_unswept(rig).await;
            for _ in 0..10 {
                rig.try_write(NAME, &[1, 2, 3], &[], None).await;
                sleep(ms(6_000)).await;
            }
            if is_released {
                rig.fleet.stop(NODE).await;
            }
            let kept = rig.keys("namespaces/");
            drop(unswept);
            let seal = both_keys(2, 0);
            let needed = exact.keys().filter(|key| key.starts_with("namespaces/"));
            let lost = Vec::from_iter(needed.filter(|key| !kept.contains(*key)));
            assert!(lost.iter().all(|key| seal.contains(*key)), "{lost:?}");
            if is_released {
                rig.restart_node().await;
            }
            sleep(SWEEPING_TIME).await;
            assert_eq!(rig.rows(NAME).await, Err(500));
            rig.kill_all_and_let_requests_land().await;
            rig.replace(&slot(NAME, 2, 0), exact.get(&slot(NAME, 2, 0)).cloned());
            follow_the_guide(rig, &exact, true).await;
            check_repaired(rig, expected).await;
        });
    }
}

/// Nothing keeps the collector from listing, and no sweep comes first.
#[test]
fn an_owner_notices_an_old_head_as_soon_as_it_would_delete_what_it_inherited() {
    tell_afresh(async |rig| {
        rig.kill_indexer();
        rig.write(NAME, &[1, 2, 3], &[]).await;
        rig.kill_all_and_let_requests_land().await;
        let older = rig.objects();
        rig.restart_node().await;
        rig.append(NAME, 4..7).await;
        let expected = rig.rows(NAME).await;
        rig.kill_all_and_let_requests_land().await;
        let exact = rig.objects();
        for key in [HEAD, FLOOR] {
            rig.replace(key, Some(older[key].clone()));
        }
        restart_unswept(rig).await;
        // The claim's own listing must not see the later log either.
        let later =
            Objects::from_iter(exact.clone().extract_if(.., |key, _| key.contains("/0000000002/")));
        later.keys().for_each(|key| drop(rig.replace(key, None)));
        rig.rows(NAME).await.unwrap();
        later.into_iter().for_each(|(key, body)| drop(rig.replace(&key, Some(body))));
        sleep(SWEEPING_TIME).await;
        assert!(rig.world.storage.read(&slot(NAME, 1, 0)).is_some(), "the true head needs it");
        assert_eq!(rig.rows(NAME).await, Err(500));
        follow_the_guide(rig, &exact, true).await;
        check_repaired(rig, expected).await;
    });
}

/// The slot holds a later owner's entry, or the seal of one that wrote nothing.
#[test]
fn the_first_slot_of_its_own_epoch_shows_a_claim_that_its_head_and_floor_went_back() {
    for idle_owners in [0, 1] {
        tell_afresh(async |rig| {
            rig.kill_indexer();
            rig.write(NAME, &[1, 2, 3], &[]).await;
            let older = rig.objects();
            for _ in 0..=idle_owners {
                rig.restart_node().await;
                rig.rows(NAME).await.unwrap();
            }
            rig.write(NAME, &[4], &[1]).await;
            let expected = rig.rows(NAME).await;
            rig.kill_all_and_let_requests_land().await;
            let exact = rig.objects();
            for key in [HEAD, FLOOR] {
                rig.replace(key, Some(older[key].clone()));
            }
            let unswept = rig.world.refuse_listings(NODE);
            for _ in 0..2 {
                rig.restart_node().await;
                assert_eq!(rig.rows(NAME).await, Err(500));
            }
            drop(unswept);
            assert_eq!(follow_the_guide(rig, &exact, true).await, [""; 0]);
            check_repaired(rig, expected).await;
        });
    }
}

/// A successor has sealed the epoch by the time that the slow claimant reads its first slot.
#[test]
fn a_successors_seal_in_that_slot_is_no_sign_of_an_old_head() {
    tell(
        |plan| plan.indexers = 0,
        async |client| {
            let (fleet, world) = (&client.fleet, &client.fleet.world);
            let (owner, _) = create(client).await;
            let held = [0, 1, 2].map(|node| world.hold_log_reads(node));
            fleet.kill(owner);
            let attempts = (0..3).filter(|node| *node != owner);
            join_all(attempts.map(|node| client.try_once(node, NAME, READ, ms(4_000)))).await;
            let head = HeadSummary::decode(&world.storage.read(HEAD).unwrap()).unwrap();
            let is_slow =
                |node: &usize| fleet.cluster(*node).is_some_and(|it| it.view().me == head.owner);
            let slow = (0..3).find(is_slow).unwrap();
            let cut = world.sever(Place::Process(slow), Place::Processes);
            let unseen = world.refuse_roster_swaps(slow);
            let held = held.into_iter().nth(slow);
            fleet.start(owner);
            let write = upsert(client, 0..3, 1);
            sleep(ms(5_000)).await;
            succeed(client, owner, write).await;
            assert!(world.storage.read(&slot(NAME, head.epoch, 0)).is_some());
            drop(held);
            sleep(ms(3_000)).await;
            drop((cut, unseen));
            fleet.settle().await;
        },
    );
}

/// The guide's steps for the copy, in which the wrong head stays.
async fn clear_the_copy(rig: &Rig) {
    rig.replace(FLOOR, None);
    for _ in 0..20 {
        let (damage, keys) = (rig.damage().await, rig.keys("namespaces/"));
        let Some(first) = damage.first() else { return };
        let is_of_other_history = |it: &&String| it.contains("rules out") || it.contains("another");
        let is_named =
            |key: &&String| damage.iter().filter(is_of_other_history).any(|it| it.contains(*key));
        let mut unwanted = Vec::from_iter(keys.iter().filter(is_named));
        if unwanted.is_empty() {
            let (entry, _) = first.split_once(": the object is missing").expect(first);
            let (epoch, _) = entry.rsplit_once('/').unwrap();
            let is_seal =
                |key: &&String| rig.world.storage.read(key).unwrap().len() as u64 == SEAL_BYTES;
            let mut later =
                keys.iter().filter(|key| key.starts_with(epoch) && key.as_str() > entry);
            unwanted.push(later.find(is_seal).expect(first));
        }
        unwanted.into_iter().for_each(|key| drop(rig.replace(key, None)));
    }
    panic!("the steps never end");
}

/// The true history has left a seal, and perhaps entries, in the epoch that the wrong head uses again.
#[test]
fn the_guide_gets_back_writes_from_an_epoch_that_the_true_history_sealed() {
    for left_entries in [0, 2, 3] {
        tell_afresh(async |rig| {
            rig.write(NAME, &[1], &[]).await;
            rig.index(NAME).await;
            rig.fleet.stop(NODE).await;
            rig.kill_all_and_let_requests_land().await;
            let older = rig.objects();
            for ids in [2..7, 7..8] {
                rig.restart_node().await;
                rig.append(NAME, ids).await;
            }
            rig.kill_all_and_let_requests_land().await;
            // It is as if the first entries had been indexed and collected.
            for place in 0..5 - left_entries {
                assert!(rig.replace(&slot(NAME, 2, place), None).is_some());
            }
            rig.replace(&slot(NAME, 3, 0), None);
            for key in [HEAD, FLOOR] {
                rig.replace(key, Some(older[key].clone()));
            }
            let unswept = rig.world.refuse_listings(NODE);
            rig.restart_node().await;
            rig.append(NAME, 100..102).await;
            let last_seen = rig.rows(NAME).await;
            rig.kill_all_and_let_requests_land().await;
            drop(unswept);

            assert!(rig.damage().await.iter().any(|it| it.contains(&slot(NAME, 2, 2))));
            clear_the_copy(rig).await;
            rig.restart_node().await;
            sleep(SWEEPING_TIME).await;
            assert_eq!(rig.rows(NAME).await, Ok(last_seen.unwrap()));
        });
    }
}
