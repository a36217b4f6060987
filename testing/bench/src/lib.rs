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
mod cores;
#[doc(hidden)]
pub mod data;
mod drive;
mod load;
mod meter;
mod neighbour;
mod plan;
mod progress;
mod report;
mod saved;
mod scenarios;
mod session;
mod target;

use anyhow::{Context, Result};

pub use arguments::Arguments;
use report::Report;
use scenarios::Scenario;
use session::Session;

/// Threads for loading data and directing a scenario. Measured load has threads of its own.
const CONTROL_THREADS: usize = 4;

/// Runs one scenario and publishes its report. It is an error if any answer was wrong.
/// The nodes of a local cluster divide `cache_memory_bytes` among them.
pub fn run(arguments: Arguments, cache_memory_bytes: u64) -> Result<()> {
    let scenario = arguments.scenario;
    if scenario == Scenario::Merge {
        let mut shards = arguments.reports.iter().map(|path| Report::read(path));
        let mut merged = shards.next().context("name the report.json of each shard")??;
        shards.try_for_each(|shard| merged.absorb(shard?))?;
        return merged.publish(&arguments.output_directory());
    }
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(CONTROL_THREADS).enable_all().build()?;
    if scenario == Scenario::Scorecard {
        return runtime.block_on(scenarios::scorecard::run(arguments, cache_memory_bytes));
    }
    if scenario == Scenario::Hostile {
        return runtime.block_on(scenarios::hostile::run(arguments));
    }
    let plan = scenario.plan().adjusted(&arguments);
    let story = async |session: &mut Session| scenario.play(session).await;
    runtime.block_on(Session::play(plan, arguments, cache_memory_bytes, story))
}
