//! Counts what fixed requests cost, and compares that with the counts in `counts.toml`.
//!
//! Times are too noisy to show that a change has made a query 5% dearer, but counts are exact. So real
//! nodes run here on one thread and a paused clock, and what they allocate, score, read and send is
//! counted. The result depends on the code alone, not on the machine or on how busy it is.
#![allow(clippy::disallowed_methods, reason = "this crate is what stands behind Host")]

mod cases;
mod data;
mod meter;
mod record;
mod rig;
mod world;

use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::Parser;
use freshet_host::planting;

use crate::record::Record;

/// Regressions that a build with the feature `planted-bugs` can switch on, each with the count that
/// must show it.
const PLANTED: [(&str, &str); 6] = [
    ("copy-each-row", "allocations"),
    ("search-on-another-thread", "thread_changes"),
    ("search-twice", "rows_scored"),
    ("greet-before-forwarding", "peer_messages"),
    ("read-disk-twice", "disk_reads"),
    ("one-more-get", "bucket_gets"),
];

/// Fails if a count differs from the recorded one by more than a few percent.
#[derive(Parser)]
struct Arguments {
    /// Write the present counts to counts.toml.
    #[arg(long)]
    update: bool,
    /// Print the present counts, and compare nothing.
    #[arg(long, conflicts_with = "update")]
    print: bool,
    /// Switch each planted regression on in turn, and fail unless the counts show it.
    #[arg(long, conflicts_with_all = ["update", "print"])]
    hunt: bool,
}

fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    let buckets = cases::Buckets::load();
    let counted = cases::count_all(&buckets);
    if arguments.print {
        print!("{counted}");
    } else if arguments.update {
        let differences = counted.differences_from(&Record::read().unwrap_or_default());
        differences.iter().for_each(|difference| println!("{difference}"));
        counted.write()?;
    } else if arguments.hunt {
        hunt(&buckets, &counted)?;
    } else {
        return Ok(compare(&counted, &Record::read()?));
    }
    Ok(ExitCode::SUCCESS)
}

fn compare(counted: &Record, recorded: &Record) -> ExitCode {
    let differences = counted.differences_from(recorded);
    if differences.is_empty() {
        println!("Every count is as recorded.");
        return ExitCode::SUCCESS;
    }
    differences.iter().for_each(|difference| println!("{difference}"));
    println!(
        "If that is meant, run `cargo run -p freshet-costs -- --update`, and say why in the commit."
    );
    ExitCode::FAILURE
}

fn hunt(buckets: &cases::Buckets, sound: &Record) -> Result<()> {
    ensure!(planting::IS_POSSIBLE, "--hunt needs `--features planted-bugs`");
    for (regression, count) in PLANTED {
        planting::plant(Some(regression));
        let differences = cases::count_all(buckets).differences_from(sound);
        let mut rises = differences.iter().filter(|it| it.count == count && it.now > it.before);
        let rise = rises.next();
        ensure!(rise.is_some(), "{regression} did not raise {count}");
        rise.inspect(|rise| println!("{regression}: {rise}, and {} more cases", rises.count()));
    }
    Ok(())
}
