//! Each type that takes far more in memory than in JSON, by each way into a namespace, and then in queries.

use serde_json::{Value, json};

use super::assert_answered;
use super::multiplied::{commit, step};
use super::site::{MIB, NAME, Site};

/// About ten usual batches, and more than a node of 1 GiB can take of any of these.
const BATCH_BYTES: [usize; 2] = [5 * MIB, 100 * MIB];
const ANSWERS: &[u16] = &[200, 413, 429];

fn list(element: &str, count: usize) -> String {
    format!("[{}]", vec![element; count].join(","))
}

fn object(member: impl Fn(usize) -> String, count: usize) -> String {
    format!("{{{}}}", Vec::from_iter((0..count).map(member)).join(","))
}

/// Sends rows that have `value` for an attribute `it`, which is `declared` so, as a load, upserts and patches.
async fn endure(declared: Value, value: &str, queries: &[Value]) {
    let site = Site::start(&[]).await;
    let schema = json!({"it": declared});
    let head = format!(r#""schema":{schema},"distance_metric":"euclidean_squared""#);
    for bytes in BATCH_BYTES {
        let rows = (0..bytes / value.len()).map(|id| format!(r#"{{"id":{id},"it":{value}}}"#));
        let rows = Vec::from_iter(rows).join(",");
        let id = step(&site, json!({"step": "begin", "replace": true}), "").await["id"].take();
        let part = json!({"step": "stage", "id": id, "start": 0, "end": 1});
        let staged =
            site.attack("", format!(r#"{{"load":{part},{head},"upsert_rows":[{rows}]}}"#), 1).await;
        if staged == [200] {
            commit(&site, &id, 1).await;
        }
        assert_answered(staged, ANSWERS);
        for verb in ["upsert_rows", "patch_rows"] {
            assert_answered(
                site.attack("", format!(r#"{{{head},"{verb}":[{rows}]}}"#), 2).await,
                ANSWERS,
            );
        }
        let everything = json!({"top_k": 10_000, "include_attributes": true});
        for query in queries.iter().chain([&everything]) {
            assert_answered(
                site.attack("/query", json!({"queries": vec![query; 16]}), 2).await,
                ANSWERS,
            );
        }
        site.check_bystander().await;
        site.await_index(NAME).await;
    }
    let patch = format!(r#"{{"filters":["id","Gte",0],"patch":{{"it":{value}}}}}"#);
    let by_filter =
        format!(r#"{{"patch_by_filter":{patch},"patch_by_filter_allow_partial":true}}"#);
    // Its rows may be as it would leave them, and then it has no way to get on.
    assert_answered(site.attack("", by_filter, 2).await, &[200, 400, 413, 429]);
    site.check_bystander().await;
}

#[tokio::test]
async fn no_sparse_vectors_are_deadly() {
    let weights = object(|key| format!(r#""{key:x}":1"#), 4096);
    let query = json!({"top_k": 10_000, "rank_by": ["it", "SparseKNN", {"0": 1, "1": 1}]});
    endure(
        json!({"type": "{}f16", "sparse_knn": {"distance_metric": "dot_product"}}),
        &weights,
        &[query],
    )
    .await;
}

#[tokio::test]
async fn no_multi_vectors_are_deadly() {
    let query = json!({"top_k": 10_000, "rank_by": ["it", "kNN", [[0, 1, 0, 1]]], "filters": ["id", "Gte", 0]});
    endure(json!("[][4]f32"), &list("[0,1,0,1]", 5000), &[query]).await;
}

#[tokio::test]
async fn no_rounded_vectors_are_deadly() {
    let query = json!({"top_k": 10_000, "rank_by": ["it", "ANN", vec![1; 10_752]]});
    let declared = json!({"type": "[10752]f16", "ann": true, "nullable": true});
    endure(declared, &list("1", 10_752), &[query]).await;
}

#[tokio::test]
async fn no_path_through_many_small_objects_is_deadly() {
    let declared = json!({"type": "json", "paths": {"marks.a": "[]string", "absent": "int"}});
    let value = format!(r#"{{"marks":{}}}"#, list(r#"{"a":"x"}"#, 100_000));
    let groups = json!({"aggregate_by": {"rows": ["Count"]}, "group_by": [{"a": ["ForEachUnique", "it.marks.a"]}]});
    endure(declared, &value, &[groups]).await;
}

#[tokio::test]
async fn no_rows_with_the_most_paths_are_deadly() {
    let paths = Value::from_iter((0..64).map(|key| (key.to_string(), json!("int"))));
    let value = object(|key| format!(r#""{key}":1"#), 64);
    let query =
        json!({"top_k": 10_000, "rank_by": ["it.63", "desc"], "filters": ["it.0", "Eq", 1]});
    endure(json!({"type": "json", "paths": paths}), &value, &[query]).await;
}
