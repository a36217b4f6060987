//! The cluster depends on nothing that only our emulator does.

use freshet_local::{Azurite, ExternalBucket, Seaweed};

use crate::fixture::{Cluster, Folder};
use crate::server::Server;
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
