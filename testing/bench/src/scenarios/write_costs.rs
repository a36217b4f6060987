//! What writing costs: the bill for many busy namespaces, and the time and CPU of a bulk load.

use std::time::Duration;

use anyhow::{Result, bail};

use crate::load::bulk::Bulk;
use crate::load::{Popularity, Ranking, Stream, Work};
use crate::meter::Reading;
use crate::plan::{MIX, Plan};
use crate::report::Report;
use crate::saved::Corpus;
use crate::session::Session;

/// It lasts for several of each namespace's folds, so that the bill has their share.
pub const SPREAD_PLAN: Plan =
    Plan { namespaces: 200, rows: 20_000, largest: 100, query_rate: 0.0, ..Plan::HEADLINE };

pub const BULK_PLAN: Plan = Plan {
    nodes: 1,
    indexers: 3,
    namespaces: 1,
    rows: 1_000_000,
    largest: 1_000_000,
    dimensions: 768,
    has_text: true,
    ranking: Ranking::Hybrid,
    query_rate: 50.0,
    seconds: 5.0,
    ..Plan::HEADLINE
};

/// The last merge begins five seconds after the last write, so indexers that rest for longer have finished.
const RESTING_SECONDS: usize = 7;
const RESTING_CORES: f64 = 0.1;
const MAX_MERGING_SECONDS: usize = 900;

pub async fn spread(session: &mut Session) -> Result<()> {
    let (target, plan) = (session.populate().await?, session.plan);
    for namespaces in [plan.namespaces, plan.namespaces.div_ceil(10), 1] {
        let (name, popularity) =
            (format!("to {namespaces} busy"), Popularity::evenly((0..namespaces).collect()));
        let work = Work::Writes { mean_rows: plan.rows_per_batch, mix: MIX };
        let writes = Stream { name: "writes", rate: plan.write_rate, popularity, work };
        if session.wants(&name) {
            session.measure(&name, &target, vec![writes]).await?;
        }
    }
    Ok(())
}

pub async fn bulk(session: &mut Session, uses_log: bool) -> Result<()> {
    let (cluster, plan, metric) = (session.cluster()?, session.plan, session.arguments.data.metric);
    let corpus =
        Corpus { label: "bulk".into(), source: session.source(), sizes: plan.sizes(), metric };
    let target = session.unloaded(&corpus)?;
    let (bulk, read) = (Bulk::new(target.clone()), || Reading::take(Some(&cluster), &target));
    let before = read().await?;
    if uses_log {
        bulk.load_at_full_speed().await?
    } else {
        bulk.load_past_the_log().await?
    }
    let acknowledged = read().await?;
    bulk.await_indexing().await?;
    let indexed = read().await?;
    let awaits_merges = session.wants("merged");
    let (rows, report) = (plan.rows as f64, &mut session.report);
    let note_cpu = |report: &mut Report, reading: &Reading, until: &str| {
        for (seconds, role) in reading.cpu_seconds_since(&before).iter().zip(["node", "indexer"]) {
            let micros = seconds.map(|seconds| 1e6 * seconds / rows);
            report.note(format!("{role} CPU µs a row, until {until}"), micros);
        }
    };
    report.note("rows acknowledged a second", rows / acknowledged.seconds_since(&before));
    report.note("rows acknowledged and indexed a second", rows / indexed.seconds_since(&before));
    note_cpu(report, &indexed, "indexed");
    if !awaits_merges {
        return Ok(());
    }
    let merged = await_rest(read).await?;
    let merging = merged.seconds_since(&indexed) - RESTING_SECONDS as f64;
    report.note("seconds of merging after that", merging);
    report.note("write amplification", merged.write_amplification(&before, plan.rows, &target));
    note_cpu(report, &merged, "merged");
    // These check the rows and their indexes.
    let queries = plan.queries("queries", plan.query_rate, Popularity::only(0));
    session.measure("merged", &target, vec![queries]).await.map(drop)
}

/// Gives a reading from when the indexers have been resting for long enough.
async fn await_rest(read: impl AsyncFn() -> Result<Reading>) -> Result<Reading> {
    let (mut last, mut resting) = (read().await?, 0);
    for _ in 0..MAX_MERGING_SECONDS {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let earlier = std::mem::replace(&mut last, read().await?);
        let [_, indexers] = last.cpu_seconds_since(&earlier);
        resting = if indexers < Some(RESTING_CORES) { resting + 1 } else { 0 };
        if resting == RESTING_SECONDS {
            return Ok(last);
        }
    }
    bail!("the indexers never came to rest")
}
