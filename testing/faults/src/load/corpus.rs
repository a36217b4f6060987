//! The clients of corpora. Each corpus has one writer, which resends a batch under its key until
//! the outcome is known. So a corpus passes through one known sequence of states.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::{random_bool, random_range};

use super::Clients;
use crate::documents::GROUPS;
use crate::record::Exchange;
use crate::request::{Filter, Load, Ranking, Request, Search};
use crate::session::{PATIENCE, Session};

const READERS: usize = 2;
/// The rows in one page of an export, and in one batch of the first fill.
const PAGE_ROWS: u64 = 10_000;
const FILL_ROWS: u64 = 1000;

pub struct Corpus {
    label: &'static str,
    rows: u64,
    batch_rows: u64,
    padding: usize,
    pause_ms: Range<u64>,
}

/// The first is large enough to be clustered. The second is written faster than it is indexed.
pub const CORPORA: [Corpus; 2] = [
    Corpus { label: "large", rows: 30_000, batch_rows: 150, padding: 0, pause_ms: 0..300 },
    Corpus { label: "flood", rows: 2000, batch_rows: 150, padding: 1400, pause_ms: 0..10 },
];

/// Gives each corpus its rows.
pub async fn fill(session: &Session) -> Result<()> {
    for corpus in &CORPORA {
        for first in (0..corpus.rows).step_by(FILL_ROWS as usize) {
            let upserts = first..first + FILL_ROWS;
            let load = Load { stamp: session.stamp(), upserts, deletes: 0..0, padding: 0 };
            let (name, load) = (corpus.name(session), Request::Load(load));
            let accepted = session.insist(None, &name, &load, Exchange::succeeded).await;
            ensure!(accepted, "the cluster takes no writes, before any fault");
        }
    }
    Ok(())
}

impl Corpus {
    pub fn name(&self, session: &Session) -> String {
        format!("{}-{}", session.setup.run, self.label)
    }

    /// Totals over every row, and an exact search.
    pub fn census(&self) -> Request {
        let aim = (self.rows, 0);
        Request::Search(Search { ranking: Ranking::Exact, aim, filter: Filter::None, totals: true })
    }

    /// Queries that together return every row.
    pub fn export(&self) -> Vec<Request> {
        let page = |first| {
            let filter = Filter::Ids(first..first + PAGE_ROWS);
            Request::Search(Search { ranking: Ranking::ById, aim: (0, 0), filter, totals: true })
        };
        (0..self.rows).step_by(PAGE_ROWS as usize).map(page).collect()
    }

    pub fn any_load(&self, session: &Session) -> Load {
        let first = random_range(0..self.rows - self.batch_rows * 2);
        let end = first + self.batch_rows;
        let deletes = end..end + random_range(0..self.batch_rows / 3);
        Load { stamp: session.stamp(), upserts: first..end, deletes, padding: self.padding }
    }

    pub(super) async fn run(&self, clients: &Clients<'_>) {
        let (session, name) = (clients.session, &self.name(clients.session));
        let newest = Mutex::new((0, 0));
        let write = async {
            while clients.go_on_after(self.pause_ms.clone()).await {
                let load = self.any_load(session);
                let aim = (load.upserts.start, load.stamp);
                let request = Request::Load(load);
                let first = session.send(name, &request, PATIENCE).await;
                if first.refused() {
                    clients.go_on_after(200..1000).await;
                } else if first.in_doubt()
                    && !session.insist(None, name, &request, Exchange::succeeded).await
                {
                    return;
                }
                // A refused row is worth aiming at too: it must not be found.
                *newest.lock() = aim;
            }
        };
        let read = |_| async {
            while clients.go_on_after(0..200).await {
                let request = self.any_read(*newest.lock());
                session.send(name, &request, Duration::from_secs(4)).await;
            }
        };
        tokio::join!(write, join_all((0..READERS).map(read)));
    }

    fn any_read(&self, newest: (u64, u64)) -> Request {
        if random_bool(0.1) {
            return Request::Metadata;
        }
        let first = random_range(0..self.rows / 2);
        Request::Search(Search {
            ranking: if random_bool(0.25) { Ranking::Exact } else { Ranking::Approximate },
            aim: if random_bool(0.4) { newest } else { (rand::random::<u32>().into(), 0) },
            filter: match random_range(0..7) {
                0 => Filter::GroupBelow(GROUPS / 2),
                1 => Filter::GroupBelow(GROUPS / 10),
                2 => Filter::Group(random_range(0..GROUPS)),
                3 => Filter::NotGroup(random_range(0..GROUPS)),
                4 => Filter::Ids(first..first + self.rows / 4),
                _ => Filter::None,
            },
            totals: random_bool(0.5),
        })
    }
}
