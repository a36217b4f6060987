//! Nodes with sponsors are lost: alone, in pairs, and together with a quorum of their sponsors.

use super::*;

/// Longer than any evidence takes to count.
const LONG_ENOUGH: Duration = ms(20_000);

/// Four nodes and an indexer, so that a node survives any owner and two of its sponsors.
fn sponsored(plan: &mut Plan) {
    (plan.nodes, plan.sponsors) = (4, 3);
}

/// Creates the namespace. Gives its owner and that many of its sponsors, and a node that is none of them.
async fn owner_with(client: &Client, sponsors: usize) -> (Vec<usize>, usize) {
    let (owner, _) = create(client).await;
    sleep(ms(5_000)).await;
    let (named, _) = client.fleet.world.sponsors_of(owner).unwrap();
    let group = [&[owner], &named[..sponsors]].concat();
    let survivor = (0..4).find(|it| !group.contains(it)).unwrap();
    (group, survivor)
}

async fn expect_refusals(client: &Client, node: usize) {
    let end = client.fleet.world.now() + LONG_ENOUGH;
    while client.fleet.world.now() < end {
        let attempt = client.try_once(node, NAME, upsert(client, [1], 1), CALM_PATIENCE).await;
        assert!(!matches!(attempt, Attempt::Answered(_)), "a write passed an unfenced node");
        sleep(ms(500)).await;
    }
    let attempt = client.try_once(node, NAME, upsert(client, [1], 1), CALM_PATIENCE).await;
    assert_eq!(attempt, Attempt::Refused(503));
}

#[test]
fn an_owner_that_vanishes_alone_or_with_one_sponsor_stops_writes_for_at_most_five_seconds() {
    for sponsors in [0, 1] {
        tell(sponsored, async |client| {
            let (world, (group, survivor)) =
                (&client.fleet.world, owner_with(client, sponsors).await);
            let silence = |it: &usize| world.sever(Place::Process(*it), Place::Processes);
            let (_silent, lost) = (Vec::from_iter(group.iter().map(silence)), world.now());
            group.iter().for_each(|it| client.fleet.vanish(*it));
            let write = || client.try_once(survivor, NAME, upsert(client, [1], 1), CALM_PATIENCE);
            while !matches!(write().await, Attempt::Answered(_)) && world.now() < lost + LONG_ENOUGH
            {
            }
            assert!(world.now() - lost <= ms(5_000), "it took {:?}", world.now() - lost);
        });
    }
}

#[test]
fn whichever_of_only_three_processes_is_left_takes_writes_within_five_seconds() {
    let only_three = |plan: &mut Plan| {
        sponsored(plan);
        (plan.nodes, plan.indexers) = (3, 0);
    };
    for place in [1, 2] {
        tell(only_three, async |client| {
            let (world, (mut group, _)) = (&client.fleet.world, owner_with(client, 2).await);
            let survivor = group.remove(place);
            let silence = |it: &usize| world.sever(Place::Process(*it), Place::Processes);
            let (_silent, lost) = (Vec::from_iter(group.iter().map(silence)), world.now());
            group.iter().for_each(|it| client.fleet.vanish(*it));
            let write = || client.try_once(survivor, NAME, upsert(client, [1], 1), CALM_PATIENCE);
            while !matches!(write().await, Attempt::Answered(_)) && world.now() < lost + LONG_ENOUGH
            {
            }
            assert!(world.now() - lost <= ms(5_000), "it took {:?}", world.now() - lost);
        });
    }
}

#[test]
fn an_owner_that_vanishes_with_two_sponsors_holds_writes_up_until_an_operator_fences_it() {
    tell(sponsored, async |client| {
        let (group, survivor) = owner_with(client, 2).await;
        group.iter().for_each(|it| client.fleet.vanish(*it));
        expect_refusals(client, survivor).await;
        client.fleet.world.fence_the_vanished().await;
        succeed(client, survivor, upsert(client, [2], 2)).await;
        succeed(client, survivor, READ).await;
    });
}

#[test]
fn one_of_three_processes_outlives_the_others_just_after_a_pause() {
    let only_three = |plan: &mut Plan| {
        sponsored(plan);
        (plan.nodes, plan.indexers) = (3, 0);
    };
    tell(only_three, async |client| {
        let (fleet, (mut group, _)) = (&client.fleet, owner_with(client, 2).await);
        let survivor = group.pop().unwrap();
        let paused = fleet.computer(survivor).unwrap().pause();
        sleep(ms(5_000)).await;
        drop(paused);
        sleep(ms(500)).await;
        fleet.settle().await;
        sleep(ms(1_500)).await;
        group.iter().for_each(|it| fleet.vanish(*it));
        succeed(client, survivor, upsert(client, [1], 1)).await;
    });
}

