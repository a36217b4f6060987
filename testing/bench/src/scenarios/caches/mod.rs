//! Data far larger than memory: 768-d rows with text, on a node whose caches hold a given share of
//! the stored segments, and whose cache files are kept out of the page cache.
//!
//! All of these scenarios but `first-query` and `matters` use the same data, so one `--keep` folder serves them.

pub mod beyond_memory;
pub mod first_query;
pub mod matters;
pub mod small_disk;
pub mod stage;
pub mod turnover;

use crate::check::ledger::Mix;
use crate::load::{Popularity, Stream, Work};
use crate::plan::Plan;
use crate::report::Report;

/// Nearly all overwrites, so that the data keeps its size from one run to the next.
pub const MIX: Mix = Mix { overwrites: 0.9, deletes: 0.05 };

/// The usual sizes of the caches, as shares of the stored segments.
pub const MEMORY_SHARE: f64 = 0.1;
pub const DISK_SHARE: f64 = 1.25;

/// Here `write_rate` is of all namespaces together.
pub const PLAN: Plan = Plan {
    nodes: 1,
    namespaces: 24,
    min_namespaces: 24,
    rows: 2_000_000,
    largest: 400_000,
    dimensions: 768,
    has_text: true,
    query_rate: 250.0,
    zipf: 0.7,
    write_rate: 210.0,
    // Half of all probes only look up ids. More of them would dilute the cost of a query.
    probe_rate: 4.0,
    seconds: 20.0,
    recall_samples: 40,
    ..Plan::HEADLINE
};

/// Queries and writes, both spread over the plan's namespaces by Zipf's law.
pub fn traffic(plan: &Plan, query_rate: f64) -> Vec<Stream> {
    let popularity = || Popularity::zipf(0..plan.namespaces, plan.zipf);
    let work = Work::Writes { mean_rows: plan.rows_per_batch, mix: MIX };
    vec![
        plan.queries("queries", query_rate, popularity()),
        Stream { name: "writes", rate: plan.write_rate, popularity: popularity(), work },
    ]
}

fn note_recall(report: &mut Report, label: &str, recalls: &[f64]) {
    let mean = (!recalls.is_empty()).then(|| recalls.iter().sum::<f64>() / recalls.len() as f64);
    report.note(format!("{label} recall, mean"), mean);
    report.note(format!("{label} recall, lowest class"), recalls.iter().copied().reduce(f64::min));
}
