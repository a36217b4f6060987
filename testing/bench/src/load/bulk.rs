//! Work that is not timed, done as fast as the cluster allows: loading, rewriting, searching, and
//! waiting for the indexers.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::check::ledger::{Change, Fate};
use crate::check::{Hit, Query};
use crate::client::http::{Pool, Reply};
use crate::client::wire::{Performance, parse_backlog, parse_hits_and_performance};
use crate::clock;
use crate::progress::Progress;
use crate::target::Target;

/// A batch holds about this many vector elements: 1,000 rows at 128 dimensions.
const BATCH_ELEMENTS: usize = 128_000;
/// Batches in flight: of full size, and at most when they are small.
const FULL_BATCHES_IN_FLIGHT: usize = 64;
const MAX_IN_FLIGHT: usize = 1_024;
/// A load that is timed has enough rows in flight for 100,000 a second.
const TIMED_BATCH_ROWS: usize = 500;
/// The parts of a bulk load have about the size that `freshet import` gives them, and as many are in flight.
const PART_ROWS: usize = 1_500;
const PARTS_IN_FLIGHT: usize = 48;
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(60);
/// The benchmark fails if one batch is not accepted, or one backlog does not move, for this long.
const PATIENCE: Duration = Duration::from_secs(300);

#[derive(Clone)]
pub struct Bulk {
    target: Arc<Target>,
    pool: Arc<Pool>,
}

impl Bulk {
    pub fn new(target: Arc<Target>) -> Self {
        Self { target, pool: Arc::new(Pool::new(MAX_IN_FLIGHT / 4)) }
    }

    /// Writes version 0 of every row. Namespaces fill side by side, each in the order of its ids.
    pub async fn load(&self) -> Result<()> {
        let batches = self.batches();
        let rows: usize = batches.iter().map(|(_, ids)| ids.len()).sum();
        let in_flight = FULL_BATCHES_IN_FLIGHT * self.batch_rows() * batches.len() / rows.max(1);
        self.load_batches(batches, in_flight).await
    }

    /// Writes version 0 of some rows of one namespace, whether or not it has them already.
    pub async fn load_ids(&self, namespace: usize, ids: Range<u32>) -> Result<()> {
        let batches = batches_of(namespace, ids, self.batch_rows()).collect();
        self.load_batches(batches, FULL_BATCHES_IN_FLIGHT / 8).await
    }

    /// Writes version 0 of every row, to one namespace after another, with larger batches.
    pub async fn load_at_full_speed(&self) -> Result<()> {
        let sizes = self.target.data.sizes();
        let batches = |namespace| batches_of(namespace, 0..sizes[namespace], TIMED_BATCH_ROWS);
        let batches = self.target.own_namespaces().flat_map(batches).collect();
        self.load_batches(batches, FULL_BATCHES_IN_FLIGHT).await
    }

