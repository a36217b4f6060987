//! Namespaces and requests that are larger than the memory that a node allows one key.

use freshet_local::Client;
use serde_json::json;

use crate::fixture::{Cluster, settled, until, until_true};
use crate::serving::gzip;
use crate::table::Table;
use crate::tool::tool;

/// These leave a key 64 MiB for its requests, and the process far from its own limit.
const SMALL_POOL: [&str; 2] = ["--memory=2GiB", "--cache-memory=1792MiB"];
const ROWS: u64 = 900;

/// 90 MB of text, in which each row starts with its id.
async fn load(client: &Client, texts: u64) -> Table {
    let table = Table::new("large", 0);
    let ids = Vec::from_iter(0..ROWS / texts);
    for ids in ids.chunks(60 / texts as usize) {
        let row = |id| json!({"id": id, "text": format!("{id} {}", "x".repeat(texts as usize * 100_000))});
        let schema = json!({"text": {"type": "string", "regex": true}});
        let rows = Vec::from_iter(ids.iter().map(row));
        table.write(client, &json!({"upsert_rows": rows, "schema": schema})).await;
    }
    table.until_indexed(client).await;
    table
}

#[tokio::test]
async fn a_write_by_a_pattern_tests_more_rows_than_fit_in_memory() {
    let cluster = Cluster::start(1, &SMALL_POOL).await;
    let client = cluster.client(0);
    let table = load(&client, 1).await;
    settled(async || client.get("/v1/namespaces/large/_debug/purge_cache").await)
        .await
        .ok()
        .unwrap();
    let write = json!({
        "delete_by_filter": ["text", "Regex", "^12.? "], "return_affected_ids": true,
        "patch_by_filter": {"filters": ["text", "Regex", "^(12|899) "], "patch": {"seen": true}},
    });
    let client = client.with_header("idempotency-key", "once");
    let reply = table.write(&client, &write).await;
    assert_eq!(reply["deleted_ids"], json!(Vec::from_iter([12].into_iter().chain(120..130))));
    assert_eq!(reply["patched_ids"], json!([899]));
}

#[tokio::test]
async fn an_export_asks_for_fewer_rows_when_a_page_is_too_large() {
    let cluster = Cluster::start(1, &SMALL_POOL).await;
    load(&cluster.client(0), 10).await;
    let text = tool(&cluster, "export large").await.ok().stdout;
    let (text, last) = text.trim_end().rsplit_once('\n').unwrap();
    assert!(last.contains(&format!(r#""$export":{{"rows":{}}}"#, ROWS / 10)), "{last}");
    let starts = text.lines().skip(1).map(|line| line[..line.find(',').unwrap()].to_owned());
    let expected = (0..ROWS / 10).map(|id| format!(r#"{{"id":{id}"#));
    assert_eq!(Vec::from_iter(starts), Vec::from_iter(expected));
}

/// What all requests hold of the node's memory.
async fn held_bytes(cluster: &Cluster) -> u64 {
    let metrics = settled(async || cluster.client(0).get("/metrics").await).await.body;
    let gauge = r#"freshet_reserved_memory_bytes{pool="requests"} "#;
    let text = String::from_utf8_lossy(&metrics);
    text.lines().find_map(|line| line.strip_prefix(gauge)).unwrap().parse().unwrap()
}

/// Each is alone on an idle node, and each of its parts would fit by itself.
#[tokio::test]
async fn a_request_whose_parts_together_can_never_fit_is_too_large() {
    let cluster = Cluster::start(1, &SMALL_POOL).await;
    let client = cluster.client(0);
    let zipping = client.clone().with_header("content-encoding", "gzip");
    let rows = |count| {
        let row = |id| json!({"id": id, "text": "x".repeat(100_000)});
        let schema = json!({"text": {"type": "string", "filterable": false}});
        json!({"upsert_rows": Vec::from_iter((0..count).map(row)), "schema": schema})
    };
    let padded = |body: &str, mebibytes: usize| format!("{body}{}", " ".repeat(mebibytes << 20));
    Table::new("large", 0).write(&client, &rows(100)).await;
    let patch = r#"{"patch_by_filter": {"filters": ["And", []], "patch": {"seen": true}}}"#;
    let query = r#"{"top_k": 100, "include_attributes": true}"#.to_owned() + &" ".repeat(1_800_000);
    let mut statuses = Vec::new();
    for (what, client, path, body) in [
        ("a body and its rows", &client, "", rows(400).to_string().into_bytes()),
        ("an inflated body and its rows", &zipping, "", gzip(rows(400).to_string().as_bytes())),
        ("a body and what it inflates to", &zipping, "", gzip(padded(patch, 300).as_bytes())),
        ("a body and the rows that it reads", &client, "", padded(patch, 58).into_bytes()),
        ("a query and its answer", &client, "/query", query.into_bytes()),
    ] {
        let path = format!("/v2/namespaces/large{path}");
        until_true("the node is idle", async || held_bytes(&cluster).await == 0).await;
        let answered = async || {
            client.send("POST", &path, body.clone()).await.ok().filter(|it| it.status < 500)
        };
        statuses.push((what, until("it is answered", answered).await.status));
    }
    assert!(statuses.iter().all(|(_, status)| *status == 413), "{statuses:?}");
}
