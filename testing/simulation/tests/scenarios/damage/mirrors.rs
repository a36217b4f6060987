//! The loss of one of a slot's two keys costs nothing.

use freshet_storage::log::seal;
use freshet_storage::position::Epoch;

use super::every_object::{EXTRA, Shape, build, harms, kind};
use super::log::entry_of_another_cluster;
use super::*;

#[test]
fn no_harm_to_any_one_object_of_a_log_fails_a_request_or_loses_a_row() {
    let sound = tell_afresh(async |rig| build(rig, Shape::Sealed).await);
    let keys =
        Vec::from_iter(sound.objects.keys().filter(|it| it.contains(NAME) && kind(it) == "log"));
    assert_eq!(keys.len(), 12, "five entries and a seal");
    for (key, (harm, body)) in
        keys.iter().flat_map(|it| std::iter::repeat(*it).zip(harms(&sound, it)))
    {
        let mut objects = sound.objects.clone();
        objects.remove(key);
        objects.extend(body.map(|body| (key.clone(), body)));
        let told = tell_from(1, &objects, async |rig| {
            assert_eq!(rig.damage().await, [""; 0]);
            assert_eq!(rig.rows(NAME).await, sound.rows[0]);
            rig.write(NAME, &[], &[EXTRA]).await;
            rig.index(NAME).await;
            sleep(SWEEPING_TIME).await;
            rig.restart_node().await;
            assert_eq!(rig.rows(NAME).await, sound.rows[0]);
        });
        told.unwrap_or_else(|reason| panic!("{key}, {harm}: {reason}"));
    }
}

#[test]
fn no_harm_to_one_key_loses_the_last_entry_of_an_owner_that_died_as_it_acknowledged_it() {
    let foreign = entry_of_another_cluster(&slot(NAME, 1, 1));
    for body in [None, Some(Bytes::from("damaged")), foreign] {
        for key in both_keys(1, 1) {
            tell_afresh(async |rig| {
                rig.append(NAME, 0..2).await;
                rig.fleet.kill(NODE);
                rig.world.storage.overwrite_one(&key, body.clone());
                for _ in 0..2 {
                    rig.restart_node().await;
                    assert_eq!(rig.rows(NAME).await.unwrap()[1]["id"], 1);
                    sleep(SWEEPING_TIME).await;
                }
                assert!(both_keys(1, 1).iter().all(|key| rig.world.storage.read(key).is_none()));
            });
        }
    }
}

#[test]
fn verify_names_a_lost_key_and_the_next_owner_puts_it_back() {
    for key in both_keys(1, 1) {
        tell_afresh(async |rig| {
            rig.kill_indexer();
            rig.append(NAME, 0..3).await;
            sleep(FLOOR_LAG).await;
            let exact = rig.world.storage.read(&key);
            rig.world.storage.overwrite_one(&key, None);
            let found = rig.verify().await.remove(0);
            assert_eq!((found.entries, found.damage.len()), (3, 0));
            assert_eq!(found.lost_safeguards, [format!("{key}: the object is missing")]);
            rig.restart_node().await;
            rig.rows(NAME).await.unwrap();
            assert_eq!(rig.world.storage.read(&key), exact);
        });
    }
}

#[test]
fn a_follower_that_becomes_the_owner_puts_a_lost_key_back() {
    for (key, is_killed) in both_keys(1, 0).into_iter().zip([true, false]) {
        tell(
            |plan| plan.indexers = 0,
            async |client| {
                let (owner, follower) = create_with_follower(client).await;
                let (fleet, storage) = (&client.fleet, &client.fleet.world.storage);
                for node in
                    fleet.node_addresses().into_iter().filter(|it| ![owner, follower].contains(it))
                {
                    fleet.stop(node).await;
                }
                let exact = storage.read(&key);
                storage.overwrite_one(&key, None);
                if is_killed {
                    fleet.kill(owner)
                } else {
                    fleet.stop(owner).await
                }
                succeed(client, follower, READ).await;
                sleep(ms(8_000)).await;
                assert!(exact.is_some() && storage.read(&key) == exact, "{key} is not back");
            },
        );
    }
}

