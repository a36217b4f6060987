//! Checks how the cluster refuses and how it recovers, as opposed to what its answers hold.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;

use super::report::{AUDITS, BACKLOG_REFUSALS, CONFIRMED, HEDGED, PROBED, SPLIT_MERGES};
use super::{Promise, Report};
use crate::record::{Event, Exchange, Micros, Record, SECOND, Spreading};
use crate::request::{BACKLOG_LIMIT, Request};

/// The bound on the median query that follows a 429. It tells serving from stalling, and no more.
const STALLED: Micros = 2 * SECOND;

pub fn check_replies(record: &Record, report: &mut Report) {
    for exchange in &record.exchanges {
        let Some(reply) = &exchange.reply else {
            report.count("replies: none", 1);
            continue;
        };
        report.count(&format!("replies: {}", reply.status), 1);
        let creates = exchange.request.identity().is_some() || exchange.request == Request::List;
        let documented = match reply.status {
            200 => continue,
            400 => matches!(exchange.request, Request::Tend { .. }),
            404 => !creates,
            429 | 503 => reply.retry_after.as_ref().is_some_and(|wait| wait.parse::<u32>().is_ok()),
            _ => false,
        };
        let body: Value = exchange.body().unwrap_or_default();
        let explained = body["error"].as_str().is_some_and(|message| !message.is_empty());
        if !(documented && explained && body["status"] == "error") {
            report.violate_at(Promise::DocumentedReplies, exchange, format!("{reply:?}"));
        }
    }
}

pub fn check_backpressure(record: &Record, report: &mut Report) {
    let mut last_refusal: BTreeMap<&str, Micros> = BTreeMap::new();
    let mut latencies = Vec::new();
    for exchange in &record.exchanges {
        match exchange.request {
            Request::Load(_) if exchange.status() == Some(429) => {
                report.count(BACKLOG_REFUSALS, 1);
                last_refusal.insert(&exchange.namespace, exchange.returned);
            }
            Request::Search(_) => {
                let refusal = last_refusal.get(exchange.namespace.as_str());
                if refusal.is_some_and(|refusal| exchange.sent < refusal + SECOND) {
                    let latency = exchange.returned - exchange.sent;
                    latencies.push(if exchange.succeeded() { latency } else { Micros::MAX });
                }
            }
            Request::Metadata => {
                let bytes = index(exchange)["unindexed_bytes"].as_u64().unwrap_or(0);
                if bytes > BACKLOG_LIMIT {
                    let what = format!("a backlog of {bytes} bytes");
                    report.violate_at(Promise::Backpressure, exchange, what);
                }
            }
            _ => {}
        }
    }
    latencies.sort_unstable();
    if let Some(&median) = latencies.get(latencies.len() / 2) {
        let figure = format!("the median query within a second of a 429 took {median} us");
        if median > STALLED {
            report.violate(Promise::Backpressure, &figure);
        }
        report.figure(figure);
    }
}

/// Counts what became of the searches that were sent while no process could have read the roster for a second.
/// Other faults overlap, and caches are small, so some must fail.
pub fn count_searches_in_outages(record: &Record, report: &mut Report) {
    let is_outage = |kind: &str| ["BucketCutOff", "BucketKilled", "BucketPaused"].contains(&kind);
    for (began, event) in &record.events {
        if let Event::Fault { kind, lasts_ms, .. } = event
            && is_outage(kind)
        {
            let time = began + 2 * SECOND..began + *lasts_ms as Micros * 1000;
            let is_search = |it: &&Exchange| matches!(it.request, Request::Search(_));
            for search in
                record.exchanges.iter().filter(is_search).filter(|it| time.contains(&it.sent))
            {
                let is_answered = search.succeeded() && time.contains(&search.returned);
                report.count("searches in an outage", 1);
                report.count("searches in an outage that were answered in it", is_answered.into());
            }
        }
    }
}

fn index(exchange: &Exchange) -> Value {
    let body = exchange.body::<Value>().ok().and_then(|body| body.get("index").cloned());
    body.unwrap_or_default()
}

/// In each audit, every namespace must answer through every node and take a write, and every
/// corpus must become fully indexed.
pub fn check_progress(record: &Record, report: &mut Report) {
    for (_, event) in &record.events {
        match event {
            Event::Fault { kind, .. } => {
                report.count("faults", 1);
                report.count(&format!("faults: {kind}"), 1);
            }
            Event::Crash(what) => report.violate(Promise::Progress, what),
            Event::Audit => report.count(AUDITS, 1),
            Event::Spread { kind: Spreading::Confirmed, queries } => {
                report.count(CONFIRMED, *queries)
            }
            Event::Spread { kind: Spreading::Probed, queries } => report.count(PROBED, *queries),
            Event::Spread { kind: Spreading::Hedged, queries } => report.count(HEDGED, *queries),
            Event::HolderTasks(tasks) => {
                report.count("tasks sent to holders of spread namespaces", *tasks)
            }
            Event::LostHolderTasks(tasks) => {
                report.count("tasks done in place of a lost holder", *tasks)
            }
            Event::SplitMerges(merges) => report.count(SPLIT_MERGES, *merges),
        }
    }
    let audits = record.audits();
    for (&start, &end) in audits.iter().zip(audits.iter().skip(1).chain([&Micros::MAX])) {
        let mut owed = BTreeSet::new();
        for exchange in record.exchanges.iter().filter(|exchange| exchange.sent < end) {
            let name = exchange.namespace.as_str();
            if exchange.sent < start {
                if exchange.request.identity().is_some() && !owed.contains(&(name, Duty::Write)) {
                    owed.extend(duties(record, &exchange.request).map(|duty| (name, duty)));
                }
            } else if let Some(duty) = Duty::done_by(exchange) {
                owed.remove(&(name, duty));
            }
        }
        for (name, duty) in owed {
            let what = format!("{name}: no {duty:?} in the audit at {} s", start / SECOND);
            report.violate(Promise::Progress, what);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Duty {
    ReadThroughNode(usize),
    Write,
    CompleteIndex,
}

fn duties(record: &Record, write: &Request) -> impl Iterator<Item = Duty> {
    let index = matches!(write, Request::Load(_)).then_some(Duty::CompleteIndex);
    (0..record.setup.nodes.len()).map(Duty::ReadThroughNode).chain([Duty::Write]).chain(index)
}

impl Duty {
    fn done_by(exchange: &Exchange) -> Option<Self> {
        match exchange.request {
            Request::Write(_) | Request::Load(_) => exchange.succeeded().then_some(Self::Write),
            Request::Metadata => {
                (index(exchange)["status"] == "up-to-date").then_some(Self::CompleteIndex)
            }
            _ => exchange.answered().then_some(Self::ReadThroughNode(exchange.node)),
        }
    }
}
