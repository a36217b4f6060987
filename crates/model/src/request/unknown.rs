//! `"unknown_attributes": "null"`: the query that a client would have sent, had it known the schema.
//!
//! An attribute that no row has ever had is null in all of them, so each test of it has one verdict, and it
//! sorts nothing. What cannot be said without a type, such as a ranking by its text, is left to be refused.

use super::binder::enclosing_json;
use super::{
    AggregateRequest, Attributes, ComputeRequest, Expression, GroupKey, Literal, Operand,
    OutputRequest, QueryRequest, RankBy, ScoreRequest, Subquery, TermRequest,
};
use crate::{Operator, Schema};

impl QueryRequest {
    /// The same with every unknown attribute refused, unless it is so already.
    pub fn made_strict(&self) -> Option<Self> {
        let strict = |it: &Subquery| Subquery { unknown_is_null: false, ..it.clone() };
        self.0
            .iter()
            .any(|it| it.unknown_is_null)
            .then(|| Self(self.0.iter().map(strict).collect()))
    }
}

impl Subquery {
    /// Whether `name` is an unknown attribute, which it takes to be null.
    pub(super) fn takes_for_null(&self, schema: &Schema, name: &str) -> bool {
        self.unknown_is_null && Known(schema).lacks(name)
    }

    pub(super) fn without_unknown(&self, schema: &Schema) -> Self {
        let (known, mut query) = (Known(schema), Self { unknown_is_null: false, ..self.clone() });
        query.filter.iter_mut().for_each(|filter| known.filter(filter));
        match &mut query.output {
            OutputRequest::Rows { rank_by, attributes, computed, .. } => {
                known.ranking(rank_by);
                if let Attributes::Only(names) = attributes {
                    names.retain(|name| !known.lacks(name));
                }
                for (_, request) in computed {
                    if let ComputeRequest::Score(score) = request {
                        known.score(score);
                    }
                }
            }
            OutputRequest::Aggregates(aggregates, groups) => {
                aggregates.iter_mut().for_each(|(_, aggregate)| known.aggregate(aggregate));
                for (_, key) in groups.iter_mut().flat_map(|groups| &mut groups.keys) {
                    match key {
                        GroupKey::Value(term) => known.term(term),
                        GroupKey::Elements(name) if known.lacks(name) => {
                            *key = GroupKey::Value(TermRequest::Null);
                        }
                        GroupKey::Elements(_) => {}
                    }
                }
            }
        }
        query
    }
}

struct Known<'a>(&'a Schema);

impl Known<'_> {
    /// Rows may well have a value at a path that nobody has declared. And an attribute that a
    /// [clash](super::JointSchema) has withdrawn keeps its name, so it is not unknown either.
    fn lacks(&self, name: &str) -> bool {
        freshet_governor::spend(self.0.attributes.len() as u64);
        name != "id"
            && !name.starts_with('$')
            && self.0.attributes.iter().all(|it| it.name != name)
            && self.0.vector_named(name).is_none()
            && enclosing_json(self.0, name).is_none()
    }

    fn filter(&self, filter: &mut Expression) {
        let verdict = match filter {
            Expression::And(parts) | Expression::Or(parts) => {
                return parts.iter_mut().for_each(|part| self.filter(part));
            }
            Expression::Not(inner) => return self.filter(inner),
            Expression::Compare(_, _, Operand::New(_)) => return,
            Expression::Compare(name, operator, operand) if self.lacks(name) => {
                passes_null(*operator, *operand == Operand::Literal(Literal::Null))
            }
            // No row has a value to select.
            Expression::Compare(_, operator, Operand::Select(select))
                if self.lacks(&select.name) =>
            {
                operator.is_negated()
            }
            Expression::Compare(_, _, Operand::Select(select)) => {
                return self.filter(&mut select.filter);
            }
            Expression::Tokens(name, _) | Expression::Pattern(name, _) if self.lacks(name) => false,
            _ => return,
        };
        *filter = if verdict { Expression::And(Vec::new()) } else { Expression::Or(Vec::new()) };
    }

    fn ranking(&self, rank_by: &mut RankBy) {
        let by_id = || RankBy::Field { name: "id".into(), descending: false };
        match rank_by {
            RankBy::Field { name, .. } if self.lacks(name) => *rank_by = by_id(),
            RankBy::Fields(keys) if keys.iter().all(|(name, _)| self.lacks(name)) => {
                *rank_by = by_id()
            }
            RankBy::Fields(keys) => keys.retain(|(name, _)| !self.lacks(name)),
            RankBy::Score(score) => self.score(score),
            _ => {}
        }
    }

    fn score(&self, score: &mut ScoreRequest) {
        match score {
            ScoreRequest::Filter(filter) => self.filter(filter),
            ScoreRequest::Sum(parts) | ScoreRequest::Max(parts) => {
                parts.iter_mut().for_each(|part| self.score(part));
            }
            ScoreRequest::Product(_, part) | ScoreRequest::Curve(_, part) => self.score(part),
            _ => {}
        }
    }

    fn aggregate(&self, aggregate: &mut AggregateRequest) {
        use AggregateRequest::{
            Count, CountDistinct, Distinct, Max, Mean, Min, Percentile, Present, Sum,
        };
        match aggregate {
            Present(name) if self.lacks(name) => *aggregate = CountDistinct(TermRequest::Null),
            Count | Present(_) => {}
            Sum(term)
            | Min(term)
            | Max(term)
            | Mean(term)
            | Percentile(term, _)
            | Distinct(term)
            | CountDistinct(term) => self.term(term),
        }
    }

    /// A function of null is null.
    fn term(&self, term: &mut TermRequest) {
        if self.is_null(term) {
            *term = TermRequest::Null;
        }
    }

    fn is_null(&self, term: &TermRequest) -> bool {
        match term {
            TermRequest::Attribute(name) => self.lacks(name),
            TermRequest::Unary(_, operand) => self.is_null(operand),
            TermRequest::Binary(_, operands) => operands.iter().any(|it| self.is_null(it)),
            TermRequest::Number(_) | TermRequest::Null | TermRequest::Text(_) => false,
        }
    }
}

/// Null is below every value, and equal only to itself.
fn passes_null(operator: Operator, operand_is_null: bool) -> bool {
    match operator {
        Operator::Eq | Operator::Gte => operand_is_null,
        Operator::NotEq | Operator::Lt => !operand_is_null,
        Operator::Lte => true,
        other => other.is_negated(),
    }
}
