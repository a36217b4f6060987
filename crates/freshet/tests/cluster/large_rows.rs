//! Namespaces and requests that are larger than the memory that a node allows one key.

use freshet_local::Client;
use serde_json::json;

use crate::fixture::{Cluster, settled};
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
    let starts = text.lines().skip(1).map(|line| line[..line.find(',').unwrap()].to_owned());
    let expected = (0..ROWS / 10).map(|id| format!(r#"{{"id":{id}"#));
    assert_eq!(Vec::from_iter(starts), Vec::from_iter(expected));
}
