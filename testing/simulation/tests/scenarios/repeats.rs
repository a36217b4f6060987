//! A repeat with no header is applied if its client is there, and one with a count only if it can be a new call.

use serde_json::{Value, json};

use super::resends::{Meanwhile, OTHER, REFUSED, apply, ids, send, send_keyed};
use super::*;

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
            apply(client, &Operation::Purge, 1).await;
            apply_plain(client, &Operation::Purge).await;
            apply(client, &Operation::Delete, 0).await;
            assert_eq!(send(client, &Operation::Purge, 0).await, REFUSED);
            assert_eq!(send(client, &Operation::Purge, 3).await, Attempt::Unknown);
            assert_eq!(client.send_abandoned(0, OTHER, &Operation::Purge, None).await, REFUSED);
        },
    );
}

#[test]
fn a_purges_second_resend_is_answered_as_long_as_nothing_else_has_changed() {
    tell(
        |_| {},
        async |client| {
            apply(client, &upsert(client, [1], 0), 0).await;
            apply(client, &Operation::Purge, 1).await;
            let again = send(client, &Operation::Purge, 2).await;
            assert!(matches!(again, Attempt::Answered(_)), "{again:?}");
        },
    );
}

/// The node is sent the very same as by one call whose first reply was lost, which must change nothing.
#[test]
fn an_older_sdks_repeat_that_could_be_a_late_resend_is_told_unknown_and_changes_nothing() {
    tell(
        |_| {},
        async |client| {
            let write = upsert(client, [1], 0);
            for (change, retry_count) in [(&write, 0), (&write, 1), (&remove(1), 0)] {
                apply(client, change, retry_count).await;
            }
            assert_eq!(send(client, &write, 0).await, REFUSED);
            assert_eq!(send(client, &write, 1).await, Attempt::Unknown);
            assert_eq!(ids(client).await, Some(vec![]));
        },
    );
}

#[test]
fn an_abandoned_plain_repeat_undoes_no_kind_of_change_whatever_its_first_answer_was() {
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
                let late = client.send_abandoned(client.any_node(), OTHER, &lift, None).await;
                assert_eq!(late, REFUSED, "{meanwhile:?}");
                assert_eq!(apply_plain(client, &write).await, Answer::ReadOnly);
                send_keyed(client, 1_003, &lift).await;
                let removal = remove(2);
                for change in [&Operation::Delete, &removal, &write] {
                    let late = client.send_abandoned(client.any_node(), OTHER, change, None).await;
                    assert_eq!(late, REFUSED, "{meanwhile:?} {change:?}");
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

/// A hold refuses a change of the schema, and is lifted. Once a row has been written, the change comes again.
/// Gives its status, and whether the schema then has the attribute.
async fn repeat_refused_declaration(
    client: &Client,
    name: &str,
    declaration: Value,
) -> (u16, bool) {
    let call = |method: &str, path: &str, body| {
        let request = http::Request::builder().method(method).uri(path);
        super::keys::send(client, 0, request, body)
    };
    let write = |body| call("POST", "/v2/namespaces/notes", body);
    let hold = |is_held: bool| {
        call("PATCH", "/v1/namespaces/notes/metadata", json!({"read_only": is_held}))
    };
    let row = |id: u64| json!({"upsert_rows": [{"id": id, "note": id}]});
    let change = json!({"schema": {name: declaration}});
    assert_eq!(write(row(1)).await, 200);
    assert_eq!(hold(true).await, 200);
    assert_eq!(write(change.clone()).await, 400);
    assert_eq!(hold(false).await, 200);
    assert_eq!(write(row(2)).await, 200);
    let status = write(change).await;
    let query = json!({"top_k": 1, "include_attributes": [name]});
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
fn a_refused_drop_takes_effect_if_it_is_repeated() {
    tell(
        |_| {},
        async |client| {
            let dropping = json!({"drop": true});
            assert_eq!(repeat_refused_declaration(client, "note", dropping).await, (200, false));
        },
    );
}

/// The steps of some ordinary programs. Each has a method, a path below its namespace, a body and a status.
fn ordinary_stories() -> Vec<Vec<(&'static str, &'static str, Value, u16)>> {
    let write = |body| ("POST", "", body, 200);
    let put = |state: &str| write(json!({"upsert_rows": [{"id": 1, "state": state}]}));
    let patch = |state: &str| write(json!({"patch_rows": [{"id": 1, "state": state}]}));
    let lock = |is_held: bool| ("PATCH", "/metadata", json!({"read_only": is_held}), 200);
    let refused = |status, (method, path, body, _)| (method, path, body, status);
    let (remove, delete) = (write(json!({"deletes": [1]})), ("DELETE", "", Value::Null, 200));
    let sweep = write(json!({"delete_by_filter": ["state", "Eq", "open"]}));
    vec![
        vec![put("open"), put("closed"), patch("open"), patch("closed")],
        vec![put(&"a".repeat(4_000)), put(&"b".repeat(4_000)), remove],
        vec![put("open"), sweep],
        vec![put("open"), delete.clone(), refused(404, delete.clone())],
        vec![put("open"), lock(true), refused(400, put("closed")), lock(false), put("closed")],
        vec![write(json!({"copy_from_namespace": NAME})), delete],
    ]
}

#[test]
fn a_live_client_with_no_header_is_never_refused_directly_or_through_a_proxy() {
    for header in ["x-other", "x-forwarded-for"] {
        tell(
            |_| {},
            async |client| {
                create(client).await;
                for (number, story) in ordinary_stories().into_iter().enumerate() {
                    for (method, path, body, status) in story.iter().cycle().take(3 * story.len()) {
                        let request = http::Request::builder()
                            .method(*method)
                            .uri(format!(
                                "/v{}/namespaces/story-{number}{path}",
                                if path.is_empty() { 2 } else { 1 }
                            ))
                            .header(header, "192.0.2.1");
                        let sent =
                            super::keys::send(client, client.any_node(), request, body.clone());
                        assert_eq!(sent.await, *status, "story {number}: {method} {path}");
                    }
                }
            },
        );
    }
}

#[test]
fn a_live_clients_plain_repeat_takes_effect_whoever_owns_the_namespace_by_then() {
    for meanwhile in Meanwhile::ALL {
        tell(
            |plan| meanwhile.adjust(plan),
            async |client| {
                let write = upsert(client, [1], 0);
                for (change, rows) in [(remove(1), Some(vec![])), (Operation::Delete, None)] {
                    apply_plain(client, &write).await;
                    apply_plain(client, &change).await;
                    assert_eq!(ids(client).await, rows);
                }
                meanwhile.happen(client).await;
                apply_plain(client, &write).await;
                assert_eq!(ids(client).await, Some(vec![1]), "{meanwhile:?}");
            },
        );
    }
}
