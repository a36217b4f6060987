//! One node, one indexer and a bystander, and the means to abuse them.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use freshet_local::{Client, LocalCluster, Options, Process};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::bystander::{self, Bystander, Experience};
use crate::{Arguments, cores};

/// What the node and the indexer may each use. One that passes it is killed, as the kernel would.
pub const MEMORY_BYTES: u64 = 4 << 30;
const CORES: usize = 4;
const DEFAULT_SECONDS: f64 = 8.0;
const LOAD_BATCH_BYTES: usize = 8 << 20;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const MAX_WAIT_FOR_CALM: Duration = Duration::from_secs(10);
const MAX_WAIT_FOR_INDEXING: Duration = Duration::from_secs(120);
/// A client that is refused is too rude to honour `Retry-After`, but does not spin either.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(10);

/// What an abuse did to the cluster.
#[derive(Default, Serialize)]
pub struct Aftermath {
    /// The abuser's replies by status. 0 stands for none.
    pub replies: BTreeMap<u16, usize>,
    /// The most that the node or the indexer had resident.
    pub peak_bytes: u64,
    pub died: Vec<String>,
    /// For how long the node stayed busy once the abuser had left, if the abuse asked.
    pub calm_after: Option<Duration>,
}

/// A POST with the abuser's key.
#[derive(Clone)]
pub struct Request {
    path: String,
    body: Bytes,
    headers: Vec<(&'static str, &'static str)>,
}

impl Request {
    pub fn write(namespace: &str, body: impl ToString) -> Self {
        let path = format!("/v2/namespaces/{namespace}");
        Self { path, body: body.to_string().into(), headers: Vec::new() }
    }

    pub fn query(namespace: &str, body: impl ToString) -> Self {
        Self::write(&format!("{namespace}/query"), body)
    }

    /// The same request to another namespace.
    pub fn to(&self, namespace: &str) -> Self {
        let suffix = if self.path.ends_with("/query") { "/query" } else { "" };
        Self { path: format!("/v2/namespaces/{namespace}{suffix}"), ..self.clone() }
    }

    pub fn with_header(mut self, name: &'static str, value: &'static str) -> Self {
        self.headers.push((name, value));
        self
    }

    pub fn gzipped(self) -> Result<Self> {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        std::io::Write::write_all(&mut encoder, &self.body)?;
        Ok(Self { body: encoder.finish()?.into(), ..self }.with_header("content-encoding", "gzip"))
    }
}

pub struct Stage {
    options: Options,
    folder: TempDir,
    length: Duration,
    cluster: Option<LocalCluster>,
    /// The abuser's key and the bystander's.
    keys: [String; 2],
    bystander: Option<Bystander>,
    aftermath: Arc<Mutex<Aftermath>>,
    watchers: JoinSet<()>,
}

impl Stage {
    pub fn new(arguments: &Arguments) -> Result<Self> {
        let (cluster, folder) = (&arguments.cluster, TempDir::new()?);
        let binary = cluster.binary.clone().map_or_else(std::env::current_exe, Ok)?;
        let keys_file = folder.path().join("keys.toml");
        let keys =
            [make_key(&binary, &keys_file, "abuser")?, make_key(&binary, &keys_file, "bystander")?];
        // Variables and not flags, so that builds which lack a setting still start.
        let environment = [
            ("FRESHET_KEYS_FILE", keys_file.display().to_string()),
            ("FRESHET_THREADS", CORES.to_string()),
            ("FRESHET_MEMORY", MEMORY_BYTES.to_string()),
            ("FRESHET_CACHE_MEMORY", (MEMORY_BYTES / 4).to_string()),
        ];
        let options = Options {
            nodes: 1,
            latency: cluster.latency,
            node_flags: cluster.node_flags.split_whitespace().map(String::from).collect(),
            has_exclusive_names: true,
            environment: environment.map(|(name, value)| (name.into(), value)).into(),
            ..Options::new(binary, folder.path().join("cluster"))
        };
        Ok(Self {
            options,
            folder,
            length: Duration::from_secs_f64(arguments.load.seconds.unwrap_or(DEFAULT_SECONDS)),
            cluster: None,
            keys,
            bystander: None,
            aftermath: Arc::default(),
            watchers: JoinSet::new(),
        })
    }

    /// Starts the cluster, whose node gets these further flags, and loads the bystander's rows.
    pub async fn open(&mut self, node_flags: &[&str]) -> Result<()> {
        self.options.node_flags.extend(node_flags.iter().map(|flag| flag.to_string()));
        let cluster = LocalCluster::start(self.options.clone()).await?;
        let shared = &pin_node(&cluster)?;
        let others = [cluster.indexer(0).pid(), cluster.bucket().pid()];
        for pid in others.into_iter().flatten().filter(|_| shared.len() >= CORES) {
            cores::pin(pid, shared)?;
        }
        for process in [cluster.node(0), cluster.indexer(0)] {
            self.watchers.spawn(watch_memory(process, self.aftermath.clone()));
        }
        self.cluster = Some(cluster);
        let client = self.client(&self.keys[1]);
        load(&client, bystander::NAMESPACE, &json!({}), bystander::ROWS, bystander::row).await
    }

