//! What is no longer needed leaves the bucket.

use serde_json::json;

use crate::fixture::{Cluster, settled, until_true};
use crate::table::Table;

const PROMPTLY: &[&str] = &["--grace=500", "--purge-within=5s"];

/// Whether any object under `prefix` contains `text`.
async fn bucket_holds(cluster: &Cluster, prefix: &str, text: &str) -> bool {
    for key in cluster.objects(prefix).await.unwrap().keys() {
        let reply = cluster.control().get(&format!("/_control/objects/{key}")).await.unwrap();
        // An object deleted since the listing may have passed the text on to a new one.
        if reply.status != 200
            || reply.body.windows(text.len()).any(|bytes| bytes == text.as_bytes())
        {
            return true;
        }
    }
    false
}

#[tokio::test]
async fn overwrites_leave_at_most_twice_the_live_data() {
    let cluster = Cluster::start(1, &["--grace=500"]).await;
    let (client, mut table) = (cluster.client(0), Table::new("churned", 128));
    table.upsert(&client, 0..4000, 1).await;
    for version in 2..42 {
        let ids = (0..4000).filter(|id| (id * 7 + version) % 13 < 4);
        table.upsert(&client, ids, version).await;
    }
    table.until_indexed(&client).await;
    let live_bytes = 4000 * (128 * 4 + 3 * 8);
    until_true("the bucket has shrunk", async || {
        cluster.stored_bytes("churned").await <= 2 * live_bytes
    })
    .await;
    cluster.restart_nodes(|node| node.wipe().unwrap()).await;
    table.check(&client).await;
}

/// Linux gives next to no time to a thread under `SCHED_IDLE` while a machine is full.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn no_thread_of_an_indexer_waits_for_idle_cores() {
    const SCHED_IDLE: &str = "5";
    let cluster = Cluster::start(1, &[]).await;
    let (client, mut table) = (cluster.client(0), Table::new("folded", 8));
    table.upsert(&client, 0..100, 1).await;
    table.until_indexed(&client).await;
    let threads = format!("/proc/{}/task", cluster.indexers()[0].pid().unwrap());
    for thread in std::fs::read_dir(threads).unwrap() {
        let Ok(status) = std::fs::read_to_string(thread.unwrap().path().join("stat")) else {
            continue;
        };
        // The policy is the 39th field after the thread's name.
        let (name, fields) = status.rsplit_once(") ").unwrap();
        assert_ne!(fields.split(' ').nth(38).unwrap(), SCHED_IDLE, "{name}");
    }
}

async fn a_deleted_row_leaves_the_bucket(owner_dies: bool) {
    const SECRET: &str = "q7Zx-93kV-forget-Lm20";
    let cluster = Cluster::start(2, PROMPTLY).await;
    let (client, mut table) = (cluster.client(0), Table::new("private", 8));
    table.upsert(&client, 0..3000, 1).await;
    table.write(&client, &json!({"patch_rows": [{"id": 7, "secret": SECRET}]})).await;
    table.until_indexed(&client).await;
    assert!(bucket_holds(&cluster, "namespaces/private/segments/", SECRET).await);
    let cast = cluster.cast(&table.name).await;
    table.delete(&client, [7]).await;
    if owner_dies {
        cast.owner.kill().await;
    }
    // No request may prompt it.
    until_true("the row is gone", async || !bucket_holds(&cluster, "", SECRET).await).await;
    table.check(&cast.through_other).await;
}

#[tokio::test]
async fn one_deleted_row_leaves_the_bucket() {
    a_deleted_row_leaves_the_bucket(false).await;
}

#[tokio::test]
async fn one_deleted_row_leaves_the_bucket_though_its_owner_died() {
    a_deleted_row_leaves_the_bucket(true).await;
}

