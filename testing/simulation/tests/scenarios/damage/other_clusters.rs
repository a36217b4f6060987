//! Another cluster's entry or head among a namespace's objects, and the deletion that repairs it.

use freshet_storage::log::SEAL_BYTES;

use super::ruled_out::{FLOOR, HEAD, check_repaired, move_out_what_verify_names};
use super::*;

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
