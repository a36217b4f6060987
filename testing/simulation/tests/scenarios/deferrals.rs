//! A current SDK's change takes effect when its token is fetched, and then only once.

use bytes::Bytes;
use freshet_governor::Pool;
use http::request::Builder;
use http::{Request, Response};
use serde_json::{Value, json};

use super::copies::{Stalled, adjust};
use super::*;

/// These stories check their own answers, so they use a namespace whose history is not recorded.
const OTHER: &str = "deferred";
const PATH: &str = "/v2/namespaces/deferred";

pub(super) async fn send(
    client: &Client,
    node: usize,
    request: Builder,
    body: &Value,
) -> Response<Bytes> {
    let (host, node) =
        (client.fleet.computer(node).unwrap().host(), client.fleet.node(node).unwrap());
    let request = request.body(Bytes::from(body.to_string())).unwrap();
    host.spawn(async move { node.handle(request).await }).await
}

pub(super) fn from_sdk(request: Builder, language: &str, retry_count: u16) -> Builder {
    request
        .header("prefer", "respond-async")
        .header("x-stainless-lang", language)
        .header("x-stainless-retry-count", retry_count)
}

async fn post(client: &Client, body: &Value, retry_count: u16) -> Response<Bytes> {
    send(client, 0, from_sdk(Request::post(PATH), "js", retry_count), body).await
}

async fn delete(client: &Client, language: &str, retry_count: u16) -> Response<Bytes> {
    send(client, 0, from_sdk(Request::delete(PATH), language, retry_count), &Value::Null).await
}

pub(super) fn location(response: Response<Bytes>) -> String {
    assert_eq!(response.status(), 202, "{response:?}");
    response.headers()["location"].to_str().unwrap().strip_prefix("../..").unwrap().into()
}

async fn fetch(client: &Client, node: usize, location: &str) -> u16 {
    send(client, node, Request::get(location), &Value::Null).await.status().as_u16()
}

async fn change(client: &Client, operation: Operation) {
    client.insist(client.unique(), OTHER, &operation).await;
}

async fn ids(client: &Client) -> Option<Vec<u64>> {
    let query = Request::post(format!("{PATH}/query"));
    let reply = send(client, 1, query, &json!({"top_k": 10})).await;
    let reply: Value = serde_json::from_slice(reply.body()).unwrap();
    Some(reply["rows"].as_array()?.iter().map(|row| row["id"].as_u64().unwrap()).collect())
}

fn put(id: u64, text_bytes: usize) -> Value {
    json!({"upsert_rows": [{"id": id, "note": "a".repeat(text_bytes)}]})
}

/// Makes a write of row 1 whose first reply is lost, deletes the row, and begins the same write anew.
async fn repeat_after_a_lost_reply(client: &Client, text_bytes: usize) -> String {
    let write = put(1, text_bytes);
    location(post(client, &write, 0).await);
    assert_eq!(fetch(client, 0, &location(post(client, &write, 1).await)).await, 200);
    change(client, remove(1)).await;
    location(post(client, &write, 0).await)
}

#[test]
fn a_repeat_takes_effect_once_at_whichever_nodes_its_token_is_fetched() {
    for text_bytes in [1, 950, 4_000] {
        tell(
            |_| {},
            async |client| {
                let location = repeat_after_a_lost_reply(client, text_bytes).await;
                assert!(location.len() < 1_900, "{}", location.len());
                assert_eq!(ids(client).await, Some(vec![]));
                assert_eq!(fetch(client, 1, &location).await, 200);
                assert_eq!(ids(client).await, Some(vec![1]));
                change(client, remove(1)).await;
                for node in 0..3 {
                    assert_eq!(fetch(client, node, &location).await, 200);
                }
                assert_eq!(ids(client).await, Some(vec![]));
            },
        );
    }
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

fn held_bytes(client: &Client) -> u64 {
    let nodes = client.fleet.node_addresses().into_iter().filter_map(|it| client.fleet.node(it));
    nodes.map(|node| node.namespaces().memory().held_bytes(Pool::Requests)).sum()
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
fn a_deletions_token_takes_no_later_namespace_however_late_it_is_fetched() {
    tell(
        |_| {},
        async |client| {
            change(client, upsert(client, [1], 0)).await;
            let location = location(delete(client, "python", 0).await);
            assert_eq!(
                (ids(client).await, fetch(client, 1, &location).await),
                (Some(vec![1]), 200)
            );
            change(client, upsert(client, [2], 0)).await;
            for status in [200, 503] {
                assert_eq!(fetch(client, 0, &location).await, status);
                assert_eq!(ids(client).await, Some(vec![2]));
                sleep(ms(400_000)).await;
            }
        },
    );
}

#[test]
fn a_token_is_answered_for_five_minutes_and_applied_once_whatever_the_time_of_day() {
    for error_ms in [800_000, -800_000] {
        tell(
            |_| {},
            async |client| {
                client.fleet.computer(1).unwrap().set_wall_error(error_ms);
                change(client, upsert(client, [1], 0)).await;
                let location = location(delete(client, "python", 0).await);
                assert_eq!((fetch(client, 1, &location).await, ids(client).await), (200, None));
                change(client, upsert(client, [2], 0)).await;
                for status in [200, 503] {
                    sleep(ms(265_000)).await;
                    assert_eq!(fetch(client, 1, &location).await, status);
                    assert_eq!(ids(client).await, Some(vec![2]));
                }
            },
        );
    }
}

#[test]
fn a_token_that_is_altered_or_moved_to_another_namespace_does_nothing() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            change(client, upsert(client, [1], 0)).await;
            let location = location(delete(client, "python", 0).await);
            let cuts = (location.rfind('/').unwrap() + 1..location.len())
                .map(|end| location[..end].into());
            for altered in
                cuts.chain([location.replacen(OTHER, NAME, 1), format!("{location}AAAA")])
            {
                assert_eq!(fetch(client, 0, &altered).await, 400, "{altered}");
            }
            assert_eq!(ids(client).await, Some(vec![1]));
        },
    );
}

