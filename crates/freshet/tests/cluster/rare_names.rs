//! Recall does not depend on what a namespace was asked before, on its caches, or on the node's load.
//!
//! Each passage has a subject and names a party. Passages are clustered by subject, so the dozen that name
//! one party lie in unrelated clusters. A search that stops before the last cluster misses most of them.

use std::collections::BTreeSet;

use freshet_local::Client;
use futures::future::join_all;
use serde_json::{Value, json};

use crate::fixture::Cluster;
use crate::table::Table;

const ROWS: u64 = 30_000;
const DIMENSIONS: usize = 1024;
const SUBJECTS: u64 = 50;
const PARTIES: u64 = ROWS / 12 + 1;
const JUDGED_QUERIES: u64 = 40;
/// Holds the indexes, and not the rows.
const SMALL_CACHE: [&str; 2] = ["--cache-memory=16MiB", "--cache-disk=0"];

struct Matter(Table);

impl Matter {
    async fn write(client: &Client) -> Self {
        let matter = Self(Table::new("matter", DIMENSIONS));
        for first in (0..ROWS).step_by(5000) {
            let row = |id| json!({"id": id, "vector": matter.passage(id)});
            let rows = Vec::from_iter((first..first + 5000).map(row));
            let body = json!({"distance_metric": "cosine_distance", "upsert_rows": rows});
            matter.0.write(client, &body).await;
        }
        matter.0.until_indexed(client).await;
        matter
    }

    /// A subject, a party and a part of its own, with these weights. Small integers keep the JSON short.
    fn blend(&self, number: u64, weights: [f64; 3]) -> Vec<i64> {
        let parts = [(number % SUBJECTS, 1), (number % PARTIES, 2), (number, 3)];
        let parts = parts.map(|(number, kind)| self.0.vector(number, kind));
        let sum = |at: usize| (0..3).map(|part| weights[part] * parts[part][at]).sum::<f64>();
        (0..DIMENSIONS).map(|at| sum(at).round() as i64).collect()
    }

    fn passage(&self, id: u64) -> Vec<i64> {
        self.blend(id, [3.5, 2.0, 3.6])
    }

    async fn search(&self, client: &Client, method: &str, vector: &[i64]) -> BTreeSet<u64> {
        let query = json!({"rank_by": ["vector", method, vector], "top_k": 10});
        let id = |row: &Value| row["id"].as_u64().unwrap();
        self.0.query(client, &query).await["rows"].as_array().unwrap().iter().map(id).collect()
    }

    /// Asks for passages like new ones, which the nearest clusters hold.
    async fn ask_easy(&self, client: &Client, count: u64) {
        for number in 0..count {
            self.search(client, "ANN", &self.blend(ROWS + number, [3.5, 0.0, 3.6])).await;
        }
    }

    fn party_query(&self, number: u64) -> Vec<i64> {
        self.blend(7919 * number, [2.25, 5.0, 0.0])
    }

    /// Asks for parties, each after so many easy queries.
    async fn ask_hard(&self, client: &Client, easy_between: u64) -> Vec<BTreeSet<u64>> {
        let mut answers = Vec::new();
        for number in 0..JUDGED_QUERIES {
            self.ask_easy(client, easy_between).await;
            answers.push(self.search(client, "ANN", &self.party_query(number)).await);
        }
        answers
    }

    async fn assert_recall(&self, client: &Client, when: &str, answers: Vec<BTreeSet<u64>>) {
        let mut found = 0;
        for (answer, number) in answers.iter().zip(0..) {
            let truth = self.search(client, "kNN", &self.party_query(number)).await;
            found += truth.intersection(answer).count();
        }
        let recall = found as f64 / (10 * answers.len()) as f64;
        assert!(recall >= 0.95, "{recall} {when}");
    }
}

#[tokio::test]
async fn the_first_queries_of_an_uncached_namespace_find_a_rare_name() {
    let cluster = Cluster::start(1, &SMALL_CACHE).await;
    let (client, matter) = (&cluster.client(0), Matter::write(&cluster.client(0)).await);
    matter.assert_recall(client, "at first", matter.ask_hard(client, 0).await).await;
}

#[tokio::test]
async fn a_rare_name_is_found_after_easy_queries_and_among_them_and_by_the_next_owner() {
    let cluster = Cluster::start(1, &["--lease=1s"]).await;
    let (client, matter) = (&cluster.client(0), Matter::write(&cluster.client(0)).await);
    matter.ask_easy(client, 1000).await;
    let after = matter.ask_hard(client, 0).await;
    let among = matter.ask_hard(client, 49).await;
    matter.ask_easy(client, 1000).await;
    cluster.node(0).terminate().await;
    cluster.start_all().await.unwrap();
    let inherited = matter.ask_hard(client, 0).await;
    for (when, answers) in [("after", after), ("among", among), ("inherited", inherited)] {
        matter.assert_recall(client, when, answers).await;
    }
}

#[tokio::test]
async fn a_busy_node_finds_a_rare_name() {
    let cluster = Cluster::start(1, &["--threads=1"]).await;
    let (client, matter) = (&cluster.client(0), Matter::write(&cluster.client(0)).await);
    let queries = Vec::from_iter((0..JUDGED_QUERIES).map(|number| matter.party_query(number)));
    // Exact searches make the others wait for the one thread.
    let ask = async |query: &Vec<i64>| {
        matter.search(client, "kNN", query).await;
        matter.search(client, "ANN", query).await
    };
    let answers = join_all(queries.iter().map(ask)).await;
    matter.assert_recall(client, "on a busy node", answers).await;
}
