//! How common a query's keywords are in all the parts together.
//!
//! BM25 weighs a word by its rarity. Scored by its own counts, a part would rank its rows on a scale of
//! its own: a word that fills one matter would count for little there, and for much in all the others.

use std::sync::Arc;
use std::time::Duration;

use freshet_format::{ReadError, Reader, Round, packed};
use freshet_governor::spend;
use freshet_model::{Bm25, Query, Score};
use serde::{Deserialize, Serialize};

use crate::Snapshot;
use crate::corpus::{Corpus, TermCounts};
use crate::query::scope::Scope;
use crate::query::scored::{Gathering, ranking_nanos};

const COMPARED_QUERY_NANOS: u64 = 20;

/// The counts for each different keyword query of a request, in the order in which it has them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statistics(#[serde(with = "packed")] Vec<TermCounts>);

impl Statistics {
    /// Whether any of `queries` scores keywords.
    pub fn are_needed_by(queries: &[Query]) -> bool {
        all_keyword_queries(queries).next().is_some()
    }

    /// Adds those of other parts.
    pub fn merge(&mut self, other: &Self) {
        self.0.resize_with(self.0.len().max(other.0.len()), TermCounts::default);
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| ours.add(theirs));
    }

    /// The same rows as `snapshot`, scored by these counts. `None` if they were not made for `queries`.
    pub fn apply(&self, snapshot: &Snapshot, queries: &[Query]) -> Option<Snapshot> {
        let queries = keyword_queries(queries);
        let terms = queries.iter().map(|query| query.terms.count());
        if !terms.eq(self.0.iter().map(|counts| counts.holding.len())) {
            return None;
        }
        if queries.is_empty() {
            return Some(snapshot.clone());
        }
        let counted = queries.into_iter().cloned().zip(self.0.iter().cloned());
        Some(snapshot.within(Arc::new(Corpus(counted.collect()))))
    }
}

/// Gathers one part's [`Statistics`]. It keeps its place between rounds.
pub struct Counting {
    scope: Scope,
    queries: Vec<(Bm25, Gathering)>,
}

impl Counting {
    /// For all of a request's `queries`.
    pub fn new(snapshot: Snapshot, queries: &[Query]) -> Self {
        let unread = |query: &Bm25| (query.clone(), Gathering::new(&snapshot));
        let queries = keyword_queries(queries).into_iter().map(unread).collect();
        Self { queries, scope: Scope::new(snapshot, None) }
    }

    /// As [`Search::cost`](crate::Search::cost).
    pub fn cost(&self) -> Duration {
        let costs = self.queries.iter().map(|it| ranking_nanos(&self.scope.snapshot, &it.0));
        Duration::from_nanos(costs.sum())
    }

    /// As [`Search::run`](crate::Search::run).
    pub fn run(&mut self, reader: &Reader) -> Result<Statistics, ReadError> {
        let Self { scope, queries } = self;
        let mut round = Round::default();
        for (query, terms) in &mut *queries {
            round.attempt(terms.prepare(query, scope, reader))?;
        }
        round.finish().inspect_err(|_| scope.window.slide(reader))?;
        let mut counts = Vec::new();
        for (query, terms) in queries.drain(..) {
            let parts = terms.finish(&query, &scope.snapshot, &mut scope.window)?;
            let holding = |term| parts.iter().map(|it| u64::from(it.live_count(term))).sum();
            counts.push(TermCounts {
                documents: parts.iter().map(|it| it.totals.documents).sum(),
                length: parts.iter().map(|it| it.totals.length).sum(),
                holding: (0..query.terms.count()).map(holding).collect(),
            });
        }
        scope.window.release_kept();
        Ok(Statistics(counts))
    }
}

fn all_keyword_queries(queries: &[Query]) -> impl Iterator<Item = &Bm25> {
    let leaves = queries.iter().flat_map(Query::scores).flat_map(Score::leaves);
    leaves.filter_map(|leaf| if let Score::Bm25(query) = leaf { Some(query) } else { None })
}

/// Each only once, since a highlight usually repeats the ranking's.
fn keyword_queries(queries: &[Query]) -> Vec<&Bm25> {
    let mut different = Vec::new();
    for query in all_keyword_queries(queries) {
        spend(different.len() as u64 * COMPARED_QUERY_NANOS);
        if !different.contains(&query) {
            different.push(query);
        }
    }
    different
}
