//! Checks a record against each promise. It is a pure function of the record.
//!
//! A check that had nothing to judge fails too, so an idle or unreachable cluster cannot pass.

mod copies;
mod corpus;
mod keywords;
mod ledger;
mod model;
mod report;
mod service;
mod steward;
mod story;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use rayon::prelude::*;
use serde::Deserialize;

pub use self::report::Report;
pub use self::steward::Stewards;
pub use self::story::rows_seen;
use crate::record::{Exchange, Record};
use crate::request::Request;

/// Each linearizability check can take hundreds of megabytes.
const THREADS: usize = 4;

/// What the system promises. `docs/guarantees.md` has each in full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// P1: an acknowledged write survives.
    Durable,
    /// P2, P4: each namespace is linearizable, so no node answers from old state.
    Linearizable,
    /// After a 4xx nothing was applied.
    RefusalsApplyNothing,
    /// P3: rows, order, distances and the unindexed part are exact.
    Exact,
    /// P3: mean recall is at least 0.9 under every kind of filter.
    Recall,
    /// P5: the backlog is bounded by 429s, and queries go on.
    Backpressure,
    /// Only documented statuses and bodies, with `Retry-After` where it is due.
    DocumentedReplies,
    /// No process crashes, and all work resumes when the faults end.
    Progress,
}

pub fn check(record: &Record) -> Report {
    let mut report = check_safety(record);
    service::check_progress(record, &mut report);
    report.require_coverage();
    report
}

/// The checks that hold of any part of a run.
fn check_safety(record: &Record) -> Report {
    let mut report = Report::default();
    service::check_replies(record, &mut report);
    service::check_backpressure(record, &mut report);
    service::count_searches_in_outages(record, &mut report);
    let mut namespaces: BTreeMap<&str, Vec<&Exchange>> = BTreeMap::new();
    for exchange in &record.exchanges {
        namespaces.entry(&exchange.namespace).or_default().push(exchange);
    }
    steward::check(record, &mut namespaces, &mut report);
    let copied = copies::as_reads_of_sources(record, &mut namespaces, &mut report);
    let check_one = |(name, exchanges): (&&str, &Vec<&Exchange>)| {
        let copied = copied.get(name).map_or(&[][..], Vec::as_slice);
        if exchanges.iter().any(|exchange| matches!(exchange.request, Request::Load(_))) {
            corpus::check(record, exchanges, copied)
        } else if exchanges.iter().any(|exchange| matches!(exchange.request, Request::Story(_))) {
            story::check(exchanges)
        } else {
            ledger::check(record, exchanges, copied)
        }
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(THREADS).build().expect("threads");
    let parts: Vec<Report> = pool.install(|| namespaces.par_iter().map(check_one).collect());
    parts.into_iter().for_each(|part| report.absorb(part));
    report
}

/// The body of a reply to a query, or one result of a multi-query.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Answer {
    rows: Option<Vec<AnswerRow>>,
    aggregations: BTreeMap<String, f64>,
    results: Vec<Answer>,
    performance: Performance,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Performance {
    exhaustive_search_count: usize,
}

#[derive(Deserialize)]
struct AnswerRow {
    id: u64,
    #[serde(rename = "$dist")]
    distance: Option<f64>,
    vector: Option<Vec<f64>>,
    stamp: Option<u64>,
    tag: Option<u64>,
    patched: Option<u64>,
}

impl Answer {
    /// Reads a reply, gathering the results of a multi-query into one.
    fn of(exchange: &Exchange) -> anyhow::Result<Self> {
        let mut answer: Self = exchange.body()?;
        for result in std::mem::take(&mut answer.results) {
            answer.rows = answer.rows.or(result.rows);
            answer.aggregations.extend(result.aggregations);
        }
        Ok(answer)
    }

    fn rows(&self) -> anyhow::Result<&[AnswerRow]> {
        self.rows.as_deref().ok_or_else(|| anyhow::anyhow!("no rows"))
    }

    fn total(&self, label: &str) -> anyhow::Result<u64> {
        let total = self.aggregations.get(label).map(|total| *total as u64);
        total.ok_or_else(|| anyhow::anyhow!("no aggregation `{label}`"))
    }
}

/// The tolerance that the API states for `$dist`.
fn close(reported: f64, distance: f64) -> bool {
    (reported - distance).abs() <= 1e-4 * (1.0 + distance)
}

/// The attempts at each write, by its identity.
fn attempts<'a>(exchanges: &[&'a Exchange]) -> BTreeMap<u64, Vec<&'a Exchange>> {
    let mut attempts: BTreeMap<u64, Vec<&Exchange>> = BTreeMap::new();
    for exchange in exchanges {
        if let Some(identity) = exchange.request.identity() {
            attempts.entry(identity).or_default().push(exchange);
        }
    }
    attempts
}
