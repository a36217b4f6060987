//! Remembers which rows each recent search by `ANN` has shown, in case it was the first of several pages.
//!
//! A later page is [fitted](Reordering) to those. It may come to another node than the first did, so it asks
//! the others that could have answered that. If none remembers it, the page is simply cut from the true ranking.
//!
//! Nearly every search is remembered, and few are ever looked for. So remembering only appends to a queue, which is
//! scanned to find one.

use std::collections::VecDeque;
use std::hash::Hash;
use std::time::Duration;

use freshet_cluster::{Cluster, Incarnation, Wire};
use freshet_host::{Host, Instant};
use freshet_model::QueryOutcome;
use freshet_model::request::{FirstPage, PageKey, QueryRequest, Reordering, is_later_page};
use freshet_storage::features::FORMAT_9;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::forward::Message;

/// A full queue takes 104 KiB. So each search thread has 6.5 MiB, for its latest 65,000 searches of ten rows.
const QUEUES_PER_THREAD: usize = 64;
const MAX_PAGES: usize = 1 << 10;
const MAX_IDS: usize = 1 << 14;
/// After this, a page goes on without what another node remembers.
const MAX_WAIT: Duration = Duration::from_millis(500);

/// The queues, each for the rankings whose hashes lead to it.
pub(crate) struct FirstPages(Box<[Mutex<Queue>]>);

/// Oldest first.
#[derive(Default)]
struct Queue {
    pages: VecDeque<Noted>,
    /// Those of all its pages.
    ids: VecDeque<u32>,
}

struct Noted {
    ranking: u64,
    limit: u32,
    id_count: u32,
    /// The `offset` with which its walk would go on.
    next_offset: u32,
    stamp: i64,
    at: Instant,
}

/// How well a first page suits a later one, if several clients have sent the same search. The best comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Likelihood {
    /// Its walk has come just so far, and was promised the true ranking.
    NextOfExactWalk,
    NextOfPlainWalk,
    /// It had the length that the later page has, or skips.
    SameLength,
    OtherLength,
}

impl Noted {
    fn likelihood(&self, key: PageKey) -> Likelihood {
        match self.next_offset as usize == key.offset {
            true if self.id_count == 0 => Likelihood::NextOfExactWalk,
            true => Likelihood::NextOfPlainWalk,
            false if [key.offset, key.limit].contains(&(self.limit as usize)) => {
                Likelihood::SameLength
            }
            false => Likelihood::OtherLength,
        }
    }
}

/// A first page that a later one may follow.
#[derive(Debug, Serialize, Deserialize)]
struct Recalled {
    likelihood: Likelihood,
    age: Duration,
    page: FirstPage,
}

/// One node's best for each page that it was asked about.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RecalledPages {
    pages: Vec<Option<Recalled>>,
}

impl Wire for RecalledPages {}

impl FirstPages {
    pub(crate) fn new(search_threads: usize) -> Self {
        Self((0..QUEUES_PER_THREAD * search_threads.max(1)).map(|_| Mutex::default()).collect())
    }

    fn queue_of(&self, key: PageKey) -> &Mutex<Queue> {
        &self.0[(key.ranking % self.0.len() as u64) as usize]
    }

    /// Remembers the first pages in the `outcome` of `request`. `scope` stands for its namespaces.
    pub(crate) fn note(
        &self,
        scope: impl Hash,
        request: &QueryRequest,
        outcome: &QueryOutcome,
        now: Instant,
    ) {
        for (query, answer) in request.0.iter().zip(&outcome.answers) {
            if let Some(key) = PageKey::of(query, &scope).filter(|_| !is_later_page(query)) {
                let page = FirstPage::of(query, answer.rows(), &outcome.stamps);
                self.queue_of(key).lock().push(key, page, now);
            }
        }
    }

    pub(crate) fn recall(&self, keys: &[PageKey], now: Instant) -> RecalledPages {
        let pages = keys.iter().map(|key| self.queue_of(*key).lock().find(*key, now));
        RecalledPages { pages: pages.collect() }
    }
}

impl Queue {
    fn push(
        &mut self,
        key: PageKey,
        page: FirstPage<impl ExactSizeIterator<Item = u32>>,
        at: Instant,
    ) {
        let (ranking, limit, id_count) = (key.ranking, key.limit as u32, page.ids.len());
        // One search that is repeated all the time must not push the others out.
        let is_same = |it: &mut Noted| {
            (it.ranking, it.limit, it.id_count == 0) == (ranking, limit, id_count == 0)
        };
        if let Some(same) = self.pages.pop_back_if(is_same) {
            self.ids.truncate(self.ids.len() - same.id_count as usize);
        }
        while (self.pages.len() >= MAX_PAGES || self.ids.len() + id_count > MAX_IDS)
            && let Some(oldest) = self.pages.pop_front()
        {
            self.ids.drain(..oldest.id_count as usize);
        }
        self.ids.reserve_exact((self.ids.len() + id_count).next_power_of_two() - self.ids.len());
        self.ids.extend(page.ids);
        self.pages.push_back(Noted {
            ranking,
            limit,
            id_count: id_count as u32,
            next_offset: limit,
            stamp: page.stamp,
            at,
        });
    }

