//! Entries and seals that are lost, misread, or another namespace's.

use freshet_simulation::world::Cut;

use super::*;

const FLOOR: &str = "floors/tenant";

/// With no floor, only the later entries can tell.
#[test]
fn an_entry_that_is_lost_anywhere_but_at_the_end_is_damage_even_without_a_floor() {
    let objects = tell_afresh(async |rig| {
        rig.kill_indexer();
        rig.append(NAME, 0..125).await;
        rig.objects()
    });
    for lost in 0..124 {
        let told = tell_from(1, &Objects::new(), async |rig| {
            rig.kill_all();
            for (key, body) in objects.iter().filter(|(key, _)| *key != FLOOR) {
                rig.replace(key, Some(body.clone()));
            }
            rig.replace(&slot(NAME, 1, lost), None);
            rig.restart_node().await;
            assert_eq!(rig.rows(NAME).await, Err(500));
        });
        told.unwrap_or_else(|reason| panic!("slot {lost}: {reason}"));
    }
}

#[test]
fn any_run_of_lost_entries_is_damage_and_can_be_put_back() {
    for lost in [3..4, 2..50, 59..60, 1..60] {
        tell_afresh(async |rig| {
            rig.kill_indexer();
            rig.append(NAME, 0..60).await;
            sleep(ms(2_000)).await;
            let keys = Vec::from_iter(lost.map(|lost| slot(NAME, 1, lost)));
            rig.survive(&Vec::from_iter(keys.iter().map(|key| (&**key, None)))).await;
        });
    }
}

/// Rows are appended, and the bucket then loses the `lost` entries and gets an earlier floor back.
async fn lose_under_an_old_floor(rig: &Rig, lost: std::ops::Range<u64>) {
    rig.kill_indexer();
    rig.append(NAME, 0..2).await;
    sleep(FLOOR_LAG).await;
    let floor = rig.world.storage.read(FLOOR);
    rig.append(NAME, 2..lost.end + 1).await;
    sleep(FLOOR_LAG).await;
    lost.for_each(|lost| drop(rig.replace(&slot(NAME, 1, lost), None)));
    rig.replace(FLOOR, floor);
}

#[test]
fn after_a_stop_any_run_of_lost_entries_is_damage_though_the_floor_has_gone_back() {
    plant_named_bug();
    for lost in [2..3, 2..5, 3..20, 2..60] {
        tell_afresh(async |rig| {
            lose_under_an_old_floor(rig, lost.clone()).await;
            rig.kill_all();
            rig.restart_node().await;
            assert_eq!(rig.rows(NAME).await, Err(500), "{lost:?}");
            assert_eq!(rig.world.storage.read(&slot(NAME, 1, lost.start)), None, "it was sealed");
        });
    }
}

#[test]
fn a_running_cluster_notices_two_lost_entries_though_the_floor_has_gone_back() {
    plant_named_bug();
    // Sponsors may still hold a mark, which shows the loss by itself.
    for (lost, sponsors) in [(1, 3), (2, 3), (1, 0), (2, 0)] {
        let told = world::run(0, async |world| {
            let mut plan = Plan::default();
            (plan.indexers, plan.sponsors) = (0, sponsors);
            let client = Client::new(Fleet::launch(&world, plan));
            client.fleet.settle().await;
            let (owner, other) = create(&client).await;
            sleep(FLOOR_LAG).await;
            let floor = world.storage.read(FLOOR);
            for id in 0..=lost {
                succeed(&client, owner, remove(id)).await;
            }
            sleep(FLOOR_LAG).await;
            client.fleet.kill(owner);
            (1..=lost).for_each(|lost| world.storage.overwrite(&slot(NAME, 1, lost), None));
            world.storage.overwrite(FLOOR, floor);
            let path = format!("/v2/namespaces/{NAME}/query");
            let query = json!({"rank_by": ["id", "asc"], "top_k": 1});
            assert_eq!(client.status_of(other, "POST", path, query).await, 500);
        });
        told.unwrap();
    }
}

#[test]
fn entries_beyond_a_gap_that_was_sealed_by_mistake_are_kept_and_reported() {
    tell_afresh(async |rig| {
        rig.kill_indexer();
        rig.append(NAME, 0..70).await;
        rig.kill_all();
        (2..65).for_each(|lost| drop(rig.replace(&slot(NAME, 1, lost), None)));
        rig.replace(FLOOR, None);
        rig.restart_node().await;
        sleep(SWEEPING_TIME).await;
        assert_eq!(rig.fleet.holders(NAME), [NODE]);
        assert!((65..70).all(|kept| rig.objects().contains_key(&slot(NAME, 1, kept))));
        assert!(rig.damage().await[0].contains(&slot(NAME, 1, 2)));
    });
}

/// Two entries, a seal, and an entry of the next epoch. Gives the seal's key.
async fn take_over_once(rig: &Rig) -> String {
    rig.kill_indexer();
    rig.append(NAME, 0..2).await;
    rig.restart_node().await;
    rig.append(NAME, 2..3).await;
    slot(NAME, 1, 2)
}

