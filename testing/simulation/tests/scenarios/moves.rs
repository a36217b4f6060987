//! What changes of owner and outages may cost a request in time.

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
            assert!(client.fleet.world.storage.take_requests().iter().all(|it| it.key == "roster"));
        },
    );
}

#[test]
fn requests_are_held_through_a_short_outage_and_refused_at_once_in_a_long_one() {
    tell(
        |_| {},
        async |client| {
            let (world, (_, router)) = (&client.fleet.world, create(client).await);
            let cut = world.sever(Place::Processes, Place::Bucket);
            sleep(ms(1_500)).await;
            let mend = async {
                sleep(ms(1_000)).await;
                drop(cut);
            };
            tokio::join!(succeed(client, router, READ), mend);

            let _cut = world.sever(Place::Processes, Place::Bucket);
            sleep(ms(1_500)).await;
            assert_eq!(client.try_once(router, NAME, READ, ms(2_500)).await, Attempt::Refused(503));
            for operation in [READ, remove(1)] {
                let attempt = client.try_once(router, NAME, operation, ms(100)).await;
                assert_eq!(attempt, Attempt::Refused(503));
            }
        },
    );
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
            let refusal = fleet.world.refuse_appends(successor);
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
