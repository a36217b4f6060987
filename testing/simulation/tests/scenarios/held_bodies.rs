//! A deferred change's body that is too large for its token waits on two nodes, until the change is answered.

use freshet_governor::Pool;
use http::Request;
use serde_json::{Value, json};

use super::deferrals::{
    PATH, change, fetch, from_sdk, ids, location, post, put, repeat_after_a_lost_reply, send,
};
use super::*;

fn held_bytes(client: &Client) -> u64 {
    let nodes = client.fleet.node_addresses().into_iter().filter_map(|it| client.fleet.node(it));
    nodes.map(|node| node.namespaces().memory().held_bytes(Pool::Requests)).sum()
}

#[test]
fn a_full_backlog_refuses_a_write_before_its_202_at_every_node() {
    tell(
        |plan| (plan.indexers, plan.settings.backlog_limit_bytes) = (0, 64 << 10),
        async |client| {
            for text_bytes in [4_000, 1] {
                for id in 0.. {
                    if send(client, 0, Request::post(PATH), &put(id, text_bytes)).await.status()
                        == 429
                    {
                        break;
                    }
                }
            }
            for (node, text_bytes) in (0..3).flat_map(|node| [(node, 500), (node, 4_000)]) {
                let request = from_sdk(Request::post(PATH), "js", 0);
                let reply = send(client, node, request, &put(0, text_bytes)).await;
                assert!(reply.status() == 429 && reply.headers().contains_key("retry-after"));
                assert_eq!(held_bytes(client), 0);
            }
        },
    );
}

/// The node dies before the fetch, or after the fetch has been applied and has lost its reply.
#[test]
fn the_loss_of_any_one_node_fails_no_call() {
    for (receiver, lost) in (0..3).flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        for was_applied in [false, true] {
            tell(
                |_| {},
                async |client| {
                    send(client, 0, Request::post(PATH), &put(2, 1)).await;
                    let request = from_sdk(Request::post(PATH), "python", 0);
                    let location = location(send(client, receiver, request, &put(1, 4_000)).await);
                    if was_applied {
                        assert_eq!(fetch(client, lost, &location).await, 200);
                        change(client, remove(1)).await;
                    }
                    client.fleet.kill(lost);
                    assert_eq!(
                        fetch(client, (lost + 1) % 3, &location).await,
                        200,
                        "{receiver} {lost}"
                    );
                    let query = Request::post(format!("{PATH}/query"));
                    let found = send(client, (lost + 1) % 3, query, &json!({"top_k": 9})).await;
                    let found: Value = serde_json::from_slice(found.body()).unwrap();
                    assert_eq!(
                        found["rows"].as_array().unwrap().len(),
                        if was_applied { 1 } else { 2 }
                    );
                },
            );
        }
    }
}

#[test]
fn the_eviction_of_both_holders_fails_no_call() {
    for is_paused in [false, true] {
        tell(
            |plan| plan.nodes = 6,
            async |client| {
                let (fleet, world) = (&client.fleet, &client.fleet.world);
                send(client, 0, Request::post(PATH), &put(2, 1)).await;
                // A small body would not show in the nodes' memory.
                let mut write = put(1, 1);
                write["upsert_rows"][0]["text"] = "a".repeat(400_000).into();
                write["schema"] = json!({"text": {"type": "string", "filterable": false}});
                let location = location(post(client, &write, 0).await);
                let holds = |node: &usize| {
                    fleet.node(*node).unwrap().namespaces().memory().held_bytes(Pool::Requests)
                        > 300_000
                };
                let (holders, others): (Vec<_>, Vec<_>) = (0..6).partition(holds);
                assert_eq!(holders.len(), 2);
                let pause =
                    |node: &usize| is_paused.then(|| fleet.computer(*node).unwrap().pause());
                let pauses = Vec::from_iter(holders.iter().map(pause));
                holders.iter().for_each(|node| world.evict(*node));
                let wake = async {
                    sleep(ms(8_000)).await;
                    drop(pauses);
                };
                let fetch = async {
                    sleep(ms(1_000)).await;
                    fetch(client, others[0], &location).await
                };
                assert_eq!(tokio::join!(wake, fetch).1, 200);
                fleet.settle().await;
                assert_eq!(ids(client).await, Some(vec![1, 2]));
            },
        );
    }
}

