//! The first rows of a ranking, each with just enough to order it among those of other parts.

use std::cmp::{Ordering, Reverse};
use std::collections::BTreeMap;

use freshet_governor::spend;
use freshet_model::{
    Document, Id, Measure, Output, Projection, Query, Ranking, Row, Scalar, Vectors,
};
use serde::{Deserialize, Serialize};

const MERGED_HIT_NANOS: u64 = 50;

/// One ranked row of one part.
#[derive(Serialize, Deserialize)]
pub struct Hit {
    /// Its id, which a row of another part may have too.
    pub id: Id,
    /// Its distance or its score, as it is shown.
    pub distance: Option<Measure>,
    /// The number of its part.
    pub part: u32,
    /// Its place in that part's [`Shortlist`](super::Shortlist).
    pub position: u32,
    pub(super) keys: Vec<SortKey>,
    /// Its values for `limit.per`.
    pub(super) group: Vec<Option<Scalar>>,
    /// Only an earlier build sets it. It keeps its place because the encoding is frozen.
    pub(super) unused: Option<f64>,
}

/// A distance, a score or an attribute, such that the lesser key ranks first.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum SortKey {
    Ascending(Option<Scalar>),
    Descending(Reverse<Option<Scalar>>),
}

impl SortKey {
    pub fn new(value: Option<Scalar>, descending: bool) -> Self {
        if descending { Self::Descending(Reverse(value)) } else { Self::Ascending(value) }
    }

    fn value(&self) -> &Option<Scalar> {
        let (Self::Ascending(value) | Self::Descending(Reverse(value))) = self;
        value
    }
}

impl Hit {
    /// Whether `query` returns more of a row than its hit has.
    pub fn lacks_attributes(query: &Query) -> bool {
        matches!(&query.output, Output::Rows { projection, .. } if *projection != Projection::default())
    }

    /// Its row in the answer to `query`. `None` if that needs attributes, and none were `fetched`.
    pub fn into_row(self, query: &Query, fetched: impl FnOnce(Id) -> Option<Row>) -> Option<Row> {
        let Self { id, distance, .. } = self;
        if Self::lacks_attributes(query) {
            return Some(Row { distance, ..fetched(id)? });
        }
        let bare = Row::new(Document { id, vectors: Vectors::NONE, attributes: Vec::new() }, None);
        Some(Row { distance, ..bare })
    }

    fn compare(&self, other: &Self) -> Ordering {
        (&self.keys, &self.id, self.part).cmp(&(&other.keys, &other.id, other.part))
    }

    fn resident_bytes(&self) -> u64 {
        let values = self.keys.iter().map(SortKey::value).chain(&self.group).flatten();
        let lists = size_of::<Self>() + size_of_val(&*self.keys) + size_of_val(&*self.group);
        lists as u64 + values.chain([&self.id.0]).map(Scalar::logical_bytes).sum::<u64>()
    }
}

/// In the order of the ranking.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Hits(pub Vec<Hit>);

impl Hits {
    /// Keeps the first `count` of both lists.
    pub fn merge(&mut self, other: Self, ranking: &Ranking, count: usize) {
        self.0.extend(other.0);
        spend(self.0.len() as u64 * MERGED_HIT_NANOS);
        // This sort merges runs that are in order already.
        self.0.sort_by(Hit::compare);
        // Other parts can only push a row further down, or out of its group. So a row that one part
        // has left out is never needed, and neither is one that is left out here.
        let mut counts = BTreeMap::new();
        let has_room = |hit: &Hit| {
            let Ranking::PerGroup { limit, .. } = ranking else { return true };
            *counts.entry(hit.group.clone()).and_modify(|count| *count += 1).or_insert(1) <= *limit
        };
        self.0 = std::mem::take(&mut self.0).into_iter().filter(has_room).take(count).collect();
    }

    pub fn into_page(mut self, offset: usize, limit: usize) -> Vec<Hit> {
        self.0.drain(..offset.min(self.0.len()));
        self.0.truncate(limit);
        self.0
    }

    pub fn resident_bytes(&self) -> u64 {
        self.0.iter().map(Hit::resident_bytes).sum()
    }
}
