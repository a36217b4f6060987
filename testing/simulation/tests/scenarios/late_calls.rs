//! Attempts that a proxy has held or copied undo nothing, and no client is told more than is so.

use bytes::Bytes;
use http::{Request, Response};
use serde_json::{Value, json};

use super::deferrals::{PATH, change, fetch, from_sdk, ids, location, post, put, send};
use super::*;

type Headers<'a> = &'a [(&'a str, &'a str)];

const PROXY: (&str, &str) = ("x-forwarded-for", "203.0.113.7");
const REQUESTS: (&str, &str) = ("user-agent", "python-requests/2.32.3");
const FIRST: (&str, &str) = ("x-stainless-retry-count", "0");
const PYTHON: (&str, &str) = ("x-stainless-lang", "python");

/// Sends a write, or with a null `body` a deletion.
async fn call(client: &Client, query: &str, headers: Headers<'_>, body: &Value) -> Response<Bytes> {
    let method = if body.is_null() { "DELETE" } else { "POST" };
    let request = Request::builder().method(method).uri(format!("{PATH}{query}"));
    let request = headers.iter().fold(request, |it, (name, value)| it.header(*name, *value));
    send(client, client.any_node(), request, body).await
}

async fn status(client: &Client, headers: Headers<'_>, body: &Value) -> u16 {
    call(client, "", headers, body).await.status().as_u16()
}

async fn add(client: &Client, id: u64) {
    assert_eq!(status(client, &[], &put(id, 2)).await, 200);
}

fn header(response: &Response<Bytes>, name: &str) -> String {
    response.headers()[name].to_str().unwrap().split(';').next().unwrap().into()
}

fn body_of(response: &Response<Bytes>) -> Value {
    serde_json::from_slice(response.body()).unwrap()
}

#[test]
fn behind_a_proxy_a_repeat_undoes_a_change_only_once_its_client_has_followed_a_redirect() {
    tell(
        |_| {},
        async |client| {
            let write = put(1, 1);
            for _ in 0..2 {
                assert_eq!(
                    status(client, &[PROXY, REQUESTS], &write).await,
                    200,
                    "it undoes nothing"
                );
            }
            change(client, remove(1)).await;
            let held = call(client, "", &[PROXY, REQUESTS], &write).await;
            assert_eq!((held.status().as_u16(), ids(client).await), (307, Some(vec![])));

            let address = header(&held, "location");
            assert_eq!(call(client, &address, &[PROXY, REQUESTS], &write).await.status(), 200);
            assert_eq!(ids(client).await, Some(vec![1]));
            change(client, remove(1)).await;
            let again = call(client, &address, &[PROXY, REQUESTS], &write).await;
            assert_eq!((again.status().as_u16(), ids(client).await), (307, Some(vec![])));
            for headers in [&[REQUESTS][..], &[PROXY], &[PROXY, ("user-agent", "curl/8.5.0")]] {
                assert_eq!(status(client, headers, &write).await, 200, "{headers:?}");
                change(client, remove(1)).await;
            }
        },
    );
}

#[test]
fn behind_a_proxy_a_held_deletion_takes_no_later_namespace() {
    tell(
        |_| {},
        async |client| {
            for due in [200, 307] {
                change(client, upsert(client, [1], 0)).await;
                assert_eq!(status(client, &[PROXY, REQUESTS], &Value::Null).await, due);
            }
            assert_eq!(ids(client).await, Some(vec![1]));
            let address =
                header(&call(client, "", &[PROXY, REQUESTS], &Value::Null).await, "location");
            let followed = call(client, &address, &[PROXY, REQUESTS], &Value::Null).await;
            assert_eq!((followed.status().as_u16(), ids(client).await), (200, None));
        },
    );
}

