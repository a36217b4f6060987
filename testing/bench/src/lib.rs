//! `freshet bench`: an open-loop load generator that checks every answer, and the benchmarks
//! built on it. It knows a cluster only through the public API.
//!
//! From the bottom up: `data` defines rows, queries and filters; `check` judges answers against a
//! ledger of writes; `client` speaks HTTP; `load` offers requests on a schedule; `report` sums them
//! up; `session` ties these to one cluster; and each of the `scenarios` is a short story told with
//! a session.

#![allow(clippy::disallowed_methods, reason = "benchmarks never run under simulation")]

mod arguments;
mod check;
mod client;
mod clock;
#[doc(hidden)]
pub mod data;
mod drive;
mod load;
mod meter;
mod plan;
mod progress;
mod report;
mod saved;
mod scenarios;
mod session;
mod target;

use anyhow::{Context, Result, anyhow};
use tokio::signal::unix::{SignalKind, signal};

pub use arguments::Arguments;
use report::Report;
use scenarios::Scenario;
use session::Session;

/// Threads for loading data and directing a scenario. Measured load has threads of its own.
const CONTROL_THREADS: usize = 4;

/// Runs one scenario and publishes its report. It is an error if any answer was wrong.
/// The nodes of a local cluster divide `cache_memory_bytes` among them.
pub fn run(arguments: Arguments, cache_memory_bytes: u64) -> Result<()> {
    let directory = arguments.output_directory();
    let report = if arguments.scenario == Scenario::Merge {
        let mut shards = arguments.reports.iter().map(|path| Report::read(path));
        let mut merged = shards.next().context("name the report.json of each shard")??;
        shards.try_for_each(|shard| merged.absorb(shard?))?;
        merged
    } else {
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(CONTROL_THREADS).enable_all().build()?;
        let (report, ended) = runtime.block_on(play(arguments, cache_memory_bytes))?;
        if let Err(error) = ended {
            // What was measured before the failure often explains it.
            return report.publish(&directory).and(Err(error));
        }
        report
    };
    report.publish(&directory)
}

async fn play(arguments: Arguments, cache_memory_bytes: u64) -> Result<(Report, Result<()>)> {
    let scenario = arguments.scenario;
    let mut session =
        Session::open(scenario.plan().adjusted(&arguments), arguments, cache_memory_bytes).await?;
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let ended = tokio::select! {
        ended = scenario.play(&mut session) => ended,
        _ = interrupt.recv() => Err(anyhow!("interrupted")),
        _ = terminate.recv() => Err(anyhow!("terminated")),
    };
    Ok((session.close(ended.is_ok()).await?, ended))
}
