//! Nodes and the bucket failing, coming and going under load.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshet_local::{EVERYONE, Faults, LocalCluster, Process};
use futures::future::join_all;
use tokio::time::sleep;

use crate::client::nodes::resolve;
use crate::clock::{self, Micros, SECOND};
use crate::load::Stream;
use crate::load::bulk::Bulk;
use crate::load::observations::{Observations, Outcome, Record};
use crate::plan::Plan;
use crate::report::{Run, Series, p99_ms_by_second};
use crate::session::{Measured, Session};
use crate::target::Target;

/// Each run shows this much ordinary service before anything happens.
const LEAD_IN: Duration = Duration::from_secs(3);
/// A load balancer stops sending to a node this long before it is stopped in good order.
const DRAIN: Duration = Duration::from_secs(1);
/// The pause after each node of a rolling restart is back.
pub const ROLLING_PAUSE: Duration = Duration::from_secs(3);
/// A second of a rolling restart counts as smooth below this.
const SMOOTH_P99_MS: f64 = 30.0;
const OUTAGE: Duration = Duration::from_secs(30);
/// After an outage, service is full once no request misses or takes longer than this.
const SLOW: Micros = SECOND;

/// With fewer requests after a fault, a namespace's gaps in service are mostly gaps in demand.
const BUSY_REQUESTS: usize = 100;

/// A little above the rate at which a node gives a namespace a follower.
const STEADY_QUERIES_PER_SECOND: f64 = 12.0;
/// Longer than a probe of the bucket takes, so a query this slow has waited for an owner.
const WAITED_FOR_TAKEOVER: Micros = SECOND / 2;

#[derive(Clone, Copy)]
pub enum Fault {
    Kill,
    Pause,
    CutOffFromBucket,
}

/// Who failed, and when.
struct Failure {
    time: Micros,
    ports: BTreeSet<u16>,
    namespaces: BTreeSet<u32>,
}

pub fn many_nodes_plan() -> Plan {
    // A 64th of one machine's cache would not hold the hot namespace. Few nodes come near this limit.
    let node_flags = "--threads 2 --cache-memory 1GiB";
    Plan { nodes: 64, node_flags, seconds: 25.0, ..Plan::HEADLINE.scaled(0.2) }
}

pub async fn failover(session: &mut Session) -> Result<()> {
    let target = session.populate().await?;
    fail_hot_owner_in_turn(session, &target).await
}

/// A run for each way in which the hot namespace's owner can fail, under the plan's traffic.
pub async fn fail_hot_owner_in_turn(session: &mut Session, target: &Arc<Target>) -> Result<()> {
    for run in [("kill", Fault::Kill), ("pause", Fault::Pause), ("cut", Fault::CutOffFromBucket)] {
        let traffic = session.plan.traffic();
        fail_and_mend(session, target, run, traffic, |node, owner| node == owner).await?;
    }
    Ok(())
}

/// The run `name`, if it is wanted, after which all is put right. `is_victim` is shown the name of each
/// node, and that of the hot namespace's owner.
pub async fn fail_and_mend(
    session: &mut Session,
    target: &Arc<Target>,
    (name, fault): (&str, Fault),
    streams: Vec<Stream>,
    is_victim: impl Fn(&str, &str) -> bool,
) -> Result<()> {
    if !session.wants(name) {
        return Ok(());
    }
    let cluster = session.cluster()?;
    let event = fail(&cluster, target, fault, |node, owners| is_victim(node.name(), &owners[0]));
    describe(session.measure_during(name, target, streams, event).await?);
    cluster.set_faults(&Faults::default()).await?;
    cluster.nodes().iter().for_each(|node| node.resume());
    for node in cluster.nodes() {
        bring_back(&node, target).await?;
    }
    Bulk::new(target.clone()).await_indexing().await
}

/// Kills the hot namespace's owner under `streams`, and adds the run to the report.
pub async fn kill_hot_owner(
    session: &mut Session,
    target: &Arc<Target>,
    streams: Vec<Stream>,
) -> Result<()> {
    let cluster = session.cluster()?;
    let event = fail(&cluster, target, Fault::Kill, |node, owners| owners[0] == node.name());
    describe(session.measure_during("failover", target, streams, event).await?);
    Ok(())
}

pub async fn many_nodes(session: &mut Session) -> Result<()> {
    let (cluster, target) = (session.cluster()?, session.populate().await?);
    let quarter: Vec<_> = cluster.nodes().into_iter().step_by(4).collect();
    let is_victim =
        |node: &Process, _: &[String]| quarter.iter().any(|it| it.name() == node.name());
    let event = fail(&cluster, &target, Fault::Kill, is_victim);
    describe(
        session.measure_during("quarter killed", &target, session.plan.traffic(), event).await?,
    );
    Ok(())
}

