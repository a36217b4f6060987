//! The dashboard and the alert rules name only metrics that a real cluster moves.

use std::collections::BTreeSet;

use freshet_local::{Client, Faults, Latency, Profile};
use futures::future::join_all;

use crate::fixture::{Cluster, Folder, pause, until_true};
use crate::table::{Table, page_from};

const ALERTS: &str = include_str!("../../../../deploy/helm/monitoring/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../deploy/helm/monitoring/dashboard.json");
/// Provoking this takes a saturated node. It shares its code with the other statuses.
const UNPROVOKED: [&str; 1] = [r#"status="429""#];

/// A metric's name, and those of its labels that are given exact values.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Series {
    name: String,
    labels: BTreeSet<String>,
}

impl Series {
    /// The one that `text` starts with.
    fn parse(text: &str) -> Self {
        let end = text.find(|it: char| it != '_' && !it.is_ascii_alphanumeric()).unwrap();
        let labels = text[end..].strip_prefix('{').map_or("", |it| it.split('}').next().unwrap());
        let is_exact = |label: &&str| label.contains("=\"") && !label.contains('$');
        let labels = labels.split(',').filter(is_exact).filter(|it| !UNPROVOKED.contains(it));
        Self { name: text[..end].into(), labels: labels.map(Into::into).collect() }
    }
}

/// The series that are named, and have not been seen above zero.
struct Unseen(BTreeSet<Series>);

impl Unseen {
    fn all() -> Self {
        let text = [ALERTS, &DASHBOARD.replace("\\\"", "\"")].concat();
        let named = text.match_indices("freshet_").map(|(at, _)| Series::parse(&text[at..]));
        // No member exports those of a following backup, which `backup_following` holds to the alerts.
        Self(named.filter(|it| !it.name.starts_with("freshet_backup_")).collect())
    }

    async fn scrape(&mut self, cluster: &Cluster) {
        for process in cluster.nodes().into_iter().chain(cluster.indexers()) {
            let key = format!("Bearer {}", cluster.api_key());
            let client = Client::new(&process.url()).with_header("authorization", &key);
            let Ok(reply) = client.get("/metrics").await else { continue };
            for line in String::from_utf8_lossy(&reply.body).lines() {
                if line.starts_with("freshet_") && !line.ends_with(" 0") {
                    let seen = Series::parse(line);
                    let is_taken =
                        |it: &String| it.starts_with("job=") || it.starts_with("instance=");
                    assert!(!seen.labels.iter().any(is_taken), "Prometheus sets a label of {line}");
                    self.0.retain(|it| it.name != seen.name || !it.labels.is_subset(&seen.labels));
                }
            }
        }
    }

    /// Repeats `provoke` until every series of the metric has been seen.
    async fn provoke(&mut self, cluster: &Cluster, name: &str, provoke: impl AsyncFn()) {
        until_true(name, async || {
            provoke().await;
            self.scrape(cluster).await;
            self.0.iter().all(|series| series.name != name)
        })
        .await;
    }
}

