//! Copies on the disks of the nodes that would take namespaces over.

use super::*;

/// Uses `NAME` too lightly to earn it a follower. Gives its owner, and the other nodes that have its files.
async fn use_lightly(client: &Client) -> (usize, Vec<usize>) {
    for _ in 0..20 {
        client.perform(NAME, READ).await;
        sleep(ms(1_000)).await;
    }
    let owner = client.fleet.holders(NAME)[0];
    let has_files = |node: &usize| *node != owner && !client.fleet.disk(*node).files().is_empty();
    (owner, (0..client.fleet.plan.nodes).filter(has_files).collect())
}

async fn create_with_standby(client: &Client) -> (usize, Vec<usize>) {
    create(client).await;
    client.await_index(NAME).await;
    let (owner, holders) = use_lightly(client).await;
    assert!(!holders.is_empty());
    (owner, holders)
}

#[test]
fn a_namespace_without_a_follower_is_taken_over_twice_without_reading_a_segment() {
    tell(
        |_| {},
        async |client| {
            let fleet = &client.fleet;
            let (mut owner, _) = create_with_standby(client).await;
            for _ in 0..2 {
                fleet.world.storage.take_requests();
                fleet.kill(owner);
                client.perform(NAME, READ).await;
                let requests = fleet.world.storage.take_requests();
                assert!(requests.iter().all(|it| !it.key.contains("/segments/")));
                (owner, _) = use_lightly(client).await;
            }
        },
    );
}

#[test]
fn a_deleted_namespace_leaves_the_disk_of_its_standby_within_seconds() {
    tell(without_undo, async |client| {
        let (_, holders) = create_with_standby(client).await;
        client.perform(NAME, Operation::Delete).await;
        sleep(ms(3_000)).await;
        assert!(holders.iter().all(|it| client.fleet.disk(*it).files().is_empty()));
    });
}

#[test]
fn purged_rows_leave_the_disk_of_a_standby_that_is_told_nothing() {
    tell(
        |plan| plan.settings.purge_within = ms(20_000),
        async |client| {
            let (owner, holders) = create_with_standby(client).await;
            for holder in &holders {
                client.fleet.cluster(*holder).unwrap().set_weight(0).await;
            }
            sleep(ms(2_000)).await;
            succeed(client, owner, remove(1)).await;
            sleep(ms(20_000)).await;
            assert!(holders.iter().all(|it| client.fleet.disk(*it).files().is_empty()));
        },
    );
}