#[test]
fn one_bad_reply_for_a_seal_or_an_entry_fails_nothing() {
    for misread in [1, 2] {
        tell_afresh(async |rig| {
            take_over_once(rig).await;
            let (expected, key) = (rig.rows(NAME).await, slot(NAME, 1, misread));
            rig.kill_all();
            rig.world.storage.lie_once(&key, Some(flipped(&rig.objects()[&key], 60)));
            for _ in 0..2 {
                rig.restart_node().await;
                assert_eq!(rig.rows(NAME).await, expected);
            }
        });
    }
}

#[test]
fn a_damaged_seal_can_be_put_back() {
    tell_afresh(async |rig| {
        let seal = take_over_once(rig).await;
        rig.lose_mirrors().await;
        rig.restart_node().await;
        rig.survive(&[(&seal, Some(flipped(&rig.objects()[&seal], 60)))]).await;
    });
}

#[test]
fn both_seals_of_a_mirrored_epoch_can_go_once_its_end_is_recorded() {
    for body in [None, Some(Bytes::from("damaged"))] {
        tell_afresh(async |rig| {
            let seal = take_over_once(rig).await;
            let expected = rig.rows(NAME).await.unwrap();
            rig.replace(&seal, body);
            assert_eq!(rig.damage().await, [""; 0]);
            rig.restart_node().await;
            assert_eq!(rig.rows(NAME).await, Ok(expected));
        });
    }
}

#[test]
fn another_namespaces_entry_or_seal_is_damage() {
    for place in [1, 2] {
        tell_afresh(async |rig| {
            rig.kill_indexer();
            rig.append("other", 10..12).await;
            rig.append(NAME, 0..3).await;
            rig.restart_node().await;
            rig.rows("other").await.unwrap();
            let foreign = rig.world.storage.read(&slot("other", 1, place));
            rig.survive(&[(&slot(NAME, 1, place), foreign), (FLOOR, None)]).await;
        });
    }
}

/// What another cluster has in this slot of a namespace of the same name.
pub(super) fn entry_of_another_cluster(key: &str) -> Option<Bytes> {
    let told = tell_from(7, &Objects::new(), async |rig| {
        rig.kill_indexer();
        rig.append(NAME, 10..12).await;
        rig.world.storage.read(key).unwrap()
    });
    Some(told.unwrap())
}

#[test]
fn an_entry_of_a_namespace_of_the_same_name_in_another_cluster_is_damage() {
    let key = slot(NAME, 1, 1);
    let other = entry_of_another_cluster(&key);
    tell_afresh(async |rig| {
        rig.kill_indexer();
        rig.append(NAME, 0..3).await;
        rig.survive(&[(&key, other)]).await;
    });
}

#[test]
fn another_clusters_entry_is_not_folded_while_the_owner_lives() {
    let key = slot(NAME, 1, 1);
    let other = entry_of_another_cluster(&key);
    tell_afresh(async |rig| {
        rig.kill_indexer();
        rig.append(NAME, 0..3).await;
        let (expected, exact) = (rig.rows(NAME).await, rig.replace(&key, other));
        rig.fleet.start(NODE + 1);
        sleep(SWEEPING_TIME).await;
        assert!(rig.keys("namespaces/tenant/segments/").is_empty());
        rig.replace(&key, exact);
        rig.restart_node().await;
        assert_eq!(rig.rows(NAME).await, expected);
    });
}

/// A seal does not say which cluster wrote it, and need not.
#[test]
fn another_clusters_seal_in_place_of_the_last_entry_is_damage() {
    let key = slot(NAME, 1, 2);
    let other = tell_from(7, &Objects::new(), async |rig| {
        rig.kill_indexer();
        rig.append(NAME, 10..12).await;
        rig.restart_node().await;
        rig.rows(NAME).await.unwrap();
        rig.world.storage.read(&key).unwrap()
    });
    tell_afresh(async |rig| {
        rig.kill_indexer();
        rig.append(NAME, 0..3).await;
        sleep(ms(3_000)).await;
        rig.survive(&[(&key, Some(other.unwrap()))]).await;
    });
}

/// Tells a story of an owner and a follower that its feed does not reach, until the story drops that cut.
/// Nothing is indexed, and nobody takes over.
fn tell_of_unfed_follower(story: impl AsyncFnOnce(&Client, usize, usize, [Cut; 2])) {
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        plan.indexers = 0;
        let client = Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        let (owner, follower) = create(&client).await;
        client.fleet.follow(follower, NAME, owner);
        sleep(ms(2_000)).await;
        let _no_takeover = [0, 1, 2].map(|node| world.refuse_roster_swaps(node));
        let unfed = world.sever(Place::Process(owner), Place::Process(follower));
        story(&client, owner, follower, unfed).await;
        client.check();
    });
    told.unwrap();
}

