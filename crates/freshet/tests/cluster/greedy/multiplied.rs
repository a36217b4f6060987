//! Requests that a schema, the rows that match, or a later change make many times as large as they were sent.

use futures::future::join_all;
use serde_json::{Value, json};

use super::assert_answered;
use super::site::{MIB, NAME, Site};
use crate::fixture::{gauge, pause, settled};

fn with_path(is_declared: bool) -> Value {
    let paths = if is_declared { json!({"mask": "[]int"}) } else { json!({}) };
    json!({"page": {"type": "json", "paths": paths}})
}

/// Rows of 10 KB, each of which takes 120 KB under the path.
fn masks(ids: std::ops::Range<usize>) -> String {
    let mask = "0,1,".repeat(2500);
    let rows = ids.map(|id| format!(r#"{{"id":{id},"page":{{"mask":[{mask}{}]}}}}"#, id + 2));
    format!(r#""upsert_rows":[{}]"#, Vec::from_iter(rows).join(","))
}

async fn must(site: &Site, body: &str) -> Value {
    site.watched(settled(async || Ok(site.send("", body).await))).await.ok().unwrap()
}

async fn assert_found_by_path(site: &Site, id: usize) {
    let query = json!({"top_k": 9, "filters": ["page.mask", "Contains", id + 2]});
    let answer = settled(async || site.client.query(NAME, &query).await);
    assert_eq!(site.watched(answer).await.ok().unwrap()["rows"], json!([{"id": id}]));
}

/// One step of a bulk load, with the rest of its body.
pub async fn step(site: &Site, load: Value, rest: &str) -> Value {
    let comma = if rest.is_empty() { "" } else { "," };
    must(site, &format!(r#"{{"load":{load}{comma}{rest}}}"#)).await["load"].take()
}

async fn stage(site: &Site, id: &Value, part: usize, rest: &str) {
    step(site, json!({"step": "stage", "id": id, "start": part, "end": part + 1}), rest).await;
}

pub async fn commit(site: &Site, id: &Value, end: usize) {
    while step(site, json!({"step": "finish", "id": id, "end": end}), "").await["ready"] != true {
        pause(100).await;
    }
    step(site, json!({"step": "commit", "id": id}), "").await;
}

#[tokio::test]
async fn a_patch_is_charged_for_its_copy_in_each_row() {
    let site = Site::start(&[]).await;
    let ids = Vec::from_iter(0..40_000);
    site.load(NAME, &json!({"upsert_columns": {"id": ids}})).await;
    for patch in [json!({"readers": vec![1; 10_000]}), json!({"readers": {"$add": ids}})] {
        let by_filter = json!({"filters": ["id", "Gte", 0], "patch": patch});
        assert_answered(
            site.attack("", json!({"patch_by_filter": by_filter}), 2).await,
            &[413, 429],
        );
        let partial = json!({"patch_by_filter": by_filter, "patch_by_filter_allow_partial": true});
        assert_answered(site.attack("", partial, 2).await, &[200, 413, 429]);
    }
    site.check_bystander().await;
}

#[tokio::test]
async fn a_write_is_charged_for_the_values_of_its_paths() {
    let site = Site::start(&[]).await;
    site.load(NAME, &json!({"schema": with_path(true), "upsert_rows": [{"id": 0}]})).await;
    let rows = masks(0..9000);
    let id = step(&site, json!({"step": "begin", "replace": true}), "").await["id"].take();
    let part = json!({"step": "stage", "id": id, "start": 0, "end": 1});
    let as_part = format!(r#""load":{part},"schema":{},{rows}"#, with_path(true));
    for body in [as_part, rows.replace("upsert_rows", "patch_rows"), rows] {
        assert_answered(site.attack("", format!("{{{body}}}"), 1).await, &[413]);
    }
    site.check_bystander().await;
}

#[tokio::test]
async fn a_path_that_is_declared_over_one_large_entry_is_searched_replayed_and_indexed() {
    let site = Site::start(&[]).await;
    site.stop_indexer().await;
    must(&site, &format!(r#"{{"schema":{},{}}}"#, with_path(false), masks(0..6000))).await;
    let before_bytes = site.resident_bytes();
    site.load(NAME, &json!({"schema": with_path(true)})).await;
    assert_found_by_path(&site, 17).await;
    assert!(site.resident_bytes() < before_bytes + 200 * MIB as u64);
    site.cluster.node(0).restart().await.unwrap();
    assert_found_by_path(&site, 18).await;
    site.start_indexer().await;
    site.await_index(NAME).await;
    assert_found_by_path(&site, 19).await;
    site.check_bystander().await;
}

#[tokio::test]
async fn queries_by_another_namespaces_path_copy_no_tail() {
    let site = Site::start(&[]).await;
    site.stop_indexer().await;
    site.load("other", &json!({"schema": with_path(true), "upsert_rows": [{"id": 0}]})).await;
    must(&site, &format!("{{{}}}", masks(0..3000))).await;
    let filter = json!(["page.mask", "Contains", 19]);
    let query = json!({"namespaces": [NAME, "other"], "top_k": 9, "filters": filter}).to_string();
    let ask = || settled(async || site.client.send("POST", "/v2/query", query.clone()).await);
    for reply in site.watched(join_all((0..4).map(|_| ask()))).await {
        assert_eq!(reply.ok().unwrap()["rows"], json!([{"id": 17, "$namespace": NAME}]));
    }
    site.check_bystander().await;
}

#[tokio::test]
async fn a_load_whose_last_part_declares_a_vector_and_a_path_fits_its_indexer() {
    let site = Site::start(&[]).await;
    let id = step(&site, json!({"step": "begin"}), "").await["id"].take();
    let ids = json!({"id": Vec::from_iter(10_000..110_000)});
    stage(&site, &id, 0, &format!(r#""upsert_columns":{ids}"#)).await;
    stage(&site, &id, 1, &format!(r#""schema":{},{}"#, with_path(false), masks(0..4000))).await;
    let mut schema = with_path(true);
    schema["image"] = json!({"type": "[3072]f32", "ann": true, "nullable": true});
    let rows = json!([{"id": 9999, "image": vec![0.5; 3072]}]);
    let last =
        format!(r#""schema":{schema},"distance_metric":"cosine_distance","upsert_rows":{rows}"#);
    stage(&site, &id, 2, &last).await;
    commit(&site, &id, 3).await;
    assert_found_by_path(&site, 17).await;
    site.check_bystander().await;
}

#[tokio::test]
async fn a_node_builds_in_pieces_what_was_cut_for_an_indexer_that_has_gone() {
    let site = Site::start(&["--backlog-limit=512MiB"]).await;
    let (node, indexer) = (site.cluster.node(0), site.cluster.indexer(0));
    indexer.set_variable("FRESHET_MEMORY", "8GiB");
    indexer.restart().await.unwrap();
    node.set_variable("FRESHET_MEMORY", "384MiB");
    node.restart().await.unwrap();
    let id = step(&site, json!({"step": "begin"}), "").await["id"].take();
    let schema = json!({"text": {"type": "string", "filterable": false}});
    for part in 0..15 {
        let row = |id| json!({"id": part * 8 + id, "text": "x".repeat(MIB)});
        let rows = Value::from_iter((0..8).map(row));
        stage(&site, &id, part, &format!(r#""schema":{schema},"upsert_rows":{rows}"#)).await;
    }
    site.stop_indexer().await;
    commit(&site, &id, 15).await;
    assert_eq!(site.client.metadata(NAME).await.unwrap().ok().unwrap()["approx_row_count"], 120);
    let jobs = gauge(&site.client, r#"freshet_jobs_total{work="load",outcome="done"}"#).await;
    let peak = node.usage().unwrap().peak_resident_bytes;
    assert!(jobs > Some(1.0) && peak <= 384 * MIB as u64, "{jobs:?} jobs took {} MiB", peak >> 20);
}

#[tokio::test]
async fn a_later_page_is_answered_though_the_rows_before_it_would_not_fit() {
    let site = Site::start(&["--cache-memory", "128MiB"]).await;
    let schema = json!({"body": {"type": "string", "filterable": false}});
    for first in (0..2_400).step_by(100) {
        let row = |id| json!({"id": id, "vector": [id, 1], "body": "x".repeat(100_000)});
        let rows = Value::from_iter((first..first + 100).map(row));
        site.load(
            NAME,
            &json!({"upsert_rows": rows, "schema": schema, "distance_metric": "euclidean_squared"}),
        )
        .await;
    }
    site.watched(crate::table::Table::new(NAME, 2).until_indexed(&site.client)).await;
    let own = format!("/v2/namespaces/{NAME}/query");
    for (path, mut query) in [(&*own, json!({})), ("/v2/query", json!({"namespaces": [NAME]}))] {
        let ask = async |query: &Value| {
            let reply = settled(async || site.client.send("POST", path, query.to_string()).await);
            site.watched(reply).await.ok().unwrap()
        };
        (query["rank_by"], query["top_k"]) = (json!(["vector", "ANN", [0, 1]]), 1_600.into());
        ask(&query).await;
        (query["top_k"], query["offset"]) = (1.into(), 1_600.into());
        query["include_attributes"] = json!(["body"]);
        assert_eq!(ask(&query).await["rows"][0]["id"], 1_600, "{path}");
    }
}
