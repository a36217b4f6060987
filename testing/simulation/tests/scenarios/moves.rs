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
