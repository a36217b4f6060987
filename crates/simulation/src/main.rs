//! Runs a range of seeds on all cores, or one seed with its log.
#![allow(clippy::disallowed_methods, reason = "it times the runs from outside")]

use std::num::NonZero;
use std::process::ExitCode;

use clap::Parser;
use freshet_simulation::{Failure, Summary, Tally, run_seeds};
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
    #[arg(long, default_value = "1")]
    failures: NonZero<usize>,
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
    let (began, mut total) = (std::time::Instant::now(), Tally::new());
    let (mut passed, mut failed) = (0, 0);
    for outcome in run_seeds(first..first.saturating_add(seeds), threads) {
        match outcome {
            Ok(Summary { tally, .. }) => {
                tally
                    .into_iter()
                    .for_each(|(what, count)| *total.entry(what).or_default() += count);
                passed += 1;
            }
            Err(Failure { seed, reason }) => {
                println!("seed {seed}: {reason}");
                println!("replay: cargo run -p freshet-simulation -- --first {seed} --log debug");
                failed += 1;
            }
        }
        if failed >= failures.get() {
            break;
        }
    }
    total.iter().for_each(|(what, count)| println!("{count:>12} {what}"));
    println!("{passed} passed, {failed} failed in {:.1}s", began.elapsed().as_secs_f64());
    if passed == seeds { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
