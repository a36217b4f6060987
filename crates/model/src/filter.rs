//! Filters, reduced from the API's many operators to four tests and two-valued logic.
//!
//! [`Filter::matches`] is the definition; the indexes must agree with it.

use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use crate::text::TokenTest;
use crate::{AttributeId, Document, Field, Scalar};

/// A filter whose operands have their field's type.
#[derive(Clone, Debug, PartialEq)]
pub enum Filter {
    /// True when empty.
    And(Vec<Filter>),
    /// False when empty.
    Or(Vec<Filter>),
    /// The exact complement.
    Not(Box<Filter>),
    /// The field is absent. An empty array is present.
    IsNull(Field),
    /// The value, or some element, is in the list, which is sorted and has no repeats.
    In(Field, Vec<Scalar>),
    /// The value, or some element, lies between the bounds.
    Range(Field, Bound<Scalar>, Bound<Scalar>),
    /// The attribute is present, and its tokens pass the test.
    Tokens(AttributeId, Arc<TokenTest>),
}

impl Filter {
    /// Whether `document` passes.
    pub fn matches(&self, document: &Document) -> bool {
        let elements = |field: &Field| document.field(*field).unwrap_or_default().iter();
        match self {
            Self::And(filters) => filters.iter().all(|filter| filter.matches(document)),
            Self::Or(filters) => filters.iter().any(|filter| filter.matches(document)),
            Self::Not(filter) => !filter.matches(document),
            Self::IsNull(field) => document.field(*field).is_none(),
            Self::In(field, list) => elements(field).any(|value| list.binary_search(value).is_ok()),
            Self::Range(field, low, high) => {
                elements(field).any(|value| (low.as_ref(), high.as_ref()).contains(value))
            }
            Self::Tokens(attribute, test) => {
                document.get(*attribute).is_some_and(|value| test.matches(value.texts()))
            }
        }
    }
}
