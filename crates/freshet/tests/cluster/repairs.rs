//! The steps that docs/operating/repair.md gives for a repair and for a restore, each as it is written there.

use freshet_local::ExternalBucket;
use serde_json::json;

use crate::access::send;
use crate::fixture::{Cluster, settled};
use crate::table::Table;
use crate::tool::{tool, tool_with_input};
use crate::verify::{final_status, keys, plant, read, stilled};

const GUIDE: &str = include_str!("../../../../docs/operating/repair.md");

/// Fails if the guide no longer says what the test is about to do.
#[track_caller]
fn step(words: &str) {
    let guide = Vec::from_iter(GUIDE.split_whitespace()).join(" ");
    assert!(guide.contains(words), "the guide does not say: {words}");
}

/// What [`stilled`] wrote.
fn still() -> Table {
    let mut table = Table::new("still", 16);
    table.expect(0..2000, 1);
    table.expect(0..10, 4);
    table
}

/// Removes the object, starts the cluster, and sees that the loss is reported.
async fn lose(cluster: &Cluster, key: &str) {
    cluster.node(0).kill().await;
    plant(cluster, key, None).await;
    cluster.node(0).wipe().unwrap();
    cluster.node(0).start().await.unwrap();
    assert_eq!(final_status(&cluster.client(0), "still").await, 500);
    step("Run `freshet verify`, which names every damaged object.");
    tool(cluster, "verify").await.failed(key.split_once('/').unwrap().1);
}

async fn load_again(cluster: &Cluster) {
    let (client, rows) = (cluster.client(0), r#"{"id": 7}"#);
    tool_with_input(cluster, "import still -", rows).await.ok();
    let reply = settled(async || client.query("still", &json!({"top_k": 10})).await).await;
    assert_eq!(reply.ok().unwrap()["rows"], json!([{"id": 7}]));
    tool(cluster, "verify").await.ok();
}

#[tokio::test]
async fn putting_back_the_exact_bytes_repairs_a_namespace() {
    let cluster = stilled().await;
    for prefix in ["heads/still", "namespaces/still/log/", "namespaces/still/segments/"] {
        cluster.node(0).kill().await;
        let key = keys(&cluster, prefix).await.remove(0);
        let exact = read(&cluster, &key).await;
        lose(&cluster, &key).await;
        step("Put back the exact bytes of each, and restart the namespace's owner.");
        plant(&cluster, &key, Some(exact)).await;
        cluster.node(0).restart().await.unwrap();
        still().check(&cluster.client(0)).await;
        tool(&cluster, "verify").await.ok();
    }
}

#[tokio::test]
async fn deleting_a_namespace_and_loading_it_again_repairs_it() {
    let cluster = stilled().await;
    lose(&cluster, &keys(&cluster, "namespaces/still/segments/").await[0]).await;
    step("delete the namespace through the API, and load it again");
    settled(async || cluster.client(0).delete("still").await).await.ok().unwrap();
    step("fails `verify` until it expires, or until you [purge]");
    let report = tool(&cluster, "verify").await.failed("1 damaged").stdout;
    assert!(report.contains("some of its past is lost"), "{report}");
    send(&cluster.client(0), "POST", "/v1/namespaces/still/purge", "").await.ok().unwrap();
    load_again(&cluster).await;
}

#[tokio::test]
async fn a_namespace_whose_head_is_gone_for_good_is_removed_by_hand() {
    let cluster = stilled().await;
    lose(&cluster, "freshet/heads/still").await;
    step(
        "Stop every node and indexer. Delete `heads/NAME`, `floors/NAME`, and all under `namespaces/NAME/` and `chores/NAME/`.",
    );
    cluster.node(0).terminate().await;
    let folders =
        [keys(&cluster, "namespaces/still/").await, keys(&cluster, "chores/still/").await];
    let single = ["freshet/heads/still", "freshet/floors/still"].map(String::from);
    for key in folders.concat().into_iter().chain(single) {
        plant(&cluster, &key, None).await;
    }
    step("Start them again, and load the namespace.");
    cluster.start_all().await.unwrap();
    load_again(&cluster).await;
}

#[tokio::test]
async fn a_backup_that_is_restored_and_adopted_serves_what_it_held() {
    let cluster = stilled().await;
    step("consistent only if every process was stopped while it was made");
    let mut backup = Vec::new();
    for key in keys(&cluster, "").await {
        backup.push((key.replacen("freshet/", "freshet/restored/", 1), read(&cluster, &key).await));
    }
    cluster.start_all().await.unwrap();
    still().upsert(&cluster.client(0), 0..10, 5).await;

    step("Restore one whole, `roster` included, under a new prefix.");
    for (key, body) in backup {
        plant(&cluster, &key, Some(body)).await;
    }
    step("$ freshet verify --bucket s3://my-bucket/restored");
    tool(&cluster, "verify --bucket s3://freshet/restored").await.ok();
    step("$ freshet adopt --bucket s3://my-bucket/restored");
    tool(&cluster, "adopt --bucket s3://freshet/restored").await.ok();
    step("Start its nodes and indexers.");
    let bucket = ExternalBucket {
        location: "s3://freshet/restored".into(),
        endpoint: cluster.bucket().url(),
        access_key: "restored".into(),
        secret_key: cluster.bucket_secret().into(),
    };
    let restored = Cluster::start_on(Some(bucket), 1, &[]).await;
    still().check(&restored.client(0)).await;
}
