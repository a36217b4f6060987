//! Copies that a client starts, and then polls.

use http::Request;
use serde_json::{Value, json};

use super::copies::{KEY, adjust, segments};
use super::deferrals::{from_sdk, location, send};
use super::*;

const START: &str = "/v2/namespaces/copy/async";

async fn start(client: &Client, request: http::request::Builder) -> http::Response<bytes::Bytes> {
    send(client, 0, request, &json!({"copy_from_namespace": NAME})).await
}

fn body_of(reply: &http::Response<bytes::Bytes>) -> Value {
    assert_eq!(reply.status(), 200, "{reply:?}");
    serde_json::from_slice(reply.body()).unwrap()
}

/// The status with which the copy that was `started` has ended.
async fn ending(client: &Client, node: usize, started: &Value) -> u64 {
    let path = format!("/v1/namespaces/copy/operations/{}", started["token"].as_str().unwrap());
    for _ in 0..30 {
        let poll = body_of(&send(client, node, Request::get(&path), &Value::Null).await);
        if poll["status"] == "finished" {
            return poll["result"]["error"]["status_code"].as_u64().unwrap_or(200);
        }
    }
    panic!("the copy does not end");
}

#[test]
fn a_copy_has_its_snapshot_before_its_client_has_the_token() {
    tell(adjust, async |client| {
        create(client).await;
        let rows = client.perform(NAME, READ).await;
        let started = body_of(&start(client, Request::post(START)).await);
        client.perform(NAME, remove(3)).await;
        client.perform(NAME, Operation::Delete).await;
        assert_eq!(ending(client, 1, &started).await, 200);
        assert_eq!(client.insist(0, "copy", &READ).await.0, rows);
    });
}

#[test]
fn a_late_attempt_to_start_a_copy_does_not_undo_its_deletion() {
    for language in ["go", "python"] {
        tell(adjust, async |client| {
            create(client).await;
            let attempt = |count| start(client, from_sdk(Request::post(START), language, count));
            let fetch = Request::get(location(attempt(1).await).trim_start_matches("/.."));
            let fetched = body_of(&send(client, 0, fetch, &Value::Null).await);
            assert_eq!(ending(client, 1, &fetched["result"]["success"]).await, 200);
            client.insist(KEY, "copy", &Operation::Delete).await;
            for count in [0, 2] {
                attempt(count).await;
                sleep(ms(10_000)).await;
                assert_eq!(client.insist(0, "copy", &READ).await.0, Answer::Absent);
            }
        });
    }
}

#[test]
fn an_sdk_that_loses_a_reply_to_its_start_gets_a_token_for_the_same_copy() {
    tell(adjust, async |client| {
        create(client).await;
        let address = location(start(client, from_sdk(Request::post(START), "python", 0)).await);
        for node in 0..2 {
            let fetched = body_of(
                &send(client, node, Request::get(address.trim_start_matches("/..")), &Value::Null)
                    .await,
            );
            assert_eq!(ending(client, node, &fetched["result"]["success"]).await, 200);
        }
    });
}

#[test]
fn no_copy_starts_under_the_key_of_another_request() {
    tell(adjust, async |client| {
        create(client).await;
        client.insist(KEY, "copy", &upsert(client, [1], 0)).await;
        let deletion = Request::delete("/v2/namespaces/copy").header("idempotency-key", "used");
        body_of(&send(client, 0, deletion, &Value::Null).await);
        let reply = start(client, Request::post(START).header("idempotency-key", "used")).await;
        assert_eq!(reply.status(), 422);
    });
}

#[test]
fn no_poll_makes_a_copy_that_was_reported_as_failed() {
    tell(adjust, async |client| {
        let storage = &client.fleet.world.storage;
        client.perform(NAME, upsert(client, (0..20).chain([BALLAST_ID]), 0)).await;
        client.await_index(NAME).await;
        let key = &segments(client, NAME)[0];
        let exact = storage.read(key);
        storage.overwrite(key, None);
        let started = body_of(&start(client, Request::post(START)).await);
        assert_eq!(ending(client, 0, &started).await, 500);
        storage.overwrite(key, exact);
        client.fleet.replace_all().await;
        assert_eq!(ending(client, 1, &started).await, 500);
        assert_eq!(client.insist(0, "copy", &READ).await.0, Answer::Absent);
    });
}

