//! What was acknowledged survives, and batches stay whole.

use std::cell::Cell;

use freshet_local::{Client, Faults, Process, Profile};
use futures::future::join_all;

use crate::fixture::{Cluster, pause, until_true};
use crate::table::{Table, page_from};

const BATCH_ROWS: u64 = 7;

/// Writers that send each batch once, and note which were acknowledged.
#[derive(Default)]
struct Load {
    sent: Cell<u64>,
    acknowledged: std::cell::RefCell<Vec<u64>>,
    stopped: Cell<bool>,
}

impl Load {
    async fn run(&self, table: &Table, clients: &[Client]) {
        let writer = async |client: &Client| {
            while !self.stopped.get() {
                let batch = self.sent.replace(self.sent.get() + 1);
                let body = table.batch(batch * BATCH_ROWS..(batch + 1) * BATCH_ROWS, 1);
                match client.write(&table.name, &body).await {
                    Ok(reply) if reply.status == 200 => self.acknowledged.borrow_mut().push(batch),
                    _ => pause(100).await,
                }
            }
        };
        join_all(clients.iter().cycle().take(12).map(writer)).await;
    }

    async fn until_more_acknowledged(&self, batches: usize) {
        let wanted = self.acknowledged.borrow().len() + batches;
        until_true("writes go on", async || self.acknowledged.borrow().len() >= wanted).await;
    }

    /// Batches that were not acknowledged may be there too, but only whole.
    async fn check(&self, mut table: Table, client: &Client) {
        let found = table.export(client).await;
        let present =
            found.keys().map(|id| id / BATCH_ROWS).filter(|&batch| batch < self.sent.get());
        for batch in present.chain(self.acknowledged.take()) {
            table.expect(batch * BATCH_ROWS..(batch + 1) * BATCH_ROWS, 1);
        }
        table.assert_rows(&found);
    }
}

#[tokio::test]
async fn acknowledged_batches_survive_the_death_of_every_process_and_disk() {
    let cluster = Cluster::start(3, &["--grace=500"]).await;
    let (clients, table, load) = (cluster.clients(), Table::new("durable", 64), Load::default());
    let crashes = async {
        for _ in 0..3 {
            load.until_more_acknowledged(100).await;
            let processes = cluster.processes();
            join_all(processes.iter().map(|process| process.kill())).await;
            cluster.nodes().iter().try_for_each(|node| node.wipe()).unwrap();
            cluster.start_all().await.unwrap();
        }
        load.stopped.set(true);
    };
    tokio::join!(load.run(&table, &clients), crashes);
    load.check(table, &clients[0]).await;
}

#[tokio::test]
async fn acknowledged_batches_survive_a_bucket_that_misbehaves_in_every_way() {
    let cluster = Cluster::start(2, &["--grace=500"]).await;
    let (clients, table, load) = (cluster.clients(), Table::new("stormy", 16), Load::default());
    let storm = async {
        let all = Profile {
            slow_share: 0.05,
            unavailable_share: 0.1,
            conflict_share: 0.1,
            dropped_reply_share: 0.1,
            late_put_share: 0.1,
            ..Profile::default()
        };
        cluster.set_faults(&Faults { all, ..Faults::default() }).await.unwrap();
        load.until_more_acknowledged(150).await;
        cluster.bucket().restart().await.unwrap();
        load.until_more_acknowledged(30).await;
        load.stopped.set(true);
    };
    tokio::join!(load.run(&table, &clients), storm);
    table.until_indexed(&clients[0]).await;
    cluster.restart_nodes(|node: &Process| node.wipe().unwrap()).await;
    load.check(table, &clients[1]).await;
}

#[tokio::test]
async fn indexers_may_die_and_hang_while_writes_go_on() {
    let cluster = Cluster::start(1, &["--grace=500"]).await;
    let (clients, table, load) = (cluster.clients(), Table::new("indexed", 64), Load::default());
    let mishaps = async {
        load.until_more_acknowledged(100).await;
        cluster.indexer(0).restart().await.unwrap();
        load.until_more_acknowledged(100).await;
        cluster.indexer(0).pause();
        cluster.add_indexer().await.unwrap();
        load.stopped.set(true);
    };
    tokio::join!(load.run(&table, &clients), mishaps);
    table.until_indexed(&clients[0]).await;
    cluster.indexer(0).resume();
    cluster.indexer(0).start().await.unwrap();
    load.check(table, &clients[0]).await;
}

#[tokio::test]
async fn a_damaged_namespace_gives_errors_and_leaves_the_others_alone() {
    let cluster = Cluster::start(1, &[]).await;
    let client = cluster.client(0);
    let mut tables = ["sound", "head", "segment", "log"].map(|name| Table::new(name, 8));
    for table in &mut tables {
        table.upsert(&client, 0..500, 1).await;
    }
    join_all(tables.iter().map(|table| table.until_indexed(&client))).await;
    cluster.indexer(0).kill().await;
    tables[3].upsert(&client, 0..500, 2).await;
    cluster.node(0).kill().await;
    for prefix in ["heads/head", "namespaces/segment/segments/", "namespaces/log/log/"] {
        for key in cluster.objects(prefix).await.unwrap().keys() {
            let path = format!("/_control/objects/{key}");
            let mut bytes = cluster.control().get(&path).await.unwrap().body.to_vec();
            bytes.iter_mut().skip(20).step_by(13).for_each(|byte| *byte ^= 0x40);
            cluster.control().send("PUT", &path, bytes).await.unwrap().ok().unwrap();
        }
    }
    cluster.restart_nodes(|node| node.wipe().unwrap()).await;

    let [mut sound, damaged @ ..] = tables;
    let refusals = damaged.iter().map(async |table| {
        let reply = client.query(&table.name, &page_from(0)).await.unwrap();
        assert!(reply.status >= 500, "{}: {reply:?}", table.name);
    });
    let service = async {
        sound.upsert(&client, 400..600, 2).await;
        sound.until_indexed(&client).await;
    };
    tokio::join!(join_all(refusals), service);
    sound.check(&client).await;
}
