//! Keyword search while a large namespace's text index is being built.

use serde_json::json;

use crate::fixture::{Cluster, settled, until_true};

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
    }
    assert_eq!(query(json!({"filters": ["text", "Eq", "duty"], "top_k": 1})).await.status, 200);

    cluster.indexer(0).start().await.unwrap();
    until_true("the index is built", async || query(ranked.clone()).await.status == 200).await;
    assert_eq!(query(filtered).await.ok().unwrap()["rows"], json!([{"id": 0}]));
}
