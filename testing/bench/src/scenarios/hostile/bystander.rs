//! A polite tenant, which searches and writes at a steady rate whatever the node does.
//!
//! Each query asks for the vector of a row whose write was acknowledged, and must find that row first.
//! Times count from when a request was due, so a stall is not hidden by the requests that it delayed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use freshet_local::Client;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, interval};

pub const NAMESPACE: &str = "bystander";
pub const ROWS: u64 = 10_000;
const DIMENSIONS: usize = 128;
const QUERY_INTERVAL: Duration = Duration::from_millis(5);
const WRITE_INTERVAL: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(5);
/// What a reply says of where its time went.
const STAGES: [&str; 5] =
    ["server_total_ms", "freshness_wait_ms", "queue_ms", "cpu_ms", "bucket_ms"];

/// What the bystander saw.
#[derive(Default, Serialize)]
pub struct Experience {
    pub query_p99_ms: f64,
    /// The means of [`STAGES`] over the slowest 2% of the queries. The rest of their time was spent unread.
    pub slowest_queries: BTreeMap<&'static str, u64>,
    pub write_p99_ms: f64,
    /// Requests that were refused, timed out or gave a wrong answer.
    pub failed: usize,
    pub first_failure: Option<String>,
}

pub struct Bystander {
    /// Its own thread, so that an abuser's large bodies cannot make it late.
    runtime: Runtime,
    is_done: Arc<AtomicBool>,
    queries: JoinHandle<Vec<Timed>>,
    writes: JoinHandle<Vec<Timed>>,
}

type Timed = (Duration, Result<Value>);

/// A vector that depends only on `id`.
pub fn vector(id: u64, dimensions: usize) -> Vec<i8> {
    let mut random = StdRng::seed_from_u64(id);
    (0..dimensions).map(|_| random.random()).collect()
}

pub fn row(id: u64) -> Value {
    json!({"id": id, "vector": vector(id, DIMENSIONS), "group": id % 10})
}

impl Bystander {
    /// The first [`ROWS`] rows must be there already.
    /// Every fourth query goes through a client from `reconnect`.
    pub fn start(client: Client, reconnect: impl Fn() -> Client + Send + 'static) -> Result<Self> {
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(1).enable_all().build()?;
        let client = client.with_timeout(PATIENCE);
        let is_done = Arc::new(AtomicBool::new(false));
        let newest = Arc::new(AtomicU64::new(0));

        let (reader, written) = (client.clone(), newest.clone());
        let queries = runtime.spawn(repeat(QUERY_INTERVAL, is_done.clone(), move |turn| {
            let id = if turn % 2 == 0 { written.load(Relaxed) } else { turn % ROWS };
            find(
                if turn % 4 == 3 { reconnect().with_timeout(PATIENCE) } else { reader.clone() },
                id,
            )
        }));
        let writes = runtime.spawn(repeat(WRITE_INTERVAL, is_done.clone(), move |turn| {
            let (client, newest) = (client.clone(), newest.clone());
            async move {
                let batch = json!({"upsert_rows": [row(ROWS + turn)]});
                let reply = client.write(NAMESPACE, &batch).await?.ok()?;
                newest.store(ROWS + turn, Relaxed);
                Ok(reply)
            }
        }));
        Ok(Self { runtime, is_done, queries, writes })
    }

    pub async fn stop(self) -> Result<Experience> {
        self.is_done.store(true, Relaxed);
        let (queries, writes) = (self.queries.await, self.writes.await);
        self.runtime.shutdown_background();
        let (queries, writes) = (queries?, writes?);
        let results = queries.iter().chain(&writes).map(|(_, result)| result);
        let failures: Vec<_> = results.filter_map(|result| result.as_ref().err()).collect();
        Ok(Experience {
            query_p99_ms: p99_ms(&queries),
            slowest_queries: stages_of_slowest(&queries),
            write_p99_ms: p99_ms(&writes),
            failed: failures.len(),
            first_failure: failures.first().map(|error| format!("{error:#}")),
        })
    }
}

async fn find(client: Client, id: u64) -> Result<Value> {
    let query = json!({
        "rank_by": ["vector", "ANN", vector(id, DIMENSIONS)],
        "filters": ["group", "Eq", id % 10],
        "top_k": 10,
    });
    let answer = client.query(NAMESPACE, &query).await?.ok()?;
    ensure!(answer["rows"][0]["id"] == id, "row {id} was not found by its own vector");
    Ok(answer)
}

async fn repeat<F: Future<Output = Result<Value>> + Send + 'static>(
    period: Duration,
    is_done: Arc<AtomicBool>,
    request: impl Fn(u64) -> F,
) -> Vec<Timed> {
    let mut ticks = interval(period);
    let mut requests = JoinSet::new();
    for turn in (0..).take_while(|_| !is_done.load(Relaxed)) {
        let due = ticks.tick().await;
        let request = request(turn);
        requests.spawn(async move {
            let result = request.await;
            (Instant::now() - due, result)
        });
    }
    requests.join_all().await
}

fn stages_of_slowest(queries: &[Timed]) -> BTreeMap<&'static str, u64> {
    let answers = queries.iter().filter_map(|(time, answer)| Some((*time, answer.as_ref().ok()?)));
    let mut answers = Vec::from_iter(answers);
    answers.sort_unstable_by_key(|(time, _)| *time);
    let slowest = &answers[answers.len() * 98 / 100..];
    let mean = |stage| {
        let times = slowest.iter().filter_map(|(_, answer)| answer["performance"][stage].as_u64());
        times.sum::<u64>() / slowest.len().max(1) as u64
    };
    STAGES.map(|stage| (stage, mean(stage))).into()
}

fn p99_ms(requests: &[Timed]) -> f64 {
    let mut times: Vec<_> = requests.iter().map(|(time, _)| *time).collect();
    times.sort_unstable();
    times.get(times.len() * 99 / 100).map_or(0.0, |time| time.as_secs_f64() * 1e3)
}
