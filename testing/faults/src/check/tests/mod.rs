//! Plants a violation of each promise in a small record. Each stands beside the nearest legal
//! record, so a checker that rejected everything would fail too.

mod corpus;
mod ledger;
mod service;
mod steward;
mod story;

use serde_json::value::to_raw_value;
use serde_json::{Value, json};

use super::{Promise, check_safety};
use crate::record::{Event, Exchange, Micros, Record, Reply, SECOND, Setup};
use crate::request::Request;

const NAME: &str = "namespace";
const LATE_WINDOW_MS: u64 = 3000;

/// A record in the making. Each exchange takes half a second, and begins a second after the last.
struct Story {
    record: Record,
    now: Micros,
}

impl Story {
    fn new() -> Self {
        let setup = Setup::new(vec![String::new(); 2], LATE_WINDOW_MS);
        Self { record: Record { setup, events: Vec::new(), exchanges: Vec::new() }, now: 0 }
    }

    fn add(&mut self, request: Request, status: u16, body: Value) -> &mut Exchange {
        self.wait(1);
        let body = to_raw_value(&body).unwrap();
        let line = self.record.exchanges.len() + 1;
        self.record.exchanges.push_mut(Exchange {
            sent: self.now,
            returned: self.now + SECOND / 2,
            node: 0,
            namespace: NAME.into(),
            request,
            reply: Some(Reply { status, retry_after: Some("1".into()), body }),
            line,
        })
    }

    fn fail(&mut self, request: Request, status: u16) -> &mut Exchange {
        self.add(request, status, json!({"status": "error", "error": "no"}))
    }

    fn wait(&mut self, seconds: Micros) {
        self.now += seconds * SECOND;
    }

    fn audit(&mut self) {
        self.wait(1);
        self.record.events.push((self.now, Event::Audit));
    }

    fn broken(&self) -> Vec<Promise> {
        check_safety(&self.record).violations.into_keys().collect()
    }
}

impl Exchange {
    /// Makes it overlap everything after it.
    fn lingers(&mut self) {
        self.returned += 1000 * SECOND;
    }
}
