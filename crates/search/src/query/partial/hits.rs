//! The first rows of a ranking, each with just enough to order it among those of other parts.

use std::cmp::{Ordering, Reverse};
use std::collections::BTreeMap;

use freshet_governor::spend;
use freshet_model::{
    Document, Id, Measure, Output, Projection, Query, Ranking, Row, Scalar, Vectors,
};
use freshet_vector::{Bound, Fallback};
use serde::{Deserialize, Serialize};

const MERGED_HIT_NANOS: u64 = 50;

/// Those of the hits that have one, by their places in the list.
pub(super) type Fallbacks = Vec<(u32, Fallback)>;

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
    /// What an approximate search chose it by. Hits must be merged by these, or a row's place would
    /// depend on which others share its part.
    pub(super) standing: Option<f64>,
    /// Set only during a merge. The encoding is frozen, so these are sent as [`Fallbacks`].
    #[serde(skip)]
    pub(super) fallback: Option<Fallback>,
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
        // An older node sends none, and then the distance stands in.
        let standing = |hit: &Self| hit.standing.or(hit.distance.map(Measure::to_f64));
        let standings = self.standing.or(other.standing).and(standing(self).zip(standing(other)));
        let by_keys =
            || (&self.keys, &self.id, self.part).cmp(&(&other.keys, &other.id, other.part));
        standings
            .map_or(Ordering::Equal, |(ours, theirs)| ours.total_cmp(&theirs))
            .then_with(by_keys)
    }

    fn resident_bytes(&self) -> u64 {
        let values = self.keys.iter().map(SortKey::value).chain(&self.group).flatten();
        let lists = size_of::<Self>() + size_of_val(&*self.keys) + size_of_val(&*self.group);
        lists as u64 + values.chain([&self.id.0]).map(Scalar::logical_bytes).sum::<u64>()
    }
}

/// In the order in which the ranking chooses them.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Hits(pub Vec<Hit>);

impl Hits {
    /// Applies those of its `fallbacks` that `bound` calls for, and gives the others to their hits.
    pub fn settle(&mut self, fallbacks: Fallbacks, bound: Option<Bound>) {
        let mut has_moved = false;
        for (place, fallback) in fallbacks {
            let Some(hit) = self.0.get_mut(place as usize) else { continue };
            match bound.and_then(|bound| bound.demotes(fallback)) {
                Some(standing) => (hit.standing, has_moved) = (Some(standing), true),
                None => hit.fallback = Some(fallback),
            }
        }
        if has_moved {
            self.0.sort_by(Hit::compare);
        }
    }

    pub fn take_fallbacks(&mut self) -> Fallbacks {
        (0..).zip(&mut self.0).filter_map(|(at, hit)| Some((at, hit.fallback.take()?))).collect()
    }

    /// Keeps the first `count` of both lists, not counting the hits that may yet fall back.
    ///
    /// An approximate search may choose a row later than its distance says, so that its pages fit
    /// together. To sort the rows would undo that, so each list keeps its own order.
    pub fn merge(&mut self, other: Self, ranking: &Ranking, count: usize) {
        let [mut ours, mut theirs] =
            [std::mem::take(&mut self.0), other.0].map(|hits| hits.into_iter().peekable());
        let merged = std::iter::from_fn(|| {
            spend(MERGED_HIT_NANOS);
            let is_first = |hit: &Hit| ours.peek().is_none_or(|ours| hit.compare(ours).is_lt());
            theirs.next_if(is_first).or_else(|| ours.next())
        });
        // Other parts can only push a row further down, or out of its group. So a row that one part
        // has left out is never needed, and neither is one that is left out here.
        let mut counts = BTreeMap::new();
        let has_room = |hit: &Hit| {
            let Ranking::PerGroup { limit, .. } = ranking else { return true };
            *counts.entry(hit.group.clone()).and_modify(|count| *count += 1).or_insert(1) <= *limit
        };
        let mut settled = 0;
        let is_needed = |hit: &Hit| {
            let is_needed = settled < count;
            settled += usize::from(hit.fallback.is_none());
            is_needed
        };
        self.0 = merged.filter(has_room).take_while(is_needed).collect();
    }

    pub fn into_page(mut self, ranking: &Ranking, offset: usize, limit: usize) -> Vec<Hit> {
        self.0.drain(..offset.min(self.0.len()));
        self.0.truncate(limit);
        if matches!(ranking.ungrouped(), Ranking::Nearest { exact: false, .. }) {
            self.0.iter_mut().for_each(|hit| hit.standing = None);
            self.0.sort_by(Hit::compare);
        }
        self.0
    }

    pub fn resident_bytes(&self) -> u64 {
        self.0.iter().map(Hit::resident_bytes).sum()
    }
}
