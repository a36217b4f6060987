//! Owners that die, pause or lose the bucket are replaced, and never heard from again as owners.

use freshet_local::{Client, EVERYONE, Faults};
use futures::future::join_all;
use serde_json::json;

use crate::fixture::{Cluster, gauge, pause, settled, until_true};
use crate::table::{Table, page_from, versions};

#[derive(Clone, Copy)]
enum Absence {
    Paused,
    CutOff,
}

/// The old owner holds requests that were sent after its successor's writes were acknowledged.
/// With `collected`, it comes back only once the successor has indexed and deleted the log.
async fn a_superseded_owner_is_harmless(absence: Absence, sponsors: &str, collected: bool) {
    let cluster = Cluster::start(3, &[sponsors, "--grace=500"]).await;
    let mut table = Table::new("contested", 8);
    table.upsert(&cluster.client(0), 0..200, 1).await;
    let cast = cluster.cast(&table.name).await;
    table.check(&cast.through_owner).await;
    match absence {
        Absence::Paused => cast.owner.pause(),
        Absence::CutOff => cluster.set_faults(&Faults::cut(&[cast.owner.name()])).await.unwrap(),
    }
    let racing = send_once(&cast.through_owner, &table, 1000);
    table.upsert(&cast.through_other, 100..300, 2).await;
    table.delete(&cast.through_other, 0..50).await;
    if collected {
        table.until_indexed(&cast.through_other).await;
        let log = async || cluster.objects("namespaces/contested/log/").await.unwrap();
        until_true("only seals are left", async || log().await.values().all(|&bytes| bytes < 200))
            .await;
    }

    let late = send_once(&cast.through_owner, &table, 1001);
    let queries = (0..20).map(async |turn| {
        pause(turn * 50).await;
        cast.through_owner.query(&table.name, &page_from(0)).await
    });
    let comeback = async {
        pause(300).await;
        cast.owner.resume();
        cluster.set_faults(&Faults::default()).await.unwrap();
    };
    for reply in tokio::join!(join_all(queries), comeback).0.into_iter().flatten() {
        if reply.status != 503 {
            let mut found = versions(&reply.ok().unwrap());
            found.retain(|&id, _| id < 1000);
            table.assert_rows(&found);
        }
    }
    for (id, sent) in [(1000, racing), (1001, late)] {
        if sent.await.unwrap() || table.export(&cast.through_other).await.contains_key(&id) {
            table.expect([id], 1);
        }
    }
    table.check(&cast.through_owner).await;
    cluster.restart_nodes(|node| node.wipe().unwrap()).await;
    table.check(&cast.through_other).await;
}

/// Sends one row in the background; tells whether it was acknowledged.
fn send_once(client: &Client, table: &Table, id: u64) -> tokio::task::JoinHandle<bool> {
    let (client, name, body) = (client.clone(), table.name.clone(), table.batch([id], 1));
    tokio::spawn(
        async move { client.write(&name, &body).await.is_ok_and(|reply| reply.status == 200) },
    )
}

#[tokio::test]
async fn a_paused_owner_is_harmless_when_it_wakes_at_once() {
    a_superseded_owner_is_harmless(Absence::Paused, "--sponsors=3", false).await;
}

#[tokio::test]
async fn a_paused_owner_is_harmless_when_it_wakes_after_collection() {
    a_superseded_owner_is_harmless(Absence::Paused, "--sponsors=3", true).await;
}

#[tokio::test]
async fn a_paused_owner_is_harmless_without_sponsors() {
    a_superseded_owner_is_harmless(Absence::Paused, "--sponsors=0", false).await;
}

#[tokio::test]
async fn a_cut_off_owner_is_harmless_when_it_returns_at_once() {
    a_superseded_owner_is_harmless(Absence::CutOff, "--sponsors=3", false).await;
}

#[tokio::test]
async fn a_cut_off_owner_is_harmless_when_it_returns_after_collection() {
    a_superseded_owner_is_harmless(Absence::CutOff, "--sponsors=3", true).await;
}

#[tokio::test]
async fn a_cut_off_owner_is_harmless_without_sponsors() {
    a_superseded_owner_is_harmless(Absence::CutOff, "--sponsors=0", false).await;
}

/// Enough namespaces that every node is likely to own some.
async fn many_tables(client: &Client) -> Vec<Table> {
    let mut tables: Vec<_> =
        (0..12).map(|index| Table::new(&format!("table-{index}"), 4)).collect();
    join_all(tables.iter_mut().map(|table| table.upsert(client, 0..20, 1))).await;
    tables
}