pub async fn handover(session: &mut Session) -> Result<()> {
    let (cluster, target, plan) = (session.cluster()?, session.populate().await?, session.plan);
    if session.wants("join") {
        let join = async {
            sleep(LEAD_IN).await;
            bring_back(&*cluster.add_node(&[]).await?, &target).await
        };
        session.measure_during("join", &target, plan.traffic(), join).await?;
    }
    if session.wants("stop") {
        let hot_owner = owners(&cluster, &target).await?.swap_remove(0);
        let node = cluster.nodes().into_iter().find(|node| node.name() == hot_owner);
        let node = node.context("the hot namespace's owner is not a local node")?;
        let stop = async {
            sleep(LEAD_IN).await;
            stop_gracefully(&node, &target).await
        };
        let stopped = session.measure_during("stop", &target, plan.traffic(), stop).await?;
        stopped.run.note("seconds to stop", stopped.event);
    }
    if session.wants("rolling restart") {
        let roll = restart_in_turn(&cluster, &target, ROLLING_PAUSE);
        let Measured { run, seen, .. } =
            session.measure_during("rolling restart", &target, plan.traffic(), roll).await?;
        let p99s = p99_ms_by_second(&seen, |record| record.is_query() && record.namespace == 0);
        let slow_seconds = p99s.iter().filter(|p99| **p99 >= SMOOTH_P99_MS).count();
        run.note("seconds with the hot namespace's p99 over 30 ms", slow_seconds as f64);
        let worst = p99s.into_iter().fold(0.0, f64::max);
        run.note("its p99 ms in the worst second", worst.is_finite().then_some(worst));
    }
    Ok(())
}

/// Stops each live node in good order and starts it again, as a deployment would.
pub async fn restart_in_turn(
    cluster: &LocalCluster,
    target: &Target,
    pause: Duration,
) -> Result<()> {
    for node in cluster.nodes().iter().filter(|node| node.pid().is_some()) {
        sleep(pause).await;
        stop_gracefully(node, target).await?;
        bring_back(node, target).await?;
    }
    sleep(pause).await;
    Ok(())
}

pub async fn outage(session: &mut Session) -> Result<()> {
    let (cluster, target) = (session.cluster()?, session.populate().await?);
    let event = async {
        sleep(LEAD_IN).await;
        cluster.set_faults(&Faults::cut(&[EVERYONE])).await?;
        sleep(OUTAGE).await;
        cluster.set_faults(&Faults::default()).await.map(|()| clock::now())
    };
    let Measured { run, seen, event: healed } =
        session.measure_during("outage", &target, session.plan.traffic(), event).await?;
    let is_bad = |it: &&Record| !it.is_answered() || Micros::from(it.latency) > SLOW;
    let last_bad = seen.records.iter().filter(is_bad).map(|record| record.due).max();
    run.note(
        "seconds to full service",
        clock::seconds(last_bad.unwrap_or(0).saturating_sub(healed)),
    );
    for (name, outcome) in [
        ("failures", Outcome::Failed),
        ("timeouts", Outcome::TimedOut),
        ("not sent", Outcome::NotSent),
    ] {
        run.note(
            name,
            seen.records.iter().filter(|record| record.outcome == outcome).count() as f64,
        );
    }
    Ok(())
}

/// Strikes the nodes chosen by `is_victim`, which is shown each namespace's owner, and sends them
/// no further requests.
async fn fail(
    cluster: &LocalCluster,
    target: &Target,
    fault: Fault,
    is_victim: impl Fn(&Process, &[String]) -> bool,
) -> Result<Failure> {
    sleep(LEAD_IN).await;
    let owners = owners(cluster, target).await?;
    let victims: Vec<_> = cluster.nodes().into_iter().filter(|it| is_victim(it, &owners)).collect();
    ensure!(!victims.is_empty(), "no node reports the hot namespace");
    let names: Vec<&str> = victims.iter().map(|victim| victim.name()).collect();
    let is_lost = |namespace: &u32| names.contains(&owners[*namespace as usize].as_str());
    let namespaces = (0..owners.len() as u32).filter(is_lost).collect();
    let mut ports = BTreeSet::new();
    for victim in &victims {
        let address = resolve(&victim.url())?;
        target.nodes.remove(address);
        ports.insert(address.port());
    }
    let time = clock::now();
    match fault {
        Fault::Kill => drop(join_all(victims.iter().map(|victim| victim.kill())).await),
        Fault::Pause => victims.iter().for_each(|victim| victim.pause()),
        Fault::CutOffFromBucket => cluster.set_faults(&Faults::cut(&names)).await?,
    }
    Ok(Failure { time, ports, namespaces })
}

/// The name of each namespace's owner, which is empty if no node has it open.
pub async fn owners(cluster: &LocalCluster, target: &Target) -> Result<Vec<String>> {
    let status = cluster.client(0).get("/admin/status").await?.ok()?;
    let lines = status["namespaces"].as_array().context("the status lists no namespaces")?;
    let owners: BTreeMap<_, _> =
        lines.iter().filter_map(|line| line["name"].as_str().zip(line["owner"].as_str())).collect();
    let owner = |index| owners.get(target.wire.name(index).as_str()).copied().unwrap_or_default();
    Ok((0..target.ledgers.len()).map(|index| owner(index).to_owned()).collect())
}