#[test]
fn a_proxys_copy_of_an_older_sdks_write_undoes_nothing_and_its_next_call_is_applied() {
    for is_owner_lost in [false, true] {
        tell(
            |_| {},
            async |client| {
                let (write, mut cookie) = (put(1, 1), String::new());
                for _ in 0..2 {
                    let headers = [PROXY, FIRST, ("x-request-id", "same"), ("cookie", &cookie)];
                    let first = call(client, "", &headers, &write).await;
                    assert_eq!((first.status().as_u16(), ids(client).await), (200, Some(vec![1])));
                    assert_eq!(status(client, &headers, &write).await, 200, "it undoes nothing");
                    change(client, remove(1)).await;
                    if is_owner_lost {
                        client.fleet.replace_all().await;
                    }
                    let copy = status(client, &headers, &write).await;
                    assert_eq!((copy, ids(client).await), (503, Some(vec![])));
                    cookie = header(&first, "set-cookie");
                }
            },
        );
    }
}

#[test]
fn an_older_sdk_is_refused_only_for_a_repeat_with_the_same_id_from_its_proxy() {
    tell(
        |_| {},
        async |client| {
            let id = |it| ("x-amzn-trace-id", it);
            for (headers, due) in [
                (&[PROXY, FIRST, id("one")][..], 200),
                (&[PROXY, FIRST, id("one")], 503),
                (&[PROXY, FIRST, id("two")], 200),
                (&[PROXY, FIRST], 200),
                (&[PROXY, FIRST], 200),
                (&[FIRST, id("one")], 200),
                (&[PROXY, FIRST, PYTHON], 200),
                (&[PROXY, FIRST, PYTHON], 200),
                (&[PROXY, FIRST, PYTHON, ("cookie", "freshet-call=1")], 200),
                (&[PROXY, FIRST, PYTHON, ("cookie", "freshet-call=1")], 200),
            ] {
                assert_eq!(status(client, headers, &put(1, 1)).await, due, "{headers:?}");
                change(client, remove(1)).await;
            }
        },
    );
}

#[test]
fn an_older_sdk_that_keeps_cookies_can_delete_a_name_again_and_no_copy_of_its_request_does() {
    tell(
        |_| {},
        async |client| {
            let mut cookie = String::new();
            for _ in 0..3 {
                let headers = [FIRST, PYTHON, ("cookie", &cookie)];
                change(client, upsert(client, [1], 0)).await;
                let deleted = call(client, "", &headers, &Value::Null).await;
                assert_eq!((deleted.status().as_u16(), ids(client).await), (200, None));
                change(client, upsert(client, [2], 0)).await;
                let copy = status(client, &headers, &Value::Null).await;
                assert_eq!((copy, ids(client).await), (503, Some(vec![2])));
                cookie = header(&deleted, "set-cookie");
            }
        },
    );
}

#[test]
fn an_older_sdks_applied_write_is_not_told_that_its_namespace_is_missing() {
    tell(
        |_| {},
        async |client| {
            let write = json!({"upsert_rows": [{"id": 2}], "create_namespace": false});
            add(client, 1).await;
            assert_eq!(status(client, &[FIRST], &write).await, 200);
            change(client, Operation::Delete).await;
            let resend = call(client, "", &[("x-stainless-retry-count", "1")], &write).await;
            assert!(resend.status() == 503 && resend.headers()["x-should-retry"] == "false");
        },
    );
}

#[test]
fn a_late_fetch_undoes_nothing_but_is_applied_beside_writes_of_other_rows() {
    for text_bytes in [1, 4_000] {
        tell(
            |_| {},
            async |client| {
                add(client, 9).await;
                let abandoned = location(post(client, &put(1, text_bytes), 0).await);
                let retried = location(post(client, &put(2, text_bytes), 0).await);
                let deletion = from_sdk(Request::delete(PATH), "python", 0);
                let deletion = location(send(client, 0, deletion, &Value::Null).await);
                add(client, 1).await;
                add(client, 3).await;
                change(client, remove(1)).await;
                sleep(ms(10_000)).await;
                for (address, due) in [(abandoned, 503), (deletion, 503), (retried, 200)] {
                    assert_eq!(fetch(client, 1, &address).await, due);
                }
                assert_eq!(ids(client).await, Some(vec![2, 3, 9]));
            },
        );
    }
}

