//! More data in use than the cache disk holds.
//!
//! Which namespaces stay on the disk is the node's choice. One is taken to fit if its median query
//! is quicker than any request to the bucket. The summary gives the share of the rows that are in
//! such namespaces, so a node cannot look good by keeping few.

use std::time::Duration;

use anyhow::Result;

use super::stage::Stage;
use super::{MEMORY_SHARE, note_recall, traffic};
use crate::client::nodes::resolve;
use crate::load::observations::{Observations, Record};
use crate::meter::{BUCKET_KB_A_QUERY, CPU_MS_A_QUERY, GETS_A_QUERY};
use crate::plan::Plan;
use crate::report::tally::Tally;
use crate::report::{Chart, Line};
use crate::scenarios::faults::kill_hot_owner;
use crate::session::{Measured, Session};

pub const PLAN: Plan = Plan { query_rate: 150.0, ..super::PLAN };

/// The size of disk that the summary is about, and the others that are plotted.
const MAIN_SHARE: f64 = 0.25;
const SWEPT_SHARES: [f64; 4] = [0.1, 0.5, 0.75, 1.25];
/// A disk that is too small never stops fetching, so this is how long it has to settle.
const MAX_WARMING: Duration = Duration::from_secs(35);

/// What S3 Standard charges.
const DOLLARS_A_MILLION_GETS: f64 = 0.4;

