//! Revoking a customer's key makes no resend pass for a new request.

use serde_json::{Value, json};

use crate::customer_keys::{create, lose_outlines, revoke, start, status_of_query, under};
use crate::fixture::{Cluster, settled, until, until_true};
use crate::table::Table;

const PATH: &str = "/v2/namespaces/matter";
const METADATA: &str = "/v1/namespaces/matter/metadata";

/// The status of a change under this idempotency key. It is 503 only if the receipts refuse it.
async fn send(cluster: &Cluster, key: &str, method: &str, path: &str, body: &Value) -> u16 {
    let client = cluster.client(0).with_header("idempotency-key", key);
    until("the change is judged", async || {
        let reply = client.send(method, path, body.to_string()).await.ok()?;
        let status = reply.status;
        let is_final = reply.ok().is_err_and(|it| format!("{it:#}").contains("may be its resend"));
        (status != 503 || is_final).then_some(status)
    })
    .await
}

async fn restart_without(cluster: &Cluster, key: &str) {
    cluster.node(0).kill().await;
    revoke(cluster, &[key]).await;
    cluster.node(0).start().await.unwrap();
}

#[tokio::test]
async fn duplicates_of_requests_that_changed_nothing_neither_lift_nor_delete_a_hold() {
    for is_indexed in [false, true] {
        let cluster = &start(1).await;
        let client = cluster.client(0);
        if !is_indexed {
            cluster.indexer(0).terminate().await;
        }
        let matter = create(&client, "matter", "key").await;
        let hold = async |key, is_on: bool| {
            send(cluster, key, "PATCH", METADATA, &json!({"read_only": is_on})).await
        };
        let delete = async || send(cluster, "deletion", "DELETE", PATH, &json!({})).await;
        assert_eq!(
            [hold("lift", false).await, hold("hold", true).await, delete().await],
            [200, 200, 400]
        );
        if is_indexed {
            matter.until_indexed(&client).await;
        }
        restart_without(cluster, "key").await;

        hold("lift", false).await;
        let listed = settled(async || client.get("/v1/namespaces?include=usage").await).await;
        assert_eq!(listed.ok().unwrap()["namespaces"][0]["read_only"], true);
        hold("a new lift", false).await;
        assert_ne!(delete().await, 200);
        revoke(cluster, &[]).await;
        until_true("it is back", async || status_of_query(&client, "matter").await == 200).await;
    }
}

#[tokio::test]
async fn a_resent_write_does_not_bring_back_a_namespace_that_was_deleted_without_its_key() {
    for is_indexed in [false, true] {
        let cluster = &start(1).await;
        let client = cluster.client(0);
        if !is_indexed {
            cluster.indexer(0).terminate().await;
        }
        let mut matter = create(&client, "matter", "key").await;
        let mut write = matter.batch([1], 2);
        write["return_affected_ids"] = true.into();
        assert_eq!(send(cluster, "write", "POST", PATH, &write).await, 200);
        if is_indexed {
            matter.until_indexed(&client).await;
        }
        restart_without(cluster, "key").await;
        matter.delete_namespace(&client).await;
        assert_eq!(send(cluster, "write", "POST", PATH, &write).await, 503);
        assert_eq!(status_of_query(&client, "matter").await, 404);
    }
}

#[tokio::test]
async fn the_key_that_a_name_used_to_have_neither_blocks_nor_endangers_its_next_namespace() {
    let cluster = &start(1).await;
    let client = cluster.client(0);
    let mut write = Table::new("matter", 16).batch([1], 1);
    (write["return_affected_ids"], write["encryption"]) = (true.into(), under("old"));
    assert_eq!(send(cluster, "write", "POST", PATH, &write).await, 200);
    assert_eq!(send(cluster, "deletion", "DELETE", PATH, &json!({})).await, 200);
    let mut matter = create(&client, "matter", "new").await;
    restart_without(cluster, "old").await;

    assert_eq!(send(cluster, "a new write", "POST", PATH, &matter.batch([1], 2)).await, 200);
    matter.expect([1], 2);
    assert_eq!(send(cluster, "deletion", "DELETE", PATH, &json!({})).await, 200);
    matter.check(&client).await;
}

#[tokio::test]
async fn no_attempt_with_a_count_brings_back_a_namespace_that_was_deleted_with_its_log_unread() {
    let cluster = &start(1).await;
    let client = cluster.client(0);
    cluster.indexer(0).terminate().await;
    let mut matter = create(&client, "matter", "key").await;
    let write = matter.batch([1], 2).to_string();
    let counted = |count| client.clone().with_header("x-stainless-retry-count", count);
    for sender in [client.clone(), counted("1")] {
        assert_eq!(sender.send("POST", PATH, write.clone()).await.unwrap().status, 200);
    }
    restart_without(cluster, "key").await;
    lose_outlines(cluster, "matter").await;
    matter.delete_namespace(&client).await;
    for sender in [counted("1"), counted("0")] {
        assert_eq!(sender.send("POST", PATH, write.clone()).await.unwrap().status, 503);
    }
    assert_eq!(status_of_query(&client, "matter").await, 404);
}

#[tokio::test]
async fn erase_purges_a_namespace_whose_log_is_under_a_revoked_key() {
    let cluster = &start(1).await;
    cluster.indexer(0).terminate().await;
    create(&cluster.client(0), "matter", "key").await;
    restart_without(cluster, "key").await;
    crate::tool::tool(cluster, "erase --prefix matter").await.ok();
    let status = cluster.client(0).get("/v1/namespaces/matter/purge").await.unwrap().ok().unwrap();
    assert!(status["purged_at"].is_string(), "{status}");
}
