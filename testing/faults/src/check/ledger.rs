//! Checks that a ledger is linearizable as a whole. Nothing is split by key, so the one check
//! covers atomic batches, freshness across rows, conditions, keys, deletion and listing.
//!
//! A write of unknown outcome would double the search. Its marker says whether it was applied,
//! unless the ledger has been deleted since.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use porcupine_rs::{CheckResult, Operation, check_operations_timeout};
use serde_json::Value;

use super::model::{Action, Contents, Model, Row, Rows, Step};
use super::report::{ACKNOWLEDGED, LEDGER_READS, OVERTAKEN};
use super::{Answer, Promise, Report, attempts, close};
use crate::record::{Exchange, Micros, Record};
use crate::request::{LEDGER_ROWS, Read, Request};

/// A search without a verdict by then counts as a violation.
const SEARCH_FOR: Duration = Duration::from_secs(120);

struct History<'a> {
    exchanges: &'a [&'a Exchange],
    late_window: Micros,
    operations: Vec<Operation<Model>>,
    report: Report,
}

pub fn check(record: &Record, exchanges: &[&Exchange], copied: &[Exchange]) -> Report {
    let late_window = record.setup.late_window;
    let mut history =
        History { exchanges, late_window, operations: Vec::new(), report: Report::default() };
    let census = history.check_markers();
    for attempts in attempts(exchanges).values() {
        history.check_overtaken(attempts);
        history.add_write(attempts, census.as_ref());
    }
    for exchange in exchanges.iter().copied().chain(copied) {
        history.add_other(exchange);
    }
    history.find_races();
    history.extend_listings();
    let verdict = check_operations_timeout(&history.operations, SEARCH_FOR);
    if verdict != CheckResult::Ok {
        history.explain(&verdict, copied);
    }
    history.report
}

/// The markers that the last audit found, and when it asked.
struct Census {
    sent: Micros,
    markers: BTreeSet<u64>,
}