/// Adds what the failure did to requests sent through the surviving nodes.
fn describe(Measured { run, seen, event: failure }: Measured<Failure>) {
    let via_survivor = |record: &Record| !failure.ports.contains(&record.port);
    let is_lost = |record: &Record| failure.namespaces.contains(&record.namespace);
    for (name, lost) in [("victim's queries", true), ("survivors' queries", false)] {
        let includes = |it: &Record| it.is_query() && via_survivor(it) && is_lost(it) == lost;
        run.series.push(Series::new(name, &seen, includes));
        eprintln!("{name}, p99 ms of each second: {:.0?}", p99_ms_by_second(&seen, includes));
    }
    let missed = |it: &&Record| it.is_query() && via_survivor(it) && !it.is_answered();
    run.note("queries missed through survivors", seen.records.iter().filter(missed).count() as f64);
    for (kind, is_kind) in
        [("query", Record::is_query as fn(&Record) -> bool), ("write", Record::is_write)]
    {
        let after = |it: &&Record| it.due > failure.time && is_lost(it) && is_kind(it);
        let gap = longest_gap(seen.records.iter().filter(after), seen.span.end);
        run.note(format!("longest seconds a busy namespace served no {kind}"), clock::seconds(gap));
    }
    describe_until_takeover(run, &seen, &failure);
}

/// Adds the latency of queries to the victim's busy namespaces while they had no owner, which is
/// taken to be until a write to one of them is acknowledged again.
fn describe_until_takeover(run: &mut Run, seen: &Observations, failure: &Failure) {
    let is_affected = |it: &&Record| {
        it.due > failure.time
            && failure.namespaces.contains(&it.namespace)
            && !failure.ports.contains(&it.port)
    };
    let affected = || seen.records.iter().filter(is_affected);
    let written = affected().filter(|it| it.is_write() && it.is_answered());
    let Some(takeover) = written.map(Record::ended).min() else { return };
    let mut queries_of = BTreeMap::<u32, f64>::new();
    for record in seen.records.iter().filter(|it| it.is_query()) {
        *queries_of.entry(record.namespace).or_default() += 1.0;
    }
    let least_queries = STEADY_QUERIES_PER_SECOND * clock::seconds(seen.span.end - seen.span.start);
    let queries = affected().filter(|it| it.is_query() && it.due < takeover);
    let queries = queries.filter(|it| queries_of[&it.namespace] >= least_queries);
    let latency =
        |it: &Record| if it.is_answered() { Micros::from(it.latency) } else { Micros::MAX };
    let mut latencies: Vec<_> = queries.map(latency).collect();
    latencies.sort_unstable();
    for (name, share) in [("p50", 0.5), ("p90", 0.9)] {
        let latency = latencies.get((latencies.len() as f64 * share) as usize);
        let ms = latency.filter(|it| **it < Micros::MAX).map(|it| clock::seconds(*it) * 1e3);
        run.note(format!("{name} ms of the victim's busy namespaces until the takeover"), ms);
    }
    let waited = latencies.iter().filter(|latency| **latency > WAITED_FOR_TAKEOVER).count();
    run.note("share of those that took over 500 ms", waited as f64 / latencies.len().max(1) as f64);
}

/// The longest that any busy namespace went from being asked to its next success.
fn longest_gap<'a>(records: impl Iterator<Item = &'a Record>, end: Micros) -> Micros {
    let mut by_namespace: BTreeMap<u32, Vec<&Record>> = BTreeMap::new();
    records.for_each(|record| by_namespace.entry(record.namespace).or_default().push(record));
    let mut longest = 0;
    for records in by_namespace.values_mut().filter(|records| records.len() >= BUSY_REQUESTS) {
        records.sort_by_key(|record| std::cmp::Reverse(record.due));
        let mut next_success = Micros::MAX;
        for record in records {
            let ended = record.ended();
            if record.is_answered() {
                next_success = next_success.min(ended);
            }
            longest = longest.max(next_success.min(end.max(ended)) - record.due);
        }
    }
    longest
}

/// Returns how many seconds the node took to exit.
async fn stop_gracefully(node: &Process, target: &Target) -> Result<f64> {
    target.nodes.remove(resolve(&node.url())?);
    sleep(DRAIN).await;
    let signalled = clock::now();
    node.terminate().await;
    Ok(clock::seconds(clock::now() - signalled))
}

/// Starts the node if need be, and sends it requests once it is ready.
async fn bring_back(node: &Process, target: &Target) -> Result<()> {
    node.start().await?;
    target.nodes.add(resolve(&node.url())?);
    Ok(())
}
