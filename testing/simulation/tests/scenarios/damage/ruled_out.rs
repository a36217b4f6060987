//! Heads that the namespace's own objects show to be old, the guide's repair, and sound namespaces that
//! must not be taken for such.

use freshet_storage::head::HeadSummary;
use freshet_storage::head::claims::MAX_CLAIMS;
use freshet_storage::log::SEAL_BYTES;

use super::*;

const HEAD: &str = "heads/tenant";
const FLOOR: &str = "floors/tenant";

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
async fn check_repaired(rig: &Rig, expected: Rows) {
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

/// Neither repair may be taken for a head that has gone back.
#[test]
fn either_repair_works_for_another_clusters_last_entry_beside_a_lost_floor() {
    let key = slot(NAME, 1, 1);
    let other = super::log::entry_of_another_cluster(&key);
    for (is_deleted, is_reopened) in [(true, true), (true, false), (false, true)] {
        tell_afresh(async |rig| {
            rig.kill_indexer();
            rig.append(NAME, 0..2).await;
            let (mut expected, exact) = (rig.rows(NAME).await, rig.replace(&key, other.clone()));
            rig.replace(FLOOR, None);
            if is_reopened {
                rig.restart_node().await;
                assert_eq!(rig.rows(NAME).await, Err(500));
            }
            if is_deleted {
                assert_eq!(rig.delete(NAME).await, 200);
                rig.passes_gaps.set(true);
                rig.write(NAME, &[7], &[]).await;
                expected = Ok(json!([{"id": 7, "tenant": NAME}]));
                sleep(SWEEPING_TIME).await;
            } else {
                rig.replace(&key, exact);
            }
            rig.restart_node().await;
            check_repaired(rig, expected).await;
        });
    }
}

/// Deleting is a repair, and the head is the true one throughout.
#[test]
fn deleting_repairs_another_clusters_last_entry_though_the_owner_dies_before_collecting_it() {
    for (entries, is_released) in [(2, false), (2, true), (1, false), (1, true)] {
        let key = slot(NAME, 1, entries - 1);
        let other = super::log::entry_of_another_cluster(&key);
        tell_afresh(async |rig| {
            rig.kill_indexer();
            rig.append(NAME, 0..entries).await;
            let log = rig.objects().into_iter().filter(|(key, _)| key.contains("/log/"));
            let log = Objects::from_iter(log);
            rig.replace(&key, other.clone());
            assert_eq!(rig.delete(NAME).await, 200);
            if is_released {
                // The head then names the next epoch. It is as if the deletions had been lost.
                rig.fleet.stop(NODE).await;
                rig.kill_all_and_let_requests_land().await;
                log.into_iter().for_each(|(key, body)| drop(rig.replace(&key, Some(body))));
                rig.replace(&key, other.clone());
            }
            rig.restart_node().await;
            rig.write(NAME, &[7], &[]).await;
            check_repaired(rig, Ok(json!([{"id": 7, "tenant": NAME}]))).await;
            assert!(rig.world.storage.read(&key).is_none(), "it is collected");
        });
    }
}

#[test]
fn one_reply_with_another_clusters_entry_rules_out_no_head() {
    let key = slot(NAME, 1, 0);
    let other = super::log::entry_of_another_cluster(&key);
    tell_afresh(async |rig| {
        rig.append(NAME, 0..1).await;
        let (entry, expected) = (rig.world.storage.read(&key), rig.rows(NAME).await);
        rig.index(NAME).await;
        rig.kill_all_and_let_requests_land().await;
        // It is as if the owner had died before it collected the entry.
        rig.replace(&key, entry);
        rig.world.storage.lie_once(&key, other);
        rig.restart_node().await;
        check_repaired(rig, expected).await;
    });
}

/// No entry is left that fits the head. The owner that deletes may have inherited them.
#[test]
fn deleting_repairs_a_namespace_whose_every_entry_is_another_clusters() {
    let keys = [slot(NAME, 1, 0), slot(NAME, 1, 1)];
    let others = keys.each_ref().map(|key| super::log::entry_of_another_cluster(key));
    for (is_inherited, is_floor_lost) in [(false, false), (true, false), (false, true)] {
        tell_afresh(async |rig| {
            rig.kill_indexer();
            rig.append(NAME, 0..2).await;
            if is_inherited {
                rig.restart_node().await;
                rig.append(NAME, 2..3).await;
                sleep(SWEEPING_TIME).await;
            }
            keys.iter().zip(&others).for_each(|(key, it)| drop(rig.replace(key, it.clone())));
            assert_eq!(rig.delete(NAME).await, 200);
            rig.kill_all();
            if is_floor_lost {
                rig.replace(FLOOR, None);
            }
            assert_eq!(rig.damage().await, [""; 0]);
            rig.restart_node().await;
            rig.write(NAME, &[7], &[]).await;
            check_repaired(rig, Ok(json!([{"id": 7, "tenant": NAME}]))).await;
            assert!(keys.iter().all(|key| rig.world.storage.read(key).is_none()));
        });
    }
}

/// The deletion cannot read the entry, or the entry lands before or after the true one is collected.
#[test]
fn deleting_repairs_another_clusters_entry_without_meeting_it() {
    let key = slot(NAME, 1, 0);
    let other = super::log::entry_of_another_cluster(&key);
    for delay in [None, Some(Duration::ZERO), Some(SWEEPING_TIME)] {
        for is_floor_lost in [false, true] {
            tell_afresh(async |rig| {
                rig.kill_indexer();
                rig.append(NAME, 0..1).await;
                let held = delay.is_none().then(|| {
                    rig.replace(&key, other.clone());
                    rig.world.hold_log_reads(NODE)
                });
                assert_eq!(rig.delete(NAME).await, 200);
                sleep(delay.unwrap_or_default()).await;
                rig.kill_all_and_let_requests_land().await;
                drop(held);
                rig.replace(&key, other.clone());
                if is_floor_lost {
                    rig.replace(FLOOR, None);
                }
                assert_eq!(rig.damage().await, [""; 0]);
                rig.restart_node().await;
                rig.write(NAME, &[7], &[]).await;
                check_repaired(rig, Ok(json!([{"id": 7, "tenant": NAME}]))).await;
            });
        }
    }
}

/// A process that stops in good order takes its pulse with it.
#[test]
fn deleting_repairs_another_clusters_entry_that_lands_after_the_node_has_stopped() {
    let key = slot(NAME, 1, 0);
    let other = super::log::entry_of_another_cluster(&key);
    tell_afresh(async |rig| {
        rig.append(NAME, 0..1).await;
        assert_eq!(rig.delete(NAME).await, 200);
        rig.fleet.stop(NODE).await;
        rig.kill_all_and_let_requests_land().await;
        rig.replace(&key, other);
        assert_eq!(rig.damage().await, [""; 0]);
        rig.restart_node().await;
        rig.write(NAME, &[7], &[]).await;
        check_repaired(rig, Ok(json!([{"id": 7, "tenant": NAME}]))).await;
    });
}

/// Such a copy has our secret. Either side may be the one whose processes ran on while it was made.
#[test]
fn the_deleted_head_and_floor_of_an_unadopted_copy_get_no_entry_collected() {
    WITHOUT_AND_WITH_UNDO.into_iter().for_each(meet_the_deleted_head_of_an_unadopted_copy);
}

fn meet_the_deleted_head_of_an_unadopted_copy(undo: fn(&mut Plan)) {
    for is_deleter_older in [false, true] {
        let delete = async |rig: &Rig| {
            rig.append(NAME, 10..14).await;
            assert_eq!(rig.delete(NAME).await, 200);
            rig.objects()
        };
        let (common, mut other) = tell_adjusted(0, &Objects::new(), undo, async |rig| {
            rig.kill_indexer();
            let common = rig.objects();
            sleep(ms(2_000)).await;
            (common, delete(rig).await)
        })
        .unwrap();
        let without_indexer = |plan: &mut Plan| {
            undo(plan);
            plan.indexers = 0;
        };
        if !is_deleter_older {
            other = tell_adjusted(7, &common, without_indexer, delete).unwrap();
        }
        let told = tell_adjusted(8, &common, without_indexer, async |rig| {
            rig.append(NAME, 0..3).await;
            let expected = rig.rows(NAME).await;
            rig.kill_all_and_let_requests_land().await;
            let (exact, before) = (rig.objects(), rig.keys("namespaces/"));
            for key in [HEAD, FLOOR, "names/tenant"] {
                rig.replace(key, Some(other[key].clone()));
            }
            rig.restart_node().await;
            sleep(SWEEPING_TIME).await;
            assert!(rig.keys("namespaces/").is_superset(&before), "entries were collected");
            assert_eq!(rig.rows(NAME).await, Err(500));

            // The guide's steps, where the wrong head's owner has sealed a longer log than ours.
            rig.kill_all_and_let_requests_land().await;
            for key in [HEAD, FLOOR] {
                rig.replace(key, Some(exact[key].clone()));
            }
            assert!(rig.damage().await.iter().any(|it| it.contains("is missing")));
            assert_eq!(rig.replace(&slot(NAME, 1, 4), None).unwrap().len() as u64, SEAL_BYTES);
            move_out_what_verify_names(rig).await;
            rig.restart_node().await;
            check_repaired(rig, expected).await;
        });
        told.unwrap();
    }
}

/// Our entries have the stamp of a claim that the copy shares. Its next owner sealed the log before them.
#[test]
fn the_head_and_floor_of_a_copy_that_was_made_within_our_epoch_get_no_entry_collected() {
    WITHOUT_AND_WITH_UNDO.into_iter().for_each(meet_the_head_of_a_copy_from_our_epoch);
}

fn meet_the_head_of_a_copy_from_our_epoch(undo: fn(&mut Plan)) {
    for is_deleted in [true, false] {
        let begin = async |rig: &Rig| {
            rig.kill_indexer();
            rig.append(NAME, 0..1).await;
            rig.objects()
        };
        let other = tell_adjusted(7, &tell_afresh(begin), undo, async |rig| {
            rig.append(NAME, 10..11).await;
            rig.index(NAME).await;
            if is_deleted {
                assert_eq!(rig.delete(NAME).await, 200);
            }
            rig.objects()
        });
        let other = other.unwrap();
        tell_afresh(async |rig| {
            begin(rig).await;
            rig.append(NAME, 1..4).await;
            rig.kill_all_and_let_requests_land().await;
            for (key, body) in other.iter().filter(|(key, _)| key.contains(NAME)) {
                if !key.contains("/log/") {
                    rig.replace(key, Some(body.clone()));
                }
            }
            rig.restart_node().await;
            sleep(SWEEPING_TIME).await;
            let is_kept = |place| rig.world.storage.read(&slot(NAME, 1, place)).is_some();
            assert!((0..4).all(is_kept), "entries were collected at the first restart");
            // An owner that is too new for our roster is another case, which gets a 503 and an alert.
            let owner = freshet_storage::head::Head::decode(&other[HEAD]).unwrap().owner;
            let ours = rig.world.storage.roster().unwrap().version;
            let status = if owner.is_some_and(|it| it.admitted > ours) { 503 } else { 500 };
            assert_eq!(rig.rows(NAME).await, Err(status));
            let theirs: freshet_cluster::Roster =
                freshet_format::envelope::decode(&other[freshet_cluster::ROSTER_KEY]).unwrap();
            for _ in rig.world.storage.roster().unwrap().version.0..theirs.version.0 {
                rig.restart_node().await;
            }
            sleep(SWEEPING_TIME).await;
            assert!((0..4).all(is_kept), "entries were collected");
            assert_eq!(rig.rows(NAME).await, Err(500));
            assert!(rig.damage().await.iter().any(|it| it.contains("rules out")));
        });
    }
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

/// No node can tell this from a head that has gone back.
#[test]
#[should_panic(expected = "known bug ruled_out_cannot_be_deleted")]
fn deleting_repairs_a_sound_head_that_a_foreign_object_rules_out() {
    let other = tell_from(7, &Objects::new(), async |rig| {
        rig.append(NAME, 10..11).await;
        rig.index(NAME).await;
        rig.objects().into_iter().find(|(key, _)| key.contains("/segments/")).unwrap()
    });
    let (key, segment) = other.unwrap();
    tell_afresh(async |rig| {
        rig.append(NAME, 0..1).await;
        rig.replace(&key, Some(segment));
        rig.restart_node().await;
        sleep(SWEEPING_TIME).await;
        assert!(rig.delete(NAME).await == 200, "known bug ruled_out_cannot_be_deleted");
    });
}

/// The entries are in slots that the other cluster has filled too.
#[test]
fn another_clusters_head_and_floor_get_no_entry_collected() {
    WITHOUT_AND_WITH_UNDO.into_iter().for_each(meet_the_deleted_head_of_another_cluster);
}

fn meet_the_deleted_head_of_another_cluster(undo: fn(&mut Plan)) {
    let other = tell_adjusted(7, &Objects::new(), undo, async |rig| {
        rig.kill_indexer();
        rig.append(NAME, 10..14).await;
        assert_eq!(rig.delete(NAME).await, 200);
        rig.objects()
    });
    let other = other.unwrap();
    for entries in [1, 3] {
        tell_afresh(async |rig| {
            rig.kill_indexer();
            rig.append(NAME, 0..entries).await;
            rig.kill_all_and_let_requests_land().await;
            let before = rig.keys("namespaces/");
            for key in [HEAD, FLOOR] {
                rig.replace(key, Some(other[key].clone()));
            }
            rig.restart_node().await;
            sleep(SWEEPING_TIME).await;
            assert!(rig.keys("namespaces/").is_superset(&before));
            assert_eq!(rig.rows(NAME).await, Err(500));
            assert!(rig.damage().await.iter().any(|it| it.contains("rules out")));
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
