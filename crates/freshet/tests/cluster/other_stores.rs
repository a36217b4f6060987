//! The cluster depends on nothing that only our emulator does.

use freshet_emulator::{Faults, Profile, Quirk, RateLimit};
use freshet_local::{Azurite, ExternalBucket, Seaweed};

use crate::fixture::{Cluster, Folder, settled, until, until_true};
use crate::proxy::{Forgery, Proxy};
use crate::server::{Server, store};
use crate::table::Table;
use crate::tool::tool_on_bucket;

#[tokio::test]
#[ignore = "needs SeaweedFS; `scripts/test rust` installs it and runs this"]
async fn a_cluster_on_seaweedfs_indexes_fails_over_and_survives_losing_its_disks() {
    let data = Folder::new();
    let server = Seaweed::start(data.0.path()).await.unwrap();
    index_fail_over_and_lose_disks(server.bucket()).await;
}

#[tokio::test]
#[ignore = "needs SeaweedFS; `scripts/test rust` installs it and runs this"]
async fn a_name_whose_folders_seaweedfs_hides_is_swept() {
    let data = Folder::new();
    let server = Seaweed::start(data.0.path()).await.unwrap();
    let flags = ["--grace=1s", "--purge-within=8s"];
    let cluster = Cluster::start_on(Some(server.bucket()), 1, &flags).await;
    let (client, mut table) = (cluster.client(0), Table::new("docs.versions", 4));
    table.upsert(&client, 0..10, 1).await;
    table.until_indexed(&client).await;
    let delete = async || client.send("DELETE", "/v2/namespaces/docs.versions", "").await;
    settled(delete).await.ok().unwrap();
    cluster.node(0).kill().await;
    let store = store(&server.bucket());
    let is_gone = async || {
        store.list("namespaces/docs.versions/segments/", None, 1).await.unwrap().is_empty()
    };
    cluster.node(0).start().await.unwrap();
    until_true("its segment is gone", is_gone).await;
}

#[tokio::test]
#[ignore = "needs Azurite; `scripts/test rust` installs it and runs this"]
async fn a_cluster_on_azurite_indexes_fails_over_and_survives_losing_its_disks() {
    let data = Folder::new();
    let server = Azurite::start(data.0.path()).await.unwrap();
    index_fail_over_and_lose_disks(server.bucket()).await;
    tool_on_bucket(&server.bucket(), "verify").await.ok();
}

/// The emulator is no stand-in for Google. This shows that a cluster bears having its swaps paced.
#[tokio::test]
async fn a_cluster_that_speaks_googles_protocol_indexes_fails_over_and_survives_losing_its_disks() {
    let server = Server::start().await;
    index_fail_over_and_lose_disks(server.at("gs://freshet/paced")).await;
}

async fn index_fail_over_and_lose_disks(bucket: ExternalBucket) {
    let cluster = Cluster::start_on(Some(bucket), 3, &["--grace=500"]).await;
    let (clients, mut table) = (cluster.clients(), Table::new("elsewhere", 32));
    table.upsert(&clients[0], 0..2000, 1).await;
    table.until_indexed(&clients[1]).await;
    table.upsert(&clients[1], 1500..2500, 2).await;
    table.delete(&clients[2], 0..100).await;
    for client in &clients {
        table.check(client).await;
    }

    let cast = cluster.cast(&table.name).await;
    cast.owner.kill().await;
    table.upsert(&cast.through_other, 50..150, 3).await;
    table.check(&cast.through_other).await;

    cluster.restart_nodes(|node| node.wipe().unwrap()).await;
    table.check(&clients[0]).await;
}

