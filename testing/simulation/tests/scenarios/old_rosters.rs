//! No node trusts a roster that was put back, and the roster's floor raises no false alarm.

use bytes::Bytes;
use freshet_cluster::{Adoption, ROSTER_FLOOR_KEY, ROSTER_KEY, adopt};

use super::other_stores::{is_answered, is_every_row};
use super::*;

/// The owner sleeps through its eviction, a delete, and a rollback of the roster. Says whether it answers
/// a second after it wakes. That is not recorded, since it is known to be stale.
async fn answer_after_a_rollback(
    client: &Client,
    are_peers_alive: bool,
    loses_floor: bool,
) -> bool {
    let (fleet, (owner, other)) = (&client.fleet, create(client).await);
    let storage = &fleet.world.storage;
    // With anything left to publish, the head would tell it that it has been replaced.
    client.await_index(NAME).await;
    sleep(ms(60_000)).await;
    let (older, paused) = (storage.read(ROSTER_KEY), fleet.computer(owner).unwrap().pause());
    sleep(ms(5_000)).await;
    succeed(client, other, remove(1)).await;
    let latest = storage.read(ROSTER_KEY);
    storage.overwrite(ROSTER_KEY, older.clone());
    if loses_floor {
        storage.overwrite(ROSTER_FLOOR_KEY, None);
    }
    if !are_peers_alive {
        fleet.addresses().filter(|it| *it != owner).for_each(|it| fleet.kill(it));
    }
    drop(paused);
    let mut has_answered = false;
    for _ in 0..10 {
        sleep(ms(1_000)).await;
        has_answered |= is_answered(&client.attempt(owner, NAME, &READ, None, ms(1_000)).await);
    }
    assert!(
        !are_peers_alive || storage.read(ROSTER_KEY) == older,
        "nobody builds on the old roster"
    );
    storage.overwrite(ROSTER_KEY, latest);
    has_answered
}

#[test]
fn a_node_that_slept_through_a_rollback_trusts_no_older_roster_than_its_peers_have_seen() {
    for sponsors in [0, 3] {
        tell(
            |plan| plan.sponsors = sponsors,
            async |client| {
                assert!(!answer_after_a_rollback(client, true, true).await);
                client.fleet.settle().await;
            },
        );
    }
}

#[test]
fn a_node_that_slept_through_a_rollback_refuses_even_if_no_peer_is_left_to_tell_it() {
    for sponsors in [0, 3] {
        tell(
            |plan| plan.sponsors = sponsors,
            async |client| assert!(!answer_after_a_rollback(client, false, false).await),
        );
    }
}

#[test]
fn a_node_that_slept_through_a_rollback_refuses_if_the_rosters_floor_is_gone_too() {
    tell(
        |_| {},
        async |client| {
            let is_stale = answer_after_a_rollback(client, false, true).await;
            assert!(!is_stale, "the deleted row is returned");
        },
    );
}

/// Like [`answer_after_a_rollback`] with no peer left, but the owner's clock may stop too. The floor becomes what
/// `harm` makes of two earlier ones: one from before the roster that is put back, and that roster's own.
async fn is_stale_after_a_rollback(
    client: &Client,
    is_frozen: bool,
    harm: fn([Option<Bytes>; 2]) -> Option<Bytes>,
) -> bool {
    let (fleet, storage) = (&client.fleet, &client.fleet.world.storage);
    let (owner, other) = create(client).await;
    let oldest_floor = storage.read(ROSTER_FLOOR_KEY);
    fleet.stop(INDEXER).await;
    fleet.start(INDEXER);
    client.await_index(NAME).await;
    sleep(ms(60_000)).await;
    succeed(client, owner, READ).await;
    let (older, older_floor) = (storage.read(ROSTER_KEY), storage.read(ROSTER_FLOOR_KEY));
    let computer = fleet.computer(owner).unwrap();
    let asleep = if is_frozen { computer.freeze() } else { computer.pause() };
    sleep(ms(5_000)).await;
    succeed(client, other, remove(1)).await;
    fleet.addresses().filter(|it| *it != owner).for_each(|it| fleet.kill(it));
    sleep(ms(1_000)).await;
    let latest = storage.read(ROSTER_KEY);
    storage.overwrite(ROSTER_KEY, older);
    storage.overwrite(ROSTER_FLOOR_KEY, harm([oldest_floor, older_floor]));
    drop(asleep);
    // After the longer wait it has evicted its peers, and written a floor of its own.
    sleep(ms(fleet.world.dice.within(0..=1) * 10_000)).await;
    let attempt = client.attempt(owner, NAME, &READ, None, ms(5_000)).await;
    fleet.kill(owner);
    sleep(ms(1_000)).await;
    storage.overwrite(ROSTER_KEY, latest);
    storage.overwrite(ROSTER_FLOOR_KEY, None);
    is_every_row(&attempt)
}

