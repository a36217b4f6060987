//! Followers on real processes: they see every change at once, and answer while the owner cannot.

use freshet_local::{Client, KeyKind};
use futures::future::join_all;
use serde_json::json;

use crate::fixture::{Cluster, pause, until_true};
use crate::table::Table;

/// Three nodes that all have a ready replica of a table.
async fn followed(flags: &[&str]) -> (Cluster, Table) {
    let (cluster, mut table) = (Cluster::start(3, flags).await, Table::new("followed", 8));
    let client = cluster.client(0);
    table.upsert(&client, 0..500, 1).await;
    let pinning = json!({"pinning": {"replicas": 3}}).to_string();
    let path = format!("/v1/namespaces/{}/metadata", table.name);
    client.send("PATCH", &path, pinning).await.unwrap().ok().unwrap();
    until_true("all three replicas are ready", async || {
        table.metadata(&client).await["pinning"]["status"]["ready_replicas"] == 3
    })
    .await;
    (cluster, table)
}

/// How many queries the node behind `client` has answered as a follower, by this kind of `proof`.
async fn answered(client: &Client, proof: &str) -> u64 {
    let wanted = ["freshet_follower_queries_total{", "\"answered\"", &format!("\"{proof}\"")];
    counter(client, &wanted).await
}

/// The value of the metric whose line has all the `wanted` parts.
async fn counter(client: &Client, wanted: &[&str]) -> u64 {
    let page = client.get("/metrics").await.unwrap().body;
    let mut lines = str::from_utf8(&page).unwrap().lines();
    let line = lines.find(|line| wanted.iter().all(|part| line.contains(part)));
    line.map_or(0, |line| line.rsplit(' ').next().unwrap().parse().unwrap())
}

#[tokio::test]
async fn followers_see_each_change_at_once_while_it_is_indexed_and_collected() {
    let (cluster, mut table) = followed(&["--grace=500"]).await;
    let clients = cluster.clients();
    for round in 0..12 {
        let writer = &clients[round as usize % 3];
        table.upsert(writer, round * 40..round * 40 + 100, 2 + round).await;
        table.delete(writer, round * 7..round * 7 + 5).await;
        join_all(clients.iter().map(|client| table.check(client))).await;
        if round % 4 == 3 {
            table.until_indexed(writer).await;
        }
    }
    let counts = join_all(clients.iter().map(|client| answered(client, "owner"))).await;
    assert!(counts.iter().filter(|count| **count > 0).count() >= 2, "{counts:?}");
    table.delete_namespace(&clients[0]).await;
    for client in &clients {
        assert_eq!(client.query(&table.name, &json!({"top_k": 1})).await.unwrap().status, 404);
    }
}

#[tokio::test]
async fn warm_queries_on_followers_make_no_bucket_request_unless_they_probe() {
    let (cluster, table) = followed(&["--lease=10000", "--grace=500"]).await;
    let clients = cluster.clients();
    table.until_indexed(&clients[0]).await;
    let total = async |wanted: &[&str]| -> u64 {
        join_all(clients.iter().map(|client| counter(client, wanted))).await.iter().sum()
    };
    let probes = async || total(&["freshet_follower_probes_total "]).await;
    let confirmed =
        async || total(&["freshet_follower_queries_total{", "\"owner\"", "\"answered\""]).await;
    let requests = async || {
        let all = cluster.stats().await.unwrap().all;
        all.total.requests() - all.of(KeyKind::Roster).requests()
    };
    // A busy machine can make the owner slow, and a follower then probes. Such a round shows nothing.
    until_true("a quiet cluster answers a round of queries with no probe", async || {
        join_all(clients.iter().map(|client| table.check(client))).await;
        let (requests_before, probes_before) = (requests().await, probes().await);
        pause(3000).await;
        if requests().await != requests_before {
            return false;
        }
        let confirmed_before = confirmed().await;
        for index in 0..90 {
            let query = json!({"rank_by": ["vector", "ANN", table.vector(index, 1)], "top_k": 10,
                "filters": ["group", "Lte", index % 10], "include_attributes": true});
            table.query(&clients[index as usize % 3], &query).await;
        }
        let requests_after = requests().await;
        if probes().await != probes_before {
            return false;
        }
        assert_eq!(requests_after, requests_before);
        assert!(confirmed().await > confirmed_before, "no follower answered");
        true
    })
    .await;
}

async fn a_follower_answers_while_the_owner_is_paused(flags: &[&str]) {
    let (cluster, mut table) = followed(flags).await;
    let cast = cluster.cast(&table.name).await;
    table.upsert(&cast.through_owner, 400..600, 2).await;
    // Once it has answered by asking, it knows that this write was applied.
    let before = answered(&cast.through_other, "owner").await;
    until_true("the follower answers", async || {
        table.check(&cast.through_other).await;
        answered(&cast.through_other, "owner").await > before
    })
    .await;
    let before = answered(&cast.through_other, "probe").await;
    cast.owner.pause();
    table.check(&cast.through_other).await;
    assert!(answered(&cast.through_other, "probe").await > before);

    table.upsert(&cast.through_other, 0..50, 3).await;
    cast.owner.resume();
    join_all(cluster.clients().iter().map(|client| table.check(client))).await;
}

#[tokio::test]
async fn a_follower_answers_while_the_owner_is_paused_under_a_lease() {
    a_follower_answers_while_the_owner_is_paused(&[]).await;
}

#[tokio::test]
async fn a_follower_answers_while_the_owner_is_paused_without_a_lease() {
    a_follower_answers_while_the_owner_is_paused(&["--lease=0"]).await;
}
