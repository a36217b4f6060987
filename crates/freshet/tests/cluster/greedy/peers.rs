//! What several nodes, each within its own memory, can send to one.

use std::time::Duration;

use futures::future::join_all;
use serde_json::json;

use super::site::{MIB, NAME};
use crate::fixture::{Cluster, settled, until_true};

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
async fn a_crowd_of_small_forwarded_requests_is_charged_to_its_key() {
    let cluster = small_and_large(true).await;
    let router = cluster.client(1).with_timeout(Duration::from_secs(120));
    let write = json!({"upsert_rows": [{"id": 1}]});
    settled(async || router.write(NAME, &write).await).await.ok().unwrap();
    // Each waits for the bucket, so nearly all of them are at the owner at any moment.
    let keep_writing = async |_| loop {
        let _ = router.write(NAME, &write).await;
    };
    let is_charged = async || {
        let Ok(metrics) = cluster.client(0).get("/metrics").await else { return false };
        let metrics = String::from_utf8_lossy(&metrics.body);
        let name = r#"freshet_reserved_memory_bytes{pool="requests"}"#;
        let bytes = metrics.lines().find_map(|it| it.strip_prefix(name)?.trim().parse().ok());
        bytes >= Some(1e6)
    };
    tokio::select! {
        biased;
        () = until_true("the owner charges for them", is_charged) => {}
        _ = join_all((0..600).map(keep_writing)) => {}
    }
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