#[test]
fn a_node_that_knows_that_it_slept_refuses_even_if_the_floor_goes_back_too() {
    for sponsors in [0, 3] {
        tell(
            |plan| plan.sponsors = sponsors,
            async |client| assert!(!is_stale_after_a_rollback(client, false, |[_, it]| it).await),
        );
    }
}

#[test]
fn a_node_whose_clock_stood_still_refuses_if_the_floor_is_lost_damaged_or_older_still() {
    for harm in [|_| None, |_| Some("damaged".into()), |[oldest, _]: [Option<Bytes>; 2]| oldest] {
        tell(|_| {}, async |client| assert!(!is_stale_after_a_rollback(client, true, harm).await));
    }
}

#[test]
fn a_sound_owner_replaces_a_lost_floor_and_then_stops_reading_its_head() {
    tell(
        |_| {},
        async |client| {
            let (storage, (owner, _)) = (&client.fleet.world.storage, create(client).await);
            client.await_index(NAME).await;
            storage.overwrite(ROSTER_FLOOR_KEY, None);
            for _ in 0..2 {
                succeed(client, owner, READ).await;
                sleep(ms(2_000)).await;
            }
            storage.take_requests();
            succeed(client, owner, READ).await;
            let mut requests = storage.take_requests().into_iter();
            assert!(!requests.any(|it| it.verb == Verb::Get && it.key == "heads/tenant"));
            assert!(storage.read(ROSTER_FLOOR_KEY).is_some());
            assert_eq!(client.fleet.holders(NAME), [owner]);
        },
    );
}

/// Each eviction of a dead peer would bring the old roster a version closer to its floor.
#[test]
fn nobody_builds_on_a_roster_that_is_older_than_its_floor() {
    tell(
        |_| {},
        async |client| {
            let (fleet, (owner, other)) = (&client.fleet, create(client).await);
            let storage = &fleet.world.storage;
            client.await_index(NAME).await;
            sleep(ms(60_000)).await;
            let (older, frozen) =
                (storage.read(ROSTER_KEY), fleet.computer(owner).unwrap().freeze());
            sleep(ms(5_000)).await;
            succeed(client, other, remove(1)).await;
            fleet.addresses().filter(|it| *it != owner).for_each(|it| fleet.kill(it));
            sleep(ms(1_000)).await;
            let latest = storage.read(ROSTER_KEY);
            storage.overwrite(ROSTER_KEY, older.clone());
            drop(frozen);
            sleep(ms(10_000)).await;
            assert!(!is_answered(&client.attempt(owner, NAME, &READ, None, ms(5_000)).await));
            assert_eq!(storage.read(ROSTER_KEY), older);
            storage.overwrite(ROSTER_KEY, latest);
        },
    );
}

/// The floor is sound and current, but it is of a cluster that the sleeper has never heard of.
#[test]
fn a_node_that_slept_through_an_adoption_trusts_no_roster_from_before_it() {
    const OPERATOR: usize = 9;
    tell(
        |_| {},
        async |client| {
            let (fleet, (owner, other)) = (&client.fleet, create(client).await);
            let (world, storage) = (&fleet.world, &fleet.world.storage);
            let peers = || fleet.addresses().filter(|it| *it != owner);
            client.await_index(NAME).await;
            sleep(ms(60_000)).await;
            let paused = fleet.computer(owner).unwrap().pause();
            let (older, older_floor) = (storage.read(ROSTER_KEY), storage.read(ROSTER_FLOOR_KEY));
            peers().for_each(|it| fleet.kill(it));

            let computer = world::Computer::new(world, "operator", Default::default());
            let host = computer.host();
            let (bucket, transport) = (world.bucket(OPERATOR, &host), world.transport(OPERATOR));
            let adoption = Adoption { force: true, ..Adoption::default() };
            adopt(&host, &bucket, &*transport, adoption).await.unwrap();
            peers().for_each(|it| fleet.start(it));
            sleep(ms(10_000)).await;
            succeed(client, other, remove(1)).await;
            assert_ne!(storage.read(ROSTER_FLOOR_KEY), older_floor);

            peers().for_each(|it| fleet.kill(it));
            let latest = storage.read(ROSTER_KEY);
            storage.overwrite(ROSTER_KEY, older);
            drop(paused);
            sleep(ms(1_000)).await;
            let attempt = client.attempt(owner, NAME, &READ, None, ms(5_000)).await;
            assert!(!is_every_row(&attempt), "the deleted row is returned");
            storage.overwrite(ROSTER_KEY, latest);
        },
    );
}

