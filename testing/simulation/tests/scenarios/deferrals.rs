//! A current SDK's change takes effect when its token is fetched, and then only once.

use bytes::Bytes;
use http::request::Builder;
use http::{Request, Response};
use serde_json::{Value, json};

use super::copies::{Stalled, adjust};
use super::*;

/// These stories check their own answers, so they use a namespace whose history is not recorded.
const OTHER: &str = "deferred";
pub(super) const PATH: &str = "/v2/namespaces/deferred";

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

pub(super) async fn post(client: &Client, body: &Value, retry_count: u16) -> Response<Bytes> {
    send(client, 0, from_sdk(Request::post(PATH), "js", retry_count), body).await
}

async fn delete(client: &Client, language: &str, retry_count: u16) -> Response<Bytes> {
    send(client, 0, from_sdk(Request::delete(PATH), language, retry_count), &Value::Null).await
}

pub(super) fn location(response: Response<Bytes>) -> String {
    assert_eq!(response.status(), 202, "{response:?}");
    response.headers()["location"].to_str().unwrap().strip_prefix("../..").unwrap().into()
}

pub(super) async fn fetch(client: &Client, node: usize, location: &str) -> u16 {
    send(client, node, Request::get(location), &Value::Null).await.status().as_u16()
}

pub(super) async fn change(client: &Client, operation: Operation) {
    client.insist(client.unique(), OTHER, &operation).await;
}

pub(super) async fn ids(client: &Client) -> Option<Vec<u64>> {
    let query = Request::post(format!("{PATH}/query"));
    let reply = send(client, 1, query, &json!({"top_k": 10})).await;
    let reply: Value = serde_json::from_slice(reply.body()).unwrap();
    Some(reply["rows"].as_array()?.iter().map(|row| row["id"].as_u64().unwrap()).collect())
}

pub(super) fn put(id: u64, text_bytes: usize) -> Value {
    json!({"upsert_rows": [{"id": id, "note": "a".repeat(text_bytes)}]})
}

/// Makes a write of row 1 whose first reply is lost, deletes the row, and begins the same write anew.
pub(super) async fn repeat_after_a_lost_reply(client: &Client, text_bytes: usize) -> String {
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
