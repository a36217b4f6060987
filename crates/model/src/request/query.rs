//! Queries as clients send them, and their binding.

use super::expression::{Purpose, filterable_field, find_field};
use super::{Expression, ScoreRequest, excerpt};
use crate::{
    Aggregate, AttributeId, Error, Metric, Output, Projection, Query, Ranking, RecallQuery,
    RecallTarget, ScalarType, Schema, ValueType, Vector, refuse,
};

/// One query or several, not yet bound.
#[derive(Clone, Debug)]
pub struct QueryRequest(pub Vec<Subquery>);

/// One query, not yet bound.
#[derive(Clone, Debug)]
pub struct Subquery {
    /// `filters`
    pub filter: Option<Expression>,
    /// The metric that the client takes the namespace to have.
    pub metric: Option<Metric>,
    /// For this query alone, in place of its vector attribute's.
    pub recall_target: Option<RecallTarget>,
    /// What to return.
    pub output: OutputRequest,
}

/// An [`Output`] that names its attributes.
#[derive(Clone, Debug)]
pub enum OutputRequest {
    /// Documents in order.
    Rows {
        /// The order.
        rank_by: RankBy,
        /// How many to skip.
        offset: usize,
        /// How many to return after those.
        limit: usize,
        /// Which parts of each.
        attributes: Attributes,
    },
    /// Labelled numbers.
    Aggregates(Vec<(String, AggregateRequest)>),
}

/// A [`Ranking`] that names its attribute.
#[derive(Clone, Debug)]
pub enum RankBy {
    /// By ascending distance.
    Nearest {
        /// The vector attribute.
        name: String,
        /// From this.
        vector: Vector,
        /// kNN rather than ANN.
        exact: bool,
    },
    /// By a scalar field.
    Field {
        /// The field.
        name: String,
        /// Highest first.
        descending: bool,
    },
    /// By descending score.
    Score(ScoreRequest),
}

/// A [`Projection`] that names its attributes.
#[derive(Clone, Debug)]
pub enum Attributes {
    /// These, which must be in the schema.
    Only(Vec<String>),
    /// All but these, which need not be.
    Except(Vec<String>),
}

/// An [`Aggregate`] that names its attribute.
#[derive(Clone, Debug)]
pub enum AggregateRequest {
    /// How many documents match.
    Count,
    /// The sum of this attribute.
    Sum(String),
}

/// A request to measure recall, not yet bound.
#[derive(Clone, Debug)]
pub struct RecallRequest {
    /// How many stored vectors to use as queries.
    pub samples: usize,
    /// The caller's own query, to use in place of those.
    pub rank_by: Option<RankBy>,
    /// Whether to return each query with its exact answer.
    pub include_ground_truth: bool,
    /// How many rows each query asks for.
    pub top_k: usize,
    /// `filters`
    pub filter: Option<Expression>,
}

impl QueryRequest {
    /// Checks every query against `schema`.
    pub fn bind(&self, schema: &Schema) -> Result<Vec<Query>, Error> {
        self.0.iter().map(|subquery| subquery.bind(schema)).collect()
    }
}

impl RecallRequest {
    /// Checks that the namespace has vectors, and that the request fits them.
    pub fn bind(&self, schema: &Schema) -> Result<RecallQuery, Error> {
        if schema.vectors.is_empty() {
            refuse!("recall cannot be measured in a namespace without vectors");
        }
        let own_query =
            match self.rank_by.as_ref().map(|rank_by| rank_by.bind(schema)).transpose()? {
                None => None,
                Some(Ranking::Nearest { attribute, vector, exact: false }) => {
                    Some((attribute, vector))
                }
                Some(_) => refuse!("recall can only be measured for a `rank_by` with `ANN`"),
            };
        let filter =
            self.filter.as_ref().map(|filter| filter.bind(schema, Purpose::Query)).transpose()?;
        Ok(RecallQuery { filter, own_query })
    }
}

