//! One namespace that is spread over six nodes: because of its bytes, or because of its rows.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshet_local::Client;
use futures::future::join_all;
use serde_json::Value;

use super::caches::stage::{Stage, await_steady};
use crate::data::Source;
use crate::data::filter::Filters;
use crate::load::{Stream, Work};
use crate::meter::{scrape, segment_reads};
use crate::plan::Plan;
use crate::saved::Corpus;
use crate::session::Session;
use crate::target::Target;

/// Each node's two caches together are a quarter of the stored segments.
const MEMORY_SHARE: f64 = 0.025;
const DISK_SHARE: f64 = 0.225;

const FETCHED_BYTES: &str = r#"freshet_cache_loaded_bytes_total{source="bucket"}"#;

/// The parts have settled once the nodes have fetched nothing for this long.
const FETCHES_ARE_OVER: Duration = Duration::from_secs(10);
const MAX_SETTLING: Duration = Duration::from_secs(900);

pub fn beyond_one_node_plan() -> Plan {
    let plan = Plan::one_namespace(600_000);
    Plan {
        nodes: 6,
        dimensions: 768,
        query_rate: 100.0,
        write_rate: 200.0,
        seconds: 20.0,
        recall_samples: 40,
        ..plan
    }
}

pub fn hundred_million_plan() -> Plan {
    let plan = Plan::one_namespace(100_000_000);
    Plan {
        nodes: 6,
        dimensions: 64,
        query_rate: 200.0,
        probe_rate: 10.0,
        recall_samples: 40,
        ..plan
    }
}

pub async fn beyond_one_node(session: &mut Session) -> Result<()> {
    // A merge may take half of an indexer's memory. These nodes stand for large ones, beside which
    // a segment is small.
    let cluster = session.cluster()?;
    let vector_bytes = session.plan.largest * session.plan.dimensions as u64 * 4;
    for indexer in cluster.indexers() {
        indexer.terminate().await;
        indexer.set_variable("FRESHET_MEMORY", (vector_bytes / 8).max(128 << 20));
    }
    let mut stage = Stage::load(session, "spread", session.plan.sizes()).await?;
    // The bucket may also hold segments that have been merged away.
    stage.stored_bytes = part_sizes(&cluster.client(0)).await?.iter().sum::<f64>() as u64;
    session.report.note("live segments, MB", stage.stored_bytes as f64 / 1e6);
    stage.wipe().await?;
    let given = &session.arguments.cluster;
    let shares =
        (given.memory_share.unwrap_or(MEMORY_SHARE), given.disk_share.unwrap_or(DISK_SHARE));
    stage.restart(shares.0, shares.1).await?;
    session.report.note("caches of one node, MB", stage.bytes(shares.0 + shares.1) as f64 / 1e6);
    settle(session, &stage.target).await?;
    let traffic = || session.plan.traffic();
    let (queries, with_writes) = (only_queries(traffic()), traffic());
    measure(session, &stage.target, "queries", queries).await?;
    measure(session, &stage.target, "with writes", with_writes).await
}

pub async fn hundred_million(session: &mut Session) -> Result<()> {
    let (source, metric) = (Source::Narrow(session.source().into()), session.arguments.data.metric);
    let corpus = Corpus { label: "spread".into(), source, sizes: session.plan.sizes(), metric };
    let target = session.populate_with(corpus).await?;
    settle(session, &target).await?;
    for (name, filters) in [("near filters", Filters::Near), ("all filters", Filters::All)] {
        let mut streams = session.plan.traffic();
        for stream in &mut streams {
            if let Work::Queries { filters: drawn, .. } = &mut stream.work {
                *drawn = filters;
            }
        }
        measure(session, &target, name, streams).await?;
    }
    Ok(())
}

fn only_queries(mut streams: Vec<Stream>) -> Vec<Stream> {
    streams.retain(|stream| matches!(stream.work, Work::Queries { .. }));
    streams
}

/// Offers a few queries until the segments have reached their holders, and notes where they are.
async fn settle(session: &mut Session, target: &Arc<Target>) -> Result<()> {
    let (plan, nodes) = (session.plan, session.clients());
    session.plan = Plan {
        seconds: 0.0,
        warm_up_seconds: 0.0,
        recall_samples: 0,
        query_rate: plan.query_rate / 20.0,
        ..plan
    };
    let steady = await_steady(async || fetched_bytes(&nodes).await, FETCHES_ARE_OVER, MAX_SETTLING);
    let streams = only_queries(session.plan.traffic());
    let has_settled = session.measure_during("warming", target, streams, steady).await?.event;
    session.plan = plan;
    ensure!(has_settled, "the nodes keep reading the bucket: give them larger caches");
    let sizes = part_sizes(&nodes[0]).await?;
    session.report.note("parts", sizes.len() as f64);
    session.report.note("largest part, MB", sizes.into_iter().reduce(f64::max).map(|it| it / 1e6));
    Ok(())
}

/// The bytes on each node. A namespace that is not spread has one part.
async fn part_sizes(node: &Client) -> Result<Vec<f64>> {
    let status: Value = serde_json::from_slice(&node.get("/admin/status").await?.body)?;
    let (namespace, bytes) =
        (&status["namespaces"][0], |it: &Value| it.as_f64().context("no size"));
    match namespace["parts"].as_array().filter(|parts| !parts.is_empty()) {
        Some(parts) => parts.iter().map(|part| bytes(&part["bytes"])).collect(),
        None => Ok(vec![
            bytes(&namespace["cache"]["index_bytes"])? + bytes(&namespace["cache"]["row_bytes"])?,
        ]),
    }
}

/// The bytes of segments that the nodes say they have read from the bucket.
async fn fetched_bytes(nodes: &[Client]) -> Result<u64> {
    let counts = join_all(nodes.iter().map(|node| scrape(node, [FETCHED_BYTES]))).await;
    let sum: Option<f64> = counts.into_iter().map(|count| Some(count?[0])).sum();
    Ok(sum.context("a node gives no metrics")? as u64)
}

/// Their requests for segments, as a local cluster's emulator counts them.
async fn reads(session: &Session) -> Result<Option<u64>> {
    let Ok(cluster) = session.cluster() else { return Ok(None) };
    Ok(Some(segment_reads(&cluster, &cluster.stats().await?).get))
}

async fn measure(
    session: &mut Session,
    target: &Arc<Target>,
    name: &str,
    streams: Vec<Stream>,
) -> Result<()> {
    if session.wants(name) {
        let before = reads(session).await?;
        session.measure(name, target, streams).await?;
        let after = reads(session).await?;
        if let (Some(before), Some(after), [.., run]) =
            (before, after, &mut session.report.runs[..])
        {
            run.note("reads of segments by nodes", (after - before) as f64);
        }
    }
    Ok(())
}
