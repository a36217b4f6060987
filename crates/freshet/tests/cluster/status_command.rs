//! `freshet status`.

use serde_json::Value;

use crate::fixture::Cluster;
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
