//! Heads that are lost, old, or another namespace's.

use super::*;

const HEAD: &str = "heads/tenant";
const FLOOR: &str = "floors/tenant";
const USED: &str = "names/tenant";
/// Ample for a census, and for the sweep that follows it.
const CENSUS_TIME: Duration = ms(3_600_000);

/// Two folds, and all the objects as they were after the first.
async fn fold_twice(rig: &Rig) -> Objects {
    rig.write(NAME, &[1, 2, 3], &[]).await;
    rig.index(NAME).await;
    let older = rig.objects();
    rig.write(NAME, &[4], &[1]).await;
    rig.index(NAME).await;
    older
}

/// A restore may give those the type of a web page, and only an envelope is then believed.
#[test]
fn every_object_whose_key_ends_in_a_users_name_is_an_envelope() {
    tell_afresh(async |rig| {
        rig.write(NAME, &[1], &[]).await;
        let named =
            Vec::from_iter(rig.objects().into_iter().filter(|(key, _)| key.ends_with(NAME)));
        assert!(named.iter().any(|(key, _)| key == USED));
        for (key, body) in named {
            assert!(matches!(body[..], [b'F', b'R', _, _, _, 0, ..]), "{key} is no envelope");
        }
    });
}

#[test]
fn a_missing_head_is_damage() {
    tell_afresh(async |rig| {
        fold_twice(rig).await;
        rig.survive(&[(HEAD, None)]).await;
    });
}

#[test]
fn a_sweep_notices_a_missing_head_whose_floor_is_missing_too() {
    tell_afresh(async |rig| {
        fold_twice(rig).await;
        rig.write(NAME, &[5], &[]).await;
        let expected = rig.rows(NAME).await;
        rig.kill_all_and_let_requests_land().await;
        let before = rig.keys("namespaces/");
        let (exact, _) = (rig.replace(HEAD, None), rig.replace(FLOOR, None));
        assert!(!rig.damage().await.is_empty());
        rig.restart_node().await;
        sleep(SWEEPING_TIME).await;
        assert_eq!(rig.try_write(NAME, &[6], &[], None).await, 500);
        assert_eq!(rig.keys("namespaces/"), before);
        rig.replace(HEAD, exact);
        assert_eq!(rig.rows(NAME).await, expected);
    });
}

/// With no marker left, so that no sweep looks at the namespace.
async fn lose_head_and_floor(rig: &Rig) -> Option<Bytes> {
    fold_twice(rig).await;
    rig.fleet.stop(NODE).await;
    rig.kill_all_and_let_requests_land().await;
    rig.keys("chores/").iter().for_each(|marker| drop(rig.replace(marker, None)));
    assert!(rig.replace(FLOOR, None).is_some());
    let exact = rig.replace(HEAD, None);
    rig.restart_node().await;
    exact
}

#[test]
fn a_request_notices_a_missing_head_whose_floor_is_missing_too() {
    tell_afresh(async |rig| {
        let exact = lose_head_and_floor(rig).await;
        let before = rig.keys("namespaces/");
        assert_eq!(rig.rows(NAME).await, Err(500));
        assert_eq!(rig.try_write(NAME, &[6], &[], None).await, 500);
        sleep(SWEEPING_TIME).await;
        assert_eq!(rig.keys("namespaces/"), before);
        rig.replace(HEAD, exact);
        assert_eq!(rig.rows(NAME).await.unwrap().as_array().unwrap().len(), 3);
    });
}

#[test]
fn a_namespace_that_has_lost_its_head_and_its_floor_is_listed_before_anything_names_it() {
    tell_afresh(async |rig| {
        lose_head_and_floor(rig).await;
        assert!(rig.is_listed(NAME).await);
    });
}

/// That head is further on than ours and names no segment, so nothing else gives it away.
#[test]
fn the_head_of_a_namespace_of_the_same_name_in_another_cluster_is_damage() {
    let other = tell_from(7, &Objects::new(), async |rig| {
        for _ in 0..8 {
            rig.write(NAME, &[7], &[]).await;
            assert_eq!(rig.delete(NAME).await, 200);
        }
        rig.world.storage.read(HEAD)
    });
    tell_afresh(async |rig| {
        fold_twice(rig).await;
        rig.survive(&[(HEAD, other.unwrap())]).await;
    });
}

#[test]
fn an_older_head_is_damage() {
    tell_afresh(async |rig| {
        let older = fold_twice(rig).await;
        rig.survive(&[(HEAD, Some(older[HEAD].clone()))]).await;
    });
}