    /// Gives each namespace version 0 of every row by a bulk load, which bypasses the log.
    pub async fn load_past_the_log(&self) -> Result<()> {
        for namespace in self.target.own_namespaces() {
            let step = async |step: Value| {
                let reply = self.insist(&self.target.wire.load(namespace, &step)).await?;
                anyhow::Ok(serde_json::from_slice::<Value>(&reply)?["load"].take())
            };
            let id = step(json!({"step": "begin"})).await?["id"].take();
            let end = self.target.data.sizes()[namespace];
            let parts = batches_of(namespace, 0..end, PART_ROWS).collect();
            self.each("staging", parts, PARTS_IN_FLIGHT, |bulk, (namespace, ids)| {
                let step = json!({"step": "stage", "id": id, "start": ids.start, "end": ids.end});
                let changes =
                    Vec::from_iter(ids.map(|id| Change { id, version: 0, deletes: false }));
                async move {
                    let (Target { wire, data, .. }, load) =
                        (&*bulk.target, format!(r#""load":{step},"#));
                    bulk.insist(&wire.write_with(&load, data, namespace, &changes)).await.map(drop)
                }
            })
            .await?;
            while step(json!({"step": "finish", "id": id, "end": end})).await?["ready"] != true {}
            step(json!({"step": "commit", "id": id})).await?;
        }
        Ok(())
    }

    async fn load_batches(
        &self,
        batches: Vec<(usize, Range<u32>)>,
        in_flight: usize,
    ) -> Result<()> {
        self.each("loading", batches, in_flight, |bulk, (namespace, ids)| async move {
            let changes: Vec<_> = ids.map(|id| Change { id, version: 0, deletes: false }).collect();
            bulk.write(namespace, &changes).await
        })
        .await
    }

    /// Overwrites a quarter of the loaded rows and deletes another quarter.
    pub async fn churn(&self) -> Result<()> {
        let (batches, in_flight) = (self.batches(), FULL_BATCHES_IN_FLIGHT);
        self.each("rewriting", batches, in_flight, |bulk, (namespace, ids)| async move {
            let mut rng = SmallRng::from_rng(&mut rand::rng());
            let mut rows: Vec<(u32, bool)> = ids.map(|id| (id, rng.random())).collect();
            rows.retain(|_| rng.random());
            let ledger = &bulk.target.ledgers[namespace];
            let batch = ledger.write().begin_with(&rows, clock::now());
            if !batch.changes.is_empty() {
                bulk.write(namespace, &batch.changes).await?;
            }
            ledger.write().settle(&batch, Fate::Acknowledged(clock::now()));
            Ok(())
        })
        .await
    }

    /// Waits until every namespace is up to date, which also has its owner open it.
    pub async fn await_indexing(&self) -> Result<()> {
        let namespaces = self.target.own_namespaces().collect();
        self.each("indexing", namespaces, MAX_IN_FLIGHT / 4, |bulk, namespace| async move {
            let (mut last_backlog, mut moved) = (0, Instant::now());
            while let Some(backlog) = bulk.backlog_bytes(namespace).await? {
                if std::mem::replace(&mut last_backlog, backlog) != backlog {
                    moved = Instant::now();
                } else if moved.elapsed() > PATIENCE {
                    bail!("{} is not being indexed", bulk.target.wire.name(namespace));
                }
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            Ok(())
        })
        .await
    }

    /// The namespace's unindexed bytes, or `None` if it is up to date.
    pub async fn backlog_bytes(&self, namespace: usize) -> Result<Option<u64>> {
        Ok(parse_backlog(&self.insist(&self.target.wire.metadata(namespace)).await?)?)
    }

    /// The rows of `query` that follow the first `offset`.
    pub async fn search(&self, query: &Query, offset: usize) -> Result<(Vec<Hit>, Performance)> {
        Ok(parse_hits_and_performance(&self.insist(&self.target.wire.page(query, offset)).await?)?)
    }

    /// The recall at 10 that the server itself measures, with so many stored rows as queries.
    pub async fn claimed_recall(&self, namespace: usize, samples: usize) -> Result<f64> {
        let reply = self.insist(&self.target.wire.recall(namespace, samples)).await?;
        let reply: Value = serde_json::from_slice(&reply)?;
        reply["avg_recall"].as_f64().context("the reply has no `avg_recall`")
    }

    /// The sum of a metric's series on one of the nodes.
    pub async fn metric(&self, name: &str) -> Result<f64> {
        let text = String::from_utf8(self.insist(&self.target.wire.metrics()).await?)?;
        let values = text.lines().filter_map(|line| {
            let rest = line.strip_prefix(name).filter(|rest| rest.starts_with([' ', '{']))?;
            rest.rsplit(' ').next()?.parse::<f64>().ok()
        });
        Ok(values.sum())
    }

    fn batch_rows(&self) -> usize {
        BATCH_ELEMENTS.div_ceil(self.target.data.dimensions())
    }

    fn batches(&self) -> Vec<(usize, Range<u32>)> {
        let mut batches = Vec::new();
        for namespace in self.target.own_namespaces() {
            let (size, step) = (self.target.data.sizes()[namespace], self.batch_rows());
            // Without this offset, every namespace's first batch would be sent at once.
            let offset = rand::random_range(0..size.min(step as u32));
            for first in (0..size).step_by(step) {
                let turn = (u64::from(first + offset) << 24) / u64::from(size);
                batches.push((turn, namespace, first..size.min(first + step as u32)));
            }
        }
        batches.sort_by_key(|(turn, ..)| *turn);
        batches.into_iter().map(|(_, namespace, ids)| (namespace, ids)).collect()
    }

    async fn each<Job, Task: Future<Output = Result<()>> + Send + 'static>(
        &self,
        label: &'static str,
        jobs: Vec<Job>,
        in_flight: usize,
        task: impl Fn(Self, Job) -> Task,
    ) -> Result<()> {
        let mut progress = Progress::new(label, jobs.len());
        let tasks = stream::iter(jobs).map(|job| tokio::spawn(task(self.clone(), job)));
        let mut ended = tasks.buffer_unordered(in_flight.clamp(1, MAX_IN_FLIGHT));
        while let Some(result) = ended.try_next().await? {
            result?;
            progress.advance();
        }
        Ok(())
    }

    pub async fn write(&self, namespace: usize, changes: &[Change]) -> Result<()> {
        self.insist(&self.target.wire.write(&self.target.data, namespace, changes)).await.map(drop)
    }

    /// Sends a request to one node after another until it succeeds.
    async fn insist(&self, request: &[u8]) -> Result<Vec<u8>> {
        let (mut rng, started) = (SmallRng::from_rng(&mut rand::rng()), Instant::now());
        loop {
            let send = self.pool.send(self.target.nodes.choose(None, &mut rng), request);
            let (trouble, is_passing) = match tokio::time::timeout(ATTEMPT_TIMEOUT, send).await {
                Ok(Ok(Reply { status: 200, body, .. })) => return Ok(body),
                Ok(Ok(Reply { status, body, .. })) => {
                    let text = String::from_utf8_lossy(&body);
                    (format!("{status} {text}"), status == 429 || status >= 500)
                }
                Ok(Err(failure)) => (format!("{failure:?}"), true),
                Err(elapsed) => (elapsed.to_string(), true),
            };
            if !is_passing || started.elapsed() > PATIENCE {
                bail!("the cluster does not accept a request: {trouble}");
            }
            tokio::time::sleep(RETRY_PAUSE.mul_f64(rng.random_range(0.5..1.5))).await;
        }
    }
}

fn batches_of(
    namespace: usize,
    ids: Range<u32>,
    rows: usize,
) -> impl Iterator<Item = (usize, Range<u32>)> {
    ids.clone().step_by(rows).map(move |first| (namespace, first..ids.end.min(first + rows as u32)))
}
