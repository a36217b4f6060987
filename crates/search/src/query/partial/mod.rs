//! Partial answers: what one *part* of the rows contributes to a query, in a form that can be merged.
//!
//! A part is any [`Snapshot`](crate::Snapshot), such as that of one namespace among several. The merged
//! answer is the one that a single snapshot of all the rows would give. It takes up to three steps:
//!
//! 1. If the query has keywords, each part [counts](Counting) them, and the [`Statistics`] are summed.
//! 2. Each part is [searched](PartSearch), and the [`Partial`]s are merged, in any order.
//! 3. Each part that has rows in the answer [reads](Shortlist::fetch) their attributes.
//!
//! Nothing here knows where the parts are. All that passes between them can be sent to another node.

mod hits;
mod proximity;
mod search;
mod statistics;

use freshet_format::{Damaged, packed};
use freshet_model::request::NamespaceKeys;
use freshet_model::{Answer, Id, Name, Output, Profile, Query, Scalar, Schema};
use freshet_vector::Bound;
use serde::{Deserialize, Serialize};

pub use self::hits::Hit;
use self::hits::{Hits, SortKey};
pub use self::proximity::Proximity;
pub use self::search::{PartSearch, Seat, Shortlist};
pub use self::statistics::{Counting, Statistics};
use super::totals::{Shape, Totals};

/// The answer to one query over some of the parts. The default is that over none.
#[derive(Default, Serialize, Deserialize)]
pub struct Partial {
    #[serde(with = "packed")]
    hits: Hits,
    #[serde(with = "packed")]
    totals: Totals,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    bound: Option<Bound>,
    /// Empty unless the request asks for it.
    #[serde(default, skip_serializing_if = "Profile::is_empty")]
    pub profile: Profile,
}

/// What the partial answers of all the parts come to.
pub enum Merged {
    /// The rows of the answer, in order, whose attributes are still with their parts.
    Hits(Vec<Hit>),
    /// Aggregates or groups.
    Answer(Answer),
}

impl Partial {
    /// What other parts may be searched [within](PartSearch::within), if this is the answer of one.
    pub fn bound(&self) -> Option<Bound> {
        self.bound
    }

    /// Adds the answer of other parts to one that began as the default. `query` may be bound to the
    /// `schema` of any part.
    pub fn merge(&mut self, other: Self, query: &Query, schema: &Schema) {
        self.profile.merge(other.profile);
        match &query.output {
            Output::Rows { ranking, offset, limit, .. } => {
                self.bound = self.bound.into_iter().chain(other.bound).reduce(Bound::least);
                self.hits.merge(other.hits, ranking, offset.saturating_add(*limit));
            }
            Output::Aggregates(aggregates) => {
                self.totals.merge(other.totals, aggregates, 1, schema)
            }
            Output::Groups(it) => self.totals.merge(other.totals, &it.aggregates, it.limit, schema),
        }
    }

    /// Adds the `name` of its namespace to these `keys` of its hits, before it is merged with others.
    pub fn add_namespace(&mut self, name: &Name, keys: NamespaceKeys) {
        let name = Some(Scalar::String(name.as_str().into()));
        for hit in &mut self.hits.0 {
            if let Some((place, descending)) = keys.sort_key {
                hit.keys.insert(place.min(hit.keys.len()), SortKey::new(name.clone(), descending));
            }
            hit.group.extend(keys.is_grouped.then(|| name.clone()));
        }
    }

    /// Makes it the answer of one part, which has this `number` among others. For each position that a
    /// hit now has, it gives the part that the hit came from, and its id.
    pub fn renumber(&mut self, number: u32) -> Vec<(u32, Id)> {
        let renumber = |(hit, position): (&mut Hit, u32)| {
            hit.position = position;
            (std::mem::replace(&mut hit.part, number), hit.id.clone())
        };
        self.hits.0.iter_mut().zip(0..).map(renumber).collect()
    }

    /// Ends the merging.
    pub fn finish(self, query: &Query, schema: &Schema) -> Result<Merged, Damaged> {
        let shape = match &query.output {
            Output::Rows { offset, limit, .. } => {
                return Ok(Merged::Hits(self.hits.into_page(*offset, *limit)));
            }
            Output::Aggregates(aggregates) => Shape { keys: &[], aggregates, order: None },
            Output::Groups(grouping) => Shape::of(grouping),
        };
        self.totals.finish(shape, schema).map(Merged::Answer)
    }

    /// Roughly the memory that it takes.
    pub fn resident_bytes(&self) -> u64 {
        self.hits.resident_bytes() + self.totals.resident_bytes()
    }
}