#[test]
fn an_answered_body_is_freed_at_once_and_its_receipt_answers_later_fetches() {
    tell(
        |_| {},
        async |client| {
            let location = location(post(client, &put(1, 4_000), 0).await);
            let first = send(client, 1, Request::get(&location), &Value::Null).await;
            let rows =
                Vec::from_iter((0..100).map(|id| json!({"id": id, "note": "a".repeat(4_000)})));
            let large = self::location(post(client, &json!({"upsert_rows": rows}), 0).await);
            assert!(held_bytes(client) > 2 * 300_000);
            assert_eq!(fetch(client, 2, &large).await, 200);
            sleep(ms(500)).await;
            assert_eq!(held_bytes(client), 0);
            client.fleet.replace_all().await;
            client.fleet.settle().await;
            let again = send(client, 2, Request::get(&location), &Value::Null).await;
            let [first, again] = [first, again].map(|response| {
                let mut reply: Value = serde_json::from_slice(response.body()).unwrap();
                reply["result"]["success"]["performance"].take();
                reply
            });
            assert!(first == again && first["result"]["success"]["rows_upserted"] == 1, "{again}");
        },
    );
}

#[test]
fn a_token_outlives_all_nodes_unless_they_held_its_body() {
    for (text_bytes, status, rows) in [(1, 200, vec![1]), (4_000, 503, vec![])] {
        tell(
            |_| {},
            async |client| {
                let location = repeat_after_a_lost_reply(client, text_bytes).await;
                client.fleet.replace_all().await;
                client.fleet.settle().await;
                assert_eq!(fetch(client, 1, &location).await, status);
                assert_eq!(ids(client).await.as_ref(), Some(&rows));
            },
        );
    }
}

#[test]
fn a_held_body_is_given_up_after_a_minute() {
    tell(
        |_| {},
        async |client| {
            let location = repeat_after_a_lost_reply(client, 4_000).await;
            sleep(ms(65_000)).await;
            let reply = send(client, 0, Request::get(location), &Value::Null).await;
            assert!(reply.status() == 503 && reply.headers()["x-should-retry"] == "false");
        },
    );
}

#[test]
fn no_held_body_gives_way_before_its_change_is_answered() {
    tell(
        |_| {},
        async |client| {
            let mut locations = Vec::new();
            for id in 0..300 {
                let write = json!({"upsert_rows": [{"id": id, "note": "a".repeat(1_100)}]});
                let request = from_sdk(Request::post(PATH), "js", 0);
                locations.push(location(send(client, 0, request, &write).await));
            }
            for id in [0, 299] {
                assert_eq!(fetch(client, 1, &locations[id]).await, 200);
            }
            assert_eq!(ids(client).await, Some(vec![0, 299]));
        },
    );
}

#[test]
fn a_body_that_cannot_be_held_gets_a_429_and_a_refused_one_frees_its_memory() {
    tell(
        |plan| plan.settings.request_memory_bytes = 32 << 20,
        async |client| {
            let memory = client.fleet.node(0).unwrap().namespaces().memory().clone();
            let half_bytes = memory.largest_bytes(Pool::Requests) / 2;
            let large = json!({"unknown": "a".repeat(half_bytes as usize)});
            let held = location(post(client, &large, 0).await);
            assert_eq!(post(client, &put(1, 4_000), 0).await.status(), 429);
            assert_eq!(fetch(client, 0, &held).await, 413);
            assert_eq!(
                fetch(client, 0, &location(post(client, &put(1, 4_000), 1).await)).await,
                200
            );
            assert!(held_bytes(client) < half_bytes / 2);
        },
    );
}

#[test]
fn a_lone_node_that_stops_awaits_no_fetch_once_its_port_is_closed() {
    tell(
        |plan| plan.nodes = 1,
        async |client| {
            let (fleet, write) = (&client.fleet, json!({"deletes": vec![1; 1_000]}));
            location(send(client, 0, from_sdk(Request::post(PATH), "js", 0), &write).await);
            let (began, node) = (fleet.world.now(), fleet.node(0).unwrap());
            fleet.computer(0).unwrap().host().spawn(async move { node.stop().await }).await;
            assert!(fleet.world.now() < began + ms(5_000));
        },
    );
}

