//! The reference deployment's load: 768-d rows with text, in namespaces of skewed sizes and traffic.
//! A third of the queries are hybrid, and all return text. One namespace is ingesting, and 200 others
//! take some writes.
//!
//! Its 8 billion rows fit no test, so there are two shapes. One keeps the namespaces' true sizes, and
//! the other their true number.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use freshet_local::{KeyKind, LocalCluster};

use super::caches::stage::{MERGES_ARE_OVER, await_steady, restart_with};
use super::caches::{self, MEMORY_SHARE};
use crate::drive::{DeviceReads, PageEvictor};
use crate::load::observations::Record;
use crate::load::{Popularity, Ranking, Stream};
use crate::meter::{CPU_MS_A_QUERY, INDEXER_CORES, NODE_CORES, REQUEST_DOLLARS};
use crate::plan::Plan;
use crate::report::tally::Tally;
use crate::session::{Measured, Session};
use crate::target::Target;

const HYBRID_SHARE: f64 = 1.0 / 3.0;
const OTHER_WRITTEN_NAMESPACES: usize = 200;
/// For each query to a namespace in use: five a second at the full rate.
const FIRST_QUERY_SHARE: f64 = 0.000_25;

/// 8 billion rows in 60,000 namespaces.
const TRUE_MEAN_ROWS: u64 = 133_333;
/// True sizes fall as this power of the rank.
const TRUE_SIZE_EXPONENT: f64 = 0.5;

/// A node's `--memory` is its cache and this much, for requests, backlogs and open namespaces.
const NODE_REST_BYTES: u64 = 4 << 30;
const MIN_CACHE_BYTES: u64 = 64 << 20;
const INDEXER_MEMORY_BYTES: u64 = 8 << 30;
/// Room for the segments and for the merges at once, and at least for what a run ingests.
const DISK_SHARE: f64 = 2.0;
const MIN_DISK_BYTES: u64 = 8 << 30;

const MAX_MERGING: Duration = Duration::from_secs(45);
const MAX_WARMING: Duration = Duration::from_secs(30);

/// The prices of docs/operating/sizing.md: $1,000 a month for 16 cores that run at half their CPU.
const DOLLARS_PER_BUSY_CORE: f64 = 125.0;
const DOLLARS_PER_STORED_BYTE: f64 = 0.02e-9;

#[derive(Clone, Copy, PartialEq)]
pub enum Shape {
    /// 384 namespaces, all in use. `--scale` takes some away, and the others keep their mean size.
    TrueSizes,
    /// 60,000 small namespaces, of which the largest quarter is in use.
    TrueNumber,
}

impl Shape {
    pub fn plan(self) -> Plan {
        let (namespaces, rows, largest) = match self {
            Self::TrueSizes => (384, 384 * TRUE_MEAN_ROWS, 10 * TRUE_MEAN_ROWS),
            Self::TrueNumber => (60_000, 2_000_000, TRUE_MEAN_ROWS),
        };
        Plan {
            namespaces,
            rows,
            largest,
            dimensions: 768,
            has_text: true,
            ranking: Ranking::Hybrid,
            probe_rate: caches::PLAN.probe_rate,
            recall_samples: caches::PLAN.recall_samples,
            seconds: 30.0,
            ..Plan::HEADLINE
        }
    }

    fn in_use(self, namespaces: usize) -> usize {
        match self {
            Self::TrueSizes => namespaces,
            Self::TrueNumber => namespaces.div_ceil(4),
        }
    }
}

pub async fn play(session: &mut Session, shape: Shape) -> Result<()> {
    if shape == Shape::TrueSizes && session.arguments.data.largest.is_none() {
        let share = Popularity::hottest_share(session.plan.namespaces, TRUE_SIZE_EXPONENT);
        session.plan.largest = (session.plan.rows as f64 * share) as u64;
    }
    let (plan, cluster) = (session.plan, session.cluster().ok());
    let _evictor = match &cluster {
        Some(cluster) => Some(cap_memory(session, cluster).await?),
        None => None,
    };
    let target = session.populate().await?;
    let in_use = shape.in_use(plan.namespaces);
    // Any other cluster gets only `--warm-up`, so that shards which start together stay in step.
    let mut stored_bytes = None;
    if let Some(cluster) = &cluster {
        warm(session, cluster, &target, in_use).await?;
        stored_bytes = Some(cluster.objects("").await?.values().sum());
    }
    let streams = traffic(&plan, in_use);
    let measured = session.measure_during("steady", &target, streams, async { Ok(()) }).await?;
    sum_up(measured, &target, stored_bytes);
    Ok(())
}

/// Limits each process's memory. While the result lives, the page cache holds none of the disk caches.
async fn cap_memory(session: &mut Session, cluster: &LocalCluster) -> Result<PageEvictor> {
    let (plan, given) = (session.plan, &session.arguments.cluster);
    let bytes = |share: f64| (plan.data_bytes() as f64 * share) as u64;
    let all_caches_bytes = bytes(given.memory_share.unwrap_or(MEMORY_SHARE));
    let cache_bytes = (all_caches_bytes / plan.nodes as u64).max(MIN_CACHE_BYTES);
    let disk_bytes = given.disk_share.map_or(bytes(DISK_SHARE).max(MIN_DISK_BYTES), bytes);
    let node_bytes = cache_bytes + NODE_REST_BYTES;
    cluster.nodes().iter().for_each(|node| node.set_variable("FRESHET_MEMORY", node_bytes));
    for indexer in cluster.indexers() {
        indexer.terminate().await;
        indexer.set_variable("FRESHET_MEMORY", INDEXER_MEMORY_BYTES);
    }
    if DeviceReads::under(cluster.node(0).directory()).is_none() {
        eprintln!("the disk caches are on no drive, so they count as memory: give --cache-dir");
    }
    session.report.note("memory cache MiB of each node", (cache_bytes >> 20) as f64);
    session.report.note("memory limit MiB of each node", (node_bytes >> 20) as f64);
    restart_with(cluster, cache_bytes, disk_bytes).await
}

