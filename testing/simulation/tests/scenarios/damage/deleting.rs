//! Deleting a damaged namespace is its repair, so nothing may keep that from working for long.

use freshet_governor::Gauge;

use super::*;

/// Leaves the namespace without its segment, and with a keyed write of the row 2 in its log.
async fn lose_the_segment(rig: &Rig, is_read_only: bool) {
    rig.append(NAME, 1..2).await;
    rig.index(NAME).await;
    rig.kill_indexer();
    assert_eq!(rig.try_write(NAME, &[2], &[], Some("logged")).await, 200);
    assert_eq!(rig.set_read_only(NAME, is_read_only).await, 200);
    rig.keys("namespaces/tenant/segments/").iter().for_each(|key| drop(rig.replace(key, None)));
    rig.restart_node().await;
    assert_eq!(rig.rows(NAME).await, Err(500));
}

/// Its owner opens it afresh every few seconds, which must not start the five minutes again.
#[test]
fn a_damaged_namespace_is_deleted_within_five_minutes_though_its_log_cannot_be_listed() {
    tell_afresh(async |rig| {
        lose_the_segment(rig, false).await;
        let (_refused, began) = (rig.world.refuse_listings(NODE), rig.world.now());
        while rig.delete(NAME).await != 200 {
            assert!(rig.world.now() < began + ms(330_000), "it still cannot be deleted");
        }
        let taken = rig.world.now() - began;
        assert!((ms(290_000)..ms(330_000)).contains(&taken), "it took {taken:?}");
    });
}

/// The time for which the first was damaged says nothing of the receipts of the second.
#[test]
fn a_namespace_that_is_damaged_again_after_its_deletion_keeps_its_new_receipts() {
    tell_afresh(async |rig| {
        lose_the_segment(rig, false).await;
        for _ in 0..80 {
            assert_eq!(rig.rows(NAME).await, Err(500));
            sleep(ms(5_000)).await;
        }
        assert_eq!(rig.delete(NAME).await, 200);
        rig.append(NAME, 3..5).await;
        assert_eq!(rig.try_write(NAME, &[5], &[], Some("later")).await, 200);
        let log = rig.slots();
        rig.replace(log.iter().nth_back(1).unwrap(), Some("spoilt".into()));
        rig.restart_node().await;
        assert_eq!(rig.rows(NAME).await, Err(500));
        assert_eq!(rig.delete(NAME).await, 200);
        assert_eq!(rig.try_write(NAME, &[5], &[], Some("later")).await, 200);
        assert_eq!(rig.rows(NAME).await, Err(404));
    });
}

#[test]
fn lifting_the_hold_of_a_damaged_namespace_is_answered_at_once_and_says_that_it_worked() {
    for key in [Some("lift"), None] {
        tell_afresh(async |rig| {
            lose_the_segment(rig, true).await;
            let (path, lift) = ("/v1/namespaces/tenant/metadata", json!({"read_only": false}));
            let began = rig.world.now();
            let (status, reply) = rig.call("PATCH", path, lift.clone(), key).await;
            assert!(status == 200 && reply["read_only"] != true, "{reply}");
            assert!(reply["schema"]["id"].is_object() && reply["approx_row_count"] != 0, "{reply}");
            assert_eq!(rig.delete(NAME).await, 200);
            // The rig makes twenty attempts, half a second apart.
            let again = rig.call("PATCH", path, lift, key).await;
            match key {
                Some(_) => assert_eq!(again, (200, reply)),
                None => assert_ne!(again.0, 200),
            }
            assert!(rig.world.now() < began + ms(20_000), "it took {:?}", rig.world.now() - began);
        });
    }
}

#[test]
fn objects_that_cannot_be_deleted_never_make_a_namespace_look_damaged() {
    lock_objects_through_deletions_and_restarts(without_undo);
}

#[test]
fn undeletable_objects_beside_what_is_kept_for_undelete_do_not_look_like_damage() {
    lock_objects_through_deletions_and_restarts(|_| {});
}

