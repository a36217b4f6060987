//! Two real builds that differ in a stored feature, side by side under load.
//!
//! No request is ever resent: each must succeed at once, and every answer is compared with a map.

use std::cell::Cell;

use freshet_local::{Client, Process};
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::sync::RwLock;

use crate::fixture::{BINARY, Cluster, Folder, until_true};
use crate::table::{Table, page_from, versions};
use crate::tool::{tool, tool_of_build};
use crate::verify::keys;

/// What the older build lacks.
const NEWEST: &str = freshet_storage::features::FORMAT_9.name;
const NODES: usize = 3;
const TENANTS: usize = 9;
const IDS: u64 = 200;
const BATCH_ROWS: u64 = 20;
const FINE_TIME: &str = "2026-03-01T10:00:00.123456789Z";
const MAX_TIMES: u64 = 100;

/// Sends requests to the nodes in turn, leaving out one that is being restarted.
struct Balancer {
    nodes: Vec<RwLock<Client>>,
    turn: Cell<usize>,
}

impl Balancer {
    async fn send(&self, path: &str, body: &Value) -> Value {
        let client = loop {
            self.turn.set(self.turn.get() + 1);
            if let Ok(client) = self.nodes[self.turn.get() % NODES].try_read() {
                break client;
            }
        };
        let reply = client.send("POST", &format!("/v2/namespaces/{path}"), body.to_string()).await;
        reply.unwrap().ok().unwrap()
    }
}

struct Load {
    balancer: Balancer,
    /// How many writes each tenant has made and read back.
    rounds: [Cell<u64>; TENANTS],
    /// Whether writes bring a `datetime` that is surely declared after the newest feature is on.
    has_times: Cell<bool>,
    is_over: Cell<bool>,
}

/// Long and repetitive, so that an entry is compressed if it may be.
fn text(id: u64, version: u64) -> String {
    format!("The court held, in opinion {id} as amended {version} times, that ").repeat(12)
}

fn batch_with_text(table: &Table, ids: impl Iterator<Item = u64>, version: u64) -> Value {
    let mut batch = table.batch(ids, version);
    if table.name.ends_with(['0', '3', '6']) {
        // These are logged in 16 bits, which hold the table's numbers exactly.
        batch["schema"] = json!({"vector": {"type": "[8]f16", "ann": true}});
    }
    for row in batch["upsert_rows"].as_array_mut().unwrap() {
        row["text"] = json!(text(row["id"].as_u64().unwrap(), version));
    }
    // The newest format would keep this time whole, and normalise this title.
    if table.name.ends_with(['1', '4', '7']) {
        batch["schema"]["title"] =
            json!({"type": "string", "full_text_search": {"tokenizer": "kuromoji"}});
        batch["upsert_rows"][0]["title"] = json!("ｹｲﾔｸ解除");
    }
    // Each new attribute meets the cluster as it is then.
    let name = format!("decided_{}", (version / 4).min(MAX_TIMES));
    batch["schema"][&name] = json!("datetime");
    batch["upsert_rows"][0][&name] = json!(FINE_TIME);
    batch
}

fn whole_table() -> Value {
    let mut query = page_from(0);
    query["include_attributes"] = json!(["version", "text"]);
    query
}

fn assert_whole(table: &Table, reply: &Value) {
    table.assert_rows(&versions(reply));
    for row in reply["rows"].as_array().unwrap() {
        let id = row["id"].as_u64().unwrap();
        assert_eq!(row["text"], text(id, table.rows[&id]));
    }
}

impl Load {
    /// Writes through one node and reads back through another, until the load is over.
    async fn tenant(&self, number: usize) -> Table {
        let mut table = Table::new(&format!("tenant-{number}"), 8);
        let query_path = format!("{}/query", table.name);
        while !self.is_over.get() {
            let version = self.rounds[number].get() + 1;
            let ids = (0..BATCH_ROWS).map(|row| (version * 13 + row) % IDS);
            let mut batch = batch_with_text(&table, ids.clone(), version);
            let deleted = (version * 13 + IDS / 2) % IDS;
            batch["deletes"] = json!([deleted]);
            if self.has_times.get() {
                batch["schema"]["filed"] = json!("datetime");
                batch["upsert_rows"][0]["filed"] = json!(FINE_TIME);
            }
            self.balancer.send(&table.name, &batch).await;
            table.expect(ids.clone(), version);
            table.rows.remove(&deleted);

            assert_whole(&table, &self.balancer.send(&query_path, &whole_table()).await);
            let newest = ids.clone().next_back().unwrap();
            let rank_by = json!(["vector", "ANN", table.vector(newest, version)]);
            let search = json!({"rank_by": rank_by, "top_k": 1});
            assert_eq!(self.balancer.send(&query_path, &search).await["rows"][0]["id"], newest);
            self.rounds[number].set(version);
        }
        table
    }

    /// Returns once every tenant has been served by the cluster as it is now.
    async fn until_all_are_served(&self) {
        let goals = self.rounds.each_ref().map(|rounds| rounds.get() + 3);
        let are_served = async || self.rounds.iter().zip(goals).all(|(at, goal)| at.get() >= goal);
        until_true("every tenant is served", are_served).await;
    }

    /// Restarts members as `binary`, one at a time. The one after the last node is the indexer.
    async fn roll(&self, cluster: &Cluster, members: &[usize], binary: &str) {
        for &member in members {
            match self.balancer.nodes.get(member) {
                Some(client) => {
                    let mut client = client.write().await;
                    restart_as(&cluster.node(member), binary).await;
                    *client = cluster.client(member);
                }
                None => restart_as(&cluster.indexer(0), binary).await,
            }
            self.until_all_are_served().await;
        }
    }
}