#[test]
fn another_namespaces_head_is_damage() {
    tell_afresh(async |rig| {
        fold_twice(rig).await;
        rig.write("other", &[7], &[]).await;
        assert_eq!(rig.delete("other").await, 200);
        let other = rig.world.storage.read("heads/other");
        rig.survive(&[(HEAD, other), (FLOOR, None)]).await;
    });
}

#[test]
fn a_deletion_cannot_be_undone_by_an_older_head_from_the_moment_that_it_is_acknowledged() {
    tell_afresh(async |rig| {
        fold_twice(rig).await;
        let older = rig.world.storage.read(HEAD);
        assert_eq!(rig.delete(NAME).await, 200);
        rig.kill_all();
        rig.replace(HEAD, older);
        rig.restart_node().await;
        assert_eq!(rig.rows(NAME).await, Err(500));
    });
}

#[test]
fn a_delete_is_applied_although_the_head_was_once_said_to_be_absent() {
    tell_afresh(async |rig| {
        rig.write(NAME, &[1, 2], &[]).await;
        rig.fleet.stop(NODE).await;
        rig.restart_node().await;
        rig.world.storage.lie_once(HEAD, None);
        rig.write(NAME, &[], &[1]).await;
        assert_eq!(rig.rows(NAME).await, Ok(json!([{"id": 2, "tenant": NAME}])));
    });
}

#[test]
fn a_head_that_is_cut_short_stays_in_the_listing_and_a_deleted_namespace_does_not() {
    tell_afresh(async |rig| {
        for name in [NAME, "deleted", "deleted-long-ago"] {
            rig.write(name, &[1], &[]).await;
        }
        assert_eq!([rig.delete("deleted").await, rig.delete("deleted-long-ago").await], [200; 2]);
        sleep(ms(3_000)).await;
        rig.replace("floors/deleted-long-ago", None);
        let exact = rig.world.storage.read(HEAD).unwrap();
        for lost_bytes in [1, 2, 3, exact.len() - 1] {
            rig.replace(HEAD, Some(exact.slice(..exact.len() - lost_bytes)));
            assert!(rig.is_listed(NAME).await);
        }
        assert!(!rig.is_listed("deleted").await && !rig.is_listed("deleted-long-ago").await);
    });
}

#[test]
fn a_namespace_whose_head_is_lost_is_listed_from_the_moment_that_its_creation_is_acknowledged() {
    tell_afresh(async |rig| {
        rig.write(NAME, &[1], &[]).await;
        rig.kill_all();
        rig.replace(HEAD, None);
        rig.restart_node().await;
        assert!(rig.is_listed(NAME).await);
    });
}

/// Only a listing can tell.
#[test]
fn an_older_head_is_noticed_even_beside_its_own_floor() {
    tell_afresh(async |rig| {
        let older = fold_twice(rig).await;
        let expected = rig.rows(NAME).await;
        rig.kill_all();
        for (key, body) in older.into_iter().filter(|(key, _)| key.contains(NAME)) {
            rig.replace(&key, Some(body));
        }
        rig.restart_node().await;
        let rows = rig.rows(NAME).await;
        assert!(rows == expected || rows == Err(500), "{rows:?}");
    });
}

#[test]
fn a_request_notices_a_namespace_that_has_lost_everything_outside_its_own_folder() {
    tell_afresh(async |rig| {
        lose_head_and_floor(rig).await;
        assert!(rig.replace(USED, None).is_some());
        assert_eq!(rig.rows(NAME).await, Err(500));
    });
}

/// Waits for `NAME` to be found damaged. It must have lost no segment, and be whole with `exact` put back.
async fn notice_and_repair(rig: &Rig, exact: &Objects, expected: Rows, wait: Duration) {
    sleep(wait).await;
    assert_eq!(rig.rows(NAME).await, Err(500));
    assert!(!rig.damage().await.is_empty());
    let objects = rig.objects();
    assert!(exact.keys().all(|key| !key.contains("/segments/") || objects.contains_key(key)));
    rig.kill_all_and_let_requests_land().await;
    for key in [HEAD, FLOOR] {
        rig.replace(key, Some(exact[key].clone()));
    }
    rig.restart_node().await;
    assert_eq!(rig.rows(NAME).await, expected);
}

