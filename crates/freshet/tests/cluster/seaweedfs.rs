//! The cluster depends on nothing that only our emulator does.

use freshet_local::Seaweed;

use crate::fixture::{Cluster, Folder};
use crate::table::Table;

#[tokio::test]
#[ignore = "needs SeaweedFS; `scripts/test rust` installs it and runs this"]
async fn a_cluster_on_seaweedfs_indexes_fails_over_and_survives_losing_its_disks() {
    let data = Folder::new();
    let server = Seaweed::start(data.0.path()).await.unwrap();
    let cluster = Cluster::start_on(Some(server.bucket()), 3, &["--grace=500"]).await;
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