#[test]
fn copies_are_listed_in_order_and_once_through_any_node() {
    tell(adjust, async |client| {
        create(client).await;
        let list = async |node, path: &str| {
            body_of(
                &send(client, node, Request::get(format!("/v1/namespaces/{path}")), &Value::Null)
                    .await,
            )
        };
        assert_eq!(list(1, "copy/operations").await, json!({"operations": []}));
        let first = body_of(&start(client, Request::post(START)).await);
        assert_eq!(list(2, "copy/operations").await["operations"][0]["token"], first["token"]);
        assert_eq!(ending(client, 1, &first).await, 200);
        client.manage("DELETE", "/v2/namespaces/copy".into(), Value::Null).await;
        let second = body_of(&start(client, Request::post(START)).await);
        assert_eq!(ending(client, 2, &second).await, 200);

        let page = list(1, "copy/operations?page_size=1").await;
        let rest =
            list(0, &format!("copy/operations?cursor={}", page["next_cursor"].as_str().unwrap()))
                .await;
        for (page, started) in [(&page, first), (&rest, second)] {
            let [listed] = &page["operations"].as_array().unwrap()[..] else { panic!("{page}") };
            assert_eq!(
                (&listed["token"], &listed["status"]),
                (&started["token"], &json!("finished"))
            );
        }
        assert_eq!(rest.get("next_cursor"), None);
        assert_eq!(list(0, &format!("{NAME}/operations")).await["operations"], json!([]));
    });
}

/// Starts a copy, and then prunes its source. Gives that start's reply, the destination's node, and the rows that are due.
async fn start_and_prune(client: &Client, hold: impl FnOnce(usize)) -> (Value, usize, Answer) {
    create(client).await;
    client.await_index(NAME).await;
    client.perform(NAME, upsert(client, 15..25, 1)).await;
    let rows = client.perform(NAME, READ).await;
    let view = client.fleet.cluster(0).unwrap().view();
    let node =
        view.preferred(&"copy".to_owned().try_into().unwrap()).unwrap().address.parse().unwrap();
    hold(node);
    let source = json!({"copy_from_namespace": NAME});
    let started = body_of(&send(client, (node + 1) % 3, Request::post(START), &source).await);
    client.perform(NAME, remove(3)).await;
    (started, node, rows)
}

#[test]
fn a_copy_whose_node_is_lost_still_has_the_rows_of_its_start() {
    for is_indexed in [false, true] {
        tell(adjust, async |client| {
            let mut stall = None;
            let hold = |node| stall = Some(client.fleet.world.hold_segments(node));
            let (started, node, rows) = start_and_prune(client, hold).await;
            if is_indexed {
                client.perform(NAME, upsert(client, [BALLAST_ID], 2)).await;
                client.await_index(NAME).await;
            }
            client.fleet.kill(node);
            drop(stall);
            assert_eq!(ending(client, (node + 2) % 3, &started).await, 200);
            assert_eq!(client.insist(0, "copy", &READ).await.0, rows);
        });
    }
}

#[test]
fn a_copy_whose_snapshot_is_gone_fails_and_takes_no_other() {
    tell(adjust, async |client| {
        let mut stall = None;
        let hold = |node| stall = Some(client.fleet.world.hold_segments(node));
        let (started, node, _) = start_and_prune(client, hold).await;
        [node, (node + 1) % 3].into_iter().for_each(|it| client.fleet.kill(it));
        drop(stall);
        [node, (node + 1) % 3].into_iter().for_each(|it| client.fleet.start(it));
        for _ in 0..10 {
            client.perform(NAME, upsert(client, [BALLAST_ID], 2)).await;
            sleep(ms(6_000)).await;
        }
        assert_eq!(ending(client, (node + 2) % 3, &started).await, 400);
        assert_eq!(client.insist(0, "copy", &READ).await.0, Answer::Absent);
    });
}

#[test]
fn a_copy_outlasts_an_outage_with_the_rows_of_its_start() {
    for outage in [ms(7_000), ms(90_000)] {
        tell(adjust, async |client| {
            let (world, mut stall) = (&client.fleet.world, None);
            let hold = |node| stall = Some(world.hold_segments(node));
            let (started, node, rows) = start_and_prune(client, hold).await;
            client.perform(NAME, upsert(client, [BALLAST_ID], 2)).await;
            client.await_index(NAME).await;
            drop(stall);
            // Some seeds meet the staging, and some the swap.
            sleep(world.dice.millis(0..=1_500)).await;
            let cut = world.sever(Place::Processes, Place::Bucket);
            sleep(outage).await;
            drop(cut);
            client.fleet.settle().await;
            assert_eq!(ending(client, node, &started).await, 200);
            assert_eq!(client.insist(0, "copy", &READ).await.0, rows);
        });
    }
}

#[test]
fn a_start_that_is_resent_late_does_not_make_its_copy_again() {
    for wait in [ms(200_000), ms(335_000)] {
        tell(adjust, async |client| {
            create(client).await;
            let keyed = |key| start(client, Request::post(START).header("idempotency-key", key));
            for key in ["first", "second"] {
                assert_eq!(ending(client, 1, &body_of(&keyed(key).await)).await, 200);
                client.insist(client.unique(), "copy", &Operation::Delete).await;
            }
            sleep(wait).await;
            let resent = body_of(&keyed("first").await);
            sleep(ms(150_000)).await;
            assert_eq!(ending(client, 2, &resent).await, 200);
            assert_eq!(client.insist(0, "copy", &READ).await.0, Answer::Absent);
        });
    }
}
