//! A request that kills whichever node runs it. Here that is a copy, since its work shows in the bucket.

use super::copies::{KEY, copy};
use super::*;

const DEADLY: &str = "deadly";
const NODES: usize = 7;
/// A change that is not a write of rows.
const CHANGE: Operation = Operation::SetReadOnly(false);

/// Runs `requests`, kills each node that starts to copy a segment, and counts those.
async fn count_victims(client: &Client, requests: impl Future<Output = ()>) -> usize {
    let (fleet, storage) = (&client.fleet, &client.fleet.world.storage);
    create(client).await;
    client.await_index(NAME).await;
    let stalls = Vec::from_iter((0..NODES).map(|node| fleet.world.hold_uploads(node)));
    let mut victims = 0;
    let kill = async {
        loop {
            sleep(ms(20)).await;
            let mut sent = storage.take_requests().into_iter();
            let copying =
                sent.find(|it| it.verb == Verb::Put && it.key.contains("deadly/segments/"));
            if let Some(request) = copying {
                fleet.kill(request.from);
                victims += 1;
            }
        }
    };
    tokio::select! {
        biased;
        () = kill => {}
        () = requests => {}
    }
    drop(stalls);
    victims
}

/// The living nodes, in the order in which they would own the copy.
fn ranked(client: &Client) -> Vec<usize> {
    let cluster = (0..NODES).find_map(|node| client.fleet.cluster(node)).unwrap();
    let (view, name) = (cluster.view(), DEADLY.to_owned().try_into().unwrap());
    let members = view.ranked(&name, freshet_cluster::Role::Node);
    let nodes = members.iter().map(|member| member.address.parse().unwrap());
    nodes.filter(|node| client.fleet.node(*node).is_some()).collect()
}

#[test]
fn a_router_sends_a_request_that_has_killed_two_nodes_to_no_third() {
    tell(
        |plan| plan.nodes = NODES,
        async |client| {
            let request = async {
                let door = ranked(client)[NODES - 1];
                let attempt = client.attempt(door, DEADLY, &copy(), Some(KEY), ms(60_000)).await;
                assert_eq!(attempt, Attempt::Unknown);
            };
            assert_eq!(count_victims(client, request).await, 2);
        },
    );
}

