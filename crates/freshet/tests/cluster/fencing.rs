//! Nodes that are lost together with their sponsors, and each way in which their end becomes known.

use freshet_cluster::Roster;
use freshet_format::envelope;
use freshet_local::{Client, LocalCluster, Process};
use futures::future::join_all;
use serde_json::Value;

use crate::fixture::{Cast, Cluster, gauge, pause, until, until_true};
use crate::table::Table;
use crate::tool::tool;
use crate::verify::plant;

const ROSTER: &str = "freshet/roster";

/// Three nodes and an indexer, of which each node has the others as sponsors.
async fn sponsored(flag: &str) -> (Cluster, Table) {
    let (cluster, mut table) = (Cluster::start(3, &[flag]).await, Table::new("held", 8));
    table.upsert(&cluster.client(0), 0..50, 1).await;
    for client in cluster.clients() {
        let has_three = async || gauge(&client, "freshet_sponsors").await == Some(3.0);
        until_true("the node has sponsors", has_three).await;
    }
    (cluster, table)
}

/// Pauses every process but the node behind `through_other`.
async fn with_one_survivor(flag: &str) -> (Cluster, Table, Cast) {
    let (cluster, table) = sponsored(flag).await;
    let cast = cluster.cast(&table.name).await;
    let owner = cluster.nodes().iter().position(|it| it.name() == cast.owner.name()).unwrap();
    for process in [cluster.node(owner), cluster.node((owner + 2) % 3), cluster.indexer(0)] {
        process.pause();
    }
    (cluster, table, cast)
}

/// Gives the command that a refused write names.
async fn until_refused(client: &Client, table: &Table) -> String {
    until("a refusal names the command", async || {
        let reply = client.write(&table.name, &table.batch(0..50, 1)).await.ok()?;
        assert_eq!(reply.status, 503, "{reply:?}");
        let text = String::from_utf8_lossy(&reply.body);
        Some(text.split_once("`freshet ")?.1.split_once('`')?.0.to_owned())
    })
    .await
}

async fn kill_all(cluster: &LocalCluster) {
    let members = [cluster.nodes(), cluster.indexers()].concat();
    members.iter().for_each(|it| it.pause());
    join_all(members.iter().map(|it| it.kill())).await;
}

/// Kills every process as if with its container, so that the old process ids mean nothing.
pub async fn lose_containers(cluster: &LocalCluster) {
    kill_all(cluster).await;
    let stored = cluster.control().get(&format!("/_control/objects/{ROSTER}")).await.unwrap();
    let mut roster: Roster = envelope::decode(&stored.body).unwrap();
    for member in &mut roster.members {
        member.place = member.place.take().map(|it| it.replace("pid:[", "pid:[1"));
    }
    plant(cluster, ROSTER, Some(envelope::encode(&roster).to_vec())).await;
}

async fn replace_containers(cluster: &Cluster, meanwhile: impl Fn(&Process)) {
    lose_containers(cluster).await;
    cluster.restart_nodes(meanwhile).await;
}

/// Its earlier nodes all stay unfenced.
pub async fn replaced_without_evidence() -> (Cluster, Table) {
    let (cluster, table) = sponsored("--sponsors=3").await;
    replace_containers(&cluster, |node| node.wipe().unwrap()).await;
    (cluster, table)
}

async fn check_service(table: &mut Table, client: &Client) {
    table.check(client).await;
    table.upsert(client, 25..75, 2).await;
    table.check(client).await;
}

#[tokio::test]
async fn an_owner_that_is_paused_with_its_sponsors_holds_writes_up_until_it_is_fenced() {
    let (cluster, mut table, cast) = with_one_survivor("--exclusive-name").await;
    let (survivor, owner) = (&cast.through_other, cast.owner.name());
    let command = until_refused(survivor, &table).await;
    assert_eq!(command, format!("fence {owner}"));
    // Longer than evidence takes to count.
    pause(5000).await;
    until_refused(survivor, &table).await;

    let status = survivor.get("/admin/status").await.unwrap().ok().unwrap();
    let url = status["nodes"].as_array().unwrap().iter().find(|it| it["load"] != Value::Null);
    let status = format!("status --url {}", url.unwrap()["address"].as_str().unwrap());
    tool(&cluster, &status).await.failed(&format!("freshet {command}"));
    tool(&cluster, &format!("{command} nodde-1")).await.failed("nothing was changed");

    assert!(tool(&cluster, &command).await.ok().stdout.contains("is fenced"));
    check_service(&mut table, survivor).await;
    cluster.processes().iter().for_each(|it| it.resume());
    table.check(&cast.through_owner).await;
    until_true("all is well", async || tool(&cluster, &status).await.succeeded).await;
}

