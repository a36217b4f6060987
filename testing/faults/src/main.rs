//! The black-box fault run: it offers load to a real cluster while parts of it fail, records what
//! clients sent and got back, and checks the record against each promise in `docs/guarantees.md`.
//!
//! It knows only the HTTP API, and shares no code with the system that it judges.

#![allow(clippy::disallowed_methods, reason = "the fault run never runs under simulation")]

mod check;
mod clocks;
mod documents;
mod faults;
mod load;
mod record;
mod request;
mod run;
mod session;
mod story;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;

use crate::record::{Record, Setup};
use crate::session::Session;

/// Records clients while a cluster fails, and checks the record against each promise
#[derive(Parser)]
enum Command {
    /// Start a cluster on this machine, load it under faults, audit it and check the record
    Run(run::Arguments),
    /// Load a cluster whose faults come from outside
    Record {
        #[command(flatten)]
        target: Target,
        /// A node's URL. Repeat it for each node
        #[arg(long = "node", value_name = "URL", required = true)]
        nodes: Vec<String>,
        /// How long the load lasts, once the namespaces are filled
        #[arg(long)]
        seconds: u64,
        /// The longest that the network can delay a request and its hang-up
        #[arg(long, value_name = "MS", default_value_t = 60_000)]
        late_window: u64,
    },
    /// Once the faults have ended, read and write every namespace, and add that to the record
    Audit(Target),
    /// Check a record
    Check {
        /// The file to check
        record: PathBuf,
    },
}

#[derive(clap::Args)]
struct Target {
    /// The file that holds the record
    record: PathBuf,
    /// A key that may do everything. The nodes must run with `--backlog-limit 512KiB`
    #[arg(long, env = "FRESHET_API_KEY")]
    api_key: String,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<ExitCode> {
    match Command::parse() {
        Command::Run(arguments) => return judge(&run::run(arguments).await?),
        Command::Check { record } => return judge(&record),
        Command::Record { target, nodes, seconds, late_window } => {
            let setup = Setup::new(nodes, late_window);
            let session = Session::begin(&target.record, setup, &target.api_key)?;
            load::fill(&session).await?;
            println!("filled; faults may begin");
            load::offer(&session, tokio::time::sleep(Duration::from_secs(seconds))).await;
        }
        Command::Audit(target) => {
            load::audit(&Session::resume(&target.record, &target.api_key)?).await;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn judge(record: &Path) -> Result<ExitCode> {
    let report = check::check(&Record::read(record)?);
    print!("{report}");
    Ok(if report.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