fn lock_objects_through_deletions_and_restarts(adjust: fn(&mut Plan)) {
    for seed in 0..6 {
        let story = async |rig: &Rig| {
            let mut locked = BTreeSet::new();
            for round in 0..6 {
                rig.append(NAME, round * 10..round * 10 + 4).await;
                let keys = rig.keys("").into_iter().filter(|key| key.contains(NAME));
                locked.extend(keys.skip(seed as usize % 3).step_by(2 + seed as usize / 2));
                rig.world.storage.lock_against_deletion(locked.clone());
                if (round + seed) % 3 == 0 {
                    assert_eq!(rig.delete(NAME).await, 200);
                }
                let expected = rig.rows(NAME).await;
                rig.restart_node().await;
                sleep(SWEEPING_TIME).await;
                assert!(expected != Err(500) && rig.rows(NAME).await == expected);
                assert_eq!(rig.damage().await, [""; 0]);
            }
            rig.world.storage.lock_against_deletion(BTreeSet::new());
            sleep(ms(3_600_000)).await;
            assert_eq!(rig.damage().await, [""; 0]);
        };
        tell_adjusted(seed, &Objects::new(), adjust, story).unwrap();
    }
}

/// An entry of 5 MiB is indexed, but is still there when its owner dies. The next owner has `memory_bytes`
/// to spare, and deletes the namespace, whose name stays in use.
/// Says whether the entry then leaves the bucket within an hour.
fn is_large_entry_collected(is_cut_short: bool, memory_bytes: u64) -> bool {
    let as_by_default = |plan: &mut Plan| plan.settings = Default::default();
    let told = tell_adjusted(0, &Objects::new(), as_by_default, async |rig| {
        let key = slot(NAME, 1, 0);
        rig.world.storage.lock_against_deletion([key.clone()].into());
        let dice = world::Dice::new(0);
        let text = String::from_iter((0..1 << 16).map(|_| format!("{:016x}", dice.bits())));
        let rows = Vec::from_iter((0..5).map(|id| json!({"id": id, "text": text})));
        let schema = json!({"text": {"type": "string", "filterable": false}});
        let body = json!({"schema": schema, "upsert_rows": rows});
        assert_eq!(rig.call("POST", "/v2/namespaces/tenant", body, None).await.0, 200);
        rig.index(NAME).await;

        let unswept = rig.world.refuse_listings(NODE);
        rig.restart_node().await;
        rig.world.storage.lock_against_deletion(BTreeSet::new());
        let entry = rig.world.storage.read(&key).unwrap();
        rig.replace(&key, Some(entry.slice(..entry.len() - usize::from(is_cut_short))));
        rig.fleet.node(NODE).unwrap().namespaces().memory().set_gauge(Gauge {
            resident_bytes: || Some(0),
            crowded_limit_bytes: memory_bytes,
            limit_bytes: memory_bytes,
        });
        drop(unswept);
        assert_eq!(rig.delete(NAME).await, 200);
        // An unused name is claimed again and again, until its head has forgotten the entry's claim.
        rig.append(NAME, 7..8).await;
        for _ in 0..12 {
            sleep(ms(300_000)).await;
            rig.rows(NAME).await.unwrap();
        }
        rig.world.storage.read(&key).is_none()
    });
    told.unwrap()
}

#[test]
fn a_deletion_collects_an_entry_that_is_either_damaged_or_too_large_for_its_node() {
    assert!(is_large_entry_collected(true, 1 << 30));
    assert!(is_large_entry_collected(false, 4 << 20));
}

#[test]
fn a_deletion_collects_an_entry_that_is_both_damaged_and_too_large() {
    assert!(is_large_entry_collected(true, 4 << 20));
}

#[test]
fn a_namespace_that_was_deleted_without_being_loaded_comes_back_whole() {
    let as_by_default = |plan: &mut Plan| plan.settings = Default::default();
    let told = tell_adjusted(0, &Objects::new(), as_by_default, async |rig| {
        rig.append(NAME, 1..2).await;
        rig.index(NAME).await;
        rig.kill_indexer();
        rig.append(NAME, 2..5).await;
        let rows = rig.rows(NAME).await;
        let segment = &rig.keys("namespaces/tenant/segments/").pop_first().unwrap();
        let body = rig.world.storage.read(segment);
        rig.replace(segment, None);
        rig.restart_node().await;
        assert_eq!(rig.rows(NAME).await, Err(500));
        assert_eq!(rig.delete(NAME).await, 200);
        sleep(ms(300_000)).await;
        rig.replace(segment, body);
        let undelete = rig.call("POST", "/v1/namespaces/tenant/undelete", json!({}), None);
        assert_eq!(undelete.await.0, 200);
        assert_eq!(rig.rows(NAME).await, rows);
    });
    told.unwrap();
}

