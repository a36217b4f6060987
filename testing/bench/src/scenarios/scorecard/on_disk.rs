//! The parts whose rows are on the cache disk: one node, 768-d rows with text, and memory for a tenth.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::task::block_in_place;

use super::{Card, Part};
use crate::drive::Limits;
use crate::load::observations::Record;
use crate::load::{Popularity, Stream, Work};
use crate::meter::{CPU_MS_A_QUERY, DISK_KB_A_QUERY, DISK_READS_A_QUERY, PEAK_NODE_MIB};
use crate::plan::Plan;
use crate::report::p99_ms_by_second;
use crate::report::tally::Tally;
use crate::scenarios::caches::stage::Stage;
use crate::scenarios::caches::{self, MEMORY_SHARE, MIX, traffic};
use crate::session::Session;

pub const PLAN: Plan = Plan { rows: 1_000_000, largest: 200_000, ..caches::PLAN };

/// Room for the segments, and for the inputs and outputs of merges at once.
const DISK_SHARE: f64 = 2.0;
const MAX_WARMING: Duration = Duration::from_secs(15);
const LIGHT_SECONDS: f64 = 2.0;
const SECONDS: f64 = 10.0;
/// A node that hardly reads its disk is offered no more than this, whatever the drive could bear.
const MAX_QUERY_RATE: f64 = 5_000.0;

/// Ten times over, a calm stretch and then a burst of writes to the largest namespace.
const BURSTS: usize = 10;
const CALM_SECONDS: f64 = 20.0;
const BURST_SECONDS: f64 = 10.0;
const BURST_ROWS_A_SECOND: f64 = 10_000.0;
const BURST_ROWS_A_BATCH: f64 = 50.0;

pub async fn play(session: &mut Session, parts: &[Part], card: &mut Card) -> Result<()> {
    // The drive is measured first, while nothing else uses it.
    let node = session.cluster()?.node(0);
    let folder = node.directory().parent().context("the cache has no parent folder")?;
    let limits = block_in_place(|| Limits::measure(folder))?;
    let data_bytes = session.plan.data_bytes();
    let stage = Stage::load_through_caches(session, data_bytes, MEMORY_SHARE, DISK_SHARE).await?;
    stage.warm(session, "warming", MAX_WARMING).await?;
    let query_rate = half_of_the_limit(session, &stage, limits).await?;
    if parts.contains(&Part::OnDisk) {
        steady(session, &stage, query_rate, card).await?;
    }
    if parts.contains(&Part::Bursts) {
        bursts(session, &stage, query_rate, card).await?;
    }
    Ok(())
}

/// A light load shows what a query reads, and so the rate at which the drive would be at its limit.
async fn half_of_the_limit(session: &mut Session, stage: &Stage, limits: Limits) -> Result<f64> {
    let plan = session.plan;
    session.plan.recall_samples = 0;
    session.set_lengths(0.0, LIGHT_SECONDS);
    let light = session.measure("light", &stage.target, traffic(&plan, plan.query_rate)).await?;
    let reads = light.figure(DISK_READS_A_QUERY).unwrap_or(0.0);
    let bytes = 1e3 * light.figure(DISK_KB_A_QUERY).unwrap_or(0.0);
    session.plan = plan;
    let half = limits.queries_per_second(reads, bytes) / 2.0;
    Ok(half.min(MAX_QUERY_RATE * session.arguments.data.scale))
}

async fn steady(session: &mut Session, stage: &Stage, rate: f64, card: &mut Card) -> Result<()> {
    session.set_lengths(1.0, SECONDS);
    let run = session.measure("on-disk", &stage.target, traffic(&session.plan, rate)).await?;
    let figures = [
        ("queries_s", Some(rate)),
        ("p99_ms", run.queries().quantile_ms(0.99)),
        ("cpu_ms", run.figure(CPU_MS_A_QUERY)),
        ("read_kb", run.figure(DISK_KB_A_QUERY)),
        ("peak_mib", run.figure(PEAK_NODE_MIB)),
        ("recall", run.recalls().reduce(f64::min)),
    ];
    for (name, value) in figures {
        card.note(Part::OnDisk, name, value);
    }
    Ok(())
}

async fn bursts(session: &mut Session, stage: &Stage, rate: f64, card: &mut Card) -> Result<()> {
    session.plan.recall_samples = 0;
    let mut queries = Tally::default();
    let mut p99s_ms = Vec::new();
    let mut cpu_ms = 0.0;
    let mut peak_mib = None;
    for step in 0..2 * BURSTS {
        let is_burst = step % 2 == 1;
        let mut streams = traffic(&session.plan, rate);
        streams.extend(is_burst.then(|| burst(session.arguments.data.scale)));
        session.set_lengths(0.0, if is_burst { BURST_SECONDS } else { CALM_SECONDS });
        let name = format!("{} {}", if is_burst { "burst" } else { "calm" }, step / 2);
        let nothing = async { Ok(()) };
        let measured = session.measure_during(&name, &stage.target, streams, nothing).await?;
        let tally = measured.run.queries();
        cpu_ms += measured.run.figure(CPU_MS_A_QUERY).unwrap_or(f64::NAN) * tally.answered() as f64;
        queries.absorb(&tally);
        p99s_ms.extend(p99_ms_by_second(&measured.seen, Record::is_query));
        peak_mib = measured.run.figure(PEAK_NODE_MIB);
    }
    let figures = [
        ("queries_s", Some(rate)),
        ("p99_ms", queries.quantile_ms(0.99)),
        ("worst_ms", p99s_ms.into_iter().reduce(f64::max)),
        ("cpu_ms", Some(cpu_ms / queries.answered() as f64)),
        ("peak_mib", peak_mib),
    ];
    for (name, value) in figures {
        card.note(Part::Bursts, name, value);
    }
    Ok(())
}

fn burst(scale: f64) -> Stream {
    Stream {
        name: "burst writes",
        rate: scale * BURST_ROWS_A_SECOND / BURST_ROWS_A_BATCH,
        popularity: Popularity::only(0),
        work: Work::Writes { mean_rows: BURST_ROWS_A_BATCH, mix: MIX },
    }
}