#[test]
fn a_fetch_is_late_as_soon_as_its_own_timeout_has_passed() {
    for (timeout, due) in [("1.0", 503), ("60.0", 200)] {
        tell(
            |_| {},
            async |client| {
                add(client, 1).await;
                let address = location(post(client, &put(1, 1), 0).await);
                sleep(ms(1_500)).await;
                change(client, remove(1)).await;
                let fetch = Request::get(address).header("x-stainless-read-timeout", timeout);
                assert_eq!(send(client, 0, fetch, &Value::Null).await.status(), due);
            },
        );
    }
}

#[test]
fn a_late_fetch_undoes_nothing_that_an_earlier_owner_did_after_its_call_was_given_up() {
    tell(
        |_| {},
        async |client| {
            add(client, 1).await;
            let address = location(post(client, &put(1, 1), 0).await);
            sleep(ms(10_000)).await;
            change(client, remove(1)).await;
            client.fleet.replace_all().await;
            assert_eq!((fetch(client, 1, &address).await, ids(client).await), (503, Some(vec![])));
        },
    );
}

#[test]
fn no_sdk_takes_a_202_that_it_does_not_fetch_for_success() {
    tell(
        |_| {},
        async |client| {
            let from = |version| {
                [
                    FIRST,
                    PYTHON,
                    ("prefer", "respond-async"),
                    ("x-stainless-package-version", version),
                ]
            };
            let accepted = call(client, "", &from("3.5.1"), &put(1, 1)).await;
            assert_eq!(accepted.status(), 202);
            assert_eq!(accepted.headers()["content-type"], "application/json");
            assert!(serde_json::from_slice::<Value>(accepted.body()).is_err());
            let never_fetches = status(client, &from("1.21.0"), &put(2, 1)).await;
            assert_eq!((never_fetches, ids(client).await), (200, Some(vec![2])));
        },
    );
}

#[test]
fn javas_sdk_gets_a_refusal_as_an_operation_that_has_failed() {
    tell(
        |_| {},
        async |client| {
            let java = |request| from_sdk(request, "java", 0);
            let address =
                location(send(client, 0, java(Request::delete(PATH)), &Value::Null).await);
            let bare = send(client, 1, Request::get(&address), &Value::Null).await;
            let fetched = send(client, 1, java(Request::get(&address)), &Value::Null).await;
            assert_eq!([bare.status(), fetched.status()], [404, 200]);
            let error = json!({"status_code": 404, "detail": body_of(&bare)});
            assert_eq!(
                body_of(&fetched),
                json!({"status": "finished", "result": {"error": error}})
            );
        },
    );
}

#[test]
fn a_staged_parts_reply_can_be_fetched_again() {
    tell(
        |_| {},
        async |client| {
            let begun = call(client, "", &[], &json!({"load": {"step": "begin"}})).await;
            let mut part = put(1, 4_000);
            part["load"] =
                json!({"step": "stage", "id": body_of(&begun)["load"]["id"], "start": 0, "end": 1});
            let address = location(post(client, &part, 0).await);
            for node in 0..3 {
                assert_eq!(fetch(client, node, &address).await, 200);
                sleep(ms(500)).await;
            }
        },
    );
}

#[test]
fn an_older_sdks_applied_commit_is_not_told_that_its_load_is_unknown() {
    tell(
        |_| {},
        async |client| {
            let begun = call(client, "", &[], &json!({"load": {"step": "begin"}})).await;
            let id = &body_of(&begun)["load"]["id"];
            let mut part = put(1, 1);
            part["load"] = json!({"step": "stage", "id": id, "start": 0, "end": 1});
            assert_eq!(status(client, &[], &part).await, 200);
            let finish = json!({"load": {"step": "finish", "id": id, "end": 1}});
            let commit = json!({"load": {"step": "commit", "id": id}});
            while body_of(&call(client, "", &[], &finish).await)["load"]["ready"] != true {}
            assert_eq!(status(client, &[FIRST], &commit).await, 200);
            assert_eq!(status(client, &[("x-stainless-retry-count", "1")], &commit).await, 503);
        },
    );
}

