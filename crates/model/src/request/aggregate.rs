//! Aggregates and groups as clients write them, and their binding.

use super::binder::{comparable_field, find_field};
use super::limits::MAX_ORDERED_GROUPS;
use super::{TermRequest, excerpt};
use crate::{Aggregate, Error, Field, GroupOrder, Grouping, Output, Ranking, Schema, Term, refuse};

/// An [`Aggregate`] that names its attribute.
#[derive(Clone, Debug)]
pub enum AggregateRequest {
    /// How many documents match.
    Count,
    /// How many of them have this attribute.
    Present(String),
    /// The sum of this attribute or expression.
    Sum(TermRequest),
    /// Its least value.
    Min(TermRequest),
    /// Its greatest.
    Max(TermRequest),
    /// Its mean.
    Mean(TermRequest),
    /// Its value at a quantile from 0 to 1.
    Percentile(TermRequest, f64),
    /// Its different values.
    Distinct(TermRequest),
    /// How many those are.
    CountDistinct(TermRequest),
}

/// `group_by`, and the most groups to return.
#[derive(Clone, Debug)]
pub struct GroupRequest {
    /// At least one, each with its label.
    pub keys: Vec<(String, GroupKey)>,
    /// How many groups to skip. They are found like the others, and dropped from the final answer.
    pub offset: usize,
    /// The most groups after those.
    pub limit: usize,
    /// `order_by`, as in [`GroupOrder::by`]. It may be empty.
    pub order: Vec<(usize, bool)>,
}

/// One entry of `group_by`.
#[derive(Clone, Debug)]
pub enum GroupKey {
    /// A scalar attribute, or an expression.
    Value(TermRequest),
    /// `ForEachUnique` of an array attribute.
    Elements(String),
}

pub(super) fn bind_aggregates(
    aggregates: &[(String, AggregateRequest)],
    groups: Option<&GroupRequest>,
    schema: &Schema,
) -> Result<Output, Error> {
    let bind = |(label, it): &(String, AggregateRequest)| Ok((label.clone(), it.bind(schema)?));
    let aggregates = aggregates.iter().map(bind).collect::<Result<_, Error>>()?;
    let Some(GroupRequest { keys, offset, limit, order }) = groups else {
        return Ok(Output::Aggregates(aggregates));
    };
    let bind = |(label, key): &(String, GroupKey)| {
        let term = match key {
            GroupKey::Value(term) => term.bind(schema, "group by")?,
            GroupKey::Elements(name) => {
                Term::Field(comparable_field(schema, name, true, "group by")?)
            }
        };
        Ok((label.clone(), term))
    };
    let keys = keys.iter().map(bind).collect::<Result<_, Error>>()?;
    let limit = offset + limit;
    let order = (!order.is_empty()).then(|| Box::new(GroupOrder { by: order.clone(), limit }));
    let limit = if order.is_some() { MAX_ORDERED_GROUPS } else { limit };
    Ok(Output::Groups(Grouping { keys, aggregates, limit, order }))
}

impl AggregateRequest {
    fn bind(&self, schema: &Schema) -> Result<Aggregate, Error> {
        match self {
            Self::Count => Ok(Aggregate::Count),
            Self::Present(name) => match find_field(schema, name) {
                Ok((field, _)) => Ok(Aggregate::Present(field)),
                Err(problem) => refuse!("cannot count `{}`: {problem}", excerpt(name)),
            },
            Self::Min(term) => term.bind(schema, "take `Min` of").map(Aggregate::Min),
            Self::Max(term) => term.bind(schema, "take `Max` of").map(Aggregate::Max),
            Self::Distinct(term) => {
                term.bind(schema, "take `Distinct` of").map(Aggregate::Distinct)
            }
            Self::CountDistinct(term) => {
                term.bind(schema, "take `CountDistinct` of").map(Aggregate::CountDistinct)
            }
            Self::Sum(term) => term.bind_number(schema, "sum").map(Aggregate::Sum),
            Self::Mean(term) => term.bind_number(schema, "average").map(Aggregate::Mean),
            Self::Percentile(term, quantile) => term
                .bind_number(schema, "take a percentile of")
                .map(|term| Aggregate::Percentile(term, *quantile)),
        }
    }
}

/// `limit.per`
#[derive(Clone, Debug, Hash)]
pub struct PerGroup {
    /// The attributes whose values make a group.
    pub attributes: Vec<String>,
    /// The most rows for each.
    pub limit: usize,
}

impl PerGroup {
    pub(super) fn bind(&self, ranking: Ranking, schema: &Schema) -> Result<Ranking, Error> {
        let (fields, limit) = (self.fields(schema)?, self.limit);
        Ok(Ranking::PerGroup { ranking: Box::new(ranking), fields, limit })
    }

    pub(super) fn fields(&self, schema: &Schema) -> Result<Vec<Field>, Error> {
        let field = |name: &String| comparable_field(schema, name, false, "limit rows per");
        self.attributes.iter().map(field).collect()
    }
}
