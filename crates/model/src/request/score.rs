//! Score expressions as clients write them, and their binding.

use super::binder::{Binder, find_field};
use super::limits::MAX_SCORED_ATTRIBUTES;
use super::text::{Keywords, TextField};
use super::{Expression, Literal, Weights, excerpt};
use crate::{Curve, Error, Field, MAX_SCORE, Measure, ScalarType, Score, ValueType, refuse};

/// A [`Score`] that names its attributes. Its size is within the limits, and no number is negative.
#[derive(Clone, Debug)]
pub enum ScoreRequest {
    /// `[attribute, "BM25", text]`
    Bm25(String, Keywords),
    /// `[attribute, "SparseKNN", weights]`
    Sparse(String, Weights),
    /// Any filter.
    Filter(Expression),
    /// The same score for every document.
    Constant(f64),
    /// `["Sum", [...]]`
    Sum(Vec<ScoreRequest>),
    /// `["Max", [...]]`
    Max(Vec<ScoreRequest>),
    /// `["Product", weight, ...]`
    Product(f64, Box<ScoreRequest>),
    /// `["Attribute", name]`
    Attribute(String),
    /// `["Dist", ["Attribute", name], origin]`
    Distance(String, Literal),
    /// `["Saturate", ..., options]` or `["Decay", ..., options]`
    Curve(Curve, Box<ScoreRequest>),
}

impl ScoreRequest {
    pub(super) fn bind(&self, binder: &Binder) -> Result<Score, Error> {
        let score = self.bind_part(binder)?;
        if score.may_be_negative() {
            refuse!(
                "a score must not be negative, but an `Attribute` of type int or float may be: put \
                 it under `Saturate`, `Decay`, `Dist`, or `Max` with 0"
            );
        }
        let is_valued = |it: &&Score| {
            matches!(it, Score::Attribute { .. } | Score::Distance(..) | Score::Sparse(_))
        };
        if score.leaves().into_iter().filter(is_valued).count() > MAX_SCORED_ATTRIBUTES {
            refuse!(
                "a score expression may have `Attribute` at most {MAX_SCORED_ATTRIBUTES} times, counting `SparseKNN`"
            );
        }
        Ok(score)
    }

    /// Whether `result` stands for a value of it that is too great to be shown.
    pub(super) fn has_overflowed(&self, result: Measure) -> bool {
        match self {
            Self::Attribute(_) => false,
            Self::Constant(value) => *value > result.to_f64() && is_greatest(result),
            Self::Max(parts) => parts.iter().any(|part| part.has_overflowed(result)),
            _ => is_greatest(result),
        }
    }

    /// Whether a part of it can overflow, and something around that part can lessen it again.
    pub(super) fn may_hide_overflow(&self) -> bool {
        match self {
            // One part may be of the other sign.
            Self::Sum(parts) if parts.len() > 1 && self.greatest_size().is_infinite() => true,
            Self::Sum(parts) | Self::Max(parts) => parts.iter().any(Self::may_hide_overflow),
            Self::Product(1.0.., part) => part.may_hide_overflow(),
            Self::Product(_, part) | Self::Curve(_, part) => {
                part.greatest_size().is_infinite() || part.may_hide_overflow()
            }
            _ => false,
        }
    }

    /// How far it can be from zero, whatever the rows and their types.
    fn greatest_size(&self) -> f64 {
        match self {
            Self::Filter(_) | Self::Curve(..) => 1.0,
            Self::Bm25(..) | Self::Sparse(..) => f32::MAX.into(),
            Self::Constant(value) => *value,
            Self::Distance(_, Literal::Float(origin)) => f64::MAX + origin.abs(),
            Self::Distance(_, Literal::Huge(_)) => f64::INFINITY,
            Self::Attribute(_) | Self::Distance(..) => f64::MAX,
            Self::Sum(parts) => parts.iter().map(Self::greatest_size).sum(),
            Self::Max(parts) => parts.iter().map(Self::greatest_size).fold(0.0, f64::max),
            Self::Product(0.0, _) => 0.0,
            Self::Product(weight, part) => weight * part.greatest_size(),
        }
    }

    fn bind_part(&self, binder: &Binder) -> Result<Score, Error> {
        let all = |parts: &[Self]| -> Result<_, Error> {
            parts.iter().map(|part| part.bind_part(binder)).collect()
        };
        Ok(match self {
            Self::Bm25(name, keywords) => {
                TextField::find(binder, name, "rank_by")?.bind_score(keywords)?
            }
            Self::Sparse(name, weights) => Score::Sparse(weights.bind(binder.schema, name)?),
            Self::Filter(filter) => Score::Filter(filter.bind(binder)?),
            Self::Constant(value) => Score::Constant(*value),
            Self::Sum(parts) => Score::Sum(all(parts)?),
            Self::Max(parts) => Score::Max(all(parts)?),
            Self::Product(weight, part) => Score::Product(*weight, part.bind_part(binder)?.into()),
            Self::Curve(curve, part) => Score::Curve(*curve, part.bind_part(binder)?.into()),
            Self::Attribute(name) => match numeric_field(binder, name)? {
                (_, element) if element.is_time() => {
                    refuse!("`{name}` is a datetime: put it under `Dist`")
                }
                (field, element) => Score::Attribute { field, signed: element != ScalarType::Uint },
            },
            Self::Distance(name, origin) => {
                let (field, element) = numeric_field(binder, name)?;
                let expected = match origin {
                    _ if element.is_time() => element,
                    Literal::Unsigned(_) => ScalarType::Uint,
                    Literal::Negative(_) => ScalarType::Int,
                    _ => ScalarType::Float,
                };
                let Some(origin) = origin.to_scalar(expected).and_then(|it| it.to_number()) else {
                    refuse!("`Dist` of `{name}` needs an origin of type {element}, not {origin}");
                };
                Score::Distance(field, origin)
            }
        })
    }
}

fn is_greatest(score: Measure) -> bool {
    match score {
        Measure::Single(score) => score >= f32::MAX,
        Measure::Double(score) => score >= MAX_SCORE,
    }
}

fn numeric_field(binder: &Binder, name: &str) -> Result<(Field, ScalarType), Error> {
    use ScalarType::{Datetime, FineTime, Float, Int, Uint};
    match find_field(binder.schema, name) {
        Ok((
            field,
            ValueType {
                element: element @ (Int | Uint | Float | Datetime | FineTime),
                array: false,
            },
        )) => Ok((field, element)),
        Ok((_, other)) => refuse!("cannot score by `{name}`: its type, {other}, is not a number"),
        Err(problem) => refuse!("cannot score by `{}`: {problem}", excerpt(name)),
    }
}