#[test]
fn a_write_that_waits_only_for_an_operator_is_refused_at_once() {
    tell(sponsored, async |client| {
        let (fleet, (group, survivor)) = (&client.fleet, owner_with(client, 2).await);
        group.iter().for_each(|it| fleet.vanish(*it));
        sleep(LONG_ENOUGH).await;
        let sent = fleet.world.now();
        let attempt = client.try_once(survivor, NAME, upsert(client, [1], 1), CALM_PATIENCE).await;
        let took = fleet.world.now() - sent;
        assert!(attempt == Attempt::Refused(503) && took < ms(2_000), "{attempt:?} after {took:?}");
        // The first query starts a follower.
        client.try_once(survivor, NAME, READ, CALM_PATIENCE).await;
        assert_ne!(client.try_once(survivor, NAME, READ, ms(3_000)).await, Attempt::Unknown);
        fleet.world.fence_the_vanished().await;
        succeed(client, survivor, upsert(client, [2], 2)).await;
    });
}

#[test]
fn a_cluster_that_is_replaced_without_evidence_waits_for_an_operator() {
    tell(sponsored, async |client| {
        let fleet = &client.fleet;
        create(client).await;
        fleet.addresses().for_each(|it| fleet.vanish(it));
        fleet.replace_all().await;
        expect_refusals(client, 0).await;
        fleet.world.fence_the_vanished().await;
        succeed(client, 0, upsert(client, [2], 2)).await;
    });
}

#[test]
fn a_cluster_that_is_killed_and_wiped_serves_within_fifteen_seconds() {
    tell(sponsored, async |client| {
        create(client).await;
        let killed = client.fleet.world.now();
        client.fleet.replace_all().await;
        client.perform(NAME, upsert(client, [2], 2)).await;
        let took = client.fleet.world.now() - killed;
        assert!(took <= ms(15_000), "it took {took:?}");
    });
}

#[test]
fn an_owner_that_is_frozen_with_two_sponsors_holds_writes_up_until_they_wake() {
    tell(sponsored, async |client| {
        let (group, survivor) = owner_with(client, 2).await;
        let freeze = |it: &usize| client.fleet.computer(*it).unwrap().freeze();
        let frozen = Vec::from_iter(group.iter().map(freeze));
        expect_refusals(client, survivor).await;
        drop(frozen);
        client.perform(NAME, upsert(client, [2], 2)).await;
        succeed(client, group[0], READ).await;
    });
}

/// No request prompts the takeover, and the sweep that followed the loss was refused.
#[test]
fn the_backlog_of_a_node_is_indexed_soon_after_a_late_fence() {
    let without_indexer = |plan: &mut Plan| {
        sponsored(plan);
        plan.indexers = 0;
    };
    tell(without_indexer, async |client| {
        let (fleet, (group, _)) = (&client.fleet, owner_with(client, 2).await);
        group.iter().for_each(|it| fleet.vanish(*it));
        fleet.start(fleet.add(freshet_cluster::Role::Indexer));
        sleep(ms(300_000)).await;
        fleet.world.fence_the_vanished().await;
        let is_indexed = || !fleet.world.storage.named_segments(NAME).is_empty();
        fleet.world.wait_for(ms(60_000), is_indexed).await.expect("it is indexed within a minute");
    });
}

#[test]
fn old_rows_are_served_while_an_owner_with_a_long_log_is_unfenced() {
    [300, 3000].into_iter().for_each(serve_old_rows_beside_a_log_of);
}

fn serve_old_rows_beside_a_log_of(entries: usize) {
    let without_indexing = |plan: &mut Plan| {
        sponsored(plan);
        plan.indexers = 0;
    };
    tell(without_indexing, async |client| {
        let (group, survivor) = owner_with(client, 2).await;
        for score in 0..entries {
            succeed(client, group[0], upsert(client, [1], score as _)).await;
        }
        group.iter().for_each(|it| client.fleet.vanish(*it));
        sleep(LONG_ENOUGH).await;
        let query = serde_json::json!({"filters": ["id", "Eq", 7], "top_k": 1});
        let path = format!("/v2/namespaces/{NAME}/query");
        client.fleet.world.storage.take_requests();
        let mut refusals = 0;
        while client.status_of(survivor, "POST", path.clone(), query.clone()).await != 200 {
            refusals += 1;
            assert!(refusals <= entries / 1000, "it does not catch up with {entries} entries");
        }
        let requests = client.fleet.world.storage.take_requests().len();
        assert!(requests < 2000 + 12 * entries, "{requests} requests for {entries} entries");
        client.fleet.world.fence_the_vanished().await;
    });
}

/// A fix needs evidence of their end that no operator gives, since a frozen node looks just like a vanished one.
#[test]
#[should_panic(expected = "known bug unfenced_waits_for_ever")]
fn a_cluster_whose_machines_are_all_replaced_takes_writes_again_by_itself() {
    tell(sponsored, async |client| {
        let fleet = &client.fleet;
        create(client).await;
        fleet.addresses().for_each(|it| fleet.vanish(it));
        fleet.replace_all().await;
        sleep(ms(600_000)).await;
        let attempt = client.try_once(0, NAME, upsert(client, [2], 2), CALM_PATIENCE).await;
        assert!(matches!(attempt, Attempt::Answered(_)), "known bug unfenced_waits_for_ever");
    });
}
