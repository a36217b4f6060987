//! A copy of the bucket, or a roster that was put back, is not the bucket.

use bytes::Bytes;
use freshet_bucket::{Precondition, Store};
use freshet_cluster::{Adoption, PULSES_PREFIX, ROSTER_FLOOR_KEY, ROSTER_KEY, Role, adopt};

use super::*;

fn is_answered(attempt: &Attempt<Answer>) -> bool {
    matches!(attempt, Attempt::Answered(_))
}

/// Whether it shows all that [`create`] wrote.
fn is_every_row(attempt: &Attempt<Answer>) -> bool {
    matches!(attempt, Attempt::Answered(Answer::Rows(rows)) if rows.len() == 20)
}

#[test]
fn a_node_on_a_copy_never_joins_the_original_whose_roster_is_replicated_to_it() {
    tell(
        |_| {},
        async |client| {
            let (fleet, storage) = (&client.fleet, &client.fleet.world.storage);
            create(client).await;
            let originals = fleet.addresses();
            originals.clone().for_each(|address| fleet.kill(address));
            let (standby, copy) = (fleet.add(Role::Node), storage.copy());
            storage.lead_to(standby, copy.clone());
            fleet.start(standby);
            sleep(ms(10_000)).await;
            assert!(fleet.node(standby).unwrap().is_ready());

            // Each restart raises the original's version, until it has passed the copy's.
            for _ in 0..5 {
                originals.clone().for_each(|address| fleet.kill(address));
                originals.clone().for_each(|address| fleet.start(address));
                sleep(ms(5_000)).await;
            }
            for _ in 0..150 {
                let roster = storage.read(ROSTER_KEY).unwrap();
                copy.put(ROSTER_KEY, roster, Precondition::None).await.unwrap();
                sleep(ms(100)).await;
                let members = storage.roster().unwrap().members;
                assert!(members.iter().all(|it| it.address != standby.to_string()));
            }
            fleet.kill(standby);
            storage.lead_to(standby, storage.objects.clone());
        },
    );
}

/// Leads the owner to a copy that is `age` old, and writes through it after `delay`. Says whether that
/// was acknowledged. The write is not recorded, so any effect that it has on the original is a violation.
async fn write_to_a_copy(client: &Client, age: Duration, delay: Duration) -> bool {
    let (storage, (owner, other)) = (&client.fleet.world.storage, create(client).await);
    sleep(ms(10_000)).await;
    let copy = storage.copy();
    sleep(age).await;
    storage.lead_to(owner, copy);
    sleep(delay).await;
    let attempt = client.attempt(owner, NAME, &remove(1), None, ms(500)).await;

    sleep(ms(5_000)).await;
    if age > ms(0) {
        succeed(client, other, remove(2)).await;
        assert!(!is_answered(&client.try_once(owner, NAME, READ, ms(3_000)).await));
        assert!(!client.fleet.node(owner).unwrap().is_ready());
    }
    storage.lead_to(owner, storage.objects.clone());
    is_answered(&attempt)
}

#[test]
fn a_node_whose_endpoint_comes_to_lead_to_an_old_copy_stops_and_is_replaced() {
    for lease in [ms(0), ms(1_000)] {
        tell(
            |plan| plan.lease = lease,
            async |client| assert!(!write_to_a_copy(client, ms(2_000), ms(2_000)).await),
        );
    }
}

/// Leads the owner to a copy that is `age` old, and at once makes `change` there under a key. Says whether
/// that or a resend was acknowledged.
async fn change_a_copy_at_once(client: &Client, age: Duration, change: Operation) -> bool {
    let (storage, (owner, _)) = (&client.fleet.world.storage, create(client).await);
    sleep(ms(10_000)).await;
    let copy = storage.copy();
    sleep(age).await;
    storage.lead_to(owner, copy);
    let attempt = async |delay| {
        sleep(ms(delay)).await;
        client.attempt(owner, NAME, &change, Some(1), ms(5_000)).await
    };
    let attempts = join_all([0, 200, 400, 600].map(attempt)).await;
    client.fleet.kill(owner);
    sleep(ms(1_000)).await;
    storage.lead_to(owner, storage.objects.clone());
    attempts.iter().any(is_answered)
}

#[test]
fn no_write_is_acknowledged_in_the_first_second_on_a_copy() {
    for lease in [ms(0), ms(1_000)] {
        for change in [remove(1), Operation::Delete] {
            tell(
                |plan| plan.lease = lease,
                async |client| {
                    assert!(!change_a_copy_at_once(client, ms(2_000), change.clone()).await)
                },
            );
        }
    }
}

