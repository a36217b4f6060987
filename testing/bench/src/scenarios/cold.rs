//! Namespaces that no node has in its cache.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use freshet_local::LocalCluster;
use futures::future::join_all;
use rand::seq::SliceRandom;

use crate::clock;
use crate::load::Popularity;
use crate::plan::Plan;
use crate::report::Run;
use crate::session::Session;
use crate::target::Target;

/// A few large namespaces give few first queries, so they are made cold this many times.
pub const LARGE_ROUNDS: usize = 8;

/// Nodes release idle namespaces soon.
const RELEASE_SOON: &str = "--idle-release 2000";
const RELEASE_POLL: Duration = Duration::from_secs(1);
const RELEASE_LIMIT: Duration = Duration::from_secs(300);

/// Of many namespaces, this share is active at a time, and all of it is replaced in this long.
const ACTIVE_SHARE: f64 = 0.05;
const TURNOVER_SECONDS: f64 = 60.0;

pub fn released_plan(namespaces: usize, largest: u64, rows: u64, query_rate: f64) -> Plan {
    Plan { node_flags: RELEASE_SOON, namespaces, largest, rows, query_rate, ..Plan::HEADLINE }
}

pub fn many_namespaces_plan() -> Plan {
    Plan {
        namespaces: 60_000,
        rows: 3_000_000,
        largest: 10_000,
        query_rate: 5_000.0,
        ..Plan::HEADLINE
    }
}

pub async fn released(session: &mut Session, rounds: usize) -> Result<()> {
    let target = session.populate().await?;
    for _ in 0..rounds {
        await_release(&*session.cluster()?).await?;
        first_queries(session, &target).await?;
    }
    sum_up(session)
}

/// Waits until no namespace has an owner.
pub async fn await_release(cluster: &LocalCluster) -> Result<()> {
    let began = Instant::now();
    loop {
        let status = cluster.client(0).get("/admin/status").await?.ok()?;
        let lines = status["namespaces"].as_array().context("the status lists no namespaces")?;
        // The last release's swap may still be on its way.
        tokio::time::sleep(RELEASE_POLL).await;
        if lines.iter().all(|line| !line["owner"].is_string()) {
            return Ok(());
        }
        ensure!(began.elapsed() < RELEASE_LIMIT, "idle namespaces are not released");
    }
}

pub fn mean_round_trip_ms(session: &Session) -> f64 {
    let latency = session.arguments.cluster.latency.to_string();
    latency.split('-').flat_map(str::parse::<f64>).sum::<f64>() / 2.0
}

pub async fn after_a_crash(session: &mut Session) -> Result<()> {
    let target = session.populate().await?;
    first_queries(session, &target).await?;
    sum_up(session)
}

/// Memory and bucket requests should follow the active namespaces, and start-up neither.
pub async fn many_namespaces(session: &mut Session) -> Result<()> {
    let (target, plan) = (session.populate().await?, session.plan);
    let seconds = restart_empty(session).await?;
    session.report.note("seconds to start with all namespaces in the bucket", seconds);
    let active = (plan.namespaces as f64 * ACTIVE_SHARE).ceil();
    let shifting = || Popularity::Shifting {
        window: Popularity::zipf(0..active as usize, plan.zipf).into(),
        namespaces: plan.namespaces,
        shift_per_second: active / TURNOVER_SECONDS,
    };
    let streams =
        vec![plan.queries("queries", plan.query_rate, shifting()), plan.other_writes(shifting())];
    session.measure("shifting", &target, streams).await?;
    session.plan.seconds /= 4.0;
    session.measure("idle", &target, Vec::new()).await.map(drop)
}

/// Kills and wipes every node, and returns how many seconds they take to be ready again.
async fn restart_empty(session: &Session) -> Result<f64> {
    let cluster = session.cluster()?;
    join_all(cluster.nodes().iter().map(|node| node.kill())).await;
    cluster.nodes().iter().try_for_each(|node| node.wipe())?;
    let started = clock::now();
    cluster.start_all().await?;
    Ok(clock::seconds(clock::now() - started))
}

async fn first_queries(session: &mut Session, target: &Arc<Target>) -> Result<()> {
    restart_empty(session).await?;
    let mut namespaces: Vec<usize> = target.own_namespaces().collect();
    namespaces.shuffle(&mut rand::rng());
    // Three standard deviations more than the mean time that this many arrivals take.
    let count = namespaces.len() as f64;
    session.plan.seconds = (count + 3.0 * count.sqrt()) / session.plan.query_rate;
    session.plan.warm_up_seconds = 0.0;
    let plan = session.plan;
    let stream = plan.queries("queries", plan.query_rate, Popularity::once_each(namespaces));
    session.measure("first queries", target, vec![stream]).await.map(drop)
}

/// Makes one run of all rounds. Dividing by the mean round trip overestimates their number: a step
/// of parallel reads waits for its slowest, and transfer and computing take time too.
fn sum_up(session: &mut Session) -> Result<()> {
    let mut rounds = std::mem::take(&mut session.report.runs).into_iter();
    let mut all: Run = rounds.next().context("no round was run")?;
    for round in rounds {
        all.seconds += round.seconds;
        all.absorb(round);
    }
    let round_trip_ms = mean_round_trip_ms(session);
    let queries = all.queries();
    all.note("first queries", queries.offered as f64);
    all.note("p50 in mean round trips", queries.quantile_ms(0.5).map(|ms| ms / round_trip_ms));
    session.report.runs.push(all);
    Ok(())
}
