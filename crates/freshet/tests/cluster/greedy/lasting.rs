//! What writes leave in a node's memory: backlogs, open namespaces, and what the allocator keeps.

use futures::future::join_all;
use futures::{StreamExt, stream};
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use super::site::{MIB, NAME, Site};
use crate::fixture::{pause, settled, until_true};

/// One row of so many MiB, which takes an indexer next to no time.
fn ballast(id: usize, mib: usize) -> Value {
    let schema = json!({"text": {"type": "string", "filterable": false}});
    json!({"schema": schema, "upsert_rows": [{"id": id, "text": "x".repeat(mib * MIB)}]})
}

/// A node of 4 GiB was killed with 192 MiB of rows that are not indexed. Its successor is to have `memory`.
async fn left_with_a_backlog(memory: &str) -> Site {
    let site = Site::start(&["--cache-memory=16MiB"]).await;
    site.stop_indexer().await;
    let node = site.cluster.node(0);
    node.set_variable("FRESHET_MEMORY", "4GiB");
    node.restart().await.unwrap();
    for id in 0..24 {
        site.load(NAME, &ballast(id, 8)).await;
    }
    node.kill().await;
    node.set_variable("FRESHET_MEMORY", memory);
    site
}

#[tokio::test]
async fn a_namespace_does_not_keep_its_last_write_once_that_is_indexed() {
    let site = Site::start(&["--cache-memory=16MiB"]).await;
    let (before, write) = (site.resident_bytes(), ballast(0, 16));
    let names = Vec::from_iter((0..20).map(|number| format!("loaded-{number}")));
    for name in &names {
        site.load(name, &write).await;
    }
    for name in &names {
        site.await_index(name).await;
    }
    let is_freed = async || site.resident_bytes() < before + 200 * MIB as u64;
    until_true("the 320 MiB of rows are freed", is_freed).await;
}

#[tokio::test]
async fn backlogs_of_deletes_and_of_distinct_words_take_about_what_they_are_charged() {
    let deletes = |batch: usize| json!({"deletes": Vec::from_iter((0..50_000).map(|it| format!("{batch}-{it}")))});
    let words = |batch: usize| {
        let text = Vec::from_iter((0..200_000).map(|it| format!("{it:x}"))).join(" ");
        let schema = json!({"text": {"type": "string", "full_text_search": true}});
        json!({"schema": schema, "upsert_rows": [{"id": batch.to_string(), "text": text}]})
    };
    for batch in [&deletes as &dyn Fn(usize) -> Value, &words] {
        let site = Site::start(&[]).await;
        site.load(NAME, &json!({"upsert_rows": [{"id": "kept"}]})).await;
        site.stop_indexer().await;
        let (before, mut number) = (site.resident_bytes(), 0);
        while site.attack("", batch(number), 1).await != [429] {
            number += 1;
            assert!(number < 200, "no limit was reached");
        }
        // One key may be charged 192 MiB.
        let is_within = async || site.resident_bytes() < before + 450 * MIB as u64;
        until_true("the backlog takes little more than its charge", is_within).await;
        site.check_bystander().await;
    }
}

#[tokio::test]
async fn a_node_stops_being_short_of_memory_once_that_is_freed() {
    let site = left_with_a_backlog("304MiB").await;
    let node = site.cluster.node(0);
    // A smaller node has to take that backlog over, and its allocator would keep it for an hour.
    node.set_variable("MIMALLOC_PURGE_DELAY", 3_600_000);
    node.start().await.unwrap();
    settled(async || site.client.metadata(NAME).await).await.ok().unwrap();
    let is_short = async || site.gauge("freshet_short_of_memory").await;
    // No takeover leaves a node short by itself, so writes that are still arriving take the rest.
    let (start, mut uploads) =
        (format!("POST /v2/namespaces/{NAME} HTTP/1.1\r\nhost: node"), Vec::new());
    let headers =
        format!("authorization: Bearer {}\r\ncontent-length: 1000000", site.cluster.api_key());
    let unfinished = format!("{start}\r\n{headers}\r\n\r\n{}", " ".repeat(999_999));
    until_true("it is short of memory", async || {
        for _ in 0..4 {
            let mut upload = TcpStream::connect(node.url().replace("http://", "")).await.unwrap();
            let _ = upload.write_all(unfinished.as_bytes()).await;
            uploads.push(upload);
        }
        is_short().await == Some(1.0)
    })
    .await;
    drop(uploads);
    site.start_indexer().await;
    site.await_index(NAME).await;
    until_true("it has room again", async || is_short().await == Some(0.0)).await;
}

