//! A cluster for one test, and ways to wait for it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use freshet_local::{Client, ExternalBucket, Latency, LocalCluster, Options, Process, Reply};
use serde_json::Value;
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_freshet");

/// Far longer than anything should take, so that only a hang fails a test on a busy machine.
const PATIENCE: Duration = Duration::from_secs(120);

/// Removed when the test passes, unless a process has logged a panic, which fails the test.
pub struct Folder(pub TempDir);

impl Folder {
    pub fn new() -> Self {
        Self(tempfile::Builder::new().prefix("freshet-test-").tempdir().unwrap())
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        let logs = std::fs::read_dir(self.0.path().join("logs")).into_iter().flatten().flatten();
        let mut logs = logs.filter_map(|log| std::fs::read_to_string(log.path()).ok());
        let a_process_panicked = logs.any(|log| log.contains("panicked at"));
        if a_process_panicked || std::thread::panicking() {
            self.0.disable_cleanup(true);
            eprintln!("the logs are in {}/logs", self.0.path().display());
        }
        assert!(!a_process_panicked || std::thread::panicking(), "a process panicked");
    }
}

pub struct Cluster {
    inner: LocalCluster,
    _folder: Folder,
}

impl std::ops::Deref for Cluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.inner
    }
}

impl Cluster {
    /// With one indexer.
    pub async fn start(nodes: usize, node_flags: &[&str]) -> Self {
        Self::start_on(None, nodes, node_flags).await
    }

    /// On the given bucket, or else on the emulator.
    pub async fn start_on(
        external_bucket: Option<ExternalBucket>,
        nodes: usize,
        node_flags: &[&str],
    ) -> Self {
        Self::start_build(BINARY, external_bucket, nodes, node_flags).await
    }

    /// With every process running `binary`.
    pub async fn start_build(
        binary: &str,
        external_bucket: Option<ExternalBucket>,
        nodes: usize,
        node_flags: &[&str],
    ) -> Self {
        let folder = Folder::new();
        let options = Options {
            nodes,
            external_bucket,
            latency: Latency::REFERENCE,
            node_flags: node_flags.iter().map(ToString::to_string).collect(),
            environment: vec![("FRESHET_THREADS".into(), "2".into())],
            ..Options::new(binary, folder.0.path())
        };
        Self { inner: LocalCluster::start(options).await.unwrap(), _folder: folder }
    }

    /// A client of each node.
    pub fn clients(&self) -> Vec<Client> {
        (0..self.nodes().len()).map(|index| self.client(index)).collect()
    }

    /// Who has which part in a namespace now.
    pub async fn cast(&self, namespace: &str) -> Cast {
        let nodes = self.nodes();
        let alive = nodes.iter().position(|node| node.pid().is_some()).unwrap();
        let name = owner_of(namespace, &self.client(alive)).await;
        let index = nodes.iter().position(|node| name == node.name()).unwrap();
        Cast {
            owner: self.node(index),
            through_owner: self.client(index),
            through_other: self.client((index + 1) % nodes.len()),
        }
    }

    /// Kills every node, changes its cache folder, and starts it again.
    pub async fn restart_nodes(&self, meanwhile: impl Fn(&Process)) {
        for node in self.nodes() {
            node.kill().await;
            meanwhile(&node);
        }
        self.start_all().await.unwrap();
    }

    /// The bytes of a namespace's log, segments and receipts.
    pub async fn stored_bytes(&self, namespace: &str) -> u64 {
        self.objects(&format!("namespaces/{namespace}/")).await.unwrap().values().sum()
    }
}

pub struct Cast {
    pub owner: Arc<Process>,
    pub through_owner: Client,
    pub through_other: Client,
}

/// The name of a namespace's latest owner, as the node behind `client` sees it.
pub async fn owner_of(namespace: &str, client: &Client) -> Value {
    until("a node reports the namespace", async || {
        client.metadata(namespace).await.ok()?;
        let status = client.get("/admin/status").await.ok()?.ok().ok()?;
        let lines = status["namespaces"].as_array()?.iter();
        let lines = lines.filter(|line| line["name"] == namespace);
        lines.max_by_key(|line| line["epoch"].as_u64()).map(|line| line["owner"].clone())
    })
    .await
}

/// One of a process's gauges, by its name and labels.
pub async fn gauge(client: &Client, name: &str) -> Option<f64> {
    let metrics = client.get("/metrics").await.ok()?;
    let metrics = String::from_utf8_lossy(&metrics.body);
    metrics.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
}

/// Polls until `attempt` gives something.
pub async fn until<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = attempt().await {
            return found;
        }
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        pause(100).await;
    }
}

/// Polls until `holds` does.
pub async fn until_true(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    until(what, async || holds().await.then_some(())).await;
}

/// Resends a request as the SDKs do: after a lost connection, a 429 or a 5xx.
pub async fn settled(mut send: impl AsyncFnMut() -> anyhow::Result<Reply>) -> Reply {
    until("the request is settled", async || match send().await {
        Ok(reply) if reply.status != 429 && reply.status < 500 => Some(reply),
        unsettled => {
            eprintln!(
                "resending after {:?}",
                unsettled.and_then(|reply| reply.ok()).map_err(|error| format!("{error:#}"))
            );
            None
        }
    })
    .await
}

pub async fn pause(milliseconds: u64) {
    tokio::time::sleep(Duration::from_millis(milliseconds)).await;
}