#[test]
fn a_token_stays_young_while_its_fetches_wait_for_room() {
    tell(
        |plan| (plan.indexers, plan.settings.backlog_limit_bytes) = (0, 64 << 10),
        async |client| {
            add(client, 0).await;
            let address = location(post(client, &put(1, 4_000), 0).await);
            let mut id = 2;
            while status(client, &[], &put(id, 4_000)).await == 200 {
                id += 1;
            }
            let end = client.fleet.world.now() + ms(400_000);
            while client.fleet.world.now() < end {
                assert_eq!(fetch(client, 1, &address).await, 429);
                sleep(ms(8_000)).await;
            }
            client.fleet.start(client.fleet.add(freshet_cluster::Role::Indexer));
            sleep(ms(20_000)).await;
            assert_eq!(fetch(client, 1, &address).await, 200);
        },
    );
}

#[test]
fn a_token_does_not_stay_young_while_its_issuer_is_frozen_with_its_clock() {
    tell(
        |_| {},
        async |client| {
            add(client, 2).await;
            let address = location(post(client, &put(1, 1), 0).await);
            assert_eq!(fetch(client, 1, &address).await, 200);
            change(client, remove(1)).await;
            let freeze = client.fleet.computer(0).unwrap().freeze();
            for _ in 0..34 {
                sleep(ms(10_000)).await;
                ids(client).await;
            }
            drop(freeze);
            sleep(ms(15_000)).await;
            assert_eq!((fetch(client, 0, &address).await, ids(client).await), (503, Some(vec![2])));
        },
    );
}

/// Sends a write of row 1 twice with these headers, and deletes the row in between.
async fn send_around_a_deletion(
    client: &Client,
    first: Headers<'_>,
    wait: Duration,
    second: Headers<'_>,
) {
    assert_eq!(status(client, first, &put(1, 1)).await, 200);
    change(client, remove(1)).await;
    sleep(wait).await;
    status(client, second, &put(1, 1)).await;
}

/// The second is the first attempt, which a proxy has held, and whose connection that keeps open.
#[test]
#[should_panic(expected = "known bug plain_resend")]
fn a_held_attempt_that_shows_no_sign_of_a_proxy_undoes_nothing() {
    tell(
        |_| {},
        async |client| {
            send_around_a_deletion(client, &[], Duration::ZERO, &[]).await;
            assert_eq!(ids(client).await, Some(vec![]), "known bug plain_resend");
        },
    );
}

#[test]
#[should_panic(expected = "known bug transport_copies_deletion")]
fn a_copy_of_an_older_sdks_write_that_has_no_mark_undoes_nothing() {
    tell(
        |_| {},
        async |client| {
            send_around_a_deletion(client, &[FIRST], Duration::ZERO, &[FIRST]).await;
            assert_eq!(ids(client).await, Some(vec![]), "known bug transport_copies_deletion");
        },
    );
}

#[test]
#[should_panic(expected = "known bug late_first_attempt_of_older_sdk")]
fn an_older_sdks_first_attempt_undoes_nothing_however_late_it_comes() {
    tell(
        |_| {},
        async |client| {
            let resend = [("x-stainless-retry-count", "1")];
            send_around_a_deletion(client, &resend, ms(335_000), &[FIRST]).await;
            assert_eq!(
                ids(client).await,
                Some(vec![]),
                "known bug late_first_attempt_of_older_sdk"
            );
        },
    );
}

