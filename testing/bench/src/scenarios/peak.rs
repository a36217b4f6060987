//! What a busy cluster loses with a node or a zone, and how soon it meets a spike.

use std::time::Duration;

use anyhow::Result;

use super::caches::stage::{Stage, await_steady};
use super::caches::{self, DISK_SHARE, MEMORY_SHARE};
use super::faults::{Fault, ROLLING_PAUSE, fail_and_mend, restart_in_turn};
use crate::load::Popularity;
use crate::load::observations::Record;
use crate::meter::sum_counters;
use crate::plan::Plan;
use crate::report::p99_ms_by_second;
use crate::session::{Measured, Session};

const ZONES: usize = 3;

/// About 70% of what six such nodes can serve, as `overload --nodes 6` finds it.
pub const ZONES_PLAN: Plan =
    Plan { nodes: 6, query_rate: 4_800.0, seconds: 12.0, ..super::overload::PLAN };
/// Of that rate, so that two zones have room for it.
const SHARE_WITHOUT_A_ZONE: f64 = 0.7;

/// No namespace gets enough queries for a follower.
pub const STANDBY_PLAN: Plan = Plan {
    nodes: 3,
    namespaces: 36,
    rows: 360_000,
    largest: 10_000,
    query_rate: 250.0,
    zipf: 0.0,
    write_rate: 10.0,
    seconds: 15.0,
    ..caches::PLAN
};
const MAX_WARMING: Duration = Duration::from_secs(90);
/// Longer than an owner waits before it asks for a standby copy.
const COPIES_ARE_MADE: Duration = Duration::from_secs(12);

/// The rate is that of the spike.
pub const SPIKE_PLAN: Plan = Plan {
    nodes: 6,
    node_cores: 1,
    resends: 4,
    namespaces: 1,
    rows: 130_000,
    largest: 130_000,
    dimensions: 768,
    query_rate: 3_600.0,
    write_rate: 0.0,
    seconds: 25.0,
    ..Plan::HEADLINE
};
const RATE_BEFORE_SPIKE: f64 = 5.0;
const SERVED_P99_MS: f64 = 150.0;

/// Three zones, which lose the hot namespace's owner, and then its whole zone. Then all are restarted in turn.
pub async fn zones(session: &mut Session) -> Result<()> {
    let (cluster, plan) = (session.cluster()?, session.plan);
    caches::stage::stop_nodes(&cluster).await;
    let names = Vec::from_iter(cluster.nodes().iter().map(|node| node.name().to_owned()));
    let zone_of = |name: &str| names.iter().position(|it| it == name).unwrap_or(0) % ZONES;
    cluster.nodes().iter().for_each(|it| it.set_variable("FRESHET_ZONE", zone_of(it.name())));
    cluster.start_all().await?;
    let target = session.populate().await?;
    session.measure("warming", &target, plan.scaled(0.5).traffic()).await?;
    if session.wants("steady") {
        session.measure("steady", &target, plan.traffic()).await?;
    }
    for run in [("kill", Fault::Kill), ("pause", Fault::Pause)] {
        fail_and_mend(session, &target, run, plan.traffic(), |node, owner| node == owner).await?;
    }
    let traffic = plan.scaled(SHARE_WITHOUT_A_ZONE).traffic();
    let is_victim = |node: &str, owner: &str| zone_of(node) == zone_of(owner);
    fail_and_mend(session, &target, ("silent zone", Fault::Pause), traffic, is_victim).await?;
    if session.wants("rolling restart") {
        let roll = restart_in_turn(&cluster, &target, ROLLING_PAUSE);
        let Measured { run, seen, .. } =
            session.measure_during("rolling restart", &target, plan.traffic(), roll).await?;
        let p99s = p99_ms_by_second(&seen, Record::is_query);
        eprintln!("p99 ms of each second: {p99s:.0?}");
        run.note(
            "seconds with a p99 over 50 ms",
            p99s.iter().filter(|it| **it > 50.0).count() as f64,
        );
    }
    Ok(())
}

/// A node is killed whose namespaces have no followers, and whose rows are on its disk.
pub async fn standby(session: &mut Session) -> Result<()> {
    let plan = session.plan;
    let mut stage = Stage::load(session, "standby", plan.sizes()).await?;
    stage.wipe().await?;
    stage.restart(MEMORY_SHARE, DISK_SHARE).await?;
    let traffic = || caches::traffic(&plan, plan.query_rate);
    let copied = async || {
        let bytes = sum_counters(&stage.cluster, ["freshet_cache_standby_bytes"]).await;
        Ok(bytes.map_or(0, |[bytes]| bytes as u64))
    };
    let queries = traffic().into_iter().take(1).collect();
    let copying = await_steady(copied, COPIES_ARE_MADE, MAX_WARMING);
    session.measure_during("warming", &stage.target, queries, copying).await?;
    session.report.is_brief = false;
    let kill = ("kill", Fault::Kill);
    fail_and_mend(session, &stage.target, kill, traffic(), |node, owner| node == owner).await
}

/// A namespace in light use suddenly gets what takes several nodes to serve.
pub async fn spike(session: &mut Session) -> Result<()> {
    let (target, plan) = (session.populate().await?, session.plan);
    let light = plan.queries("queries", RATE_BEFORE_SPIKE, Popularity::only(0));
    session.measure("light use", &target, vec![light]).await?;
    session.plan.warm_up_seconds = 0.0;
    let Measured { run, seen, .. } =
        session.measure_during("spike", &target, plan.traffic(), async { Ok(()) }).await?;
    let p99s = p99_ms_by_second(&seen, Record::is_query);
    eprintln!("p99 ms of each second: {p99s:.0?}");
    let last_slow = p99s.iter().rposition(|p99| *p99 >= SERVED_P99_MS);
    run.note("seconds until it was served in full", last_slow.map_or(0, |it| it + 1) as f64);
    Ok(())
}