async fn restart_as(process: &Process, binary: &str) {
    process.terminate().await;
    process.set_binary(binary);
    process.start().await.unwrap();
}

/// The objects that mention the newest feature, other than the roster, in which members offer it.
async fn objects_of_newest_format(cluster: &Cluster) -> Vec<String> {
    let if_newest = async |key: String| {
        let body = cluster.control().get(&format!("/_control/objects/{key}")).await.unwrap().body;
        let is_newest = body.windows(NEWEST.len()).any(|name| name == NEWEST.as_bytes());
        (is_newest && key != "freshet/roster").then_some(key)
    };
    join_all(keys(cluster, "").await.into_iter().map(if_newest))
        .await
        .into_iter()
        .flatten()
        .collect()
}

async fn upgrade(cluster: &Cluster, load: &Load, older: &str) {
    const EVERY_MEMBER: [usize; 4] = [0, 1, 2, NODES];
    let enable = &format!("features --enable {NEWEST}");
    load.until_all_are_served().await;
    load.roll(cluster, &[0, 1], BINARY).await;
    // They are named in the order in which they joined, and they started together.
    let refusal = tool(cluster, enable).await.failed("upgrade them first: ").stderr;
    let orders = ["first: node-2, indexer-0", "first: indexer-0, node-2"];
    assert!(orders.iter().any(|names| refusal.contains(names)), "{refusal}");
    load.roll(cluster, &[2, NODES], BINARY).await;
    assert!(tool(cluster, "features").await.ok().stdout.contains("off, and every member has it"));
    assert_eq!(objects_of_newest_format(cluster).await, [""; 0]);
    let archive = Folder::new();
    let archive = archive.0.path().display();
    tool(cluster, &format!("backup --to {archive}")).await.ok();

    load.roll(cluster, &EVERY_MEMBER, older).await;
    tool_of_build(older, cluster, "verify", "").await.ok();
    let restore = format!("restore --from {archive} tenant-0 --as restored");
    tool_of_build(older, cluster, &restore, "").await.ok();

    load.roll(cluster, &[NODES, 2, 1, 0], BINARY).await;
    assert!(tool(cluster, enable).await.ok().stdout.contains(&format!("{NEWEST}: on")));
    load.has_times.set(true);
    let is_written = async || !objects_of_newest_format(cluster).await.is_empty();
    until_true("an object has the newest format", is_written).await;

    let latecomer = cluster.define_node(&[]).unwrap();
    latecomer.set_binary(older);
    let refusal = latecomer.start().await.unwrap_err().to_string();
    assert!(refusal.contains(&format!("the feature `{NEWEST}` is on")), "{refusal}");
    load.roll(cluster, &[0], BINARY).await;
    // With no indexer, the newest entries stay in the log for what follows.
    cluster.indexer(0).kill().await;
    load.until_all_are_served().await;
    load.is_over.set(true);
}

#[tokio::test]
#[ignore = "needs a second build; `scripts/test upgrade` makes it"]
async fn a_cluster_is_upgraded_rolled_back_and_upgraded_again_without_a_failed_request() {
    let older = std::env::var("FRESHET_TEST_OLDER_BUILD").expect("the older build's path");
    let cluster = Cluster::start_build(&older, None, NODES, &[]).await;
    let nodes = cluster.clients().into_iter().map(RwLock::new).collect();
    let balancer = Balancer { nodes, turn: Cell::new(0) };
    let (rounds, has_times, is_over) = Default::default();
    let load = Load { balancer, rounds, has_times, is_over };
    let tenants = join_all((0..TENANTS).map(|number| load.tenant(number)));
    let (tables, ()) = tokio::join!(tenants, upgrade(&cluster, &load, &older));
    println!("{} writes were read back", load.rounds.iter().map(Cell::get).sum::<u64>());

    // Every tenant now has such a time, so the older build reads only the restored namespace.
    let summary = format!("0 damaged and {TENANTS} not");
    let unread = tool_of_build(&older, &cluster, "verify", "").await.failed(&summary);
    assert!(unread.stdout.contains("restored: sound"), "{unread:?}");
    assert!(unread.stdout.contains("written by a newer version"), "{unread:?}");
    let archive = Folder::new();
    let backup = format!("backup --to {}", archive.0.path().display());
    tool_of_build(&older, &cluster, &backup, "").await.failed("which this build lacks");
    tool(&cluster, "verify").await.ok();

    // Those entries are replayed from the bucket, and then indexed.
    cluster.node(NODES).set_binary(BINARY);
    cluster.restart_nodes(|node| node.wipe().unwrap()).await;
    let client = cluster.client(0);
    let check = async |table: &Table| {
        assert_whole(table, &table.query(&client, &whole_table()).await);
        table.until_indexed(&client).await;
        assert_whole(table, &table.query(&client, &whole_table()).await);
    };
    join_all(tables.iter().map(check)).await;
}

#[tokio::test]
async fn a_new_cluster_has_every_feature_on() {
    let cluster = Cluster::start(1, &[]).await;
    let listed = tool(&cluster, "features").await.ok().stdout;
    assert!(listed.contains(&format!("{NEWEST}: on")) && !listed.contains(": off"), "{listed}");
    tool(&cluster, "features --enable teleport").await.failed("no feature `teleport`");
}
