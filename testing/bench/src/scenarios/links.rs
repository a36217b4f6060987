//! Links to the bucket that cannot carry all that is asked of them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use freshet_local::{Faults, KeyKind, LocalCluster, Profile};

use super::caches::stage::{await_steady, stop_nodes};
use crate::client::nodes::resolve;
use crate::clock;
use crate::load::Popularity;
use crate::load::bulk::Bulk;
use crate::load::observations::Record;
use crate::meter::segment_reads;
use crate::plan::Plan;
use crate::report::p99_ms_by_second;
use crate::saved::Corpus;
use crate::session::Session;
use crate::target::Target;

pub const PLAN: Plan = Plan {
    nodes: 4,
    indexers: 1,
    namespaces: 8,
    min_namespaces: 8,
    rows: 300_000,
    largest: 75_000,
    dimensions: 768,
    query_rate: 200.0,
    recall_samples: 0,
    ..Plan::HEADLINE
};

const SLOW_LINK_MB_S: f64 = 20.0;
const WARMING_QUERY_RATE: f64 = 5.0;
/// A query that reads the bucket takes longer than this.
const WARM_MS: f64 = 100.0;
const GIGABIT_MB_S: f64 = 125.0;
/// Just under the default limit of a namespace's backlog.
const BACKLOG_ROWS: u32 = 80_000;
const BACKLOGS: usize = 4;
/// With caches this small, every query reads its rows from the bucket.
const TINY_CACHE_BYTES: u64 = 64 << 20;

pub async fn play(session: &mut Session) -> Result<()> {
    let cluster = session.cluster()?;
    let target = session.populate().await?;
    let merges = async || Ok(cluster.stats().await?.all.of(KeyKind::Segments).put);
    await_steady(merges, Duration::from_secs(12), Duration::from_secs(120)).await?;
    if session.wants("warming") {
        warming(session, &cluster, &target).await?;
    }
    if session.wants("store") {
        slow_store(session, &cluster, &target).await?;
    }
    if session.wants("backlogs") {
        backlogs(session, &cluster).await?;
    }
    Ok(())
}

/// Sends requests to the first `count` nodes only.
fn aim_at(cluster: &LocalCluster, target: &Target, count: usize) -> Result<()> {
    for (index, url) in cluster.urls().iter().enumerate() {
        match index < count {
            true => target.nodes.add(resolve(url)?),
            false => target.nodes.remove(resolve(url)?),
        }
    }
    Ok(())
}

/// Starts one node, whose caches are empty and whose link has this speed.
async fn start_one_node(cluster: &LocalCluster, link_mb_s: f64) -> Result<()> {
    let node = cluster.node(0);
    node.wipe()?;
    let link = Profile { link_mb_s: Some(link_mb_s), ..Profile::default() };
    let clients = [(node.name().to_owned(), link)].into();
    cluster.set_faults(&Faults { clients, ..Faults::default() }).await?;
    node.start().await
}

/// The largest namespace is queried five times a second on an empty node.
async fn warming(
    session: &mut Session,
    cluster: &LocalCluster,
    target: &Arc<Target>,
) -> Result<()> {
    stop_nodes(cluster).await;
    start_one_node(cluster, SLOW_LINK_MB_S).await?;
    aim_at(cluster, target, 1)?;
    let before = segment_reads(cluster, &cluster.stats().await?).get_bytes;
    session.set_lengths(0.0, 30.0);
    let streams = vec![session.plan.queries("queries", WARMING_QUERY_RATE, Popularity::only(0))];
    let measured = session.measure_during("warming", target, streams, async { Ok(()) }).await?;
    let carried_bytes = segment_reads(cluster, &cluster.stats().await?).get_bytes - before;
    let cached_bytes = Bulk::new(target.clone()).metric("freshet_cache_memory_bytes").await?;
    let p99s = p99_ms_by_second(&measured.seen, Record::is_query);
    let warm_seconds = p99s.iter().rposition(|p99| *p99 > WARM_MS).map_or(0, |last| last + 1);
    // The cache's figure includes a sixteenth for the allocator's rounding.
    let stored_bytes = cached_bytes * 16.0 / 17.0;
    measured.run.note("ideal seconds", stored_bytes / 1e6 / SLOW_LINK_MB_S);
    measured.run.note("seconds until warm", warm_seconds as f64);
    measured.run.note("bytes carried for each cached", carried_bytes as f64 / stored_bytes);
    Ok(())
}