/// The call has no retries, and a proxy has failed its fetch at once.
#[test]
#[should_panic(expected = "known bug token_begins_late")]
fn a_held_fetch_undoes_nothing_however_soon_it_comes() {
    tell(
        |_| {},
        async |client| {
            add(client, 1).await;
            let address = location(post(client, &put(1, 1), 0).await);
            change(client, remove(1)).await;
            fetch(client, 1, &address).await;
            assert_eq!(ids(client).await, Some(vec![]), "known bug token_begins_late");
        },
    );
}

async fn defer_settings(client: &Client, body: &Value) -> String {
    let request = from_sdk(Request::patch("/v1/namespaces/deferred/metadata"), "python", 0);
    let reply = send(client, 0, request, body).await;
    reply.headers()["location"].to_str().unwrap().strip_prefix("../../..").unwrap().into()
}

#[test]
fn late_fetches_that_add_attributes_are_applied_beside_each_other_and_beside_changes_of_settings() {
    tell(
        |_| {},
        async |client| {
            add(client, 0).await;
            let mut addresses =
                vec![defer_settings(client, &json!({"retention_seconds": 60})).await];
            for id in 1..4 {
                let write = json!({"upsert_rows": [{"id": id, format!("field{id}"): 1}]});
                addresses.push(location(post(client, &write, 0).await));
            }
            add(client, 4).await;
            sleep(ms(6_000)).await;
            for address in addresses {
                assert_eq!(fetch(client, 1, &address).await, 200);
            }
            assert_eq!(ids(client).await, Some(vec![0, 1, 2, 3, 4]));
        },
    );
}

#[test]
fn a_late_fetch_does_not_undo_a_change_of_the_attribute_that_it_changes() {
    tell(
        |_| {},
        async |client| {
            let schema =
                |is_on: bool| json!({"schema": {"note": {"type": "string", "regex": is_on}}});
            add(client, 0).await;
            let address = location(post(client, &schema(true), 0).await);
            for is_on in [true, false] {
                assert_eq!(status(client, &[], &schema(is_on)).await, 200);
            }
            sleep(ms(6_000)).await;
            assert_eq!(fetch(client, 1, &address).await, 503);
        },
    );
}

#[test]
fn after_a_restart_a_late_fetch_goes_by_its_own_timeout() {
    tell(
        |_| {},
        async |client| {
            add(client, 1).await;
            let address = location(post(client, &put(1, 1), 0).await);
            sleep(ms(1_500)).await;
            change(client, remove(1)).await;
            client.fleet.replace_all().await;
            sleep(ms(5_000)).await;
            let fetch = Request::get(address).header("x-stainless-read-timeout", "1.0");
            assert_eq!(send(client, 1, fetch, &Value::Null).await.status(), 503);
        },
    );
}

#[test]
fn a_restart_fails_no_late_write_whose_sdk_is_still_within_its_timeout() {
    tell(
        |_| {},
        async |client| {
            add(client, 0).await;
            let address = location(post(client, &put(1, 1), 0).await);
            sleep(ms(10_000)).await;
            add(client, 2).await;
            client.fleet.replace_all().await;
            let fetch = Request::get(address).header("x-stainless-read-timeout", "60.0");
            assert_eq!(send(client, 1, fetch, &Value::Null).await.status(), 200);
        },
    );
}

#[test]
fn a_late_fetch_lifts_no_later_hold_whoever_owns_the_namespace_by_then() {
    for is_restarted in [false, true] {
        tell(
            |_| {},
            async |client| {
                add(client, 1).await;
                let address = defer_settings(client, &json!({"read_only": false})).await;
                sleep(ms(7_000)).await;
                change(client, Operation::SetReadOnly(true)).await;
                if is_restarted {
                    client.fleet.replace_all().await;
                }
                assert_eq!(fetch(client, 1, &address).await, 503);
                assert_eq!(status(client, &[], &put(2, 1)).await, 400);
            },
        );
    }
}
