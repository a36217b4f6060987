//! Makes sure that reads are spread over replicas, and records evidence that they were.
//!
//! The busy namespaces get a follower through their load alone. Some are also pinned to more, so that
//! routers choose among several. The evidence is the nodes' own counters. It judges no answer, and
//! only shows that a run which passes has put followers, hedges and split merges to the test.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tokio::time::timeout;

use super::corpus::CORPORA;
use super::{Clients, ledger};
use crate::record::{Event, Spreading};
use crate::session::Session;

const PINNED_LEDGERS: usize = 2;
const PINNED_REPLICAS: usize = 3;
const SPLIT_MERGES: &[&str] = &["freshet_split_merges_total"];
/// A node that is paused or cut off is asked again in the next round.
const PATIENCE: Duration = Duration::from_secs(2);

/// The last reading of each node's counters.
#[derive(Default)]
pub(super) struct Counters(BTreeMap<(usize, &'static [&'static str]), usize>);

pub(super) async fn run(clients: &Clients<'_>, mut counters: Counters) {
    let watch = async {
        while clients.go_on_after(900..1100).await {
            counters.note_growth(clients.session).await;
        }
    };
    tokio::join!(keep_pinned(clients), watch);
}

/// Asks again in every round, since ledgers get new names and any request may fail.
async fn keep_pinned(clients: &Clients<'_>) {
    let (session, mut pinned) = (clients.session, Vec::new());
    while clients.go_on_after(1000..3000).await {
        let ledgers = (0..PINNED_LEDGERS).map(|index| ledger::name(session, index));
        let wanted: Vec<_> = ledgers.chain([CORPORA[0].name(session)]).collect();
        let retired = pinned.iter().filter(|name| !wanted.contains(name));
        join_all(retired.map(|name| pin(session, name, None))).await;
        join_all(wanted.iter().map(|name| pin(session, name, Some(PINNED_REPLICAS)))).await;
        pinned = wanted;
    }
}

async fn pin(session: &Session, namespace: &str, replicas: Option<usize>) {
    let body = json!({"pinning": replicas.map(|replicas| json!({"replicas": replicas}))});
    let client = &session.clients[rand::random_range(0..session.clients.len())];
    let path = format!("/v1/namespaces/{namespace}/metadata");
    let _ = timeout(PATIENCE, client.send("PATCH", &path, body.to_string())).await;
}

/// The metrics of each node that answers, with its number.
async fn read_metrics(session: &Session) -> Vec<(usize, String)> {
    let pages = session.clients.iter().map(|it| timeout(PATIENCE, it.get("/metrics")));
    let pages = join_all(pages).await.into_iter().enumerate().filter_map(|(node, page)| {
        let page = page.ok()?.ok().filter(|it| it.status == 200)?;
        Some((node, String::from_utf8_lossy(&page.body).into_owned()))
    });
    pages.collect()
}

pub(super) async fn has_split_a_merge(session: &Session) -> bool {
    read_metrics(session).await.iter().any(|(_, page)| count(page, SPLIT_MERGES) > 0)
}

impl Counters {
    pub(super) async fn note_growth(&mut self, session: &Session) {
        for (node, page) in read_metrics(session).await {
            let mut growth = |counter: &'static [&'static str]| {
                let total = count(&page, counter);
                let before = self.0.insert((node, counter), total).unwrap_or(0);
                // A counter that has fallen belongs to a new process.
                Some(total.checked_sub(before).unwrap_or(total)).filter(|growth| *growth > 0)
            };
            for kind in Spreading::ALL {
                if let Some(queries) = growth(counter_of(kind)) {
                    session.note(Event::Spread { kind, queries });
                }
            }
            if let Some(tasks) = growth(&["freshet_spread_calls_total"]) {
                session.note(Event::HolderTasks(tasks));
            }
            if let Some(tasks) = growth(&["freshet_spread_fallbacks_total{"]) {
                session.note(Event::LostHolderTasks(tasks));
            }
            if let Some(merges) = growth(SPLIT_MERGES) {
                session.note(Event::SplitMerges(merges));
            }
        }
    }
}

fn counter_of(kind: Spreading) -> &'static [&'static str] {
    match kind {
        Spreading::Confirmed => &["freshet_follower_queries_total{", "\"owner\"", "\"answered\""],
        Spreading::Probed => &["freshet_follower_queries_total{", "\"probe\"", "\"answered\""],
        Spreading::Hedged => &["freshet_hedged_queries_total{"],
    }
}

/// The sum of the lines that have all these `parts`.
fn count(page: &str, parts: &[&str]) -> usize {
    let lines = page.lines().filter(|line| parts.iter().all(|part| line.contains(part)));
    lines.filter_map(|line| line.rsplit(' ').next()?.parse::<usize>().ok()).sum()
}