/// It gives the same reply to every request as the original would.
#[test]
#[should_panic(expected = "known bug endpoint_leads_to_copy")]
fn no_write_is_acknowledged_on_a_copy_that_is_exactly_current() {
    tell(
        |_| {},
        async |client| {
            let is_lost = change_a_copy_at_once(client, ms(0), remove(1)).await;
            assert!(!is_lost, "known bug endpoint_leads_to_copy: an acknowledged write is lost");
        },
    );
}

/// A tool that copies a live bucket is likeliest to miss the objects that keep changing.
/// Each pulse there is gone, or has become `remains`.
async fn write_to_a_copy_without_pulses(
    client: &Client,
    is_every_process_led_there: bool,
    remains: Option<Bytes>,
) -> bool {
    let (fleet, (owner, _)) = (&client.fleet, create(client).await);
    let storage = &fleet.world.storage;
    sleep(ms(10_000)).await;
    let copy = storage.copy();
    for key in pulses(client) {
        match remains.clone() {
            Some(body) => drop(copy.put(&key, body, Precondition::None).await.unwrap()),
            None => copy.delete(&[key]).await.unwrap(),
        }
    }
    let led = fleet.addresses().filter(|it| *it == owner || is_every_process_led_there);
    led.clone().for_each(|address| storage.lead_to(address, copy.clone()));
    sleep(ms(3_000)).await;
    let attempt = client.attempt(owner, NAME, &remove(1), None, ms(1_000)).await;
    led.for_each(|address| storage.lead_to(address, storage.objects.clone()));
    is_answered(&attempt)
}

#[test]
fn a_node_that_is_led_to_a_copy_without_pulses_stops() {
    tell(
        |_| {},
        async |client| assert!(!write_to_a_copy_without_pulses(client, false, None).await),
    );
}

/// It comes back by itself once the endpoints are mended, which the story's last read shows.
#[test]
fn a_whole_cluster_that_is_led_to_a_copy_without_pulses_stops() {
    for (lease, remains) in [(ms(0), None), (ms(1_000), None), (ms(0), Some(Bytes::new()))] {
        tell(
            |plan| plan.lease = lease,
            async |client| {
                assert!(!write_to_a_copy_without_pulses(client, true, remains.clone()).await);
                sleep(ms(5_000)).await;
                succeed(client, client.any_node(), remove(2)).await;
            },
        );
    }
}

fn pulses(client: &Client) -> Vec<String> {
    let keys = client.fleet.world.storage.objects.contents().into_keys();
    keys.filter(|key| key.starts_with(PULSES_PREFIX)).collect()
}

#[test]
fn one_pulse_that_is_left_brings_the_others_back_with_no_restart() {
    tell(
        |plan| plan.nodes = 8,
        async |client| {
            let (storage, (owner, _)) = (&client.fleet.world.storage, create(client).await);
            for body in [None, Some("damaged".into())] {
                pulses(client)[1..].iter().for_each(|key| storage.overwrite(key, body.clone()));
                sleep(ms(15_000)).await;
                succeed(client, owner, upsert(client, [1], 0)).await;
                assert_eq!(pulses(client).len(), 9);
            }
        },
    );
}

/// The oldest node takes a pulse that has not changed for an hour to be a dead process's.
#[test]
fn a_bucket_that_takes_no_pulses_for_hours_is_served_again_with_no_restart() {
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        (plan.nodes, plan.indexers) = (1, 0);
        let client = Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        let (owner, _) = create(&client).await;
        world.storage.throttle(PULSES_PREFIX, ms(100_000_000));
        sleep(ms(7_300_000)).await;
        world.storage.throttle("", ms(0));
        sleep(ms(5_000)).await;
        succeed(&client, owner, remove(1)).await;
    });
    told.unwrap();
}

/// The other node takes its pulse for a dead process's, and is then not there to vouch for the store.
#[test]
fn a_node_that_slept_for_hours_serves_again_though_its_last_peer_has_gone() {
    for is_frozen in [false, true] {
        let told = world::run(0, async |world| {
            let mut plan = Plan::default();
            (plan.nodes, plan.indexers, plan.lease) = (2, 0, ms(0));
            let client = Client::new(Fleet::launch(&world, plan));
            client.fleet.settle().await;
            let (sleeper, _) = create(&client).await;
            let computer = client.fleet.computer(sleeper).unwrap();
            let asleep = if is_frozen { computer.freeze() } else { computer.pause() };
            sleep(ms(7_300_000)).await;
            assert_eq!(pulses(&client).len(), 1);
            client.fleet.kill(1 - sleeper);
            drop(asleep);
            sleep(ms(20_000)).await;
            succeed(&client, sleeper, remove(1)).await;
        });
        told.unwrap();
    }
}

