//! A query that has been checked against the schema.
//!
//! It names attributes by number, and its values have their types, so running it cannot fail for
//! anything that the client did.

use crate::{AttributeId, Field, Filter, Score, Vector, VectorId};

/// One query. A multi-query is several of these on one snapshot.
#[derive(Clone, Debug, PartialEq)]
pub struct Query {
    /// Which documents count.
    pub filter: Option<Filter>,
    /// What to make of them.
    pub output: Output,
}

impl Query {
    /// The vector attribute that it ranks by `ANN`, if it does.
    pub fn approximated(&self) -> Option<VectorId> {
        match self.output {
            Output::Rows { ranking: Ranking::Nearest { attribute, exact: false, .. }, .. } => {
                Some(attribute)
            }
            _ => None,
        }
    }
}

/// What a query returns.
#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    /// Documents in order, ties broken by ascending id.
    Rows {
        /// The order.
        ranking: Ranking,
        /// How many to skip.
        offset: usize,
        /// How many to return after those.
        limit: usize,
        /// Which parts of each.
        projection: Projection,
    },
    /// Labelled numbers.
    Aggregates(Vec<(String, Aggregate)>),
}

/// An order of documents.
#[derive(Clone, Debug, PartialEq)]
pub enum Ranking {
    /// By ascending distance.
    Nearest {
        /// Of this attribute.
        attribute: VectorId,
        /// From this.
        vector: Vector,
        /// kNN rather than ANN.
        exact: bool,
    },
    /// By a scalar field. Null ranks below every value.
    Field {
        /// The field.
        field: Field,
        /// Highest first.
        descending: bool,
    },
    /// By descending score. Documents that score 0 are left out.
    Score(Score),
}

/// The parts of a document to return beside its id.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Projection {
    /// These vectors, in ascending order.
    pub vectors: Vec<VectorId>,
    /// These attributes, in ascending order.
    pub attributes: Vec<AttributeId>,
}

/// A number computed over the matching documents.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aggregate {
    /// How many there are.
    Count,
    /// The sum of a numeric scalar field, skipping nulls.
    Sum(Field),
}

/// What a measurement of recall searches for.
#[derive(Clone, Debug, PartialEq)]
pub struct RecallQuery {
    /// Which documents count.
    pub filter: Option<Filter>,
    /// The caller's own vector, with its attribute. Without one, stored vectors are sampled.
    pub own_query: Option<(VectorId, Vector)>,
}