#[test]
fn a_namespace_that_has_lost_everything_outside_its_own_folder_loses_nothing_more() {
    for is_written in [false, true] {
        tell_afresh(async |rig| {
            fold_twice(rig).await;
            let expected = rig.rows(NAME).await;
            rig.fleet.stop(NODE).await;
            rig.kill_all_and_let_requests_land().await;
            let exact = rig.objects();
            let outside = |key: &&String| key.contains(NAME) && !key.starts_with("namespaces/");
            exact.keys().filter(outside).for_each(|key| drop(rig.replace(key, None)));
            rig.restart_node().await;
            if is_written {
                rig.fleet.start(NODE + 1);
                assert_eq!(rig.try_write(NAME, &[10], &[], None).await, 500);
            }
            notice_and_repair(rig, &exact, expected, CENSUS_TIME).await;
        });
    }
}

/// Puts back all that the namespace had after its first fold, and gives what it had after its second.
async fn go_back(rig: &Rig, has_new_owner: bool) -> (Objects, Rows) {
    rig.write(NAME, &[1, 2, 3], &[]).await;
    rig.index(NAME).await;
    let older = rig.objects();
    if has_new_owner {
        rig.restart_node().await;
    }
    rig.write(NAME, &[4], &[1]).await;
    rig.index(NAME).await;
    let expected = rig.rows(NAME).await;
    rig.kill_all_and_let_requests_land().await;
    let exact = rig.objects();
    for (key, body) in older.into_iter().filter(|(key, _)| key.contains(NAME)) {
        rig.replace(&key, Some(body));
    }
    (exact, expected)
}

#[test]
fn an_older_head_whose_floor_is_lost_is_damage() {
    for has_new_owner in [false, true] {
        tell_afresh(async |rig| {
            let (exact, expected) = go_back(rig, has_new_owner).await;
            rig.replace(FLOOR, None);
            rig.restart_node().await;
            notice_and_repair(rig, &exact, expected, Duration::ZERO).await;
        });
    }
}

#[test]
fn an_older_head_whose_floor_is_lost_is_shown_up_by_a_later_owners_log() {
    tell_afresh(async |rig| {
        fold_twice(rig).await;
        rig.kill_all_and_let_requests_land().await;
        let older = rig.objects()[HEAD].clone();
        rig.restart_node().await;
        rig.write(NAME, &[5], &[2]).await;
        let expected = rig.rows(NAME).await;
        rig.kill_all_and_let_requests_land().await;
        let exact = rig.objects();
        rig.replace(HEAD, Some(older));
        rig.replace(FLOOR, None);
        rig.restart_node().await;
        notice_and_repair(rig, &exact, expected, Duration::ZERO).await;
    });
}

#[test]
fn verify_and_a_sweep_notice_an_older_head_beside_its_own_floor_and_nothing_newer_is_collected() {
    for has_new_owner in [false, true] {
        tell_afresh(async |rig| {
            let (exact, expected) = go_back(rig, has_new_owner).await;
            assert!(!rig.damage().await.is_empty());
            rig.restart_node().await;
            rig.rows(NAME).await.ok();
            notice_and_repair(rig, &exact, expected, CENSUS_TIME).await;
        });
    }
}

/// The head of a restored copy, which has been claimed so often and names no object that we lack.
fn try_head_of_restored_copy(claims: usize, is_folded: bool) {
    tell_afresh(async |rig| {
        fold_twice(rig).await;
        let backup = rig.objects();
        let copy = move || {
            tell_from(7, &backup, async |copy| {
                for _ in 0..claims {
                    copy.restart_node().await;
                    copy.rows(NAME).await.unwrap();
                }
                for read_only in [true, false, true, false] {
                    assert_eq!(copy.set_read_only(NAME, read_only).await, 200);
                }
                assert_eq!(copy.delete(NAME).await, 200);
                copy.world.storage.read(HEAD)
            })
        };
        let head = std::thread::spawn(copy).join().unwrap().unwrap();
        if !is_folded {
            rig.kill_indexer();
        }
        rig.write(NAME, &[5], &[]).await;
        sleep(ms(10_000)).await;
        rig.kill_all_and_let_requests_land().await;
        let exact = rig.replace(HEAD, head);
        rig.restart_node().await;
        assert_eq!(rig.rows(NAME).await, Err(500));
        assert!(!rig.damage().await.is_empty());
        sleep(SWEEPING_TIME).await;
        rig.replace(HEAD, exact);
        assert_eq!(rig.rows(NAME).await.unwrap().as_array().unwrap().len(), 4);
    });
}

#[test]
fn a_later_head_from_a_restored_copy_is_damage() {
    try_head_of_restored_copy(1, true);
    try_head_of_restored_copy(3, false);
}

/// Its record of claims no longer reaches back to our floor.
#[test]
fn a_head_that_was_claimed_very_often_in_a_restored_copy_is_damage() {
    try_head_of_restored_copy(freshet_storage::head::claims::MAX_CLAIMS + 1, true);
}