/// What was measured with one size of disk.
struct Point {
    disk_share: f64,
    all: Tally,
    fitting: Tally,
    others: Tally,
    /// The share of all rows that are in namespaces that fit.
    fitting_rows: f64,
    recalls: Vec<f64>,
    missed_writes: f64,
    costs: [(&'static str, Option<f64>); 3],
}

pub async fn play(session: &mut Session) -> Result<()> {
    let mut stage = Stage::load(session, "caches", session.plan.sizes()).await?;
    let main_share = session.arguments.cluster.disk_share.unwrap_or(MAIN_SHARE);
    let mut points = Vec::new();
    if session.wants("sweep") {
        for share in SWEPT_SHARES.into_iter().filter(|share| *share != main_share) {
            points.push(measure(session, &mut stage, share).await?);
        }
    }
    if session.wants("sweep") || session.wants("fit") {
        points.push(measure(session, &mut stage, main_share).await?);
    }
    if session.wants("failover") {
        fail_over(session, &mut stage, main_share).await?;
    }
    if let Some(main) = points.last() {
        sum_up(session, main);
    }
    if points.len() > 1 {
        points.sort_by(|a, b| a.disk_share.total_cmp(&b.disk_share));
        session.report.charts.extend(charts(&points));
    }
    Ok(())
}

async fn measure(session: &mut Session, stage: &mut Stage, disk_share: f64) -> Result<Point> {
    let (plan, given) = (session.plan, &session.arguments.cluster);
    let name = format!("disk {:.0}%", 100.0 * disk_share);
    let quickest_fetch_ms = given.latency.to_string().split('-').next().unwrap_or("").parse()?;
    stage.wipe().await?;
    stage.restart(given.memory_share.unwrap_or(MEMORY_SHARE), disk_share).await?;
    stage.warm(session, &format!("{name} warming"), MAX_WARMING).await?;
    let streams = traffic(&plan, plan.query_rate);
    let Measured { run, seen, .. } =
        session.measure_during(&name, &stage.target, streams, async { Ok(()) }).await?;
    let sizes = stage.target.data.sizes();
    let (mut fitting, mut others, mut fitting_rows) = (Tally::default(), Tally::default(), 0);
    for (namespace, rows) in sizes.iter().enumerate() {
        let queries = queries_to(&seen, namespace);
        if queries.quantile_ms(0.5).is_some_and(|ms| ms < quickest_fetch_ms) {
            fitting.absorb(&queries);
            fitting_rows += rows;
        } else {
            others.absorb(&queries);
        }
    }
    Ok(Point {
        disk_share,
        all: run.queries(),
        fitting,
        others,
        fitting_rows: f64::from(fitting_rows) / f64::from(sizes.iter().sum::<u32>()),
        recalls: run.recalls().collect(),
        missed_writes: run.writes().missed() as f64,
        costs: [GETS_A_QUERY, BUCKET_KB_A_QUERY, CPU_MS_A_QUERY].map(|it| (it, run.figure(it))),
    })
}

fn queries_to(seen: &Observations, namespace: usize) -> Tally {
    let is_wanted = |record: &&Record| record.is_query() && record.namespace as usize == namespace;
    seen.records.iter().filter(is_wanted).collect()
}

/// Two nodes divide the usual caches between them, so both are full. Then one is killed.
async fn fail_over(session: &mut Session, stage: &mut Stage, disk_share: f64) -> Result<()> {
    let memory_share = session.arguments.cluster.memory_share.unwrap_or(MEMORY_SHARE);
    let second = stage.cluster.define_node(&[])?;
    stage.wipe().await?;
    stage.restart(memory_share / 2.0, disk_share / 2.0).await?;
    stage.target.nodes.add(resolve(&second.url())?);
    stage.warm(session, "failover warming", MAX_WARMING).await?;
    let streams = traffic(&session.plan, session.plan.query_rate);
    kill_hot_owner(session, &stage.target, streams).await?;
    let Some(run) = session.report.runs.last() else { return Ok(()) };
    let missed = run.figure("queries missed through survivors");
    let (refused, p99) = (run.queries().refused, run.queries().latencies.quantile_ms(0.99));
    session.report.note("failover: p99 ms of answers", p99);
    session.report.note("failover: queries refused with 429", refused as f64);
    session.report.note("failover: queries missed through the survivor", missed);
    // A member that never came back would slow the start of the next command on kept data.
    stage.cluster.start_all().await
}

fn sum_up(session: &mut Session, point: &Point) {
    let (report, label) = (&mut session.report, format!("disk {:.0}%", 100.0 * point.disk_share));
    note_recall(report, &label, &point.recalls);
    let fitting_queries = point.fitting.offered as f64 / point.all.offered as f64;
    let figures = [
        ("share of rows in namespaces that fit", Some(point.fitting_rows)),
        ("share of queries to them", Some(fitting_queries)),
        ("missed writes", Some(point.missed_writes)),
        ("queries refused or missed", Some(point.all.missed() as f64)),
        ("p99 ms of namespaces that fit", point.fitting.quantile_ms(0.99)),
        ("p99 ms of the others", point.others.quantile_ms(0.99)),
    ];
    for (name, value) in point.costs.into_iter().chain(figures) {
        report.note(format!("{label} {name}"), value);
    }
}

fn charts(points: &[Point]) -> [Chart; 2] {
    let across = "cache disk, % of the stored segments";
    let line = |name: &str, height: &dyn Fn(&Point) -> Option<f64>| Line {
        name: name.to_owned(),
        points: points.iter().filter_map(|it| Some((100.0 * it.disk_share, height(it)?))).collect(),
    };
    let ms = |tally: &Tally, quantile| {
        (tally.offered > 0).then(|| tally.quantile_ms(quantile).unwrap_or(f64::MAX))
    };
    let latencies = vec![
        line("p50 of all", &|point| ms(&point.all, 0.5)),
        line("p99 of namespaces that fit", &|point| ms(&point.fitting, 0.99)),
        line("p99 of the others", &|point| ms(&point.others, 0.99)),
    ];
    let dollars = |point: &Point| {
        let (_, gets) = point.costs.iter().find(|(name, _)| *name == GETS_A_QUERY)?;
        gets.map(|gets| gets * DOLLARS_A_MILLION_GETS)
    };
    let cost = Chart {
        title: "Bucket cost against cache size".into(),
        across: across.into(),
        up: "dollars a million queries".into(),
        heights: 0.001..100.0,
        lines: vec![line("GETs of segments", &dollars)],
    };
    [Chart::of_latency("Latency against cache size", across, latencies), cost]
}
