//! Keyword search while a large namespace's text index is being built.

use serde_json::json;

use crate::fixture::{Cluster, settled, until_true};
use crate::followers::answered;

#[tokio::test]
async fn a_keyword_query_gets_a_409_rather_than_analyse_a_large_namespace() {
    let cluster = Cluster::start(1, &[]).await;
    let client = cluster.client(0);
    let write =
        async |body| settled(async || client.write("large", &body).await).await.ok().unwrap();
    let query = async |body| settled(async || client.query("large", &body).await).await;
    let ids = Vec::from_iter(0..110_000);
    write(json!({"upsert_columns": {"id": ids, "text": vec!["duty"; ids.len()]}})).await;
    until_true("it is indexed", async || {
        let metadata = settled(async || client.metadata("large").await).await.ok().unwrap();
        metadata["index"]["status"] == "up-to-date"
    })
    .await;

    cluster.indexer(0).kill().await;
    write(json!({"schema": {"text": {"full_text_search": true}}})).await;
    let ranked = json!({"rank_by": ["text", "BM25", "duty"], "top_k": 1});
    let filtered = json!({"filters": ["Not", ["text", "ContainsAnyToken", "tort"]], "top_k": 1});
    for body in [&ranked, &filtered] {
        let reply = query(body.clone()).await;
        assert!(reply.status == 409 && reply.retry_after().is_some(), "{reply:?}");
        assert!(!reply.body.iter().any(u8::is_ascii_digit), "a token must learn no size");
    }
    assert_eq!(query(json!({"filters": ["text", "Eq", "duty"], "top_k": 1})).await.status, 200);

    cluster.indexer(0).start().await.unwrap();
    until_true("the index is built", async || query(ranked.clone()).await.status == 200).await;
    assert_eq!(query(filtered).await.ok().unwrap()["rows"], json!([{"id": 0}]));
}

/// A follower of another build may want another version of an index that the owner has in full.
#[tokio::test]
async fn a_follower_that_lacks_a_text_index_leaves_the_query_to_the_owner() {
    let cluster = Cluster::start(2, &[]).await;
    let clients = cluster.clients();
    let write =
        async |body| settled(async || clients[0].write("large", &body).await).await.ok().unwrap();
    let ids = Vec::from_iter(0..110_000);
    write(json!({"upsert_columns": {"id": ids, "text": vec!["duty"; ids.len()]}})).await;
    let metadata =
        async || settled(async || clients[0].metadata("large").await).await.ok().unwrap();
    until_true("it is indexed", async || metadata().await["index"]["status"] == "up-to-date").await;
    cluster.indexer(0).kill().await;
    write(json!({"schema": {"text": {"full_text_search": true}}})).await;
    let (path, pinning) = ("/v1/namespaces/large/metadata", json!({"pinning": {"replicas": 2}}));
    settled(async || clients[0].send("PATCH", path, pinning.to_string()).await).await.ok().unwrap();
    let is_followed = async || metadata().await["pinning"]["status"]["ready_replicas"] == 2;
    until_true("both replicas are ready", is_followed).await;

    let ranked = json!({"rank_by": ["text", "BM25", "duty"], "top_k": 1});
    for client in clients.iter().cycle().take(20) {
        let reply = settled(async || client.query("large", &ranked).await).await;
        assert!(reply.status == 409 && reply.retry_after().is_some(), "{reply:?}");
    }
    for client in &clients {
        assert_eq!(answered(client, "owner").await + answered(client, "probe").await, 0);
    }
}

/// With no indexer, the index is never built.
#[tokio::test]
#[should_panic(expected = "known bug rebuild_gives_409")]
async fn keyword_queries_go_on_while_a_change_of_options_awaits_its_index() {
    let cluster = Cluster::start(1, &[]).await;
    let client = cluster.client(0);
    let write =
        async |body| settled(async || client.write("large", &body).await).await.ok().unwrap();
    let ranked = json!({"rank_by": ["text", "BM25", "duty"], "top_k": 1});
    let status = async || settled(async || client.query("large", &ranked).await).await.status;
    let ids = Vec::from_iter(0..110_000);
    let columns = json!({"id": ids, "text": vec!["duty"; ids.len()]});
    let schema = json!({"text": {"type": "string", "full_text_search": true}});
    write(json!({"upsert_columns": columns, "schema": schema})).await;
    until_true("it is indexed", async || {
        let metadata = settled(async || client.metadata("large").await).await.ok().unwrap();
        metadata["index"]["status"] == "up-to-date"
    })
    .await;
    assert_eq!(status().await, 200);

    cluster.indexer(0).kill().await;
    write(json!({"schema": {"text": {"full_text_search": {"stemming": true}}}})).await;
    assert_eq!(status().await, 200, "known bug rebuild_gives_409");
}