#[tokio::test]
async fn a_deleted_namespace_leaves_the_bucket_and_spares_one_with_a_longer_name() {
    let cluster = Cluster::start(2, PROMPTLY).await;
    let client = cluster.client(0);
    let [mut gone, mut kept] = ["case", "case.2"].map(|name| Table::new(name, 32));
    tokio::join!(gone.upsert(&client, 0..2000, 1), kept.upsert(&client, 0..2000, 1));
    gone.until_indexed(&client).await;
    gone.upsert(&client, 1000..3000, 2).await;
    gone.delete_namespace(&client).await;
    // The two writes' receipts stay for five minutes.
    until_true("at most seals and receipts are left", async || {
        let objects = cluster.objects("namespaces/case/").await.unwrap().into_iter();
        let (receipts, others): (Vec<_>, _) = objects.partition(|it| it.0.contains("/receipts/"));
        let bytes = |objects: Vec<(String, u64)>| objects.iter().map(|it| it.1).sum::<u64>();
        bytes(others) <= 128 && bytes(receipts) < 300
    })
    .await;
    cluster.restart_nodes(|node| node.wipe().unwrap()).await;
    kept.check(&client).await;
    assert_eq!(settled(async || client.metadata("case").await).await.status, 404);
}

#[tokio::test]
async fn an_idle_namespace_is_released_and_opens_again() {
    let cluster = Cluster::start(1, &["--grace=500", "--idle-release=1500"]).await;
    let (client, mut table) = (cluster.client(0), Table::new("idle", 8));
    for version in 1..3 {
        table.upsert(&client, version * 50..version * 50 + 100, version).await;
        until_true("no node holds it", async || {
            client.get("/admin/status").await.unwrap().ok().unwrap()["namespaces"] == json!([])
        })
        .await;
        table.check(&client).await;
    }
}

#[tokio::test]
async fn a_release_after_one_overwrite_rewrites_nothing_and_a_request_to_purge_does() {
    const SECRET: &str = "q7Zx-93kV-forget-Lm20";
    let cluster = Cluster::start(1, &["--grace=500", "--idle-release=1500"]).await;
    let (client, mut table) = (cluster.client(0), Table::new("large", 256));
    let until_released = || {
        until_true("no node holds it", async || {
            // A node that is too slow to report lists no namespace either.
            let status = client.get("/admin/status").await.unwrap().ok().unwrap();
            status["nodes"][0]["load"]["open_namespaces"] == 0
        })
    };
    let mut batch = table.batch(0..10_000, 1);
    batch["upsert_rows"][7]["secret"] = SECRET.into();
    table.write(&client, &batch).await;
    table.expect(0..10_000, 1);
    table.until_indexed(&client).await;
    until_released().await;

    let uploaded_bytes = async || cluster.stats().await.unwrap().all.total.put_bytes;
    let before = uploaded_bytes().await;
    table.upsert(&client, [7], 2).await;
    until_released().await;
    let (uploaded, stored) = (uploaded_bytes().await - before, cluster.stored_bytes("large").await);
    println!("{uploaded} bytes were uploaded for a namespace of {stored}");
    assert!(uploaded < 1_000_000 && stored > 10_000_000);
    assert!(bucket_holds(&cluster, "", SECRET).await);

    let purge = async |method, body: &'static str| {
        settled(async || client.send(method, "/v1/namespaces/large/purge", body).await).await
    };
    for refused in [r#"{"within_seconds": 3599}"#, r#"{"within_seconds": 86401}"#] {
        assert_eq!(purge("PATCH", refused).await.status, 400);
    }
    assert!(purge("GET", "").await.ok().unwrap()["deadline"].is_string());
    assert_eq!(purge("POST", "").await.ok().unwrap()["is_purging"], true);
    let done = json!({
        "within_seconds": 86_400, "deadline": null, "is_purging": false,
        "deleted_at": null, "purged_at": null,
    });
    until_true("the purge is done", async || purge("GET", "").await.ok().unwrap() == done).await;
    assert!(!bucket_holds(&cluster, "namespaces/", SECRET).await);
    table.check(&client).await;
}