/// In a namespace of its own, because a follower would hide the damage that comes later.
async fn provoke_replicas(cluster: &Cluster, unseen: &mut Unseen) {
    let mut table = Table::new("followed", 64);
    table.upsert(&cluster.client(0), 0..200, 1).await;
    let cast = cluster.cast(&table.name).await;
    let (client, pinning) = (&cast.through_other, r#"{"pinning": {"replicas": 2}}"#);
    client.send("PATCH", "/v1/namespaces/followed/metadata", pinning).await.unwrap().ok().unwrap();
    unseen.provoke(cluster, "freshet_followed_namespaces", async || {}).await;

    let query = async || drop(client.query(&table.name, &page_from(0)).await);
    unseen.provoke(cluster, "freshet_follower_queries_total", query).await;
    let crowd = async || drop(join_all((0..64).map(|_| query())).await);
    unseen.provoke(cluster, "freshet_search_delay_seconds", crowd).await;
    let stall = async || {
        cast.owner.pause();
        tokio::join!(query(), async {
            pause(200).await;
            cast.owner.resume();
        });
    };
    unseen.provoke(cluster, "freshet_hedged_queries_total", stall).await;
}

/// Kills the indexer whenever it is likely to have a job, which cannot end while its uploads hang.
async fn provoke_lost_jobs(cluster: &Cluster, unseen: &mut Unseen) {
    let (indexer, latency) = (cluster.indexer(0), Some(Latency::between(60_000, 60_000)));
    let hanging = Profile { key_contains: "/doomed/".into(), latency, ..Profile::default() };
    let clients = [(indexer.name().to_owned(), hanging)].into();
    cluster.set_faults(&Faults { clients, ..Faults::default() }).await.unwrap();
    Table::new("doomed", 64).upsert(&cluster.client(0), 0..200, 1).await;
    let kill = async || {
        pause(2000).await;
        indexer.restart().await.unwrap();
    };
    unseen.provoke(cluster, "freshet_set_aside_total", kill).await;
    cluster.client(0).delete("doomed").await.unwrap();
    cluster.set_faults(&Faults::default()).await.unwrap();
}

#[tokio::test]
async fn every_metric_in_the_dashboard_and_the_alerts_moves_in_a_troubled_cluster() {
    let folder = Folder::new();
    let key_file = folder.0.path().join("keys.toml");
    std::fs::write(&key_file, "").unwrap();
    let keys_flag = format!("--keys-file={}", key_file.display());
    // With no sponsors, every query waits for a proof.
    let flags = ["--backlog-limit=100000", "--cache-disk=64MiB", "--sponsors=0", &keys_flag];
    let cluster = Cluster::start(2, &flags).await;
    let (mut unseen, mut table) = (Unseen::all(), Table::new("watched", 64));
    assert!(unseen.0.len() > 20, "{:?}", unseen.0);
    table.upsert(&cluster.client(0), 0..200, 1).await;
    table.until_indexed(&cluster.client(0)).await;
    table.check(&cluster.client(0)).await;
    unseen.provoke(&cluster, "freshet_cache_disk_written_bytes_total", async || {}).await;
    provoke_replicas(&cluster, &mut unseen).await;
    provoke_lost_jobs(&cluster, &mut unseen).await;

    std::fs::write(&key_file, "[[key]]").unwrap();
    unseen.provoke(&cluster, "freshet_key_file_problems", async || {}).await;
    std::fs::write(&key_file, "").unwrap();

    cluster.indexer(0).kill().await;
    let cast = cluster.cast(&table.name).await;
    let client = &cast.through_other;
    let write = async || drop(client.write(&table.name, &table.batch(0..200, 2)).await);
    unseen.provoke(&cluster, "freshet_backlog_refusals_total", write).await;
    unseen.provoke(&cluster, "freshet_backlog_bytes", async || {}).await;

    // The successor finds the segments gone, and the old owner returns with an unusable disk.
    cast.owner.kill().await;
    for key in cluster.objects("namespaces/watched/segments/").await.unwrap().keys() {
        cluster.control().send("DELETE", &format!("/_control/objects/{key}"), "").await.unwrap();
    }
    cast.owner.wipe().unwrap();
    std::fs::write(cast.owner.directory(), "a file, where a folder should be").unwrap();
    cast.owner.start().await.unwrap();
    let query = async || drop(client.query(&table.name, &page_from(0)).await);
    unseen.provoke(&cluster, "freshet_damaged_namespaces_total", query).await;
    query().await;

    cluster.control().send("DELETE", "/_control/objects/freshet/roster", "").await.unwrap();
    unseen.provoke(&cluster, "freshet_roster_distrusted_total", async || {}).await;
    let names: Vec<_> = cluster.nodes().iter().map(|node| node.name().to_owned()).collect();
    let names: Vec<_> = names.iter().map(String::as_str).collect();
    cluster.set_faults(&Faults::cut(&names)).await.unwrap();
    unseen.provoke(&cluster, "freshet_bucket_calls_failed_total", async || {}).await;
    unseen.provoke(&cluster, "freshet_bucket_outage", async || {}).await;
    let list = async || drop(client.get("/v1/namespaces").await);
    unseen.provoke(&cluster, "freshet_requests_total", list).await;

    let (sponsored, _) = crate::fencing::replaced_without_evidence().await;
    unseen.provoke(&sponsored, "freshet_unfenced_nodes", async || {}).await;
    assert_eq!(unseen.0, BTreeSet::new());
}
