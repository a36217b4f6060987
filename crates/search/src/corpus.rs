//! The counts by which keywords are scored when a snapshot is only a part of all the rows searched.

use freshet_model::Bm25;
use serde::{Deserialize, Serialize};

/// What BM25 needs to know of the live rows, for one keyword query.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TermCounts {
    /// Those that have the attribute.
    pub documents: u64,
    /// The sum of their lengths.
    pub length: u64,
    /// For each term, those that hold it.
    pub holding: Vec<u64>,
}

impl TermCounts {
    pub fn add(&mut self, other: &Self) {
        self.documents += other.documents;
        self.length += other.length;
        self.holding.resize(self.holding.len().max(other.holding.len()), 0);
        self.holding.iter_mut().zip(&other.holding).for_each(|(ours, theirs)| *ours += theirs);
    }
}

/// The counts over all parts, for each keyword query of one request.
pub(crate) struct Corpus(pub Vec<(Bm25, TermCounts)>);

impl Corpus {
    pub fn counts(&self, query: &Bm25) -> &TermCounts {
        let found = self.0.iter().find(|(counted, _)| counted == query);
        &found.expect("all the keyword queries of the request were counted").1
    }
}