#[tokio::test]
#[ignore = "needs SeaweedFS; `scripts/test rust` installs it and runs this"]
async fn a_cluster_on_seaweedfs_saves_a_segment_in_parts_and_reads_it_back() {
    let data = Folder::new();
    let server = Seaweed::start(data.0.path()).await.unwrap();
    index_a_large_segment(server.bucket()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_with_the_habits_of_minio_saves_a_segment_in_parts_and_reads_it_back() {
    let server = Server::start().await;
    let quirks = vec![Quirk::ShortNames, Quirk::ClosesToRefuse];
    server.set_faults(Faults { quirks, ..Faults::default() });
    index_a_large_segment(server.at("s3://freshet/minio")).await;
}

async fn index_a_large_segment(bucket: ExternalBucket) {
    let cluster = Cluster::start_on(Some(bucket.clone()), 1, &[]).await;
    let (client, mut table) = (cluster.client(0), Table::new("large", 1024));
    // The rows of one entry go into one segment.
    table.upsert(&client, 0..10_000, 1).await;
    table.until_indexed(&client).await;
    let segments = store(&bucket).list("namespaces/large/segments/", None, 100).await.unwrap();
    assert!(segments.iter().any(|segment| segment.bytes > 32 << 20), "{segments:?}");

    cluster.restart_nodes(|node| node.wipe().unwrap()).await;
    table.check(&client).await;
    tool_on_bucket(&bucket, "verify").await.ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_indexer_that_cannot_save_a_segment_logs_the_stores_error() {
    let server = Server::start().await;
    let key_contains = "/segments/".into();
    let all = Profile { key_contains, unavailable_share: 1.0, ..Profile::default() };
    server.set_faults(Faults { all, ..Faults::default() });
    let cluster = Cluster::start_on(Some(server.at("s3://freshet/full")), 1, &[]).await;
    Table::new("unsaved", 32).upsert(&cluster.client(0), 0..2000, 1).await;
    let log = || std::fs::read_to_string(cluster.indexer(0).log()).unwrap();
    until_true("the error is logged", async || log().contains("SlowDown")).await;
}

#[tokio::test]
async fn a_process_whose_session_token_has_expired_exits_at_its_start() {
    let server = Server::start().await;
    let direct = server.at("s3://freshet/expired");
    let proxy = Proxy::start(&direct.endpoint).await;
    let body = "<Error><Code>ExpiredToken</Code></Error>";
    proxy.forge("", Forgery { status: 400, headers: "", body });
    let bucket = ExternalBucket { endpoint: proxy.url.clone(), ..direct };
    tool_on_bucket(&bucket, "indexer --allow-keyless").await.failed("rejects our credentials");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_purge_is_never_said_to_be_done_once_the_bucket_keeps_versions() {
    for location in ["s3://freshet/versioned", "gs://freshet/versioned"] {
        let server = Server::start().await;
        let cluster = Cluster::start_on(
            Some(server.at(location)),
            1,
            &["--grace=500", "--soft-delete-is-off"],
        )
        .await;
        let (client, mut table) = (cluster.client(0), Table::new("cases", 4));
        table.upsert(&client, 0..10, 1).await;
        let purge = async |method, body: &'static str| {
            settled(async || client.send(method, "/v1/namespaces/cases/purge", body).await).await
        };
        assert_eq!(purge("GET", "").await.ok().unwrap()["is_purging"], false);

        server.set_faults(Faults { quirks: vec![Quirk::ClaimsVersions], ..Faults::default() });
        table.delete(&client, [1]).await;
        assert_eq!(purge("POST", "").await.ok().unwrap()["is_purging"], true);
        let refusal = until("the purge has done what it can", async || {
            purge("GET", "").await.ok().inspect(|it| assert_eq!(it["is_purging"], true)).err()
        });
        assert!(refusal.await.to_string().contains("old versions"));
        let changed = purge("PATCH", r#"{"within_seconds": 3600}"#).await.ok().unwrap();
        assert_eq!(changed["is_purging"], true);
    }
}

/// Gives a cluster that was written while its bucket kept versions, and has been restarted since that ended.
async fn once_versioned(server: &Server, location: &str, asks_meanwhile: bool) -> Cluster {
    let cluster =
        Cluster::start_on(Some(server.at(location)), 1, &["--grace=500", "--purge-within=40s"])
            .await;
    server.set_faults(Faults { quirks: vec![Quirk::ClaimsVersions], ..Faults::default() });
    Table::new("cases", 4).upsert(&cluster.client(0), 0..10, 1).await;
    if asks_meanwhile {
        crate::tool::tool(&cluster, "erase --prefix cases").await.failed("old versions");
    }
    cluster.node(0).kill().await;
    server.set_faults(Faults::default());
    cluster.node(0).start().await.unwrap();
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn no_restart_lets_an_erasure_be_certified_once_old_versions_have_been_seen() {
    let server = Server::start().await;
    let cluster = once_versioned(&server, "s3://freshet/once", true).await;
    crate::tool::tool(&cluster, "erase --prefix cases").await.failed("old versions");
    store(&server.at("s3://freshet/once")).delete(&["kept-versions".into()]).await.unwrap();
    crate::tool::tool(&cluster, "erase --prefix cases").await.ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn no_erasure_is_certified_beside_versions_that_no_purge_has_met() {
    let server = Server::start().await;
    let cluster = once_versioned(&server, "s3://freshet/once", false).await;
    let ran = crate::tool::tool(&cluster, "erase --prefix cases").await;
    assert!(!ran.stdout.contains("erased cases"));
    ran.failed("old versions");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_erasure_is_certified_beside_versions_that_were_kept_while_nobody_wrote() {
    let server = Server::start().await;
    let bucket = server.at("s3://freshet/once");
    let cluster = Cluster::start_on(Some(bucket.clone()), 1, &["--grace=500"]).await;
    let (client, mut table, store) = (cluster.client(0), Table::new("cases", 4), store(&bucket));
    table.upsert(&client, 0..10, 1).await;
    table.until_indexed(&client).await;
    table.delete_namespace(&client).await;

    server.set_faults(Faults { quirks: vec![Quirk::ClaimsVersions], ..Faults::default() });
    let is_noted = async || store.get("kept-versions", None).await.unwrap().is_some();
    until_true("the node has noted the old versions", is_noted).await;
    cluster.node(0).terminate().await;
    server.set_faults(Faults::default());
    cluster.node(0).start().await.unwrap();
    let ran = crate::tool::tool(&cluster, "erase --prefix cases").await;
    assert!(!ran.stdout.contains("erased cases"));
    ran.failed("old versions");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_erasure_is_certified_beside_versions_that_google_has_not_named() {
    let server = Server::start().await;
    let cluster = once_versioned(&server, "gs://freshet/once", false).await;
    let ran = crate::tool::tool(&cluster, "erase --prefix cases").await;
    assert!(!ran.stdout.contains("erased cases"));
    ran.failed("--soft-delete-is-off");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_on_google_is_certified_once_the_operator_says_that_soft_delete_is_off() {
    let server = Server::start().await;
    let flags = ["--grace=500", "--purge-within=40s", "--soft-delete-is-off"];
    let cluster = Cluster::start_on(Some(server.at("gs://freshet/plain")), 1, &flags).await;
    Table::new("cases", 4).upsert(&cluster.client(0), 0..10, 1).await;
    let ran = crate::tool::tool(&cluster, "erase --prefix cases").await.ok();
    assert!(ran.stdout.contains("erased cases"), "{ran:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_doctor_reports_old_versions() {
    let server = Server::start().await;
    server.set_faults(Faults { quirks: vec![Quirk::ClaimsVersions], ..Faults::default() });
    let ran = tool_on_bucket(&server.at("s3://freshet/versioned"), "doctor --rounds 1").await.ok();
    assert!(ran.stdout.contains("KEPT"), "{ran:?}");
}

#[tokio::test]
async fn a_store_that_names_versions_keeps_them_unless_it_cannot_read_any() {
    for (status, body, are_kept) in [
        (501, "<Error><Code>NotImplemented</Code></Error>", false),
        (403, "<Error><Code>AccessDenied</Code></Error>", true),
        (503, "<Error><Code>SlowDown</Code></Error>", true),
    ] {
        let server = Server::start().await;
        server.set_faults(Faults { quirks: vec![Quirk::ClaimsVersions], ..Faults::default() });
        let direct = server.at("s3://freshet/named");
        let proxy = Proxy::start(&direct.endpoint).await;
        proxy.forge("versionId=", Forgery { status, headers: "", body });
        let store = store(&ExternalBucket { endpoint: proxy.url.clone(), ..direct });
        store.put("key", "body".into(), freshet_bucket::Precondition::Absent).await.unwrap();
        assert_eq!(store.keeps_versions().await.unwrap(), are_kept, "{status}");
    }
}

#[tokio::test]
async fn azure_keeps_versions_once_it_says_that_a_deletion_was_not_permanent() {
    let server = Server::start().await;
    let proxy = Proxy::start(&server.at("s3://freshet").endpoint).await;
    let settings = [
        ("AZURE_STORAGE_ENDPOINT", proxy.url.as_str()),
        ("AZURE_STORAGE_ACCOUNT_NAME", "account"),
        ("AZURE_STORAGE_ACCOUNT_KEY", "dW51c2Vk"),
    ];
    let store = freshet_bucket::CloudStore::with_settings("az://freshet", settings).unwrap();
    for is_permanent in [true, false] {
        let body = format!(
            "--batch\r\nContent-Type: application/http\r\nContent-ID: 0\r\n\r\n\
             HTTP/1.1 202 Accepted\r\nx-ms-delete-type-permanent: {is_permanent}\r\n\r\n--batch--\r\n"
        );
        let headers = "content-type: multipart/mixed; boundary=batch\r\n";
        proxy.forge("comp=batch", Forgery { status: 202, headers, body: body.leak() });
        store.delete(&["key".into()]).await.unwrap();
        assert_eq!(store.keeps_versions().await.unwrap(), !is_permanent);
    }
}

#[tokio::test]
async fn each_stores_way_of_asking_for_fewer_requests_is_told_from_a_failure() {
    let server = Server::start().await;
    let direct = server.at("s3://freshet/busy");
    for (status, body, is_throttling) in [
        (503, "<Error><Code>SlowDown</Code></Error>", true),
        (503, "<Error><Code>ServerBusy</Code></Error>", true),
        (503, "<Error><Code>ErrTooManyRequest</Code></Error>", true),
        (429, r#"{"error": {"code": 429}}"#, true),
        (503, "<Error><Code>ServiceUnavailable</Code></Error>", false),
        (503, "<html>no healthy upstream</html>", false),
    ] {
        let proxy = Proxy::start(&direct.endpoint).await;
        proxy.forge("", Forgery { status, headers: "", body });
        let store = store(&ExternalBucket { endpoint: proxy.url.clone(), ..direct.clone() });
        let errors = [
            store.get("key", None).await.unwrap_err(),
            store
                .put("key", "body".into(), freshet_bucket::Precondition::Absent)
                .await
                .unwrap_err(),
            store.list("", None, 1).await.unwrap_err(),
            store.delete(&["key".into()]).await.unwrap_err(),
        ];
        for error in errors {
            let is_told = matches!(error, freshet_bucket::StoreError::Throttled(_));
            assert_eq!(is_told, is_throttling, "{error}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_starts_and_serves_on_a_store_that_serves_few_requests() {
    for queues in [false, true] {
        let server = Server::start().await;
        let rate_limit = Some(RateLimit { per_second: 60.try_into().unwrap(), queues });
        server.set_faults(Faults { rate_limit, ..Faults::default() });
        let cluster = Cluster::start_on(Some(server.at("s3://freshet/few")), 1, &[]).await;
        let (client, mut table) = (cluster.client(0), Table::new("cases", 4));
        table.upsert(&client, 0..10, 1).await;
        table.check(&client).await;
    }
}