/// A copy that was made during a pause has the node's latest count, in its pulse or in the record of that.
#[test]
#[should_panic(expected = "known bug endpoint_leads_to_copy")]
fn no_write_is_acknowledged_on_an_old_copy_that_was_made_while_its_node_slept() {
    let is_acknowledged = |nap| {
        let told = world::run(0, async |world| {
            let mut plan = Plan::default();
            (plan.nodes, plan.indexers, plan.lease) = (2, 0, ms(0));
            let client = Client::new(Fleet::launch(&world, plan));
            client.fleet.settle().await;
            let (sleeper, _) = create(&client).await;
            let asleep = client.fleet.computer(sleeper).unwrap().pause();
            sleep(nap).await;
            world.storage.lead_to(sleeper, world.storage.copy());
            succeed(&client, 1 - sleeper, remove(2)).await;
            client.fleet.kill(1 - sleeper);
            drop(asleep);
            sleep(ms(40_000)).await;
            is_answered(&client.attempt(sleeper, NAME, &remove(1), None, ms(5_000)).await)
        });
        told.unwrap()
    };
    let acknowledged = [ms(30_000), ms(7_300_000)].map(is_acknowledged);
    assert_eq!(acknowledged, [false; 2], "known bug endpoint_leads_to_copy");
}

/// The store gives the same replies as in `a_whole_cluster_that_is_led_to_a_copy_without_pulses_stops`.
#[test]
#[should_panic(expected = "known bug lost_pulses_stop_the_cluster")]
fn a_cluster_whose_pulses_were_all_deleted_serves_again_by_itself() {
    tell(
        |_| {},
        async |client| {
            let (storage, (owner, _)) = (&client.fleet.world.storage, create(client).await);
            pulses(client).iter().for_each(|key| storage.overwrite(key, None));
            sleep(ms(60_000)).await;
            let attempt = client.try_once(owner, NAME, READ, CALM_PATIENCE).await;
            assert!(is_answered(&attempt), "known bug lost_pulses_stop_the_cluster");
        },
    );
}

/// With none left, the store cannot be told from a copy. A restart is the operator's word that it is not.
#[test]
fn a_pulse_that_is_deleted_or_damaged_is_written_anew() {
    tell(
        |_| {},
        async |client| {
            let (storage, (owner, _)) = (&client.fleet.world.storage, create(client).await);
            for body in [None, Some("damaged".into())] {
                pulses(client).iter().for_each(|key| storage.overwrite(key, body.clone()));
                sleep(ms(5_000)).await;
                assert!(!is_answered(&client.try_once(owner, NAME, READ, ms(1_000)).await));
                client.fleet.stop(INDEXER).await;
                client.fleet.start(INDEXER);
                sleep(ms(5_000)).await;
                succeed(client, owner, upsert(client, [1], 0)).await;
                assert_eq!(pulses(client).len(), 4);
            }
            client.fleet.stop(owner).await;
            assert_eq!(pulses(client).len(), 3);
        },
    );
}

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
    for lease in [ms(0), ms(1_000)] {
        tell(
            |plan| plan.lease = lease,
            async |client| {
                assert!(!answer_after_a_rollback(client, true, true).await);
                client.fleet.settle().await;
            },
        );
    }
}

