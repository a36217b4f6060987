//! Aggregates and groups as clients write them, and their binding.

use super::binder::find_field;
use super::excerpt;
use crate::{Aggregate, Error, Field, Grouping, Output, ScalarType, Schema, ValueType, refuse};

/// An [`Aggregate`] that names its attribute.
#[derive(Clone, Debug)]
pub enum AggregateRequest {
    /// How many documents match.
    Count,
    /// How many of them have this attribute.
    Present(String),
    /// The sum of this attribute.
    Sum(String),
    /// Its least value.
    Min(String),
    /// Its greatest.
    Max(String),
    /// Its mean.
    Mean(String),
    /// Its value at a quantile from 0 to 1.
    Percentile(String, f64),
    /// Its different values.
    Distinct(String),
    /// How many those are.
    CountDistinct(String),
}

/// `group_by`, and the most groups to return.
#[derive(Clone, Debug)]
pub struct GroupRequest {
    /// At least one.
    pub keys: Vec<GroupKey>,
    /// The most groups.
    pub limit: usize,
}

/// One entry of `group_by`.
#[derive(Clone, Debug)]
pub struct GroupKey {
    /// What the reply calls it.
    pub label: String,
    /// The attribute.
    pub name: String,
    /// Whether it was given as `ForEachUnique`, which is for arrays.
    pub by_element: bool,
}

pub(super) fn bind_aggregates(
    aggregates: &[(String, AggregateRequest)],
    groups: Option<&GroupRequest>,
    schema: &Schema,
) -> Result<Output, Error> {
    let bind = |(label, it): &(String, AggregateRequest)| Ok((label.clone(), it.bind(schema)?));
    let aggregates = aggregates.iter().map(bind).collect::<Result<_, Error>>()?;
    let Some(GroupRequest { keys, limit }) = groups else {
        return Ok(Output::Aggregates(aggregates));
    };
    let bind = |key: &GroupKey| {
        let field = comparable_field(schema, &key.name, key.by_element, "group by")?;
        Ok((key.label.clone(), field))
    };
    let keys = keys.iter().map(bind).collect::<Result<_, Error>>()?;
    Ok(Output::Groups(Grouping { keys, aggregates, limit: *limit }))
}

impl AggregateRequest {
    fn bind(&self, schema: &Schema) -> Result<Aggregate, Error> {
        match self {
            Self::Count => Ok(Aggregate::Count),
            Self::Min(name) => {
                comparable_field(schema, name, false, "take `Min` of").map(Aggregate::Min)
            }
            Self::Max(name) => {
                comparable_field(schema, name, false, "take `Max` of").map(Aggregate::Max)
            }
            Self::Present(name) => match find_field(schema, name) {
                Ok((field, _)) => Ok(Aggregate::Present(field)),
                Err(problem) => refuse!("cannot count `{}`: {problem}", excerpt(name)),
            },
            Self::Distinct(name) => {
                comparable_field(schema, name, false, "take `Distinct` of").map(Aggregate::Distinct)
            }
            Self::CountDistinct(name) => {
                comparable_field(schema, name, false, "take `CountDistinct` of")
                    .map(Aggregate::CountDistinct)
            }
            Self::Sum(name) => numeric_field(schema, name, "sum").map(Aggregate::Sum),
            Self::Mean(name) => numeric_field(schema, name, "average").map(Aggregate::Mean),
            Self::Percentile(name, quantile) => numeric_field(schema, name, "take a percentile of")
                .map(|field| Aggregate::Percentile(field, *quantile)),
        }
    }
}

fn numeric_field(schema: &Schema, name: &str, verb: &str) -> Result<Field, Error> {
    use ScalarType::{Float, Int, Uint};
    match find_field(schema, name) {
        Ok((field, ValueType { element: Int | Uint | Float, array: false })) => Ok(field),
        Ok((_, other)) => refuse!("cannot {verb} `{name}`: its type, {other}, is not a number"),
        Err(problem) => refuse!("cannot {verb} `{}`: {problem}", excerpt(name)),
    }
}

/// A field whose values can be compared, and which is an `array` or is not. `verb` says what for.
pub(super) fn comparable_field(
    schema: &Schema,
    name: &str,
    array: bool,
    verb: &str,
) -> Result<Field, Error> {
    let problem = match find_field(schema, name) {
        Ok((_, ValueType { element: ScalarType::Bytes, .. })) => "bytes cannot be compared",
        Ok((field, found)) if found.array == array => return Ok(field),
        Ok(_) if array => "`ForEachUnique` needs an array",
        Ok(_) => "it is an array",
        Err(problem) => problem,
    };
    refuse!("cannot {verb} `{}`: {problem}", excerpt(name))
}
