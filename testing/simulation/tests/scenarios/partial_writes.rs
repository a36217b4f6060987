//! A write whose by-filter operation would mislead the rest of it is refused, and its like that would not is applied.

use serde_json::{Value, json};

use super::*;

const ROWS: u64 = 3_000;
const PATH: &str = "/v2/namespaces/other";

/// Repeats `body` while rows remain, on more rows than one part takes. Gives each status, and how many rows then match.
fn repeat(body: Value, counted: Value) -> (Vec<u16>, u64) {
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        plan.settings.backlog_limit_bytes = 64 << 10;
        let client = Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        for start in (1_000..1_000 + ROWS).step_by(100) {
            client
                .manage("POST", PATH.into(), json!({"upsert_rows": rows(start..start + 100, 1)}))
                .await;
            client.await_index("other").await;
        }
        let mut statuses = Vec::new();
        for _ in 0..100 {
            let (status, reply) = client.try_to_manage("POST", PATH.into(), body.clone()).await;
            statuses.push(status);
            client.await_index("other").await;
            if reply["rows_remaining"] != true {
                break;
            }
        }
        let count = json!({"aggregate_by": {"n": ["Count"]}, "filters": counted});
        let reply = client.manage("POST", format!("{PATH}/query"), count).await;
        (statuses, reply["aggregations"]["n"].as_u64().unwrap())
    });
    told.unwrap()
}

fn rows(ids: std::ops::Range<u64>, version: u64) -> Value {
    ids.map(|id| json!({"id": id, "version": version, "held": false})).collect()
}

fn with(mut body: Value, more: Value) -> Value {
    body.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    body
}

fn holding() -> Value {
    let patch = json!({"filters": ["held", "Eq", false], "patch": {"held": true}});
    json!({"patch_by_filter": patch, "patch_by_filter_allow_partial": true})
}

fn deleting() -> Value {
    json!({"delete_by_filter": ["version", "Eq", 1], "delete_by_filter_allow_partial": true})
}

fn untouched() -> Value {
    json!(["And", [["version", "Eq", 1], ["held", "Eq", false]]])
}

#[test]
fn a_partial_write_whose_repeats_could_go_wrong_is_refused_before_its_first_part() {
    let none = json!({"filters": ["id", "Eq", 0], "patch": {"held": true}});
    for body in [
        with(deleting(), with(holding(), json!({"patch_by_filter": none}))),
        with(holding(), json!({"deletes": [3_999], "delete_condition": ["held", "Eq", false]})),
        with(
            holding(),
            json!({"upsert_rows": rows(0..1, 2), "upsert_condition": ["id", "Eq", null]}),
        ),
        with(holding(), json!({"upsert_rows": rows(0..200, 2)})),
        with(holding(), json!({"write_condition": {"none_match": ["held", "Eq", true]}})),
    ] {
        assert_eq!(repeat(body.clone(), untouched()), (vec![400], ROWS), "{body}");
    }
}

#[test]
fn a_partial_write_may_have_upserts_and_a_condition_that_it_does_not_disturb() {
    let guard = json!({"none_match": ["version", "Gt", 2]});
    for body in [holding(), deleting()] {
        let body = with(body, json!({"upsert_rows": rows(0..3, 2), "write_condition": guard}));
        let (statuses, left) = repeat(body, untouched());
        assert!(statuses.len() > 1 && statuses.iter().all(|it| *it == 200), "{statuses:?}");
        assert_eq!(left, 0);
    }
}

#[test]
fn a_delete_by_filter_lets_no_older_version_past_the_condition_of_its_upserts() {
    let if_newer = json!(["version", "Lt", {"$ref_new": "version"}]);
    let if_new = json!(["id", "Eq", null]);
    for (version, condition, expected) in
        [(0, &if_newer, 400), (2, &if_newer, 200), (0, &if_new, 200)]
    {
        let body = json!({
            "delete_by_filter": ["id", "Lt", 1_003],
            "upsert_rows": rows(1_000..1_002, version),
            "upsert_condition": condition,
        });
        let left = if expected == 400 { ROWS } else { ROWS - 3 };
        assert_eq!(repeat(body, untouched()), (vec![expected], left));
    }
}
