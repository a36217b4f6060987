//! A namespace that kills whoever reads its log.

use super::*;

/// Keeps asking for the namespace, and kills each node that reads its log.
async fn kill_its_readers(client: &Client, length: Duration) {
    let (fleet, storage) = (&client.fleet, &client.fleet.world.storage);
    let end = fleet.world.now() + length;
    let kill = async {
        while fleet.world.now() < end {
            sleep(ms(5)).await;
            let requests = storage.take_requests();
            let mut reads =
                requests.iter().filter(|it| it.verb == Verb::Get && it.key.contains("/log/"));
            let Some(victim) = reads.next().map(|read| read.from) else { continue };
            // Long enough for its claim to land, and too short for it to finish opening.
            sleep(ms(220)).await;
            fleet.kill(victim);
            storage.take_requests();
            fleet.start(victim);
        }
    };
    let ask = async {
        for node in (0..3).cycle() {
            client.try_once(node, NAME, READ, ms(1_000)).await;
            sleep(ms(100)).await;
        }
    };
    tokio::select! {
        biased;
        () = kill => {}
        () = ask => {}
    }
}

/// Leaves the namespace set aside, with a log that is not indexed.
async fn poison(client: &Client) {
    let (owner, _) = create(client).await;
    client.fleet.kill(owner);
    client.fleet.start(owner);
    client.fleet.world.storage.take_requests();
    kill_its_readers(client, ms(330_000)).await;
    client.fleet.settle().await;
    for node in 0..3 {
        assert_eq!(client.try_once(node, NAME, READ, CALM_PATIENCE).await, Attempt::Refused(503));
    }
}

fn without_indexers(plan: &mut Plan) {
    plan.indexers = 0;
    plan.weather = Weather::fair(150..=200);
}

#[test]
fn a_namespace_that_nodes_keep_dying_in_is_set_aside_and_later_comes_back_whole() {
    tell(without_indexers, async |client| {
        poison(client).await;
        client.perform("neighbour", upsert(client, 0..3, 0)).await;
        sleep(ms(2_000_000)).await;
        succeed(client, 0, READ).await;
        // The count was cleared, so one more crash is only that.
        client.fleet.replace_all().await;
        succeed(client, 0, READ).await;
    });
}

#[test]
fn a_namespace_that_is_set_aside_can_be_deleted_and_its_name_used_again() {
    tell(without_indexers, async |client| {
        poison(client).await;
        succeed(client, 0, Operation::Delete).await;
        succeed(client, 1, upsert(client, 0..3, 1)).await;
    });
}
