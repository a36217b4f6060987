//! What changes of owner and outages may cost a request in time.

use std::cell::Cell;

use freshet_cluster::Role;

use super::*;

#[test]
fn a_router_that_slept_through_a_handover_finds_the_new_owner_without_the_bucket() {
    tell(
        |_| {},
        async |client| {
            let (owner, _) = create(client).await;
            let read_through_all = || join_all((0..3).map(|node| succeed(client, node, READ)));
            read_through_all().await;
            client.fleet.cluster(owner).unwrap().set_weight(0).await;
            // Long enough for the old owner to hand over, and then to forget its successor.
            sleep(ms(30_000)).await;
            assert_ne!(client.fleet.holders(NAME), [owner]);
            client.fleet.world.storage.take_requests();
            read_through_all().await;
            assert!(
                client.fleet.world.storage.take_requests().iter().all(|it| it.is_for_membership())
            );
        },
    );
}

async fn query_through_restarts(
    client: &Client,
    restarts: usize,
    pause: Duration,
    complaint: &str,
) {
    let (fleet, _) = (&client.fleet, create(client).await);
    let (stopping, is_over) = (Cell::new(None), Cell::new(false));
    let read = async {
        for node in (0..3).cycle().take_while(|_| !is_over.get()) {
            if stopping.get() != Some(node) && fleet.node(node).is_some() {
                // A round trip to the bucket takes at least 100 ms.
                let attempt = client.try_once(node, NAME, READ, ms(90)).await;
                assert!(matches!(attempt, Attempt::Answered(_)), "{complaint} through {node}");
            }
            sleep(ms(3)).await;
        }
    };
    let write = async {
        while !is_over.get() {
            client.perform(NAME, upsert(client, [1], 0)).await;
            sleep(ms(100)).await;
        }
    };
    let roll = async {
        sleep(ms(5_000)).await;
        for node in (0..3).cycle().take(restarts) {
            stopping.set(Some(node));
            fleet.stop(node).await;
            stopping.set(None);
            fleet.start(node);
            sleep(pause).await;
        }
        is_over.set(true);
    };
    tokio::join!(biased; roll, read, write);
}

#[test]
fn no_query_waits_for_the_bucket_while_every_node_restarts_in_turn() {
    tell(
        |plan| plan.settings.steady_requests_per_second = 1.0,
        async |client| query_through_restarts(client, 3, ms(5_000), "no quick answer").await,
    );
}

#[test]
fn requests_are_held_through_a_short_outage_and_refused_at_once_in_a_long_one() {
    // With sponsors, only a read of what is not open needs the bucket.
    for (sponsors, name) in [(0, NAME), (3, "unopened")] {
        tell(
            |plan| plan.sponsors = sponsors,
            async |client| {
                let (world, (_, router)) = (&client.fleet.world, create(client).await);
                let read = |patience| client.try_once(router, name, READ, patience);
                let cut = world.sever(Place::Processes, Place::Bucket);
                sleep(ms(1_500)).await;
                let mend = async {
                    sleep(ms(1_000)).await;
                    drop(cut);
                };
                let (held, ()) = tokio::join!(read(CALM_PATIENCE), mend);
                assert!(matches!(held, Attempt::Answered(_)), "{held:?}");
                // Otherwise some nodes would not see the bucket return, and their outage would begin sooner.
                sleep(ms(1_000)).await;

                let _cut = world.sever(Place::Processes, Place::Bucket);
                let three_seconds_in = sleep(ms(3_000));
                sleep(ms(1_500)).await;
                assert_eq!(read(ms(2_500)).await, Attempt::Refused(503));
                assert_eq!(read(ms(100)).await, Attempt::Refused(503));
                // The owner's last read of the roster may be later than the router's.
                three_seconds_in.await;
                let write = client.try_once(router, NAME, remove(1), ms(100)).await;
                assert_eq!(write, Attempt::Refused(503));
            },
        );
    }
}

#[test]
fn a_repeated_prepare_does_not_bring_back_the_state_of_the_handover() {
    tell(
        // With nothing published, the head stays the one that the handover swapped in.
        |plan| plan.indexers = 0,
        async |client| {
            let (fleet, (owner, _)) = (&client.fleet, create(client).await);
            fleet.cluster(owner).unwrap().set_weight(0).await;
            sleep(ms(5_000)).await;
            let successor = fleet.holders(NAME)[0];
            assert_ne!(successor, owner);
            succeed(client, successor, remove(1)).await;

            // An entry that cannot be settled makes the successor give up, without a swap.
            // If other namespaces were refused too, it would resign, or else wait for the bucket.
            let refusal = fleet.world.refuse_appends_to(successor, NAME);
            client.try_once(successor, NAME, remove(2), ms(1_000)).await;
            for _ in 0..2_000 {
                if fleet.holders(NAME).is_empty() {
                    break;
                }
                sleep(ms(100)).await;
            }
            assert_eq!(fleet.holders(NAME), [0; 0]);
            drop(refusal);

            fleet.world.repeat_last_preparation(owner).await.unwrap();
            succeed(client, successor, READ).await;
        },
    );
}

/// The destination's own proof is not enough. Its question can reach a member that is replaced
/// while it replays, and that then finds the log collected and takes it for empty.
#[test]
fn a_copy_is_not_made_from_a_source_that_was_replaced_while_it_replayed() {
    tell(
        |plan| {
            (plan.weather, plan.indexers) = (Weather::fair(1..=5), 0);
            plan.settings.backlog_limit_bytes = 8 << 10;
        },
        async |client| {
            let (fleet, world) = (&client.fleet, &client.fleet.world);
            let (source, _) = create(client).await;
            fleet.kill(source);
            fleet.start(source);
            fleet.settle().await;
            let ranked = |name: &str| -> Vec<usize> {
                let view = fleet.cluster(source).unwrap().view();
                let members = view.ranked(&name.to_owned().try_into().unwrap(), Role::Node);
                members.iter().map(|member| member.address.parse().unwrap()).collect()
            };
            let (successor, destination) = (ranked(NAME)[1], ranked(NAME)[2]);
            let mut names = (0..).map(|number| format!("copy-{number}"));
            let copy_name = names.find(|name| ranked(name)[0] == destination).unwrap();
            let reads = world.hold_log_reads(source);
            fleet.start(fleet.add(Role::Indexer));
            fleet.settle().await;

            let replace_the_source = async {
                sleep(ms(100)).await;
                let _no_evictions: Vec<_> =
                    fleet.addresses().map(|it| world.refuse_roster_swaps(it)).collect();
                let _source_is_deaf = world.cut(Place::Roster, Place::Process(source));
                let destination_is_deaf = world.cut(Place::Roster, Place::Process(destination));
                world.evict(source);
                sleep(ms(400)).await;
                succeed(client, successor, READ).await;
                let entry = "namespaces/tenant/log/0000000001/000000000000";
                world.wait_for(ms(2_000), || world.storage.read(entry).is_none()).await.unwrap();
                drop((reads, destination_is_deaf));
                sleep(ms(1_000)).await;
            };
            let copy = Operation::Copy(NAME.into(), Default::default());
            let copy = client.send_numbered(destination, &copy_name, &copy, 0, CALM_PATIENCE);
            assert_eq!(tokio::join!(copy, replace_the_source).0, Attempt::Answered(Answer::Yes));
            assert_eq!(
                client.insist(0, &copy_name, &READ).await.0,
                client.perform(NAME, READ).await
            );
        },
    );
}
