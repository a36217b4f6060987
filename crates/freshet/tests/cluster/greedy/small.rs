//! A node of 256 MiB keeps to that, and still answers a few cold searches at once.

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use super::site::{MIB, NAME, Site};
use crate::fixture::{pause, settled};

#[tokio::test]
async fn cold_searches_of_long_vectors_fit_a_small_node() {
    const BATCH_ROWS: usize = 1000;
    let (site, mut dice) =
        (Site::start(&["--cache-memory=64MiB", "--cache-disk=0"]).await, StdRng::seed_from_u64(1));
    let mut vector = || Vec::from_iter((0..4096).map(|_| dice.random_range(0..10u8)));
    for batch in 0..8 {
        let ids = Vec::from_iter(batch * BATCH_ROWS..(batch + 1) * BATCH_ROWS);
        let vectors = Vec::from_iter(ids.iter().map(|_| vector()));
        let columns = json!({"id": ids, "vector": vectors});
        site.load(
            NAME,
            &json!({"distance_metric": "euclidean_squared", "upsert_columns": columns}),
        )
        .await;
    }
    site.await_index(NAME).await;
    let node = site.cluster.node(0);
    node.set_variable("FRESHET_MEMORY", "256MiB");
    node.restart().await.unwrap();
    settled(async || site.client.query(NAME, &json!({"top_k": 1})).await).await.ok().unwrap();

    let exact =
        json!({"top_k": 3, "rank_by": ["vector", "kNN", vector()], "filters": ["id", "Gte", 0]});
    for reply in join_all((0..4).map(|_| site.client.query(NAME, &exact))).await {
        // A busy machine may refuse them for other reasons.
        let body = reply.unwrap().body;
        let body = String::from_utf8_lossy(&body);
        assert!(!body.contains("memory"), "{body}");
    }
    let with_vectors =
        json!({"top_k": 300, "rank_by": ["vector", "ANN", vector()], "include_attributes": true});
    for query in [&exact, &with_vectors] {
        site.attack("/query", query, 16).await;
        pause(1000).await;
    }
    let peak = node.usage().unwrap().peak_resident_bytes;
    assert!(peak <= 256 * MIB as u64, "the node has taken {} MiB", peak >> 20);
    site.check_bystander().await;
}

#[tokio::test]
async fn a_large_entry_that_is_indexed_already_does_not_fill_a_small_successor() {
    let site = Site::start(&["--cache-memory=64MiB", "--cache-disk=0", "--grace=8s"]).await;
    let node = site.cluster.node(0);
    node.set_variable("FRESHET_MEMORY", "4GiB");
    node.restart().await.unwrap();
    let mut dice = StdRng::seed_from_u64(1);
    let text = String::from_iter((0..MIB).map(|_| dice.random_range('a'..='z')));
    let schema = json!({"text": {"type": "string", "filterable": false}});
    let rows = Vec::from_iter((0..120).map(|id| json!({"id": id, "text": text})));
    site.load(NAME, &json!({"schema": schema, "upsert_rows": rows})).await;
    site.await_index(NAME).await;
    node.kill().await;
    let has_entry = async || {
        let objects = site.cluster.objects("").await.unwrap();
        objects.iter().any(|(key, bytes)| key.contains("/log/") && *bytes > 100 * MIB as u64)
    };

    // Its first sweep, after one grace period, holds the last entry of the earlier owner against the head.
    node.set_variable("FRESHET_MEMORY", "256MiB");
    node.start().await.unwrap();
    pause(14_000).await;
    for second in 0.. {
        if !has_entry().await {
            break;
        }
        assert!(second < 120, "the entry is never collected");
        pause(1000).await;
    }
    let peak = node.usage().unwrap().peak_resident_bytes;
    assert!(peak <= 256 * MIB as u64, "the node has taken {} MiB", peak >> 20);
}
