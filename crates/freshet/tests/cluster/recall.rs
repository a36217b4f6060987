//! A namespace audits its own queries, and holds its target. The rows are noise, which no clustering
//! helps with.

use std::collections::BTreeSet;

use freshet_local::Client;
use serde_json::{Value, json};

use crate::fixture::{Cluster, gauge, until_true};
use crate::table::Table;

const ROWS: u64 = 20_000;
const TOP_K: usize = 10;
const MEASURED_QUERIES: u64 = 300;

/// The `number`th of an endless series of queries.
pub fn nearest(table: &Table, number: u64) -> Value {
    json!({"rank_by": ["vector", "ANN", table.vector(number, 0)], "top_k": TOP_K})
}

async fn noise(cluster: &Cluster) -> Table {
    let mut table = Table::new("noise", 64);
    table.upsert(&cluster.client(0), 0..ROWS, 1).await;
    table.until_indexed(&cluster.client(0)).await;
    table
}

async fn reported(table: &Table, client: &Client) -> Value {
    table.metadata(client).await["recall"]["vector"].take()
}

async fn query_until_audited(table: &Table, client: &Client, audits: u64) {
    let mut numbers = MEASURED_QUERIES..;
    until_true("enough queries are audited", async || {
        for number in numbers.by_ref().take(50) {
            table.query(client, &nearest(table, number)).await;
        }
        reported(table, client).await["audits"].as_u64().unwrap() >= audits
    })
    .await;
}

/// The mean recall of queries with their own `target`, if it is not null.
async fn true_recall(table: &Table, client: &Client, target: Value) -> f64 {
    let ids = async |query: &Value| -> BTreeSet<u64> {
        let reply = table.query(client, query).await;
        reply["rows"].as_array().unwrap().iter().map(|row| row["id"].as_u64().unwrap()).collect()
    };
    let mut found = 0;
    for number in 0..MEASURED_QUERIES {
        let (mut approximate, mut exact) = (nearest(table, number), nearest(table, number));
        (approximate["recall_target"], exact["rank_by"][1]) = (target.clone(), "kNN".into());
        found += ids(&approximate).await.intersection(&ids(&exact).await).count();
    }
    found as f64 / TOP_K as f64 / MEASURED_QUERIES as f64
}

/// Both gauges rest at 1 until there are enough audits, so it shows nothing that they are above zero.
async fn until_the_alerts_see(table: &Table, client: &Client, target: f64) {
    until_true("the gauges show the measured recall, and its margin", async || {
        let measured = reported(table, client).await["measured"].as_f64().unwrap();
        let shows = async |name, expected: f64| {
            gauge(client, name).await.is_some_and(|it| (it - expected).abs() < 0.002)
        };
        shows("freshet_lowest_recall", measured).await
            && shows("freshet_recall_margin", measured - target).await
    })
    .await;
}

#[tokio::test]
async fn a_namespace_reports_its_true_recall_and_holds_each_target() {
    let cluster = Cluster::start(1, &[]).await;
    let (table, client) = (noise(&cluster).await, &cluster.client(0));
    let unaudited = json!({"target": 0.95, "measured": null, "audits": 0});
    assert_eq!(reported(&table, client).await, unaudited);

    query_until_audited(&table, client, 200).await;
    let usual = true_recall(&table, client, Value::Null).await;
    let measured = reported(&table, client).await["measured"].as_f64().unwrap();
    assert!(usual >= 0.98 && (measured - usual).abs() <= 0.03, "{usual}, reported as {measured}");
    // A namespace that has had no audit must not hide it.
    Table::new("unaudited", 4).upsert(client, [0], 1).await;
    until_the_alerts_see(&table, client, 0.95).await;

    let low = true_recall(&table, client, json!(0.9)).await;
    assert!(low >= 0.9, "{low}");
    let schema = json!({"vector": {"ann": {"recall_target": 0.99}}});
    table.write(client, &json!({"schema": schema})).await;
    assert_eq!(reported(&table, client).await["target"], 0.99);
    let high = true_recall(&table, client, Value::Null).await;
    assert!(high >= 0.99, "{high}, and {low} for the lowest target");
    until_the_alerts_see(&table, client, 0.99).await;
}

#[tokio::test]
async fn a_query_with_a_cluster_share_gets_a_full_answer_and_is_audited_apart() {
    let cluster = Cluster::start(1, &[]).await;
    let (table, client) = (noise(&cluster).await, &cluster.client(0));
    let mut numbers = 0..;
    until_true("enough queries are audited", async || {
        for number in numbers.by_ref().take(50) {
            let mut query = nearest(&table, number);
            query["cluster_share"] = 0.01.into();
            assert_eq!(table.query(client, &query).await["rows"].as_array().unwrap().len(), TOP_K);
        }
        reported(&table, client).await["with_cluster_share"]["audits"].as_u64() >= Some(10)
    })
    .await;
    // Noise has no clusters to speak of, so the nearest have few of the nearest rows.
    let recall = reported(&table, client).await;
    assert!(recall["with_cluster_share"]["measured"].as_f64().unwrap() < 0.9, "{recall}");
    assert_eq!((&recall["measured"], &recall["audits"]), (&Value::Null, &json!(0)));
}

#[tokio::test]
async fn evidence_does_not_outlive_the_rows() {
    let cluster = Cluster::start(1, &[]).await;
    let (mut table, client) = (noise(&cluster).await, &cluster.client(0));
    query_until_audited(&table, client, 10).await;
    table.delete_namespace(client).await;
    table.upsert(client, 0..10, 1).await;
    assert_eq!(reported(&table, client).await["audits"], 0);
}

/// The rows of many queries, which ask for `target`. One write made one segment, so no merge intervenes.
async fn pages(table: &Table, client: &Client, offset: usize, target: f64) -> Vec<Value> {
    let mut pages = Vec::new();
    for number in 0..MEASURED_QUERIES {
        let mut query = nearest(table, number);
        (query["offset"], query["recall_target"]) = (offset.into(), target.into());
        pages.push(table.query(client, &query).await["rows"].take());
    }
    pages
}

#[tokio::test]
async fn no_page_depends_on_its_target_on_audits_or_on_a_restart() {
    let cluster = Cluster::start(1, &[]).await;
    let (table, client) = (noise(&cluster).await, &cluster.client(0));
    let both = async |target| {
        [pages(&table, client, 0, target).await, pages(&table, client, TOP_K, target).await]
    };
    let first = both(0.9).await;
    query_until_audited(&table, client, 10).await;
    assert!(both(0.99).await == first, "the target or the audits changed a page");
    cluster.node(0).terminate().await;
    cluster.start_all().await.unwrap();
    assert!(both(0.95).await == first, "the restart changed a page");
}

#[tokio::test]
async fn a_namespace_that_is_not_cached_is_not_audited() {
    let cluster = Cluster::start(1, &["--cache-memory=1MiB", "--cache-disk=0"]).await;
    let (table, client) = (noise(&cluster).await, &cluster.client(0));
    for number in 0..10 {
        table.query(client, &nearest(&table, number)).await;
    }
    assert_eq!(reported(&table, client).await["audits"], 0);
}
