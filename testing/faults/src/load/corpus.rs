//! The clients of corpora. Each corpus has one writer, which resends a batch under its key until
//! the outcome is known. So a corpus passes through one known sequence of states.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::{random_bool, random_range};

use super::Clients;
use super::replicas::has_split_a_merge;
use crate::documents::{GROUPS, Space, TextSearch, WORDS};
use crate::record::{Exchange, Micros, SECOND};
use crate::request::{Filter, Load, Ranking, Request, Search};
use crate::session::{PATIENCE, Session};

const READERS: usize = 2;
/// The rows in one page of an export, and in one batch of the first fill.
const PAGE_ROWS: u64 = 10_000;
const FILL_ROWS: u64 = 1000;
const MAX_REFILLS: usize = 6;
/// The largest merges begin only once writes have stopped for five seconds.
const SECONDS_TO_MERGE: usize = 10;
/// Long enough for segments to be rewritten under one setting, so that searches meet both kinds.
const TEXT_SETTING_LASTS: Micros = 12 * SECOND;

pub struct Corpus {
    label: &'static str,
    rows: u64,
    batch_rows: u64,
    padding: usize,
    pause_ms: Range<u64>,
    /// Whether its rows have a text and a second vector.
    is_rich: bool,
}

/// The first is large enough to be clustered. The second is written faster than it is indexed. The
/// third has every kind of index, and its schema changes.
pub const CORPORA: [Corpus; 3] = [
    Corpus {
        label: "large",
        rows: 30_000,
        batch_rows: 150,
        padding: 0,
        pause_ms: 0..300,
        is_rich: false,
    },
    Corpus {
        label: "flood",
        rows: 2000,
        batch_rows: 150,
        padding: 1400,
        pause_ms: 0..10,
        is_rich: false,
    },
    Corpus {
        label: "rich",
        rows: 8000,
        batch_rows: 60,
        padding: 0,
        pause_ms: 0..600,
        is_rich: true,
    },
];

/// Gives each corpus its rows. A run must see a split merge, and whether one fill brings that about
/// depends on how its folds happen to fall. So the largest is written again until one has.
pub async fn fill(session: &Session) -> Result<()> {
    for corpus in &CORPORA {
        corpus.fill(session).await?;
    }
    for _ in 0..MAX_REFILLS {
        for _ in 0..SECONDS_TO_MERGE {
            if has_split_a_merge(session).await {
                return Ok(());
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        CORPORA[0].fill(session).await?;
    }
    Ok(())
}

impl Corpus {
    async fn fill(&self, session: &Session) -> Result<()> {
        for first in (0..self.rows).step_by(FILL_ROWS as usize) {
            let upserts = first..first + FILL_ROWS;
            let load = Load { upserts, deletes: 0..0, padding: 0, ..self.any_load(session) };
            let (name, load) = (self.name(session), Request::Load(load));
            let accepted = session.insist(None, &name, &load, Exchange::succeeded).await;
            ensure!(accepted, "the cluster takes no writes, before any fault");
        }
        Ok(())
    }

    pub fn name(&self, session: &Session) -> String {
        format!("{}-{}", session.setup.run, self.label)
    }

    /// Totals over every row, and an exact search.
    pub fn census(&self) -> Request {
        let ranking = if self.is_rich { Ranking::Keywords([0, 9, 40]) } else { Ranking::Exact };
        Request::Search(Search {
            ranking,
            aim: (self.rows, 0),
            space: Space::First,
            filter: Filter::None,
            totals: true,
        })
    }

    /// Queries that together return every row.
    pub fn export(&self) -> Vec<Request> {
        let page = |first| {
            let filter = Filter::Ids(first..first + PAGE_ROWS);
            Request::Search(Search {
                ranking: Ranking::ById,
                aim: (0, 0),
                space: Space::First,
                filter,
                totals: true,
            })
        };
        (0..self.rows).step_by(PAGE_ROWS as usize).map(page).collect()
    }

    pub fn any_load(&self, session: &Session) -> Load {
        let first = random_range(0..self.rows - self.batch_rows * 2);
        let end = first + self.batch_rows;
        let deletes = end..end + random_range(0..self.batch_rows / 3);
        let turn = (session.now() / TEXT_SETTING_LASTS) as usize;
        let text_search = self.is_rich.then(|| TextSearch::ALL[turn % TextSearch::ALL.len()]);
        Load {
            stamp: session.stamp(),
            upserts: first..end,
            deletes,
            padding: self.padding,
            text_search,
        }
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
        let search = Search {
            space: Space::First,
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
        };
        Request::Search(if self.is_rich { enrich(search) } else { search })
    }
}

/// Turns a search towards the text and the second vector.
fn enrich(mut search: Search) -> Search {
    let word = || random_range(0..WORDS).min(random_range(0..WORDS));
    // A mean of recall over both vectors would let a good one hide a bad one.
    if search.ranking == Ranking::Approximate || random_bool(0.5) {
        search.space = Space::Second;
    }
    if random_bool(0.3) {
        search.ranking = Ranking::Keywords([word(), word(), word()]);
    }
    if random_bool(0.3) {
        let words = [word(), word()];
        search.filter = if random_bool(0.5) { Filter::Words(words) } else { Filter::Phrase(words) };
    }
    search
}