impl History<'_> {
    /// Returns the last census, if it is conclusive.
    fn check_markers(&mut self) -> Option<Census> {
        let dropped = self.exchanges.iter().any(|exchange| exchange.request == Request::Drop);
        let writes = attempts(self.exchanges);
        let mut last = None;
        for read in self.exchanges.iter().filter(|e| e.request == Request::Markers && e.answered())
        {
            let rows = Answer::of(read).ok().and_then(|answer| answer.rows).unwrap_or_default();
            let markers: BTreeSet<u64> = rows.iter().map(|row| row.id).collect();
            for (marker, attempts) in &writes {
                let acknowledged =
                    attempts.iter().find(|e| e.succeeded() && e.returned < read.sent);
                if !markers.contains(marker) {
                    if let Some(write) = acknowledged.filter(|_| !dropped) {
                        let what = format!("the write on line {} is lost", write.line);
                        self.report.violate_at(Promise::Durable, read, what);
                    }
                } else if attempts.iter().all(|attempt| attempt.refused()) {
                    let what = format!("the write on line {} was applied", attempts[0].line);
                    self.report.violate_at(Promise::RefusalsApplyNothing, read, what);
                }
            }
            last = Some(Census { sent: read.sent, markers });
        }
        last.filter(|_| !dropped)
    }

    /// Once a resend has been acknowledged, an attempt with a lower count must be refused. The client
    /// sends no other attempts with counts, so together they are one operation, like those under a key.
    fn check_overtaken(&mut self, attempts: &[&Exchange]) {
        let [resend, later @ ..] = attempts else { return };
        for attempt in
            later.iter().filter(|e| e.request.retry_count() < resend.request.retry_count())
        {
            self.report.count(OVERTAKEN, 1);
            if attempt.succeeded() {
                let what = format!("it was applied after its resend on line {}", resend.line);
                self.report.violate_at(Promise::Linearizable, attempt, what);
            }
        }
    }

    /// All the attempts under one key are one operation, which ends at the first acknowledgment.
    fn add_write(&mut self, attempts: &[&Exchange], census: Option<&Census>) {
        let live: Vec<&Exchange> = attempts.iter().copied().filter(|e| !e.refused()).collect();
        let (Some(first), Some(last)) = (live.first(), live.last()) else { return };
        let Request::Write(batch) = &first.request else { return };
        let write =
            |counts| Action::Write { batch: batch.clone(), counts, racing: BTreeSet::new() };
        if let Some(acknowledged) = live.iter().find(|attempt| attempt.succeeded()) {
            self.report.count(ACKNOWLEDGED, 1);
            self.report.count("resends under a key", if batch.keyed { live.len() - 1 } else { 0 });
            let counts = Some(acknowledged.body().unwrap_or_default());
            return self.add(first, acknowledged.returned, Step::new(first, write(counts)));
        }
        let census = census.filter(|census| census.sent > last.returned);
        let applied = census.map(|census| census.markers.contains(&batch.marker));
        let outcome = match applied {
            Some(true) => "ledger writes in doubt: applied",
            Some(false) => "ledger writes in doubt: not applied",
            None => "ledger writes in doubt: both outcomes tried",
        };
        self.report.count(outcome, 1);
        if applied != Some(false) {
            self.add_abandoned(first, last, write(None), applied.is_none());
        }
    }

    /// An abandoned request must come before any write that is sent once the late window is over,
    /// so it ends no later than the first of those.
    fn add_abandoned(&mut self, first: &Exchange, last: &Exchange, action: Action, in_doubt: bool) {
        let expires = last.returned + self.late_window;
        let (earlier, later) =
            self.exchanges.split_at(self.exchanges.partition_point(|e| e.sent <= expires));
        let is_new = |write: &Exchange| earlier.iter().all(|e| e.request != write.request);
        let mut writes = later.iter().filter(|e| matches!(e.request, Request::Write(_)));
        let fence = writes.find(|write| write.succeeded() && is_new(write));
        let step = Step { in_doubt, expires, ..Step::new(first, action) };
        self.add(first, fence.map_or(Micros::MAX, |write| write.returned), step);
    }

    fn add_other(&mut self, exchange: &Exchange) {
        if exchange.request == Request::Drop && exchange.in_doubt() {
            return self.add_abandoned(exchange, exchange, Action::Drop, true);
        }
        match observe(exchange) {
            Ok(Some(action)) => {
                let dropped = matches!(action, Action::Drop);
                self.report.count(if dropped { "ledgers deleted" } else { LEDGER_READS }, 1);
                self.add(exchange, exchange.returned, Step::new(exchange, action));
            }
            Ok(None) => {}
            Err(error) => self.report.violate_at(Promise::Exact, exchange, error),
        }
    }

    fn add(&mut self, first: &Exchange, return_time: Micros, op: Step) {
        let (call_time, metadata) = (first.sent, Some(first.line));
        self.operations.push(Operation { client_id: None, call_time, return_time, op, metadata });
    }

    /// Tells each write by filter which rows other writes may have changed while it ran.
    fn find_races(&mut self) {
        let touched = |operation: &Operation<Model>| {
            let Action::Write { batch, .. } = &operation.op.action else { return None };
            let ids = match batch.patch_tagged {
                Some(_) => (0..LEDGER_ROWS).collect(),
                None => [&batch.upserts[..], &batch.patches].concat(),
            };
            Some((batch.marker, operation.call_time, operation.return_time, ids))
        };
        let writes: Vec<_> = self.operations.iter().filter_map(touched).collect();
        for Operation { call_time, return_time, op, .. } in &mut self.operations {
            if let Action::Write { batch, racing, .. } = &mut op.action {
                for (marker, sent, returned, ids) in &writes {
                    if *marker != batch.marker && sent <= return_time && returned >= call_time {
                        racing.extend(ids);
                    }
                }
            }
        }
    }

    /// A listing is promised to reflect only what has been acknowledged. It may run ahead of
    /// queries by a change still under way, so it may take its place as late as that change.
    /// Only a deletion can explain a name's absence, and only a write its presence.
    fn extend_listings(&mut self) {
        let changes = self.operations.iter().filter_map(|change| match change.op.action {
            Action::Write { .. } => Some((true, change.call_time, change.return_time)),
            Action::Drop => Some((false, change.call_time, change.return_time)),
            _ => None,
        });
        let changes: Vec<_> = changes.collect();
        for Operation { return_time, op, .. } in &mut self.operations {
            if let Action::Listed(listed) = op.action {
                let begun = changes
                    .iter()
                    .filter(|(exists, sent, _)| *exists == listed && sent <= return_time);
                *return_time =
                    begun.map(|(.., returned)| *returned).fold(*return_time, Micros::max);
            }
        }
    }

    /// Names the first operation for which the search never found a place.
    fn explain(&mut self, verdict: &CheckResult, copied: &[Exchange]) {
        let unplaced = self.operations.iter().filter(|o| !o.op.placed.load(Ordering::Relaxed));
        let first = unplaced.min_by_key(|operation| operation.return_time);
        let line = first.and_then(|operation| operation.metadata);
        let mut exchanges = self.exchanges.iter().copied().chain(copied);
        let exchange = exchanges.find(|e| Some(e.line) == line).unwrap_or(self.exchanges[0]);
        let action = first.map(|operation| &operation.op.action);
        let what = format!("{verdict:?}: no order of the requests explains {action:?}");
        self.report.violate_at(Promise::Linearizable, exchange, what);
    }
}

