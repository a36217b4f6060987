//! `freshet status`, and the probes that it agrees with.

use freshet_local::{EVERYONE, Faults};
use serde_json::Value;

use crate::fixture::{Cluster, gauge, until_true};
use crate::table::Table;
use crate::tool::tool;

#[tokio::test]
async fn status_shows_the_nodes_and_who_owns_what() {
    let cluster = Cluster::start(2, &[]).await;
    let (mut large, mut small) = (Table::new("large", 8), Table::new("small", 8));
    let client = cluster.client(0);
    tokio::join!(large.upsert(&client, 0..1200, 1), small.upsert(&client, 0..3, 1));
    tokio::join!(large.until_indexed(&client), small.until_indexed(&client));
    let owner = cluster.cast("large").await.owner;

    let report = tool(&cluster, "status --namespaces 1").await.ok().stdout;
    let lines: Vec<Vec<_>> = report.lines().map(|line| line.split_whitespace().collect()).collect();
    let shows = |words: &[&str]| lines.iter().any(|line| line.starts_with(words));
    assert!(
        cluster.nodes().iter().all(|node| shows(&[node.name(), &node.url(), "ready"])),
        "{report}"
    );
    assert!(shows(&["indexer-0"]) && shows(&["large", owner.name(), "1,200"]), "{report}");
    assert!(!shows(&["small"]) && shows(&["1", "of", "2"]), "{report}");

    let whole: Value = tool(&cluster, "status --json").await.ok().stdout.parse().unwrap();
    assert_eq!(whole["namespaces"].as_array().unwrap().len(), 2);
    tool(&cluster, "status --api-key wrong").await.failed("HTTP 401");
    cluster.node(0).kill().await;
    tool(&cluster, "status").await.failed("cannot reach");
}

#[tokio::test]
async fn in_an_outage_a_node_that_can_answer_stays_ready_and_status_fails_all_the_same() {
    let cluster = Cluster::start(1, &["--sponsors=3"]).await;
    let client = cluster.client(0);
    let has_sponsor = async || gauge(&client, "freshet_sponsors ").await == Some(1.0);
    until_true("it has a sponsor", has_sponsor).await;
    cluster.set_faults(&Faults::cut(&[EVERYONE])).await.unwrap();
    assert_eq!(client.metadata("any").await.unwrap().status, 503);
    until_true("it is ready", async || client.get("/readyz").await.unwrap().status == 200).await;
    tool(&cluster, "status").await.failed("1 of 1 nodes cannot reach the bucket");
}

#[tokio::test]
async fn in_an_outage_of_the_bucket_a_node_is_live_but_not_ready_and_status_fails() {
    let cluster = Cluster::start(1, &["--sponsors=0"]).await;
    let client = cluster.client(0);
    let probe = async |path| client.get(path).await.unwrap().status;
    cluster.set_faults(&Faults::cut(&[EVERYONE])).await.unwrap();
    until_true("it is not ready", async || probe("/readyz").await == 503).await;
    // A request that is refused shows that the node has taken the silence for an outage.
    assert_eq!(client.metadata("any").await.unwrap().status, 503);
    assert_eq!([probe("/livez").await, probe("/readyz").await], [200, 503]);
    tool(&cluster, "status").await.failed("1 of 1 nodes are not ready");

    cluster.set_faults(&Faults::default()).await.unwrap();
    until_true("it is ready again", async || probe("/readyz").await == 200).await;
}

#[tokio::test]
async fn status_fails_if_a_node_is_silent() {
    let cluster = Cluster::start(2, &[]).await;
    until_true("both are ready", async || tool(&cluster, "status").await.succeeded).await;
    // Without the bucket nobody can evict it, however slowly this test runs.
    cluster.set_faults(&Faults::cut(&[EVERYONE])).await.unwrap();
    cluster.node(1).pause();
    let report = tool(&cluster, "status").await.failed("nodes are not ready").stdout;
    let line = report.lines().find(|line| line.starts_with(cluster.node(1).name()));
    assert!(line.is_some_and(|line| line.contains("silent")), "{report}");
}
