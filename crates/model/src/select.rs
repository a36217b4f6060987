//! Subqueries: `{"$select": attribute, "filters": ...}`, the values that some rows of the same snapshot have.
//!
//! No search knows of them. They are answered first, from the innermost outwards, and each is then replaced
//! by the plain list of its values. So one works wherever a list does, and a filter that has none pays nothing.

use std::sync::Arc;

use freshet_governor::{hold, spend};
use serde::{Deserialize, Serialize};

use crate::term::cast;
use crate::{Aggregate, Error, Field, Filter, Output, Query, Scalar, ScalarType, refuse};

/// The values that a request's subqueries select together: about as many as it could list by itself.
pub const MAX_SELECTED_VALUES: usize = 1_000_000;
/// Roughly what it takes to copy a value into a filter.
const VALUE_NANOS: u64 = 20;

/// One subquery.
#[derive(Clone, Debug, PartialEq)]
pub struct Select {
    /// Whose values, or elements.
    pub field: Field,
    /// Of which rows.
    pub filter: Filter,
}

impl Select {
    /// The query for its values. Its filter must have no subquery left.
    pub fn to_query(&self) -> Query {
        let values = (String::new(), Aggregate::Distinct(self.field.into()));
        Query { filter: Some(self.filter.clone()), output: Output::Aggregates(vec![values]) }
    }

    /// The subqueries of `filters` that hold no others, each once, in the order in which they are written.
    pub fn innermost<'a>(filters: impl IntoIterator<Item = &'a Filter>) -> Vec<Arc<Self>> {
        let mut found = Vec::new();
        filters.into_iter().for_each(|filter| filter.find_innermost(&mut found));
        found
    }
}

impl Filter {
    /// Whether it must be [filled in](Self::fill) before it can be evaluated.
    pub fn has_subqueries(&self) -> bool {
        match self {
            Self::And(parts) | Self::Or(parts) => parts.iter().any(Self::has_subqueries),
            Self::Not(inner) => inner.has_subqueries(),
            other => matches!(other, Self::Selected(..)),
        }
    }

    fn find_innermost(&self, found: &mut Vec<Arc<Select>>) {
        match self {
            Self::And(parts) | Self::Or(parts) => {
                parts.iter().for_each(|it| it.find_innermost(found))
            }
            Self::Not(inner) => inner.find_innermost(found),
            Self::Selected(.., select) if select.filter.has_subqueries() => {
                select.filter.find_innermost(found);
            }
            Self::Selected(.., select) if !found.contains(select) => found.push(select.clone()),
            _ => {}
        }
    }

    /// Replaces each of the [innermost](Select::innermost) `selects` by its `values`, which ascend.
    pub fn fill(&mut self, selects: &[Arc<Select>], values: &[Vec<Scalar>]) {
        match self {
            Self::And(parts) | Self::Or(parts) => {
                parts.iter_mut().for_each(|it| it.fill(selects, values))
            }
            Self::Not(inner) => inner.fill(selects, values),
            Self::Selected(field, element, select) => {
                match selects.iter().position(|it| it == select) {
                    Some(place) => *self = Self::In(*field, converted(&values[place], *element)),
                    None => Arc::make_mut(select).filter.fill(selects, values),
                }
            }
            _ => {}
        }
    }
}

/// Those of `values` that the type `element` has too, in the same order.
fn converted(values: &[Scalar], element: ScalarType) -> Vec<Scalar> {
    spend(values.len() as u64 * VALUE_NANOS);
    hold(size_of_val(values) as u64 * Selected::COPIES);
    let convert = |value: &Scalar| match value.scalar_type() {
        same if same == element => Some(value.clone()),
        // As in any other operand, an attribute that cuts its own times cuts these.
        time if time.is_time() => value.to_time(element),
        other => cast(value, element).filter(|it| cast(it, other).as_ref() == Some(value)),
    };
    let mut converted = Vec::from_iter(values.iter().filter_map(convert));
    converted.dedup();
    converted
}

impl Query {
    /// See [`Filter::has_subqueries`].
    pub fn has_subqueries(&self) -> bool {
        self.filter.as_ref().is_some_and(Filter::has_subqueries)
    }

    /// The filter [among](crate::Bm25::among) whose rows words are counted is a part of its own, and so has no others.
    fn fill(&mut self, selects: &[Arc<Select>], values: &[Vec<Scalar>]) {
        self.filter.iter_mut().for_each(|filter| filter.fill(selects, values));
        let mut filled = None;
        self.change_keyword_queries(|query| {
            let Some(among) = query.among.as_mut().filter(|it| it.has_subqueries()) else { return };
            let fill = || {
                Arc::make_mut(among).fill(selects, values);
                among.clone()
            };
            query.among = Some(filled.get_or_insert_with(fill).clone());
        });
    }
}

/// The values of a request's subqueries so far, in the order in which they were answered. With these, a node
/// that has only the request's text can tell what comes next.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Selected(Vec<Vec<Scalar>>);

impl Selected {
    /// A list is planned as intervals, which take about this many times its size.
    const COPIES: u64 = 4;

    /// Takes in the values of the next subqueries, and gives them back.
    pub fn extend(&mut self, values: Vec<Vec<Scalar>>) -> Result<&[Vec<Scalar>], Error> {
        let known = self.0.len();
        self.0.extend(values);
        if self.count() > MAX_SELECTED_VALUES {
            refuse!(
                "the subqueries of a request may select at most {MAX_SELECTED_VALUES} values: narrow \
                 their `filters`, or select the others and use `NotIn`"
            );
        }
        Ok(&self.0[known..])
    }

    /// How many values it has.
    pub fn count(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }

    /// Roughly the memory that it takes.
    pub fn resident_bytes(&self) -> u64 {
        self.0.iter().flatten().map(|it| size_of_val(it) as u64 + it.logical_bytes()).sum()
    }

    /// What is to be run next for `queries`, which are as they were bound.
    pub fn next_stage(&self, mut queries: Vec<Query>) -> Stage {
        let mut rest = &self.0[..];
        loop {
            let selects = Select::innermost(queries.iter().flat_map(|it| &it.filter));
            if selects.is_empty() {
                return Stage::Last(queries);
            }
            let Some(values) = rest.split_off(..selects.len()) else {
                return Stage::Selecting(selects.iter().map(|it| it.to_query()).collect());
            };
            queries.iter_mut().for_each(|query| query.fill(&selects, values));
        }
    }
}

/// Queries that have no subqueries, and so can be searched.
pub enum Stage {
    /// Each gives the values of one subquery.
    Selecting(Vec<Query>),
    /// The request's own.
    Last(Vec<Query>),
}

impl Stage {
    /// Whichever they are.
    pub fn into_queries(self) -> Vec<Query> {
        let (Self::Selecting(queries) | Self::Last(queries)) = self;
        queries
    }
}
