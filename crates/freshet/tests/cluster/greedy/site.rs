//! A small cluster whose processes are watched as a container's limit on memory would watch them.

use std::cell::Cell;
use std::time::Duration;

use freshet_local::{Client, Process, Reply};
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::fixture::{Cluster, pause, settled};

const MEMORY_BYTES: u64 = 1 << 30;
/// It is memory that is on trial, so a slow machine gets as long as it needs.
const PATIENCE: Duration = Duration::from_secs(600);
pub const MIB: usize = 1 << 20;
pub const NAME: &str = "greedy";

/// Each of these tests keeps a few cores and up to two gigabytes busy.
static TURNS: Semaphore = Semaphore::const_new(2);

/// One node and one indexer of 1 GiB each, and a bystander's namespace.
pub struct Site {
    pub cluster: Cluster,
    pub client: Client,
    has_indexer: Cell<bool>,
    _turn: SemaphorePermit<'static>,
}

impl Site {
    pub async fn start(node_flags: &[&str]) -> Self {
        let turn = TURNS.acquire().await.unwrap();
        let cluster = Cluster::start(1, node_flags).await;
        for process in [cluster.node(0), cluster.indexer(0)] {
            process.set_variable("FRESHET_MEMORY", "1GiB");
            process.restart().await.unwrap();
        }
        let client = cluster.client(0).with_timeout(Duration::from_secs(120));
        let site = Self { cluster, client, has_indexer: Cell::new(true), _turn: turn };
        site.load("bystander", &json!({"upsert_rows": [{"id": 7}]})).await;
        site
    }

    pub async fn stop_indexer(&self) {
        self.has_indexer.set(false);
        self.cluster.indexer(0).kill().await;
    }

    pub async fn start_indexer(&self) {
        self.cluster.indexer(0).start().await.unwrap();
        self.has_indexer.set(true);
    }

    /// A write that has to succeed for the test to mean anything.
    pub async fn load(&self, name: &str, body: &Value) {
        // An attempt that was applied unheard may fill the backlog, so that only its receipt can answer a resend.
        let key = rand::random::<u128>().to_string();
        let client = self.client.clone().with_header("idempotency-key", &key);
        let written = async {
            loop {
                match client.write(name, body).await {
                    Ok(reply) if !matches!(reply.status, 429 | 503) => return reply,
                    _ => pause(200).await,
                }
            }
        };
        self.watched(tokio::time::timeout(PATIENCE, written)).await.unwrap().ok().unwrap();
    }

    /// A deletion that has to succeed, and so has its resend. One that reads a large backlog may be applied
    /// after its time is up. Without a key, its resend would be a new request, and get a 404.
    pub async fn delete(&self) {
        let client = self.client.clone().with_header("idempotency-key", "deletion");
        for _attempt in 0..2 {
            settled(async || client.delete(NAME).await).await.ok().unwrap();
        }
    }

    pub async fn send(&self, path: &str, body: &str) -> Reply {
        let path = format!("/v2/namespaces/{NAME}{path}");
        self.client.send("POST", &path, body.to_owned()).await.unwrap()
    }

    /// Sends `body` from several clients at once.
    pub async fn attack(&self, path: &str, body: impl ToString, clients: usize) -> Vec<u16> {
        let body = body.to_string();
        let replies = self.watched(join_all((0..clients).map(|_| self.send(path, &body)))).await;
        Vec::from_iter(replies.iter().map(|reply| reply.status))
    }

    pub async fn await_index(&self, name: &str) {
        let is_indexed = async || {
            let metadata = self.client.metadata(name).await.and_then(|reply| reply.ok());
            metadata.is_ok_and(|metadata| metadata["index"]["status"] == "up-to-date")
        };
        let indexed = async {
            while !is_indexed().await {
                pause(100).await;
            }
        };
        self.watched(tokio::time::timeout(PATIENCE, indexed)).await.unwrap();
    }

    /// Runs `work`, and fails as soon as a process has passed its memory. The bystander is asked afterwards.
    pub async fn watched<T>(&self, work: impl Future<Output = T>) -> T {
        let watch = async {
            loop {
                self.check_memory();
                pause(5).await;
            }
        };
        let output = tokio::select! {
            biased;
            output = work => output,
            () = watch => unreachable!(),
        };
        self.check_memory();
        output
    }

    /// One of the node's gauges, by its name and labels.
    pub async fn gauge(&self, name: &str) -> Option<f64> {
        crate::fixture::gauge(&self.client, name).await
    }

    pub fn resident_bytes(&self) -> u64 {
        self.cluster.node(0).usage().unwrap().resident_bytes
    }

    fn check_memory(&self) {
        let check = |process: &Process| {
            let peak = process.usage().unwrap().peak_resident_bytes;
            assert!(peak <= MEMORY_BYTES, "{} has taken {} MiB", process.name(), peak >> 20);
        };
        check(&self.cluster.node(0));
        if self.has_indexer.get() {
            check(&self.cluster.indexer(0));
        }
    }

    pub async fn check_bystander(&self) {
        let client = self.client.clone().with_timeout(Duration::from_secs(10));
        let answer = settled(async || client.query("bystander", &json!({"top_k": 1})).await);
        assert_eq!(self.watched(answer).await.ok().unwrap()["rows"], json!([{"id": 7}]));
    }
}
