//! Score expressions. No score is negative, and none falls when one of its parts rises.
//!
//! That lets a search bound a document's score by the bounds of the parts, and skip most documents.

use crate::text::{Analysis, Bm25Parameters};
use crate::{AttributeId, Filter};

/// How much a document is worth to a query.
#[derive(Clone, Debug, PartialEq)]
pub enum Score {
    /// How well a text matches some tokens.
    Bm25(Bm25),
    /// 1 if the filter matches, and otherwise 0.
    Filter(Filter),
    /// The sum of its parts.
    Sum(Vec<Score>),
    /// The greatest of its parts.
    Max(Vec<Score>),
    /// A score times a weight, which is finite and not negative.
    Product(f64, Box<Score>),
}

impl Score {
    /// The filters among its parts.
    pub fn filters(&self) -> Vec<&Filter> {
        match self {
            Self::Bm25(_) => Vec::new(),
            Self::Filter(filter) => vec![filter],
            Self::Sum(parts) | Self::Max(parts) => parts.iter().flat_map(Self::filters).collect(),
            Self::Product(_, part) => part.filters(),
        }
    }
}

/// A keyword query of one attribute.
#[derive(Clone, Debug, PartialEq)]
pub struct Bm25 {
    /// The attribute.
    pub attribute: AttributeId,
    /// How its texts become tokens.
    pub analysis: Analysis,
    /// The formula's constants.
    pub parameters: Bm25Parameters,
    /// The query's distinct tokens in ascending order, each with how often the query has it.
    pub terms: Vec<(String, u32)>,
}