#[test]
fn a_transports_copy_of_an_older_sdks_deletion_takes_no_later_namespace() {
    tell(
        |_| {},
        async |client| {
            for status in [200, 503] {
                change(client, upsert(client, [1], 0)).await;
                let request = Request::delete(PATH).header("x-stainless-retry-count", 1);
                assert_eq!(send(client, 0, request, &Value::Null).await.status(), status);
            }
            assert_eq!(ids(client).await, Some(vec![1]));
        },
    );
}

#[test]
fn a_deferred_copy_is_finished_though_its_source_was_deleted_while_it_ran() {
    tell(adjust, async |client| {
        let (copy, stall) = Stalled::begin(client, None).await;
        let request = from_sdk(Request::post(format!("/v2/namespaces/{}", copy.name)), "js", 0);
        let body = json!({"copy_from_namespace": NAME});
        let deletion = async {
            sleep(ms(3_000)).await;
            client.perform(NAME, Operation::Delete).await
        };
        let location = location(send(client, 0, request, &body).await);
        assert_eq!(tokio::join!(fetch(client, 0, &location), deletion).0, 503);
        drop(stall);
        assert_eq!(fetch(client, 1, &location).await, 200);
        assert_eq!(client.insist(0, &copy.name, &READ).await.0, copy.rows);
    });
}

#[test]
fn a_repeat_is_applied_though_its_first_attempt_never_arrived() {
    tell(
        |_| {},
        async |client| {
            for retry_count in [0, 1, 0, 3] {
                let location = location(post(client, &put(1, 1), retry_count).await);
                assert_eq!(
                    (fetch(client, 0, &location).await, ids(client).await),
                    (200, Some(vec![1]))
                );
                change(client, remove(1)).await;
            }
        },
    );
}

