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
/// A node that is paused or cut off is asked again in the next round.
const PATIENCE: Duration = Duration::from_secs(2);

pub(super) async fn run(clients: &Clients<'_>) {
    tokio::join!(keep_pinned(clients), watch_counters(clients));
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

async fn watch_counters(clients: &Clients<'_>) {
    let (session, mut last) = (clients.session, BTreeMap::new());
    while clients.go_on_after(900..1100).await {
        let pages = session.clients.iter().map(|it| timeout(PATIENCE, it.get("/metrics")));
        for (node, page) in join_all(pages).await.into_iter().enumerate() {
            let Ok(Ok(page)) = page else { continue };
            if page.status != 200 {
                continue;
            }
            let page = String::from_utf8_lossy(&page.body);
            let mut growth = |counter: &'static [&'static str]| {
                let total = count(&page, counter);
                let before = last.insert((node, counter), total).unwrap_or(0);
                // A counter that has fallen belongs to a new process.
                Some(total.checked_sub(before).unwrap_or(total)).filter(|growth| *growth > 0)
            };
            for kind in Spreading::ALL {
                if let Some(queries) = growth(counter_of(kind)) {
                    session.note(Event::Spread { kind, queries });
                }
            }
            if let Some(merges) = growth(&["freshet_split_merges_total"]) {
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
