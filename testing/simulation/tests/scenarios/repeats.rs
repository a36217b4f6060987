//! A request that may be a duplicate is refused if it would undo something, and only then.

use super::resends::{Meanwhile, OTHER, REFUSED, apply, ids, send, send_keyed};
use super::*;

const REPEATED: Attempt<Answer> = Attempt::Refused(409);

/// With neither a key nor a retry count, on a connection that stays open.
async fn send_plain(client: &Client, change: &Operation) -> Attempt<Answer> {
    client.attempt(client.any_node(), OTHER, change, None, CALM_PATIENCE).await
}

async fn apply_plain(client: &Client, change: &Operation) -> Answer {
    let Attempt::Answered(answer) = send_plain(client, change).await else {
        panic!("{change:?} failed")
    };
    answer
}

#[test]
fn a_late_purge_does_not_end_the_history_that_came_after_its_resend() {
    tell(
        |_| {},
        async |client| {
            apply(client, &upsert(client, [1], 0), 0).await;
            // A resend is answered as long as nothing else has changed.
            for retry_count in [1, 2] {
                apply(client, &Operation::Purge, retry_count).await;
            }
            apply_plain(client, &Operation::Purge).await;
            apply(client, &Operation::Delete, 0).await;
            assert_eq!(send(client, &Operation::Purge, 0).await, REFUSED);
            assert_eq!(send(client, &Operation::Purge, 3).await, Attempt::Unknown);
            assert_eq!(send_plain(client, &Operation::Purge).await, REPEATED);
        },
    );
}

#[test]
fn a_plain_repeat_undoes_no_kind_of_change_whatever_its_first_answer_was() {
    for meanwhile in Meanwhile::ALL {
        tell(
            |plan| meanwhile.adjust(plan),
            async |client| {
                let (write, lift) = (upsert(client, [1], 0), Operation::SetReadOnly(false));
                for change in [&Operation::Delete, &remove(2), &write, &lift] {
                    apply_plain(client, change).await;
                }
                send_keyed(client, 1_001, &upsert(client, [1, 2], 1)).await;
                send_keyed(client, 1_002, &Operation::SetReadOnly(true)).await;
                meanwhile.happen(client).await;
                assert_eq!(send_plain(client, &lift).await, REPEATED, "{meanwhile:?}");
                assert_eq!(apply_plain(client, &write).await, Answer::ReadOnly);
                send_keyed(client, 1_003, &lift).await;
                for change in [&Operation::Delete, &remove(2), &write] {
                    assert_eq!(
                        send_plain(client, change).await,
                        REPEATED,
                        "{meanwhile:?} {change:?}"
                    );
                }
                assert_eq!(ids(client).await, Some(vec![1, 2]));
            },
        );
    }
}

#[test]
fn only_a_probe_stops_the_abandoned_twin_of_a_refused_deletion() {
    tell(
        |_| {},
        async |client| {
            apply_plain(client, &upsert(client, [1], 0)).await;
            apply_plain(client, &Operation::SetReadOnly(true)).await;
            assert_eq!(apply_plain(client, &Operation::Delete).await, Answer::ReadOnly);
            apply_plain(client, &Operation::SetReadOnly(false)).await;
            let late = client.send_abandoned(0, OTHER, &Operation::Delete, None).await;
            assert_eq!((late, ids(client).await), (REFUSED, Some(vec![1])));
        },
    );
}

#[test]
fn a_plain_repeat_that_undoes_nothing_is_answered() {
    tell(
        |_| {},
        async |client| {
            let write = upsert(client, [1], 0);
            let answer = apply_plain(client, &write).await;
            apply_plain(client, &upsert(client, [2], 0)).await;
            assert_eq!(apply_plain(client, &write).await, answer);
            apply_plain(client, &Operation::SetReadOnly(true)).await;
            assert_eq!(apply_plain(client, &Operation::Delete).await, Answer::ReadOnly);
            apply_plain(client, &Operation::SetReadOnly(false)).await;
            assert_eq!(apply_plain(client, &Operation::Delete).await, Answer::Yes);
        },
    );
}