#[test]
fn a_follower_whose_owner_is_gone_does_not_take_a_lost_entry_for_the_end_of_the_log() {
    tell_of_unfed_follower(async |client, owner, follower, _unfed| {
        let world = &client.fleet.world;
        // The follower does answer from a probe while nothing is lost.
        let ask = || client.try_follower(follower, NAME, READ, ms(3_000));
        assert!(matches!(ask().await, Attempt::Answered(_)));
        succeed(client, owner, remove(1)).await;
        assert!(world.storage.read(&slot(NAME, 1, 1)).is_some());
        world.storage.overwrite(&slot(NAME, 1, 1), None);
        sleep(ms(2_000)).await;
        let _gone = world.sever(Place::Process(owner), Place::Processes);
        assert_eq!(client.fleet.followers(NAME), [follower]);
        let attempt = ask().await;
        assert!(!matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
    });
}

#[test]
fn a_follower_answers_nothing_from_another_clusters_entry() {
    let key = slot(NAME, 1, 1);
    let other = entry_of_another_cluster(&key);
    for is_owner_gone in [false, true] {
        tell_of_unfed_follower(async |client, owner, follower, unfed| {
            let world = &client.fleet.world;
            succeed(client, owner, remove(1)).await;
            world.storage.overwrite(&key, other.clone());
            // The feed has only the latest entries, so it may have to read this one either way.
            let _gone = is_owner_gone.then(|| world.sever(Place::Process(owner), Place::Processes));
            let attempt = client.try_follower(follower, NAME, READ, ms(3_000)).await;
            assert!(!matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
            drop(unfed);
            for _ in 0..5 {
                client.try_follower(follower, NAME, READ, ms(3_000)).await;
                sleep(ms(500)).await;
            }
        });
    }
}

/// An owner is replaced without hearing of it, and the bucket loses its successor's seal. Says whether
/// it then acknowledges a write: one that was on its way, or with `stops_clock` a new one.
fn writes_through_a_lost_seal(sponsors: usize, stops_clock: bool) -> bool {
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        (plan.indexers, plan.sponsors) = (0, sponsors);
        let client = Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        let (owner, other) = create(&client).await;
        let _unaware = world.cut(Place::Roster, Place::Process(owner));
        sleep(ms(250)).await;
        let frozen = stops_clock.then(|| client.fleet.computer(owner).unwrap().freeze());
        let _alone = world.sever(Place::Process(owner), Place::Processes);
        let _kept_out = world.refuse_roster_swaps(owner);
        let (stalled, removal) = (world.cut(Place::Process(owner), Place::Bucket), remove(2));
        let write = || client.attempt(owner, NAME, &removal, None, ms(20_000));
        let succession = async {
            sleep(ms(300)).await;
            world.evict(owner);
            sleep(ms(3_000)).await;
            succeed(&client, other, remove(1)).await;
            assert!(world.storage.read(&slot(NAME, 1, 1)).is_some());
            world.storage.overwrite(&slot(NAME, 1, 1), None);
            drop((stalled, frozen));
        };
        let attempt = if stops_clock {
            succession.await;
            write().await
        } else {
            tokio::join!(write(), succession).0
        };
        matches!(attempt, Attempt::Answered(_))
    });
    told.unwrap()
}

#[test]
fn a_deposed_owner_acknowledges_nothing_although_the_seal_is_lost() {
    for sponsors in [0, 3] {
        assert!(
            !writes_through_a_lost_seal(sponsors, false),
            "its successor never reads that entry"
        );
    }
}

#[test]
fn a_frozen_and_deposed_owner_acknowledges_nothing_after_a_lost_seal() {
    for sponsors in [0, 3] {
        assert!(!writes_through_a_lost_seal(sponsors, true));
    }
}

/// What is answered once the last entry is lost, whose owner died so long `after` it acknowledged that.
fn rows_without_the_last_entry(after: Duration) -> Rows {
    tell_afresh(async |rig| {
        rig.kill_indexer();
        rig.append(NAME, 0..2).await;
        sleep(after).await;
        rig.kill_all();
        assert!(rig.replace(&slot(NAME, 1, 1), None).is_some());
        rig.restart_node().await;
        rig.rows(NAME).await
    })
}

#[test]
fn the_loss_of_both_keys_of_an_entry_is_noticed_once_the_floor_has_followed() {
    assert_eq!(rows_without_the_last_entry(FLOOR_LAG), Err(500));
}

#[test]
fn the_loss_of_both_keys_of_an_entry_is_noticed_if_its_owner_died_as_it_acknowledged_it() {
    assert_eq!(rows_without_the_last_entry(ms(0)), Err(500));
}

/// The bucket is then exactly what it would be had the owner died before it sent the entry.
#[test]
#[should_panic(expected = "known bug lost_last_entry")]
fn the_loss_of_an_entry_together_with_every_object_that_mentions_it_is_noticed() {
    tell_afresh(async |rig| {
        rig.kill_indexer();
        rig.append(NAME, 0..1).await;
        let older_floor = rig.world.storage.read(FLOOR);
        rig.append(NAME, 1..2).await;
        rig.kill_all();
        assert!(rig.replace(&slot(NAME, 1, 1), None).is_some());
        rig.replace(FLOOR, older_floor);
        rig.restart_node().await;
        let rows = rig.rows(NAME).await;
        assert!(rows == Err(500), "known bug lost_last_entry: {rows:?}");
    });
}