#[test]
fn a_rosters_floor_that_is_damaged_fails_nothing_and_is_replaced() {
    tell(
        |_| {},
        async |client| {
            let (storage, (owner, other)) = (&client.fleet.world.storage, create(client).await);
            storage.overwrite(ROSTER_FLOOR_KEY, Some("damaged".into()));
            succeed(client, owner, READ).await;
            client.fleet.stop(owner).await;
            succeed(client, other, remove(1)).await;
            assert_ne!(storage.read(ROSTER_FLOOR_KEY).unwrap(), "damaged");
        },
    );
}

/// The network holds its reads of the roster and then delivers them, so none fails, and none was sent late.
#[test]
fn a_node_whose_reads_were_held_up_refuses_even_if_the_floor_goes_back_too() {
    tell(
        |plan| plan.weather = Weather::fair(5..=10),
        async |client| {
            let (fleet, (owner, other)) = (&client.fleet, create(client).await);
            let (world, storage) = (&fleet.world, &fleet.world.storage);
            client.await_index(NAME).await;
            sleep(ms(60_000)).await;
            succeed(client, owner, READ).await;
            let keys = [ROSTER_KEY, ROSTER_FLOOR_KEY];
            let older = keys.map(|key| (key, storage.read(key)));
            let cuts =
                [Place::Bucket, Place::Processes].map(|it| world.sever(Place::Process(owner), it));
            succeed(client, other, remove(1)).await;
            fleet.addresses().filter(|it| *it != owner).for_each(|it| fleet.kill(it));
            sleep(ms(100)).await;
            let latest = storage.read(ROSTER_KEY);
            older.into_iter().for_each(|(key, body)| storage.overwrite(key, body));
            drop(cuts);
            sleep(ms(200)).await;
            let attempt = client.attempt(owner, NAME, &READ, None, ms(5_000)).await;
            assert!(!is_every_row(&attempt), "the deleted row is returned");
            fleet.kill(owner);
            sleep(ms(1_000)).await;
            storage.overwrite(ROSTER_KEY, latest);
        },
    );
}

/// Each owner then reads its head for every query, and finds its successor there during a handover.
#[test]
fn a_floor_that_keeps_vanishing_raises_no_false_alarm_while_nodes_restart_in_turn() {
    for sponsors in [0, 3] {
        tell(
            |plan| plan.sponsors = sponsors,
            async |client| {
                let (fleet, storage) = (&client.fleet, &client.fleet.world.storage);
                create(client).await;
                for address in 0..3 {
                    let router = (address + 1) % 3;
                    let request = async |step: u64| {
                        sleep(ms(step * 50)).await;
                        storage.overwrite(ROSTER_FLOOR_KEY, None);
                        let is_write = step.is_multiple_of(10);
                        let operation = if is_write { upsert(client, [1], step) } else { READ };
                        succeed(client, router, operation).await;
                    };
                    let members = || storage.roster().unwrap().members.into_iter();
                    let mut staying = Vec::from_iter(members().map(|it| it.incarnation));
                    staying.retain(|it| Some(*it) != fleet.cluster(address).unwrap().view().me);
                    tokio::join!(fleet.stop(address), join_all((0..100).map(request)));
                    assert_eq!(Vec::from_iter(members().map(|it| it.incarnation)), staying);
                    fleet.start(address);
                    fleet.settle().await;
                }
            },
        );
    }
}

/// Its clock, and every object that a warm query reads, are just as if it had never stopped.
#[test]
#[should_panic(expected = "known bug old_roster")]
fn a_node_whose_clock_stood_still_refuses_if_the_floor_is_put_back_exactly_as_it_knew_it() {
    tell(
        |_| {},
        async |client| {
            let is_stale = is_stale_after_a_rollback(client, true, |[_, it]| it).await;
            assert!(!is_stale, "known bug old_roster: the deleted row is returned");
        },
    );
}
