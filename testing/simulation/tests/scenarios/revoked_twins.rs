//! A call that has ended with a 424 undoes nothing later, however late its other attempts are.

use serde_json::{Value, json};

use super::resends::{OTHER, apply, ids, send};
use super::*;

type Header = (&'static str, &'static str);

pub(super) const KEY: Header = ("idempotency-key", "call");
/// Long enough for a receipt to be digested and dropped.
pub(super) const TWO_WINDOWS: Duration = ms(700_000);

pub(super) fn count(count: &'static str) -> Header {
    ("x-stainless-retry-count", count)
}

pub(super) async fn post(client: &Client, headers: &[Header], body: Value) -> u16 {
    let request = http::Request::post(format!("/v2/namespaces/{OTHER}"));
    let request = headers.iter().fold(request, |it, (name, value)| it.header(*name, *value));
    super::keys::send(client, 0, request, body).await
}

pub(super) async fn put(client: &Client, headers: &[Header], id: u64) -> u16 {
    let key = json!({"mode": "customer-managed", "key_name": "k"});
    post(client, headers, json!({"upsert_rows": [{"id": id}], "encryption": key})).await
}

pub(super) async fn rows(client: &Client) -> Value {
    let query = json!({"rank_by": ["id", "asc"], "top_k": 9});
    client.manage("POST", format!("/v2/namespaces/{OTHER}/query"), query).await["rows"].take()
}

pub(super) async fn set_revoked(client: &Client, is_revoked: bool) {
    client.fleet.world.storage.set_revoked("k", is_revoked);
    sleep(ms(70_000)).await;
}

pub(super) async fn restart(client: &Client) {
    super::digests::shut_down_for(client, ms(0)).await;
}

pub(super) fn outlines(client: &Client) -> Vec<String> {
    let keys = client.fleet.world.storage.objects.contents().into_keys();
    keys.filter(|key| key.contains("/outlines/")).collect()
}

/// Leaves the log as an earlier build wrote it, so that a revocation hides its receipts.
pub(super) fn lose_outlines(client: &Client) {
    outlines(client).iter().for_each(|key| client.fleet.world.storage.overwrite_one(key, None));
}

#[test]
fn the_twin_of_an_attempt_that_got_a_424_undoes_nothing_now_or_after_its_receipt_has_expired() {
    for (last, twin, status) in [
        (vec![count("2")], vec![count("1")], 503),
        (vec![KEY, count("1")], vec![KEY, count("0")], 424),
        (vec![KEY], vec![KEY], 424),
    ] {
        tell(
            |plan| plan.nodes = 1,
            async |client| {
                assert_eq!(put(client, &[], 1).await, 200);
                set_revoked(client, true).await;
                assert_eq!(put(client, &last, 2).await, 424);
                set_revoked(client, false).await;
                assert_eq!(post(client, &[], json!({"deletes": [2]})).await, 200);
                for _ in 0..2 {
                    assert_eq!(put(client, &twin, 2).await, status, "{twin:?}");
                    assert_eq!(rows(client).await, json!([{"id": 1}]));
                    sleep(TWO_WINDOWS).await;
                }
                assert_eq!(put(client, &[("idempotency-key", "new")], 2).await, 200);
            },
        );
    }
}

#[test]
fn a_call_that_is_repeated_all_through_a_long_revocation_takes_effect_at_most_once() {
    // The status once the key is back, if the call had not been applied before, and if it had.
    let all = [
        (vec![count("2")], [200, 503]),
        (vec![KEY, count("1")], [424, 200]),
        (vec![KEY], [424, 200]),
    ];
    for ((headers, statuses), was_applied) in all.iter().flat_map(|it| [(it, false), (it, true)]) {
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
                let status = put(client, headers, 2).await;
                assert_eq!(status, statuses[usize::from(was_applied)], "{headers:?}");
                let is_back = rows(client).await != json!([]);
                assert_eq!(is_back, status == 200 && !was_applied, "{headers:?}");
            },
        );
    }
}

#[test]
fn a_call_with_no_key_that_got_a_424_can_be_made_again() {
    for headers in [vec![], vec![count("0")], vec![count("1")]] {
        tell(
            |plan| plan.nodes = 1,
            async |client| {
                assert_eq!(put(client, &[], 1).await, 200);
                for (is_revoked, status) in [(true, 424), (false, 200)] {
                    set_revoked(client, is_revoked).await;
                    assert_eq!(put(client, &headers, 2).await, status, "{headers:?}");
                }
            },
        );
    }
}

#[test]
fn the_receipt_of_a_424_lasts_its_window_though_the_head_was_far_behind_the_log() {
    // By the end, a count of 0 is a new call.
    for (last, twin, refusal, at_the_end) in
        [(KEY, KEY, 424, 424), (count("1"), count("0"), 503, 200)]
    {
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
                assert_eq!(put(client, &[twin], 2).await, at_the_end, "{twin:?}");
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
            assert_eq!(send(client, &Operation::Delete, 1).await, Attempt::Refused(503));
            assert_eq!(ids(client).await, Some(vec![1]));
            apply(client, &Operation::Delete, 0).await;
        },
    );
}

#[test]
fn after_a_deletion_that_could_read_no_receipts_no_clients_key_is_served_but_other_calls_are() {
    tell(
        |plan| (plan.nodes, plan.indexers) = (1, 0),
        async |client| {
            assert_eq!(put(client, &[], 1).await, 200);
            assert_eq!(put(client, &[KEY, count("0")], 2).await, 200);
            set_revoked(client, true).await;
            lose_outlines(client);
            apply(client, &Operation::Delete, 0).await;
            set_revoked(client, false).await;
            for _ in 0..2 {
                assert_eq!(put(client, &[KEY, count("0")], 2).await, 503);
                assert_eq!(ids(client).await, None);
                assert_eq!(put(client, &[], 3).await, 200);
                let deletion = client.send_deferrable(OTHER, &Operation::Delete).await;
                assert!(matches!(deletion, Attempt::Answered((200, _))), "{deletion:?}");
                sleep(TWO_WINDOWS).await;
            }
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
                lose_outlines(client);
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
                lose_outlines(client);
                apply(client, &Operation::Delete, 0).await;
                set_revoked(client, false).await;
                let undelete = http::Request::post(format!("/v1/namespaces/{OTHER}/undelete"));
                assert_eq!(super::keys::send(client, 0, undelete, json!({})).await, 200);
                if restarts {
                    restart(client).await;
                }
                sleep(after).await;
                let late = put(client, &[KEY, count("0")], 2).await;
                let case = (before, after, restarts);
                assert_eq!((rows(client).await, late), (json!([{"id": 1}]), status), "{case:?}");
                assert_eq!(put(client, &[], 3).await, 200);
                assert_eq!(rows(client).await, json!([{"id": 1}, {"id": 3}]));
            },
        );
    }
}

/// A client that takes the 424 for final, and tries again under a new key, applies its write twice.
#[test]
#[should_panic(expected = "known bug refusal_hides_success")]
fn the_resend_of_an_applied_write_gets_its_first_answer_during_a_revocation() {
    tell(
        |plan| plan.nodes = 1,
        async |client| {
            assert_eq!(put(client, &[KEY], 1).await, 200);
            set_revoked(client, true).await;
            assert_eq!(put(client, &[KEY], 1).await, 200, "known bug refusal_hides_success");
        },
    );
}
