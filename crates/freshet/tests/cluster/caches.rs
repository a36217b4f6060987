//! Whatever state a node's caches are in, they cost only time.

use std::path::{Path, PathBuf};

use freshet_local::{Client, KeyKind};
use serde_json::json;

use crate::fixture::{Cluster, until_true};
use crate::table::Table;

fn files(folder: &Path) -> Vec<PathBuf> {
    let entries =
        std::fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn disk_bytes(folder: &Path) -> u64 {
    use std::os::unix::fs::MetadataExt;
    files(folder)
        .iter()
        .filter_map(|file| file.metadata().ok())
        .map(|file| file.blocks() * 512)
        .sum()
}

/// Vectors of 1 KiB each.
async fn indexed_table(client: &Client, mebibytes: u64) -> Table {
    named_table(client, "cached", mebibytes).await
}

async fn named_table(client: &Client, name: &str, mebibytes: u64) -> Table {
    let mut table = Table::new(name, 256);
    for first in (0..mebibytes * 1024).step_by(4096) {
        table.upsert(client, first..first + 4096, 1).await;
    }
    table.until_indexed(client).await;
    table.check(client).await;
    table
}

#[tokio::test]
async fn data_four_times_the_memory_cache_is_served_from_disk() {
    let cluster = Cluster::start(1, &["--cache-memory=8MiB", "--cache-disk=512MiB"]).await;
    let (client, node) = (cluster.client(0), cluster.node(0));
    let table = indexed_table(&client, 32).await;
    let fetched = async || {
        cluster.stats().await.unwrap().by_client[node.name()].of(KeyKind::Segments).get_bytes
    };
    until_true("an exact scan of everything needs no bucket read", async || {
        let before = fetched().await;
        table.check(&client).await;
        fetched().await == before
    })
    .await;
}

#[tokio::test]
async fn after_its_cache_is_purged_a_namespace_is_read_from_the_bucket() {
    let cluster = Cluster::start(1, &[]).await;
    let (client, node) = (cluster.client(0), cluster.node(0));
    let table = indexed_table(&client, 4).await;
    let fetched = async || {
        cluster.stats().await.unwrap().by_client[node.name()].of(KeyKind::Segments).get_bytes
    };
    let before = fetched().await;
    client.get("/v1/namespaces/cached/_debug/purge_cache").await.unwrap().ok().unwrap();
    table.check(&client).await;
    assert!(fetched().await - before >= 4 << 20, "every vector is read again");
}

#[tokio::test]
async fn data_larger_than_both_caches_is_served_within_the_disk_limit() {
    let cluster = Cluster::start(1, &["--cache-memory=4MiB", "--cache-disk=16MiB"]).await;
    // One namespace that can never fit, and three that compete for the room.
    indexed_table(&cluster.client(0), 32).await;
    for name in ["first", "second", "third"] {
        named_table(&cluster.client(0), name, 8).await;
    }
    let used = disk_bytes(cluster.node(0).directory());
    assert!((4 << 20..=16 << 20).contains(&used), "{used} bytes on disk");
}

#[tokio::test]
async fn a_damaged_or_unusable_cache_disk_is_harmless() {
    let cluster = Cluster::start(1, &["--cache-memory=4MiB", "--cache-disk=128MiB"]).await;
    let (client, node) = (cluster.client(0), cluster.node(0));
    let table = indexed_table(&client, 8).await;
    let damage = |change: fn(&mut Vec<u8>)| {
        assert!(disk_bytes(node.directory()) > 1 << 20, "nothing reached the disk");
        for file in files(node.directory()) {
            // The running node may have removed it.
            if let Ok(mut bytes) = std::fs::read(&file) {
                change(&mut bytes);
                std::fs::write(file, bytes).unwrap();
            }
        }
    };
    damage(|bytes| bytes.iter_mut().skip(5000).step_by(9973).for_each(|byte| *byte ^= 1));
    table.check(&client).await;

    node.terminate().await;
    damage(|bytes| bytes.truncate(bytes.len() / 2));
    node.start().await.unwrap();
    table.check(&client).await;

    cluster
        .restart_nodes(|node| {
            node.wipe().unwrap();
            std::fs::write(node.directory(), "a file, where a folder should be").unwrap();
        })
        .await;
    table.check(&client).await;
}

#[tokio::test]
async fn a_name_reused_never_shows_its_old_rows_from_warm_or_old_caches() {
    let cluster = Cluster::start(1, &["--cache-memory=4MiB", "--cache-disk=128MiB"]).await;
    let (client, node) = (cluster.client(0), cluster.node(0));
    let mut table = indexed_table(&client, 4).await;
    node.terminate().await;
    let old_disk = node.directory().with_extension("old");
    std::fs::rename(node.directory(), &old_disk).unwrap();
    node.start().await.unwrap();
    table.check(&client).await;

    table.delete_namespace(&client).await;
    assert_eq!(client.query(&table.name, &json!({"top_k": 1})).await.unwrap().status, 404);
    table.upsert(&client, 0..4096, 2).await;
    table.until_indexed(&client).await;
    table.check(&client).await;

    cluster
        .restart_nodes(|node| {
            node.wipe().unwrap();
            std::fs::rename(&old_disk, node.directory()).unwrap();
        })
        .await;
    table.check(&client).await;
}

/// Huge pages hold on to more memory than a small node can spare.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_node_with_little_memory_does_without_huge_pages() {
    let cluster = Cluster::start(1, &["--memory", "4GiB", "--cache-memory", "1GiB"]).await;
    let status = format!("/proc/{}/status", cluster.node(0).pid().unwrap());
    assert!(std::fs::read_to_string(status).unwrap().contains("THP_enabled:\t0"));
}
