//! An SDK's deletion, or its first attempt that would be refused, takes effect when its token is fetched.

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
    on_runtime(request, language, ("node", "v22.12.0"), retry_count)
}

fn on_runtime(
    request: Builder,
    language: &str,
    runtime: (&str, &str),
    retry_count: u16,
) -> Builder {
    request
        .header("x-stainless-runtime", runtime.0)
        .header("x-stainless-runtime-version", runtime.1)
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

/// Has both attempts at one write of row 1 answered, deletes the row, and begins the same write anew.
async fn repeat_after_a_lost_reply(client: &Client, text_bytes: usize) -> String {
    let write = json!({"upsert_rows": [{"id": 1, "note": "a".repeat(text_bytes)}]});
    for retry_count in [0, 1] {
        assert_eq!(post(client, &write, retry_count).await.status(), 200);
    }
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
fn an_hour_old_write_that_is_made_again_is_deferred_in_place_of_its_429() {
    tell(
        |plan| (plan.indexers, plan.settings.backlog_limit_bytes) = (0, 64 << 10),
        async |client| {
            let write = |id| json!({"upsert_rows": [{"id": id, "note": "a".repeat(4_000)}]});
            for id in 0..40 {
                post(client, &write(id), 0).await;
            }
            sleep(ms(3_600_000)).await;
            assert_eq!(post(client, &write(40), 0).await.status(), 429);
            assert_eq!(fetch(client, 0, &location(post(client, &write(0), 0).await)).await, 429);
        },
    );
}

#[test]
fn a_token_outlives_its_node_unless_that_held_its_body() {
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
fn a_resend_is_never_deferred_nor_is_an_sdk_that_might_resend_after_a_fetch() {
    tell(
        |_| {},
        async |client| {
            for (language, retry_count) in [("php", 0), ("go", 1), ("python", 1)] {
                assert_eq!(delete(client, language, retry_count).await.status(), 404);
            }
        },
    );
}

#[test]
fn a_transports_copy_of_a_resent_deletion_takes_no_later_namespace() {
    tell(
        |_| {},
        async |client| {
            for status in [200, 503] {
                change(client, upsert(client, [1], 0)).await;
                assert_eq!(delete(client, "python", 1).await.status(), status);
            }
            assert_eq!(ids(client).await, Some(vec![1]));
        },
    );
}

/// Its first copy stands for one that came before the cluster's upgrade was complete.
#[test]
fn a_deferred_copy_of_a_deletion_that_was_not_deferred_takes_no_later_namespace() {
    tell(
        |_| {},
        async |client| {
            let send = async |request: Builder| {
                let request = request.header("x-stainless-async", "async:asyncio");
                change(client, upsert(client, [1], 0)).await;
                send(client, 0, request.header("x-stainless-retry-count", 0), &Value::Null).await
            };
            assert_eq!(send(Request::delete(PATH)).await.status(), 200);
            let location = location(delete(client, "python", 0).await);
            assert_eq!(send(Request::get(location)).await.status(), 503);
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

/// The node is sent the very same as by one call whose first reply was lost, which must change nothing.
#[test]
#[should_panic(expected = "known bug repeat_told_unknown")]
fn a_repeat_is_applied_though_its_first_attempt_never_arrived() {
    tell(
        |_| {},
        async |client| {
            let write = json!({"upsert_rows": [{"id": 1}]});
            assert_eq!(post(client, &write, 0).await.status(), 200);
            change(client, remove(1)).await;
            assert!(post(client, &write, 1).await.status() == 200, "known bug repeat_told_unknown");
        },
    );
}

#[test]
fn a_write_that_a_javascript_runtime_sends_twice_takes_effect_once() {
    for (runtime, text_bytes) in [(("node", "v24.3.0"), 1), (("deno", "2.9.8"), 4_000)] {
        tell(
            |_| {},
            async |client| {
                let write = json!({"upsert_rows": [{"id": 1, "note": "a".repeat(text_bytes)}]});
                let post =
                    || send(client, 0, on_runtime(Request::post(PATH), "js", runtime, 0), &write);
                // The second call is a new one.
                for _ in 0..2 {
                    assert_eq!(post().await.status(), 202);
                    let location = location(post().await);
                    for rows in [vec![1], vec![]] {
                        assert_eq!(fetch(client, 1, &location).await, 200);
                        assert_eq!(ids(client).await, Some(rows));
                        change(client, remove(1)).await;
                    }
                    post().await;
                    assert_eq!(ids(client).await, Some(vec![]));
                }
            },
        );
    }
}

#[test]
fn a_late_copy_of_a_deferred_attempt_is_not_applied_once_the_call_before_it_is_forgotten() {
    tell(
        |_| {},
        async |client| {
            let write = json!({"upsert_rows": [{"id": 1, "note": "a".repeat(4_000)}]});
            assert_eq!(post(client, &write, 0).await.status(), 200);
            sleep(ms(280_000)).await;
            let location = location(post(client, &write, 0).await);
            assert_eq!(fetch(client, 1, &location).await, 200);
            change(client, remove(1)).await;
            sleep(ms(60_000)).await;
            assert_eq!(post(client, &write, 0).await.status(), 202);
            assert_eq!(ids(client).await, Some(vec![]));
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
                let request = on_runtime(Request::post(PATH), "js", ("deno", "2.9.8"), 0);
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
fn an_equal_count_is_taken_for_a_copy_only_from_a_java_sdk_that_may_have_made_one() {
    for (version, status) in [("1.12.0", 503), ("unknown", 503), ("1.13.0", 200)] {
        tell(
            |_| {},
            async |client| {
                for status in [200, status] {
                    let request = Request::post(PATH)
                        .header("x-stainless-lang", "java")
                        .header("x-stainless-package-version", version)
                        .header("x-stainless-retry-count", 0);
                    let write = json!({"upsert_rows": [{"id": 1}]});
                    assert_eq!(send(client, 0, request, &write).await.status(), status);
                    assert_eq!(ids(client).await == Some(vec![1]), status == 200);
                    change(client, remove(1)).await;
                }
            },
        );
    }
}

/// The SDK is still waiting, so it fetches the copy's token.
#[test]
#[should_panic(expected = "known bug transport_copies_deletion")]
fn a_write_that_a_proxy_sends_again_after_a_lost_reply_takes_effect_once() {
    tell(
        |_| {},
        async |client| {
            let write = json!({"upsert_rows": [{"id": 1}]});
            post(client, &write, 0).await;
            let was_applied = ids(client).await == Some(vec![1]);
            change(client, remove(1)).await;
            fetch(client, 0, &location(post(client, &write, 0).await)).await;
            let is_back = was_applied && ids(client).await == Some(vec![1]);
            assert!(!is_back, "known bug transport_copies_deletion");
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

fn from_deno(request: Builder) -> Builder {
    on_runtime(request, "js", ("deno", "2.9.8"), 0)
}

/// Its first copy stands for one that a node of an earlier release applied.
#[test]
fn a_runtimes_deferred_copy_of_a_write_that_was_not_deferred_is_not_applied() {
    tell(
        |_| {},
        async |client| {
            let write = json!({"upsert_rows": [{"id": 1}]});
            assert_eq!(post(client, &write, 0).await.status(), 200);
            change(client, remove(1)).await;
            let location = location(send(client, 0, from_deno(Request::post(PATH)), &write).await);
            let reply = send(client, 0, from_deno(Request::get(location)), &Value::Null).await;
            assert_eq!((reply.status().as_u16(), ids(client).await), (503, Some(vec![])));
        },
    );
}

#[test]
fn a_repeat_that_cannot_be_held_is_applied_and_an_answered_body_soon_frees_its_memory() {
    tell(
        |plan| plan.settings.request_memory_bytes = 32 << 20,
        async |client| {
            let memory = client.fleet.node(0).unwrap().namespaces().memory().clone();
            let half_bytes = memory.largest_bytes(Pool::Requests) / 2;
            let large = json!({"unknown": "a".repeat(half_bytes as usize)});
            let held = location(send(client, 0, from_deno(Request::post(PATH)), &large).await);
            let write = json!({"upsert_rows": [{"id": 1, "note": "a".repeat(4_000)}]});
            for _ in 0..2 {
                assert_eq!(post(client, &write, 0).await.status(), 200);
                assert_eq!(ids(client).await, Some(vec![1]));
                change(client, remove(1)).await;
            }
            assert_eq!(fetch(client, 0, &held).await, 413);
            sleep(ms(3_000)).await;
            assert!(memory.held_bytes(Pool::Requests) < half_bytes / 2);
        },
    );
}

#[test]
fn a_lone_node_that_stops_awaits_no_fetch_once_its_port_is_closed() {
    tell(
        |plan| plan.nodes = 1,
        async |client| {
            let (fleet, write) = (&client.fleet, json!({"deletes": vec![1; 1_000]}));
            location(send(client, 0, from_deno(Request::post(PATH)), &write).await);
            let (began, node) = (fleet.world.now(), fleet.node(0).unwrap());
            fleet.computer(0).unwrap().host().spawn(async move { node.stop().await }).await;
            assert!(fleet.world.now() < began + ms(5_000));
        },
    );
}

#[test]
fn a_small_write_or_a_resend_that_a_known_proxy_sends_again_takes_effect_once() {
    tell(
        |_| {},
        async |client| {
            let write = json!({"upsert_rows": [{"id": 1}]});
            let proxied = || Request::post(PATH).header("x-forwarded-host", "example.com");
            let post = |count| send(client, 0, from_sdk(proxied(), "js", count), &write);
            location(post(0).await);
            assert_eq!(ids(client).await, None);
            assert_eq!(fetch(client, 1, &location(post(0).await)).await, 200);
            for status in [200, 503] {
                change(client, remove(1)).await;
                assert_eq!(post(1).await.status(), status);
            }
            assert_eq!(ids(client).await, Some(vec![]));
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
            assert_eq!(post(client, &write, 0).await.status(), 400);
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