#[test]
fn a_node_that_slept_through_a_rollback_refuses_even_if_no_peer_is_left_to_tell_it() {
    for lease in [ms(0), ms(1_000)] {
        tell(
            |plan| plan.lease = lease,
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
    for lease in [ms(0), ms(1_000)] {
        tell(
            |plan| plan.lease = lease,
            async |client| assert!(!is_stale_after_a_rollback(client, false, |[_, it]| it).await),
        );
    }
}

#[test]
fn a_node_whose_clock_stood_still_refuses_if_the_floor_is_lost_damaged_or_older_still() {
    for harm in [|_| None, |_| Some("damaged".into()), |[oldest, _]: [Option<Bytes>; 2]| oldest] {
        tell(
            |plan| plan.lease = ms(0),
            async |client| assert!(!is_stale_after_a_rollback(client, true, harm).await),
        );
    }
}

/// Its clock, and every object that a warm query reads, are just as if it had never stopped.
#[test]
#[should_panic(expected = "known bug old_roster")]
fn a_node_whose_clock_stood_still_refuses_if_the_floor_is_put_back_exactly_as_it_knew_it() {
    tell(
        |plan| plan.lease = ms(0),
        async |client| {
            let is_stale = is_stale_after_a_rollback(client, true, |[_, it]| it).await;
            assert!(!is_stale, "known bug old_roster: the deleted row is returned");
        },
    );
}

#[test]
fn a_node_whose_clock_stood_still_answers_nothing_from_an_old_roster_while_a_peer_lives() {
    tell(
        |plan| (plan.lease, plan.weather) = (ms(0), Weather::fair(1..=3)),
        async |client| {
            let (fleet, (owner, other)) = (&client.fleet, create(client).await);
            let storage = &fleet.world.storage;
            let read_both = || [ROSTER_KEY, ROSTER_FLOOR_KEY].map(|key| (key, storage.read(key)));
            client.await_index(NAME).await;
            sleep(ms(60_000)).await;
            let (older, frozen) = (read_both(), fleet.computer(owner).unwrap().freeze());
            sleep(ms(10_000)).await;
            succeed(client, other, remove(1)).await;
            let latest = read_both();
            older.into_iter().for_each(|(key, body)| storage.overwrite(key, body));
            drop(frozen);
            let attempt = client.attempt(owner, NAME, &READ, None, ms(5_000)).await;
            assert!(!is_every_row(&attempt), "the deleted row is returned");
            latest.into_iter().for_each(|(key, body)| storage.overwrite(key, body));
        },
    );
}

#[test]
fn a_sound_owner_replaces_a_lost_floor_and_then_stops_reading_its_head() {
    tell(
        |plan| plan.lease = ms(0),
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
        |plan| plan.lease = ms(0),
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
        |plan| (plan.lease, plan.weather) = (ms(0), Weather::fair(5..=10)),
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
    for lease in [ms(0), ms(1_000)] {
        tell(
            |plan| plan.lease = lease,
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

/// The copy's roster and head both still name it. Only its pulse shows that they are old.
#[test]
fn a_node_that_was_replaced_in_its_sleep_answers_nothing_when_it_wakes_on_an_old_copy() {
    for lease in [ms(0), ms(1_000)] {
        tell(
            |plan| plan.lease = lease,
            async |client| {
                let (fleet, (owner, other)) = (&client.fleet, create(client).await);
                let storage = &fleet.world.storage;
                client.await_index(NAME).await;
                sleep(ms(30_000)).await;
                let copy = storage.copy();
                sleep(ms(3_000)).await;
                let paused = fleet.computer(owner).unwrap().pause();
                sleep(ms(5_000)).await;
                succeed(client, other, remove(1)).await;
                fleet.addresses().filter(|it| *it != owner).for_each(|it| fleet.kill(it));
                storage.lead_to(owner, copy);
                drop(paused);
                let attempt = client.attempt(owner, NAME, &READ, None, ms(5_000)).await;
                assert!(!is_every_row(&attempt), "the deleted row is returned");
                fleet.kill(owner);
                sleep(ms(1_000)).await;
                storage.lead_to(owner, storage.objects.clone());
            },
        );
    }
}

/// It tells every member that it has left, while it deletes the pulse that they would know it by.
#[test]
fn a_process_that_leaves_does_not_report_that_its_store_is_a_copy() {
    let (report, errors) = std::sync::mpsc::channel();
    let log = tracing_subscriber::fmt().with_max_level(tracing::Level::ERROR);
    let log = log.with_writer(move || report.send(()).map(|()| std::io::sink()).unwrap());
    let _logging = tracing::subscriber::set_default(log.finish());
    let told = world::run(0, async |world| {
        let fleet = Fleet::launch(&world, Plan::default());
        fleet.settle().await;
        let broken = world.break_link(INDEXER, 0);
        fleet.kill(0);
        fleet.start(0);
        fleet.settle().await;
        let newcomer = fleet.cluster(0).unwrap().view().me.unwrap();
        let (cluster, host) =
            (fleet.cluster(INDEXER).unwrap(), fleet.computer(INDEXER).unwrap().host());
        let leave = async move {
            cluster.leave().await;
            drop(broken);
            cluster.call(newcomer, freshet_cluster::Service::Cluster, Default::default()).await
        };
        format!("{:?}", host.spawn(leave).await)
    });
    assert!(told.as_ref().unwrap().contains("another store"), "{told:?}");
    assert_eq!(errors.try_iter().count(), 0);
}