#[tokio::test]
async fn a_presumption_of_death_needs_no_operator() {
    let (cluster, mut table, cast) = with_one_survivor("--presume-dead-after=6s").await;
    check_service(&mut table, &cast.through_other).await;
    cluster.processes().iter().for_each(|it| it.resume());
    table.check(&cast.through_owner).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn the_kernel_shows_the_end_of_processes_whose_disks_were_wiped() {
    let (cluster, mut table) = sponsored("--sponsors=3").await;
    kill_all(&cluster).await;
    cluster.restart_nodes(|node| node.wipe().unwrap()).await;
    check_service(&mut table, &cluster.client(0)).await;
}

#[tokio::test]
async fn cache_folders_show_the_end_of_processes_in_other_containers() {
    let (cluster, mut table) = sponsored("--sponsors=3").await;
    replace_containers(&cluster, |_| {}).await;
    check_service(&mut table, &cluster.client(0)).await;
}

#[tokio::test]
async fn exclusive_names_show_the_end_of_processes_that_left_nothing_behind() {
    let (cluster, mut table) = sponsored("--exclusive-name").await;
    replace_containers(&cluster, |node| node.wipe().unwrap()).await;
    check_service(&mut table, &cluster.client(0)).await;
}

#[tokio::test]
async fn a_name_and_an_address_show_nothing_and_a_fence_spares_the_namesake() {
    let (cluster, mut table) = replaced_without_evidence().await;
    pause(5000).await;
    let client = cluster.client(0);
    tool(&cluster, &until_refused(&client, &table).await).await.ok();
    check_service(&mut table, &client).await;
    let status = client.get("/admin/status").await.unwrap().ok().unwrap();
    let counts = ["nodes", "unfenced"].map(|list| status[list].as_array().unwrap().len());
    assert_eq!(counts, [3, 2], "{status}");
}

#[tokio::test]
async fn a_bare_node_takes_sponsors_unless_it_is_told_not_to() {
    let cluster = Cluster::start(1, &[]).await;
    let bare = cluster.define_node(&[]).unwrap();
    bare.hide_variable("FRESHET_SPONSORS");
    bare.start().await.unwrap();
    cluster.add_node(&["--sponsors=0"]).await.unwrap();
    let sponsors = async |node| gauge(&cluster.client(node), "freshet_sponsors").await;
    until_true("it has sponsors", async || sponsors(1).await == Some(3.0)).await;
    assert_eq!(sponsors(2).await, Some(0.0));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_default_cluster_that_is_killed_and_restarted_in_place_comes_back_by_itself() {
    let (cluster, mut table) = (Cluster::start(3, &[]).await, Table::new("held", 8));
    for _ in 0..2 {
        for client in cluster.clients() {
            let has_some = async || gauge(&client, "freshet_sponsors").await >= Some(2.0);
            until_true("the node has sponsors", has_some).await;
        }
        table.upsert(&cluster.client(0), 0..50, 1).await;
        kill_all(&cluster).await;
        cluster.restart_nodes(|_| {}).await;
        check_service(&mut table, &cluster.client(1)).await;
    }
}

#[tokio::test]
async fn a_lease_is_refused_with_the_step_that_an_upgrade_needs() {
    let cluster = Cluster::start(1, &[]).await;
    for command in ["node --lease 1s", "node --lease=0", "indexer --lease 1s"] {
        tool(&cluster, command).await.failed("remove --lease, FRESHET_LEASE or `lease`");
    }
}

#[tokio::test]
async fn a_lone_node_with_an_exclusive_name_vouches_for_itself_and_is_replaced_by_its_namesake() {
    let (cluster, mut table) =
        (Cluster::start(1, &["--exclusive-name"]).await, Table::new("lone", 8));
    let client = cluster.client(0);
    table.upsert(&client, 0..50, 1).await;
    cluster.indexer(0).kill().await;
    until_true("it is its own sponsor", async || {
        let status = client.get("/admin/status").await.unwrap().ok().unwrap();
        status["nodes"][0]["sponsors"] == serde_json::json!([cluster.node(0).name()])
    })
    .await;
    until_true("a query waits for no read, and makes no call", async || {
        let counts = async || {
            let names = ["freshet_proof_waits_total", "freshet_sponsor_calls_total"];
            join_all(names.map(|name| gauge(&client, name))).await
        };
        let before = counts().await;
        table.check(&client).await;
        counts().await == before
    })
    .await;
    replace_containers(&cluster, |node| node.wipe().unwrap()).await;
    check_service(&mut table, &cluster.client(0)).await;
}