#[test]
fn a_router_sends_on_a_request_whose_two_nodes_were_only_paused() {
    tell(
        |plan| plan.nodes = NODES,
        async |client| {
            let (fleet, nodes) = (&client.fleet, ranked(client));
            client.insist(KEY + 1, DEADLY, &upsert(client, [0], 0)).await;
            let _stalls = [0, 1].map(|rank| fleet.world.hold_appends(nodes[rank]));
            let pause_each_owner = async {
                let mut pauses = Vec::new();
                for &node in &nodes[..2] {
                    let is_owner = || fleet.holders(DEADLY).contains(&node);
                    fleet.world.wait_for(ms(20_000), is_owner).await.unwrap();
                    sleep(ms(500)).await;
                    pauses.push(fleet.computer(node).unwrap().pause());
                }
                pauses
            };
            let write = upsert(client, [1], 0);
            let call = client.attempt(nodes[NODES - 1], DEADLY, &write, Some(KEY), ms(60_000));
            let (attempt, _pauses) = tokio::join!(call, pause_each_owner);
            assert!(matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
        },
    );
}

#[test]
fn a_resend_is_not_refused_for_deaths_that_it_had_no_part_in() {
    tell(
        |plan| plan.nodes = NODES,
        async |client| {
            create(client).await;
            for _ in 0..3 {
                let owner = client.fleet.holders(NAME)[0];
                let door = ranked(client).into_iter().find(|node| *node != owner).unwrap();
                let resend = client.send_numbered(door, NAME, &READ, 2, CALM_PATIENCE).await;
                assert!(matches!(resend, Attempt::Answered(_)), "{resend:?}");
                client.perform(NAME, Operation::Read(Query::Size)).await;
                sleep(ms(100)).await;
                client.fleet.kill(client.fleet.holders(NAME)[0]);
                client.fleet.settle().await;
                client.perform(NAME, Operation::Read(Query::Size)).await;
            }
        },
    );
}

#[test]
fn a_harmless_resend_outlives_its_owner_though_another_node_was_lost_a_minute_before() {
    tell(
        |plan| plan.nodes = 5,
        async |client| {
            let (fleet, name) = (&client.fleet, "harmless");
            client.insist(1_001, name, &upsert(client, [0], 0)).await;
            let owner = fleet.holders(name)[0];
            let [door, bystander] = [1, 2].map(|step| (owner + step) % 5);
            fleet.kill(bystander);
            sleep(ms(60_000)).await;
            assert_eq!(fleet.holders(name), [owner]);
            let write = CHANGE;
            let send = |count| client.send_numbered(door, name, &write, count, CALM_PATIENCE);
            let _stall = fleet.world.cut(Place::Process(owner), Place::Bucket);
            let kill = async {
                sleep(ms(500)).await;
                fleet.kill(owner);
            };
            assert!(!matches!(tokio::join!(send(1), kill).0, Attempt::Answered(_)));
            fleet.settle().await;
            let is_answered = matches!(send(2).await, Attempt::Answered(_));
            assert!(is_answered);
        },
    );
}

/// Holds a resend on the owner of `DEADLY` until `fault` has had that node evicted.
async fn lose_owner_with_resend<T>(
    client: &Client,
    write: &Operation,
    count: u64,
    fault: impl FnOnce(usize) -> T,
) -> T {
    let (fleet, nodes) = (&client.fleet, ranked(client));
    let (owner, door) = (nodes[0], nodes[nodes.len() - 1]);
    // A node that has just returned must first be handed its namespace.
    let read = || client.send_numbered(door, DEADLY, &READ, 0, CALM_PATIENCE);
    while fleet.holders(DEADLY) != [owner] {
        read().await;
    }
    read().await;
    let _stall = fleet.world.cut(Place::Process(owner), Place::Bucket);
    let strike = async {
        sleep(ms(300)).await;
        fault(owner)
    };
    let (attempt, fault) =
        tokio::join!(client.send_numbered(door, DEADLY, write, count, CALM_PATIENCE), strike);
    assert!(!matches!(attempt, Attempt::Answered(_)));
    fault
}

async fn assert_resend_is_answered(client: &Client, write: &Operation, count: u64) {
    let door = ranked(client).pop().unwrap();
    let attempt = client.send_numbered(door, DEADLY, write, count, CALM_PATIENCE).await;
    assert!(matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
}

#[test]
fn the_death_of_a_node_that_never_owned_the_namespace_is_not_held_against_a_change() {
    tell(
        |plan| plan.nodes = NODES,
        async |client| {
            client.insist(1_001, DEADLY, &upsert(client, [0], 0)).await;
            client.fleet.kill(ranked(client)[2]);
            client.fleet.settle().await;
            let write = CHANGE;
            lose_owner_with_resend(client, &write, 1, |owner| client.fleet.kill(owner)).await;
            client.fleet.settle().await;
            assert_resend_is_answered(client, &write, 2).await;
        },
    );
}

#[test]
fn nodes_that_were_evicted_with_a_resend_and_live_on_are_not_held_against_it() {
    tell(
        |plan| plan.nodes = NODES,
        async |client| {
            let write = CHANGE;
            for count in 1..=2 {
                client.insist(1_000 + count, DEADLY, &upsert(client, [0], 0)).await;
                let pause = |owner| client.fleet.computer(owner).unwrap().pause();
                let pause = lose_owner_with_resend(client, &write, count, pause).await;
                sleep(ms(3_000)).await;
                drop(pause);
                client.fleet.settle().await;
                sleep(ms(3_000)).await;
            }
            assert_resend_is_answered(client, &write, 3).await;
        },
    );
}

#[test]
fn a_node_that_was_replaced_before_a_call_failed_does_not_stand_in_for_its_first_victim() {
    tell(
        |plan| plan.nodes = NODES,
        async |client| {
            let (fleet, first) = (&client.fleet, ranked(client)[0]);
            client.insist(1_001, DEADLY, &upsert(client, [0], 0)).await;
            fleet.kill(first);
            fleet.start(first);
            fleet.settle().await;
            sleep(ms(3_000)).await;
            client.insist(1_002, DEADLY, &upsert(client, [0], 0)).await;
            lose_owner_with_resend(client, &CHANGE, 1, |owner| fleet.kill(owner)).await;
            fleet.settle().await;
            let door = ranked(client).pop().unwrap();
            let attempt = client.send_numbered(door, DEADLY, &CHANGE, 2, CALM_PATIENCE).await;
            assert!(matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
        },
    );
}

#[test]
fn a_resend_waits_for_a_node_that_is_paused_for_a_minute() {
    tell(
        |plan| plan.nodes = NODES,
        async |client| {
            let (fleet, wakes) = (&client.fleet, sleep(ms(60_000)));
            let pause = fleet.computer(ranked(client)[0]).unwrap().pause();
            sleep(ms(5_000)).await;
            let awake = |node: &usize| {
                fleet
                    .world
                    .storage
                    .roster()
                    .unwrap()
                    .members
                    .iter()
                    .any(|it| it.address == node.to_string())
            };
            let nodes = Vec::from_iter(ranked(client).into_iter().filter(awake));
            let (owner, door, write) = (nodes[0], nodes[NODES - 2], CHANGE);
            client.send_numbered(door, DEADLY, &upsert(client, [0], 0), 0, CALM_PATIENCE).await;
            let send = |count| client.send_numbered(door, DEADLY, &write, count, ms(60_000));
            let _stall = fleet.world.cut(Place::Process(owner), Place::Bucket);
            let kill = async {
                sleep(ms(300)).await;
                fleet.kill(owner);
            };
            assert!(!matches!(tokio::join!(send(1), kill).0, Attempt::Answered(_)));
            tokio::time::sleep_until(wakes.deadline() - ms(10_000)).await;
            let wake = async {
                wakes.await;
                drop(pause);
            };
            let (attempt, ()) = tokio::join!(send(2), wake);
            assert!(matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
        },
    );
}

/// Kills two owners in turn, each while it holds a resend of `write`.
async fn kill_two_owners_with(client: &Client, write: &Operation) {
    client.insist(1_001, DEADLY, &upsert(client, [0], 0)).await;
    for count in 1..=2 {
        lose_owner_with_resend(client, write, count, |owner| client.fleet.kill(owner)).await;
        client.fleet.settle().await;
        client.insist(1_001 + count, DEADLY, &upsert(client, [0], 0)).await;
    }
}

#[test]
fn a_harmless_resend_outlives_two_owners_that_are_killed_for_another_reason() {
    tell(
        |plan| plan.nodes = NODES,
        async |client| {
            let write = upsert(client, [1], 0);
            kill_two_owners_with(client, &write).await;
            let door = ranked(client).pop().unwrap();
            let attempt = client.send_numbered(door, DEADLY, &write, 3, CALM_PATIENCE).await;
            assert!(matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
        },
    );
}

/// Kills the owner while it holds the second resend of `write`. That one death must not stop the third.
async fn assert_one_more_death_is_borne(client: &Client, write: &Operation) {
    client.fleet.settle().await;
    client.insist(1_002, DEADLY, &upsert(client, [0], 0)).await;
    lose_owner_with_resend(client, write, 2, |owner| client.fleet.kill(owner)).await;
    client.fleet.settle().await;
    assert_resend_is_answered(client, write, 3).await;
}

#[test]
fn a_node_that_exits_in_good_order_is_not_held_against_a_request() {
    tell(
        |plan| plan.nodes = NODES,
        async |client| {
            client.insist(1_001, DEADLY, &upsert(client, [0], 0)).await;
            let (fleet, nodes, write) = (&client.fleet, ranked(client), CHANGE);
            lose_owner_with_resend(client, &write, 1, |_| fleet.kill(nodes[NODES - 1])).await;
            fleet.stop(nodes[0]).await;
            assert_one_more_death_is_borne(client, &write).await;
        },
    );
}

#[test]
fn a_node_that_outlived_its_eviction_is_not_held_against_a_request_when_it_is_killed_later() {
    tell(
        |plan| plan.nodes = NODES,
        async |client| {
            client.insist(1_001, DEADLY, &upsert(client, [0], 0)).await;
            let (fleet, owner, write) = (&client.fleet, ranked(client)[0], CHANGE);
            let pause = |owner| fleet.computer(owner).unwrap().pause();
            drop(lose_owner_with_resend(client, &write, 1, pause).await);
            fleet.settle().await;
            sleep(ms(1_000)).await;
            fleet.kill(owner);
            sleep(ms(40_000)).await;
            assert_one_more_death_is_borne(client, &write).await;
        },
    );
}

/// Sends one attempt at a query, and says whether an SDK would send another.
async fn may_resend_after(client: &Client, door: usize, retry_count: u64) -> bool {
    let (fleet, (sender, reply)) = (&client.fleet, tokio::sync::oneshot::channel());
    let request = http::Request::post(format!("/v2/namespaces/{NAME}/query"))
        .header("x-stainless-retry-count", retry_count)
        .body(r#"{"top_k": 1000, "include_attributes": true}"#.into());
    let (host, node) = (fleet.computer(door).unwrap().host(), fleet.node(door).unwrap());
    host.detach(async move { drop(sender.send(node.handle(request.unwrap()).await)) });
    tokio::select! {
        biased;
        Ok(reply) = reply => !reply.headers().contains_key("x-should-retry"),
        _ = fleet.world.wait_for(ms(60_000), || fleet.node(door).is_none()) => true,
    }
}

/// Has several nodes serve `NAME`, and sends one call of an SDK through a node that does not.
/// Each replica that reads a segment for it dies a little later.
async fn count_victims_among_replicas(client: &Client, first_count: u64) -> usize {
    let (fleet, storage) = (&client.fleet, &client.fleet.world.storage);
    client.perform(NAME, upsert(client, 0..200, 0)).await;
    client.await_index(NAME).await;
    let pinning = serde_json::json!({"pinning": {"replicas": 5}});
    client.manage("PATCH", format!("/v1/namespaces/{NAME}/metadata"), pinning).await;
    for _ in 0..100 {
        client.perform(NAME, Operation::Read(Query::Count(1))).await;
        sleep(ms(100)).await;
    }
    let replicas = [fleet.holders(NAME), fleet.followers(NAME)].concat();
    assert!(replicas.len() >= 3, "{replicas:?}");
    // The rows do not fit in memory, so now the query shows in the bucket.
    (0..NODES).for_each(|node| fleet.disk(node).wipe());
    storage.take_requests();
    let _stalls = Vec::from_iter((0..NODES).map(|node| fleet.world.hold_downloads(node)));
    let door = (0..NODES).find(|node| !replicas.contains(node)).unwrap();
    let call = async {
        for count in first_count..5 {
            if !may_resend_after(client, door, count).await {
                break;
            }
            sleep(ms(500)).await;
        }
    };
    let kill = async {
        loop {
            sleep(ms(50)).await;
            let is_download =
                |it: &world::Request| it.verb == Verb::Get && it.key.contains("/segments/");
            let mut sent = storage.take_requests();
            if sent.iter().any(is_download) {
                sleep(ms(900)).await;
                sent.extend(storage.take_requests());
                // Any other node reads segments to take the namespace over, with or without the query.
                sent.retain(|it| replicas.contains(&it.from));
                sent.into_iter().filter(is_download).for_each(|it| fleet.kill(it.from));
            }
        }
    };
    tokio::select! {
        biased;
        () = kill => {}
        () = call => {}
    }
    (0..NODES).filter(|node| fleet.node(*node).is_none()).count()
}

#[test]
fn a_hedged_query_kills_no_third_replica() {
    for first_count in [0, 1] {
        tell(
            |plan| (plan.nodes, plan.cache_bytes) = (NODES, 32_000),
            async |client| {
                let victims = count_victims_among_replicas(client, first_count).await;
                assert!((1..=2).contains(&victims), "{victims}: {first_count}");
            },
        );
    }
}

#[test]
#[should_panic(expected = "known bug insisting_client_kills")]
fn a_client_that_never_stops_resending_kills_no_third_node() {
    tell(
        |plan| plan.nodes = NODES,
        async |client| {
            let requests = async {
                for count in (0..12).take_while(|_| ranked(client).len() >= NODES - 2) {
                    let door = ranked(client).pop().unwrap();
                    client.send_numbered(door, DEADLY, &copy(), count, ms(60_000)).await;
                    sleep(ms(500)).await;
                }
            };
            assert!(count_victims(client, requests).await <= 2, "known bug insisting_client_kills");
        },
    );
}

#[test]
#[should_panic(expected = "known bug fanout_kills_all")]
fn a_query_across_namespaces_reaches_no_third_node_before_any_has_survived_it() {
    tell(
        |plan| plan.nodes = NODES,
        async |client| {
            let world = &client.fleet.world;
            let names = Vec::from_iter((0..40).map(|number| format!("{DEADLY}-{number}")));
            let query = serde_json::json!({"namespaces": names, "top_k": 1});
            world.storage.take_requests();
            // No part can end sooner, since each has to read its head.
            let asked = client.status_of(0, "POST", "/v2/query".into(), query);
            assert!(tokio::time::timeout(ms(90), asked).await.is_err());
            let reads = world.storage.take_requests();
            let has_it =
                |node: &usize| reads.iter().any(|it| it.from == *node && it.key.contains(DEADLY));
            assert!((0..NODES).filter(has_it).count() <= 2, "known bug fanout_kills_all");
        },
    );
}
