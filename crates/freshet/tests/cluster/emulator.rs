//! The emulator alone, killed in the middle of its writes.

use freshet_local::{Client, Latency, LocalCluster, Options};
use futures::future::join_all;

use crate::fixture::{BINARY, Folder, pause};

/// Versions alternate between the database and files.
fn body(version: u64) -> Vec<u8> {
    version.to_le_bytes().repeat(if version.is_multiple_of(3) { 20_000 } else { 100 })
}

/// `None` if the emulator did not answer. An absent key is at version 0.
async fn read(client: &Client, path: &str) -> Option<u64> {
    let reply = client.get(path).await.ok()?;
    if reply.status == 404 {
        return Some(0);
    }
    let version = u64::from_le_bytes(reply.body[..8].try_into().unwrap());
    assert!(reply.body == body(version), "{path} is torn");
    Some(version)
}

/// Overwrites and reads a key until the emulator dies. Returns the last version acknowledged or read.
async fn churn(client: &Client, path: &str, at_least: u64) -> u64 {
    let Some(start) = read(client, path).await else { return at_least };
    assert!(start >= at_least, "{path} went back from {at_least} to {start}");
    let known = std::cell::Cell::new(start);
    let learn = |version: u64| known.set(known.get().max(version));
    let writing = async {
        for version in start + 1.. {
            let Ok(reply) = client.send("PUT", path, body(version)).await else { break };
            assert_eq!(reply.status, 200);
            learn(version);
        }
    };
    let reading = async {
        while let Some(version) = read(client, path).await {
            learn(version);
        }
    };
    tokio::join!(writing, reading);
    known.get()
}

#[tokio::test]
async fn a_kill_undoes_nothing_that_was_acknowledged_or_read() {
    let folder = Folder::new();
    let options = Options::new(BINARY, folder.0.path());
    let options = Options { nodes: 0, indexers: 0, latency: Latency::between(0, 3), ..options };
    let cluster = LocalCluster::start(options).await.unwrap();
    let mut known: Vec<_> = (0..8).map(|key| (format!("/bucket/{key}"), 0)).collect();
    for _ in 0..15 {
        let client = Client::new(&cluster.bucket().url())
            .with_header("authorization", &format!("Bearer {}", cluster.bucket_secret()));
        let churning = known.iter_mut().map(async |(path, version)| {
            *version = churn(&client, path, *version).await;
        });
        let killing = async {
            pause(rand::random_range(50..300)).await;
            cluster.bucket().kill().await;
        };
        tokio::join!(join_all(churning), killing);
        cluster.bucket().start().await.unwrap();
    }
    assert!(known.iter().all(|&(_, version)| version > 0));
}