/// Waits for the last merges, and then offers queries until they need nothing from the bucket.
async fn warm(
    session: &mut Session,
    cluster: &LocalCluster,
    target: &Arc<Target>,
    in_use: usize,
) -> Result<()> {
    let plan = session.plan;
    let mut streams = queries(&plan, ["queries", "hybrid"], plan.query_rate / 2.0, 0..in_use);
    // The least busy might otherwise get their first query during the run.
    let once_each = Popularity::once_each(Vec::from_iter(0..in_use));
    streams.push(plan.queries("once each", plan.query_rate / 20.0, once_each));
    let activity = async || Ok(cluster.stats().await?.all.of(KeyKind::Segments).requests());
    let warmed = await_steady(activity, MERGES_ARE_OVER, MAX_MERGING);
    let seconds = (in_use as f64 / (plan.query_rate / 20.0)).min(MAX_WARMING.as_secs_f64());
    session.plan = Plan { seconds, warm_up_seconds: 0.0, recall_samples: 0, ..plan };
    let warming = session.measure_during("warming", target, streams, warmed).await?;
    warming.run.note("whether merges and fetches had ended", f64::from(u8::from(warming.event)));
    session.plan = plan;
    Ok(())
}

fn traffic(plan: &Plan, in_use: usize) -> Vec<Stream> {
    let hot_rate = plan.query_rate * Popularity::hottest_share(in_use, plan.zipf);
    let other_rate = plan.query_rate - hot_rate;
    let mut streams = queries(plan, ["hot vector", "hot hybrid"], hot_rate, 0..1);
    streams.extend(queries(plan, ["other vector", "other hybrid"], other_rate, 1..in_use));
    if in_use < plan.namespaces {
        let idle = Popularity::once_each(Vec::from_iter(in_use..plan.namespaces));
        streams.push(plan.queries("first queries", plan.query_rate * FIRST_QUERY_SHARE, idle));
    }
    let written = Vec::from_iter((1..in_use).take(OTHER_WRITTEN_NAMESPACES));
    streams.extend([plan.hot_writes(), plan.other_writes(Popularity::evenly(written))]);
    streams
}

/// A stream of vector queries and one of hybrid queries, which together have this rate.
fn queries(plan: &Plan, names: [&'static str; 2], rate: f64, among: Range<usize>) -> Vec<Stream> {
    let kinds = [(Ranking::Vector, 1.0 - HYBRID_SHARE), (Ranking::Hybrid, HYBRID_SHARE)];
    let stream = |(name, (ranking, share))| {
        let popularity = Popularity::zipf(among.clone(), plan.zipf);
        Plan { ranking, ..*plan }.queries(name, rate * share, popularity)
    };
    names.into_iter().zip(kinds).map(stream).collect()
}

/// What a local cluster does not show has no value.
fn sum_up(Measured { run, seen, .. }: Measured<()>, target: &Target, stored_bytes: Option<u64>) {
    let queries = || seen.records.iter().filter(|record| record.is_query());
    let rows = |it: &Record| f64::from(target.data.sizes()[it.namespace as usize]);
    let (all, hot): (Tally, Tally) =
        (queries().collect(), queries().filter(|it| it.namespace == 0).collect());
    let mean_rows = queries().map(rows).sum::<f64>() / all.offered.max(1) as f64;
    run.note("rows loaded into a query's namespace, on average", mean_rows);

    let [nodes, indexers] = [NODE_CORES, INDEXER_CORES].map(|name| run.figure(name));
    let cores = nodes.zip(indexers).map(|(nodes, indexers)| nodes + indexers);
    let for_cores = cores.map(|cores| cores * DOLLARS_PER_BUSY_CORE);
    let for_storage = stored_bytes.map(|bytes| bytes as f64 * DOLLARS_PER_STORED_BYTE);
    run.note("dollars a month for cores", for_cores);
    run.note("dollars a month for storage", for_storage);
    let bill: Option<f64> = [for_cores, for_storage, run.figure(REQUEST_DOLLARS)].into_iter().sum();
    run.note("dollars a month in all", bill);

    let with_indexers = cores.zip(nodes).map(|(cores, nodes)| cores / nodes);
    let cpu_ms = run.figure(CPU_MS_A_QUERY).zip(with_indexers).map(|(ms, factor)| ms * factor);
    run.note("cores of nodes and indexers", cores);
    run.note("their CPU ms a query", cpu_ms);
    run.note("missed queries and writes", (all.missed() + run.writes().missed()) as f64);
    run.note("ingesting namespace's query p99 ms", hot.quantile_ms(0.99));
    run.note("query p99 ms", all.quantile_ms(0.99));
}
