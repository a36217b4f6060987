//! Checks that every answer to a [steward](freshet_steward) was the one that its calls so far allow.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use freshet_steward::{Known, Table};
use serde_json::Value;

use super::report::INSPECTIONS;
use super::{Promise, Report};
use crate::record::{Exchange, Micros, Record};
use crate::request::Request;

/// Takes the stewards' names out of `namespaces`.
pub fn check(
    record: &Record,
    namespaces: &mut BTreeMap<&str, Vec<&Exchange>>,
    report: &mut Report,
) {
    let mut stewards = Stewards::default();
    for exchange in &record.exchanges {
        if let Err(what) = stewards.follow(exchange) {
            report.violate_at(Promise::Linearizable, exchange, what);
        }
        report.count(
            INSPECTIONS,
            (exchange.request == Request::Inspect && exchange.answered()).into(),
        );
    }
    namespaces.retain(|name, _| !stewards.names.contains_key(*name));
}

/// What follows from the exchanges so far.
#[derive(Default)]
pub struct Stewards {
    names: BTreeMap<String, Known>,
    /// By key, when each call was first sent.
    began: BTreeMap<u64, Micros>,
    /// A further attempt under one of these keys is a duplicate, and must change nothing.
    settled: BTreeSet<u64>,
}

impl Stewards {
    pub fn is_settled_by(exchange: &Exchange) -> bool {
        !exchange.in_doubt() && exchange.status() != Some(429)
    }

    pub fn table(&self, name: &str) -> Option<Table> {
        self.names.get(name)?.table.clone()
    }

    /// Passes over the exchanges of other clients.
    pub fn follow(&mut self, exchange: &Exchange) -> Result<()> {
        let Request::Tend { change, key, other, .. } = &exchange.request else {
            return self.check_read(exchange);
        };
        let other = self.names.entry(other.clone()).or_default().clone();
        let known = self.names.entry(exchange.namespace.clone()).or_default();
        let began = *self.began.entry(*key).or_insert(exchange.sent);
        if let Some(status) = exchange.status().filter(|_| Self::is_settled_by(exchange))
            && self.settled.insert(*key)
        {
            let times = [began, exchange.returned].map(|it| Duration::from_micros(it as u64));
            ensure!(known.follow(*change, &other, status, times), "{change:?} got a {status}");
        }
        Ok(())
    }

    fn check_read(&self, read: &Exchange) -> Result<()> {
        let Some(Known { table, .. }) = self.names.get(&read.namespace).filter(|_| read.answered())
        else {
            return Ok(());
        };
        let body: Value = read.body()?;
        let is_right = match table {
            Some(table) if read.succeeded() && read.request == Request::Inspect => {
                Table::seen(&body, table.is_read_only) == *table
            }
            Some(table) => read.succeeded() && (body["read_only"] == true) == table.is_read_only,
            None => !read.succeeded(),
        };
        ensure!(is_right, "a steward expected {table:?}, and got {body}");
        Ok(())
    }
}