#[test]
fn a_second_deletion_that_drops_lost_receipts_leaves_the_first_to_be_undone() {
    let as_by_default = |plan: &mut Plan| plan.settings = Default::default();
    let told = tell_adjusted(0, &Objects::new(), as_by_default, async |rig| {
        rig.append(NAME, 0..3).await;
        let rows = rig.rows(NAME).await;
        let delete = |key| rig.call("DELETE", "/v2/namespaces/tenant", json!({}), Some(key));
        assert_eq!(delete("first").await.0, 200);
        rig.keys("namespaces/tenant/receipts/").iter().for_each(|key| _ = rig.replace(key, None));
        rig.restart_node().await;
        assert_eq!(delete(IMPORT_KEY).await.0, 200);
        let undelete = rig.call("POST", "/v1/namespaces/tenant/undelete", json!({}), None);
        assert_eq!((undelete.await.0, rig.rows(NAME).await), (200, rows));
    });
    told.unwrap();
}

#[test]
fn a_purge_that_damage_interrupted_ends_once_the_name_is_used_again() {
    let for_a_day = |plan: &mut Plan| plan.settings.retention = Some(ms(86_400_000));
    let told = tell_adjusted(0, &Objects::new(), for_a_day, async |rig| {
        let purge = |method| rig.call(method, "/v1/namespaces/tenant/purge", json!({}), None);
        rig.append(NAME, 0..3).await;
        rig.index(NAME).await;
        rig.kill_indexer();
        rig.write(NAME, &[], &[1]).await;
        assert_eq!(purge("POST").await.0, 200);
        rig.replace(&rig.keys("namespaces/tenant/segments/").pop_first().unwrap(), None);
        rig.fleet.replace_all().await;
        assert_eq!((rig.rows(NAME).await, rig.delete(NAME).await), (Err(500), 200));
        rig.append(NAME, 3..5).await;
        sleep(ms(600_000)).await;
        assert_eq!(purge("GET").await.1["is_purging"], false);
    });
    told.unwrap();
}

#[test]
fn a_purge_ends_the_loan_of_a_hold_that_was_removed_by_hand_but_not_of_one_that_is_damaged() {
    for (is_removed, is_used_again) in [(false, false), (true, false), (true, true)] {
        tell_afresh(async |rig| {
            rig.append(NAME, 0..3).await;
            rig.index(NAME).await;
            // Its epoch is then later than that of a new namespace.
            rig.append("held", 0..1).await;
            assert_eq!(rig.delete("held").await, 200);
            rig.restart_node().await;
            let copies = rig.world.hold_segments(NODE);
            let hold = json!({"branch_from_namespace": NAME, "read_only": true});
            assert_eq!(rig.call("POST", "/v2/namespaces/held", hold, None).await.0, 200);
            rig.kill_all();
            drop(copies);
            rig.kill_all_and_let_requests_land().await;
            let all = ["heads/held", "floors/held", "namespaces/held/", "chores/held/"];
            let lost = all[..if is_removed { 4 } else { 1 }].iter().flat_map(|it| rig.keys(it));
            lost.for_each(|key| _ = rig.replace(&key, None));
            rig.fleet.replace_all().await;
            if is_used_again {
                rig.append("held", 0..1).await;
            }
            let purge = |method| rig.call(method, "/v1/namespaces/tenant/purge", json!({}), None);
            assert_eq!((rig.delete(NAME).await, purge("POST").await.0), (200, 200));
            sleep(ms(600_000)).await;
            assert_eq!(purge("GET").await.1["is_purging"], !is_removed);
            assert_eq!(rig.keys("namespaces/tenant/segments/").is_empty(), is_removed);
        });
    }
}