    /// Starts a node that owns nothing, on the first node's cores. All later requests go through it.
    pub async fn add_router(&mut self) -> Result<()> {
        let router = self.cluster().add_node(&["--weight=0"]).await?;
        pin_process(&router).map(drop)
    }

    pub fn cluster(&self) -> &LocalCluster {
        self.cluster.as_ref().expect("an abuse opens its stage first")
    }

    /// A client with the abuser's key, and connections of its own.
    pub fn abuser(&self) -> Client {
        self.client(&self.keys[0])
    }

    fn client(&self, key: &str) -> Client {
        client(&self.cluster().urls().pop().expect("a stage has a node"), key)
    }

    /// Politely fills one of the abuser's namespaces, and waits until it is indexed.
    pub async fn load(
        &self,
        namespace: &str,
        schema: Value,
        rows: u64,
        row: impl Fn(u64) -> Value,
    ) -> Result<()> {
        load(&self.abuser(), namespace, &schema, rows, row).await
    }

    /// Starts the bystander, unless it has started. The ways of sending below all do this.
    pub fn begin(&mut self) -> Result<()> {
        if self.bystander.is_none() {
            let client = self.client(&self.keys[1]);
            self.bystander = Some(Bystander::start(client.clone(), move || client.clone())?);
        }
        Ok(())
    }

    /// Starts a bystander that opens 50 connections a second.
    pub fn begin_with_new_connections(&mut self) -> Result<()> {
        let (url, key) = (self.cluster().node(0).url(), self.keys[1].clone());
        self.bystander = Some(Bystander::start(self.client(&key), move || client(&url, &key))?);
        Ok(())
    }

    pub fn abusers_key(&self) -> &str {
        &self.keys[0]
    }

    /// Loads `count` further namespaces of the bystander's, and gives a client and their names.
    pub async fn load_for_bystander(&self, count: usize) -> Result<(Client, Vec<String>)> {
        let (client, schema) = (self.client(&self.keys[1]), json!({}));
        let names = Vec::from_iter((0..count).map(|it| format!("{}-{it}", bystander::NAMESPACE)));
        let loads =
            names.iter().map(|name| load(&client, name, &schema, bystander::ROWS, bystander::row));
        try_join_all(loads).await?;
        Ok((client, names))
    }

    /// For how long an abuse should last.
    pub fn length(&self) -> Duration {
        self.length
    }

    /// Each of `clients` sends one request after another. At the end they all hang up at once.
    pub async fn flood(&mut self, clients: usize, request: impl Fn(u64) -> Request) -> Result<()> {
        self.begin()?;
        let (abuser, turns) = (self.abuser(), AtomicU64::new(0));
        let client = async |_| loop {
            let request = request(turns.fetch_add(1, Relaxed));
            if send(abuser.clone(), request, self.aftermath.clone()).await != 200 {
                sleep(PAUSE_AFTER_REFUSAL).await;
            }
        };
        let _: Result<Vec<()>, _> = timeout(self.length, join_all((0..clients).map(client))).await;
        Ok(())
    }

    /// Sends all the `requests` at once, in each `period`. The first burst opens their connections, before the bystander comes.
    pub async fn repeat_burst(&mut self, requests: &[Request], period: Duration) -> Result<()> {
        let (abuser, aftermath) = (self.abuser(), self.aftermath.clone());
        let send = |request: &Request| send(abuser.clone(), request.clone(), aftermath.clone());
        join_all(requests.iter().map(send)).await;
        self.begin()?;
        let mut ticks = tokio::time::interval(period);
        for _ in 0..self.length.div_duration_f64(period) as u64 {
            ticks.tick().await;
            join_all(requests.iter().map(send)).await;
        }
        Ok(())
    }

    /// Sends requests at `rate` a second, whatever becomes of them, and gives the status of each.
    pub async fn offer(
        &mut self,
        rate: f64,
        patience: Duration,
        request: impl Fn(u64) -> Request,
    ) -> Result<Vec<u16>> {
        self.begin()?;
        let abuser = self.abuser().with_timeout(patience);
        let mut ticks = tokio::time::interval(Duration::from_secs_f64(1.0 / rate));
        let mut sent = JoinSet::new();
        for turn in 0..(rate * self.length.as_secs_f64()) as u64 {
            ticks.tick().await;
            sent.spawn(send(abuser.clone(), request(turn), self.aftermath.clone()));
        }
        Ok(sent.join_all().await)
    }