impl Subquery {
    /// Checks it against `schema`.
    pub fn bind(&self, schema: &Schema) -> Result<Query, Error> {
        match (schema.vectors.first(), self.metric) {
            (Some(vector), metric) => vector.check_metric(metric)?,
            (None, Some(_)) => refuse!("`distance_metric`: the namespace has no vectors"),
            (None, None) => {}
        }
        let output = match &self.output {
            OutputRequest::Rows { rank_by, offset, limit, attributes } => Output::Rows {
                ranking: rank_by.bind(schema)?,
                offset: *offset,
                limit: *limit,
                projection: attributes.bind(schema)?,
            },
            OutputRequest::Aggregates(aggregates) => Output::Aggregates(
                aggregates
                    .iter()
                    .map(|(label, aggregate)| Ok((label.clone(), aggregate.bind(schema)?)))
                    .collect::<Result<_, Error>>()?,
            ),
        };
        let filter =
            self.filter.as_ref().map(|filter| filter.bind(schema, Purpose::Query)).transpose()?;
        Ok(Query { filter, output })
    }
}

impl RankBy {
    fn bind(&self, schema: &Schema) -> Result<Ranking, Error> {
        match self {
            Self::Nearest { name, vector, exact } => {
                let Some((attribute, declared)) = schema.vector_named(name) else {
                    let problem = find_field(schema, name).err().unwrap_or("not a vector");
                    refuse!("cannot rank by distance on `{}`: {problem}", excerpt(name));
                };
                declared.check(vector)?;
                Ok(Ranking::Nearest { attribute, vector: vector.clone(), exact: *exact })
            }
            Self::Score(score) => score.bind(schema).map(Ranking::Score),
            Self::Field { name, descending } => match filterable_field(schema, name) {
                Ok((_, ValueType { array: true, .. })) => {
                    refuse!("cannot rank by `{name}`: an array has no order")
                }
                Ok((field, _)) => Ok(Ranking::Field { field, descending: *descending }),
                Err(problem) => refuse!("cannot rank by `{}`: {problem}", excerpt(name)),
            },
        }
    }
}

impl Attributes {
    fn bind(&self, schema: &Schema) -> Result<Projection, Error> {
        let (Self::Only(names) | Self::Except(names)) = self;
        let mut named = Projection::default();
        for name in names.iter().filter(|name| *name != "id") {
            match (schema.attribute(name), schema.vector_named(name)) {
                (Some((id, _)), _) => named.attributes.push(id),
                (_, Some((id, _))) => named.vectors.push(id),
                _ if matches!(self, Self::Except(_)) => {}
                _ => refuse!(
                    "cannot include `{}` in `include_attributes`: attribute not found in schema",
                    excerpt(name)
                ),
            }
        }
        named.vectors.sort_unstable();
        named.vectors.dedup();
        named.attributes.sort_unstable();
        named.attributes.dedup();
        if matches!(self, Self::Only(_)) {
            return Ok(named);
        }
        let all = (0..schema.attributes.len() as u16).map(AttributeId);
        Ok(Projection {
            vectors: schema.vector_ids().filter(|id| !named.vectors.contains(id)).collect(),
            attributes: all.filter(|id| named.attributes.binary_search(id).is_err()).collect(),
        })
    }
}

impl AggregateRequest {
    fn bind(&self, schema: &Schema) -> Result<Aggregate, Error> {
        use ScalarType::{Float, Int, Uint};
        let Self::Sum(name) = self else {
            return Ok(Aggregate::Count);
        };
        match find_field(schema, name) {
            Ok((field, ValueType { element: Int | Uint | Float, array: false })) => {
                Ok(Aggregate::Sum(field))
            }
            Ok((_, other)) => refuse!("cannot sum `{name}`: its type, {other}, is not a number"),
            Err(problem) => refuse!("cannot sum `{}`: {problem}", excerpt(name)),
        }
    }
}