/// The store can send half of what the queries need, for half a minute. Then most of them stop.
async fn slow_store(
    session: &mut Session,
    cluster: &LocalCluster,
    target: &Arc<Target>,
) -> Result<()> {
    stop_nodes(cluster).await;
    cluster.set_faults(&Faults::default()).await?;
    for node in cluster.nodes() {
        node.set_variable("FRESHET_CACHE_MEMORY", TINY_CACHE_BYTES);
        node.set_variable("FRESHET_CACHE_DISK", 0);
    }
    cluster.start_all().await?;
    aim_at(cluster, target, session.plan.nodes)?;
    let plan = session.plan;
    let traffic = |share: f64| {
        let everywhere = || Popularity::zipf(0..plan.namespaces, 0.0);
        let writes = Plan { write_rate: 400.0, ..plan }.other_writes(everywhere());
        vec![plan.queries("queries", share * plan.query_rate, everywhere()), writes]
    };
    session.set_lengths(0.0, 10.0);
    session.measure("store, cold", target, traffic(1.0)).await?;
    let before = cluster.stats().await?.all.total.get_bytes;
    session.measure("store, uncapped", target, traffic(1.0)).await?;
    let uncapped = cluster.stats().await?.all;
    let needed_mb_s = (uncapped.total.get_bytes - before) as f64 / 1e6 / session.plan.seconds;
    session.report.note("MB/s that the load needs", needed_mb_s);

    cluster
        .set_faults(&Faults { total_mb_s: Some(needed_mb_s / 2.0), ..Faults::default() })
        .await?;
    for (name, share, seconds) in [("store, capped", 1.0, 30.0), ("store, afterwards", 0.1, 20.0)] {
        session.set_lengths(0.0, seconds);
        let measured =
            session.measure_during(name, target, traffic(share), async { Ok(()) }).await?;
        let p99s = p99_ms_by_second(&measured.seen, Record::is_query);
        eprintln!("{name}, p99 ms by second: {p99s:.0?}");
    }
    let swaps =
        cluster.stats().await?.all.of(KeyKind::Roster).put - uncapped.of(KeyKind::Roster).put;
    session.report.note("changes to the roster under the cap", swaps as f64);
    for node in cluster.nodes() {
        node.unset_variable("FRESHET_CACHE_MEMORY");
        node.unset_variable("FRESHET_CACHE_DISK");
    }
    Ok(())
}

/// All nodes die with full backlogs, and one empty node takes them over.
async fn backlogs(session: &mut Session, cluster: &LocalCluster) -> Result<()> {
    stop_nodes(cluster).await;
    cluster.set_faults(&Faults::default()).await?;
    for indexer in cluster.indexers() {
        indexer.kill().await;
    }
    cluster.node(0).start().await?;
    let (source, metric) = (session.source(), session.arguments.data.metric);
    let sizes = vec![BACKLOG_ROWS; BACKLOGS];
    let target = session.unloaded(&Corpus { label: "backlog".into(), source, sizes, metric })?;
    aim_at(cluster, &target, 1)?;
    let bulk = Bulk::new(target.clone());
    bulk.load().await?;
    cluster.node(0).kill().await;
    let objects = cluster.objects(&format!("namespaces/{}", target.wire.prefix)).await?;
    let log_bytes: u64 = objects.values().sum();

    start_one_node(cluster, GIGABIT_MB_S).await?;
    let began = clock::now();
    let open = async |namespace| {
        while !matches!(bulk.backlog_bytes(namespace).await, Ok(Some(_))) {
            ensure!(clock::seconds(clock::now() - began) < 90.0, "the backlogs do not open");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    };
    futures::future::try_join_all((0..BACKLOGS).map(open)).await?;
    session.report.note("backlogs, ideal seconds", log_bytes as f64 / 1e6 / GIGABIT_MB_S);
    session.report.note("backlogs, seconds to open", clock::seconds(clock::now() - began));
    Ok(())
}
