//! Sends requests to the nodes, and records every attempt.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use freshet_local::Client;
use parking_lot::Mutex;
use serde_json::value::to_raw_value;
use tokio::time::sleep;

use crate::record::{Event, Exchange, Line, Micros, Record, Reply, SECOND, Setup};
use crate::request::{Batch, LEDGER_ROWS, Request};

pub const SDK_PATIENCE: Duration = Duration::from_secs(60);
/// Most clients give up sooner, so that a paused node does not capture every client.
pub const PATIENCE: Duration = Duration::from_secs(8);
/// How long a client insists on a request. It is well inside an idempotency key's five minutes.
pub const INSIST_FOR: Duration = Duration::from_secs(120);
/// The SDKs' first wait before a resend.
pub const BACKOFF: Duration = Duration::from_millis(250);

pub struct Session {
    pub setup: Setup,
    /// One for each node. What is sent through these directly is not recorded.
    pub clients: Vec<Client>,
    file: Mutex<File>,
    started: Instant,
    /// Where the record's clock stood at `started`.
    origin: Micros,
    next_stamp: AtomicU64,
    written: Mutex<BTreeSet<String>>,
}

impl Session {
    pub fn begin(path: &Path, setup: Setup, api_key: &str) -> Result<Self> {
        let session = Self::new(File::create(path)?, setup, api_key, 0);
        session.append(&Line::Setup(session.setup.clone()));
        Ok(session)
    }

    /// Continues a record whose earlier session has ended.
    pub fn resume(path: &Path, api_key: &str) -> Result<Self> {
        let record = Record::read(path)?;
        let end = record.exchanges.iter().map(|exchange| exchange.returned).max().unwrap_or(0);
        let file = File::options().append(true).open(path)?;
        let session = Self::new(file, record.setup, api_key, end + SECOND);
        record.exchanges.iter().for_each(|exchange| session.remember(exchange));
        Ok(session)
    }

    fn new(file: File, setup: Setup, api_key: &str, origin: Micros) -> Self {
        let bearer = format!("Bearer {api_key}");
        let client = |url: &String| Client::new(url).with_header("authorization", &bearer);
        Self {
            clients: setup.nodes.iter().map(client).collect(),
            setup,
            file: Mutex::new(file),
            started: Instant::now(),
            origin,
            next_stamp: AtomicU64::new(LEDGER_ROWS),
            written: Mutex::default(),
        }
    }

    pub fn now(&self) -> Micros {
        self.origin + self.started.elapsed().as_micros() as Micros
    }

    pub fn stamp(&self) -> u64 {
        self.next_stamp.fetch_add(1, Ordering::Relaxed)
    }

    /// The namespaces that writes were sent to.
    pub fn written(&self) -> BTreeSet<String> {
        self.written.lock().clone()
    }

    pub fn note(&self, event: Event) {
        self.append(&Line::Event(self.now(), event));
    }

    /// One attempt through any node.
    pub async fn send(&self, namespace: &str, request: &Request, patience: Duration) -> Exchange {
        self.send_to(self.any_node(), namespace, request, patience).await
    }

    /// One attempt whose reply reaches neither the client nor the record.
    pub async fn send_and_lose_reply(&self, namespace: &str, request: &Request) {
        let exchange = self.exchange(self.any_node(), namespace, request, PATIENCE).await;
        self.append(&Line::Exchange(Exchange { reply: None, ..exchange }.into()));
    }

    fn any_node(&self) -> usize {
        rand::random_range(0..self.clients.len())
    }

    /// Resends until `done`, through `node` or through any. False if that took too long.
    pub async fn insist(
        &self,
        node: Option<usize>,
        namespace: &str,
        request: &Request,
        done: impl Fn(&Exchange) -> bool,
    ) -> bool {
        let start = Instant::now();
        while start.elapsed() < INSIST_FOR {
            let exchange = match node {
                Some(node) => self.send_to(node, namespace, request, PATIENCE).await,
                None => self.send(namespace, request, PATIENCE).await,
            };
            if done(&exchange) {
                return true;
            }
            sleep(BACKOFF).await;
        }
        false
    }

    async fn send_to(
        &self,
        node: usize,
        namespace: &str,
        request: &Request,
        patience: Duration,
    ) -> Exchange {
        let exchange = self.exchange(node, namespace, request, patience).await;
        self.remember(&exchange);
        self.append(&Line::Exchange(exchange.clone().into()));
        exchange
    }

    async fn exchange(
        &self,
        node: usize,
        namespace: &str,
        request: &Request,
        patience: Duration,
    ) -> Exchange {
        let mut client = self.clients[node].clone().with_timeout(patience);
        if let Some(key) = request.idempotency_key() {
            client = client.with_header("idempotency-key", &format!("{}-{key}", self.setup.run));
        }
        if let Some(count) = request.retry_count() {
            client = client.with_header("x-stainless-retry-count", &count.to_string());
        }
        let (method, path, body) = request.render(namespace);
        let is_change = request.identity().is_some()
            || matches!(
                request,
                Request::Drop | Request::Copy(_) | Request::Story(_) | Request::Tend { .. }
            );
        let (sent, namespace, request) = (self.now(), namespace.to_owned(), request.clone());
        let mut exchange =
            Exchange { sent, returned: sent, node, namespace, request, reply: None, line: 0 };
        if is_change {
            self.append(&Line::Sending(exchange.clone().into()));
        }
        let reply = match &exchange.request {
            Request::Write(Batch { keyed: false, retry_count: None, marker, .. })
                if marker % 2 == 0 =>
            {
                send_as_current_sdk(&client, &path, body).await
            }
            _ => client.send(method, &path, body).await,
        };
        exchange.returned = self.now();
        exchange.reply = reply.ok().map(keep);
        exchange
    }

    fn remember(&self, exchange: &Exchange) {
        if let Some(stamp) = exchange.request.identity() {
            self.next_stamp.fetch_max(stamp + 1, Ordering::Relaxed);
            self.written.lock().insert(exchange.namespace.clone());
        }
    }

    fn append(&self, line: &Line) {
        let mut text = serde_json::to_vec(line).expect("lines are plain data");
        text.push(b'\n');
        self.file.lock().write_all(&text).expect("a record with a gap proves nothing");
    }
}

/// One attempt at a write, and its fetch. A proxy has sent the attempt twice, and it is too long for its token to carry.
async fn send_as_current_sdk(
    client: &Client,
    path: &str,
    body: String,
) -> Result<freshet_local::Reply> {
    let asking = client.clone().with_header("prefer", "respond-async");
    let (asking, body) =
        (asking.with_header("x-stainless-retry-count", "0"), body + &" ".repeat(2_000));
    let send = || asking.send("POST", path, body.clone());
    let accepted = tokio::join!(send(), send()).0?;
    let Some(location) = accepted.headers.get("location") else { return Ok(accepted) };
    let mut fetched =
        client.get(&format!("/{}", location.to_str()?.trim_start_matches("../"))).await?;
    if fetched.status == 200 {
        fetched.body = fetched.ok()?["result"]["success"].to_string().into();
    }
    Ok(fetched)
}

fn keep(reply: freshet_local::Reply) -> Reply {
    let text = String::from_utf8_lossy(&reply.body).replace('\n', " ");
    let body = serde_json::from_str(&text).or_else(|_| to_raw_value(&text));
    let retry_after = reply.headers.get("retry-after").and_then(|value| value.to_str().ok());
    Reply {
        status: reply.status,
        retry_after: retry_after.map(str::to_owned),
        body: body.expect("any string is JSON"),
    }
}