#[test]
fn a_late_entry_in_place_of_one_lost_seal_never_counts_and_the_other_seal_stays() {
    for lost in [0, 1] {
        tell_afresh(async |rig| {
            let (storage, keys) = (&rig.world.storage, both_keys(1, 1));
            rig.kill_indexer();
            rig.append(NAME, 0..1).await;
            let held = rig.world.hold_append(NODE, keys[0].clone());
            tokio::time::timeout(ms(500), rig.write(NAME, &[7], &[])).await.unwrap_err();
            rig.restart_node().await;
            rig.fleet.await_fences().await;
            let expected = rig.rows(NAME).await;
            let seal = storage.read(&keys[lost]);
            assert!(seal.is_some(), "a successor has come");
            storage.overwrite_one(&keys[lost], None);
            drop(held);
            sleep(ms(10)).await;
            assert!(storage.read(&keys[lost]).is_some_and(|entry| Some(entry) != seal));
            for _ in 0..2 {
                rig.restart_node().await;
                assert_eq!(rig.rows(NAME).await, expected);
                sleep(SWEEPING_TIME).await;
                assert_eq!(storage.read(&keys[1 - lost]), seal);
            }
            assert_eq!(storage.read(&keys[lost]), seal, "it was collected, and then sealed again");
        });
    }
}

#[test]
fn a_log_whose_slots_have_one_key_gains_mirrors_with_its_next_owner() {
    tell_afresh(async |rig| {
        rig.kill_indexer();
        rig.append(NAME, 0..6).await;
        rig.lose_mirrors().await;
        rig.restart_node().await;
        rig.append(NAME, 6..9).await;
        assert_eq!(rig.verify().await[0].lost_safeguards, [""; 0]);
        let (expected, last) = (rig.rows(NAME).await, rig.slots().pop_last());
        rig.world.storage.overwrite_one(&last.unwrap(), None);
        rig.restart_node().await;
        assert_eq!(rig.rows(NAME).await, expected);
        assert_eq!(expected.unwrap()[8]["id"], 8);
    });
}

#[test]
fn an_unacknowledged_entry_may_lose_its_only_key_while_a_successor_is_copying_it() {
    for body in [None, Some(Bytes::from("damaged"))] {
        tell_afresh(async |rig| {
            let (storage, keys) = (&rig.world.storage, both_keys(1, 1));
            rig.kill_indexer();
            rig.append(NAME, 0..1).await;
            let expected = rig.rows(NAME).await;
            let held = rig.world.hold_append(NODE, keys[0].clone());
            tokio::time::timeout(ms(500), rig.write(NAME, &[7], &[])).await.unwrap_err();
            rig.fleet.kill(NODE);
            drop(held);
            sleep(ms(10)).await;
            // As if this PUT had never been sent.
            storage.overwrite_one(&keys[0], None);
            assert!(storage.read(&keys[1]).is_some());

            let _repairs = [NODE, NODE + 1].map(|it| rig.world.hold_append(it, keys[0].clone()));
            rig.restart_node().await;
            rig.fleet.await_fences().await;
            tokio::time::timeout(ms(2_000), rig.rows(NAME)).await.unwrap_err();
            storage.overwrite_one(&keys[1], body.clone());
            rig.restart_node().await;
            assert_eq!(rig.rows(NAME).await, expected);
        });
    }
}

#[test]
fn no_harm_to_one_object_loses_an_unacknowledged_entry_that_has_a_seal_beside_it() {
    let spare = slot(NAME, 1, 1).replace("/log/", "/log/spare/");
    for sealed in both_keys(1, 1) {
        let (expected, shown) = tell_afresh(async |rig| {
            let (storage, keys) = (&rig.world.storage, both_keys(1, 1));
            rig.kill_indexer();
            rig.append(NAME, 0..1).await;
            let held = rig.world.hold_append(NODE, keys[0].clone());
            tokio::time::timeout(ms(500), rig.write(NAME, &[7], &[])).await.unwrap_err();
            rig.fleet.kill(NODE);
            drop(held);
            sleep(ms(10)).await;
            // As if a successor had got to this key first, and had then died.
            storage.overwrite_one(&sealed, None);
            let host = Computer::new(&rig.world, "operator", Default::default()).host();
            let (name, place) = (Name::new(NAME).unwrap(), Epoch(1).start().next());
            seal(&rig.world.bucket(OPERATOR, &host), &name, place, true).await.unwrap();
            rig.restart_node().await;
            (rig.rows(NAME).await, rig.objects())
        });
        assert_eq!(expected.as_ref().unwrap()[1]["id"], 7);
        for key in both_keys(1, 1).iter().chain([&spare]) {
            for body in [None, Some(Bytes::from(vec![1; 300]))] {
                let mut objects = shown.clone();
                objects.remove(key);
                objects.extend(body.map(|body| (key.clone(), body)));
                let told = tell_from(1, &objects, async |rig| {
                    assert_eq!(rig.damage().await, [""; 0]);
                    assert_eq!(rig.rows(NAME).await, expected);
                    rig.index(NAME).await;
                    assert_eq!(rig.world.storage.read(&spare), None, "it goes with its slot");
                    rig.restart_node().await;
                    assert_eq!(rig.rows(NAME).await, expected);
                });
                told.unwrap_or_else(|reason| panic!("{key}: {reason}"));
            }
        }
    }
}