    fn find(&mut self, key: PageKey, now: Instant) -> Option<Recalled> {
        let with_starts = self.pages.iter_mut().rev().scan(self.ids.len(), |start, page| {
            *start -= page.id_count as usize;
            Some((page, *start))
        });
        let of_ranking = with_starts.filter(|(page, _)| page.ranking == key.ranking);
        let (noted, start) = of_ranking.min_by_key(|(page, _)| page.likelihood(key))?;
        let likelihood = noted.likelihood(key);
        if likelihood <= Likelihood::NextOfPlainWalk {
            noted.next_offset = noted.next_offset.saturating_add(key.limit as u32);
        }
        let ids = self.ids.range(start..start + noted.id_count as usize).copied().collect();
        let page = FirstPage { ids, stamp: noted.stamp };
        Some(Recalled { likelihood, age: now - noted.at, page })
    }
}

/// A request whose later pages read the start of their rankings too.
pub(crate) struct Fitted {
    pub(crate) request: QueryRequest,
    reorderings: Vec<Reordering>,
}

impl Fitted {
    /// Whether [`Self::new`] could have anything to do for `request`.
    pub(crate) fn concerns(request: &QueryRequest) -> bool {
        request.0.iter().any(is_later_page)
    }

    /// Fits `request` to the first pages that this node or one of the `others` has answered for `scope`.
    pub(crate) async fn new(
        (host, cluster, first_pages): (&Host, &Cluster, &FirstPages),
        scope: impl Hash,
        request: &QueryRequest,
        mut others: Vec<Incarnation>,
    ) -> Option<Box<Self>> {
        let later = request.0.iter().enumerate().filter(|(_, query)| is_later_page(query));
        let (numbers, keys): (Vec<_>, Vec<_>) =
            later.filter_map(|(number, query)| Some((number, PageKey::of(query, &scope)?))).unzip();
        if keys.is_empty() {
            return None;
        }
        let view = cluster.view();
        let may_ask = view.roster.all_have(FORMAT_9);
        others.retain(|node| may_ask && Some(*node) != view.me && view.member(*node).is_some());
        let ask =
            |node| host.timeout(MAX_WAIT, cluster.ask(node, Message::FirstPages(keys.clone())));
        let answers = join_all(others.into_iter().map(ask)).await.into_iter().flatten().flatten();
        let mut best = first_pages.recall(&keys, host.now()).pages;
        for RecalledPages { pages } in answers {
            for (best, theirs) in best.iter_mut().zip(pages) {
                *best =
                    best.take().into_iter().chain(theirs).min_by_key(|it| (it.likelihood, it.age));
            }
        }
        let mut request = request.clone();
        let fit = |(number, first): (usize, Option<Recalled>)| {
            Reordering::widening(&mut request, number, first?.page)
        };
        let reorderings = Vec::from_iter(numbers.into_iter().zip(best).filter_map(fit));
        (!reorderings.is_empty()).then(|| Box::new(Self { request, reorderings }))
    }

    /// Makes the `outcome` of its request that of the request as it was asked.
    pub(crate) fn apply(&self, outcome: &mut QueryOutcome) {
        self.reorderings.iter().for_each(|it| it.apply(outcome));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_keeps_the_latest_pages_within_its_bounds() {
        let (mut queue, now) = (Queue::default(), Instant::after_boot(Duration::ZERO));
        let key = |ranking, limit| PageKey { ranking, offset: 0, limit };
        let mut push = |ranking: u32, limit: u32| {
            let page = FirstPage { ids: ranking..ranking + limit, stamp: 0 };
            queue.push(key(ranking.into(), limit as usize), page, now);
        };
        (0..3000).for_each(|ranking| push(ranking, 1 + ranking % 40));
        push(5000, 2);
        (0..3000).for_each(|_| push(5000, 3));
        assert!(queue.pages.capacity() <= MAX_PAGES && queue.ids.capacity() <= MAX_IDS);
        let mut found = |ranking, limit| queue.find(key(ranking, limit), now).map(|it| it.page.ids);
        assert_eq!([found(0, 1), found(2960, 9)], [None, Some(vec![2960])]);
        assert_eq!([2, 3, 9].map(|limit| found(5000, limit).unwrap().len()), [2, 3, 3]);
    }
}