/// Whether a resend that is an hour late brings a deleted row back.
async fn is_undone_much_later(client: &Client, meanwhile: Meanwhile) -> bool {
    let write = upsert(client, [1, 2], 0);
    apply(client, &write, 0).await;
    apply(client, &remove(1), 0).await;
    sleep(ms(3_600_000)).await;
    meanwhile.happen(client).await;
    send(client, &write, 1).await;
    apply(client, &upsert(client, [3], 0), 1).await;
    ids(client).await != Some(vec![2, 3])
}

#[test]
fn a_resend_is_recognised_an_hour_after_its_namespace_was_released() {
    let adjust = |plan: &mut Plan| plan.settings.idle_release = ms(5_000);
    tell(adjust, async |client| assert!(!is_undone_much_later(client, Meanwhile::Nothing).await));
}

#[test]
fn a_resend_is_recognised_an_hour_later_by_another_node() {
    tell(
        |_| {},
        async |client| {
            let is_undone = is_undone_much_later(client, Meanwhile::Takeover).await;
            assert!(!is_undone);
        },
    );
}

#[test]
fn a_plain_repeat_does_not_delete_what_its_first_run_patched() {
    tell(
        |_| {},
        async |client| {
            apply_plain(client, &upsert(client, [1], 1)).await;
            let batch =
                Batch { score: 3, delete_where: Some(3), patch_where: Some(1), ..Batch::default() };
            let write = Operation::Write(batch);
            apply_plain(client, &write).await;
            assert_eq!(send_plain(client, &write).await, REPEATED);
        },
    );
}

/// Whether the twin of a deletion that a hold refused is applied once that is lifted. It has this `header`.
async fn is_refused_twin_applied(client: &Client, header: &str) -> bool {
    let delete = || {
        let request = http::Request::delete(format!("/v2/namespaces/{OTHER}"));
        super::keys::send(client, 0, request.header(header, "192.0.2.1"), serde_json::Value::Null)
    };
    apply_plain(client, &upsert(client, [1], 0)).await;
    apply_plain(client, &Operation::SetReadOnly(true)).await;
    assert_eq!(delete().await, 400);
    apply_plain(client, &Operation::SetReadOnly(false)).await;
    (delete().await, ids(client).await) != (409, Some(vec![1]))
}

#[test]
fn behind_a_proxy_the_twin_of_a_refused_change_is_refused_after_the_hold_is_lifted() {
    tell(|_| {}, async |client| assert!(!is_refused_twin_applied(client, "x-forwarded-for").await));
}

#[test]
#[should_panic(expected = "known bug refused_twin_is_applied")]
fn the_twin_of_a_refused_change_is_refused_behind_a_proxy_that_leaves_no_sign() {
    tell(
        |_| {},
        async |client| {
            assert!(
                !is_refused_twin_applied(client, "x-other").await,
                "known bug refused_twin_is_applied"
            );
        },
    );
}

#[test]
fn behind_a_proxy_a_refused_write_is_not_applied_after_other_rows_have_changed() {
    tell(
        |_| {},
        async |client| {
            let post = |body| {
                let request = http::Request::post("/v2/namespaces/sums").header("via", "1.1 proxy");
                super::keys::send(client, 0, request, body)
            };
            let at = "2030-01-01T00:00:00Z";
            let row = serde_json::json!({"upsert_rows": [{"id": 1, "at": at}], "schema": {"at": "datetime"}});
            assert_eq!(post(row).await, 200);
            // It is refused for as long as row 1 is too close to tell.
            let filter = ["at", "Lt", "2030-01-01T00:00:00.0005Z"];
            let twin = serde_json::json!({"delete_by_filter": filter, "upsert_rows": [{"id": 2}]});
            assert_eq!(post(twin.clone()).await, 400);
            assert_eq!(post(serde_json::json!({"delete_by_filter": ["id", "Gte", 0]})).await, 200);
            assert_eq!(post(twin).await, 409);
        },
    );
}