    /// Sends one request that must be served, and gives the reply.
    pub async fn insist(&mut self, request: Request) -> Result<Value> {
        self.begin()?;
        let reply = self.abuser().send("POST", &request.path, request.body).await?;
        *self.aftermath.lock().replies.entry(reply.status).or_default() += 1;
        reply.ok()
    }

    /// Notes how long the node takes to fall under one busy core.
    pub async fn await_calm(&self) -> Result<()> {
        let (node, left) = (self.cluster().node(0), Instant::now());
        let mut used = node.usage()?.cpu;
        while left.elapsed() < MAX_WAIT_FOR_CALM {
            let sampled = Instant::now();
            sleep(SAMPLE_INTERVAL).await;
            let before = std::mem::replace(&mut used, node.usage()?.cpu);
            if used - before < sampled.elapsed() {
                break;
            }
        }
        self.aftermath.lock().calm_after = Some(left.elapsed());
        Ok(())
    }

    /// Waits until the indexer has caught up with one of the abuser's namespaces.
    pub async fn await_indexed(&self, namespace: &str) -> Result<()> {
        await_indexed(&self.abuser(), namespace).await
    }

    pub async fn finish(mut self) -> Result<(Experience, Aftermath)> {
        let experience = match self.bystander.take() {
            Some(bystander) => bystander.stop().await?,
            None => Experience::default(),
        };
        self.watchers.shutdown().await;
        let mut aftermath = std::mem::take(&mut *self.aftermath.lock());
        for process in self.cluster.iter().flat_map(LocalCluster::processes) {
            aftermath.died.extend(process.pid().is_none().then(|| process.name().to_owned()));
            process.kill().await;
        }
        self.folder.close()?;
        Ok((experience, aftermath))
    }
}

fn client(url: &str, key: &str) -> Client {
    Client::new(url).with_header("authorization", &format!("Bearer {key}"))
}

/// Gives the node the last cores, since other programs tend to be given the first. Returns the rest.
pub fn pin_node(cluster: &LocalCluster) -> Result<Vec<usize>> {
    pin_process(&cluster.node(0))
}

fn pin_process(node: &Process) -> Result<Vec<usize>> {
    let mut shared = cores::allowed()?;
    let own = shared.split_off(shared.len().saturating_sub(CORES));
    cores::pin(node.pid().context("the node has exited")?, &own)?;
    Ok(shared)
}

fn make_key(binary: &Path, keys_file: &Path, name: &str) -> Result<String> {
    let mut command = std::process::Command::new(binary);
    command.args(["key", name, "--access=write", "--allow-overlap", "--prefix", name]);
    command.arg("--keys-file").arg(keys_file);
    let output = command.output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}

async fn send(client: Client, request: Request, aftermath: Arc<Mutex<Aftermath>>) -> u16 {
    let Request { path, body, headers } = request;
    let client = headers.iter().fold(client, |it, (name, value)| it.with_header(name, value));
    let status = client.send("POST", &path, body).await.map_or(0, |reply| reply.status);
    *aftermath.lock().replies.entry(status).or_default() += 1;
    status
}

async fn watch_memory(process: Arc<Process>, aftermath: Arc<Mutex<Aftermath>>) {
    loop {
        let peak_bytes = process.usage().map_or(0, |usage| usage.peak_resident_bytes);
        {
            let mut aftermath = aftermath.lock();
            aftermath.peak_bytes = aftermath.peak_bytes.max(peak_bytes);
        }
        if peak_bytes > MEMORY_BYTES {
            process.kill().await;
        }
        sleep(SAMPLE_INTERVAL).await;
    }
}

async fn load(
    client: &Client,
    namespace: &str,
    schema: &Value,
    rows: u64,
    row: impl Fn(u64) -> Value,
) -> Result<()> {
    let batch_rows = (LOAD_BATCH_BYTES / row(0).to_string().len()).clamp(1, 50_000);
    for first in (0..rows).step_by(batch_rows) {
        let batch: Vec<_> = (first..rows).take(batch_rows).map(&row).collect();
        let mut body = json!({"upsert_rows": batch, "schema": schema});
        if batch[0].get("vector").is_some() {
            body["distance_metric"] = json!("cosine_distance");
        }
        let mut reply = client.write(namespace, &body).await?;
        while let Some(pause) = reply.retry_after() {
            sleep(pause).await;
            reply = client.write(namespace, &body).await?;
        }
        reply.ok()?;
    }
    await_indexed(client, namespace).await
}

async fn await_indexed(client: &Client, namespace: &str) -> Result<()> {
    let began = Instant::now();
    while client.metadata(namespace).await?.ok()?["index"]["status"] != "up-to-date" {
        if began.elapsed() > MAX_WAIT_FOR_INDEXING {
            bail!("{namespace} was never indexed");
        }
        sleep(SAMPLE_INTERVAL).await;
    }
    Ok(())
}