async fn check_and_change(tables: &mut [Table], client: &Client, version: u64) {
    let each = async |table: &mut Table| {
        table.check(client).await;
        table.upsert(client, version * 5..version * 5 + 20, version).await;
    };
    join_all(tables.iter_mut().map(each)).await;
}

#[tokio::test]
async fn a_lone_survivor_takes_over_and_then_a_stranger_does() {
    let cluster = Cluster::start(3, &[]).await;
    let mut tables = many_tables(&cluster.client(0)).await;
    for doomed in [cluster.node(0), cluster.node(1), cluster.indexer(0)] {
        doomed.kill().await;
    }
    check_and_change(&mut tables, &cluster.client(2), 2).await;
    cluster.node(2).kill().await;
    cluster.add_node(&[]).await.unwrap();
    for version in [3, 4] {
        check_and_change(&mut tables, &cluster.client(3), version).await;
    }
}

#[tokio::test]
async fn namespaces_follow_a_join_and_an_orderly_stop() {
    let cluster = Cluster::start(2, &[]).await;
    let mut tables = many_tables(&cluster.client(0)).await;
    cluster.add_node(&[]).await.unwrap();
    let client = cluster.client(2);
    for leaver in 0..2 {
        let node = cluster.node(leaver);
        tokio::join!(node.terminate(), check_and_change(&mut tables, &client, 2 + leaver as u64));
    }
    check_and_change(&mut tables, &client, 4).await;
}

#[tokio::test]
async fn without_the_bucket_or_sponsors_nodes_refuse_and_then_recover() {
    let cluster = Cluster::start(2, &["--sponsors=0"]).await;
    let (clients, mut table) = (cluster.clients(), Table::new("outage", 8));
    table.upsert(&clients[0], 0..100, 1).await;
    cluster.set_faults(&Faults::cut(&[EVERYONE])).await.unwrap();
    pause(1500).await;
    let query = page_from(0);
    for reply in join_all(clients.iter().map(|client| client.query(&table.name, &query))).await {
        let reply = reply.unwrap();
        assert!(reply.status == 503 && reply.headers.contains_key("retry-after"), "{reply:?}");
    }
    cluster.set_faults(&Faults::default()).await.unwrap();
    table.upsert(&clients[1], 50..150, 2).await;
    table.check(&clients[0]).await;
}

#[tokio::test]
async fn without_the_bucket_warm_queries_are_answered_and_writes_are_refused() {
    let cluster = Cluster::start(2, &["--sponsors=3"]).await;
    let (clients, mut table) = (cluster.clients(), Table::new("outage", 8));
    table.upsert(&clients[0], 0..100, 1).await;
    for client in &clients {
        until_true("it has sponsors", async || {
            gauge(client, "freshet_sponsors ").await == Some(2.0)
        })
        .await;
        table.check(client).await;
    }
    cluster.set_faults(&Faults::cut(&[EVERYONE])).await.unwrap();
    for client in &clients {
        let is_noticed = async || gauge(client, "freshet_bucket_outage ").await == Some(1.0);
        until_true("the outage is noticed", is_noticed).await;
        let reply = client.write(&table.name, &table.batch(0..100, 2)).await.unwrap();
        assert!(reply.status == 503 && reply.headers.contains_key("retry-after"), "{reply:?}");
        table.check(client).await;
    }
    cluster.set_faults(&Faults::default()).await.unwrap();
    table.upsert(&clients[1], 50..150, 2).await;
    table.check(&clients[0]).await;
}

#[tokio::test]
async fn an_idempotency_key_is_remembered_across_takeovers() {
    let cluster = Cluster::start(3, &["--grace=500"]).await;
    let mut table = Table::new("once", 8);
    let original = table.batch(0..10, 1);
    let resend = async |client: &Client| {
        let client = client.clone().with_header("idempotency-key", "the-same");
        let reply = settled(async || client.write("once", &original).await).await;
        assert_eq!(reply.ok().unwrap()["rows_affected"], json!(10));
    };
    cluster.indexer(0).kill().await;
    resend(&cluster.client(0)).await;
    table.expect(0..10, 1);
    table.delete(&cluster.client(1), 0..5).await;
    // The key is first found in the log, and then in whatever outlives the log.
    for _ in ["replayed", "indexed"] {
        let cast = cluster.cast(&table.name).await;
        cast.owner.kill().await;
        resend(&cast.through_other).await;
        table.check(&cast.through_other).await;
        cluster.start_all().await.unwrap();
        table.until_indexed(&cast.through_other).await;
    }
}
