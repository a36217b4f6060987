//! What a takeover and a probe ask of the bucket, and that a takeover which fails does not make the next one dearer.

use freshet_storage::head::Head;

use super::*;

fn log_reads(client: &Client, by: impl Fn(usize) -> bool) -> usize {
    let requests = client.fleet.world.storage.take_requests().into_iter();
    requests.filter(|it| it.verb == Verb::Get && by(it.from) && it.key.contains("/log/")).count()
}

fn epoch(client: &Client) -> u32 {
    Head::decode(&client.fleet.world.storage.read("heads/tenant").unwrap()).unwrap().epoch.0
}

#[test]
fn a_takeover_of_an_idle_namespace_reads_a_handful_of_the_logs_keys() {
    tell(
        |_| {},
        async |client| {
            let (owner, other) = create(client).await;
            client.await_index(NAME).await;
            sleep(ms(5_000)).await;
            log_reads(client, |_| true);
            client.fleet.kill(owner);
            client.fleet.start(owner);
            succeed(client, other, READ).await;
            // Both keys of the last slot, of two beyond it, and of the new epoch's first.
            assert_eq!((epoch(client), log_reads(client, |_| true)), (2, 8));
        },
    );
}

#[test]
fn a_takeover_that_fails_again_and_again_begins_one_epoch() {
    tell(
        |_| {},
        async |client| {
            let (fleet, (owner, other)) = (&client.fleet, create(client).await);
            let held = Vec::from_iter(fleet.addresses().map(|it| fleet.world.hold_log_reads(it)));
            fleet.kill(owner);
            for _ in 0..5 {
                let attempt = client.try_once(other, NAME, READ, ms(30_000)).await;
                assert!(!matches!(attempt, Attempt::Answered(_)));
            }
            drop(held);
            client.perform(NAME, remove(1)).await;
            assert_eq!(epoch(client), 2);
        },
    );
}

#[test]
fn an_owner_that_has_served_begins_a_new_epoch_when_it_claims_again() {
    tell(
        |plan| plan.indexers = 0,
        async |client| {
            let (storage, (owner, _)) = (&client.fleet.world.storage, create(client).await);
            // It gives the namespace up once it has been unable to raise the floor for two minutes.
            storage.throttle("floors/", ms(1_000_000));
            for id in 0..3 {
                client.try_once(owner, NAME, remove(id), ms(30_000)).await;
                sleep(FLOOR_LAG).await;
            }
            sleep(ms(130_000)).await;
            storage.throttle("", ms(0));
            client.perform(NAME, remove(2)).await;
            assert_eq!((client.fleet.holders(NAME), epoch(client)), (vec![owner], 2));
        },
    );
}

#[test]
fn a_probe_does_not_look_into_an_epoch_that_has_not_begun() {
    tell(
        |_| {},
        async |client| {
            let (owner, follower) = create(client).await;
            client.fleet.follow(follower, NAME, owner);
            client.await_index(NAME).await;
            sleep(ms(5_000)).await;
            let _deaf = client.fleet.world.hold_feed(follower);
            log_reads(client, |_| true);
            let attempt = client.try_follower(follower, NAME, READ, ms(3_000)).await;
            assert!(matches!(attempt, Attempt::Answered(_)));
            let reads = log_reads(client, |from| from == follower);
            assert!((1..45).contains(&reads), "{reads}");
        },
    );
}