#[test]
fn a_damaged_floor_still_shows_that_a_head_is_missing() {
    tell_afresh(async |rig| {
        fold_twice(rig).await;
        rig.kill_all_and_let_requests_land().await;
        rig.keys("chores/").iter().for_each(|marker| drop(rig.replace(marker, None)));
        for (key, body) in [(HEAD, None), (USED, None), (FLOOR, Some(Bytes::new()))] {
            rig.replace(key, body);
        }
        rig.restart_node().await;
        assert_eq!(rig.rows(NAME).await, Err(500));
    });
}

#[test]
fn verify_names_a_lost_floor_and_a_lost_or_corrupt_note_of_the_name() {
    for is_indexed in [false, true] {
        tell_afresh(async |rig| {
            rig.append(NAME, 0..1).await;
            if is_indexed {
                rig.index(NAME).await;
            }
            rig.kill_all_and_let_requests_land().await;
            let lost = async || rig.verify().await.remove(0).lost_safeguards;
            assert_eq!(lost().await, [""; 0]);
            let (floor, name) = ("floors/tenant", "names/tenant");
            for (key, harm) in [(floor, None), (name, None), (name, Some(Bytes::from("spoilt")))] {
                let exact = rig.replace(key, harm);
                let lost = lost().await;
                assert!(matches!(&lost[..], [reason] if reason.contains(key)), "{key}: {lost:?}");
                assert_eq!(rig.damage().await, [""; 0], "the guide has operators delete a floor");
                rig.replace(key, exact);
            }
        });
    }
}

/// The other cluster's log is longer, and its head has been swapped less often.
#[test]
fn an_owner_takes_nothing_from_another_clusters_floor_into_its_own() {
    let begin = async |rig: &Rig| {
        rig.kill_indexer();
        rig.append(NAME, 0..1).await;
        rig.kill_all_and_let_requests_land().await;
        rig.objects()
    };
    let ours = tell_afresh(begin);
    // One is a restored copy of this cluster, and the other has nothing in common with it.
    for theirs in [ours.clone(), tell_from(7, &Objects::new(), begin).unwrap()] {
        let other = tell_from(8, &theirs, async |rig| {
            rig.kill_indexer();
            rig.append(NAME, 10..20).await;
            rig.world.storage.read(FLOOR)
        });
        let told = tell_from(9, &ours, async |rig| {
            rig.kill_indexer();
            for read_only in [true, false, true, false] {
                assert_eq!(rig.set_read_only(NAME, read_only).await, 200);
            }
            rig.replace(FLOOR, other.unwrap());
            assert_eq!(rig.try_write(NAME, &[1], &[], Some("key")).await, 200);
            rig.restart_node().await;
            assert_eq!(rig.rows(NAME).await.map(|rows| rows.as_array().unwrap().len()), Ok(2));
        });
        told.unwrap();
    }
}

#[test]
fn a_namespace_stays_in_the_listing_though_its_head_and_its_floor_are_both_cut_short() {
    tell_afresh(async |rig| {
        rig.append(NAME, 0..1).await;
        rig.index(NAME).await;
        for key in [HEAD, FLOOR] {
            let body = rig.world.storage.read(key).unwrap();
            rig.replace(key, Some(body.slice(..body.len() - 1)));
        }
        assert!(rig.is_listed(NAME).await);
    });
}

/// Only its live key tells it from a deleted namespace whose head is damaged.
#[test]
fn a_namespace_stays_in_the_listing_though_its_head_is_cut_short_and_its_floor_shows_a_deletion() {
    tell_afresh(async |rig| {
        rig.append(NAME, 0..1).await;
        assert_eq!(rig.delete(NAME).await, 200);
        let deleted = rig.world.storage.read(FLOOR);
        rig.append(NAME, 1..2).await;
        rig.index(NAME).await;
        let head = rig.world.storage.read(HEAD).unwrap();
        rig.replace(HEAD, Some(head.slice(..head.len() - 1)));
        rig.replace(FLOOR, deleted);
        assert!(rig.is_listed(NAME).await);
    });
}

#[test]
fn the_next_claim_restores_a_lost_or_corrupt_note_of_the_name() {
    for harm in [None, Some(Bytes::from("spoilt"))] {
        tell_afresh(async |rig| {
            fold_twice(rig).await;
            let exact = rig.replace(USED, harm);
            rig.restart_node().await;
            rig.rows(NAME).await.unwrap();
            sleep(ms(1_000)).await;
            assert_eq!(rig.world.storage.read(USED), exact);
        });
    }
}