#[tokio::test]
async fn a_node_takes_over_no_more_backlogs_at_once_than_it_has_memory_for() {
    let site = Site::start(&["--cache-memory=16MiB"]).await;
    site.stop_indexer().await;
    // One large node stands for several small ones.
    let node = site.cluster.node(0);
    node.set_variable("FRESHET_MEMORY", "8GiB");
    node.restart().await.unwrap();
    let names = Vec::from_iter((0..10).map(|number| format!("loaded-{number}")));
    for name in &names {
        for id in 0..4 {
            site.load(name, &ballast(id, 7)).await;
        }
    }
    node.kill().await;
    node.set_variable("FRESHET_MEMORY", "200MiB");
    node.start().await.unwrap();
    until_true("it is ready", async || {
        site.client.get("/readyz").await.is_ok_and(|it| it.status == 200)
    })
    .await;
    let query = json!({"top_k": 10});
    join_all(names.iter().map(|name| site.client.query(name, &query))).await;
    // A backlog is charged three times its size.
    let charged = site.gauge(r#"freshet_reserved_memory_bytes{pool="backlogs"}"#).await.unwrap();
    assert!(charged < (3 * 280 * MIB) as f64, "it has opened 280 MiB of rows in 200 MiB");

    site.start_indexer().await;
    for name in &names {
        site.await_index(name).await;
        let answer = settled(async || site.client.query(name, &query).await).await;
        assert_eq!(answer.ok().unwrap()["rows"].as_array().unwrap().len(), 4);
    }
}

#[tokio::test]
async fn a_node_stays_within_its_memory_beside_the_backlog_of_a_far_larger_one() {
    let site = left_with_a_backlog("200MiB").await;
    let node = site.cluster.node(0);
    node.start().await.unwrap();
    let refusal = async || Some(site.client.metadata(NAME).await.ok()?.body);
    let names_the_limit = |body: &[u8]| String::from_utf8_lossy(body).contains("--memory");
    until_true("it says why", async || refusal().await.is_some_and(|it| names_the_limit(&it)))
        .await;
    let peak = node.usage().unwrap().peak_resident_bytes;
    assert!(peak <= 200 * MIB as u64, "it has taken {} MiB", peak >> 20);
    site.check_bystander().await;
    node.set_variable("FRESHET_MEMORY", "1GiB");
    node.restart().await.unwrap();
    let count = json!({"aggregate_by": {"rows": ["Count"]}});
    let answer = settled(async || site.client.query(NAME, &count).await).await;
    assert_eq!(answer.ok().unwrap()["aggregations"]["rows"], 24);

    node.kill().await;
    node.set_variable("FRESHET_MEMORY", "200MiB");
    node.start().await.unwrap();
    // With no key, the resend of a deletion that was applied too late finds nothing.
    let mut is_in_doubt = false;
    let reply = settled(async || {
        let reply = site.client.delete(NAME).await;
        is_in_doubt |= reply.as_ref().is_ok_and(|it| it.status == 503);
        reply
    })
    .await;
    assert!(reply.status == 200 || is_in_doubt && reply.status == 404, "{}", reply.status);
    assert_eq!(settled(async || site.client.metadata(NAME).await).await.status, 404);
}

#[tokio::test]
async fn a_resend_does_not_bring_back_a_namespace_that_was_deleted_while_too_large_for_its_node() {
    let site = left_with_a_backlog("4GiB").await;
    let (node, keyed) =
        (site.cluster.node(0), site.client.clone().with_header("idempotency-key", "1"));
    let write = async || settled(async || keyed.write(NAME, &ballast(99, 0)).await).await;
    node.start().await.unwrap();
    write().await.ok().unwrap();
    node.kill().await;
    node.set_variable("FRESHET_MEMORY", "200MiB");
    node.start().await.unwrap();
    site.delete().await;
    write().await.ok().unwrap();
    assert_eq!(settled(async || site.client.metadata(NAME).await).await.status, 404);
    let peak = node.usage().unwrap().peak_resident_bytes;
    assert!(peak <= 200 * MIB as u64, "it has taken {} MiB", peak >> 20);
}

/// Each keyed update of a schema keeps the whole of that for its resends.
#[tokio::test]
async fn a_small_node_deletes_a_namespace_whose_log_is_full_of_a_larger_nodes_receipts() {
    let site = Site::start(&["--cache-memory=16MiB"]).await;
    site.stop_indexer().await;
    let (node, path) = (site.cluster.node(0), format!("/v1/namespaces/{NAME}/schema"));
    node.set_variable("FRESHET_MEMORY", "8GiB");
    node.set_variable("FRESHET_BACKLOG_LIMIT", "512MiB");
    node.restart().await.unwrap();
    let keyed = |key: usize| site.client.clone().with_header("idempotency-key", &key.to_string());
    let mut row = json!({"id": 1});
    (0..1_000).for_each(|number| row[format!("{number:0>124}")] = 1.into());
    site.load(NAME, &json!({"upsert_rows": [row]})).await;
    let update = async |key: usize| {
        let body = json!({"t": {"type": "string", "filterable": key.is_multiple_of(2)}});
        settled(async || keyed(key).send("POST", &path, body.to_string()).await).await
    };
    for round in 0..150 {
        let replies = join_all((0..8).map(|it| update(round * 8 + it))).await;
        assert!(replies.iter().all(|reply| reply.status == 200));
    }
    let last = json!({"upsert_rows": [{"id": 2}], "return_affected_ids": true});
    settled(async || keyed(9_999).write(NAME, &last).await).await.ok().unwrap();
    node.kill().await;
    node.set_variable("FRESHET_MEMORY", "200MiB");
    node.set_variable("FRESHET_BACKLOG_LIMIT", "256MiB");
    node.start().await.unwrap();
    site.delete().await;
    keyed(9_999).write(NAME, &last).await.unwrap();
    assert_eq!(settled(async || site.client.metadata(NAME).await).await.status, 404);
    let peak = node.usage().unwrap().peak_resident_bytes;
    assert!(peak <= 200 * MIB as u64, "it has taken {} MiB", peak >> 20);
}

#[tokio::test]
async fn a_backlog_that_is_too_large_for_its_owner_goes_to_a_larger_node() {
    let site = left_with_a_backlog("200MiB").await;
    let (small, large) = (site.cluster.node(0), site.cluster.define_node(&[]).unwrap());
    // Placement all but surely prefers the small node.
    small.set_variable("FRESHET_WEIGHT", 1_000_000);
    large.set_variable("FRESHET_WEIGHT", 1);
    large.set_variable("FRESHET_MEMORY", "4GiB");
    small.start().await.unwrap();
    let is_set_aside = async || {
        let reply = site.client.metadata(NAME).await;
        reply.is_ok_and(|it| String::from_utf8_lossy(&it.body).contains("a larger node"))
    };
    until_true("it is set aside", is_set_aside).await;
    large.start().await.unwrap();
    let is_served = async || site.client.metadata(NAME).await.is_ok_and(|it| it.status == 200);
    let mut refusals = 0;
    while !is_served().await {
        refusals += 1;
        assert!(refusals < 15, "the small node keeps it");
        pause(1_000).await;
    }
    // The small node does not take it back before it is indexed.
    for _ in 0..5 {
        pause(1_000).await;
        assert!(is_served().await);
    }
    site.load(NAME, &json!({"upsert_rows": [{"id": 24}]})).await;
    site.start_indexer().await;
    site.await_index(NAME).await;
    let count = json!({"aggregate_by": {"rows": ["Count"]}});
    let answer = settled(async || site.client.query(NAME, &count).await).await;
    assert_eq!(answer.ok().unwrap()["aggregations"]["rows"], 25);
}

#[tokio::test]
async fn open_namespaces_are_released_before_they_fill_the_node() {
    open_many_large_schemas(false).await;
}

#[tokio::test]
async fn pinned_namespaces_shut_no_other_tenant_out() {
    open_many_large_schemas(true).await;
}

async fn open_many_large_schemas(are_pinned: bool) {
    let site = Site::start(&["--cache-memory=16MiB"]).await;
    site.cluster.node(0).set_variable("FRESHET_MEMORY", "256MiB");
    site.cluster.node(0).restart().await.unwrap();
    let text = json!({"type": "string", "full_text_search": true});
    let attributes = (0..1024).map(|number| (format!("{number:0128}"), text.clone()));
    let schema = Value::from_iter(attributes.chain([("id".into(), "uint".into())]));
    let write = json!({"create_namespace": true, "schema": schema});
    // Each takes half a megabyte for as long as it is open.
    let create = async |number| {
        site.load(&format!("empty-{number}"), &write).await;
        if are_pinned {
            let path = format!("/v1/namespaces/empty-{number}/metadata");
            let pin = json!({"pinning": {"replicas": 1}}).to_string();
            settled(async || site.client.send("PATCH", &path, pin.clone()).await)
                .await
                .ok()
                .unwrap();
        }
    };
    stream::iter(0..700).for_each_concurrent(16, create).await;
    let peak = site.cluster.node(0).usage().unwrap().peak_resident_bytes;
    assert!(peak < 300 * MIB as u64, "with its program, the node has taken {} MiB", peak >> 20);
    site.load("bystander", &ballast(8, 2)).await;
    site.check_bystander().await;
}