/// A hold refuses a change of the schema, and is lifted. Once a row has been written, the change comes again.
/// Gives its status, and whether the schema then has the attribute.
async fn repeat_refused_declaration(
    client: &Client,
    name: &str,
    declaration: serde_json::Value,
) -> (u16, bool) {
    let call = |method: &str, path: &str, body| {
        let request = http::Request::builder().method(method).uri(path);
        super::keys::send(client, 0, request, body)
    };
    let write = |body| call("POST", "/v2/namespaces/notes", body);
    let hold = |is_held: bool| {
        call("PATCH", "/v1/namespaces/notes/metadata", serde_json::json!({"read_only": is_held}))
    };
    let row = |id: u64| serde_json::json!({"upsert_rows": [{"id": id, "note": id}]});
    let change = serde_json::json!({"schema": {name: declaration}});
    assert_eq!(write(row(1)).await, 200);
    assert_eq!(hold(true).await, 200);
    assert_eq!(write(change.clone()).await, 400);
    assert_eq!(hold(false).await, 200);
    assert_eq!(write(row(2)).await, 200);
    let status = write(change).await;
    let query = serde_json::json!({"top_k": 1, "include_attributes": [name]});
    (status, call("POST", "/v2/namespaces/notes/query", query).await == 200)
}

#[test]
fn a_refused_declaration_takes_effect_if_it_is_repeated() {
    tell(
        |_| {},
        async |client| {
            assert_eq!(repeat_refused_declaration(client, "new", "int".into()).await, (200, true));
        },
    );
}

#[test]
fn a_refused_drop_cannot_be_repeated_once_any_row_has_changed() {
    tell(
        |_| {},
        async |client| {
            let dropping = serde_json::json!({"drop": true});
            assert_eq!(repeat_refused_declaration(client, "note", dropping).await, (409, true));
        },
    );
}

#[test]
fn a_refused_write_can_be_repeated_unless_its_own_rows_have_changed() {
    tell(
        |_| {},
        async |client| {
            let (own, other) = (upsert(client, [1], 5), upsert(client, [3], 5));
            apply_plain(client, &upsert(client, [1, 2], 0)).await;
            apply_plain(client, &Operation::SetReadOnly(true)).await;
            for write in [&own, &other] {
                assert_eq!(apply_plain(client, write).await, Answer::ReadOnly);
            }
            apply_plain(client, &Operation::SetReadOnly(false)).await;
            apply_plain(client, &remove(1)).await;
            assert_eq!(send_plain(client, &own).await, REPEATED);
            apply_plain(client, &other).await;
            assert_eq!(ids(client).await, Some(vec![2, 3]));
            apply_plain(client, &remove(3)).await;
            assert_eq!(send_plain(client, &other).await, REPEATED);
        },
    );
}

/// That is what an SDK which sends no count does after a lost reply.
#[test]
fn a_plain_repeat_does_not_bring_back_a_deleted_namespace() {
    tell(
        |_| {},
        async |client| {
            let write = upsert(client, [1], 0);
            apply_plain(client, &write).await;
            apply(client, &Operation::Delete, 0).await;
            assert_eq!((send_plain(client, &write).await, ids(client).await), (REPEATED, None));
        },
    );
}

/// A write with `headers` gets a 424, perhaps after it `was_applied`. The key comes back, and its row is deleted.
/// Gives the status of its twin, which has a count of 0 if it has any.
async fn twin_of_a_424(client: &Client, headers: &[(&str, &str)], was_applied: bool) -> u16 {
    let key = serde_json::json!({"mode": "customer-managed", "key_name": "k"});
    let post = |headers: &[(&str, &str)], body| {
        let request = http::Request::post(format!("/v2/namespaces/{OTHER}"));
        let request = headers.iter().fold(request, |it, (name, value)| it.header(*name, *value));
        super::keys::send(client, 0, request, body)
    };
    let row = |id: u64| serde_json::json!({"upsert_rows": [{"id": id}], "encryption": key});
    let delete = |key| post(&[("idempotency-key", key)], serde_json::json!({"deletes": [2]}));
    let set_revoked = |is_revoked| {
        client.fleet.world.storage.set_revoked("k", is_revoked);
        sleep(ms(70_000))
    };
    assert_eq!(post(&[], row(1 + u64::from(was_applied))).await, 200);
    assert_eq!(delete("before").await, 200);
    set_revoked(true).await;
    assert_eq!(post(&[(COUNT, "1")], row(3)).await, 424);
    assert_eq!(post(headers, row(2)).await, 424);
    set_revoked(false).await;
    if !was_applied {
        assert_eq!(delete("after").await, 200);
    }
    let first = headers.iter().map(|&(name, it)| (name, if name == COUNT { "0" } else { it }));
    let status = post(&Vec::from_iter(first), row(2)).await;
    assert_eq!(post(&[(COUNT, "1")], row(3)).await, 200, "a call that got a 424 can be made again");
    status
}

