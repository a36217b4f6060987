//! Recall does not depend on what a namespace was asked before, on its caches, or on the node's load.
//!
//! Each passage has a subject and names a party. Passages are clustered by subject, so the dozen that name
//! one party lie in unrelated clusters. A search that stops before the last cluster misses most of them.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use freshet_local::Client;
use futures::future::join_all;
use serde_json::{Value, json};

use crate::fixture::{Cluster, until_true};
use crate::followers::{answered, pin_to_all_three};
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

    /// The mean recall of each list of answers to the first party queries, by brute force.
    fn recalls<const N: usize>(&self, answers: [Vec<BTreeSet<u64>>; N]) -> [f64; N] {
        let dot = |a: &[i64], b: &[i64]| a.iter().zip(b).map(|(a, b)| a * b).sum::<i64>() as f64;
        let queries = Vec::from_iter((0..JUDGED_QUERIES).map(|number| self.party_query(number)));
        let mut rankings = vec![Vec::new(); queries.len()];
        for id in 0..ROWS {
            let passage = self.passage(id);
            let length = dot(&passage, &passage).sqrt();
            for (query, ranking) in queries.iter().zip(&mut rankings) {
                ranking.push((dot(query, &passage) / length, id));
            }
        }
        rankings.iter_mut().for_each(|it| it.sort_by(|left, right| right.0.total_cmp(&left.0)));
        answers.map(|answers| {
            let found = answers.iter().zip(&rankings).map(|(answer, ranking)| {
                ranking[..10].iter().filter(|(_, id)| answer.contains(id)).count()
            });
            found.sum::<usize>() as f64 / (10 * answers.len()) as f64
        })
    }
}

#[tokio::test]
async fn the_first_queries_of_an_uncached_namespace_find_a_rare_name() {
    let cluster = Cluster::start(1, &SMALL_CACHE).await;
    let (client, matter) = (&cluster.client(0), &Matter::write(&cluster.client(0)).await);
    let [recall] = matter.recalls([matter.ask_hard(client, 0).await]);
    assert!(recall >= 0.95, "{recall}");
}

#[tokio::test]
async fn a_rare_name_is_found_after_easy_queries_and_among_them_and_by_the_next_owner() {
    let cluster = Cluster::start(1, &[]).await;
    let (client, matter) = (&cluster.client(0), &Matter::write(&cluster.client(0)).await);
    matter.ask_easy(client, 1000).await;
    let after = matter.ask_hard(client, 0).await;
    let among = matter.ask_hard(client, 49).await;
    matter.ask_easy(client, 1000).await;
    cluster.node(0).terminate().await;
    cluster.start_all().await.unwrap();
    let inherited = matter.ask_hard(client, 0).await;
    let recalls = matter.recalls([after, among, inherited]);
    assert!(recalls.iter().all(|recall| *recall >= 0.95), "{recalls:?}");
}

#[tokio::test]
async fn a_busy_node_finds_a_rare_name() {
    let cluster = Cluster::start(1, &["--threads=1"]).await;
    let (client, matter) = (&cluster.client(0), &Matter::write(&cluster.client(0)).await);
    let queries = Vec::from_iter((0..16).map(|number| matter.party_query(number)));
    // Exact searches make the others wait for the one thread, and cause no audit.
    let ask_all =
        |method| join_all(queries.iter().map(move |it| matter.search(client, method, it)));
    for _ in 0..3 {
        ask_all("kNN").await;
    }
    let [recall] = matter.recalls([ask_all("ANN").await]);
    assert!(recall >= 0.95, "{recall}");
}

#[tokio::test]
async fn a_follower_finds_a_rare_name() {
    let cluster = Cluster::start(3, &[]).await;
    let (clients, matter) = (cluster.clients(), &Matter::write(&cluster.client(0)).await);
    pin_to_all_three(&clients[0], &matter.0).await;
    let by_followers = async || -> u64 {
        let counts =
            clients.iter().flat_map(|it| ["owner", "probe"].map(|proof| answered(it, proof)));
        join_all(counts).await.iter().sum()
    };
    // A router chooses its replica by load, so each query is asked until a follower has answered it.
    let mut answers = Vec::new();
    for number in 0..JUDGED_QUERIES {
        let (answer, turn) = (Mutex::new(BTreeSet::new()), AtomicUsize::new(number as usize));
        until_true("a follower answers", async || {
            let client = &clients[turn.fetch_add(1, Relaxed) % clients.len()];
            let before = by_followers().await;
            let found = matter.search(client, "ANN", &matter.party_query(number)).await;
            *answer.lock().unwrap() = found;
            by_followers().await > before
        })
        .await;
        answers.push(answer.into_inner().unwrap());
    }
    let [recall] = matter.recalls([answers]);
    assert!(recall >= 0.95, "{recall}");
}
