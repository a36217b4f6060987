//! Runs a range of seeds on all cores, or one seed with its log.
#![allow(clippy::disallowed_methods, reason = "it times the runs from outside")]

use std::num::NonZero;
use std::process::ExitCode;

use clap::Parser;
use freshet_simulation::run_seeds;
use tracing_subscriber::fmt::format::Writer;

/// Runs whole clusters under seeded faults, and checks what their clients saw.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// How many to run at once [default: one for each core].
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Stop after this many failures.
    #[arg(long, default_value_t = 1)]
    failures: usize,
    /// Print the log of one seed, with a filter such as `info` or `debug`.
    #[arg(long, conflicts_with = "seeds")]
    log: Option<String>,
}

fn main() -> ExitCode {
    let Arguments { first, seeds, threads, failures, log } = Arguments::parse();
    if let Some(filter) = log {
        let timer: fn(&mut Writer) -> _ = |writer| {
            static START: std::sync::OnceLock<tokio::time::Instant> = std::sync::OnceLock::new();
            write!(
                writer,
                "{:8.3}",
                START.get_or_init(tokio::time::Instant::now).elapsed().as_secs_f64()
            )
        };
        let log = tracing_subscriber::fmt().with_env_filter(filter).with_timer(timer);
        log.with_ansi(false).with_target(false).init();
    }
    let threads = threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let began = std::time::Instant::now();
    let (tally, failures) = run_seeds(first..first.saturating_add(seeds), threads, failures);
    tally.iter().for_each(|(what, count)| println!("{count:>12} {what}"));
    failures.iter().for_each(|failure| println!("seed {}: {}", failure.seed, failure.reason));
    let passed = tally.get("seeds passed").unwrap_or(&0);
    println!("{passed} passed, {} failed in {:.1}s", failures.len(), began.elapsed().as_secs_f64());
    match failures.first() {
        Some(failure) => {
            println!(
                "replay: cargo run -p freshet-simulation -- --first {} --log debug",
                failure.seed
            );
            ExitCode::FAILURE
        }
        None => ExitCode::SUCCESS,
    }
}