const COUNT: &str = "x-stainless-retry-count";

#[test]
fn the_twin_of_an_attempt_that_got_a_424_undoes_nothing_but_its_call_can_be_made_again() {
    let (key, via) = (("idempotency-key", "call"), ("via", "1.1 proxy"));
    for (headers, was_applied, status) in [
        (vec![(COUNT, "1")], false, 503),
        (vec![key, (COUNT, "1")], false, 503),
        (vec![via], false, 409),
        (vec![via, key], false, 409),
        (vec![via, key, (COUNT, "0")], false, 409),
        (vec![], true, 409),
        (vec![key], false, 200),
    ] {
        tell(
            |plan| plan.nodes = 1,
            async |client| {
                assert_eq!(
                    twin_of_a_424(client, &headers, was_applied).await,
                    status,
                    "{headers:?}"
                )
            },
        );
    }
}

#[test]
#[should_panic(expected = "known bug twin_refused_by_key_is_applied")]
fn the_twin_of_an_attempt_that_got_a_424_is_refused_behind_a_proxy_that_leaves_no_sign() {
    tell(
        |plan| plan.nodes = 1,
        async |client| {
            let status = twin_of_a_424(client, &[], false).await;
            assert_eq!(status, 409, "known bug twin_refused_by_key_is_applied");
        },
    );
}

#[test]
fn behind_a_proxy_a_refused_change_does_not_follow_a_deletion_that_found_nothing() {
    tell(
        |_| {},
        async |client| {
            let copy = |name| {
                let request = http::Request::post(format!("/v2/namespaces/{name}"));
                let body = serde_json::json!({"copy_from_namespace": OTHER});
                super::keys::send(client, 0, request.header("via", "1.1 proxy"), body)
            };
            assert_eq!([copy("deleted").await, copy("wanted").await], [404; 2]);
            assert_eq!(client.insist(1_001, "deleted", &Operation::Delete).await.0, Answer::Absent);
            apply_plain(client, &upsert(client, [1], 0)).await;
            assert_eq!([copy("deleted").await, copy("wanted").await], [409, 200]);
        },
    );
}

#[test]
fn a_call_that_got_a_424_can_be_made_again_with_or_without_a_key_or_a_count() {
    let (key, count) = (("idempotency-key", "call"), ("x-stainless-retry-count", "1"));
    for headers in [vec![], vec![count], vec![key], vec![key, count]] {
        tell(
            |plan| plan.nodes = 1,
            async |client| {
                let write = |headers: &[(&str, &str)], id: u64| {
                    let request = http::Request::post(format!("/v2/namespaces/{OTHER}"));
                    let request =
                        headers.iter().fold(request, |it, pair| it.header(pair.0, pair.1));
                    let key = serde_json::json!({"mode": "customer-managed", "key_name": "k"});
                    let body = serde_json::json!({"upsert_rows": [{"id": id}], "encryption": key});
                    super::keys::send(client, 0, request, body)
                };
                assert_eq!(write(&[], 1).await, 200);
                for (is_revoked, status) in [(true, 424), (false, 200)] {
                    client.fleet.world.storage.set_revoked("k", is_revoked);
                    sleep(ms(70_000)).await;
                    assert_eq!(write(&headers, 2).await, status, "{headers:?}");
                }
            },
        );
    }
}
