//! A call that has ended with a 424 undoes nothing later, however late its other attempts are.

use serde_json::{Value, json};

use super::resends::{OTHER, apply, ids, send};
use super::*;

type Header = (&'static str, &'static str);

const KEY: Header = ("idempotency-key", "call");
const VIA: Header = ("via", "1.1 proxy");
/// Long enough for a receipt to be digested and dropped.
const TWO_WINDOWS: Duration = ms(700_000);

fn count(count: &'static str) -> Header {
    ("x-stainless-retry-count", count)
}

async fn post(client: &Client, headers: &[Header], body: Value) -> u16 {
    let request = http::Request::post(format!("/v2/namespaces/{OTHER}"));
    let request = headers.iter().fold(request, |it, (name, value)| it.header(*name, *value));
    super::keys::send(client, 0, request, body).await
}

async fn put(client: &Client, headers: &[Header], id: u64) -> u16 {
    let key = json!({"mode": "customer-managed", "key_name": "k"});
    post(client, headers, json!({"upsert_rows": [{"id": id}], "encryption": key})).await
}

async fn rows(client: &Client) -> Value {
    let query = json!({"rank_by": ["id", "asc"], "top_k": 9});
    client.manage("POST", format!("/v2/namespaces/{OTHER}/query"), query).await["rows"].take()
}

async fn set_revoked(client: &Client, is_revoked: bool) {
    client.fleet.world.storage.set_revoked("k", is_revoked);
    sleep(ms(70_000)).await;
}

async fn restart(client: &Client) {
    super::digests::shut_down_for(client, ms(0)).await;
}

#[test]
fn a_twin_with_a_key_or_a_count_is_refused_after_the_receipt_of_its_424_has_expired() {
    for (last, twin) in [
        (vec![count("2")], vec![count("1")]),
        (vec![KEY, count("1")], vec![KEY, count("0")]),
        (vec![KEY, VIA], vec![KEY, VIA]),
    ] {
        tell(
            |plan| plan.nodes = 1,
            async |client| {
                assert_eq!(put(client, &[], 1).await, 200);
                set_revoked(client, true).await;
                assert_eq!(put(client, &last, 2).await, 424);
                set_revoked(client, false).await;
                assert_eq!(post(client, &[], json!({"deletes": [2]})).await, 200);
                sleep(TWO_WINDOWS).await;
                assert_eq!(put(client, &twin, 2).await, 409, "{twin:?}");
                assert_eq!(put(client, &[("idempotency-key", "new")], 2).await, 200);
            },
        );
    }
}

#[test]
fn a_call_that_is_repeated_all_through_a_long_revocation_succeeds_unless_it_had_been_applied() {
    let all = [vec![count("2")], vec![KEY, count("1")], vec![KEY, VIA]];
    for (headers, was_applied) in all.iter().flat_map(|it| [(it, false), (it, true)]) {
        tell(
            |plan| plan.nodes = 1,
            async |client| {
                assert_eq!(put(client, if was_applied { headers } else { &[] }, 2).await, 200);
                assert_eq!(post(client, &[], json!({"deletes": [2]})).await, 200);
                sleep(TWO_WINDOWS).await;
                for _ in 0..10 {
                    set_revoked(client, true).await;
                    assert_eq!(put(client, headers, 2).await, 424);
                }
                set_revoked(client, false).await;
                let status = if was_applied { 503 } else { 200 };
                assert_eq!(put(client, headers, 2).await, status, "{headers:?}");
            },
        );
    }
}

#[test]
fn the_receipt_of_a_424_lasts_its_window_though_the_head_was_far_behind_the_log() {
    for (last, twin, refusal) in [(VIA, VIA, 409), (count("1"), count("0"), 503)] {
        tell(
            |plan| (plan.nodes, plan.indexers) = (1, 0),
            async |client| {
                for id in 10..30 {
                    assert_eq!(put(client, &[], id).await, 200);
                    sleep(ms(30_000)).await;
                }
                client.fleet.world.storage.set_revoked("k", true);
                restart(client).await;
                assert_eq!(put(client, &[last], 2).await, 424);
                set_revoked(client, false).await;
                assert_eq!(post(client, &[], json!({"deletes": [2]})).await, 200);
                assert_eq!(put(client, &[twin], 2).await, refusal, "{twin:?}");
                restart(client).await;
                assert_eq!(put(client, &[twin], 2).await, refusal, "{twin:?}");
                sleep(TWO_WINDOWS).await;
                assert_eq!(put(client, &[twin], 2).await, 200, "by now it is a new call");
            },
        );
    }
}

