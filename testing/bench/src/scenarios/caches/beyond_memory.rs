//! What a query costs when its rows are on the cache disk, and how many the node can serve.
//!
//! For each size of memory there are three steps. A light load shows the reads that a query makes,
//! and so the rate at which the drive would be at its limit. Half of that rate is then offered.
//! Last, the rate is raised until the node no longer keeps up.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::task::block_in_place;

use super::stage::Stage;
use super::{DISK_SHARE, note_recall, traffic};
use crate::drive::Limits;
use crate::meter::{
    CPU_MS_A_QUERY, DEVICE_SHARE, DISK_KB_A_QUERY, DISK_READS_A_QUERY, GETS_A_QUERY, PEAK_NODE_MIB,
};
use crate::plan::Plan;
use crate::report::{Figures, Run};
use crate::session::Session;

/// The smaller comes first, so that the summary ends with the usual one.
const MEMORY_SHARES: [f64; 2] = [0.05, 0.1];
const MAX_WARMING: Duration = Duration::from_secs(90);

/// A node that hardly reads its disk is offered no more than this, whatever the drive could bear.
const MAX_HALF_RATE: f64 = 10_000.0;

/// A node keeps up while it answers this share of the queries before the run ends, with this p99.
const KEPT_UP_SHARE: f64 = 0.97;
const KEPT_UP_P99_MS: f64 = 500.0;
/// The search for the highest rate multiplies it by this until the node falls behind, and then
/// narrows the gap.
const GROWTH: f64 = 1.5;
const CLOSE_ENOUGH: f64 = 1.12;
const MAX_STEPS: usize = 6;
const STEP_SECONDS: f64 = 6.0;
const STEP_WARM_UP_SECONDS: f64 = 2.0;

pub async fn play(session: &mut Session) -> Result<()> {
    let mut stage = Stage::load(session, "caches", session.plan.sizes()).await?;
    stage.wipe().await?;
    let node = stage.cluster.node(0);
    let folder = node.directory().parent().context("the cache has no parent folder")?;
    let limits = block_in_place(|| Limits::measure(folder))?;
    session.report.note("drive's limit, reads/s of 4 KiB", limits.reads_per_second);
    session.report.note("drive's limit, MB/s in reads of 64 KiB", limits.bytes_per_second / 1e6);
    let given = &session.arguments.cluster;
    let disk_share = given.disk_share.unwrap_or(DISK_SHARE);
    for share in given.memory_share.map_or(MEMORY_SHARES.to_vec(), |share| vec![share]) {
        let label = format!("{:.0}%", 100.0 * share);
        // What an overloaded node left on the disk must not count against the next one.
        stage.wipe().await?;
        stage.restart(share, disk_share).await?;
        stage.warm(session, &format!("{label} warming"), MAX_WARMING).await?;
        session.report.note(format!("{label} memory cache MiB"), (stage.bytes(share) >> 20) as f64);
        measure(session, &stage, &label, limits).await?;
    }
    Ok(())
}

async fn measure(session: &mut Session, stage: &Stage, label: &str, limits: Limits) -> Result<()> {
    let (plan, target) = (session.plan, &stage.target);
    let name = format!("{label} light");
    let light = session.measure(&name, target, traffic(&plan, plan.query_rate)).await?;
    let reads = light.figure(DISK_READS_A_QUERY).unwrap_or(0.0);
    let kilobytes = light.figure(DISK_KB_A_QUERY).unwrap_or(0.0);
    let mut limit = limits.queries_per_second(reads, 1e3 * kilobytes);
    let half_rate = (limit / 2.0).min(MAX_HALF_RATE);
    let mut recalls: Vec<f64> = light.recalls().collect();
    let mut figures = key_figures(light);

    let (name, mut first_step) = (format!("{label} half"), GROWTH * half_rate);
    if session.wants(&name) {
        let half = session.measure(&name, target, traffic(&plan, half_rate)).await?;
        (recalls, figures) = (half.recalls().collect(), key_figures(half));
        if !kept_up(half) {
            first_step = half.per_second(half.queries_in_time).max(plan.query_rate);
        }
    }
    if session.wants(&format!("{label} highest")) {
        let highest = find_highest_rate(session, stage, label, first_step).await?;
        session.report.note(format!("{label} highest queries/s"), highest);
        // A node's batched reads can outdo the blocking ones that measured the drive. The limit is
        // then at least what the node reached, and half of it has not been offered yet.
        if let Some(highest) = highest.filter(|rate| *rate > limit) {
            limit = highest;
            let again = format!("{label} half again");
            let half = session.measure(&again, target, traffic(&plan, limit / 2.0)).await?;
            (recalls, figures) = (half.recalls().collect(), key_figures(half));
        }
    }
    let limit = limit.is_finite().then_some(limit);
    session.report.note(format!("{label} queries/s at the drive's limit"), limit);
    note_recall(&mut session.report, label, &recalls);
    for (name, value) in figures {
        session.report.note(format!("{label} {name}"), value);
    }
    Ok(())
}

fn key_figures(run: &Run) -> Figures {
    let queries = run.queries();
    let mut figures = vec![
        ("missed writes", Some(run.writes().missed() as f64)),
        ("queries/s in the figures below", Some(run.per_second(queries.offered))),
    ];
    let costs = [
        PEAK_NODE_MIB,
        GETS_A_QUERY,
        DEVICE_SHARE,
        DISK_READS_A_QUERY,
        DISK_KB_A_QUERY,
        CPU_MS_A_QUERY,
    ];
    figures.extend(costs.map(|name| (name, run.figure(name))));
    figures.extend([("p50 ms", queries.quantile_ms(0.5)), ("p99 ms", queries.quantile_ms(0.99))]);
    figures.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
}

fn kept_up(run: &Run) -> bool {
    let queries = run.queries();
    run.queries_in_time as f64 >= KEPT_UP_SHARE * queries.offered as f64
        && queries.quantile_ms(0.99).is_some_and(|ms| ms < KEPT_UP_P99_MS)
}

/// The highest rate tried at which the node kept up.
async fn find_highest_rate(
    session: &mut Session,
    stage: &Stage,
    label: &str,
    mut rate: f64,
) -> Result<Option<f64>> {
    let plan = session.plan;
    let (seconds, warm_up_seconds) = (STEP_SECONDS, STEP_WARM_UP_SECONDS);
    session.plan = Plan { seconds, warm_up_seconds, recall_samples: 0, ..plan };
    let (mut met, mut missed) = (None, None);
    for _ in 0..MAX_STEPS {
        let name = format!("{label} at {rate:.0}");
        let run = session.measure(&name, &stage.target, traffic(&plan, rate)).await?;
        *if kept_up(run) { &mut met } else { &mut missed } = Some(rate);
        rate = match (met, missed) {
            (Some(met), Some(missed)) if missed < CLOSE_ENOUGH * met => break,
            (Some(met), Some(missed)) => f64::sqrt(met * missed),
            (Some(_), None) => rate * GROWTH,
            (None, _) => rate / GROWTH,
        };
    }
    session.plan = plan;
    Ok(met)
}