/// What a reply says about the ledger, if anything.
fn observe(exchange: &Exchange) -> Result<Option<Action>> {
    if !exchange.answered() || exchange.request.identity().is_some() {
        return Ok(None);
    }
    if !exchange.succeeded() {
        return Ok(Some(Action::Exists(false)));
    }
    let answer = Answer::of(exchange)?;
    Ok(Some(match exchange.request {
        Request::Read(Read::All) => {
            ensure!(answer.rows()?.is_sorted_by_key(|row| row.id), "rows out of order");
            Action::All(Contents { rows: rows(&answer)?, markers: answer.total("count")? })
        }
        Request::Read(Read::Tagged(tag)) => {
            let nearest = answer.rows()?;
            ensure!(nearest.is_sorted_by_key(|row| (row.distance, row.id)), "rows out of order");
            for row in nearest {
                let distance = (row.stamp.unwrap_or(0) as f64).powi(2);
                ensure!(row.distance.is_some_and(|said| close(said, distance)), "a wrong distance");
            }
            Action::Tagged(tag, rows(&answer)?)
        }
        Request::Read(Read::Sum) => Action::Sum(answer.total("sum")?),
        Request::Read(Read::Row(id)) => Action::Row(id, rows(&answer)?),
        Request::Read(Read::Oldest) => {
            ensure!(
                answer.rows()?.is_sorted_by_key(|row| (row.stamp, row.id)),
                "rows out of order"
            );
            Action::Oldest(rows(&answer)?)
        }
        Request::Markers => Action::Markers(answer.rows()?.len() as u64),
        Request::Drop => Action::Drop,
        Request::List => {
            let body: Value = exchange.body()?;
            let names = body["namespaces"].as_array().context("no namespaces")?;
            ensure!(names.len() <= 1, "names that lack the prefix, or one name twice");
            Action::Listed(names.iter().any(|name| name["id"] == *exchange.namespace))
        }
        _ => Action::Exists(true),
    }))
}

fn rows(answer: &Answer) -> Result<Rows> {
    let mut rows = Rows::new();
    for row in answer.rows()? {
        let (stamp, tag) = row.stamp.zip(row.tag).context("a row lacks an attribute")?;
        ensure!(row.vector == Some(vec![stamp as f64, 1.0]), "row {} has a wrong vector", row.id);
        let repeated = rows.insert(row.id, Row { stamp, tag, patched: row.patched }).is_some();
        ensure!(!repeated, "row {} is listed twice", row.id);
    }
    Ok(rows)
}