/// A 424 is not the only answer that ends a call with no change.
#[test]
fn a_resend_is_refused_long_after_a_higher_count_has_found_nothing_to_do() {
    tell(
        |_| {},
        async |client| {
            assert_eq!(apply(client, &Operation::Delete, 2).await, Answer::Absent);
            apply(client, &upsert(client, [1], 0), 0).await;
            sleep(TWO_WINDOWS).await;
            assert_eq!(send(client, &Operation::Delete, 1).await, Attempt::Refused(409));
            assert_eq!(ids(client).await, Some(vec![1]));
            apply(client, &Operation::Delete, 0).await;
        },
    );
}

#[test]
#[should_panic(expected = "known bug new_keys_refused_after_revoked_deletion")]
fn a_new_key_is_served_after_a_deletion_under_a_revoked_key() {
    tell(
        |plan| (plan.nodes, plan.indexers) = (1, 0),
        async |client| {
            assert_eq!(put(client, &[], 1).await, 200);
            set_revoked(client, true).await;
            apply(client, &Operation::Delete, 0).await;
            set_revoked(client, false).await;
            sleep(TWO_WINDOWS).await;
            let status = put(client, &[KEY], 2).await;
            assert_eq!(status, 200, "known bug new_keys_refused_after_revoked_deletion");
        },
    );
}

#[test]
fn a_key_whose_answer_is_hidden_by_a_revocation_gets_no_404_in_its_place() {
    for (id, first) in [(json!(2), 200), (json!("of another type"), 400)] {
        tell(
            |plan| (plan.nodes, plan.indexers) = (1, 0),
            async |client| {
                let write = json!({"upsert_rows": [{"id": id}], "create_namespace": false});
                assert_eq!(put(client, &[], 1).await, 200);
                assert_eq!(post(client, &[KEY], write.clone()).await, first);
                set_revoked(client, true).await;
                apply(client, &Operation::Delete, 0).await;
                assert_eq!(post(client, &[KEY], write).await, 503);
                set_revoked(client, false).await;
            },
        );
    }
}

#[test]
fn an_undeletion_recovers_the_receipts_that_a_revocation_hid_from_the_deletion() {
    // With `before`, the log leaves the head's age behind. With `after`, only a digest is left.
    for (before, after, restarts, status) in [
        (ms(0), ms(0), false, 200),
        (ms(0), ms(0), true, 200),
        (TWO_WINDOWS, ms(0), true, 200),
        (ms(0), TWO_WINDOWS, false, 503),
    ] {
        tell(
            |plan| {
                (plan.nodes, plan.indexers) = (1, 0);
                plan.settings.retention = Some(super::undo::HOUR);
            },
            async |client| {
                assert_eq!(put(client, &[], 1).await, 200);
                sleep(before).await;
                assert_eq!(put(client, &[KEY, count("1")], 2).await, 200);
                assert_eq!(post(client, &[], json!({"deletes": [2]})).await, 200);
                set_revoked(client, true).await;
                apply(client, &Operation::Delete, 0).await;
                set_revoked(client, false).await;
                let undelete = http::Request::post(format!("/v1/namespaces/{OTHER}/undelete"))
                    .header("idempotency-key", "undelete")
                    .header("x-stainless-retry-count", "0");
                assert_eq!(super::keys::send(client, 0, undelete, json!({})).await, 200);
                if restarts {
                    restart(client).await;
                }
                sleep(after).await;
                let late = put(client, &[KEY, count("0")], 2).await;
                let case = (before, after, restarts);
                assert_eq!((rows(client).await, late), (json!([{"id": 1}]), status), "{case:?}");
                assert_eq!(put(client, &[("idempotency-key", "new"), count("0")], 3).await, 200);
                assert_eq!(rows(client).await, json!([{"id": 1}, {"id": 3}]));
            },
        );
    }
}