/// The SDK sends a refused attempt again, and a load balancer then takes it to a node that is ready.
#[test]
fn the_loss_of_a_node_that_reaches_no_peer_fails_no_call() {
    tell(
        |_| {},
        async |client| {
            send(client, 0, Request::post(PATH), &put(2, 1)).await;
            let cuts = client.fleet.world.sever(Place::Process(0), Place::Processes);
            let mut reply = post(client, &put(1, 4_000), 0).await;
            client.fleet.kill(0);
            drop(cuts);
            if reply.status() == 503 && !reply.headers().contains_key("location") {
                let resend = from_sdk(Request::post(PATH), "js", 1);
                reply = send(client, 1, resend, &put(1, 4_000)).await;
            }
            assert_eq!(fetch(client, 1, &location(reply)).await, 200);
            assert_eq!(ids(client).await, Some(vec![1, 2]));
        },
    );
}

#[test]
fn a_node_whose_only_peer_has_just_died_refuses_no_call() {
    tell(
        |plan| plan.nodes = 2,
        async |client| {
            client.fleet.kill(1);
            let location = location(post(client, &put(1, 4_000), 0).await);
            assert_eq!(fetch(client, 0, &location).await, 200);
        },
    );
}

#[test]
fn every_fetch_of_a_held_body_that_cannot_be_parsed_gets_its_refusal() {
    tell(
        |_| {},
        async |client| {
            for exists in [false, true] {
                if exists {
                    change(client, upsert(client, [1], 0)).await;
                }
                let location =
                    location(post(client, &json!({"unknown": "a".repeat(4_000)}), 0).await);
                let first = fetch(client, 0, &location).await;
                assert!(matches!(first, 400 | 422), "{first}");
                sleep(ms(500)).await;
                assert_eq!(held_bytes(client), 0);
                for node in 0..3 {
                    assert_eq!(fetch(client, node, &location).await, first);
                }
                assert_eq!(ids(client).await, exists.then(|| vec![1]));
            }
        },
    );
}

/// Defers a write of row 1 in a cluster of six. Gives its address, the two nodes with its body, and the others.
async fn defer_large_write(client: &Client) -> (String, Vec<usize>, Vec<usize>) {
    send(client, 0, Request::post(PATH), &put(2, 1)).await;
    let mut write = put(1, 1);
    write["upsert_rows"][0]["text"] = "a".repeat(400_000).into();
    write["schema"] = json!({"text": {"type": "string", "filterable": false}});
    let location = location(post(client, &write, 0).await);
    let memory = |node| client.fleet.node(node).unwrap().namespaces().memory().clone();
    let (holders, others): (Vec<_>, Vec<_>) =
        (0..6).partition(|node| memory(*node).held_bytes(Pool::Requests) > 300_000);
    assert_eq!(holders.len(), 2);
    (location, holders, others)
}

#[test]
fn calls_that_fail_to_reach_evicted_holders_do_not_show_that_a_body_is_lost() {
    tell(
        |plan| plan.nodes = 6,
        async |client| {
            let world = &client.fleet.world;
            let (location, holders, others) = defer_large_write(client).await;
            let links = others.iter().flat_map(|from| holders.iter().map(move |to| (*from, *to)));
            let broken = Vec::from_iter(links.map(|(from, to)| world.break_link(from, to)));
            let pause = |node: &usize| client.fleet.computer(*node).unwrap().pause();
            let pauses = Vec::from_iter(holders.iter().map(pause));
            holders.iter().for_each(|node| world.evict(*node));
            let mend = async {
                sleep(ms(8_000)).await;
                drop((broken, pauses));
            };
            let fetch = async {
                sleep(ms(1_000)).await;
                fetch(client, others[0], &location).await
            };
            assert_eq!(tokio::join!(mend, fetch).1, 200);
            client.fleet.settle().await;
            assert_eq!(ids(client).await, Some(vec![1, 2]));
        },
    );
}

#[test]
fn a_body_is_known_to_be_lost_once_its_holders_have_restarted_or_it_would_have_expired() {
    for is_restarted in [true, false] {
        tell(
            |plan| plan.nodes = 6,
            async |client| {
                let (location, holders, others) = defer_large_write(client).await;
                holders.iter().for_each(|node| client.fleet.kill(*node));
                if is_restarted {
                    holders.iter().for_each(|node| client.fleet.start(*node));
                }
                sleep(ms(if is_restarted { 10_000 } else { 70_000 })).await;
                let reply = send(client, others[0], Request::get(location), &Value::Null).await;
                assert!(reply.status() == 503 && reply.headers()["x-should-retry"] == "false");
            },
        );
    }
}
