//! A healthy cluster: every node sees every write at once, without asking the bucket.

use std::time::Instant;

use freshet_local::{Faults, KeyKind, Profile, Stats};
use futures::future::join_all;
use serde_json::json;

use crate::fixture::{Cluster, pause, settled, until_true};
use crate::table::Table;

async fn each_change_is_seen_at_once_through_every_node(flags: &[&str]) {
    let cluster = Cluster::start(3, flags).await;
    let (clients, mut table) = (cluster.clients(), Table::new("fresh", 8));
    let check =
        async |table: &Table| join_all(clients.iter().map(|client| table.check(client))).await;
    for (round, writer) in (0..).zip(&clients) {
        let first = round * 100;
        table.upsert(writer, first..first + 100, 1).await;
        check(&table).await;
        table.upsert(writer, 20..first + 50, 2 + round).await;
        check(&table).await;
        table.delete(writer, first / 2..first / 2 + 30).await;
        check(&table).await;
        table.write(writer, &json!({"patch_rows": [{"id": first + 99, "note": round}]})).await;
        let patched = json!({"filters": ["note", "Eq", round], "top_k": 5});
        for reader in &clients {
            assert_eq!(table.query(reader, &patched).await["rows"], json!([{"id": first + 99}]));
        }
    }
    table.until_indexed(&clients[0]).await;
    check(&table).await;
}

#[tokio::test]
async fn each_change_is_seen_at_once_with_sponsors() {
    each_change_is_seen_at_once_through_every_node(&["--sponsors=3"]).await;
}

#[tokio::test]
async fn each_change_is_seen_at_once_without_sponsors() {
    each_change_is_seen_at_once_through_every_node(&["--sponsors=0"]).await;
}

/// Only a read that was sent after the query came is safe whatever the node's clock has done.
#[tokio::test]
async fn without_sponsors_each_query_waits_for_a_new_read_of_the_roster() {
    let cluster = Cluster::start(1, &["--sponsors=0"]).await;
    let (client, mut table) = (cluster.client(0), Table::new("default", 8));
    table.upsert(&client, 0..3, 1).await;
    let proof_waits = async || {
        let metrics = client.get("/metrics").await.unwrap().body;
        let metrics = String::from_utf8(metrics.to_vec()).unwrap();
        let count = metrics.lines().find_map(|it| it.strip_prefix("freshet_proof_waits_total "));
        count.map_or(0, |count| count.parse::<u64>().unwrap())
    };
    let before = proof_waits().await;
    for _ in 0..20 {
        table.query(&client, &json!({"top_k": 3})).await;
    }
    assert!(proof_waits().await >= before + 20);
}

/// Roster reads and pulses are left out: they go on at a fixed rate for each node, whatever it serves.
fn namespace_requests(stats: &Stats) -> u64 {
    stats.all.total.requests()
        - stats.all.of(KeyKind::Roster).requests()
        - stats.all.of(KeyKind::Pulses).put
}

#[tokio::test]
async fn warm_queries_and_idle_namespaces_make_no_bucket_request() {
    let cluster = Cluster::start(2, &["--grace=500"]).await;
    let (clients, mut table) = (cluster.clients(), Table::new("warm", 16));
    table.upsert(&clients[0], 0..5000, 1).await;
    table.until_indexed(&clients[0]).await;
    until_true("the indexed log is collected", async || {
        cluster.objects("namespaces/warm/log/").await.unwrap().values().sum::<u64>() < 1000
    })
    .await;
    table.check(&clients[0]).await;
    // On a slow machine, the queries below would last long enough to prompt that.
    until_true("the other node has fetched its standby copy", async || {
        table.query(&clients[0], &json!({"rank_by": ["id", "asc"], "top_k": 1})).await;
        let stats = cluster.stats().await.unwrap();
        cluster.nodes().iter().all(|it| stats.by_client[it.name()].of(KeyKind::Segments).get > 0)
    })
    .await;
    let requests = async || {
        let stats = cluster.stats().await.unwrap();
        cluster.traffic("warm").await.unwrap().total.requests()
            + stats.all.of(KeyKind::Heads).requests()
    };
    until_true("the idle namespace costs nothing for three seconds", async || {
        let before = requests().await;
        pause(3000).await;
        requests().await == before
    })
    .await;

    let (start, before) = (Instant::now(), cluster.stats().await.unwrap());
    let mut hurried_reads = 0;
    for index in 0..300 {
        let query = json!({"rank_by": ["vector", "ANN", table.vector(index, 2)], "top_k": 10,
            "filters": ["group", "Lte", index % 10], "include_attributes": true});
        let sent = Instant::now();
        table.query(&clients[index as usize % 2], &query).await;
        // A roll call that is 25 ms late has the roster and its floor read, and again every 10 ms.
        hurried_reads +=
            sent.elapsed().as_millis().checked_sub(25).map_or(0, |ms| 2 * (1 + ms / 10));
    }
    let after = cluster.stats().await.unwrap();
    assert_eq!(namespace_requests(&after), namespace_requests(&before), "{before:?}\n{after:?}");
    let roster_reads = after.all.total.get - before.all.total.get;
    // Three processes read it five times a second, and the two nodes its floor. One read of each may have been on its way.
    let reads_every = |period_ms| 2 + start.elapsed().as_millis() / period_ms;
    let most = 3 * reads_every(200) + 2 * reads_every(600) + hurried_reads.min(300 / 5);
    assert!(u128::from(roster_reads) <= most, "{roster_reads} roster reads, and not {most}");
}

