//! The API's comparison operators: what each takes, and what it means as a [`Filter`].
//!
//! Null ranks below every value, and each negated operator is the exact complement of its partner.

use std::fmt;
use std::ops::Bound::{Excluded, Included, Unbounded};

use serde::Deserialize;

use crate::{Field, Filter, Scalar};

/// A comparison between a field and an operand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
#[allow(missing_docs, reason = "named as in the API")]
pub enum Operator {
    Eq,
    NotEq,
    In,
    NotIn,
    Lt,
    Lte,
    Gt,
    Gte,
    Contains,
    NotContains,
    ContainsAny,
    NotContainsAny,
    AnyLt,
    AnyLte,
    AnyGt,
    AnyGte,
}

/// The shape of operand that an operator takes.
pub(crate) enum Expects {
    /// Null, or the whole of an array.
    ArrayOrNull,
    Scalar,
    ScalarOrNull,
    List,
    ListOrScalar,
}

impl Operator {
    /// Every one.
    #[rustfmt::skip]
    pub const ALL: [Self; 16] = [
        Self::Eq, Self::NotEq, Self::In, Self::NotIn, Self::Lt, Self::Lte, Self::Gt, Self::Gte,
        Self::Contains, Self::NotContains, Self::ContainsAny, Self::NotContainsAny,
        Self::AnyLt, Self::AnyLte, Self::AnyGt, Self::AnyGte,
    ];

    /// Whether this applies to a field that is, or is not, an `array`.
    pub(crate) fn suits(self, array: bool) -> bool {
        match self {
            Self::Eq | Self::NotEq | Self::In | Self::NotIn => true,
            Self::Lt | Self::Lte | Self::Gt | Self::Gte => !array,
            _ => array,
        }
    }

    /// Whether it is the complement of another.
    pub(crate) fn is_negated(self) -> bool {
        matches!(self, Self::NotEq | Self::NotIn | Self::NotContains | Self::NotContainsAny)
    }

    pub(crate) fn expects(self, array: bool) -> Expects {
        match self {
            Self::Eq | Self::NotEq if array => Expects::ArrayOrNull,
            Self::Eq | Self::NotEq | Self::Lt | Self::Lte | Self::Gt | Self::Gte => {
                Expects::ScalarOrNull
            }
            Self::In | Self::NotIn if array => Expects::ListOrScalar,
            Self::In | Self::NotIn | Self::ContainsAny | Self::NotContainsAny => Expects::List,
            _ => Expects::Scalar,
        }
    }

    /// The comparison with an operand of the field's type, in which null is no elements.
    pub(crate) fn filter(self, field: Field, mut operand: Vec<Scalar>) -> Filter {
        let not = |filter| Filter::Not(Box::new(filter));
        let null = Filter::IsNull(field);
        match self {
            Self::Eq if operand.is_empty() => null,
            Self::Eq | Self::In | Self::Contains | Self::ContainsAny => {
                freshet_governor::sort(&mut operand);
                operand.dedup();
                Filter::In(field, operand)
            }
            Self::NotEq => not(Self::Eq.filter(field, operand)),
            Self::NotIn | Self::NotContains | Self::NotContainsAny => {
                not(Self::In.filter(field, operand))
            }
            _ => match (self, operand.pop()) {
                (Self::Lte, None) => null,
                (Self::Gt, None) => not(null),
                (Self::Gte, None) => Filter::And(Vec::new()),
                (_, None) => Filter::Or(Vec::new()),
                (Self::Lt | Self::Lte, Some(value)) if field != Field::Id => {
                    Filter::Or(vec![null, self.range(field, value)])
                }
                (_, Some(value)) => self.range(field, value),
            },
        }
    }

    fn range(self, field: Field, value: Scalar) -> Filter {
        match self {
            Self::Lt | Self::AnyLt => Filter::Range(field, Unbounded, Excluded(value)),
            Self::Lte | Self::AnyLte => Filter::Range(field, Unbounded, Included(value)),
            Self::Gt | Self::AnyGt => Filter::Range(field, Excluded(value), Unbounded),
            _ => Filter::Range(field, Included(value), Unbounded),
        }
    }
}

impl fmt::Display for Operator {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sorting_of_a_long_operand_can_be_stopped() {
        let values = (0..100_000).map(|it| Scalar::Uint(it * 7919 % 100_000)).collect();
        let sort = || Operator::In.filter(Field::Id, values);
        assert!(freshet_governor::supervise(|| true, sort).is_none());
    }
}
