//! Score expressions as clients write them, and their binding.

use super::Expression;
use super::expression::Purpose;
use super::text::{Keywords, TextField};
use crate::{Error, Filter, Schema, Score};

/// A [`Score`] that names its attributes. Its size is within the limits, and no number is negative.
#[derive(Clone, Debug)]
pub enum ScoreRequest {
    /// `[attribute, "BM25", text]`
    Bm25(String, Keywords),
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
}

impl ScoreRequest {
    pub(super) fn bind(&self, schema: &Schema) -> Result<Score, Error> {
        let all = |parts: &[Self]| -> Result<_, Error> {
            parts.iter().map(|part| part.bind(schema)).collect()
        };
        Ok(match self {
            Self::Bm25(name, keywords) => {
                TextField::find(schema, name, "rank_by")?.bind_score(keywords)?
            }
            Self::Filter(filter) => Score::Filter(filter.bind(schema, Purpose::Query)?),
            Self::Constant(value) => {
                Score::Product(*value, Box::new(Score::Filter(Filter::And(Vec::new()))))
            }
            Self::Sum(parts) => Score::Sum(all(parts)?),
            Self::Max(parts) => Score::Max(all(parts)?),
            Self::Product(weight, part) => Score::Product(*weight, Box::new(part.bind(schema)?)),
        })
    }
}
