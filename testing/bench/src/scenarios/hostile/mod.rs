//! One key abuses a node of four cores and 4 GiB, while a bystander with another key searches and
//! writes. The bystander should not notice, and the node should stay within its memory.
//!
//! Every abuse gets a cluster of its own, the `stage`. **A new abuse is one function in `abuses`**,
//! and its line in the list there.

mod abuses;
mod bystander;
mod floods;
mod stage;

use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;

use self::bystander::Experience;
use self::stage::{Aftermath, MEMORY_BYTES, Stage};
use crate::Arguments;

const MAX_QUERY_P99_MS: f64 = 50.0;
const MAX_WRITE_P99_MS: f64 = 1000.0;
/// Work should stop within 100 ms of its client leaving, and is seen to stop up to a sample later.
const MAX_TIME_TO_CALM: Duration = Duration::from_millis(200);

#[derive(Serialize)]
struct Outcome {
    abuse: &'static str,
    bystander: Experience,
    #[serde(flatten)]
    aftermath: Aftermath,
    /// The targets that were missed.
    misses: Vec<String>,
}

/// Plays the chosen abuses one after another. It is an error if any missed a target.
pub async fn run(arguments: Arguments) -> Result<()> {
    let is_chosen = |name: &str| {
        arguments.only.as_ref().is_none_or(|only| only.split(',').any(|part| name.contains(part)))
    };
    let mut outcomes = Vec::new();
    for (abuse, play) in abuses::ALL.iter().filter(|(name, _)| is_chosen(name)) {
        let mut stage = Stage::new(&arguments)?;
        let played = play(&mut stage).await;
        let (bystander, aftermath) = stage.finish().await?;
        let mut misses = misses(&bystander, &aftermath);
        misses.extend(played.err().map(|error| format!("{error:#}")));
        let outcome = Outcome { abuse, bystander, aftermath, misses };
        println!("{}", line(&outcome));
        outcomes.push(outcome);
    }
    let folder = arguments.output_directory();
    std::fs::create_dir_all(&folder)?;
    std::fs::write(folder.join("report.json"), serde_json::to_vec_pretty(&outcomes)?)?;
    let missed = outcomes.iter().filter(|outcome| !outcome.misses.is_empty()).count();
    ensure!(missed == 0, "{missed} of {} abuses missed a target", outcomes.len());
    Ok(())
}

fn misses(bystander: &Experience, aftermath: &Aftermath) -> Vec<String> {
    let is_slow_to_calm = aftermath.calm_after.is_some_and(|time| time > MAX_TIME_TO_CALM);
    let checks = [
        (bystander.failed > 0, "failed requests"),
        (bystander.query_p99_ms > MAX_QUERY_P99_MS, "query p99"),
        (bystander.write_p99_ms > MAX_WRITE_P99_MS, "write p99"),
        (!aftermath.died.is_empty(), "a process died"),
        (aftermath.peak_bytes > MEMORY_BYTES, "memory"),
        (is_slow_to_calm, "work went on"),
    ];
    checks.into_iter().filter(|(is_missed, _)| *is_missed).map(|(_, miss)| miss.into()).collect()
}

fn line(Outcome { abuse, bystander, aftermath, misses }: &Outcome) -> String {
    let Experience { query_p99_ms, slowest_queries, write_p99_ms, failed, .. } = bystander;
    let calm = aftermath.calm_after.map(|time| format!(", calm in {} ms", time.as_millis()));
    let verdict = if misses.is_empty() { "ok".into() } else { misses.join(", ").to_uppercase() };
    format!(
        "{abuse}: p99 {query_p99_ms:.1} and {write_p99_ms:.0} ms, {failed} failed, {} MiB{}, got {:?}: {verdict}\n  \
         slowest queries: {slowest_queries:?}",
        aftermath.peak_bytes >> 20,
        calm.unwrap_or_default(),
        aftermath.replies,
    )
}