#[tokio::test]
async fn no_write_query_or_takeover_waits_for_a_listing() {
    let cluster = Cluster::start(2, &["--grace=600000"]).await;
    let mut table = Table::new("unlisted", 8);
    // With every listing taking hours, a request that waited for one would never be answered.
    let all = Profile { list_factor: Some(100_000), ..Default::default() };
    cluster.set_faults(&Faults { all, ..Default::default() }).await.unwrap();
    let start = Instant::now();
    table.upsert(&cluster.client(0), 0..100, 1).await;
    let cast = cluster.cast(&table.name).await;
    cast.owner.kill().await;
    for version in 2..6 {
        table.upsert(&cast.through_other, 50..150, version).await;
        table.check(&cast.through_other).await;
    }
    // Each claim makes one, which is sent again after five seconds without a reply.
    let listings = cluster.traffic(&table.name).await.unwrap().total.list;
    assert!(listings <= 2 + start.elapsed().as_secs() / 5, "{listings} listings");
}

#[tokio::test]
async fn concurrent_batches_share_log_entries() {
    let cluster = Cluster::start(2, &[]).await;
    let (clients, mut table) = (cluster.clients(), Table::new("busy", 8));
    table.upsert(&clients[0], 0..1, 1).await;
    let writer = async |writer: u64| {
        for id in writer * 10..writer * 10 + 10 {
            table.write(&clients[writer as usize % 2], &table.batch([id], 1)).await;
        }
    };
    join_all((0..200).map(writer)).await;
    table.expect(0..2000, 1);
    table.check(&clients[1]).await;
    let entries = cluster.traffic(&table.name).await.unwrap().of(KeyKind::Log).put;
    assert!(entries < 400, "{entries} log PUTs for 2,000 batches");
}

#[tokio::test]
async fn the_recall_endpoint_measures_the_index() {
    let cluster = Cluster::start(1, &[]).await;
    let (client, mut table) = (cluster.client(0), Table::new("recall", 24));
    for first in (0..30_000).step_by(10_000) {
        table.upsert(&client, first..first + 10_000, 1).await;
    }
    table.until_indexed(&client).await;
    let query = json!({"rank_by": ["vector", "ANN", table.vector(1, 1)], "top_k": 1});
    let reply = table.query(&client, &query).await;
    assert_eq!(reply["rows"][0]["id"], 1);
    assert_eq!(reply["performance"]["exhaustive_search_count"], 0);
    for request in [json!({"num": 100}), json!({"num": 100, "filters": ["group", "Lt", 3]})] {
        let path = "/v1/namespaces/recall/_debug/recall";
        let reply = settled(async || client.send("POST", path, request.to_string()).await).await;
        let figures = ["avg_recall", "avg_ann_count", "avg_exhaustive_count"];
        let [recall, found, exact] =
            figures.map(|name| reply.ok().unwrap()[name].as_f64().unwrap());
        assert!((0.9..=1.0).contains(&recall) && found == 10.0 && exact == 10.0, "{reply:?}");
    }
}

#[tokio::test]
async fn the_recall_endpoint_leaves_out_a_sampled_row_and_its_copies_but_nothing_for_a_query() {
    const COPIES: u64 = 12;
    let cluster = Cluster::start(1, &[]).await;
    let (client, table) = (cluster.client(0), Table::new("drafts", 24));
    // Of each document's copies, half are exact and half differ a little in one coordinate.
    let row = |id: u64| {
        let mut vector = table.vector(id / COPIES, 1);
        vector[0] += (id % 2 * (id % COPIES)) as f64 / 8.0;
        json!({"id": id, "vector": vector})
    };
    let rows = Vec::from_iter((0..500 * COPIES).map(row));
    table
        .write(&client, &json!({"distance_metric": "euclidean_squared", "upsert_rows": rows}))
        .await;
    table.until_indexed(&client).await;
    let measure = async |request: serde_json::Value| {
        let path = "/v1/namespaces/drafts/_debug/recall";
        settled(async || client.send("POST", path, request.to_string()).await).await.ok().unwrap()
    };

    let sampled = measure(json!({"num": 40, "include_ground_truth": true})).await;
    assert_eq!(sampled["ground_truth"].as_array().unwrap().len(), 40);
    for truth in sampled["ground_truth"].as_array().unwrap() {
        let nearest = truth["nearest_neighbors"].as_array().unwrap();
        // Copies are within 2 of each other, and other documents are hundreds away.
        assert!(nearest.len() == 10 && nearest[0]["$dist"].as_f64().unwrap() > 10.0, "{truth}");
    }
    assert!(sampled["avg_recall"].as_f64().unwrap() > 0.5, "both searches leave them out");

    let vector = table.vector(3, 1);
    let own = json!({"rank_by": ["vector", "ANN", vector], "include_ground_truth": true});
    let exact = json!({"rank_by": ["vector", "kNN", vector], "top_k": 10});
    let exact = table.query(&client, &exact).await;
    let expected = json!([{"query_vector": vector, "nearest_neighbors": exact["rows"]}]);
    assert_eq!(measure(own).await["ground_truth"], expected);
}
