//! The whole run on one machine: load under faults, an audit, the loss of every process and every
//! cache, and a second audit.

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshet_local::{Latency, LocalCluster, Options};
use futures::future::join_all;

use crate::clocks::Clocks;
use crate::faults::Injector;
use crate::load;
use crate::record::{Event, Record, Setup};
use crate::request::BACKLOG_LIMIT;
use crate::session::Session;

/// Loopback delays nothing, but a request can wait in the socket of a node that is briefly
/// stalled, on each of its hops.
const LATE_WINDOW_MS: u64 = 3000;

/// Short times, so that collection, purges and releases race the faults; and a small memory cache,
/// so that the disk is read.
const NODE_FLAGS: &str = "--grace 2000 --purge-within 20s --idle-release 3000 \
    --cache-memory 16MiB --cache-disk 256MiB --threads 4";
/// Less than any corpus.
const SPREAD_FLAGS: &str = "--part-limit 1MiB";
/// Too little memory to merge the largest corpus in one job.
const INDEXER_FLAGS: &str = "--threads 2 --memory 24MiB";

#[derive(clap::Args)]
pub struct Arguments {
    /// How long the faults last
    #[arg(long, default_value_t = 1800)]
    seconds: u64,
    /// How many sponsors each node takes
    #[arg(long, env = "FRESHET_SPONSORS", default_value_t = 3)]
    sponsors: usize,
    /// Have the nodes hold so little of one namespace that each corpus is spread over all of them
    #[arg(long)]
    spread: bool,
    /// How many nodes to start
    #[arg(long, default_value_t = 4)]
    nodes: usize,
    /// How many indexers to start
    #[arg(long, default_value_t = 2)]
    indexers: usize,
    /// The folder in which each run gets one of its own, for its record, bucket and logs
    #[arg(long, value_name = "DIR", default_value = "target/faults")]
    data: PathBuf,
    /// The program to test [default: build it, in the same profile as this one]
    #[arg(long, value_name = "FILE")]
    freshet: Option<PathBuf>,
}

/// Returns the path of the record.
pub async fn run(arguments: Arguments) -> Result<PathBuf> {
    let mut setup = Setup::new(Vec::new(), LATE_WINDOW_MS);
    let data = arguments.data.join(&setup.run);
    println!("nodes ask for {} sponsors", arguments.sponsors);
    let options = options(&arguments, data.clone())?;
    let clocks = Clocks::build(&data.join("clocks"), &options.binary);
    let clocks = clocks.map_err(|why| println!("no clock is stopped: {why}")).ok();
    let cluster = LocalCluster::start(options).await?;
    if let Some(clocks) = &clocks {
        clocks.install(&cluster).await?;
    }
    setup.nodes = cluster.urls();
    let path = data.join("record.jsonl");
    println!("recording to {}", path.display());
    let session = Session::begin(&path, setup, cluster.api_key())?;
    load::fill(&session).await?;

    let injector = Injector::new(&cluster, &session, clocks);
    let mut injected = Ok(());
    let duration = Duration::from_secs(arguments.seconds);
    load::offer(&session, async { injected = injector.inject_for(duration).await }).await;
    injected?;
    load::audit(&session).await;

    injector.note_exits()?;
    join_all(cluster.processes().iter().map(|process| process.kill())).await;
    cluster.nodes().iter().try_for_each(|node| node.wipe())?;
    cluster.start_all().await?;
    load::audit(&session).await;

    injector.note_exits()?;
    for process in cluster.processes() {
        process.kill().await;
        process.wipe().context("removing caches and the bucket")?;
        let log = std::fs::read(process.log())?;
        for line in String::from_utf8_lossy(&log).lines().filter(|line| line.contains("panicked")) {
            session.note(Event::Crash(format!("{}: {line}", process.name())));
        }
    }
    if arguments.spread {
        let is_spread = |(_, event): &(_, Event)| matches!(event, Event::HolderTasks(_));
        ensure!(Record::read(&path)?.events.iter().any(is_spread), "no namespace was spread");
    }
    Ok(path)
}

fn options(arguments: &Arguments, data: PathBuf) -> Result<Options> {
    let words = |flags: &str| flags.split_whitespace().map(str::to_owned).collect();
    let spread = if arguments.spread { SPREAD_FLAGS } else { "" };
    Ok(Options {
        nodes: arguments.nodes,
        indexers: arguments.indexers,
        latency: Latency::REFERENCE,
        environment: vec![("FRESHET_SPONSORS".into(), arguments.sponsors.to_string())],
        node_flags: words(&format!("{NODE_FLAGS} --backlog-limit {BACKLOG_LIMIT} {spread}")),
        indexer_flags: words(INDEXER_FLAGS),
        ..Options::new(arguments.freshet.clone().map_or_else(build_freshet, Ok)?, data)
    })
}

fn build_freshet() -> Result<PathBuf> {
    let cargo = std::env::var_os("CARGO").context("outside `cargo run`, pass --freshet")?;
    let profile = if cfg!(debug_assertions) { "dev" } else { "release" };
    let build = Command::new(cargo).args(["build", "-p", "freshet", "--profile", profile]).status();
    ensure!(build?.success(), "freshet did not build");
    Ok(std::env::current_exe()?.with_file_name("freshet"))
}
