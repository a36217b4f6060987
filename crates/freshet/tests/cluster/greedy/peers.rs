//! What several nodes, each within its own memory, can send to one.

use std::time::Duration;

use futures::future::join_all;
use serde_json::json;

use super::site::{MIB, NAME};
use crate::fixture::{Cluster, settled};

/// A node of 256 MiB, and a large one that owns nothing.
async fn small_and_large(small_owns: bool) -> Cluster {
    let cluster = Cluster::start(2, &["--cache-memory=16MiB"]).await;
    for (node, memory, owns) in [(0, "256MiB", small_owns), (1, "16GiB", !small_owns)] {
        cluster.node(node).set_variable("FRESHET_MEMORY", memory);
        cluster.node(node).set_variable("FRESHET_WEIGHT", if owns { 100 } else { 0 });
        cluster.node(node).restart().await.unwrap();
    }
    cluster
}

#[track_caller]
fn assert_within_its_memory(cluster: &Cluster) {
    let peak = cluster.node(0).usage().unwrap().peak_resident_bytes;
    assert!(peak < 300 * MIB as u64, "with its program, the node has taken {} MiB", peak >> 20);
}

#[tokio::test]
async fn forwarded_bodies_do_not_fill_their_owner_before_they_are_whole() {
    let cluster = small_and_large(true).await;
    let router = cluster.client(1).with_timeout(Duration::from_secs(120));
    let path = format!("/v2/namespaces/{NAME}");
    let padded = |mib: usize| format!(r#"{{"upsert_rows":[{{"id":1}}]{}}}"#, " ".repeat(mib * MIB));
    let send = |mib| router.send("POST", &path, padded(mib));
    settled(async || send(0).await).await.ok().unwrap();
    join_all((0..24).map(|_| send(30))).await;
    assert_eq!(settled(async || send(100).await).await.status, 413);
    settled(async || send(10).await).await.ok().unwrap();
    assert_within_its_memory(&cluster);
}

#[tokio::test]
async fn replies_do_not_fill_their_router_before_they_are_whole() {
    let cluster = small_and_large(false).await;
    let schema = json!({"text": {"type": "string", "filterable": false}});
    let write = json!({"schema": schema, "upsert_rows": [{"id": 1, "text": "x".repeat(8 * MIB)}]});
    settled(async || cluster.client(1).write(NAME, &write).await).await.ok().unwrap();
    let router = cluster.client(0).with_timeout(Duration::from_secs(120));
    let rows =
        |copies| json!({"queries": vec![json!({"top_k": 1, "include_attributes": true}); copies]});
    let (large, small) = (rows(16), rows(1));
    join_all((0..4).map(|_| router.query(NAME, &large))).await;
    assert_eq!(settled(async || router.query(NAME, &large).await).await.status, 413);
    settled(async || router.query(NAME, &small).await).await.ok().unwrap();
    assert_within_its_memory(&cluster);
}
