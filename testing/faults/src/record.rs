//! The record: one JSON line for each exchange with a node, and for each thing done to the cluster.
//!
//! Times are microseconds on the recording process's monotonic clock, so no wall clock matters.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::request::Request;

pub type Micros = i64;
pub const SECOND: Micros = 1_000_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Line {
    Setup(Setup),
    Event(Micros, Event),
    /// A change is about to be sent. Without this, a record cut short would hold effects that
    /// have no cause.
    Sending(Box<Exchange>),
    Exchange(Box<Exchange>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setup {
    /// Begins every namespace's name, so that runs can share a cluster.
    pub run: String,
    pub nodes: Vec<String>,
    /// How long after a client gave up on a write it may still be put in order.
    pub late_window: Micros,
}

impl Setup {
    pub fn new(nodes: Vec<String>, late_window_ms: u64) -> Self {
        let run = format!("{:06x}", rand::random_range(0..1 << 24));
        Self { run, nodes, late_window: late_window_ms as Micros * 1000 }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Fault {
        kind: String,
        target: String,
        lasts_ms: u64,
    },
    /// A process panicked, or ended unasked.
    Crash(String),
    /// No fault is in force, and an audit begins.
    Audit,
    /// A node has counted this many more queries.
    Spread {
        kind: Spreading,
        queries: usize,
    },
    /// A node has counted this many more merges that it split into shares.
    SplitMerges(usize),
    /// A node has sent so many more tasks to the holders of spread namespaces.
    HolderTasks(usize),
    /// It has done so many of those itself, because the holder failed or was slow.
    LostHolderTasks(usize),
}

/// A way in which a query involves a node other than the owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Spreading {
    /// A follower answered, after asking the owner.
    Confirmed,
    /// A follower answered, after probing the bucket.
    Probed,
    /// A router sent it to a second replica.
    Hedged,
}

impl Spreading {
    pub const ALL: [Self; 3] = [Self::Confirmed, Self::Probed, Self::Hedged];
}

/// One attempt at a request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange {
    pub sent: Micros,
    pub returned: Micros,
    pub node: usize,
    pub namespace: String,
    pub request: Request,
    /// `None` if the client hung up or the connection failed.
    pub reply: Option<Reply>,
    /// The line of the record, which violations quote.
    #[serde(skip)]
    pub line: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply {
    pub status: u16,
    pub retry_after: Option<String>,
    /// A body that is not JSON is kept as a string.
    pub body: Box<RawValue>,
}

impl Exchange {
    /// Pairs the two lines of a change.
    fn label(&self) -> (Micros, String, Option<u64>) {
        (self.sent, self.namespace.clone(), self.request.identity())
    }

    pub fn status(&self) -> Option<u16> {
        self.reply.as_ref().map(|reply| reply.status)
    }

    pub fn succeeded(&self) -> bool {
        self.status() == Some(200)
    }

    /// A success, or word that the namespace does not exist.
    pub fn answered(&self) -> bool {
        matches!(self.status(), Some(200 | 404))
    }

    /// After any 4xx nothing was applied.
    pub fn refused(&self) -> bool {
        matches!(self.status(), Some(400..500))
    }

    /// It may or may not have been applied.
    pub fn in_doubt(&self) -> bool {
        !self.succeeded() && !self.refused()
    }

    pub fn body<T: DeserializeOwned>(&self) -> Result<T> {
        Ok(serde_json::from_str(self.reply.as_ref().context("no reply")?.body.get())?)
    }
}

pub struct Record {
    pub setup: Setup,
    pub events: Vec<(Micros, Event)>,
    /// In the order they were sent.
    pub exchanges: Vec<Exchange>,
}

impl Record {
    pub fn read(path: &Path) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("opening {}", path.display()))?;
        Self::parse(BufReader::new(file))
    }

    fn parse(source: impl BufRead) -> Result<Self> {
        let (mut setup, mut events, mut exchanges) = (None, Vec::new(), Vec::new());
        let mut in_flight = BTreeMap::new();
        for (text, line) in source.lines().zip(1..) {
            match serde_json::from_str(&text?).with_context(|| format!("line {line}"))? {
                Line::Setup(first) => setup = Some(first),
                Line::Event(time, event) => events.push((time, event)),
                Line::Sending(exchange) => {
                    in_flight.insert(exchange.label(), Exchange { line, ..*exchange });
                }
                Line::Exchange(exchange) => {
                    in_flight.remove(&exchange.label());
                    exchanges.push(Exchange { line, ..*exchange });
                }
            }
        }
        let returned = exchanges.iter().chain(in_flight.values()).map(|e| e.returned).max();
        let returned = returned.unwrap_or(0);
        exchanges.extend(in_flight.into_values().map(|change| Exchange { returned, ..change }));
        exchanges.sort_by_key(|exchange| exchange.sent);
        Ok(Self { setup: setup.context("this is not a record")?, events, exchanges })
    }

    pub fn audits(&self) -> Vec<Micros> {
        let audits = self.events.iter().filter(|(_, event)| *event == Event::Audit);
        audits.map(|(time, _)| *time).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_in_flight_when_the_record_ends_is_in_doubt() {
        let text = r#"{"setup":{"run":"r","nodes":[],"late_window":0}}
            {"sending":{"sent":1,"returned":1,"node":0,"namespace":"a","request":"drop"}}
            {"sending":{"sent":2,"returned":2,"node":0,"namespace":"b","request":"drop"}}
            {"exchange":{"sent":2,"returned":9,"node":0,"namespace":"b","request":"drop","reply":{"status":200,"body":{}}}}"#;
        let exchanges = Record::parse(text.as_bytes()).unwrap().exchanges;
        let found: Vec<_> = exchanges.iter().map(|e| (e.sent, e.returned, e.in_doubt())).collect();
        assert_eq!(found, [(1, 9, true), (2, 9, false)]);
    }
}