/// Its first attempt stands for one that a node without `format-8` applied.
#[test]
fn a_deferred_resend_of_an_attempt_that_was_not_deferred_is_not_applied() {
    tell(
        |_| {},
        async |client| {
            let first = Request::post(PATH).header("x-stainless-retry-count", 0);
            assert_eq!(send(client, 0, first, &put(1, 4_000)).await.status(), 200);
            change(client, remove(1)).await;
            let location = location(post(client, &put(1, 4_000), 1).await);
            assert_eq!((fetch(client, 1, &location).await, ids(client).await), (503, Some(vec![])));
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
fn an_sdk_that_resolves_addresses_from_its_base_url_gets_one_that_stays_under_it() {
    tell(
        |_| {},
        async |client| {
            let request = from_sdk(Request::delete(PATH), "python", 0)
                .header("x-stainless-package-version", "2.2.0");
            let reply = send(client, 0, request, &Value::Null).await;
            assert!(reply.headers()["location"].as_bytes().starts_with(b"v1/namespaces/"));
        },
    );
}

#[test]
fn every_current_sdk_can_clear_a_name_again_and_no_copy_of_its_request_does() {
    tell(
        |_| {},
        async |client| {
            for language in ["go", "java", "ruby", "csharp"].repeat(2) {
                change(client, upsert(client, [1], 0)).await;
                let location = location(delete(client, language, 0).await);
                assert_eq!(ids(client).await, Some(vec![1]));
                let fetch = from_sdk(Request::get(location), language, 0);
                assert_eq!(send(client, 1, fetch, &Value::Null).await.status(), 200);
                assert_eq!(ids(client).await, None);
            }
        },
    );
}

#[test]
fn a_write_takes_effect_once_whichever_of_its_requests_a_proxy_or_a_runtime_sends_again() {
    for (retry_count, text_bytes) in [(0, 1), (0, 4_000), (1, 1), (1, 4_000)] {
        tell(
            |_| {},
            async |client| {
                send(client, 0, Request::post(PATH), &put(2, 1)).await;
                let write = put(1, text_bytes);
                // The second call is a new one.
                for _ in 0..2 {
                    location(post(client, &write, retry_count).await);
                    assert_eq!(ids(client).await, Some(vec![2]));
                    let fetched = location(post(client, &write, retry_count).await);
                    for rows in [vec![1, 2], vec![2]] {
                        assert_eq!(
                            (fetch(client, 1, &fetched).await, ids(client).await),
                            (200, Some(rows))
                        );
                        change(client, remove(1)).await;
                    }
                    sleep(ms(400_000)).await;
                    location(post(client, &write, retry_count).await);
                    assert_eq!(ids(client).await, Some(vec![2]));
                }
            },
        );
    }
}

#[test]
fn deferred_writes_leave_no_digest() {
    tell(
        |_| {},
        async |client| {
            assert_eq!(fetch(client, 0, &location(post(client, &put(1, 1), 0).await)).await, 200);
            sleep(ms(900_000)).await;
            let keys = client.fleet.world.storage.objects.contents().into_keys();
            assert_eq!(keys.filter(|key| key.starts_with("digests/")).count(), 0);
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
fn a_fetch_is_answered_with_its_own_request_id_if_it_has_one() {
    tell(
        |_| {},
        async |client| {
            let request =
                from_sdk(Request::delete(PATH), "python", 0).header("x-request-id", "one");
            let location = location(send(client, 0, request, &Value::Null).await);
            for (header, id) in [("x-request-id", "two"), ("x-other", "one")] {
                let fetch = Request::get(&location).header(header, "two");
                assert_eq!(
                    send(client, 1, fetch, &Value::Null).await.headers()["x-request-id"],
                    id
                );
            }
        },
    );
}

#[test]
fn a_deferred_copy_can_outlast_its_token_but_an_old_token_begins_no_other() {
    tell(adjust, async |client| {
        let (copy, stall) = Stalled::begin(client, None).await;
        drop(stall);
        sleep(ms(120_000)).await;
        client.perform(NAME, upsert(client, [77], 0)).await;
        let rows = client.perform(NAME, READ).await;
        let stall = client.fleet.world.hold_segments(copy.node);
        let request = from_sdk(Request::post(format!("/v2/namespaces/{}", copy.name)), "js", 0);
        let location =
            location(send(client, 0, request, &json!({"copy_from_namespace": NAME})).await);
        for _ in 0..8 {
            assert_eq!(fetch(client, 0, &location).await, 503);
        }
        drop(stall);
        assert_eq!(fetch(client, 1, &location).await, 200);
        assert_eq!(copy.read().await, rows);
        client.insist(client.unique(), &copy.name, &Operation::Delete).await;
        sleep(ms(400_000)).await;
        assert_eq!((fetch(client, 1, &location).await, copy.read().await), (503, Answer::Absent));
    });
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

#[test]
fn a_late_copy_of_a_first_attempt_that_was_refused_is_not_applied() {
    tell(
        |_| {},
        async |client| {
            let write = json!({"deletes": [1]});
            change(client, upsert(client, [1], 0)).await;
            change(client, Operation::SetReadOnly(true)).await;
            assert_eq!(fetch(client, 0, &location(post(client, &write, 0).await)).await, 400);
            change(client, Operation::SetReadOnly(false)).await;
            let location = location(post(client, &write, 0).await);
            assert_eq!(ids(client).await, Some(vec![1]));
            assert_eq!((fetch(client, 0, &location).await, ids(client).await), (200, Some(vec![])));
        },
    );
}

#[test]
fn a_token_ends_on_time_though_its_issuer_had_a_wrong_clock_and_is_gone() {
    for error_ms in [800_000, -800_000] {
        tell(
            |_| {},
            async |client| {
                client.fleet.computer(0).unwrap().set_wall_error(error_ms);
                change(client, upsert(client, [1], 0)).await;
                let location = location(delete(client, "python", 0).await);
                client.fleet.stop(0).await;
                assert_eq!((fetch(client, 1, &location).await, ids(client).await), (200, None));
                change(client, upsert(client, [2], 0)).await;
                sleep(ms(400_000)).await;
                assert_eq!(
                    (fetch(client, 1, &location).await, ids(client).await),
                    (503, Some(vec![2]))
                );
            },
        );
    }
}

#[test]
fn a_token_can_begin_its_change_after_one_timeout_but_not_much_later() {
    tell(
        |_| {},
        async |client| {
            send(client, 0, Request::post(PATH), &put(3, 1)).await;
            let resent = location(post(client, &put(1, 1), 0).await);
            let abandoned = location(post(client, &put(2, 1), 0).await);
            sleep(ms(68_000)).await;
            assert_eq!(fetch(client, 1, &resent).await, 200);
            sleep(ms(10_000)).await;
            assert_eq!(fetch(client, 1, &abandoned).await, 503);
            assert_eq!(fetch(client, 2, &resent).await, 200);
            assert_eq!(ids(client).await, Some(vec![1, 3]));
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
