//! Runs a range of seeds on all cores, or one seed with its log.
#![allow(clippy::disallowed_methods, reason = "it times the runs from outside")]

use std::num::NonZero;
use std::ops::Range;
use std::process::ExitCode;

use clap::Parser;
use freshet_simulation::{
    FIRST_SPREADING, Failure, LONG_FAULTS_PERIOD, SPREADING_PERIOD, Summary, Tally, planted,
    run_seeds, unreached_marks,
};
use tracing_subscriber::fmt::format::Writer;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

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
    /// Run only the seeds that have long faults, which are one in twenty.
    #[arg(long, conflicts_with = "hunt")]
    long_faults: bool,
    /// Run only the seeds whose namespaces are spread over several nodes, which are one in five.
    #[arg(long, conflicts_with_all = ["hunt", "long_faults"])]
    spread: bool,
    /// Fail unless the seeds, between them, reach every rare step and outcome.
    #[arg(long)]
    require_marks: bool,
    /// Switch on a bug of planted.toml. It needs the feature `planted-bugs`.
    #[arg(long, value_parser = planted::find)]
    plant: Option<&'static str>,
    /// Plant these bugs in turn [default: all but those of staged.toml], and require `--failures` failing seeds of each.
    #[arg(long, num_args = 0.., value_parser = planted::find, conflicts_with_all = ["plant", "log"])]
    hunt: Option<Vec<&'static str>>,
}

fn main() -> ExitCode {
    let Arguments {
        first,
        seeds,
        threads,
        failures,
        log,
        long_faults,
        spread,
        require_marks,
        plant,
        hunt,
    } = Arguments::parse();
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
    let range = first..first.saturating_add(seeds);
    if let Some(bugs) = hunt {
        return hunt_bugs(bugs, &range, threads, failures.get());
    }
    freshet_host::planting::plant(plant);
    let (began, mut total) = (std::time::Instant::now(), Tally::new());
    let (mut passed, mut failed) = (0, 0);
    let period = if long_faults { LONG_FAULTS_PERIOD } else { 1 };
    let chosen = (first..).filter(move |seed| seed.is_multiple_of(period));
    let chosen = chosen.filter(move |seed| !spread || seed % SPREADING_PERIOD == FIRST_SPREADING);
    for outcome in run_seeds(chosen.take(seeds as usize), threads) {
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
    let unreached = if require_marks { unreached_marks(&total) } else { Vec::new() };
    unreached.iter().for_each(|mark| println!("never reached: {mark}"));
    println!("{passed} passed, {failed} failed in {:.1}s", began.elapsed().as_secs_f64());
    if passed == seeds && unreached.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Prints a Markdown table, and fails unless each bug makes `wanted` seeds fail.
fn hunt_bugs(
    bugs: Vec<&'static str>,
    seeds: &Range<u64>,
    threads: usize,
    wanted: usize,
) -> ExitCode {
    let bugs = if bugs.is_empty() { planted::unstaged() } else { bugs };
    let began = std::time::Instant::now();
    let mut missed = 0;
    println!("| Bug | Failing seeds | Seeds run | First | What it showed |\n|---|---|---|---|---|");
    let mut caught = planted::catch_again(if wanted == 1 { &bugs } else { &[] }, seeds, threads);
    for bug in &bugs {
        let (tried, failures) = match caught.remove(bug) {
            Some(failure) => (1, vec![failure]),
            None => planted::hunt(bug, seeds.clone(), threads, wanted),
        };
        let first = failures.first().map_or("NOT CAUGHT |".into(), |Failure { seed, reason }| {
            format!("{seed} | {:.70}", reason.lines().take(2).last().unwrap_or_default())
        });
        println!("| `{bug}` | {} | {tried} | {first} |", failures.len());
        missed += usize::from(failures.len() < wanted);
    }
    let seconds = began.elapsed().as_secs_f64();
    println!("{} passed, {missed} failed in {seconds:.1}s", bugs.len() - missed);
    if missed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
