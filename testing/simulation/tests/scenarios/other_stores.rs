//! A copy of the bucket is not the bucket.

use freshet_bucket::{Precondition, Store};
use freshet_cluster::{PULSES_PREFIX, ROSTER_KEY, Role};

use super::*;

pub fn is_answered(attempt: &Attempt<Answer>) -> bool {
    matches!(attempt, Attempt::Answered(_))
}

/// Whether it shows all that [`create`] wrote.
pub fn is_every_row(attempt: &Attempt<Answer>) -> bool {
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
            sleep(ms(1_000)).await;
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
    for sponsors in [0, 3] {
        tell(
            |plan| plan.sponsors = sponsors,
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
    for sponsors in [0, 3] {
        for change in [remove(1), Operation::Delete] {
            tell(
                |plan| plan.sponsors = sponsors,
                async |client| {
                    assert!(!change_a_copy_at_once(client, ms(2_000), change.clone()).await)
                },
            );
        }
    }
}

/// The copy lacks the owner's pulse, as the original would if somebody had deleted that.
#[test]
fn no_write_is_acknowledged_on_a_copy_from_before_the_node_started() {
    for delay in [0, 3_000] {
        tell(
            |_| {},
            async |client| {
                let (fleet, (owner, _)) = (&client.fleet, create(client).await);
                let (storage, copy) = (&fleet.world.storage, fleet.world.storage.copy());
                fleet.replace_all().await;
                succeed(client, owner, upsert(client, [1], 0)).await;
                let owner = fleet.holders(NAME)[0];
                storage.lead_to(owner, copy.clone());
                sleep(ms(delay)).await;
                let attempt = client.attempt(owner, NAME, &remove(1), None, ms(5_000)).await;
                assert!(!is_answered(&attempt));
                let token = fleet.cluster(owner).unwrap().view().own_incarnations[0].token;
                let pulse = format!("{PULSES_PREFIX}{token:016x}");
                assert!(storage.read(&pulse).is_some() && !copy.contents().contains_key(&pulse));
                fleet.kill(owner);
                sleep(ms(1_000)).await;
                storage.lead_to(owner, storage.objects.clone());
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

/// The other node takes its pulse for a dead process's.
#[test]
fn a_node_that_slept_for_hours_serves_again_though_its_last_peer_has_gone() {
    for is_frozen in [false, true] {
        let told = world::run(0, async |world| {
            let mut plan = Plan::default();
            (plan.nodes, plan.indexers) = (2, 0);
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

#[test]
fn a_cluster_whose_pulses_were_all_deleted_serves_again_by_itself() {
    tell(
        |_| {},
        async |client| {
            let (storage, (owner, _)) = (&client.fleet.world.storage, create(client).await);
            pulses(client).iter().for_each(|key| storage.overwrite(key, None));
            sleep(ms(60_000)).await;
            let attempt = client.try_once(owner, NAME, READ, CALM_PATIENCE).await;
            assert!(is_answered(&attempt));
        },
    );
}

#[test]
fn a_pulse_that_is_deleted_or_damaged_is_written_anew() {
    tell(
        |_| {},
        async |client| {
            let (storage, (owner, _)) = (&client.fleet.world.storage, create(client).await);
            for body in [None, Some("damaged".into())] {
                pulses(client).iter().for_each(|key| storage.overwrite(key, body.clone()));
                sleep(ms(5_000)).await;
                succeed(client, owner, upsert(client, [1], 0)).await;
                assert_eq!(pulses(client).len(), 4);
            }
            client.fleet.stop(owner).await;
            assert_eq!(pulses(client).len(), 3);
        },
    );
}

/// The copy's roster and head both still name it. Only its pulse shows that they are old.
#[test]
fn a_node_that_was_replaced_in_its_sleep_answers_nothing_when_it_wakes_on_an_old_copy() {
    for sponsors in [0, 3] {
        tell(
            |plan| plan.sponsors = sponsors,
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
