//! How the cost of a query grows with the rows of one namespace.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};

use crate::clock;
use crate::data::Source;
use crate::data::filter::Filters;
use crate::load::Work;
use crate::load::bulk::Bulk;
use crate::plan::Plan;
use crate::report::{Chart, Line};
use crate::saved::Corpus;
use crate::session::Session;
use crate::target::Target;

/// The plan's rows are divided by each of these in turn.
const DIVISORS: [u64; 3] = [100, 10, 1];

/// Each size gets these runs, at these shares of the plan's rate of queries. The `away` filters are
/// measured apart as well, because they cost many times what the others do.
const RUNS: [(&str, Filters, f64); 3] =
    [("near", Filters::Near, 1.0), ("away", Filters::Away, 0.02), ("all", Filters::All, 1.0)];

/// Merging is taken to be over once no job has finished for this long, plus so much for each million
/// rows up to the size of the largest job.
const LEAST_QUIET: Duration = Duration::from_secs(8);
const QUIET_PER_MILLION_ROWS: Duration = Duration::from_secs(8);
const LARGEST_JOB_MILLIONS: u32 = 5;
const JOBS_POLL: Duration = Duration::from_secs(1);

pub fn plan() -> Plan {
    let plan = Plan::one_namespace(100_000_000);
    Plan { nodes: 1, dimensions: 64, query_rate: 1_000.0, seconds: 30.0, ..plan }
}

pub async fn growth(session: &mut Session) -> Result<()> {
    let mut lines =
        RUNS.map(|(label, ..)| Line { name: format!("{label} filters"), points: Vec::new() });
    for rows in DIVISORS.map(|divisor| (session.plan.largest / divisor).max(1) as u32) {
        let name = |filters: &str| format!("({rows} rows) {filters} filters");
        let wanted = Vec::from_iter(
            RUNS.iter().zip(&mut lines).filter(|(run, _)| session.wants(&name(run.0))),
        );
        if wanted.is_empty() {
            continue;
        }
        let (source, metric) =
            (Source::Narrow(session.source().into()), session.arguments.data.metric);
        let corpus = Corpus { label: format!("large{rows}"), source, sizes: vec![rows], metric };
        let target = session.populate_with(corpus).await?;
        ensure!(target.nodes.count() == 1, "this scenario reads the metrics of a single node");
        await_merges(&Bulk::new(target.clone()), rows).await?;
        for (&(label, filters, share), line) in wanted {
            let cost = measure(session, &target, &name(label), filters, share).await?;
            line.points.push((f64::from(rows).log10(), cost));
        }
    }
    session.report.charts.push(Chart {
        title: "Search time against rows".into(),
        across: "rows, as a power of ten".into(),
        up: "milliseconds on a search thread, for each query".into(),
        heights: 0.1..100.0,
        lines: lines.into(),
    });
    Ok(())
}

/// A bulk load leaves merges behind, which would be measured in place of the steady state.
async fn await_merges(bulk: &Bulk, rows: u32) -> Result<()> {
    let quiet = LEAST_QUIET + QUIET_PER_MILLION_ROWS * (rows / 1_000_000).min(LARGEST_JOB_MILLIONS);
    let (mut jobs, mut since) = (0.0, tokio::time::Instant::now());
    while since.elapsed() < quiet {
        let now = bulk.metric("freshet_jobs_total").await?;
        if std::mem::replace(&mut jobs, now) != now {
            since = tokio::time::Instant::now();
        }
        tokio::time::sleep(JOBS_POLL).await;
    }
    Ok(())
}

/// Gives the milliseconds that each query took on a search thread.
async fn measure(
    session: &mut Session,
    target: &Arc<Target>,
    name: &str,
    filters: Filters,
    share: f64,
) -> Result<f64> {
    let (plan, bulk) = (session.plan, Bulk::new(target.clone()));
    let mut streams = plan.traffic_with(share * plan.query_rate, 0.0);
    for stream in &mut streams {
        if let Work::Queries { top_k, .. } = stream.work {
            stream.work = Work::Queries { top_k, filters };
        }
    }
    let search_micros = async {
        let before = bulk.metric("freshet_search_microseconds_total").await?;
        tokio::time::sleep(Duration::from_micros(clock::micros(plan.seconds) as u64)).await;
        Ok(bulk.metric("freshet_search_microseconds_total").await? - before)
    };
    let measured = session.measure_during(name, target, streams, search_micros).await?;
    let cost = measured.event / 1e3 / measured.run.queries_in_time.max(1) as f64;
    measured.run.note("search ms a query", cost);
    Ok(cost)
}
