//! `freshet doctor`: says whether a store is safe to keep a cluster in, and how fast it is.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use freshet_bucket::Bucket;
use freshet_bucket::doctor::{Check, Doctor, Finding, Timing};
use freshet_host::Host;

use crate::process;

/// The flags of `freshet doctor`.
#[derive(clap::Args)]
pub struct Arguments {
    /// s3://bucket, az://container or gs://bucket, with or without a /prefix, or a ./folder. The usual
    /// AWS_*, AZURE_* or GOOGLE_* variables say how to reach it.
    #[arg(long, env = "FRESHET_BUCKET", value_name = "URL")]
    bucket: String,
    /// How many times to repeat the races and the reads. More rounds find rarer faults.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..1_000_000))]
    rounds: u32,
    /// How many clients write or read one key at once.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u8).range(2..=32))]
    clients: u8,
}

/// Prints a report. It is an error unless the store passes every check.
pub fn run(Arguments { bucket: url, rounds, clients }: Arguments) -> Result<()> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let bucket = Bucket::new(Host::system(1), crate::store::open(&url)?);
        let doctor = Doctor::new(bucket, rounds as usize, clients.into());
        println!("Testing {url}, with {clients} clients on each key\n");
        let findings = tokio::select! {
            findings = examine(&doctor) => findings,
            () = process::termination() => vec![Finding::Unknown("interrupted".into())],
        };
        if doctor.clean_up().await.is_err() {
            println!("\nObjects may be left under {}, and can be deleted.", doctor.prefix());
        }
        println!();
        if let Some(Finding::Unsafe(fault)) = findings.iter().min() {
            if doctor.record(Some(fault)).await.is_ok() {
                println!("No node or indexer will start on it until it passes this test.");
            }
            bail!("{url} is NOT SAFE: a cluster on it could lose writes, or give wrong answers");
        }
        if !findings.is_empty() {
            bail!("could not tell whether {url} is safe, since not every check was completed");
        }
        doctor.record(None).await.context("could not withdraw any earlier verdict")?;
        println!("{url} is safe, as far as a short test can show.");
        Ok(())
    })
}

/// Prints each result as it comes, and returns those that were not passes.
async fn examine(doctor: &Doctor) -> Vec<Finding> {
    let mut findings = Vec::new();
    for (check, name) in Check::ALL {
        let bar = freshet_tools::progress::bar(name);
        let outcome = doctor.check(check).await;
        drop(bar);
        match &outcome {
            Ok(1) => println!("{name:20}ok"),
            Ok(rounds) => println!("{name:20}ok in {rounds} rounds"),
            Err(Finding::Unsafe(fault)) => println!("{name:20}UNSAFE: {fault}"),
            Err(Finding::Unknown(reason)) => println!("{name:20}NOT CHECKED: {reason}"),
        }
        // A wrong address or key shows here, and every other request would only fail the same way.
        if let (Check::Conditions, Err(finding @ Finding::Unknown(_))) = (check, &outcome) {
            return vec![finding.clone()];
        }
        findings.extend(outcome.err());
    }
    let versions = match doctor.keeps_versions().await {
        Ok(false) => "none kept".into(),
        Ok(true) => "KEPT: deleted rows stay in them, so no purge can finish".into(),
        Err(error) => format!("not known: {error}"),
    };
    println!("{:20}{versions}", "old versions");
    println!(
        "\n{:20}{:>10}{:>10}{:>10}{:>10}",
        "milliseconds", "median", "p90", "slowest", "failed"
    );
    doctor.time_requests().await.iter().for_each(print_timing);
    findings
}

fn print_timing(Timing { request, latencies, failures }: &Timing) {
    let cell = |latency: Option<&Duration>| {
        latency.map_or("-".into(), |latency| format!("{:.1}", 1000.0 * latency.as_secs_f64()))
    };
    let median = cell(latencies.get(latencies.len() / 2));
    let p90 = cell(latencies.get(latencies.len() * 9 / 10));
    let slowest = cell(latencies.last());
    println!("{request:20}{median:>10}{p90:>10}{slowest:>10}{failures:>10}");
}
